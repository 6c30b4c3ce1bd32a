#include "import/timings.h"

#include "import/no_through.h"
#include "import/ways_nearby.h"
#include "map/hours/schedule.h"

namespace kestrel::import {

using map::Segment;

uint32_t Schedules::index_at(JunctionId site, const std::string& text) {
  // Neighbours share a schedule, and so the sun of the middle of their square. It is 0.2 degrees wide, or 50 s.
  constexpr int32_t kSunSquareUnits = 1 << 21;
  const auto middle = [](int32_t units) { return (units & -kSunSquareUnits) + kSunSquareUnits / 2; };
  const auto [names_sun, is_new] = names_sun_.try_emplace(text);
  if (is_new) names_sun->second = map::Schedule::parse(text).value().names_sun();
  const Coordinate place = network_.junctions[site];
  return index_of(fmt::format("{}\n@{}{}", text, network_.locale_of(site),
                              names_sun->second ? fmt::format(",{},{}", middle(place.x), middle(place.y)) : ""));
}

uint32_t Schedules::index_of(const std::string& text) {
  const auto [entry, is_new] = indexes_.try_emplace(text, network_.schedules.size());
  if (is_new) network_.schedules.push_back(text);
  return entry->second;
}

uint32_t Schedules::index_of_any(const std::set<uint32_t>& indexes) {
  std::string text;
  for (const uint32_t index : indexes) text += (text.empty() ? "" : "\n|\n") + network_.schedules[index];
  return index_of(text);
}

void add_timings(map::RoadNetwork& network, const Timings& timings, const TimedBans& bans, Copies& copies,
                 Schedules& schedules) {
  const Timing untimed;
  const auto timing_of = [&](SegmentId id) -> const Timing& {
    const Segment& segment = network.segments[id];
    if (!segment.has(Segment::kTimed)) return untimed;
    return timings.ways.at(network.roads[segment.road].osm_way)[segment.has(Segment::kReversed) ? kBackward : kForward];
  };
  const auto site_of = [&](SegmentId id) { return network.segments[id].start_of_road(); };
  const auto of_segment = [&](SegmentId id) {
    const std::string& limited = timing_of(id).limited;
    return limited.empty() ? kNever : schedules.index_at(site_of(id), limited);
  };
  const auto of_gate_ahead = [&](SegmentId id) {
    const auto gate = timings.gates.find(network.segments[id].head);
    return gate == timings.gates.end() ? kNever : schedules.index_at(gate->first, gate->second);
  };
  const auto closings = [&](SegmentId from, SegmentId to) {
    std::set<Limit> limits;
    for (const std::string& closed : timing_of(to).closed) limits.insert(schedules.index_at(site_of(to), closed));
    for (const std::string& banned : bans(from, to))
      limits.insert(schedules.index_at(network.segments[from].head, banned));
    return limits;
  };
  const Limits limits{.of_segment = of_segment,
                      .of_gate_ahead = of_gate_ahead,
                      .any_of = std::bind_front(&Schedules::index_of_any, &schedules),
                      .closings = closings};
  keep_out_through_traffic(network, copies, limits);
  mark_ways_nearby(network, copies, limits, [&] { return schedules.index_of(map::TimedRule::kNoWayRound); });
  // These rules are only for through traffic, which an exception says, even one that never holds.
  for (map::TimedRule& rule : network.timed_rules) {
    if (rule.unless == kNever) rule.unless = schedules.index_of("-");
  }

  for (const SegmentId id : network.segments.ids()) {
    for (const std::string& closed : timing_of(id).closed) {
      network.timed_rules.push_back({.segment = id, .when = schedules.index_at(site_of(id), closed)});
    }
    for (const std::string& walked : timing_of(id).walked) {
      const uint32_t when = schedules.index_at(site_of(id), walked);
      network.timed_rules.push_back({.segment = id, .when = when, .unless = when});
    }
  }
}

}  // namespace kestrel::import
