#include "traffic/carry_over.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <ranges>
#include <utility>

#include "history/carry_week.h"
#include "map/geometry.h"
#include "map/identity/region_shares.h"
#include "map/identity/same_road.h"
#include "map/placing/snap.h"

namespace kestrel::traffic {
namespace {

// Takes two spells of one driver. Each region rounds by its own clock, so the times of two copies differ a little.
bool are_one(const Spell& a, const Spell& b) {
  return std::abs(a.since - b.since) <= Spell::kUnreportedS ||
         std::min(a.heard, b.heard) - std::max(a.since, b.since) > Spell::kUnreportedS;
}

// The copy that was heard last knows most of the car. The other may know more of its way.
void merge(Spell other, Spell& kept) {
  if (other.heard > kept.heard) std::swap(other, kept);
  for (const Spell::Mark& mark : other.marks) add_mark(kept, mark);
}

}  // namespace

CarryOver::CarryOver(map::Map from, const map::Map& to, RegionId region)
    : from_(std::move(from)),
      to_(to.of(region)),
      region_(region),
      segments_(to_.region(region).segments),
      known_(segments_.size()) {}

void CarryOver::add(RegionId source, const Estimate& estimate, int64_t age_ms) {
  const IdRange<SegmentId> segments = from_.region(source).segments;
  KESTREL_CHECK(estimate.speeds.size() == segments.size() && estimate.evidence.size() == segments.size());
  for (const SegmentId id : segments) {
    const map::Speed speed = estimate.speeds[segments.index_of(id)];
    const uint8_t evidence = estimate.evidence[segments.index_of(id)];
    const map::Wait wait = estimate.waits.empty() ? map::Wait{} : estimate.waits[segments.index_of(id)];
    if ((evidence == 0 && wait.seconds == 0) || speed.is_closed()) continue;
    if (!from_.segment(id).has(map::Segment::kCopy)) carry(id, speed, evidence, wait);
  }
  for (const LastingPace& one : estimate.lasting) {
    Lasting& lasting = lasting_[{one.row, one.column, one.group}];
    lasting.pace.add(one.pace, one.weight);
    lasting.most_weight = std::max(lasting.most_weight, one.weight);
  }
  // Drivers and ended spells have no places to choose them by. But a mere neighbour's are strangers, unless they have
  // been so near that the region which had these roads knows them too. A village would else take all of the metro's
  // beside it.
  const auto age_s = static_cast<int32_t>(std::clamp<int64_t>(age_ms, 0, kLongestRoundMs) / 1000);
  if (shares_road_with(segments)) {
    std::vector<KnownDriver>& drivers = is_mostly_the_same(source) ? drivers_ : neighbours_drivers_;
    drivers.insert(drivers.end(), estimate.drivers.begin(), estimate.drivers.end());
    for (const EndedSpell& one : estimate.ended) ended_.push_back({one.driver, one.since - age_s, one.until - age_s});
  }
  frozen_.insert(frozen_.end(), estimate.frozen.begin(), estimate.frozen.end());
  for (const HeardTimes::Slots& heard : estimate.heard) {
    if (heard.square == Square{} || is_near(map::RegionGrid::corners_in(heard.square))) heard_.push_back(heard);
  }
  places_.merge(estimate.places);
  carry_cars(estimate, segments, age_s);
  for (const history::Lesson& lesson : estimate.lessons) carry(lesson, segments);
}

// The order in which cars stopped and passed tells a queue from a rank, so all regions' times go onto one clock.
void CarryOver::carry_cars(const Estimate& estimate, IdRange<SegmentId> source, int32_t age_s) {
  for (Spell spell : estimate.spells) {
    spell.shift(-age_s);
    carry(spell, source);
  }
  for (SavedGate saved : estimate.gates) {
    saved.gate.shift(-age_s);
    carry(saved, source);
  }
  for (DelayedCar car : estimate.delayed) {
    car.heard_s += age_s;
    car.since_s += age_s;
    if (car.passed_s >= 0) car.passed_s += age_s;
    carry(car, source);
  }
  for (AwaitedCar car : estimate.awaited) {
    car.heard -= age_s;
    carry(car, source);
  }
}

bool CarryOver::shares_road_with(IdRange<SegmentId> source) const {
  for (const SegmentId id : source) {
    if (!from_.segment(id).has(map::Segment::kCopy) && !successors(id).empty()) return true;
  }
  return false;
}

bool CarryOver::is_mostly_the_same(RegionId source) const {
  return map::shares_of(from_, source, to_)[region_] >= 0.5 || map::shares_of(to_, region_, from_)[source] >= 0.5;
}

// Of a neighbour's drivers, those who are sending will soon be heard if they are here. Only the silent and the held up
// must be taken on trust.
std::vector<KnownDriver> CarryOver::drivers(std::optional<int64_t> unix_ms) const {
  constexpr float kSendingWithinS = 30;
  std::vector<KnownDriver> all;
  all.reserve(drivers_.size() + neighbours_drivers_.size());
  all.insert(all.end(), drivers_.begin(), drivers_.end());
  for (const KnownDriver& known : neighbours_drivers_) {
    const auto driver = static_cast<uint32_t>(known.driver);
    const bool is_sending = unix_ms && known.times.age_s(known.times.seen_unix_ms, *unix_ms) < kSendingWithinS;
    all.push_back(known);
    if (is_sending && !spells_of_.contains(driver) && !delayed_.contains(driver))
      all.back().age = KnownDriver::kStranger;
  }
  return all;
}

bool CarryOver::is_near(std::span<const Coordinate> points) const {
  return std::ranges::any_of(
      points, [this](Coordinate point) { return std::ranges::count(to_.region_grid().near(point), region_) != 0; });
}

void CarryOver::carry(SegmentId id, map::Speed speed, uint8_t evidence, map::Wait wait) {
  constexpr double kSameJunctionM = 15;
  const map::Segment& segment = from_.segment(id);
  CutJam parts;
  for (const auto& [found, share_of_found] : successors(id)) {
    const auto share = static_cast<float>(share_of_found);
    Known& known = known_[segments_.index_of(found)];
    if (distance_m(from_.junction(segment.head), to_.junction(to_.segment(found).head)) < kSameJunctionM) {
      known.wait.seconds = std::max(known.wait.seconds, wait.seconds);
    }
    if (evidence == 0) continue;
    known.speed.add(share, speed);
    known.evidence += share * static_cast<float>(evidence);
    if (evidence != kJamEvidence) continue;
    known.jammed_hours_per_km += share / static_cast<float>(speed.kmh());
    parts.push_back(segments_.index_of(found));
  }
  if (parts.size() > 1) cut_jams_.push_back(std::move(parts));
}

CarryOver::Successors CarryOver::successors(SegmentId id) const {
  Successors all = successors_in_any_region(id);
  std::erase_if(all, [this](const auto& successor) { return !segments_.contains(successor.first); });
  return all;
}

CarryOver::Successors CarryOver::successors_in_any_region(SegmentId id) const {
  Successors all;
  const map::Segment& segment = from_.segment(id);
  // Spares the search for most roads of a neighbouring region.
  if (!is_near(from_.points(segment.road))) return all;
  for (const map::Overlap& overlap : map::find_road(to_, map::OsmRoad::of(from_, segment.road))) {
    const SegmentId found = segment.has(map::Segment::kReversed) ? overlap.backward : overlap.forward;
    if (found.valid()) all.emplace_back(found, overlap.share_of_found);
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

// The parts are returned in driving order.
std::vector<CarryOver::Stretch> CarryOver::carry(Stretch stretch) const {
  Successors onto = successors_in_any_region(stretch.segment);
  const std::optional<map::Position> start = carry({stretch.segment, stretch.from}, onto);
  const std::optional<map::Position> end = carry({stretch.segment, stretch.to}, onto);
  if (!start && !end) return {};
  const map::Position last = end ? *end : *start;
  map::Position at = start.value_or(last);
  std::vector<Stretch> parts;
  while (at.segment != last.segment) {
    parts.push_back({at.segment, at.offset, map::Position::kEnd});
    std::erase_if(onto, [&](const auto& one) { return one.first == at.segment; });
    const auto next = std::ranges::find(onto, to_.segment(at.segment).head,
                                        [this](const auto& one) { return to_.segment(one.first).tail; });
    at = {next == onto.end() ? last.segment : next->first, 0};
  }
  parts.push_back({at.segment, at.offset, std::max(at.offset, last.offset)});
  return parts;
}

// Where a mark's segment was cut, the parts share its time by their lengths.
void CarryOver::carry(const Spell::Mark& mark, SegmentId id, Spell& onto) const {
  const std::vector<Stretch> parts = carry(Stretch{id, mark.from, mark.to});
  const auto length_cm = [this](const Stretch& part) {
    return 1 + part_cm(to_.segment(part.segment), part.to - part.from);
  };
  int64_t left_cm = 0;
  for (const Stretch& part : parts) left_cm += length_cm(part);
  int32_t until = mark.since;
  for (const Stretch& part : parts) {
    const int32_t since = until;
    until += static_cast<int32_t>(int64_t{mark.until - since} * length_cm(part) / left_cm);
    left_cm -= length_cm(part);
    if (!watched_.contains(part.segment)) continue;
    const uint32_t index = watched_.index_of(part.segment);
    if (onto.marks.empty() || onto.marks.back().index != index)
      onto.marks.push_back({index, part.from, part.to, since});
    Spell::Mark& last = onto.marks.back();
    last.to = std::max(last.to, part.to);
    last.until = until;
  }
}

// Unlike a seal, the result has the marks on the region's rim. A car that an older source last heard a while ago is
// known for the same one only by its place.
void CarryOver::carry(Spell spell, IdRange<SegmentId> source) {
  for (const Spell::Mark& mark : std::exchange(spell.marks, {})) {
    if (mark.index < source.size()) carry(mark, source[mark.index], spell);
  }
  if (spell.marks.empty()) return;
  keep(std::move(spell));
}

// A driver who is held up at a border has a spell on either side. Of a driver's spells, the latest comes first.
void CarryOver::keep(Spell spell) {
  std::vector<size_t>& numbers = spells_of_[spell.driver];
  const auto copy = std::ranges::find_if(numbers, [&](size_t number) { return are_one(spells_[number], spell); });
  if (copy != numbers.end()) return merge(std::move(spell), spells_[*copy]);
  for (const size_t number : numbers) {
    if (spell.heard > spells_[number].heard) std::swap(spell, spells_[number]);
  }
  numbers.push_back(spells_.size());
  spells_.push_back(std::move(spell));
}

// Those who got through part of a segment may have turned off before a jam in the rest. In a tunnel they are heard only
// once they are through.
void CarryOver::carry(SavedGate gate, IdRange<SegmentId> source) {
  constexpr double kWholeShare = 0.9;
  const SegmentId id = source[gate.index];
  for (const auto& [found, share] : successors(id)) {
    gate.index = segments_.index_of(found);
    if (share < kWholeShare && !from_.segment(id).has(map::Segment::kTunnel)) continue;
    SavedGate& kept = gates_.try_emplace(gate.index, gate).first->second;
    // Where a tunnel's parts were joined, the whole was last passed no later than any of them.
    if (gate.gate.passers[0].entered < kept.gate.passers[0].entered) kept = gate;
  }
}

// If two regions know a car, the one that heard it last counts.
void CarryOver::carry(DelayedCar car, IdRange<SegmentId> source) {
  const std::vector<Stretch> parts =
      carry(Stretch{source[car.index], std::min(car.since_offset, car.offset), car.offset});
  if (parts.empty() || !watched_.contains(parts.back().segment)) return;
  car.index = watched_.index_of(parts.back().segment);
  car.since_offset = parts.back().from;
  car.offset = parts.back().to;
  DelayedCar& kept = delayed_.try_emplace(car.driver, car).first->second;
  if (car.heard_s < kept.heard_s) kept = car;
}

// It has no name by which copies could be merged. So only the region with the tunnel's first part takes it.
void CarryOver::carry(AwaitedCar car, IdRange<SegmentId> source) {
  const SegmentId id = source[car.index];
  Successors parts = successors_in_any_region(id);
  std::erase_if(parts, [this](const auto& part) { return !to_.segment(part.first).has(map::Segment::kTunnel); });
  const auto first = std::ranges::min_element(parts, {}, [&](const auto& part) {
    return distance_m(from_.junction(from_.segment(id).tail), to_.junction(to_.segment(part.first).tail));
  });
  if (first == parts.end() || !segments_.contains(first->first)) return;
  car.index = segments_.index_of(first->first);
  awaited_.push_back(car);
}

void CarryOver::carry(const history::Lesson& lesson, IdRange<SegmentId> source) {
  history::Lesson carried{lesson.source};
  for (const history::Lesson::Road& road : lesson.roads) {
    const SegmentId id = source[road.index];
    if (!from_.segment(id).has(map::Segment::kCopy))
      std::ranges::copy(history::carry_road(from_, id, road, to_, region_), std::back_inserter(carried.roads));
  }
  if (!carried.roads.empty()) lessons_.push_back(std::move(carried));
}

Estimate CarryOver::estimate(std::optional<int64_t> unix_ms) const {
  Estimate estimate{std::vector<map::Speed>(known_.size()), std::vector<uint8_t>(known_.size()), spells_,
                    std::vector<map::Wait>(known_.size())};
  // Regions that share a patch may have inherited the same driving, so their weights do not add up.
  for (const auto& [key, lasting] : lasting_) {
    const auto [row, column, group] = key;
    if (lasting.most_weight > 0)
      estimate.lasting.push_back({row, column, group, lasting.pace.sum / lasting.pace.weight, lasting.most_weight});
  }
  std::ranges::copy(gates_ | std::views::values, std::back_inserter(estimate.gates));
  std::ranges::copy(delayed_ | std::views::values, std::back_inserter(estimate.delayed));
  estimate.awaited = awaited_;
  estimate.ended = ended_;
  estimate.drivers = drivers(unix_ms);
  estimate.frozen = frozen_;
  estimate.heard = heard_;
  estimate.places = places_;
  estimate.lessons = lessons_;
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
  move_delays_to_queues(to_, region_, cut_jams_, estimate);
  for (const SegmentId id : segments_) {
    const uint32_t original = segments_.index_of(to_.original_of(id));
    estimate.speeds[segments_.index_of(id)] = estimate.speeds[original];
    estimate.evidence[segments_.index_of(id)] = estimate.evidence[original];
  }
  return estimate;
}

}  // namespace kestrel::traffic
