#include "import/access.h"

#include "base/text.h"
#include "import/values.h"

namespace kestrel::import {
namespace {

// By the most generous word of a list. Nothing if it says nothing.
std::optional<Access> access_listed(std::string_view list, const Vehicle& vehicle, Doubts& doubts) {
  std::optional<Access> most;
  if (list.empty()) return most;
  for (const std::string_view word : words_of(list)) {
    if (is_one_of(word, {"", "unknown"})) continue;
    const std::optional<Access> access = vehicle.access_named(word);
    doubts.unreadable = doubts.unreadable || !access;
    most = std::max(most.value_or(Access::kNo), access.value_or(Access::kPrivate));
  }
  return most;
}

void apply(const Clause& clause, const Vehicle& vehicle, Timeline<Access>& timeline, Doubts& doubts) {
  const std::optional<Access> access =
      clause.value == "none" ? Access::kYes : access_listed(clause.value, vehicle, doubts);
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

int count_in(std::string_view value) { return parse_number<uint8_t>(value).value_or(0); }

// The first of tags such as `bus:lanes`.
std::string_view lanes_for(const Tags& tags, const Vehicle::Names& modes, std::string_view direction) {
  for (const std::string_view mode : modes) {
    for (const std::string_view suffix : {direction, std::string_view{}}) {
      if (const std::string_view lanes = tags.get(mode, ":lanes", suffix); !lanes.empty()) return lanes;
    }
  }
  return {};
}

bool has_only_others_lanes(const Tags& tags, std::string_view direction, bool one_way) {
  const auto count = [&](auto... key) { return count_in(tags.get(key...)); };
  const int all = count("lanes");
  const int opposite = count("lanes", direction == ":forward" ? ":backward" : ":forward");
  const int stated = count("lanes", direction);
  const int own = stated != 0 ? stated : one_way ? all : opposite != 0 ? all - opposite : (all + 1) / 2;
  const auto fills = [&](std::string_view mode) {
    return (all > 0 && count("lanes:", mode) >= all) || (own > 0 && count("lanes:", mode, direction) >= own);
  };
  const Vehicle::Names& others = tags.vehicle().others_lanes;
  return std::ranges::any_of(others, fills) || all_lanes_are_designated(lanes_for(tags, others, direction));
}

}  // namespace

Timeline<Access> access_by(const Tags& tags, const Vehicle::Names& keys, std::string_view direction, Access unstated,
                           Doubts& doubts) {
  Timeline<Access> timeline{unstated};
  const auto read = [&](std::string_view key, std::string_view suffix) {
    if (const std::optional<Access> access = access_listed(tags.get(key, suffix), tags.vehicle(), doubts))
      timeline.set(*access);
    if (key == "access" && suffix.empty() && is_designated_for_others(tags)) timeline.set(Access::kNo);
    for (const Clause& clause : clauses_of(tags.get(key, suffix, ":conditional"), doubts, tags.vehicle())) {
      apply(clause, tags.vehicle(), timeline, doubts);
    }
  };
  for (auto key = std::rbegin(keys); key != std::rend(keys); ++key) {
    read(*key, "");
    if (!direction.empty()) read(*key, direction);
  }
  return timeline;
}

Access lane_access(const Tags& tags, std::string_view direction, bool one_way) {
  const std::string_view lanes = tags.first_of(tags.keys().lanes, direction);
  if (has_own_lane(tags, direction)) return Access::kYes;
  if (!lanes.empty()) {
    Doubts ignored;
    Access most = Access::kNo;
    for (const std::string_view lane : items_of(lanes, '|')) {
      most = std::max(most, access_listed(lane, tags.vehicle(), ignored).value_or(Access::kYes));
    }
    return most;
  }
  if (tags.first_of(tags.keys().own, direction).empty() && has_only_others_lanes(tags, direction, one_way))
    return Access::kNo;
  const std::string_view carpool_lanes = tags.first_of({"hov:lanes"}, direction);
  const bool for_carpools = !carpool_lanes.empty()
                                ? all_lanes_are_designated(carpool_lanes)
                                : tags.get("hov") == "designated" && tags.first_of(tags.keys().own, direction) != "yes";
  return for_carpools ? Access::kDestination : Access::kYes;
}

bool has_own_lane(const Tags& tags, std::string_view direction) {
  const Vehicle::Names& modes = tags.vehicle().own_lanes;
  const auto has_some = [&](std::string_view mode) {
    return count_in(tags.get("lanes:", mode, direction)) + count_in(tags.get("lanes:", mode)) > 0;
  };
  return std::ranges::any_of(modes, has_some) ||
         lanes_for(tags, modes, direction).find("designated") != std::string_view::npos;
}

bool vehicle_fits(const Tags& tags, std::string_view direction) {
  const Vehicle::Size& size = tags.vehicle().size;
  const auto allows = [&](Words keys, auto read, double own) {
    return std::ranges::all_of(
        keys, [&](std::string_view key) { return read(tags.first_of({key}, direction)).value_or(own) >= own; });
  };
  return allows({"maxheight:physical", "maxheight"}, length_m, size.height_m) &&
         allows({"maxwidth:physical", "maxwidth"}, length_m, size.width_m) &&
         allows({"maxlength"}, length_m, size.length_m) && allows({"maxweight"}, weight_t, size.weight_t);
}

}  // namespace kestrel::import
