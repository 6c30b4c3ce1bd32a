#include "import/values.h"

#include <algorithm>
#include <charconv>
#include <cmath>
#include <span>

namespace kestrel::import {
namespace {

struct Named {
  std::string_view name;
  double value;
};

constexpr double kKmPerMile = 1.609344;
constexpr Named kSpeedUnits[] = {{"", 1}, {"km/h", 1}, {"kmh", 1}, {"kph", 1}, {"mph", kKmPerMile}, {"knots", 1.852}};
constexpr Named kTimeUnits[] = {{"H", 3600}, {"M", 60}, {"S", 1}};
// The most common limit for each name. Countries differ by a step or so.
constexpr Named kImpliedLimitsKmh[] = {{"none", 140},
                                       {"motorway", 120},
                                       {"trunk", 100},
                                       {"rural", 90},
                                       {"urban", 50},
                                       {"bicycle_road", 30},
                                       {"living_street", 15},
                                       {"walk", 7},
                                       {"nsl_dual", 70 * kKmPerMile},
                                       {"nsl_single", 60 * kKmPerMile},
                                       {"nsl_restricted", 30 * kKmPerMile}};

std::optional<double> look_up(std::span<const Named> table, std::string_view name) {
  const auto found = std::ranges::find(table, name, &Named::name);
  return found == table.end() ? std::nullopt : std::optional{found->value};
}

std::string_view trim(std::string_view text) {
  while (text.starts_with(' ')) text.remove_prefix(1);
  while (text.ends_with(' ')) text.remove_suffix(1);
  return text;
}

// Removes a number that is not negative from the front of `text`.
std::optional<double> take_number(std::string_view& text) {
  double number = 0;
  const auto [end, problem] = std::from_chars(text.begin(), text.end(), number, std::chars_format::fixed);
  if (problem != std::errc{} || !std::isfinite(number) || number < 0) return std::nullopt;
  text = {end, text.end()};
  return number;
}

std::optional<double> one_limit_kmh(std::string_view text) {
  const bool in_miles = text.starts_with("GB:") || text.starts_with("US:");
  if (const size_t colon = text.rfind(':'); colon != std::string_view::npos) text.remove_prefix(colon + 1);
  if (text.starts_with("zone")) text.remove_prefix(4);
  const std::optional<double> number = take_number(text);
  if (!number) return look_up(kImpliedLimitsKmh, text);
  const std::optional<double> unit = in_miles ? kKmPerMile : look_up(kSpeedUnits, trim(text));
  return unit && *number > 0 ? std::optional{*number * *unit} : std::nullopt;
}

std::optional<double> iso_duration_s(std::string_view text) {
  double total = 0;
  while (!text.empty()) {
    const std::optional<double> number = take_number(text);
    const std::optional<double> unit = look_up(kTimeUnits, text.substr(0, 1));
    if (!number || !unit) return std::nullopt;
    total += *number * *unit;
    text.remove_prefix(1);
  }
  return total;
}

}  // namespace

std::vector<std::string_view> items_of(std::string_view list, char separator) {
  std::vector<std::string_view> parts;
  while (!list.empty()) {
    const size_t length = std::min(list.find(separator), list.size());
    parts.push_back(trim(list.substr(0, length)));
    list.remove_prefix(std::min(length + 1, list.size()));
  }
  return parts;
}

std::optional<double> speed_limit_kmh(std::string_view value) {
  std::optional<double> lowest;
  for (const std::string_view part : items_of(value)) {
    const std::optional<double> limit = one_limit_kmh(part);
    if (limit && (!lowest || *limit < *lowest)) lowest = limit;
  }
  return lowest;
}

std::optional<double> duration_s(std::string_view value) {
  if (value.starts_with("PT")) return iso_duration_s(value.substr(2));
  const std::vector<std::string_view> parts = items_of(value, ':');
  if (parts.empty() || parts.size() > 3) return std::nullopt;
  double total = 0;
  for (std::string_view part : parts) {
    const std::optional<double> number = take_number(part);
    if (!number || !part.empty()) return std::nullopt;
    total = total * 60 + *number;
  }
  return parts.size() == 3 ? total : total * 60;
}

}  // namespace kestrel::import
