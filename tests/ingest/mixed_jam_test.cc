// A plain jam whose drivers are of several profiles, from the intake to the estimate of the cars' region.
#include <gtest/gtest.h>

#include "ingest/intake/probes.h"
#include "support/known_bug.h"
#include "support/maps.h"
#include "support/network_builder.h"
#include "traffic/region_traffic.h"

namespace kestrel::ingest {
namespace {

constexpr int64_t kMixedStartMs = 1'800'000'000'000;

Coordinate east_of_start(double metres) { return Plane{Coordinate::from_degrees(10, 45)}.to_coordinate({metres, 0}); }

// It is one-way, has five segments of 200 m, and takes 100 s.
map::Map road_for_cars_and_motorbikes() {
  map::RoadNetwork network;
  for (const Profile profile : {Profile::kCar, Profile::kMotorbike}) {
    test::NetworkBuilder roads;
    JunctionId last = roads.add_junction(east_of_start(0));
    for (int block = 1; block <= 5; ++block) {
      const JunctionId next = roads.add_junction(east_of_start(200 * block));
      roads.add_road(std::exchange(last, next), next, test::NetworkBuilder::Flow::kForward);
    }
    network.append(profile, std::move(roads).finish());
  }
  return test::make_map(std::move(network));
}

// Three drivers halt 70 m apart, and stand for over four minutes. The first and the third have cars.
double cars_delay_s(const std::string& second_vehicle) {
  const map::Map map = road_for_cars_and_motorbikes();
  const RegionId cars{0};
  traffic::RegionTraffic traffic{map, cars, {}};
  traffic::Estimate estimate;
  for (int second = 0; second <= 340; second += 4) {
    const Moment now{stamp_from_ms(kMixedStartMs + 1000 * second), kMixedStartMs + 1000 * second};
    v1::PushProbesRequest request;
    for (int driver = 0; driver < 3; ++driver) {
      const double halts_m = 770 - 70 * driver;
      const Coordinate place = east_of_start(std::min(10.0 * second + 30 - 10 * driver, halts_m) + second % 3);
      v1::Probe& probe = *request.add_probes();
      probe.set_driver(std::to_string(driver));
      probe.set_vehicle(driver == 1 ? second_vehicle : "car");
      probe.set_unix_ms(now.unix_ms);
      probe.set_lon(place.lon());
      probe.set_lat(place.lat());
    }
    const PackedBatch batch = value_or_fail(pack_batch(map, request, now));
    EXPECT_EQ(batch.entry.part(0).region, cars);
    std::vector<traffic::Fix> fixes;
    value_or_fail(traffic::unpack_fixes(batch.entry.part(0).bytes, fixes));
    traffic.add(fixes, now);
    traffic.advance(now);
    estimate = traffic.estimate();
  }
  double delay_s = -100;
  for (const map::Speed speed : estimate.speeds) delay_s += 200 * 3.6 / speed.kmh();
  return delay_s;
}

TEST(MixedJam, ShowsThoughOneOfItsThreeDriversRidesAMotorbike) {
  EXPECT_GE(cars_delay_s("car"), 60);
  test::expect_known_bug("pulse-motorbike-hides-plain-jam", cars_delay_s("motorbike") >= 60);
}

}  // namespace
}  // namespace kestrel::ingest
