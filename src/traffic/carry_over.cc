#include "traffic/carry_over.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <ranges>
#include <utility>

#include "map/geometry.h"
#include "map/same_road.h"
#include "map/snap.h"

namespace kestrel::traffic {

CarryOver::CarryOver(map::Map from, map::Map to, RegionId region)
    : from_(std::move(from)),
      to_(std::move(to)),
      region_(region),
      segments_(to_.region(region).segments),
      known_(segments_.size()) {}

void CarryOver::add(RegionId source, const Estimate& estimate) {
  const IdRange<SegmentId> segments = from_.region(source).segments;
  KESTREL_CHECK(estimate.speeds.size() == segments.size() && estimate.evidence.size() == segments.size());
  for (const SegmentId id : segments) {
    const map::Speed speed = estimate.speeds[segments.index_of(id)];
    const uint8_t evidence = estimate.evidence[segments.index_of(id)];
    const map::Wait wait = estimate.waits.empty() ? map::Wait{} : estimate.waits[segments.index_of(id)];
    if ((evidence == 0 && wait.seconds == 0) || speed.is_closed()) continue;
    if (!from_.segment(id).has(map::Segment::kCopy)) carry(id, speed, evidence, wait);
  }
  lasting_.insert(lasting_.end(), estimate.lasting.begin(), estimate.lasting.end());
  ended_.insert(ended_.end(), estimate.ended.begin(), estimate.ended.end());
  drivers_.insert(drivers_.end(), estimate.drivers.begin(), estimate.drivers.end());
  heard_.insert(heard_.end(), estimate.heard.begin(), estimate.heard.end());
  // Regions can differ only while some have yet to seal under a new secret.
  if (estimate.naming != 0) naming_ = estimate.naming;
  renamed_ = std::max(renamed_, estimate.renamed);
  for (const Spell& spell : estimate.spells) carry(spell, segments);
  for (const SavedGate& gate : estimate.gates) carry(gate, segments);
  for (const AwaitedCar& car : estimate.awaited) carry(car, segments);
}

// Spares the search for most roads of a neighbouring region.
bool CarryOver::is_near(RoadId road) const {
  return std::ranges::any_of(from_.points(road), [this](Coordinate point) {
    return std::ranges::count(to_.region_grid().near(point), region_) != 0;
  });
}

void CarryOver::carry(SegmentId id, map::Speed speed, uint8_t evidence, map::Wait wait) {
  constexpr double kSameJunctionM = 15;
  const map::Segment& segment = from_.segment(id);
  for (const auto& [found, share_of_found] : successors(id)) {
    const auto share = static_cast<float>(share_of_found);
    Known& known = known_[segments_.index_of(found)];
    if (distance_m(from_.junction(segment.head), to_.junction(to_.segment(found).head)) < kSameJunctionM) {
      known.wait.seconds = std::max(known.wait.seconds, wait.seconds);
    }
    if (evidence == 0) continue;
    known.speed.add(share, speed);
    if (evidence == kJamEvidence) known.jammed_hours_per_km += share / static_cast<float>(speed.kmh());
    known.evidence += share * static_cast<float>(evidence);
  }
}

CarryOver::Successors CarryOver::successors(SegmentId id) const {
  Successors all;
  const map::Segment& segment = from_.segment(id);
  if (!is_near(segment.road)) return all;
  for (const map::Overlap& overlap : map::find_road(to_, map::OsmRoad::of(from_, segment.road))) {
    const SegmentId found = segment.has(map::Segment::kReversed) ? overlap.backward : overlap.forward;
    if (segments_.contains(found)) all.emplace_back(found, overlap.share_of_found);
  }
  return all;
}

// The nearest place on any of some segments of the new map.
std::optional<map::Position> CarryOver::carry(map::Position position, const Successors& onto) const {
  constexpr float kMovedM = 50;
  std::array<map::NearRoad, 16> nearest;
  for (const map::NearRoad& road : map::roads_near(to_, map::pose_at(from_, position).place, kMovedM, nearest)) {
    for (const map::Position found : {road.forward_position(), road.backward_position()}) {
      if (std::ranges::count(onto, found.segment, &Successors::value_type::first) != 0) return found;
    }
  }
  return std::nullopt;
}

// Where a mark's segment was cut, it keeps its two ends: a queue covers what lies between its marks.
void CarryOver::carry(Spell spell, IdRange<SegmentId> source) {
  for (const Spell::Mark& mark : std::exchange(spell.marks, {})) {
    const SegmentId id = source[mark.index];
    const Successors onto = successors(id);
    for (const uint16_t offset : {mark.from, mark.to}) {
      const std::optional<map::Position> found = carry({id, offset}, onto);
      if (!found) continue;
      const uint32_t index = segments_.index_of(found->segment);
      if (spell.marks.empty() || spell.marks.back().index != index)
        spell.marks.push_back({index, found->offset, found->offset, mark.since, mark.until});
      Spell::Mark& last = spell.marks.back();
      last.to = std::max(last.to, found->offset);
      last.until = mark.until;
    }
  }
  if (!spell.marks.empty()) spells_.push_back(std::move(spell));
}

// Those who got through part of a segment may have turned off before a jam in the rest. In a tunnel they are heard only
// once they are through.
void CarryOver::carry(SavedGate gate, IdRange<SegmentId> source) {
  constexpr double kWholeShare = 0.9;
  const SegmentId id = source[gate.index];
  for (const auto& [found, share] : successors(id)) {
    gate.index = segments_.index_of(found);
    if (share >= kWholeShare || from_.segment(id).has(map::Segment::kTunnel)) gates_.push_back(gate);
  }
}

void CarryOver::carry(AwaitedCar car, IdRange<SegmentId> source) {
  for (const SegmentId found : successors(source[car.index]) | std::views::keys) {
    if (!to_.segment(found).has(map::Segment::kTunnel)) continue;
    car.index = segments_.index_of(found);
    return awaited_.push_back(car);
  }
}

Estimate CarryOver::estimate() const {
  Estimate estimate{std::vector<map::Speed>(known_.size()), std::vector<uint8_t>(known_.size()), spells_,
                    std::vector<map::Wait>(known_.size()), lasting_};
  estimate.gates = gates_;
  estimate.awaited = awaited_;
  estimate.ended = ended_;
  estimate.drivers = drivers_;
  estimate.heard = heard_;
  estimate.naming = naming_;
  estimate.renamed = renamed_;
  for (const SegmentId id : segments_) {
    const Known& known = known_[segments_.index_of(to_.original_of(id))];
    const map::Speed free_flow = to_.segment(id).free_flow;
    const double whole = known.speed.whole();
    const bool is_jammed = known.jammed_hours_per_km / whole > known.speed.hours_per_km(free_flow) / 2;
    const auto evidence = static_cast<uint8_t>(std::min(std::round(known.evidence / whole), kJamEvidence - 1.0));

    const uint32_t index = segments_.index_of(id);
    estimate.waits[index] = known.wait;
    estimate.evidence[index] = is_jammed ? kJamEvidence : evidence;
    estimate.speeds[index] = estimate.evidence[index] == 0 ? free_flow : known.speed.speed(free_flow);
  }
  return estimate;
}

}  // namespace kestrel::traffic
