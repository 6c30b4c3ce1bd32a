#include "import/access.h"

#include "base/text.h"
#include "import/values.h"

namespace kestrel::import {
namespace {

// By the most generous word of a list. Nothing if it says nothing.
std::optional<Access> access_listed(std::string_view list, Doubts& doubts) {
  std::optional<Access> most;
  if (list.empty()) return most;
  for (const std::string_view word : words_of(list)) {
    if (is_one_of(word, {"", "unknown"})) continue;
    const std::optional<Access> access = access_named(word);
    doubts.unreadable = doubts.unreadable || !access;
    most = std::max(most.value_or(Access::kNo), access.value_or(Access::kPrivate));
  }
  return most;
}

void apply(const Clause& clause, Timeline<Access>& timeline, Doubts& doubts) {
  const std::optional<Access> access = clause.value == "none" ? Access::kYes : access_listed(clause.value, doubts);
  if (!access) return;
  if (!clause.readable && *access != Access::kYes) timeline.cap(Access::kDestination, clause.hours);
  if (!clause.sure_hours) return;
  const std::string& hours = *clause.sure_hours;
  if (!clause.purpose) {
    timeline.set(*access, hours);
  } else if (const Access granted = std::min(*access, *clause.purpose); hours.empty()) {
    timeline.change_all([&](Access was) { return std::max(was, granted); });
  } else if (granted > timeline.usual()) {
    timeline.set(granted, hours);
  }
}

// `access=designated` does not say for whom. Another key may.
bool is_designated_for_others(const Tags& tags) {
  const Words others = {"bus", "psv", "taxi", "emergency", "foot", "bicycle", "horse"};
  return tags.get("access") == "designated" &&
         std::ranges::any_of(others, [&](std::string_view key) { return tags.get(key) == "designated"; });
}

bool all_lanes_are_designated(std::string_view lanes) {
  const auto is_designated = [](std::string_view word) { return word == "designated"; };
  return !lanes.empty() && std::ranges::all_of(items_of(lanes, '|'), is_designated);
}

bool has_only_bus_lanes(const Tags& tags, std::string_view direction, bool one_way) {
  const auto count = [&](std::string_view key, std::string_view suffix = "") {
    return parse_number<uint8_t>(tags.get(key, suffix)).value_or(0);
  };
  const int all = count("lanes");
  const int opposite = count("lanes", direction == ":forward" ? ":backward" : ":forward");
  const int stated = count("lanes", direction);
  const int own = stated != 0 ? stated : one_way ? all : opposite != 0 ? all - opposite : (all + 1) / 2;
  const auto fills = [&](std::string_view key) {
    return (all > 0 && count(key) >= all) || (own > 0 && count(key, direction) >= own);
  };
  return fills("lanes:psv") || fills("lanes:bus") ||
         all_lanes_are_designated(tags.first_of({"bus:lanes", "psv:lanes"}, direction));
}

}  // namespace

Timeline<Access> access_by(const Tags& tags, Words keys, std::string_view direction, Access unstated, Doubts& doubts) {
  Timeline<Access> timeline{unstated};
  const auto read = [&](std::string_view key, std::string_view suffix) {
    if (const std::optional<Access> access = access_listed(tags.get(key, suffix), doubts)) timeline.set(*access);
    if (key == "access" && suffix.empty() && is_designated_for_others(tags)) timeline.set(Access::kNo);
    for (const Clause& clause : clauses_of(tags.get(key, suffix, ":conditional"), doubts)) {
      apply(clause, timeline, doubts);
    }
  };
  for (auto key = std::rbegin(keys); key != std::rend(keys); ++key) {
    read(*key, "");
    if (!direction.empty()) read(*key, direction);
  }
  return timeline;
}

Access lane_access(const Tags& tags, std::string_view direction, bool one_way) {
  const std::string_view lanes =
      tags.first_of({"motorcar:lanes", "motor_vehicle:lanes", "vehicle:lanes", "access:lanes"}, direction);
  if (!lanes.empty()) {
    Doubts ignored;
    Access most = Access::kNo;
    for (const std::string_view lane : items_of(lanes, '|')) {
      most = std::max(most, access_listed(lane, ignored).value_or(Access::kYes));
    }
    return most;
  }
  if (tags.first_of(kMotorKeys, direction).empty() && has_only_bus_lanes(tags, direction, one_way)) return Access::kNo;
  const std::string_view carpool_lanes = tags.first_of({"hov:lanes"}, direction);
  const bool for_carpools = !carpool_lanes.empty()
                                ? all_lanes_are_designated(carpool_lanes)
                                : tags.get("hov") == "designated" && tags.first_of(kMotorKeys, direction) != "yes";
  return for_carpools ? Access::kDestination : Access::kYes;
}

bool car_fits(const Tags& tags, std::string_view direction) {
  const auto allows = [&](Words keys, auto read, double own) {
    return std::ranges::all_of(
        keys, [&](std::string_view key) { return read(tags.first_of({key}, direction)).value_or(own) >= own; });
  };
  return allows({"maxheight:physical", "maxheight"}, length_m, kCarHeightM) &&
         allows({"maxwidth:physical", "maxwidth"}, length_m, kCarWidthM) &&
         allows({"maxlength"}, length_m, kCarLengthM) && allows({"maxweight"}, weight_t, kCarWeightT);
}

}  // namespace kestrel::import
