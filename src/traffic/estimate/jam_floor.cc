#include "traffic/estimate/jam_floor.h"

#include <algorithm>
#include <cmath>
#include <ranges>

#include "map/geometry.h"
#include "traffic/arithmetic.h"
#include "traffic/estimate/ramps.h"

namespace kestrel::traffic {
namespace {

// The promise has 3 drivers, 200 m, 90 s of loss and 60 s of delay.
constexpr size_t kFloorDrivers = 3;
constexpr float kFloorStretchM = 240;
constexpr float kFloorLostS = 85;
constexpr float kFloorDelayS = 65;
// A long red costs nearly as much. So before lights, a smaller loss than this counts only once it is as old as the
// latest fix that the promise allows, which delays the worst case by nothing.
constexpr float kBeyondRedS = 100;
constexpr int32_t kLatestFixS = 45;
// A car that was last reported under way has left if no report has come for this long. Slowing again would bring one.
constexpr int32_t kDrivesOffS = 35;
// A car that has lost more on so short a way may be parked, and is left to the estimator. The promise has 15 minutes.
constexpr float kFloorMostLostS = 1000;
// A car that a probe has driven freely past is at a kerb or a rank for this long. The promise has half an hour.
constexpr int32_t kFloorPassedS = 1700;
constexpr float kFloorFreePace = 2;
// A car that is not held up itself is a passer, however slow the traffic. The promise has a pace of 4.
constexpr float kFloorPasserPace = kCrawlPace;
// So are the cars this near to it. The promise has 100 m.
constexpr float kInLineM = 80;
// A passed car that has lost this much is in no slow lane of the traffic, so its speed is not the road's.
constexpr float kAsideLostS = 120;
// The promised delay lies on the segments within 200 m of the drivers. Those within the first distance surely count,
// and those within the second may.
constexpr float kSurelyNearM = 150;
constexpr float kPerhapsNearM = 450;
// The delay does not fit on less road than this.
constexpr float kLeastSlowedM = 10;
// A smaller delay nearby is not worth counting towards it.
constexpr float kOrdinaryDelayS = 5;
// GPS error moves a standing car by up to this much, onto the other side of its road or into a side street.
constexpr float kWanderM = 30;
// A car that seems this near to a junction may be on any side of it.
constexpr float kAtJunctionM = 18;
// A car that has lost this much is also followed on a road beside it, if its fixes lie within that distance of it.
constexpr float kTwinLostS = 50;
constexpr float kTwinWithinM = 20;
// Once they lie over this share of the way there, that is its place, and the matched one is only a guess.
constexpr float kGuessShare = 0.6F;
// Each report has this weight in the mean of where they lie.
constexpr float kSideWeight = 0.3F;
// Passers who may have been on the road beside count once the log of the odds against that has reached the first
// number. An open road has at least this share of those that are matched to it. The odds stay above the last number.
constexpr float kPassedOdds = 6;
constexpr float kOwnPassersShare = 0.7F;
constexpr float kLeastPassedOdds = -6;
// Times of passing are no surer than this.
constexpr float kPassingSlackS = 5;
// The promise is for fixes that are at most 15 s apart and 45 s late, and a slow car reports with every second one,
// or later if one repeats its place.
constexpr int32_t kSilentS = 100;
constexpr float kLongestUnheardS = 4;

}  // namespace

JamFloor::JamFloor(const map::Map& map, const Corridors& corridors)
    : map_(map),
      corridors_(corridors),
      segments_(corridors.segments()),
      ways_(corridors),
      is_watched_(segments_.size()) {}

void JamFloor::restore(std::span<const DelayedCar> cars, int32_t now) {
  for (const DelayedCar& car : cars) {
    cars_.push_back({.driver = car.driver,
                     .index = car.index,
                     .at_m = corridors_.metres_at(car.index, car.offset),
                     .lost_s = static_cast<float>(car.lost_s),
                     .heard = now - car.heard_s,
                     .last_slow = now - car.heard_s,
                     .since = now - car.since_s,
                     .since_m = corridors_.metres_at(car.index, car.since_offset),
                     // A summary does not tell who has overtaken whom, apart from `passed`.
                     .drove_on = false,
                     .passed = car.passed_s < 0 ? kNeverPassed : now - car.passed_s,
                     .is_slow = true,
                     .is_restored = true,
                     .received = now});
  }
  watch_segments();
}

std::vector<DelayedCar> JamFloor::summary(int32_t now) const {
  std::vector<DelayedCar> all;
  for (const Car& car : cars_) {
    if (!segments_.is_own(car.index) || has_driven_off(car, now)) continue;
    const int32_t passed = std::max(car.passed, car.perhaps_passed);
    const Corridors::Link link = corridors_[car.index];
    const auto offset_of = [&](float at_m) {
      return static_cast<uint16_t>(ramp(at_m, link.start_m, link.end_m() + 0.01F) * map::Position::kEnd);
    };
    all.push_back({car.driver, car.index, offset_of(car.at_m), offset_of(car.since_m), summarized(car.lost_s),
                   now - car.heard, now - car.since, passed == kNeverPassed ? -1 : std::max(now - passed, 0)});
  }
  return all;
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
                                         .began_held = loss.began_held,
                                         .left_m = loss.left_m,
                                         .counts_since = heard,
                                         .received = now});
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
    if (!is_watched_[index] || pass.seconds >= kFloorPasserPace * free_s(index)) continue;
    const int32_t left = now - static_cast<int32_t>(pass.age_s);
    passes_.push_back({index, left - static_cast<int32_t>(std::ceil(pass.seconds)), left, pass.left_m, pass.error_m,
                       pass.is_certain && pass.has_fix, pass.partial_m, pass.to_head_m});
  }
}

