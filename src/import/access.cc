#include "import/access.h"

#include "base/text.h"
#include "import/values.h"

namespace kestrel::import {
namespace {

// By the most generous word of a list that is part of `tag`. Nothing if it says nothing.
std::optional<Access> access_listed(std::string_view list, Tag tag, const Vehicle& vehicle, Doubts& doubts) {
  std::optional<Access> most;
  if (list.empty()) return most;
  for (const std::string_view word : words_of(list)) {
    if (is_one_of(word, {"", "unknown"})) continue;
    const std::optional<Access> access = vehicle.access_named(word);
    if (!access) doubts.bar_for(tag);
    most = std::max(most.value_or(Access::kNo), access.value_or(Access::kPrivate));
  }
  return most;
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
    const Tag plain = tags.find(key, suffix);
    if (const std::optional<Access> access = access_listed(plain.value, plain, tags.vehicle(), doubts))
      timeline.set(*access);
    if (key == "access" && suffix.empty() && is_designated_for_others(tags)) timeline.set(Access::kNo);
    const Tag timed = tags.find(key, suffix, ":conditional");
    for (const Clause& clause : clauses_of(timed, doubts, tags.vehicle())) {
      const std::optional<Access> access =
          clause.value == "none" ? Access::kYes : access_listed(clause.value, timed, tags.vehicle(), doubts);
      if (access) apply(clause, *access, timeline);
    }
  };
  for (auto key = std::rbegin(keys); key != std::rend(keys); ++key) {
    read(*key, "");
    if (!direction.empty()) read(*key, direction);
  }
  return timeline;
}

void apply(const Clause& clause, Access access, Timeline<Access>& timeline) {
  if (!clause.readable && access != Access::kYes) timeline.cap(Access::kDestination, clause.hours);
  if (!clause.sure_hours) return;
  const std::string& hours = *clause.sure_hours;
  if (!clause.purpose) {
    timeline.set(access, hours);
    return;
  }
  // A clause for some purpose only ever opens a way, and only to trips that start or end there.
  timeline.raise(std::min(access, *clause.purpose), hours);
}

void name_unknown_access_keys(const Tags& tags, Doubts& doubts) {
  const Words read = {"forward",        "backward",       "conditional",         "lanes",
                      "lanes:forward",  "lanes:backward", "forward:conditional", "backward:conditional",
                      "lanes:both_ways"};
  const Words remarks = {"note", "source", "description", "signed", "check_date"};
  for (const Tag tag : tags.all()) {
    const size_t colon = tag.key.find(':');
    if (colon == std::string_view::npos || !is_one_of(tag.key.substr(0, colon), tags.keys().access)) continue;
    const std::string_view rest = tag.key.substr(colon + 1);
    if (!is_one_of(rest, read) && !is_one_of(rest.substr(0, rest.find(':')), remarks)) doubts.name(tag);
  }
}

Access lane_access(const Tags& tags, std::string_view direction, bool one_way, Doubts& doubts) {
  const Tag lanes = tags.find_first(tags.keys().lanes, direction);
  if (has_own_lane(tags, direction)) return Access::kYes;
  if (!lanes.value.empty()) {
    Doubts of_lanes;
    Access most = Access::kNo;
    for (const std::string_view lane : items_of(lanes.value, '|')) {
      most = std::max(most, access_listed(lane, lanes, tags.vehicle(), of_lanes).value_or(Access::kYes));
    }
    of_lanes.unreadable = of_lanes.unreadable && most != Access::kYes;
    doubts.add(of_lanes);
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

}  // namespace kestrel::import
