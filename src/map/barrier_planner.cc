#include "map/barrier_planner.h"

namespace kestrel::map {
namespace {

// Nothing is barred inside the region, and cars come to its border and go from it as they usually do.
bool is_unaffected(OpenGround& ground, RegionId region) {
  const Map& map = ground.map();
  const auto is_left = [&](SegmentId id) {
    return !ground.is_closed(id) && (ground.leaves_by_map(id) || !ground.usually_leaves(id));
  };
  const auto is_reached = [&](SegmentId id) { return ground.is_reached(id) || !ground.is_usually_reached(id); };
  for (const SegmentId id : map.region(region).segments) {
    if (ground.is_barred(id)) return false;
  }
  return std::ranges::all_of(map.exits(region), is_left) && std::ranges::all_of(map.entries(region), is_left) &&
         std::ranges::all_of(map.entries(region), is_reached);
}

std::vector<TurnKey> list_banned(OpenGround& ground, RegionId region, SegmentTable<WayOut>& ways_out) {
  const Map& map = ground.map();
  const IdRange<SegmentId> segments = map.region(region).segments;
  std::vector<TurnKey> banned;
  const auto add_from = [&](SegmentId from) {
    for (const Turn& turn : map.turns(from)) {
      if (!segments.contains(turn.to) || ground.is_open({turn.to, from}) || ground.is_detour({turn.to, from})) continue;
      if (!ground.is_stuck(from) || ways_out[from].next != turn.to) banned.push_back({turn.to, from});
    }
  };
  for (const SegmentId id : segments) add_from(id);
  for (const SegmentId id : map.entries(region)) add_from(id);
  std::ranges::sort(banned);
  return banned;
}

std::vector<TurnKey> list_added(OpenGround& ground, RegionId region) {
  std::vector<TurnKey> added;
  for (const SegmentId id : ground.map().region(region).segments) {
    for (const SegmentId from : ground.added_onto(id)) {
      if (std::ranges::count(ground.map().turns(from), id, &Turn::to) == 0) added.push_back({id, from});
    }
  }
  std::ranges::sort(added);
  added.erase(std::ranges::unique(added).begin(), added.end());
  return added;
}

std::vector<Barriers::Stuck> list_stuck(OpenGround& ground, RegionId region, SegmentTable<WayOut>& ways_out) {
  std::vector<Barriers::Stuck> stuck;
  for (const SegmentId id : ground.map().region(region).segments) {
    if (ground.is_stuck(id)) stuck.push_back({id, Barriers::Stuck::units_of(ways_out[id].length_cm)});
  }
  return stuck;
}

std::vector<SegmentId> list_cut_off(OpenGround& ground, RegionId region) {
  const Map& map = ground.map();
  const IdRange<SegmentId> segments = map.region(region).segments;
  std::vector<SegmentId> cut_off;
  for (size_t first = 0, end = 0; first < segments.size(); first = end) {
    end = first + 1;
    while (end < segments.size() && map.segment(segments[end]).has(Segment::kCopy)) ++end;
    const auto holds_for_any = [&](bool (OpenGround::*holds)(SegmentId)) {
      for (size_t at = first; at < end; ++at) {
        if ((ground.*holds)(segments[at])) return true;
      }
      return false;
    };
    if (!holds_for_any(&OpenGround::is_reached) &&
        (ground.was_stuck(segments[first]) || holds_for_any(&OpenGround::is_usually_reached))) {
      cut_off.push_back(segments[first]);
    }
  }
  return cut_off;
}

Barriers list_all(OpenGround& ground, RegionId region, SegmentTable<WayOut>& ways_out) {
  return {.banned = list_banned(ground, region, ways_out),
          .stuck = list_stuck(ground, region, ways_out),
          .cut_off = list_cut_off(ground, region),
          .added = list_added(ground, region)};
}

}  // namespace

BarrierPlan plan_barriers(const Map& map, RegionId region, std::span<const SegmentId> closed,
                          std::span<const TurnKey> ruled_out, std::span<const TurnKey> liftable) {
  OpenGround ground{map, closed, ruled_out};
  BarrierPlan plan;
  if (!is_unaffected(ground, region)) {
    SegmentTable<WayOut> ways_out = find_ways_out(ground, region);
    plan.barriers = list_all(ground, region, ways_out);
    plan.towns = find_shut_in_towns(ground, region, ways_out);
    if (plan.towns.empty()) plan.detours = find_detours(ground, region, plan.barriers, liftable);
  }
  plan.runs_read = ground.runs_read();
  return plan;
}

Barriers plan_with_detours(const Map& map, RegionId region, std::span<const SegmentId> closed,
                           std::span<const TurnKey> ruled_out, std::span<const Detour> open) {
  OpenGround ground{map, closed, ruled_out, open};
  SegmentTable<WayOut> ways_out = find_ways_out(ground, region);
  return list_all(ground, region, ways_out);
}

}  // namespace kestrel::map
