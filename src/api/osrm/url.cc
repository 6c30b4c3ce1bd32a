#include "api/osrm/url.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <charconv>
#include <numeric>

#include "base/metric.h"
#include "base/text.h"
#include "client/points.h"
#include "map/geometry.h"
#include "map/placing/snap.h"

namespace kestrel::api::osrm {
namespace {

std::string unescape(std::string_view text) {
  if (text.find('%') == std::string_view::npos) return std::string{text};
  std::string plain;
  plain.reserve(text.size());
  for (size_t at = 0; at < text.size(); ++at) {
    uint8_t byte = 0;
    const bool escaped = text[at] == '%' && at + 2 < text.size() &&
                         std::from_chars(&text[at + 1], &text[at + 1] + 2, byte, 16).ptr == &text[at + 1] + 2;
    plain += escaped ? static_cast<char>(byte) : text[at];
    if (escaped) at += 2;
  }
  return plain;
}

std::optional<double> number_in(std::string_view text) {
  const std::optional<double> number = parse_number<double>(text);
  return number && std::isfinite(*number) ? number : std::nullopt;
}

std::optional<std::pair<double, double>> pair_in(std::string_view text) {
  const size_t comma = text.find(',');
  if (comma == std::string_view::npos) return {};
  const std::optional<double> first = number_in(text.substr(0, comma));
  const std::optional<double> second = number_in(text.substr(comma + 1));
  if (!first || !second) return {};
  return std::pair{*first, *second};
}

// Where the brackets in a URL's path close, or 0 if it has none.
size_t end_of_polyline(std::string_view target) {
  const size_t open = target.find('(');
  return open < target.find('?') ? target.find(')', open) : 0;
}

[[noreturn]] void refuse_value(std::string_view name, std::string_view value) {
  throw Refusal{"InvalidQuery", fmt::format("Kestrel does not support {}={}", name, value)};
}

std::vector<std::pair<double, double>> read_coordinates(std::string_view text) {
  std::vector<std::pair<double, double>> places;
  if ((text.starts_with("polyline(") || text.starts_with("polyline6(")) && text.ends_with(')')) {
    const size_t first = text.find('(') + 1;
    const auto line = map::decode_polyline(text.substr(first, text.size() - 1 - first), text[8] == '6' ? 6 : 5);
    if (!line) throw Refusal{"InvalidUrl", line.error().message};
    for (const Coordinate place : *line) places.emplace_back(place.lon(), place.lat());
    return places;
  }
  for (const std::string_view item : split(text, ';')) {
    const auto place = pair_in(item);
    if (!place) throw Refusal{"InvalidQuery", fmt::format("Coordinate {} is not lon,lat", places.size())};
    places.push_back(*place);
  }
  return places;
}

// With the names that OSRM's clients send.
Profile profile_named(std::string_view name) {
  for (const Profile profile : kProfiles) {
    if (name_of(profile) == name || std::ranges::count(row_of(profile).osrm_names, name) != 0) return profile;
  }
  std::vector<std::string_view> known;
  for (const ProfileRow& row : kProfileTable) {
    for (const std::string_view other : row.osrm_names) {
      if (std::ranges::count(known, other) == 0) known.push_back(other);
    }
    known.push_back(row.name);
  }
  throw Refusal{"InvalidUrl", fmt::format("Kestrel has times for the profiles {} and {}, not for the profile {}",
                                          fmt::join(known.begin(), known.end() - 1, ", "), known.back(), name)};
}

}  // namespace

Url::Url(const net::Request& request) {
  // As in OSRM, any character may come escaped, and a polyline's '?' need not.
  const std::string target = unescape(request.target);
  const size_t path_end = std::min(target.find('?', end_of_polyline(target)), target.size());
  read_path(std::string_view{target}.substr(0, path_end));
  read_options(std::string_view{target}.substr(std::min(path_end + 1, target.size())));
  take_point_options();
  // This, `steps`, `annotations`, `continue_straight` and `fallback_speed` are off as in OSRM, so that its callers get
  // the replies that they expect. Turn them on for a shorter reply, for directions, for each piece's figures, for
  // stops where a car cannot turn round, and for a guess where a pair has no route. The gains are not measured. The
  // nearest journal entry is journal/assumptions.md.
  skip_waypoints_ = take_flag("skip_waypoints");
  with_hints_ = take_choice("generate_hints", {"true", "false"}) == "true";
  // Kestrel snaps to any road that a car may use.
  take_choice("snapping", {"default", "any"});
  take_exclude();
}

void Url::take_exclude() {
  const std::string kinds = take("exclude").value_or("");
  if (kinds.empty()) return;
  for (const std::string_view kind : split(kinds, ',')) {
    if (!Avoid{}.add(kind)) throw Refusal{"InvalidValue", "Exclude flag combination is not supported."};
    avoid_.Add(std::string{kind});
  }
}

void Url::read_path(std::string_view path) {
  const std::vector<std::string_view> parts = split(path, '/');
  if (parts.size() != 5 || parts[4].empty())
    throw Refusal{"InvalidUrl", "The path must be /{service}/v1/{profile}/{coordinates}"};
  if (parts[2] != "v1") throw Refusal{"InvalidVersion", fmt::format("Version {} not found", parts[2])};
  profile_ = profile_named(parts[3]);
  std::string coordinates{parts[4]};
  if (coordinates.ends_with(".flatbuffers")) throw Refusal{"InvalidUrl", "Kestrel does not support flatbuffers"};
  if (coordinates.ends_with(".json")) coordinates.resize(coordinates.size() - 5);
  const std::vector<std::pair<double, double>> places = read_coordinates(coordinates);
  points_.reserve(places.size());
  for (const auto& [lon, lat] : places) {
    if (!Coordinate::in_range(lon, lat)) throw Refusal{"InvalidOptions", "Coordinates are invalid"};
    v1::Point& point = points_.emplace_back();
    point.set_lon(lon);
    point.set_lat(lat);
    point.set_radius_m(map::Pin::kMaxRadiusM);  // OSRM's default is unlimited.
  }
}

void Url::read_options(std::string_view query) {
  for (const std::string_view option : split(query, '&')) {
    if (option.empty()) continue;
    const size_t equals = option.find('=');
    if (equals == std::string_view::npos) throw Refusal{"InvalidQuery", fmt::format("Option {} has no value", option)};
    const std::string_view name = option.substr(0, equals), value = option.substr(equals + 1);
    const auto [entry, is_first] = options_.try_emplace(std::string{name}, value);
    if (is_first || entry->second == value) continue;
    // HTTP libraries write a list as one option for each item.
    if (name != "annotations" && name != "exclude")
      throw Refusal{"InvalidQuery", fmt::format("Option {} is given twice, with different values", name)};
    entry->second.append(",").append(value);
  }
}

// `apply(value, point)` says whether it can use a value. An empty one keeps the default.
template <typename F>
void Url::take_for_each_point(std::string_view name, F apply) {
  const std::string list = take(name).value_or("");
  if (list.empty()) return;
  const std::vector<std::string_view> values = split(list, ';');
  if (values.size() != points_.size()) {
    throw Refusal{"InvalidOptions", fmt::format("Number of elements in {} size {} does not match coordinate size {}",
                                                name, values.size(), points_.size())};
  }
  for (size_t i = 0; i < values.size(); ++i) {
    if (!values[i].empty() && !apply(values[i], points_[i])) refuse_value(name, values[i]);
  }
}

void Url::take_point_options() {
  take_for_each_point("bearings", [](std::string_view value, v1::Point& point) {
    if (!pair_in(value)) return false;
    const auto [bearing, range] = *pair_in(value);
    if (bearing == client::kNoHeading) return true;
    if (bearing < 0 || bearing > 360 || range < 0 || range > 180) {
      throw Refusal{"InvalidOptions", "A bearing is from 0 to 360, and its range from 0 to 180"};
    }
    if (range < 180) point.set_heading(bearing);
    return true;
  });
  take_for_each_point("radiuses", [](std::string_view value, v1::Point& point) {
    const double radius = value == "unlimited" ? map::Pin::kMaxRadiusM : number_in(value).value_or(-1);
    point.set_radius_m(std::min<double>(radius, map::Pin::kMaxRadiusM));
    return radius >= 0;
  });
  take_for_each_point("approaches", [](std::string_view value, v1::Point& point) {
    point.set_curb(value == "curb");
    return value == "curb" || value == "unrestricted";
  });
  // No hint fails a call, and a message's text must be UTF-8.
  const std::string list = take("hints").value_or("");
  if (list.empty() || !std::ranges::all_of(list, [](uint8_t byte) { return byte < 128; })) return;
  const std::vector<std::string_view> hints = split(list, ';');
  // A table copies a hint for each index, and none that fits a point is so long.
  constexpr size_t kLongestHint = 2048;
  for (size_t i = 0; i < std::min(hints.size(), points_.size()); ++i) {
    if (hints[i].size() <= kLongestHint) points_[i].set_hint(std::string{hints[i]});
  }
}

std::optional<std::string> Url::take(std::string_view name) {
  const auto found = options_.find(name);
  if (found == options_.end()) return {};
  return std::move(options_.extract(found).mapped());
}

std::string_view Url::take_choice(std::string_view name, std::initializer_list<std::string_view> choices) {
  const std::optional<std::string> value = take(name);
  const auto* chosen = value ? std::ranges::find(choices, *value) : choices.begin();
  if (chosen == choices.end()) refuse_value(name, *value);
  return *chosen;
}

std::optional<double> Url::take_positive(std::string_view name) {
  const std::optional<std::string> value = take(name);
  if (!value) return {};
  const std::optional<double> number = number_in(*value);
  if (!number) refuse_value(name, *value);
  if (*number <= 0) throw Refusal{"InvalidOptions", fmt::format("{} must be a number above 0", name)};
  return number;
}

std::vector<size_t> Url::take_indexes(std::string_view name) {
  const std::string list = take(name).value_or("all");
  std::vector<size_t> indexes;
  if (list == "all") {
    indexes.resize(points_.size());
    std::iota(indexes.begin(), indexes.end(), 0);
    return indexes;
  }
  for (const std::string_view item : split(list, ';')) {
    const auto index = parse_number<size_t>(item);
    if (!index || *index >= points_.size()) {
      throw Refusal{index ? "InvalidOptions" : "InvalidQuery",
                    fmt::format("{}: {} is not the index of a coordinate", name, item)};
    }
    indexes.push_back(*index);
  }
  return indexes;
}

void Url::refuse_the_rest() const {
  if (options_.empty()) return;
  throw Refusal{"InvalidQuery", fmt::format("Kestrel does not support the option {}", options_.begin()->first)};
}

}  // namespace kestrel::api::osrm
