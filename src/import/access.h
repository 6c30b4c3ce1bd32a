// Whether, and when, tags let their vehicle in.
#pragma once

#include "import/conditions.h"
#include "import/tag_list.h"

namespace kestrel::import {

// The most specific of `keys` decides, and `unstated` if none says anything. `direction` is a suffix such as
// ":forward", or empty. Whatever cannot be read bars through traffic.
Timeline<Access> access_by(const Tags& tags, const Vehicle::Names& keys, std::string_view direction, Access unstated,
                           Doubts& doubts);

// Adds a clause whose value stands for `access`.
void apply(const Clause& clause, Access access, Timeline<Access>& timeline);

// Names the keys that narrow one of the vehicle's access keys in an unknown way, such as `motor_vehicle:winter`.
void name_unknown_access_keys(const Tags& tags, Doubts& doubts);

// The most that the best of a way's lanes allows.
Access lane_access(const Tags& tags, std::string_view direction, bool one_way, Doubts& doubts);

// Whether a lane is reserved for the vehicle's kind of traffic.
bool has_own_lane(const Tags& tags, std::string_view direction);

}  // namespace kestrel::import
