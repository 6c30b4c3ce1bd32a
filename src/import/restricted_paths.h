#pragma once

#include "import/copies.h"
#include "import/restrictions.h"
#include "import/timings.h"

namespace kestrel::import {

// Adds one copy for each approach of a restriction via ways, and leads cars onto it. Needs a network without copies.
void copy_restricted_paths(map::RoadNetwork& network, const Restrictions& restrictions, Copies& copies);

// Borrows its arguments. It knows the copies that are made later too.
TimedBans timed_bans_of(const Restrictions& restrictions, const Copies& copies);

// Adds the rules of the restrictions that hold only at times. Needs a network whose copies and turns are all made.
void add_timed_bans(map::RoadNetwork& network, const TimedBans& bans, Schedules& schedules);

}  // namespace kestrel::import
