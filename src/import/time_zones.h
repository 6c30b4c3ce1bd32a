// The system's time zone database (tzdata) is read only here.
#pragma once

#include <string>
#include <vector>

#include "map/hours/locale.h"

namespace kestrel::import {

// From 1970 to 2100. Throws a Failure (kInvalidArgument) for a name that is not known.
std::vector<map::ClockChange> clock_changes_of(const std::vector<std::string>& zones);

}  // namespace kestrel::import