void JamFloor::apply(int32_t now, const std::function<bool(int64_t age_s)>& may_be_old, Estimate& estimate) {
  merge_reports(now);
  place_twins();
  watch_segments();
  std::erase_if(passes_, [now](const FreePass& pass) { return pass.left < now - 2 * kSilentS; });
  const auto new_passes = std::ranges::is_sorted_until(passes_);
  std::sort(new_passes, passes_.end());
  std::ranges::inplace_merge(passes_, new_passes);
  note_later_arrivals();
  std::vector<Stand> held;
  std::vector<Stand> passed;
  aside_.clear();
  for (std::vector<Car>* const cars : {&cars_, &twins_}) {
    for (Car& car : *cars) {
      note_passers(now, car);
      if (car.index == Corridors::kEnd || car.lost_s <= 0) continue;
      const bool was_passed = std::max(car.passed, car.perhaps_passed) >= now - kFloorPassedS;
      if (was_passed && car.last_slow >= now - kSilentS) {
        passed.push_back(stand_of(car));
        if (car.lost_s > kAsideLostS)
          aside_.emplace_back(static_cast<DriverTag>(car.driver), corridors_[car.index].corridor);
      }
      if (car.passed >= now - kFloorPassedS || !is_held(car, now) || may_be_old(now - car.heard)) continue;
      if (!was_passed) held.push_back(stand_of(car));
      add_guesses(car, held);
    }
  }
  std::ranges::sort(aside_);
  if (held.size() < kFloorDrivers) return;
  std::ranges::sort(held);
  std::ranges::sort(passed);
  Ramps ramps{map_};
  for (const Way& way : ways_.past_three_drivers(held, kFloorStretchM)) {
    // The matcher puts many of a ramp's cars on the motorway beside it, and only the estimator can tell them apart.
    const SegmentId id = segments_[way.indexes.front()];
    const map::Segment& segment = map_.segment(id);
    const bool is_highway = segment.road_class <= map::RoadClass::kTrunk && !segment.has(map::Segment::kLink);
    if (!is_highway || !ramps.ramp_beside(id).valid()) raise(way, passed, estimate);
  }
}

bool JamFloor::is_aside(const Passage& passage) const {
  const auto cars = std::ranges::equal_range(aside_, passage.driver, {}, &std::pair<DriverTag, uint32_t>::first);
  return !cars.empty() && segments_.contains(passage.segment) &&
         std::ranges::count(cars | std::views::values, corridors_[segments_.index_of(passage.segment)].corridor) != 0;
}

