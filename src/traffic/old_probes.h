// Lessons from recorded probes. They are matched as live ones are, and nothing else is made of them.
#pragma once

#include <functional>
#include <span>
#include <vector>

#include "history/lesson.h"
#include "map/map.h"
#include "traffic/fix.h"

namespace kestrel::traffic {

// One for each half hour that has fixes, which ascend by time. It depends on no map and on no driver's id.
std::vector<history::Source> sources_of(std::span<const Fix> fixes);

// Gives the lesson of each of `sources` in which a road of the region was driven. Uses the caller's TBB arena.
void for_each_lesson(const map::Map& map, RegionId region, std::span<const Fix> fixes,
                     std::span<const history::Source> sources, const std::function<void(const history::Lesson&)>& take);

}  // namespace kestrel::traffic
