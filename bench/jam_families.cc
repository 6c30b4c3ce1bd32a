#include "bench/jam_families.h"

#include <algorithm>
#include <array>
#include <cmath>

namespace kestrel::bench {
namespace {

constexpr double kNoLimit = 100;
// The start of a queue's cars travels back at this speed, in m/s.
constexpr double kStartWave = 5;

using DrawPhone = std::function<PhonePlan(Random&)>;

// Evenly in the logarithm.
double spread(Random& random, double least, double most) { return least * std::pow(most / least, random.uniform()); }

double no_limit(double /*at_m*/, double /*second*/) { return kNoLimit; }

PhonePlan usual_phone(Random& random) {
  return {.every_s = random.chance(0.7) ? 4 : spread(random, 1, 15),
          .error_m = random.uniform(2, 7),
          .has_sensors = random.chance(0.85)};
}

PhonePlan poor_phone(Random& random) {
  return {.every_s = spread(random, 4, 30), .error_m = random.uniform(15, 35), .has_sensors = false};
}

RoadPlan any_road(Random& random, bool may_be_motorway = true) {
  using enum map::RoadClass;
  constexpr std::array kKinds{std::pair{kPrimary, 54.0}, std::pair{kSecondary, 48.0}, std::pair{kTertiary, 40.0},
                              std::pair{kResidential, 25.0}, std::pair{kMotorway, 100.0}};
  const auto [road_class, kmh] = kKinds[random.below(kKinds.size() - (may_be_motorway ? 0 : 1))];
  return {.road_class = road_class, .kmh = kmh, .block_m = spread(random, kmh > 60 ? 150 : 80, 300)};
}

// Calls `add` with the start of each car in a stream that has one every `gap_s` on average.
void for_each_start(JamWorld& world, double gap_s, const std::function<void(double)>& add) {
  for (double second = -100; (second -= gap_s * std::log(1 - world.random().uniform())) < JamWorld::kSeconds;)
    add(second);
}

void add_stream(JamWorld& world, double gap_s, const SpeedLimit& limit, const DrawPhone& phone = usual_phone,
                Drive::Route route = Drive::kRoad) {
  for_each_start(world, gap_s, [&](double second) {
    world.add({.limit = limit, .start_s = second, .route = route, .phone = phone(world.random())});
  });
}

// Half of all streets also have probes that drive freely the other way, which show that the feed is alive.
void add_opposite(JamWorld& world, const DrawPhone& phone = usual_phone) {
  if (world.random().chance(0.5)) add_stream(world, spread(world.random(), 10, 60), no_limit, phone, Drive::kOpposite);
}

// Where and when something holds cars up.
struct Place {
  bool contains(double at_m, double second) const {
    return at_m >= head_m - length_m && at_m < head_m && second >= since_s && second < until_s;
  }