void JamFloor::serialize(Serializer& serializer) {
  serializer(cars_, twins_, passes_, aside_);
  if (serializer.is_loading()) watch_segments();
}

void JamFloor::merge_reports(int32_t now) {
  const auto is_before = [](const Car& one, const Car& other) {
    return std::pair{one.driver, one.heard} < std::pair{other.driver, other.heard};
  };
  const auto reports = std::ranges::is_sorted_until(cars_, is_before);
  std::stable_sort(reports, cars_.end(), is_before);
  std::ranges::inplace_merge(cars_, reports, is_before);
  size_t merged = 0;
  for (const Car& car : cars_) {
    if (car.index != Corridors::kEnd) is_watched_[car.index] = false;
    if (merged != 0 && cars_[merged - 1].driver == car.driver) {
      update(cars_[merged - 1], car);
    } else if (!car.began_held) {
      Car& added = cars_[merged++] = car;
      // A car is first reported once it has lost some seconds.
      if (added.since == added.heard) added.since -= static_cast<int32_t>(std::min(added.lost_s, 2 * Loss::kListedS));
    }
  }
  cars_.resize(merged);
  // As in any jam, a car that falls silent counts for some minutes.
  std::erase_if(cars_, [now](const Car& car) {
    const bool has_left = car.lost_s <= 0 || car.index == Corridors::kEnd;
    return (has_left && car.passed == kNeverPassed) || car.heard < now - Spell::kStandsS;
  });
  // Only a replay's reports need much more room.
  if (cars_.capacity() > 4 * cars_.size()) cars_.shrink_to_fit();
}

std::optional<RoadBeside> JamFloor::road_beside(const Car& car) const {
  const RoadsBeside others = roads_beside(map_, position_of(car));
  const auto misfit_m = [&](const RoadBeside& other) { return std::abs(other.left_m - car.left_m); };
  const auto other = std::ranges::min_element(others, {}, misfit_m);
  if (other == others.end() || misfit_m(*other) > kTwinWithinM || !segments_.contains(other->position.segment))
    return std::nullopt;
  return *other;
}

void JamFloor::place_twins() {
  const std::vector<Beside> known = std::exchange(besides_, {});
  auto last = known.begin();
  const std::vector<Car> before = std::exchange(twins_, {});
  for (const Car& twin : before) is_watched_[twin.index] = false;
  for (Car& car : cars_) {
    car.is_guess = false;
    if (car.index == Corridors::kEnd || car.lost_s < kTwinLostS || car.lost_s > kFloorMostLostS) continue;
    last = std::find_if(last, known.end(), [&](const Beside& one) { return one.driver >= car.driver; });
    const bool is_known =
        last != known.end() && last->index == car.index && last->at_m == car.at_m && last->left_m == car.left_m;
    const std::optional<RoadBeside> other = is_known ? last->road : road_beside(car);
    besides_.push_back({car.driver, car.index, car.at_m, car.left_m, other});
    if (!other) continue;
    const float share = car.left_m / other->left_m;
    car.is_guess = share > kGuessShare;
    Car& twin = twins_.emplace_back(Car{.driver = car.driver});
    if (const auto old = std::ranges::lower_bound(before, car.driver, {}, &Car::driver);
        old != before.end() && old->driver == car.driver)
      twin = *old;
    twin.index = segments_.index_of(other->position.segment);
    twin.at_m = twin.since_m = corridors_.metres_at(twin.index, other->position.offset);
    twin.lost_s = car.lost_s;
    twin.heard = car.heard;
    twin.received = car.received;
    twin.last_slow = car.last_slow;
    twin.since = car.since;
    twin.counts_since = car.counts_since;
    twin.is_guess = !car.is_guess;
  }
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
  if (car.lost_s < kFloorLostS) car.counts_since = report.heard;
  car.lost_s = report.lost_s < Loss::kListedS ? 0 : car.carried_s + report.lost_s;
  car.heard = report.heard;
  car.received = report.received;
  // A driver who has got going again leaves the kerb behind.
  const bool has_left = car.lost_s == 0 && !report.is_slow;
  car.passed = has_left ? kNeverPassed : std::max(car.passed, report.passed);
  if (has_left) car.perhaps_passed = kNeverPassed;
  if (report.index == Corridors::kEnd) return;
  car.last_slow = report.last_slow;
  if (car.index != report.index) {
    const bool has_driven =
        car.index == Corridors::kEnd || distance_m(map::pose_at(map_, position_of(car)).place,
                                                   map::pose_at(map_, position_of(report)).place) > kWanderM;
    const bool keeps_to_road = has_driven || corridors_[car.index].corridor == corridors_[report.index].corridor ||
                               ways_.leads_to(car.index, report.index, kWanderM);
    if (!keeps_to_road) return;
    car.drove_on = has_driven;
    car.perhaps_passed = kNeverPassed;
    car.left_m = report.left_m;
    car.since = report.since;
    car.since_m = report.since_m;
  }
  car.index = report.index;
  car.at_m = report.at_m;
  car.left_m += kSideWeight * (report.left_m - car.left_m);
}

