// The small languages inside tags' values.
#pragma once

#include <optional>
#include <string_view>
#include <vector>

namespace kestrel::import {

// The trimmed parts of a list such as "psv; bicycle".
std::vector<std::string_view> items_of(std::string_view list, char separator = ';');

// A `maxspeed`: "50", "30 mph", "10 knots", "none", "walk", "PT:urban", "DE:zone30", or the lowest of a list.
std::optional<double> speed_limit_kmh(std::string_view value);

// A `duration`: "mm", "hh:mm", "hh:mm:ss" or "PT1H30M".
std::optional<double> duration_s(std::string_view value);

}  // namespace kestrel::import
