#include "bench/jam_scenes.h"

#include <algorithm>
#include <cmath>

namespace kestrel::bench {
namespace {

constexpr int kScenes = 500;
constexpr int kTries = 300;
constexpr double kRouteM = 1500;
constexpr double kSiteM = 220;
constexpr int kStepsPerS = 4;
constexpr int kFixEveryS = 4;
constexpr double kRankSlotM = 7;
constexpr double kRankMoveS = 4;
constexpr double kEndS = 1200;

}  // namespace

double JamScenes::Jam::tail_m(double second) const {
  return head_m - std::min(most_m, first_m + grows_m_s * (second - from_s));
}

JamScenes::JamScenes(const sim::Places& places, uint64_t seed, int64_t start_ms)
    : places_(places), map_(places.map()), random_(seed, hash64("scenes")), start_ms_(start_ms) {
  for (int scene = 0; scene < kScenes; ++scene) add_scene();
}

// Evenly in the logarithm.
double JamScenes::spread(double least, double most) { return least * std::pow(most / least, random_.uniform()); }

void JamScenes::add_scene() {
  const auto road_class = static_cast<map::RoadClass>(random_.below(static_cast<int>(map::RoadClass::kService) + 1));
  const auto is_taken = [&](SegmentId id) { return scene_on_.contains(map_.original_of(id)); };
  for (int attempt = 0; attempt < kTries; ++attempt) {
    const SegmentId first = places_.anywhere(random_).segment;
    if (map_.segment(first).road_class != road_class) continue;
    const std::optional<sim::Stretch> route = sim::stretch_from(map_, first, kRouteM);
    if (!route || std::ranges::any_of(route->segments, is_taken)) continue;
    double from_m = 0;
    for (const SegmentId id : route->segments) {
      scene_on_[map_.original_of(id)] = {scenes_.size(), from_m};
      from_m += map_.segment(id).length_cm / 100.0;
    }
    Scene& scene = scenes_.emplace_back(*route);
    scene.phones = random_.chance(0.05) ? kDowntown : static_cast<Phones>(random_.below(kDowntown));
    const double kind = random_.uniform(0, road_class <= map::RoadClass::kTrunk ? 0.6 : 1);
    if (kind < 0.5) return stage_jam(scene);
    if (kind < 0.6) return stage_cars_coming_on_line(scene);
    if (kind < 0.7) return stage_rank(scene);
    return stage_stops(scene, kind < 0.9);
  }
}

// It starts 300 m before a place, and would reach that at about the given time.
JamScenes::Car& JamScenes::add_car(Scene& scene, double reaches_m, double at_s) {
  const double from_m = std::max(reaches_m - 300, 0.0);
  return scene.cars.emplace_back(Car{.start_s = at_s - (reaches_m - from_m) / free_m_s(scene, reaches_m),
                                     .at_m = from_m,
                                     .phone = sim::Phone{random_}});
}

void JamScenes::add_stream(Scene& scene, double from_s, double until_s, double gap_s) {
  for (double second = from_s; second < until_s; second += gap_s * random_.uniform(0.3, 1.7))
    add_car(scene, 300, second);
}

// A standstill, stop and go, or a creep.
void JamScenes::stage_jam(Scene& scene) {
  Jam& jam = scene.jam;
  jam.from_s = random_.uniform(100, 300);
  jam.until_s = jam.from_s + spread(250, 2500);
  jam.head_m = random_.uniform(1000, 1200);
  const bool is_busy = random_.chance(0.3);
  const double gap_s = spread(1.5, is_busy ? 6 : 50);
  const auto cars = static_cast<int>(spread(is_busy ? 12 : 3, 30));
  const double kind = random_.uniform();
  if (kind < 0.6) {
    const double spacing_m = std::min(spread(7, 25), 400.0 / cars);
    jam.first_m = 5;
    jam.most_m = spacing_m * cars;
    jam.grows_m_s = spacing_m / gap_s;
  } else {
    jam.first_m = jam.most_m = random_.uniform(120, 850);
    jam.rolls_m_s = spread(0.45, std::max(1.0, free_m_s(scene, jam.head_m) / 3));
  }
  if (kind < 0.35) {
    // The first probe car need not be the first car.
    jam.first_m += random_.uniform(0, 200);
    jam.most_m += jam.first_m;
    jam.rolls_s = random_.uniform(5, 10);
    jam.period_s = jam.rolls_s + random_.uniform(10, 60);
    jam.rolls_m_s = spread(0.25, 1) * jam.period_s / jam.rolls_s;
  }

  const bool goes_on = kind >= 0.6 && gap_s > 8 && random_.chance(0.5);
  for (double second = jam.from_s + 3; second < (goes_on ? kEndS : jam.from_s + gap_s * cars); second += gap_s)
    add_car(scene, jam.tail_m(second), second);
  if (random_.chance(0.2)) {
    Car& parks = scene.cars[random_.below(scene.cars.size())];
    parks.stop_m = jam.head_m + random_.uniform(20, 150);
    parks.stop_s = kEndS;
  }
  for (int passer = random_.chance(0.2) ? 3 : 0; passer > 0; --passer)
    add_car(scene, jam.head_m - 300, jam.from_s + random_.uniform(-10, 25)).is_in_free_lane = true;
  if (random_.chance(0.4)) add_stream(scene, -50, jam.from_s - 100, spread(5, 60));
  if (random_.chance(0.5)) add_stream(scene, jam.until_s, kEndS, spread(15, 90));
  if (random_.chance(0.1)) scene.silent_s = jam.from_s + random_.uniform(110, 250);
}

void JamScenes::stage_cars_coming_on_line(Scene& scene) {
  Jam& jam = scene.jam;
  jam.from_s = random_.uniform(100, 300);
  jam.head_m = random_.uniform(700, 1200);
  jam.first_m = jam.most_m = random_.uniform(200, 600);
  jam.rolls_m_s = spread(0.6, 2);
  const double spacing_m = spread(1, 12);
  const double first_m = jam.head_m - jam.most_m * random_.uniform(0.6, 1);
  for (int car = static_cast<int>(spread(2, 12)); car > 0; --car)
    scene.cars.push_back({.start_s = jam.from_s, .at_m = first_m + spacing_m * car, .phone = sim::Phone{random_}});
  if (random_.chance(0.5)) add_stream(scene, -50, jam.from_s - 120, spread(5, 60));
  if (random_.chance(0.7)) scene.silent_s = jam.from_s + spread(16, 70);
  jam.until_s = std::min(scene.silent_s + 300, jam.from_s + 900);
}

// Others drive past it, at least for some minutes.
void JamScenes::stage_rank(Scene& scene) {
  const double head_m = random_.uniform(700, 1100);
  const double step_s = random_.uniform(12, 55);
  const auto taxis = static_cast<int>(random_.uniform(6, 35));
  const double gap_s = random_.chance(0.5) ? step_s : spread(2, step_s);
  const double spacing_m = random_.uniform(kRankSlotM, 12);
  for (int taxi = 0; taxi < (gap_s == step_s ? 40 : taxis); ++taxi) {
    const double stop_m = head_m - spacing_m * (gap_s == step_s ? taxis : taxi);
    Car& car = add_car(scene, stop_m, 150 + gap_s * taxi);
    car.stop_m = stop_m;
    car.stop_s = step_s * taxis + random_.uniform(0, 20);
    car.rank_step_s = step_s;
  }
  const bool stops = random_.chance(0.4);
  add_stream(scene, 0, stops ? random_.uniform(280, 500) : kEndS, stops ? spread(8, 20) : spread(10, 70));
}

// Cars that park anywhere in a street, or that pick up and set down at one kerb.
void JamScenes::stage_stops(Scene& scene, bool are_long) {
  const double middle_m = random_.uniform(500, 1100);
  const double within_m = are_long ? spread(50, 200) : spread(1, 30);
  const double gap_s = are_long ? spread(30, 150) : spread(15, 60);
  const double stop_s = random_.uniform(30, 75);
  double second = 100;
  for (int number = are_long ? static_cast<int>(spread(2, 7)) : 20; number > 0; --number) {
    const double stop_m = middle_m + random_.uniform(-within_m, within_m);
    Car& car = add_car(scene, stop_m, second += gap_s * random_.uniform(0.7, 1.3));
    car.stop_m = stop_m;
    car.stop_s = are_long ? spread(200, 1500) : stop_s * random_.uniform(0.8, 1);
  }
  if (random_.chance(0.4)) add_stream(scene, 0, kEndS, spread(40, 300));
}

map::Position JamScenes::position_at(const Scene& scene, double at_m) const {
  for (const SegmentId id : scene.route.segments) {
    const double length_m = map_.segment(id).length_cm / 100.0;
    if (at_m < length_m) return {id, static_cast<uint16_t>(at_m / length_m * map::Position::kEnd)};
    at_m -= length_m;
  }
  return {scene.route.segments.back(), map::Position::kEnd};
}

double JamScenes::free_m_s(const Scene& scene, double at_m) const {
  return map_.segment(position_at(scene, at_m).segment).free_flow.kmh() / 3.6;
}

double JamScenes::speed_m_s(const Scene& scene, double at_m, double second) const {
  const Jam& jam = scene.jam;
  const double free = free_m_s(scene, at_m);
  if (second < jam.from_s || second >= jam.until_s || at_m > jam.head_m || at_m < jam.tail_m(second)) return free;
  return std::fmod(second - jam.from_s, jam.period_s) < jam.period_s - jam.rolls_s ? 0 : std::min(jam.rolls_m_s, free);
}

// Returns the car's speed.
double JamScenes::drive(const Scene& scene, Car& car, double second) const {
  double m_s = 0;
  for (int step = 0; step < kStepsPerS; ++step) {
    if (car.at_m >= car.stop_m && car.stop_s > 0) {
      car.stop_s -= 1.0 / kStepsPerS;
      m_s = car.rank_step_s > 0 && std::fmod(second, car.rank_step_s) < kRankMoveS ? kRankSlotM / kRankMoveS : 0;
    } else {
      m_s = car.is_in_free_lane ? free_m_s(scene, car.at_m) : speed_m_s(scene, car.at_m, second);
    }
    car.at_m += m_s / kStepsPerS;
  }
  return m_s;
}

sim::Reading JamScenes::read(const Scene& scene, Car& car, const sim::Motion& motion) {
  const sim::Reading reading = car.phone.read(motion, kFixEveryS, random_);
  if (scene.phones == kBare) return {reading.unix_ms, reading.place};
  if (scene.phones != kGoodSensors && scene.phones != kExact) return reading;
  return {motion.unix_ms, scene.phones == kExact ? motion.pose.place : reading.place,
          static_cast<float>(motion.pose.heading), motion.speed_mps, 4};
}

void JamScenes::advance(int64_t now_ms, std::vector<sim::Upload>& uploads) {
  const int64_t whole_s = (now_ms - start_ms_) / 1000;
  const auto second = static_cast<double>(whole_s);
  int64_t number = 0;
  for (Scene& scene : scenes_) {
    for (Car& car : scene.cars) {
      ++number;
      if (second < car.start_s || car.at_m >= kRouteM || second > scene.silent_s) continue;
      const auto m_s = static_cast<float>(drive(scene, car, second));
      if ((whole_s + number) % kFixEveryS != 0) continue;
      const map::Position position = position_at(scene, car.at_m);
      const sim::Motion motion{now_ms, map::pose_at(map_, position), 0, m_s, scene.phones == kDowntown};
      uploads.push_back({mix64(number), read(scene, car, motion), {now_ms, position}});
    }
  }
}

std::vector<check::Site> JamScenes::sites() const {
  std::vector<check::Site> sites;
  for (const Scene& scene : scenes_) {
    sim::Stretch stretch{{}, 0, 0, map::Position::kEnd};
    for (const SegmentId id : scene.route.segments) {
      stretch.segments.push_back(id);
      stretch.length_m += map_.segment(id).length_cm / 100.0;
      if (stretch.length_m < kSiteM) continue;
      sites.push_back({stretch, scene.jam.most_m > 0 ? check::Site::kBesideJam : check::Site::kParked});
      stretch = {{}, 0, 0, map::Position::kEnd};
    }
  }
  return sites;
}

check::TrueTraffic JamScenes::true_traffic() const {
  return {[this](SegmentId id, double along_m, int64_t unix_ms) {
            const auto [scene, from_m] = scene_on_.at(id);
            return speed_m_s(scenes_[scene], from_m + along_m, static_cast<double>(unix_ms - start_ms_) / 1000);
          },
          [](SegmentId /*from*/, const map::Turn& turn) { return turn.cost_ms / 1000.0; }};
}

}  // namespace kestrel::bench