// A queue that moves off is followed by cars that drive freely, so a car has been passed only if it was still slow
// after the passer had left. For one that has fallen silent, any passer shows that the road is open.
void JamFloor::note_passers(int32_t now, Car& car) const {
  const auto passers = std::ranges::equal_range(passes_, car.index, {}, &FreePass::index);
  if (passers.empty()) return;
  const Corridors::Link link = corridors_[car.index];
  const bool is_silent = car.heard < now - kSilentS;
  const bool is_at_junction = std::min(car.at_m - link.start_m, link.end_m() - car.at_m) < kAtJunctionM;
  int32_t& passed = is_at_junction && !is_silent ? car.perhaps_passed : car.passed;
  // Few cars beat free flow by more than a quarter.
  const float reached_s = 0.8F * free_s(car.index) * ramp(car.since_m, link.start_m, link.end_m() + 0.1F);
  for (const FreePass& pass : passers) {
    const bool came_later = static_cast<float>(pass.entered - car.since) + reached_s > kPassingSlackS;
    if (!came_later || pass.entered <= passed) continue;
    if (pass.partial_m > 0) {
      const Pass part{.partial_m = pass.partial_m, .to_head_m = pass.to_head_m};
      const float to_head_m = link.end_m() - car.at_m;
      if (is_silent && pass.entered > car.since && part.has_covered(to_head_m, to_head_m)) passed = pass.entered;
      continue;
    }
    if (is_silent || (pass.is_certain && car.last_slow >= pass.left && was_on_its_road(pass, car)))
      passed = pass.entered;
  }
}

// The matcher puts many cars of a frontage road on the main one. One such car's fixes seldom show where it was, so the
// evidence of all the passers is added up, each against the road that fits it best.
bool JamFloor::was_on_its_road(const FreePass& pass, Car& car) const {
  if (pass.left <= car.weighed) return false;
  car.weighed = pass.left;
  float odds = 2 * kPassedOdds;
  const RoadsBeside others = roads_beside(map_, position_of(car));
  for (const RoadBeside& other : others)
    odds = std::min(odds, odds_against_beside(other.left_m, pass.left_m, pass.error_m));
  car.passed_odds =
      std::clamp(car.passed_odds + odds_of_share(odds, kOwnPassersShare), kLeastPassedOdds, 2 * kPassedOdds);
  return others.empty() || car.passed_odds >= kPassedOdds;
}

