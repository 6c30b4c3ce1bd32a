#include "tools/sim/fleet.h"

#include <tbb/parallel_for.h>

#include <array>

#include "base/prefetch.h"

namespace kestrel::sim {
namespace {

constexpr double kParkedShare = 0.2;
constexpr double kLyingShare = 0.001;
constexpr double kDowntownShare = 0.1;
constexpr uint64_t kLeastPerRegion = 16;
constexpr float kRangeM = 5000;
constexpr double kMeanShiftS = 3600;
constexpr float kKerbM = 4;

constexpr uint64_t kQueueCars = 60;
constexpr uint64_t kDriversPerQueue = 6000;
constexpr double kQueueSlotM = 7;
constexpr int64_t kQueueStepMs = 25'000;  // Each car moves up one slot, which takes the last kQueueMoveMs.
constexpr int64_t kQueueMoveMs = 4'000;

// Cars in motion are found on long and on important roads.
map::Position on_busy_road(const Places& places, Random& random) {
  constexpr std::array kUse{1.0, 1.0, 1.0, 0.8, 0.6, 0.3, 0.2, 0.1, 0.05, 0.0};
  constexpr double kLongCm = 20'000;
  map::Position start;
  for (int attempt = 0; attempt < 16; ++attempt) {
    start = places.anywhere(random);
    const map::Segment& segment = places.map().segment(start.segment);
    if (random.chance(kUse[static_cast<size_t>(segment.road_class)] * (0.5 + segment.length_cm / kLongCm))) break;
  }
  return start;
}

map::Position on_parking_road(const Places& places, Random& random) {
  map::Position start;
  for (int attempt = 0; attempt < 16; ++attempt) {
    start = places.anywhere(random);
    if (places.map().segment(start.segment).road_class > map::RoadClass::kTrunk) break;
  }
  return start;
}

Habit draw_habit(Random& random) {
  if (random.chance(kParkedShare)) return Habit::kParked;
  if (random.chance(kLyingShare)) return random.chance(0.5) ? Habit::kFakingJam : Habit::kFakingSpeed;
  return Habit::kDriving;
}

Car new_car(const Places& places, const Territory& territory, uint64_t number_after_queues, Random& random) {
  const map::Map& map = places.map();
  const IdRange<RegionId> regions = map.regions_of(map.profile());
  if (number_after_queues < kLeastPerRegion * regions.size()) {
    const IdRange<SegmentId> roads = map.region(regions[number_after_queues % regions.size()]).segments;
    if (!roads.empty()) return {map, places.among(roads, random), Habit::kDriving, kRangeM / 5, random};
  }
  const Habit habit = draw_habit(random);
  while (true) {
    const Metro* const metro = random.chance(kDowntownShare) ? &places.any_metro(random) : nullptr;
    const map::Position start = metro != nullptr          ? places.downtown(*metro, random)
                                : habit == Habit::kParked ? on_parking_road(places, random)
                                                          : on_busy_road(places, random);
    if (territory.has(map.junction(map.segment(start.segment).tail)))
      return {map, start, habit, metro != nullptr ? static_cast<float>(metro->downtown_radius_m) : kRangeM, random};
  }
}

map::Position along(const map::Map& map, const Stretch& stretch, double metres) {
  for (const SegmentId id : stretch.segments) {
    const double length_m = map.segment(id).length_cm / 100.0;
    if (metres < length_m) return {id, static_cast<uint16_t>(metres / length_m * map::Position::kEnd)};
    metres -= length_m;
  }
  return {stretch.segments.back(), map::Position::kEnd};
}

}  // namespace

std::vector<Stretch> queue_sites(const World& world, uint64_t drivers) {
  const size_t wanted = drivers / kDriversPerQueue;
  std::vector<Stretch> sites;
  Random random{world.seed(), hash64("queues")};
  for (size_t attempt = 0; attempt < 200 * wanted && sites.size() < wanted; ++attempt) {
    const SegmentId first = world.places().anywhere(random).segment;
    const map::RoadClass road_class = world.map().segment(first).road_class;
    if (road_class <= map::RoadClass::kTrunk || road_class > map::RoadClass::kTertiary) continue;
    if (auto site = stretch_from(world.map(), first, kQueueCars * kQueueSlotM)) sites.push_back(std::move(*site));
  }
  return sites;
}

Fleet::Fleet(const World& world, const FleetOptions& options, int64_t start_ms)
    : world_(world),
      options_(options),
      start_ms_(start_ms),
      random_(world.seed() + options.crowd_number, ~uint64_t{options.share}),
      queues_(queue_sites(world, options.crowd_at ? 0 : options.drivers)),
      drivers_((options.drivers + options.shares - 1 - options.share) / options.shares),
      trails_(options.keep_trails ? drivers_.size() : 0) {
  tbb::parallel_for(size_t{0}, drivers_.size(), [&](size_t member) {
    Random random{world.seed() + options.crowd_number, number_of(member)};
    start_shift(member, random, static_cast<double>(number_of(member)) / options.drivers);
  });
}

void Fleet::start_shift(size_t member, Random& random, double share) {
  const uint64_t number = number_of(member);
  const uint64_t queueing = queues_.size() * kQueueCars;
  Driver& driver = drivers_[member];
  driver.id = random();
  driver.phone = Phone{random, options_.quirks.of(driver.id)};
  if (const std::optional<Stretch>& stretch = options_.crowd_along) {
    driver.car = {world_.map(), along(world_.map(), *stretch, share * stretch->length_m), Habit::kDriving, kRangeM,
                  random};
  } else if (options_.crowd_at) {
    const auto start = world_.places().around(*options_.crowd_at, 0, kCrowdRadiusM, random);
    const Habit habit = draw_habit(random);
    driver.car = {world_.map(), start ? *start : world_.places().anywhere(random), habit, kCrowdRadiusM, random};
  } else if (number < queueing) {
    driver.car = {world_.map(), queues_[number / kQueueCars].start(), Habit::kQueueing, 0, random};
  } else {
    driver.car = new_car(world_.places(), options_.territory, number - queueing, random);
  }
  if (options_.keep_trails) trails_[member].insert(trails_[member].end(), {SegmentId{}, driver.car.segment()});
}

// Drivers take turns, evenly spread over the interval.
int64_t Fleet::time_of(uint64_t fix) const {
  return start_ms_ + static_cast<int64_t>(fix * options_.fix_interval_ms / drivers_.size());
}

void Fleet::advance(int64_t until_ms, std::vector<Upload>& uploads) {
  for (; !drivers_.empty() && time_of(next_fix_) < until_ms; ++next_fix_) {
    const size_t member = next_fix_ % drivers_.size();
    prefetch_ahead_of(member);
    Upload upload = take_fix(member, time_of(next_fix_));
    if (const std::optional<Reading> sent = drivers_[member].phone.report(upload.reading)) {
      upload.reading = *sent;
      uplink_.transmit(upload, random_, uploads);
    }
  }
  uplink_.deliver(until_ms, uploads);
}

// Neighbours in the fleet are far apart on the map, so every step from segment to road to points would miss the cache.
void Fleet::prefetch_ahead_of(size_t member) const {
  constexpr size_t kStep = 4;
  if (member + 4 * kStep >= drivers_.size()) return;
  const map::Map::Arrays& arrays = world_.map().arrays();
  const auto prefetch_whole = [](const auto& record) {
    prefetch(&record);
    prefetch(reinterpret_cast<const char*>(&record + 1) - 1);
  };
  prefetch_whole(drivers_[member + 4 * kStep]);

  const SegmentId far = drivers_[member + 3 * kStep].car.segment();
  prefetch_whole(arrays.segments[far]);
  prefetch(&arrays.first_turn[far.value]);

  const SegmentId middle = drivers_[member + 2 * kStep].car.segment();
  prefetch(&arrays.roads[arrays.segments[middle].road]);
  prefetch(&arrays.roads[arrays.segments[middle].road.next()].first_point);
  prefetch(&arrays.junctions[arrays.segments[middle].tail]);
  prefetch(&arrays.junctions[arrays.segments[middle].head]);
  prefetch(arrays.turns.data() + arrays.first_turn[middle.value]);
  prefetch(arrays.turns.data() + arrays.first_turn[middle.value + 1]);

  const SegmentId near = drivers_[member + kStep].car.segment();
  const std::span<const Coordinate> points = world_.map().points(arrays.segments[near].road);
  prefetch(&points.front());
  prefetch(&points.back());
  for (const map::Turn& turn : world_.map().turns(near)) prefetch(&arrays.segments[turn.to]);
}

Upload Fleet::take_fix(size_t member, int64_t unix_ms) {
  const double seconds = options_.fix_interval_ms / 1000.0;
  Driver& driver = drivers_[member];
  Trail* trail = options_.keep_trails ? &trails_[member] : nullptr;
  const auto way = options_.crowd_along ? options_.crowd_along->segments : std::span<const SegmentId>{};
  if (way.empty()) driver.car.end_trip_if_due(world_.map(), seconds, random_);
  const bool has_way_on = (way.empty() || std::ranges::count(way, driver.car.segment()) > 0) &&
                          driver.car.drive(world_, unix_ms - options_.fix_interval_ms, seconds, random_, trail, way);
  if (!has_way_on || random_.chance(seconds / kMeanShiftS)) start_shift(member, random_);

  const Habit habit = driver.car.habit();
  const bool queueing = habit == Habit::kQueueing;
  const map::Position position = queueing ? place_in_queue(member, unix_ms) : driver.car.position(world_.map());
  Motion motion{unix_ms, map::pose_at(world_.map(), position)};
  motion.aside_m = queueing || habit == Habit::kParked ? kKerbM : 0;
  const bool moving_up = queueing && unix_ms % kQueueStepMs >= kQueueStepMs - kQueueMoveMs;
  motion.speed_mps = moving_up ? kQueueSlotM * 1000 / kQueueMoveMs : driver.car.speed_mps();
  motion.downtown = world_.places().is_downtown(motion.pose.place);
  const auto trail_size = static_cast<uint32_t>(trail != nullptr ? trail->size() : 0);
  return {driver.id,
          driver.phone.read(motion, seconds, random_),
          {unix_ms, position, static_cast<uint32_t>(member), trail_size, habit, motion.downtown}};
}

// The car at the head of a queue goes off shift, and a new one joins its tail.
map::Position Fleet::place_in_queue(size_t member, int64_t unix_ms) {
  const uint64_t number = number_of(member);
  const uint64_t steps = number + unix_ms / kQueueStepMs;
  drivers_[member].id = mix64(world_.seed() + (number << 32) + steps / kQueueCars);
  const double moved = std::max<double>(0, unix_ms % kQueueStepMs - (kQueueStepMs - kQueueMoveMs)) / kQueueMoveMs;
  return along(world_.map(), queues_[number / kQueueCars], (steps % kQueueCars + moved) * kQueueSlotM);
}

}  // namespace kestrel::sim
