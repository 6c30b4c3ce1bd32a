#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "base/profile.h"
#include "map/hours/locale.h"
#include "map/roads.h"

namespace kestrel::map {

// A road graph in any order, as an import or a test makes it. Preparing it gives a Map.
// Loops, parallel roads and islands are all allowed.
struct RoadNetwork {
  // A road's part of `points` or of `point_nodes`.
  template <typename T>
  std::span<const T> of_road(const std::vector<T>& all, RoadId id) const {
    const size_t end = id.next().value < roads.size() ? roads[id.next()].first_point : all.size();
    return {all.begin() + roads[id].first_point, all.begin() + end};
  }
  std::span<const Turn> turns_of(SegmentId id) const {
    return {turns.begin() + first_turn[id.value], turns.begin() + first_turn[id.value + 1]};
  }
  std::span<Turn> turns_of(SegmentId id) {
    return {turns.begin() + first_turn[id.value], turns.begin() + first_turn[id.value + 1]};
  }
  LocaleId locale_of(JunctionId id) const { return locale_in(junction_locales, id); }
  bool drives_on_left(JunctionId id) const { return locales[locale_of(id)].drives_on_left != 0; }
  IdRange<JunctionId> junctions_of(Profile profile) const;
  // Adds the graph of a later profile than any so far. Its locales must begin with this network's.
  void append(Profile profile, RoadNetwork more);

  IdVector<JunctionId, Coordinate> junctions;
  // Ascending. No road joins two profiles' junctions.
  ByProfile<size_t> first_junction{{0, SIZE_MAX, SIZE_MAX, SIZE_MAX}};
  // A road's points end where the next road's begin, and the last road's at the end of `points`.
  IdVector<RoadId, Road> roads;
  std::vector<Coordinate> points;
  // The OSM node of each of `points`.
  std::vector<int64_t> point_nodes;
  std::vector<std::string> names{""};
  IdVector<SegmentId, Segment> segments;
  // Segment s has turns[first_turn[s]] up to turns[first_turn[s + 1]].
  std::vector<uint32_t> first_turn{0};
  std::vector<Turn> turns;

  // Both in any order.
  std::vector<Booth> booths;
  std::vector<TimedRule> timed_rules;
  // Texts for Schedule::parse.
  std::vector<std::string> schedules;

  // As in Map::Arrays.
  IdVector<LocaleId, Locale> locales{Locale{}};
  IdVector<JunctionId, uint16_t> junction_locales;
  std::vector<Holiday> holidays;
  std::vector<std::string> time_zones{"UTC"};
  std::vector<ClockChange> clock_changes{ClockChange{}};
};

}  // namespace kestrel::map
