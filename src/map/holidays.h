// The public holidays that many countries keep.
#pragma once

#include <bitset>
#include <chrono>
#include <string_view>

namespace kestrel::map {

// Some of those days. Maps store it as a number, so their order is fixed.
using Holidays = std::bitset<14>;

bool is_among(Holidays holidays, std::chrono::sys_days day);

// Those that all of a country keeps every year, by its two letters. None for a country that is not known.
Holidays holidays_of(std::string_view country);

}  // namespace kestrel::map