  double head_m = 0;
  double length_m = 0;
  double since_s = 0;
  double until_s = 0;
};

Place any_place(JamWorld& world, double least_m, double most_m) {
  Random& random = world.random();
  const double head_m =
      world.plan().ramp_apart_m != 0 ? random.uniform(1100, 1280) : world.plan().block_m * random.uniform(6.5, 8.5);
  const double since_s = random.uniform(300, 500);
  return {head_m, std::min(random.uniform(least_m, most_m), head_m - 250), since_s, since_s + random.uniform(400, 700)};
}

SpeedLimit crawl_at(const Place& place, double m_s) {
  return [=](double at_m, double second) { return place.contains(at_m, second) ? m_s : kNoLimit; };
}

// Its tail grows backwards, and its cars start again one after another.
SpeedLimit standstill_at(const Place& place, double grows_m_s) {
  return [=](double at_m, double second) {
    const double behind_m = place.head_m - at_m;
    const double length_m = std::min(place.length_m, 20 + grows_m_s * (second - place.since_s));
    const bool stands = second >= place.since_s && second < place.until_s + behind_m / kStartWave;
    return stands && behind_m > 0 && behind_m <= length_m ? 0 : kNoLimit;
  };
}

SpeedLimit waves_at(const Place& place, double stands_s, double rolls_s, double m_s) {
  return [=](double at_m, double second) {
    if (!place.contains(at_m, second)) return kNoLimit;
    return std::fmod(second + at_m / kStartWave, stands_s + rolls_s) < stands_s ? 0 : m_s;
  };
}

// One car's own stop, until a time.
SpeedLimit stop_at(double stop_m, double until_s) {
  return [=](double at_m, double second) {
    return second < until_s && at_m >= stop_m && at_m < stop_m + 60 ? 0 : kNoLimit;
  };
}

SpeedLimit as_incident(JamWorld& world, const Place& place, SpeedLimit limit) {
  world.set_truth(limit, place.head_m - place.length_m - 100);
  world.set_incident(place.since_s, place.until_s);
  return limit;
}

SpeedLimit stage_crawl(JamWorld& world) {
  const Place place = any_place(world, 200, 600);
  const double most_m_s = std::min(world.free_m_s() / 4.5, place.length_m / 100);
  return as_incident(world, place, crawl_at(place, spread(world.random(), 0.6, most_m_s)));
}

SpeedLimit stage_standstill(JamWorld& world) {
  const Place place = any_place(world, 250, 450);
  return as_incident(world, place, standstill_at(place, spread(world.random(), 0.4, 2)));
}

SpeedLimit stage_short_waves(JamWorld& world) {
  Random& random = world.random();
  const Place place = any_place(world, 200, 600);
  const double stands_s = random.uniform(20, 60);
  const double rolls_s = random.uniform(5, 12);
  return as_incident(world, place, waves_at(place, stands_s, rolls_s, random.uniform(2, 6)));
}

SpeedLimit stage_long_waves(JamWorld& world) {
  Random& random = world.random();
  const Place place = any_place(world, 600, 1200);
  const double stands_s = random.uniform(60, 120);
  const double rolls_s = stands_s * random.uniform(0.4, 1);
  return as_incident(world, place, waves_at(place, stands_s, rolls_s, kNoLimit));
}

SpeedLimit stage_any_jam(JamWorld& world) {
  return std::array{stage_crawl, stage_standstill, stage_short_waves}[world.random().below(3)](world);
}

SpeedLimit stage_red_light(JamWorld& world) {
  Random& random = world.random();
  const double red_s = random.uniform(30, 90);
  const double cycle_s = red_s + random.uniform(35, 60);
  const Place place{7 * world.plan().block_m - 5, 130, 0, red_s};
  const SpeedLimit limit = [=, red = standstill_at(place, random.uniform(0.2, 1.3))](double at_m, double second) {
    return red(at_m, std::fmod(second + 2 * cycle_s, cycle_s));
  };
  world.set_truth(limit, place.head_m - 250);
  return limit;
}

// A street whose probes all meet the same scene, and report it alike.
JamWorld street_with(Random random, RoadPlan road, SpeedLimit (*stage)(JamWorld&),
                     const DrawPhone& phone = usual_phone) {
  JamWorld world{road, random};
  const SpeedLimit limit = stage(world);
  add_stream(world, spread(world.random(), 6, 70), limit, phone);
  add_opposite(world, phone);
  return world;
}

template <SpeedLimit (*kStage)(JamWorld&), PhonePlan (*kPhone)(Random&) = usual_phone>
JamWorld plain(Random random) {
  const RoadPlan road = any_road(random);
  return street_with(random, road, kStage, kPhone);
}

template <bool kIsMapped, PhonePlan (*kPhone)(Random&) = usual_phone>
JamWorld red_light(Random random) {
  RoadPlan road = any_road(random, false);
  road.has_lights = kIsMapped;
  return street_with(random, road, stage_red_light, kPhone);
}

// Any jam, under a fleet whose phones share a setting that is drawn between two values.
JamWorld jam_under(Random random, double PhonePlan::* setting, double least, double most) {
  const RoadPlan road = any_road(random);
  const double value = spread(random, least, most);
  return street_with(random, road, stage_any_jam, [=](Random& of_world) {
    PhonePlan phone = usual_phone(of_world);
    phone.*setting = value;
    return phone;
  });
}

JamWorld empty_street(Random random) {
  const RoadPlan road = any_road(random, false);
  return {road, random};
}

// Taxis join at the back, move up a place at a time, and leave at the front, while others drive past.
JamWorld rank(Random seed) {
  JamWorld world = empty_street(seed);
  Random& random = world.random();
  const Place place = any_place(world, 50, 250);
  const double step_s = random.uniform(12, 55);
  const SpeedLimit limit = [=](double at_m, double second) {
    if (at_m < place.head_m - place.length_m || at_m >= place.head_m) return kNoLimit;
    return std::fmod(second, step_s) < 4 ? 1.75 : 0;
  };
  for (double second = 0; second < JamWorld::kSeconds; second += step_s)
    world.add({.limit = limit, .start_s = second, .kerb_m = 3, .phone = usual_phone(random)});
  add_stream(world, spread(random, 10, 150), no_limit);
  return world;
}

// A share of the probes stop along one stretch of kerb, each for a time between the two.
JamWorld stops(Random seed, double least_s, double most_s, double most_share) {
  JamWorld world = empty_street(seed);
  Random& random = world.random();
  const Place place = any_place(world, 20, 300);
  const double share = random.uniform(0.1, most_share);
  for_each_start(world, spread(random, 15, 120), [&](double second) {
    const double stop_m = place.head_m - random.uniform(0, place.length_m);
    const double until_s = second + stop_m / world.free_m_s() + spread(random, least_s, most_s);
    const SpeedLimit limit = random.chance(share) ? stop_at(stop_m, until_s) : no_limit;
    world.add({.limit = limit, .start_s = second, .kerb_m = 2, .phone = usual_phone(random)});
  });
  add_opposite(world);
  return world;
}

JamWorld one_liar(Random seed) {
  JamWorld world = empty_street(seed);
  Random& random = world.random();
  const SpeedLimit crawl = crawl_at(any_place(world, 200, 600), random.uniform(0.3, 2));
  world.add({.limit = crawl, .start_s = 450, .phone = usual_phone(random)});
  add_stream(world, spread(random, 60, 2000), no_limit);
  return world;
}

enum class AtRamp : uint8_t { kRampQueues, kShoulder, kMotorwayStands, kBothStand };

template <AtRamp kScene>
JamWorld beside_ramp(Random seed) {
  const RoadPlan road{.road_class = map::RoadClass::kMotorway, .kmh = 100, .ramp_apart_m = seed.uniform(7, 20)};
  JamWorld world{road, seed};
  Random& random = world.random();
  const DrawPhone phone = [error_m = random.uniform(3, 9)](Random&) { return PhonePlan{.error_m = error_m}; };
  const Place place = any_place(world, 250, 300);
  const SpeedLimit standstill = standstill_at(place, spread(random, 0.4, 2));
  const bool is_blocked = kScene == AtRamp::kMotorwayStands || kScene == AtRamp::kBothStand;
  const SpeedLimit on_road = is_blocked ? as_incident(world, place, standstill) : no_limit;
  SpeedLimit on_ramp = kScene == AtRamp::kBothStand || kScene == AtRamp::kRampQueues ? standstill : no_limit;
  if (kScene == AtRamp::kRampQueues && random.chance(0.5)) on_ramp = crawl_at(place, random.uniform(0.5, 2));
  add_stream(world, spread(random, 10, is_blocked ? 60 : 200), on_road, phone);
  add_stream(world, spread(random, 8, kScene == AtRamp::kShoulder ? 1000 : 60), on_ramp, phone, Drive::kRamp);
  for (auto car = kScene == AtRamp::kShoulder ? 3 + random.below(6) : 0; car > 0; --car) {
    const auto number = static_cast<double>(car);
    world.add({.limit = stop_at(place.head_m - 10 * number, place.until_s),
               .start_s = place.since_s + 10 * number,
               .kerb_m = 4,
               .phone = phone(random)});
  }
  return world;
}

enum class InTunnel : uint8_t { kBlockage, kCrawl, kGarage };

template <InTunnel kScene>
JamWorld tunnel(Random seed) {
  RoadPlan road = any_road(seed);
  road.has_tunnel = true;
  road.block_m = spread(seed, 120, 400);
  JamWorld world{road, seed};
  Random& random = world.random();
  Place place = any_place(world, 0, 0);
  place.head_m = 7 * road.block_m - 10;
  place.length_m = 2 * road.block_m - 40;
  SpeedLimit limit = no_limit;
  if (kScene == InTunnel::kBlockage) limit = as_incident(world, place, standstill_at(place, 0.3));
  if (kScene == InTunnel::kCrawl)
    limit = as_incident(world, place, crawl_at(place, random.uniform(1, std::min(3.0, world.free_m_s() / 4.5))));
  add_stream(world, spread(random, 6, 70), limit);
  add_opposite(world);
  if (kScene != InTunnel::kGarage) return world;
  for_each_start(world, spread(random, 30, 200), [&](double second) {
    world.add({.limit = no_limit, .start_s = second, .until_m = 5 * road.block_m, .phone = usual_phone(random)});
  });
  return world;
}

// The road is free or has a red light. In half of the worlds, another sender's cars go on moving.
template <bool kSendsZeroSpeed>
JamWorld frozen_gateway(Random seed) {
  RoadPlan road = any_road(seed);
  road.has_lights = road.kmh < 60 && seed.chance(0.5);
  JamWorld world{road, seed};
  Random& random = world.random();
  const SpeedLimit limit = road.has_lights ? stage_red_light(world) : no_limit;
  const Place frozen = any_place(world, 0, 0);
  const double share = random.chance(0.5) ? 1 : random.uniform(0.5, 0.95);
  const DrawPhone phone = [=](Random& of_world) {
    PhonePlan plan = usual_phone(of_world);
    if (!of_world.chance(share)) return plan;
    plan.frozen_from_s = frozen.since_s;
    plan.frozen_until_s = frozen.until_s;
    plan.freezes_speed_at_zero = kSendsZeroSpeed;
    return plan;
  };
  add_stream(world, spread(random, 3, 30), limit, phone);
  add_opposite(world, phone);
  return world;
}

// All traffic is slow but no jam, and phones give no usable speed.
JamWorld vague_places(Random seed) {
  JamWorld world{{.block_m = spread(seed, 120, 250)}, seed};
  Random& random = world.random();
  const SpeedLimit limit = [m_s = random.uniform(4.5, 7)](double, double) { return m_s; };
  world.set_truth(limit, 0);
  const bool rounds = random.chance(0.5);
  add_stream(world, spread(random, 6, 30), limit, [=](Random& of_world) {
    return PhonePlan{.error_m = of_world.uniform(3, rounds ? 6 : 20),
                     .claimed_accuracy_m = 30,
                     .rounding_degrees = rounds ? 1e-4 : 0};
  });
  return world;
}

constexpr std::array kFamilies{
    JamFamily{"crawl", plain<stage_crawl>},
    JamFamily{"standstill", plain<stage_standstill>},
    JamFamily{"stop-and-go", plain<stage_short_waves>},
    JamFamily{"long-waves", plain<stage_long_waves>},
    JamFamily{"red-light", red_light<true>},
    JamFamily{"unmapped-light", red_light<false>},
    JamFamily{"rank", rank},
    JamFamily{"kerb-stops", [](Random random) { return stops(random, 20, 120, 0.9); }},
    JamFamily{"parked", [](Random random) { return stops(random, 200, 1500, 0.6); }},
    JamFamily{"one-liar", one_liar},
    JamFamily{"ramp-queue", beside_ramp<AtRamp::kRampQueues>},
    JamFamily{"ramp-shoulder", beside_ramp<AtRamp::kShoulder>},
    JamFamily{"ramp-free", beside_ramp<AtRamp::kMotorwayStands>},
    JamFamily{"ramp-both", beside_ramp<AtRamp::kBothStand>},
    JamFamily{"blocked-tunnel", tunnel<InTunnel::kBlockage>},
    JamFamily{"slow-tunnel", tunnel<InTunnel::kCrawl>},
    JamFamily{"tunnel-garage", tunnel<InTunnel::kGarage>},
    JamFamily{"frozen-no-speed", frozen_gateway<false>},
    JamFamily{"frozen-zero-speed", frozen_gateway<true>},
    JamFamily{"poor-gps-jam", plain<stage_any_jam, poor_phone>},
    JamFamily{"poor-gps-light", red_light<true, poor_phone>},
    JamFamily{"vague-places", vague_places},
    JamFamily{"sparse-fixes", [](Random random) { return jam_under(random, &PhonePlan::every_s, 20, 60); }},
    JamFamily{"very-sparse-fixes", [](Random random) { return jam_under(random, &PhonePlan::every_s, 90, 120); }},
    JamFamily{"out-of-order", [](Random random) { return jam_under(random, &PhonePlan::batch_s, 5, 30); }},
    JamFamily{"moved-10-50-m", [](Random random) { return jam_under(random, &PhonePlan::filter_m, 10, 50); }},
    JamFamily{"moved-100-200-m", [](Random random) { return jam_under(random, &PhonePlan::filter_m, 100, 200); }},
    JamFamily{"new-owners-jam", plain<stage_any_jam>, true},
    JamFamily{"new-owners-rank", rank, true},
};

}  // namespace

std::span<const JamFamily> jam_families() { return kFamilies; }

}  // namespace kestrel::bench
