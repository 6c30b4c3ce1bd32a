#include "map/barrier_planner.h"

#include "map/affected.h"

namespace kestrel::map {
namespace {

// Nothing is barred inside the region, and cars come to its border and go from it as they usually do.
bool is_unaffected(OpenGround& ground, RegionId region) {
  const Map& map = ground.map();
  const auto is_left = [&](SegmentId id) {
    return !ground.is_closed(id) && (ground.leaves_by_map(id) || !ground.usually_leaves(id));
  };
  const auto is_reached = [&](SegmentId id) { return !ground.has_lost_way_in(id); };
  for (const SegmentId id : map.region(region).segments) {
    if (ground.is_barred(id)) return false;
  }
  return std::ranges::all_of(map.exits(region), is_left) && std::ranges::all_of(map.entries(region), is_left) &&
         std::ranges::all_of(map.entries(region), is_reached);
}

using Segments = std::span<const SegmentId>;

std::vector<TurnKey> list_banned(OpenGround& ground, Segments own, SegmentTable<WayOut>& ways_out) {
  std::vector<TurnKey> banned;
  for (const SegmentId to : own) {
    for (const SegmentId from : ground.predecessors(to)) {
      if (ground.is_open({to, from}) || ground.is_detour({to, from})) continue;
      if (!ground.is_stuck(from) || ways_out[from].next != to) banned.push_back({to, from});
    }
  }
  std::ranges::sort(banned);
  return banned;
}

std::vector<TurnKey> list_added(OpenGround& ground, Segments own) {
  std::vector<TurnKey> added;
  for (const SegmentId id : own) {
    for (const SegmentId from : ground.added_onto(id)) {
      if (std::ranges::count(ground.map().turns(from), id, &Turn::to) == 0) added.push_back({id, from});
    }
  }
  std::ranges::sort(added);
  added.erase(std::ranges::unique(added).begin(), added.end());
  return added;
}

std::vector<Barriers::Stuck> list_stuck(OpenGround& ground, Segments own, SegmentTable<WayOut>& ways_out) {
  std::vector<Barriers::Stuck> stuck;
  for (const SegmentId id : own) {
    if (ground.is_stuck(id)) stuck.push_back({id, Barriers::Stuck::units_of(ways_out[id].length_cm)});
  }
  return stuck;
}

std::vector<SegmentId> list_cut_off(OpenGround& ground, Segments own) {
  const Map& map = ground.map();
  std::vector<SegmentId> cut_off;
  for (size_t first = 0, end = 0; first < own.size(); first = end) {
    end = first + 1;
    while (end < own.size() && map.segment(own[end]).has(Segment::kCopy)) ++end;
    const auto holds_for_any = [&](bool (OpenGround::*holds)(SegmentId)) {
      return std::ranges::any_of(own.subspan(first, end - first), std::bind_front(holds, &ground));
    };
    if (!holds_for_any(&OpenGround::is_reached) &&
        (ground.was_stuck(own[first]) || holds_for_any(&OpenGround::is_usually_reached))) {
      cut_off.push_back(own[first]);
    }
  }
  return cut_off;
}

Barriers list_all(OpenGround& ground, RegionId region, Segments affected, SegmentTable<WayOut>& ways_out) {
  const IdRange<SegmentId> all = ground.map().region(region).segments;
  const Segments own{std::ranges::lower_bound(affected, all.first), std::ranges::lower_bound(affected, all.last)};
  return {.banned = list_banned(ground, own, ways_out),
          .stuck = list_stuck(ground, own, ways_out),
          .cut_off = list_cut_off(ground, own),
          .added = list_added(ground, own)};
}

}  // namespace

BarrierPlan plan_barriers(const Map& map, RegionId region, std::span<const SegmentId> closed,
                          std::span<const TurnKey> ruled_out, std::span<const TurnKey> liftable) {
  OpenGround ground{map, closed, ruled_out};
  BarrierPlan plan;
  if (!is_unaffected(ground, region)) {
    const std::vector<SegmentId> affected = find_affected(ground, region);
    SegmentTable<WayOut> ways_out = find_ways_out(ground, affected);
    plan.barriers = list_all(ground, region, affected, ways_out);
    plan.detours = find_detours(ground, region, affected, plan.barriers, liftable);
    plan.towns = find_shut_in_towns(ground, region, affected, ways_out, plan.detours);
  }
  plan.runs_read = ground.runs_read();
  return plan;
}

Barriers plan_with_detours(const Map& map, RegionId region, std::span<const SegmentId> closed,
                           std::span<const TurnKey> ruled_out, std::span<const Detour> open) {
  OpenGround ground{map, closed, ruled_out, open};
  const std::vector<SegmentId> affected = find_affected(ground, region);
  SegmentTable<WayOut> ways_out = find_ways_out(ground, affected);
  return list_all(ground, region, affected, ways_out);
}

}  // namespace kestrel::map
