#include "history/carry_week.h"

#include "map/identity/same_road.h"

namespace kestrel::history {
namespace {

// A holiday has no day before or after it, and so keeps to itself.
uint16_t later(uint32_t hour, int slots) {
  constexpr int kSlotsInWeek = 7 * kSlotsInDay;
  if (hour == RoadSum::kAnyHour) return hour;
  if (hour >= kSlotsInWeek) return Hour::numbered(static_cast<int>(hour)).moved(slots % kSlotsInDay).number();
  return (static_cast<int>(hour) + slots + kSlotsInWeek) % kSlotsInWeek;
}

bool comes_near(const map::Map& from, const map::Segment& segment, const map::Map& to, RegionId region) {
  const map::Map& own = to.of(region);
  return std::ranges::any_of(from.points(segment.road), [&](Coordinate point) {
    return std::ranges::count(own.region_grid().near(point), region) != 0;
  });
}

// By how many slots each locale's clock is ahead of UTC in that slot.
std::vector<int> offsets_in(const map::Map& map, std::optional<Slot> slot) {
  std::vector<int> offsets;
  for (const map::LocaleId locale : map.locales())
    offsets.push_back(slot ? static_cast<int>(local_slot(map, locale, *slot) - *slot) : 0);
  return offsets;
}

std::vector<FlowSum> moved_to(Flow flow, std::span<const FlowSum> sums, Flow old, int slots_ahead) {
  std::vector<FlowSum> moved;
  for (const FlowSum& sum : std::ranges::equal_range(sums, old, {}, &FlowSum::flow))
    moved.push_back({flow, later(sum.hour, slots_ahead), sum.expected_s, sum.seconds});
  return moved;
}

}  // namespace

std::vector<SameRoad> find_same_roads(const map::Map& from, SegmentId segment, const map::Map& to, RegionId region) {
  constexpr double kSameJunctionM = 15;
  const IdRange<SegmentId> segments = to.region(region).segments;
  const map::Segment& old = from.segment(segment);
  std::vector<SameRoad> parts;
  if (!comes_near(from, old, to, region)) return parts;
  for (const map::Overlap& overlap : map::find_road(to.of(region), map::OsmRoad::of(from, old.road))) {
    const SegmentId id = old.has(map::Segment::kReversed) ? overlap.backward : overlap.forward;
    if (!id.valid() || !segments.contains(id)) continue;
    const map::Segment& found = to.segment(id);
    const bool has_end =
        overlap.share_of_sought > 0.99 || distance_m(from.junction(old.head), to.junction(found.head)) < kSameJunctionM;
    parts.push_back({segments.index_of(id), static_cast<float>(overlap.share_of_found),
                     static_cast<float>(found.free_flow.kmh() / old.free_flow.kmh()), has_end});
  }
  return parts;
}

std::vector<Lesson::Road> carry_road(const map::Map& from, SegmentId segment, const Lesson::Road& driven,
                                     const map::Map& to, RegionId region) {
  std::vector<Lesson::Road> parts;
  for (const SameRoad& part : find_same_roads(from, segment, to, region)) {
    const Going going{driven.going.pace * part.pace_factor, part.has_end ? driven.going.wait_s / part.share : 0};
    parts.push_back({part.index, going, driven.passages * part.share, driven.is_lone});
  }
  return parts;
}

bool shares_a_road(const map::Map& from, RegionId source, const map::Map& to, RegionId region) {
  for (const SegmentId id : from.region(source).segments) {
    if (!find_same_roads(from, id, to, region).empty()) return true;
  }
  return false;
}

bool Carrier::add(const map::Map& from, RegionId source, const Table& table, const Finder& find,
                  std::optional<Slot> clocks_at) {
  const std::vector<int> offsets = offsets_in(to_, clocks_at);
  const std::vector<int> old_offsets = offsets_in(from, clocks_at);
  // By the new flow and the old.
  std::map<std::pair<Flow, Flow>, float> driven_s;
  for_each_road(table.roads, [&](std::span<const RoadSum> sums) {
    const SegmentId id = from.region(source).segments[sums.front().road];
    const map::Segment& old = from.segment(id);
    const bool is_apart = sums.front().is_apart != 0;
    for (const SameRoad& part : find(id)) {
      if (part.share <= 0) continue;
      const map::Segment& found = to_.segment(to_.region(region_).segments[part.index]);
      const std::pair flows{Flow::of(to_, found, is_apart), Flow::of(from, old, is_apart)};
      const int ahead = offsets[flows.first.locale] - old_offsets[flows.second.locale];
      const float moving = part.share * part.pace_factor * free_flow_s(found) / free_flow_s(old);
      for (const RoadSum& sum : sums) {
        carried_.roads.push_back({part.index, later(sum.hour, ahead), sum.is_lone, sum.is_apart,
                                  sum.passages * part.share, sum.moving_s * moving, part.has_end ? sum.waiting_s : 0});
      }
      driven_s[flows] += passages_in(sums) * part.share * free_flow_s(found);
    }
  });
  // A prior also has rhythms for flows that nobody has driven. They stay in their patch, unless driven roads come.
  constexpr float kUndrivenS = 1e-6F;
  for (const auto& [flows, seconds] : table.prior.empty() ? decltype(driven_s){} : driven_s) {
    auto [flow, old] = flows;
    for (flow.number = old.number = 0; flow.patch == old.patch && flow.number < Flow::kInPatch;
         old.number = ++flow.number)
      driven_s.try_emplace({flow, old}, kUndrivenS);
  }
  for (const auto& [flows, seconds] : driven_s) {
    const auto [flow, old] = flows;
    const int ahead = offsets[flow.locale] - old_offsets[old.locale];
    origins_[flow].push_back(
        {seconds, moved_to(flow, table.flows, old, ahead), moved_to(flow, table.prior, old, ahead)});
  }
  return !driven_s.empty();
}

Table Carrier::finish() && {
  // A flow's sums are a mean of those of its origins, so that cutting regions and joining them again adds no weight.
  for (const auto& [flow, origins] : origins_) {
    float all_s = 0;
    for (const Origin& origin : origins) all_s += origin.seconds;
    for (const Origin& origin : origins) {
      for (const FlowSum& sum : origin.folded) carried_.flows.push_back(sum.scaled(origin.seconds / all_s));
      for (const FlowSum& sum : origin.prior) carried_.prior.push_back(sum.scaled(origin.seconds / all_s));
    }
  }
  carried_.settle();
  return std::move(carried_);
}

}  // namespace kestrel::history
