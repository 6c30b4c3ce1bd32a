// What limits of height, width, length and weight leave to a vehicle.
#pragma once

#include "import/conditions.h"
#include "import/tag_list.h"

namespace kestrel::import {

// Every kind of limit must let the vehicle in. Of each kind, the most specific key decides, such as `maxweight:hgv`
// before `maxweight`. `direction` is a suffix such as ":forward", or empty. A limit whose number cannot be read stops
// nobody.
Timeline<Access> access_by_size(const Tags& tags, std::string_view direction, Doubts& doubts);

}  // namespace kestrel::import
