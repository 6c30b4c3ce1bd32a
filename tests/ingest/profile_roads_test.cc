// Which profiles' roads an override or a probe comes to.
#include <gmock/gmock.h>

#include <random>

#include "ingest/intake/probes.h"
#include "ingest/overrides/named_roads.h"
#include "ingest/overrides/override_change.h"
#include "ingest/overrides/speed_file.h"
#include "net/json.h"
#include "support/maps.h"
#include "support/network_builder.h"

namespace kestrel::ingest {
namespace {

using enum Profile;
using testing::ElementsAre;

Coordinate at(double east_m, double north_m) {
  return Plane{Coordinate::from_degrees(10, 45)}.to_coordinate({east_m, north_m});
}

// Way 1 is a street from node 1 to node 2. Way 2 is a cycleway that joins the same nodes, 4 m to the north, or a
// road for taxis, 35 m to the south.
map::Map street_for(std::initializer_list<Profile> profiles) {
  map::RoadNetwork network;
  for (const Profile profile : profiles) {
    test::NetworkBuilder roads;
    const JunctionId west = roads.add_junction(at(0, 0)), east = roads.add_junction(at(200, 0));
    roads.add_road(west, east);
    if (profile == kBicycle) roads.add_road(west, east, test::NetworkBuilder::Flow::kBothWays, {at(10, 4), at(190, 4)});
    if (profile == kTaxi)
      roads.add_road(west, east, test::NetworkBuilder::Flow::kBothWays, {at(10, -35), at(190, -35)});
    network.append(profile, std::move(roads).finish());
  }
  return test::make_map(std::move(network));
}

Result<PlannedOverride> close(const map::Map& map, const std::string& fields) {
  v1::SetOverrideRequest request;
  value_or_fail(net::from_json(R"({"name":"works","durationS":60,"close":true,)" + fields + "}", request));
  return plan_override(map, request, 0);
}

std::set<std::string> ways_in(const map::Map& map, const Result<PlannedOverride>& planned) {
  const snapshot::pb::Order& change = planned.value().change;
  const Fitted fitted = value_or_fail(fit_override(map, change.override().about(), change.roads()));
  std::set<std::string> ways;
  for (const snapshot::SetSpeed& set : value_or_fail(snapshot::decode_override(fitted.speeds)))
    ways.insert(
        fmt::format("{} {}", name_of(map.profile_of(set.segment)), map.road(map.segment(set.segment).road).osm_way));
  return ways;
}

TEST(ProfileRoads, ClosingAStreetLeavesTheCyclewayBesideItAndTheOtherWayRound) {
  const map::Map map = street_for({kCar, kBicycle});
  const auto point = [](Coordinate place) {
    return fmt::format(R"("roads":{{"points":[{{"lon":{},"lat":{}}}]}})", place.lon(), place.lat());
  };
  for (const std::string& street : {std::string{R"("roads":{"ways":[1]})"}, point(at(100, 0))})
    EXPECT_THAT(ways_in(map, close(map, street)), ElementsAre("bicycle 1", "car 1"));
  for (const std::string& cycleway : {std::string{R"("roads":{"ways":[2]})"}, point(at(100, 4))})
    EXPECT_THAT(ways_in(map, close(map, cycleway)), ElementsAre("bicycle 2"));
}

TEST(ProfileRoads, OnlyTheZerosOfASpeedFileConcernBicycles) {
  const map::Map map = street_for({kCar, kBicycle});
  const auto ways_under = [&](const char* rows) {
    v1::SetOverrideRequest request;
    request.set_name("file");
    request.set_duration_s(60);
    request.set_speed_file(rows);
    return ways_in(map, plan_override(map, request, 0));
  };
  EXPECT_THAT(ways_under("1,2,0"), ElementsAre("bicycle 1", "car 1"));
  EXPECT_THAT(ways_under("1,2,9\n"), ElementsAre("car 1"));
}

// Way 1 is a street from node 1 by node 1000000001 to node 2. Way 2 leads straight there, and is not for cars.
map::Map bend_with_shortcut_for(Profile other) {
  map::RoadNetwork network;
  for (const Profile profile : {kCar, other}) {
    test::NetworkBuilder roads;
    const JunctionId west = roads.add_junction(at(0, 0)), east = roads.add_junction(at(200, 0));
    roads.add_road(west, east, test::NetworkBuilder::Flow::kBothWays, {at(100, 80)});
    if (profile == other) roads.add_road(west, east);
    network.append(profile, std::move(roads).finish());
  }
  return test::make_map(std::move(network));
}

std::vector<std::string> speeds_beside_shortcut(Profile other, const std::string& rows) {
  const map::Map map = bend_with_shortcut_for(other);
  const SpeedFile file = value_or_fail(read_speed_file(map, rows, profiles_under(map, {}), map.profiles()));
  std::vector<std::string> speeds;
  speeds.reserve(file.speeds.size());
  for (const auto& [along, speed] : file.speeds)
    speeds.push_back(fmt::format("way {} at {:.0f}", map.road(along.road).osm_way, speed.kmh()));
  return speeds;
}

TEST(ProfileRoads, ASpeedForAStreetLeavesTheTaxisRoadThatJoinsTheSameNodes) {
  EXPECT_THAT(speeds_beside_shortcut(kTaxi, "1,2,5\n"), ElementsAre("way 1 at 5"));
  const map::Map map = bend_with_shortcut_for(kTaxi);
  v1::SetOverrideRequest slow;
  value_or_fail(
      net::from_json(R"({"name":"x","durationS":60,"speedKmh":5,"roads":{"paths":[{"nodes":[1,2]}]}})", slow));
  EXPECT_THAT(ways_in(map, plan_override(map, slow, 0)), ElementsAre("car 1", "taxi 1"));
}

TEST(ProfileRoads, ARowForAShortcutDoesNotReopenTheStreetBesideIt) {
  EXPECT_THAT(speeds_beside_shortcut(kTaxi, "1,1000000001,0\n1,2,40"), ElementsAre("way 1 at 0", "way 2 at 40"));
  EXPECT_THAT(speeds_beside_shortcut(kBicycle, "1,1000000001,0\n1,2,40"), ElementsAre("way 1 at 0"));
}

TEST(ProfileRoads, ARowReachesAShortcutBesideAStreetThatHasItsOwnRows) {
  EXPECT_THAT(speeds_beside_shortcut(kTaxi, "1,1000000001,5\n1000000001,2,5\n1,2,40"),
              ElementsAre("way 1 at 5", "way 2 at 40"));
}

// The street's rows are those of a vendor that has every piece. The straight row is for a path, which the map may lack.
TEST(ProfileRoads, AStreetWithItsOwnRowsGetsTheirSpeedWhateverElseTheFileHasAndInAnyOrder) {
  for (uint64_t seed = 0; seed < 200; ++seed) {
    std::mt19937_64 dice{seed};
    const auto any_kmh = [&] { return std::array{0, 5, 20, 40}[dice() % 4]; };
    const int street_kmh = any_kmh();
    const int path_kmh = any_kmh();
    const Profile other = std::array{kTaxi, kBicycle}[dice() % 2];
    const bool has_path = dice() % 3 != 0;
    std::vector rows{fmt::format("1,1000000001,{}\n", street_kmh), fmt::format("1000000001,2,{}\n", street_kmh),
                     fmt::format("1,2,{}\n", path_kmh)};
    std::ranges::shuffle(rows, dice);
    const map::Map map = bend_with_shortcut_for(other);
    const std::vector<Profile> profiles = has_path ? profiles_under(map, {}) : std::vector{Profile::kCar};
    const SpeedFile file = value_or_fail(
        read_speed_file(map, rows[0] + rows[1] + rows[2], profiles, has_path ? map.profiles() : profiles));
    std::map<int64_t, int> got;
    for (const auto& [along, speed] : file.speeds) got[map.road(along.road).osm_way] = std::lround(speed.kmh());

    // A 0 that can only mean the street closes it. Bicycles take no speed from a file but a 0.
    std::map<int64_t, int> right{{1, !has_path && path_kmh == 0 ? 0 : street_kmh}};
    if (has_path && (other == kTaxi || path_kmh == 0)) right[2] = path_kmh;
    EXPECT_EQ(got, right) << "seed " << seed;
  }
}

TEST(ProfileRoads, ALaterRowForTheSameNodesUndoesAllOfAClosure) {
  for (const Profile other : {kTaxi, kBicycle}) {
    EXPECT_THAT(speeds_beside_shortcut(other, "1,2,0\n1,2,40"), ElementsAre("way 1 at 40"));
    EXPECT_THAT(speeds_beside_shortcut(other, "1,2,0\n1,2,40\n1,2,0\n1,2,NaN"),
                ElementsAre("way 1 at 0", "way 2 at 0"));
  }
}

TEST(ProfileRoads, TwoNodesCloseThePathStraightBetweenThemThoughAStreetAlsoJoinsThem) {
  const map::Map map = bend_with_shortcut_for(kBicycle);
  v1::SetOverrideRequest file;
  file.set_name("file");
  file.set_duration_s(60);
  file.set_speed_file("1,2,0");
  for (const auto& planned : {plan_override(map, file, 0), close(map, R"("roads":{"paths":[{"nodes":[1,2]}]})")})
    EXPECT_THAT(ways_in(map, planned), ElementsAre("bicycle 1", "bicycle 2", "car 1"));
}

TEST(ProfileRoads, AClosureFromAMapOfCarsStopsTheProfilesThatALaterMapAdds) {
  EXPECT_THAT(ways_in(street_for({kCar, kBicycle}), close(street_for({kCar}), R"("roads":{"ways":[1]})")),
              ElementsAre("bicycle 1", "car 1"));
}

TEST(ProfileRoads, AClosureIsRefusedIfItsProfilesLackTheRoadOrTheMapLacksThem) {
  const map::Map map = street_for({kCar, kBicycle});
  EXPECT_EQ(close(map, R"("profiles":["car"],"roads":{"ways":[2]})").error().message,
            "OSM way 2 is no road for cars in this map");
  EXPECT_THAT(close(map, R"("profiles":["taxi"],"roads":{"ways":[1]})").error().message,
              testing::EndsWith("which are: car, bicycle"));
}

TEST(ProfileRoads, AProbeGoesToTheRegionsOfItsLabel) {
  const map::Map map = street_for({kCar, kTaxi, kMotorbike});
  const CarLabels labels{std::vector<std::string>{"sedan", "Scooter = motorbike"}};
  const auto profiles_of = [&](const char* label) {
    constexpr int64_t kNowMs = 1'800'000'000'000;
    v1::PushProbesRequest request;
    v1::Probe& probe = *request.add_probes();
    probe.set_driver("one");
    probe.set_unix_ms(kNowMs);
    probe.set_lon(10);
    probe.set_lat(45);
    probe.set_vehicle(label);
    const PackedBatch batch = value_or_fail(pack_batch(map, request, kNowMs, store::kFirstMap, {}, nullptr, labels));
    EXPECT_EQ(batch.reply.ignored(), batch.regions.empty() ? 1 : 0);
    std::set<Profile> profiles;
    for (const RegionId region : batch.regions) profiles.insert(map.profile_of(region));
    return profiles;
  };
  EXPECT_THAT(profiles_of("sedan"), ElementsAre(kCar));
  EXPECT_THAT(profiles_of("taxi"), ElementsAre(kCar, kTaxi));
  EXPECT_THAT(profiles_of("Motorcycle"), ElementsAre(kMotorbike));
  EXPECT_THAT(profiles_of("scooter"), ElementsAre(kMotorbike));
  EXPECT_THAT(profiles_of("bicycle"), ElementsAre());
  EXPECT_THROW(CarLabels{std::vector<std::string>{"tuktuk=trike"}}, Failure);
}

TEST(ProfileRoads, AClosureIsLostWithAnyOfItsProfiles) {
  map::RoadNetwork network;
  for (const Profile profile : {kCar, kBicycle}) {
    const double north_m = profile == kCar ? 2000 : 0;
    test::NetworkBuilder roads;
    const JunctionId west = roads.add_junction(at(0, north_m)), east = roads.add_junction(at(200, north_m));
    roads.add_road(west, east);
    network.append(profile, std::move(roads).finish());
  }
  const map::Map served = street_for({kCar, kBicycle}), next = test::make_map(std::move(network));
  const auto lost = [&](const std::string& fields) {
    const snapshot::pb::Order change = close(served, fields).value().change;
    return value_or_fail(closed_ways_lost(served, next, change.override().about(), change.roads()));
  };
  EXPECT_THAT(lost(R"("roads":{"ways":[1]})"), ElementsAre(1));
  EXPECT_THAT(lost(R"("roads":{"ways":[1]},"profiles":["bicycle"])"), ElementsAre());
}

TEST(ProfileRoads, ATaxiOnARoadOfItsOwnSaysNothingOfTheStreetBesideIt) {
  const map::Map map = street_for({kCar, kTaxi});
  const auto regions_of_taxi_at = [&](double north_m) {
    constexpr int64_t kNowMs = 1'800'000'000'000;
    v1::PushProbesRequest request;
    v1::Probe& probe = *request.add_probes();
    probe.set_driver("one");
    probe.set_unix_ms(kNowMs);
    probe.set_lon(at(100, north_m).lon());
    probe.set_lat(at(100, north_m).lat());
    probe.set_vehicle("taxi");
    return value_or_fail(pack_batch(map, request, kNowMs, store::kFirstMap, {})).regions;
  };
  const RegionId cars = map.regions_of(kCar).first, taxis = map.regions_of(kTaxi).first;
  for (const double north_m : {30, 0, -10}) EXPECT_THAT(regions_of_taxi_at(north_m), ElementsAre(cars, taxis));
  for (const double north_m : {-25, -35, -45}) EXPECT_THAT(regions_of_taxi_at(north_m), ElementsAre(taxis));
}

}  // namespace
}  // namespace kestrel::ingest