// A car that came onto a segment after another had slowed there, and first slowed ahead of it, has driven past it. So
// cars that park in no order are no queue.
void JamFloor::note_later_arrivals() {
  struct Placed {
    uint32_t index = 0;
    float since_m = 0;
    Car* car = nullptr;
  };
  std::vector<Placed> placed;
  for (Car& car : cars_) {
    if (car.index != Corridors::kEnd && car.lost_s > 0) placed.push_back({car.index, car.since_m, &car});
  }
  std::ranges::sort(placed, {}, [](const Placed& one) { return std::pair{one.index, -one.since_m}; });
  std::vector<int32_t> latest(placed.size());
  for (size_t at = 0, first = 0; at < placed.size(); ++at) {
    Car& car = *placed[at].car;
    if (car.index != placed[first].index) first = at;
    latest[at] = std::max(at == first ? kNeverPassed : latest[at - 1], car.drove_on ? car.since : kNeverPassed);
    const auto is_ahead = [&](const Placed& other) { return other.since_m > car.at_m + kWanderM; };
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
  for (const Car& twin : twins_) is_watched_[twin.index] = true;
}

Stand JamFloor::stand_of(const Car& car) const {
  return {car.index, car.at_m - corridors_[car.index].start_m, car.driver, car.is_guess};
}

map::Position JamFloor::position_of(const Car& car) const {
  const Corridors::Link link = corridors_[car.index];
  const float share = ramp(car.at_m, link.start_m, link.end_m() + 0.1F);
  return {segments_[car.index], static_cast<uint16_t>(share * map::Position::kEnd)};
}

bool JamFloor::is_held(const Car& car, int32_t now) const {
  const bool may_be_red = corridors_[car.index].halts == Corridors::kForLights && car.lost_s < kBeyondRedS &&
                          car.counts_since > now - kLatestFixS;
  return car.lost_s >= kFloorLostS && car.lost_s <= kFloorMostLostS && !may_be_red && !has_driven_off(car, now);
}

bool JamFloor::has_driven_off(const Car& car, int32_t now) {
  return car.heard > car.last_slow && car.received < now - kDrivesOffS;
}

// Whoever passed the car on the road to which it is matched did not pass it on any of these.
void JamFloor::add_guesses(const Car& car, std::vector<Stand>& stands) const {
  const Corridors::Link link = corridors_[car.index];
  const auto add_at = [&](JunctionId junction) {
    for (const SegmentId id : map_.leaving(junction)) {
      if (id != segments_[car.index] && segments_.contains(id))
        stands.push_back({segments_.index_of(id), 0, car.driver, true});
    }
  };
  if (car.at_m < link.start_m + kAtJunctionM) add_at(map_.segment(segments_[car.index]).tail);
  // The first car at a red light is where it seems to be, unless others drive past it.
  const bool waits_at_light = link.halts == Corridors::kForLights && car.perhaps_passed == kNeverPassed;
  if (car.at_m > link.end_m() - kAtJunctionM && !waits_at_light) add_at(map_.segment(segments_[car.index]).head);
}

std::vector<JamFloor::Part> JamFloor::road_around(const Way& way) const {
  std::vector<Part> road;
  // A corridor may come round to the way again.
  const auto goes_on = [&](uint32_t index) {
    return index != Corridors::kEnd && std::ranges::count(way.indexes, index) == 0 &&
           std::ranges::count(road, index, &Part::index) == 0;
  };
  float at_m = -way.from_m;
  for (uint32_t index = way.indexes.front();
       at_m > -kPerhapsNearM && goes_on(index = corridors_[index].next[Corridors::kBehind]);) {
    road.push_back({index, at_m - corridors_[index].length_m, at_m});
    at_m = road.back().start_m;
  }
  std::ranges::reverse(road);
  at_m = -way.from_m;
  const auto append = [&](uint32_t index) {
    road.push_back({index, at_m, at_m + corridors_[index].length_m});
    at_m = road.back().end_m;
  };
  std::ranges::for_each(way.indexes, append);
  const float until_m = road.back().start_m + way.to_m + kPerhapsNearM;
  for (uint32_t index = way.indexes.back();
       at_m < until_m && goes_on(index = corridors_[index].next[Corridors::kAhead]);)
    append(index);
  return road;
}

float JamFloor::free_s(uint32_t index) const {
  return corridors_[index].length_m / metres_per_second(map_.segment(segments_[index]).free_flow);
}

float JamFloor::delay_s(uint32_t index, const Estimate& estimate) const {
  return corridors_[index].length_m / metres_per_second(estimate.speeds[index]) - free_s(index) +
         static_cast<float>(estimate.waits[index].seconds);
}

// An owner cannot know what its neighbour publishes, so at a border each gives the whole delay.
void JamFloor::raise(Way way, std::span<const Stand> passed, Estimate& estimate) const {
  // The first driver may not be on a segment that it seems just to have entered.
  if (way.indexes.size() > 1 && way.to_m < kAtJunctionM) {
    way.indexes.pop_back();
    way.to_m += corridors_[way.indexes.back()].length_m;
  }
  std::vector<Part> road = road_around(way);
  const uint32_t first_index = way.indexes.back();
  const Part first = *std::ranges::find(road, first_index, &Part::index);
  const float first_m = first.start_m + way.to_m;
  // The newest taxis of a rank have yet to be passed, but stand in line with those that have been. One of the way's own
  // three that was passed off the way may not be there.
  for (const Part& part : road) {
    for (const Stand& stand : std::ranges::equal_range(passed, part.index, {}, &Stand::index)) {
      const float at_m = part.start_m + stand.along_m;
      const bool is_elsewhere =
          std::ranges::count(way.drivers, stand.driver) != 0 && std::ranges::count(way.indexes, part.index) == 0;
      if (!is_elsewhere && at_m >= -kInLineM && at_m <= first_m + kInLineM) return;
    }
  }
  const float from_m = first.end_m + way.from_m < kLeastSlowedM ? -way.from_m - kLeastSlowedM : -way.from_m;
  const auto is_slowed = [=](const Part& part) { return part.end_m > from_m + 0.01F && part.start_m <= first.start_m; };
  // Drivers may have come, and may go on, by another road than the corridor. So its delay counts only as far as it has
  // cars that have lost time.
  float near_from_m = first.start_m;
  float near_to_m = first.start_m;
  for (const Part& part : road) {
    const bool has_car = is_watched_[part.index] && part.end_m > -kSurelyNearM && part.start_m < first_m + kSurelyNearM;
    if (!has_car && !is_slowed(part)) continue;
    near_from_m = std::min(near_from_m, part.start_m);
    near_to_m = std::max(near_to_m, part.start_m);
  }
  const auto is_near = [=](const Part& part) { return part.start_m >= near_from_m && part.start_m <= near_to_m; };
  std::erase_if(road, [this](const Part& part) { return !segments_.is_own(part.index); });
  if (std::ranges::none_of(road, is_slowed)) return;

  // Only a jam's speed is sure to be published at once, so no other delay counts. Any gain against free flow does.
  float missing_s = kFloorDelayS;
  for (const Part& part : road) {
    const bool counts = estimate.evidence[part.index] == kJamEvidence && is_near(part);
    missing_s -= counts ? delay_s(part.index, estimate) : std::min(delay_s(part.index, estimate), 0.F);
  }
  if (missing_s <= 0) return;

  // Ordinary delays, such as the wait at a light, count once they are marked as part of the jam.
  float left_m = 0;
  for (const Part& part : road | std::views::filter(is_near)) {
    const float before_s = delay_s(part.index, estimate);
    const bool is_part = before_s > kOrdinaryDelayS || is_slowed(part);
    if (is_part && std::exchange(estimate.evidence[part.index], kJamEvidence) != kJamEvidence)
      missing_s -= std::max(before_s, 0.F);
    if (is_slowed(part)) left_m += part.end_m - part.start_m;
  }
  // Speeds come in steps, so each segment takes the fastest that gives its share of what is still missing.
  for (const auto [index, start_m, end_m] : road | std::views::filter(is_slowed)) {
    const float length_m = end_m - start_m;
    const float before_s = delay_s(index, estimate);
    const float wanted_s = before_s + missing_s * length_m / std::max(left_m, length_m + 0.01F);
    while (estimate.speeds[index].code > 1 && delay_s(index, estimate) < wanted_s) --estimate.speeds[index].code;
    missing_s -= delay_s(index, estimate) - before_s;
    left_m -= length_m;
  }
}

}  // namespace kestrel::traffic
