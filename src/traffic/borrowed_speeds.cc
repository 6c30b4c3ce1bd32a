#include "traffic/borrowed_speeds.h"

#include <algorithm>
#include <cmath>

#include "map/identity/same_road.h"
#include "map/mixed_speed.h"

namespace kestrel::traffic {
namespace {

// What a road takes beyond this multiple of its free-flow time is a queue.
constexpr double kQueuePace = 2;
// Motorbikes are taken to stand in queues, with the weight of so many segments.
constexpr double kQueuePriorWeight = 5;

// One passage, which may be from before a queue began, counts for little.
double trust_in(uint8_t evidence) { return std::min(std::pow(evidence / double{kEvidenceOfTwo}, 2), 1.0); }

// The multiple of the free-flow time.
double pace_of(const map::Segment& segment, map::Speed speed) { return segment.free_flow.kmh() / speed.kmh(); }
double queue_in(double pace) { return std::max(pace - kQueuePace, 0.0); }

}  // namespace

std::vector<RegionId> lenders_of(const map::Map& map, RegionId region) {
  if (!borrows_from_cars(map.profile_of(region))) return {};
  return map.of(Profile::kCar).region_grid().overlapping(map.of(region).region_grid(), region);
}

bool is_lender(const map::Map& map, RegionId region) {
  return map.profile_of(region) == Profile::kCar && std::ranges::any_of(map.profiles(), borrows_from_cars);
}

BorrowedSpeeds::BorrowedSpeeds(map::Map map, RegionId region)
    : map_(std::move(map)), profile_(map_.profile_of(region)), segments_(map_.region(region).segments) {
  twins_.reserve(segments_.size());
  for (const SegmentId id : segments_) {
    const map::Segment& own = map_.segment(id);
    if (own.has(map::Segment::kCopy) || own.has_own_lane) continue;
    const map::OsmRoad road = map::OsmRoad::of(map_, own.road);
    for (const map::Overlap& overlap : map::find_road(map_.of(Profile::kCar), road)) {
      const SegmentId car = own.has(map::Segment::kReversed) ? overlap.backward : overlap.forward;
      if (!car.valid() || map_.road(map_.segment(car).road).osm_way != road.way) continue;
      twins_.push_back({segments_.index_of(id), car, static_cast<float>(overlap.share_of_sought),
                        map_.junction(own.head) == map_.junction(map_.segment(car).head)});
    }
  }
}

void BorrowedSpeeds::for_each_shared(const Sides& sides, const auto& visit) const {
  for (auto twin = twins_.begin(); twin != twins_.end();) {
    const uint32_t index = twin->index;
    map::MixedSpeed mixed;
    std::optional<map::Wait> wait;
    uint8_t evidence = 0;
    for (; twin != twins_.end() && twin->index == index; ++twin) {
      const CarSpeed part = sides.of_cars(twin->car);
      if (part.speed.is_closed()) continue;
      mixed.add(twin->share, part.speed);
      evidence = std::max(evidence, part.evidence);
      wait = twin->has_same_head ? part.wait : wait.value_or(map::Wait{});
    }
    if (wait) visit(index, CarSpeed{mixed.speed(map_.segment(segments_[index]).free_flow), *wait, evidence});
  }
}

double BorrowedSpeeds::own_say(const Sides& sides, uint32_t index, uint8_t evidence, CarSpeed cars) const {
  if (evidence == 0) return 0;
  const Lagging lagging = sides.lagging(segments_[index]);
  // Taxis' probes are among the cars'.
  if (row_of(profile_).counts_as_car && lagging != Lagging::kCars) return 0;
  const bool is_outdated = lagging == Lagging::kOwn && cars.evidence != 0 && evidence != kJamEvidence;
  return is_outdated ? 0 : trust_in(evidence);
}

double BorrowedSpeeds::share_of_queues(const Sides& sides, const Estimate& own) const {
  double met = kQueuePriorWeight;
  double weight = kQueuePriorWeight;
  for_each_shared(sides, [&](uint32_t index, CarSpeed cars) {
    const map::Segment& segment = map_.segment(segments_[index]);
    const double queue = queue_in(pace_of(segment, cars.speed));
    if (queue < 1) return;
    const double trust = own_say(sides, index, own.evidence[index], cars);
    met += trust * std::min(queue_in(pace_of(segment, own.speeds[index])) / queue, 1.0);
    weight += trust;
  });
  return met / weight;
}

std::vector<Lent> BorrowedSpeeds::apply(const Sides& sides, Estimate& estimate) const {
  std::vector<Lent> lent(segments_.size());
  const bool passes_queues = row_of(profile_).passes_queues;
  const double share_passed = passes_queues ? 1 - share_of_queues(sides, estimate) : 0;
  for_each_shared(sides, [&](uint32_t index, CarSpeed cars) {
    const map::Segment& segment = map_.segment(segments_[index]);
    const double trust = own_say(sides, index, estimate.evidence[index], cars);
    if (trust < 1) {
      estimate.evidence[index] = cars.evidence;
      lent[index] = trust == 0 ? Lent::kAll : Lent::kPart;
    }
    const double cars_pace = pace_of(segment, cars.speed);
    const double pace =
        std::lerp(cars_pace - share_passed * queue_in(cars_pace), pace_of(segment, estimate.speeds[index]), trust);
    estimate.speeds[index] = map::Speed::from_kmh(segment.free_flow.kmh() / pace);
    estimate.waits[index] = map::Wait::from_seconds(std::lerp(cars.wait.seconds, estimate.waits[index].seconds, trust));
  });
  for (uint32_t index = 0; index < segments_.size(); ++index) {
    if (!map_.segment(segments_[index]).has(map::Segment::kCopy)) continue;
    estimate.speeds[index] = estimate.speeds[index - 1];
    estimate.waits[index] = estimate.waits[index - 1];
    estimate.evidence[index] = estimate.evidence[index - 1];
    lent[index] = lent[index - 1];
  }
  return lent;
}

}  // namespace kestrel::traffic
