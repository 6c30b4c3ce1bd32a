#include "traffic/estimate/jam_floor.h"

#include <algorithm>
#include <cmath>
#include <tuple>

#include "map/geometry.h"
#include "traffic/arithmetic.h"
#include "traffic/estimate/ramps.h"

namespace kestrel::traffic {
namespace {

// The promise has 3 drivers, 200 m, 90 s of loss and 60 s of delay.
constexpr size_t kFloorDrivers = 3;
constexpr float kFloorStretchM = 240;
constexpr float kFloorLostS = 82;
constexpr float kFloorDelayS = 65;
// A car that has lost more on so short a way may be parked, and is left to the estimator. The promise has 15 minutes.
constexpr float kFloorMostLostS = 1000;
// A car that a probe has driven freely past is at a kerb or a rank for this long. The promise has half an hour.
constexpr int32_t kFloorPassedS = 1700;
constexpr float kFloorFreePace = 2;
// So are the cars this near to it. The promise has 100 m.
constexpr float kInLineM = 60;
// The promised delay lies on the segments within 200 m of the drivers. Those within the first distance surely count,
// and those within the second may.
constexpr float kSurelyNearM = 150;
constexpr float kPerhapsNearM = 450;
// The delay is put on at least so much road, behind the last of the drivers.
constexpr float kFloorBehindM = 30;
// A smaller delay nearby is not worth counting towards it.
constexpr float kOrdinaryDelayS = 5;
// GPS error moves a standing car by up to this much, onto the other side of its road or into a side street.
constexpr float kWanderM = 30;
// Times of passing are no surer than this.
constexpr float kPassingSlackS = 5;
// The promise is for fixes that are at most 15 s apart and 45 s late, and a slow car reports with every second one.
constexpr int32_t kSilentS = 80;
constexpr float kLongestUnheardS = 4;

}  // namespace

JamFloor::JamFloor(const map::Map& map, const Corridors& corridors)
    : map_(map), corridors_(corridors), segments_(corridors.segments()), is_watched_(segments_.size()) {}

void JamFloor::restore(std::span<const Spell> spells, int32_t now) {
  for (const Spell& spell : spells) {
    if (spell.got_away || !spell.drove_in || spell.is_off_road) continue;
    Car& car =
        cars_.emplace_back(Car{.driver = spell.driver, .heard = now + spell.heard, .last_slow = now + spell.heard});
    car.is_restored = true;
    if (spell.overtakers != 0) car.passed = now + spell.overtaken;
    if (spell.marks.empty()) continue;
    const Spell::Mark& last = spell.marks.back();
    car.index = last.index;
    car.at_m = corridors_.metres_at(last.index, last.to);
    car.since = now + spell.began(last);
    car.since_m = corridors_.metres_at(last.index, last.from);
    // A spell begins a fix after its car has slowed. It does not tell where its time went, so that is spread evenly.
    float way_m = 0;
    for (const Spell::Mark& mark : spell.marks) way_m += corridors_.metres_of(mark);
    const float way_s = way_m / metres_per_second(map_.segment(segments_[last.index]).free_flow);
    car.lost_s = (static_cast<float>(spell.heard - spell.since) + kLongestUnheardS - way_s) * kFloorStretchM /
                 std::max(way_m, kFloorStretchM);
  }
  watch_segments();
}

void JamFloor::add(std::span<const Loss> losses, int32_t now) {
  for (const Loss& loss : losses) {
    const int32_t heard = now - static_cast<int32_t>(loss.age_s);
    Car& report = cars_.emplace_back(Car{.driver = loss.driver,
                                         .lost_s = loss.lost_s,
                                         .heard = heard,
                                         .last_slow = heard,
                                         .since = heard,
                                         .is_slow = loss.is_slow,
                                         .is_partial = loss.is_partial,
                                         .began_held = loss.began_held});
    if (!loss.is_slow || loss.lost_s < Loss::kListedS || !segments_.contains(loss.position.segment)) continue;
    report.index = segments_.index_of(loss.position.segment);
    report.at_m = report.since_m = corridors_.metres_at(report.index, loss.position.offset);
    is_watched_[report.index] = true;
  }
}

void JamFloor::add(std::span<const Pass> passes, int32_t now) {
  for (const Pass& pass : passes) {
    if (!segments_.contains(pass.segment)) continue;
    const uint32_t index = segments_.index_of(pass.segment);
    if (!is_watched_[index] || pass.seconds >= kFloorFreePace * free_s(index)) continue;
    const int32_t left = now - static_cast<int32_t>(pass.age_s);
    passes_.push_back({index, left - static_cast<int32_t>(std::ceil(pass.seconds)), left, pass.is_certain});
  }
}

void JamFloor::apply(int32_t now, const std::function<bool(int64_t age_s)>& may_be_old, Estimate& estimate) {
  merge_reports(now);
  note_passers(now);
  note_later_arrivals();
  std::vector<Car> held = held_cars(now);
  std::erase_if(held, [&](const Car& car) { return may_be_old(now - car.heard); });
  std::vector<std::pair<uint32_t, float>> passed;
  for (const Car& car : cars_) {
    if (car.index != Corridors::kEnd && car.lost_s > 0 && car.last_slow >= now - kSilentS &&
        car.passed >= now - kFloorPassedS)
      passed.emplace_back(corridors_[car.index].corridor, car.at_m);
  }
  std::ranges::sort(passed);
  Ramps ramps{map_};
  // Any three drivers on a stretch include three that follow one another.
  for (size_t at = 0; at + kFloorDrivers <= held.size(); ++at) {
    const Car& last = held[at];
    const Car& first = held[at + kFloorDrivers - 1];
    const bool is_one_road = corridors_[last.index].corridor == corridors_[first.index].corridor;
    if (!is_one_road || first.at_m - last.at_m > kFloorStretchM) continue;
    // The newest taxis of a rank have yet to be passed, but stand in line with those that have been.
    const uint32_t corridor = corridors_[last.index].corridor;
    const auto beside = std::ranges::lower_bound(passed, std::pair{corridor, last.at_m - kInLineM});
    if (beside != passed.end() && *beside <= std::pair{corridor, first.at_m + kInLineM}) continue;
    // The matcher puts many of a ramp's cars on the motorway beside it, and only the estimator can tell them apart.
    const map::Segment& segment = map_.segment(segments_[last.index]);
    const bool is_highway = segment.road_class <= map::RoadClass::kTrunk && !segment.has(map::Segment::kLink);
    if (!is_highway || !ramps.ramp_beside(segments_[last.index]).valid()) raise(last, first, estimate);
  }
}

void JamFloor::keep(Keeper& keeper) {
  keeper(cars_, passes_);
  if (keeper.is_loading()) watch_segments();
}

void JamFloor::merge_reports(int32_t now) {
  const auto is_before = [](const Car& one, const Car& other) {
    return std::pair{one.driver, one.heard} < std::pair{other.driver, other.heard};
  };
  const auto reports = std::ranges::is_sorted_until(cars_, is_before);
  std::stable_sort(reports, cars_.end(), is_before);
  std::ranges::inplace_merge(cars_, reports, is_before);
  std::vector<Car> merged;
  merged.reserve(cars_.size());
  for (const Car& car : cars_) {
    if (car.index != Corridors::kEnd) is_watched_[car.index] = false;
    if (!merged.empty() && merged.back().driver == car.driver) {
      update(merged.back(), car);
    } else if (!car.began_held) {
      Car& added = merged.emplace_back(car);
      // A car is first reported once it has lost some seconds.
      if (added.since == added.heard) added.since -= static_cast<int32_t>(std::min(added.lost_s, 2 * Loss::kListedS));
    }
  }
  // As in any jam, a car that falls silent counts for some minutes.
  std::erase_if(merged, [now](const Car& car) {
    const bool has_left = car.lost_s <= 0 || car.index == Corridors::kEnd;
    return (has_left && car.passed == kNeverPassed) || car.heard < now - Spell::kStandsS;
  });
  cars_ = std::move(merged);
  watch_segments();
}

void JamFloor::update(Car& car, const Car& report) const {
  // One track's loss cannot fall until it has gone 200 m, so a fall before then means that a new track has begun.
  if (!report.is_partial) {
    car.carried_s = 0;
  } else if (car.is_restored || car.carried_s + report.lost_s < car.lost_s - Loss::kListedS) {
    // While it was unheard, nobody could be heard to pass it either, so little of that time counts.
    const float unheard_s = std::min(static_cast<float>(report.heard - car.heard) - report.lost_s, kLongestUnheardS);
    car.carried_s = std::max(car.lost_s + unheard_s, 0.F);
  }
  car.is_restored = false;
  car.lost_s = report.lost_s < Loss::kListedS ? 0 : car.carried_s + report.lost_s;
  car.heard = report.heard;
  // A driver who has got going again leaves the kerb behind.
  const bool has_left = car.lost_s == 0 && !report.is_slow;
  car.passed = has_left ? kNeverPassed : std::max(car.passed, report.passed);
  if (report.index == Corridors::kEnd) return;
  car.last_slow = report.last_slow;
  if (car.index != Corridors::kEnd && corridors_[car.index].corridor != corridors_[report.index].corridor) {
    const auto place_of = [this](const Car& one) {
      const Corridors::Link link = corridors_[one.index];
      const float share = ramp(one.at_m, link.start_m, link.end_m() + 0.1F);
      return map::pose_at(map_, {segments_[one.index], static_cast<uint16_t>(share * map::Position::kEnd)}).place;
    };
    if (distance_m(place_of(car), place_of(report)) < kWanderM) return;
  }
  if (car.index != report.index) {
    car.drove_on = car.index == Corridors::kEnd || std::abs(report.at_m - car.at_m) > kWanderM;
    car.since = report.since;
    car.since_m = report.since_m;
  }
  car.index = report.index;
  car.at_m = report.at_m;
}

// A queue that moves off is followed by cars that drive freely, so a car has been passed only if it was still slow
// after the passer had left. For one that has fallen silent, any passer shows that the road is open.
void JamFloor::note_passers(int32_t now) {
  std::erase_if(passes_, [now](const FreePass& pass) { return pass.left < now - 2 * kSilentS; });
  std::ranges::sort(passes_);
  for (Car& car : cars_) {
    const auto passers = std::ranges::equal_range(passes_, car.index, {}, &FreePass::index);
    if (passers.empty()) continue;
    // Few cars beat free flow by more than a quarter.
    const Corridors::Link link = corridors_[car.index];
    const float reached_s = 0.8F * free_s(car.index) * ramp(car.since_m, link.start_m, link.end_m() + 0.1F);
    for (const FreePass& pass : passers) {
      const bool came_later = static_cast<float>(pass.entered - car.since) + reached_s > kPassingSlackS;
      const bool got_past = car.heard < now - kSilentS || (pass.is_certain && car.last_slow >= pass.left);
      if (came_later && got_past) car.passed = std::max(car.passed, pass.entered);
    }
  }
}

// A car that came onto a segment after another had slowed there, and first slowed ahead of it, has driven past it. So
// cars that park in no order are no queue.
void JamFloor::note_later_arrivals() {
  std::vector<Car*> placed;
  for (Car& car : cars_) {
    if (car.index != Corridors::kEnd && car.lost_s > 0) placed.push_back(&car);
  }
  std::ranges::sort(placed, {}, [](const Car* car) { return std::pair{car->index, -car->since_m}; });
  std::vector<int32_t> latest(placed.size());
  for (size_t at = 0, first = 0; at < placed.size(); ++at) {
    Car& car = *placed[at];
    if (car.index != placed[first]->index) first = at;
    latest[at] = std::max(at == first ? kNeverPassed : latest[at - 1], car.drove_on ? car.since : kNeverPassed);
    const auto is_ahead = [&](const Car* other) { return other->since_m > car.at_m + kWanderM; };
    const auto others = std::span{placed}.subspan(first, at - first);
    const auto ahead = static_cast<size_t>(std::ranges::partition_point(others, is_ahead) - others.begin());
    if (ahead == 0) continue;
    const int32_t arrived = latest[first + ahead - 1];
    if (arrived > car.since && car.last_slow >= arrived &&
        static_cast<float>(arrived - car.since) > kFloorFreePace * free_s(car.index) + 2 * Loss::kListedS)
      car.passed = std::max(car.passed, arrived);
  }
}

void JamFloor::watch_segments() {
  for (const Car& car : cars_) {
    if (car.index != Corridors::kEnd) is_watched_[car.index] = true;
  }
}

std::vector<JamFloor::Car> JamFloor::held_cars(int32_t now) const {
  std::vector<Car> held;
  std::ranges::copy_if(cars_, std::back_inserter(held), [now](const Car& car) {
    return car.index != Corridors::kEnd && car.lost_s >= kFloorLostS && car.lost_s <= kFloorMostLostS &&
           car.passed < now - kFloorPassedS;
  });
  std::ranges::sort(
      held, {}, [this](const Car& car) { return std::tuple{corridors_[car.index].corridor, car.at_m, car.driver}; });
  return held;
}

std::vector<uint32_t> JamFloor::segments_between(const Car& car, float from_m, float to_m) const {
  std::vector<uint32_t> indexes;
  for (uint32_t index = corridors_.segment_at(car.index, from_m);
       index != Corridors::kEnd && corridors_[index].start_m <= to_m;
       index = corridors_[index].next[Corridors::kAhead]) {
    if (segments_.is_own(index)) indexes.push_back(index);
  }
  return indexes;
}

float JamFloor::free_s(uint32_t index) const {
  return corridors_[index].length_m / metres_per_second(map_.segment(segments_[index]).free_flow);
}

float JamFloor::delay_s(uint32_t index, const Estimate& estimate) const {
  return corridors_[index].length_m / metres_per_second(estimate.speeds[index]) - free_s(index) +
         static_cast<float>(estimate.waits[index].seconds);
}

// An owner cannot know what its neighbour publishes, so at a border each gives the whole delay.
void JamFloor::raise(const Car& last, const Car& first, Estimate& estimate) const {
  const std::vector<uint32_t> slowed = segments_between(last, last.at_m - kFloorBehindM, first.at_m);
  if (slowed.empty()) return;
  // Only a jam's speed is sure to be published at once, so no other delay counts. Any gain against free flow does.
  float missing_s = kFloorDelayS;
  for (const uint32_t index : segments_between(last, last.at_m - kPerhapsNearM, first.at_m + kPerhapsNearM)) {
    const Corridors::Link link = corridors_[index];
    const bool counts = estimate.evidence[index] == kJamEvidence && link.end_m() > last.at_m - kSurelyNearM &&
                        link.start_m < first.at_m + kSurelyNearM;
    missing_s -= counts ? delay_s(index, estimate) : std::min(delay_s(index, estimate), 0.F);
  }
  if (missing_s <= 0) return;

  // Ordinary delays, such as the wait at a light, count once they are marked as part of the jam.
  for (const uint32_t index : segments_between(last, last.at_m - kSurelyNearM, first.at_m + kSurelyNearM)) {
    const bool is_part = delay_s(index, estimate) > kOrdinaryDelayS || std::ranges::count(slowed, index) != 0;
    if (is_part && std::exchange(estimate.evidence[index], kJamEvidence) != kJamEvidence)
      missing_s -= std::max(delay_s(index, estimate), 0.F);
  }
  float left_m = 0;
  for (const uint32_t index : slowed) left_m += corridors_[index].length_m;
  // Speeds come in steps, so each segment takes the fastest that gives its share of what is still missing.
  for (const uint32_t index : slowed) {
    const float length_m = corridors_[index].length_m;
    const float before_s = delay_s(index, estimate);
    const float wanted_s = before_s + missing_s * length_m / std::max(left_m, length_m + 0.01F);
    while (estimate.speeds[index].code > 1 && delay_s(index, estimate) < wanted_s) --estimate.speeds[index].code;
    missing_s -= delay_s(index, estimate) - before_s;
    left_m -= length_m;
  }
}

}  // namespace kestrel::traffic
