// Whether, and when, tags let a car in.
#pragma once

#include "import/conditions.h"
#include "import/tag_list.h"

namespace kestrel::import {

// The most specific first.
inline const Words kCarKeys = {"motorcar", "motor_vehicle", "vehicle", "access"};
inline const Words kMotorKeys = {"motorcar", "motor_vehicle"};

// The most specific of `keys` decides, and `unstated` if none says anything. `direction` is a suffix such as
// ":forward", or empty. Whatever cannot be read bars through traffic.
Timeline<Access> access_by(const Tags& tags, Words keys, std::string_view direction, Access unstated, Doubts& doubts);

// The most that the best of a way's lanes allows.
Access lane_access(const Tags& tags, std::string_view direction, bool one_way);

bool car_fits(const Tags& tags, std::string_view direction = "");

}  // namespace kestrel::import
