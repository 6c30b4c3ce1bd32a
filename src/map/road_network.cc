#include "map/road_network.h"

#include <algorithm>

namespace kestrel::map {
namespace {

template <typename T>
void move_onto(std::vector<T>& all, std::vector<T>& more) {
  all.reserve(all.size() + more.size());
  std::ranges::move(more, std::back_inserter(all));
  more = std::vector<T>{};
}

// Makes every index of `more` count on from those of `before`.
void shift_indexes(const RoadNetwork& before, RoadNetwork& more) {
  for (Road& road : more.roads) {
    road.first_point += before.points.size();
    if (road.name != 0) road.name += before.names.size();
  }
  for (Segment& segment : more.segments) {
    segment.tail.value += before.junctions.size();
    segment.head.value += before.junctions.size();
    segment.road.value += before.roads.size();
  }
  for (uint32_t& first : more.first_turn) first += before.turns.size();
  for (Turn& turn : more.turns) turn.to.value += before.segments.size();
  for (Booth& booth : more.booths) booth.segment.value += before.segments.size();
  for (TimedRule& rule : more.timed_rules) {
    rule.segment.value += before.segments.size();
    rule.when += before.schedules.size();
    if (rule.unless != TimedRule::kNone) rule.unless += before.schedules.size();
  }
}

}  // namespace

IdRange<JunctionId> RoadNetwork::junctions_of(Profile profile) const {
  const auto start = [this](size_t index) {
    return JunctionId{std::min(index < kProfiles.size() ? first_junction.at(index) : SIZE_MAX, junctions.size())};
  };
  return {start(static_cast<size_t>(profile)), start(static_cast<size_t>(profile) + 1)};
}

void RoadNetwork::append(Profile profile, RoadNetwork more) {
  for (const Profile one : kProfiles) {
    if (one <= profile) first_junction[one] = std::min(first_junction[one], junctions.size());
  }
  if (junctions.empty()) {
    more.first_junction = first_junction;
    *this = std::move(more);
    return;
  }
  if (std::max(points.size() + more.points.size(), turns.size() + more.turns.size()) > UINT32_MAX)
    fail(Code::kOutOfRange, "these profiles together have too many roads for one map; use a smaller extract");
  shift_indexes(*this, more);
  if (more.locales.size() > 1) {
    junction_locales.resize(junctions.size());
    move_onto(junction_locales, more.junction_locales);
  }
  first_turn.pop_back();
  move_onto(junctions, more.junctions);
  move_onto(roads, more.roads);
  move_onto(points, more.points);
  move_onto(point_nodes, more.point_nodes);
  move_onto(names, more.names);
  move_onto(segments, more.segments);
  move_onto(first_turn, more.first_turn);
  move_onto(turns, more.turns);
  move_onto(booths, more.booths);
  move_onto(timed_rules, more.timed_rules);
  move_onto(schedules, more.schedules);
  locales = std::move(more.locales);
  holidays = std::move(more.holidays);
  time_zones = std::move(more.time_zones);
  clock_changes = std::move(more.clock_changes);
}

}  // namespace kestrel::map
