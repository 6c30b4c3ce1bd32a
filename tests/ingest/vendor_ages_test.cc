// A place's speeds and its age come from the same sources.
#include "client/methods.h"
#include "ingest/fed_towns.h"
#include "ingest/simulated_cluster.h"
#include "snapshot/methods.h"

namespace kestrel::ingest {
namespace {

using VendorAges = FedTowns;

TEST_F(VendorAges, APlaceThatAVendorDatesOwesNothingToItsDeadProbes) {
  fleets_ = {{'E', {40}}};
  vendors_ = {{"EF", 36}};
  run_for(3min);
  fleets_.clear();
  run_for(2min);
  vendors_ = {{"EF", 9}};
  run_for(6min);
  EXPECT_NEAR(age_s('E'), 480, 6);
  EXPECT_GT(kmh("EF"), 20);
  run_for(2min + 10s);
  EXPECT_LT(age_s('E'), 1);
  EXPECT_NEAR(kmh("EF"), 9, 0.5);
}

TEST_F(VendorAges, NorToThoseFromJustBeforeARestart) {
  fleets_ = {{'E', {.cars = 40, .speed_m_s = 6}}};
  run_for(3min);
  fleets_.clear();
  take_over(true);
  vendors_ = {{"FE", 9}};
  run_for(20s);
  ASSERT_LT(kmh("EF"), 30);
  EXPECT_EQ(age_s('E'), kUnknown);
  run_for(10min);
  EXPECT_LT(age_s('E'), 1);
  EXPECT_NEAR(kmh("EF"), 36, 1);
}

TEST_F(VendorAges, APlaceThatAVendorDatesOwesNothingToALateFeed) {
  fleets_ = {{'E', {.cars = 200, .late_s = 660, .trip_s = 120}}};
  vendors_ = {{"EF", 9}};
  run_for(5min);
  EXPECT_LT(age_s('E'), 1);
  EXPECT_NEAR(kmh("EF"), 9, 0.1);
}

// Two regions share a place. Its probes stopped 20 minutes ago, and a vendor has roads there in the first.
class VendorAgesAtABorder : public testing::Test {
 protected:
  VendorAgesAtABorder() {
    for (snapshot::pb::Seal& seal : seals()) snapshot::set_places(std::array{dead_}, seal);
    cover(seals()[0]);
  }

  google::protobuf::RepeatedPtrField<snapshot::pb::Seal>& seals() { return *snapshot_.manifest.mutable_seals(); }

  void cover(snapshot::pb::Seal& seal) const {
    snapshot::pb::VendorPlaces& vendor = *seal.add_vendors();
    vendor.set_stamp_ms(seal.made_unix_ms());
    vendor.add_square_steps(dead_.square.key);
  }

  Duration age() {
    snapshot_.index_places();
    return Instant{} - snapshot_.places.oldest_of(std::array{dead_.square.centre()}).as_of;
  }

  static snapshot::Snapshot of_two_regions() {
    snapshot::Snapshot both;
    for (int region = 0; region < 2; ++region) {
      both.manifest.add_seals();
      snapshot::Freshness fresh;
      fresh.complete_as_of = fresh.fixes_as_of = Instant{};
      both.freshness.push_back(fresh);
    }
    return both;
  }

  SquareFeed dead_{Square::at(Coordinate::from_degrees(10, 45)), to_ms(20min), false, 40, 30};
  snapshot::Snapshot snapshot_ = of_two_regions();
};

// As after a restore from the backup of a cluster whose clocks were ahead.
TEST_F(VendorAgesAtABorder, AFileFromTheFutureDatesNoPlace) {
  cover(seals()[1]);
  ASSERT_EQ(age(), 0s);
  for (snapshot::pb::Seal& seal : seals()) seal.mutable_vendors(0)->set_stamp_ms(seal.made_unix_ms() + 100'000);
  EXPECT_EQ(age(), 20min);
}

TEST_F(VendorAgesAtABorder, APlaceIsAsOldAsTheProbesThatAnyRegionKeeps) {
  EXPECT_EQ(age(), 20min);
  cover(seals()[1]);
  EXPECT_EQ(age(), 0s);
}

TEST_F(VendorAgesAtABorder, ARegionThatStoppedSealingBeforeItsProbesGaveWayKeepsThem) {
  snapshot::pb::Seal& stopped = seals()[1];
  stopped.add_yielded_square_steps(dead_.square.key);
  EXPECT_EQ(age(), 0s);
  stopped.set_made_unix_ms(stopped.made_unix_ms() - to_ms(12min));
  stopped.set_fixes_stamp_ms(stopped.fixes_stamp_ms() - to_ms(12min));
  snapshot_.freshness[RegionId{1}].fixes_as_of = Instant{} - 12min;
  dead_.lag_ms = to_ms(8min);
  snapshot::set_places(std::array{dead_}, stopped);
  EXPECT_EQ(age(), 20min);
  cover(stopped);
  EXPECT_EQ(age(), 20min);
}

TEST_F(VendorAgesAtABorder, ANewFileDoesNotHideOneThatIsOlderThanTheProbes) {
  cover(seals()[1]);
  seals()[1].mutable_vendors(0)->set_stamp_ms(seals()[1].made_unix_ms() - to_ms(21min));
  EXPECT_EQ(age(), 20min);
}

TEST_F(VendorAgesAtABorder, ARegionThatNeverHadProbesThereIsNoObstacle) {
  dead_.lag_ms = SquareFeed::kNeverMs;
  dead_.undated = true;
  snapshot::set_places(std::array{dead_}, seals()[1]);
  EXPECT_EQ(age(), 0s);
}

TEST_F(VendorAges, AVendorEndsTheLastJamOfADeadFeed) {
  fleets_ = {{'D', {200}}, {'E', {.cars = 10, .queues_from = 0}}};
  vendors_ = {{"EF", 30}};
  run_for(6min);
  fleets_.clear();
  run_for(8min);
  ASSERT_TRUE(has_jam());
  run_for(2min + 10s);
  EXPECT_LT(age_s('E'), 1);
  EXPECT_NEAR(kmh("EF"), 30, 1);
}

TEST_F(VendorAges, AJamWhoseCarsOutlastTheMovingOnesStaysForUnderTenMinutes) {
  fleets_ = {{'D', {60}}, {'E', {.cars = 10, .queues_from = 0}}};
  vendors_ = {{"EF", 30, 30s}};
  run_for(6min);
  fleets_.erase('D');
  run_for(130s);
  fleets_.clear();
  run_for(510s);
  EXPECT_TRUE(has_jam());
  EXPECT_EQ(age_s('E'), 30);
  run_for(40s);
  EXPECT_FALSE(has_jam());
}

TEST_F(VendorAges, CarsOnOtherRoadsDoNotScaleAVendorsSpeed) {
  fleets_ = {{'D', {.cars = 200, .trip_s = 120, .speed_m_s = 6}}};
  vendors_ = {{"FE", 15}};
  run_for(5min);
  EXPECT_EQ(kmh("FE"), 15);
}

TEST_F(VendorAges, AFileThatAgreesWithTheCarsLeavesTheirDeviationToOtherRoads) {
  fleets_ = {{'D', {.cars = 200, .trip_s = 120, .speed_m_s = 6}}};
  run_for(5min);
  const double beside_kmh = kmh("ED");
  vendors_ = {{"DE", kmh("DE")}};
  run_for(5min);
  EXPECT_NEAR(kmh("ED"), beside_kmh, 0.6);
}

TEST_F(VendorAges, AFileThatIsKnownToBeOldIsLeftOutOfALivingTown) {
  fleets_ = {{'D', {40}}};
  vendors_ = {{"FE", 5, 8min}};
  run_for(1min);
  EXPECT_LT(kmh("FE"), 8);
  vendors_[0].age = 10min;
  run_for(10s);
  EXPECT_GT(kmh("FE"), 25);
  EXPECT_LT(age_s('E'), 6);
}

TEST_F(VendorAges, TheNewestFileHasARoadAndTheOldestThatIsUsedDatesAPlace) {
  vendors_ = {{"EF", 9, 10s}, {"EF", 40, 5min}};
  run_for(10s);
  EXPECT_NEAR(kmh("EF"), 9, 0.5);
  EXPECT_EQ(age_s('E'), 10);
  vendors_[1].road = "FE";
  run_for(5s);
  EXPECT_EQ(age_s('E'), 300);
}

TEST_F(VendorAges, AVendorDatesTheMiddleOfALongRoad) {
  vendors_ = {{"CD", 20}};
  run_for(10s);
  for (const double east_m : {4'000, 10'000, 17'000})
    EXPECT_LT(age_at_s(Plane{town_.place('C')}.to_coordinate({east_m, 0})), 1) << east_m;
}

void set_vendor(SimulatedCluster& cluster, SegmentId street) {
  const map::Map& map = SimulatedCluster::map();
  const RoadId road = map.segment(street).road;
  v1::SetOverrideRequest vendor;
  vendor.set_name("acme");
  vendor.set_duration_s(3600);
  vendor.mutable_vendor()->set_speed_file(
      fmt::format("{0},{1},12\n{1},{0},12\n", map.point_nodes(road).front(), map.point_nodes(road).back()));
  vendor.mutable_vendor()->set_measured_unix_ms(cluster.newest()->seal(map.region_of(street)).made_unix_ms());
  value_or_fail(cluster.call(*cluster.ingest[0], client::kSetOverride, vendor));
}

TEST(VendorAgesInACluster, ReachEveryRegionOfAPlace) {
  SimulatedCluster cluster{1};
  cluster.assign({cluster.traffic[0]});
  cluster.drivers.kmh = 20;
  cluster.world.run_for(90s);
  const map::Map& map = SimulatedCluster::map();
  const SegmentId street = SimulatedCluster::street(0);
  const Coordinate place = map.junction(map.segment(street).tail);
  SegmentId beyond = street;
  for (size_t block = 1; map.region_of(beyond) == map.region_of(street); ++block)
    beyond = SimulatedCluster::street(block);
  ASSERT_EQ(Square::at(map.junction(map.segment(beyond).tail)), Square::at(place));

  cluster.drivers.sending = false;
  cluster.world.run_for(8min);
  set_vendor(cluster, street);
  cluster.world.run_for(30s);
  EXPECT_LT(cluster.speed(beyond).kmh(), 28);
  cluster.world.run_for(2min);
  EXPECT_NEAR(cluster.speed(street).kmh(), 12, 0.5);
  EXPECT_NEAR(cluster.speed(beyond).kmh(), SimulatedCluster::kFreeFlowKmh, 0.5);
  const auto is_old = [&] {
    const auto oldest = cluster.newest()->places.oldest_of({&place, 1});
    return oldest.unknown || oldest.as_of < cluster.query->now() - 5min;
  };
  EXPECT_FALSE(is_old());

  cluster.place_both_maps(true);
  snapshot::pb::OrderMapRequest order;
  order.set_stage(SimulatedCluster::next_map().id());
  value_or_fail(cluster.call(*cluster.ingest[0], snapshot::kOrderMap, order));
  cluster.world.run_for(10s);
  order.set_switch_to(SimulatedCluster::next_map().id());
  value_or_fail(cluster.call(*cluster.ingest[0], snapshot::kOrderMap, order));
  EXPECT_FALSE(cluster.world.run_until(is_old, 1min));
  EXPECT_EQ(cluster.newest()->manifest.map(), order.switch_to());
}

TEST(VendorAgesInACluster, OutlastTheSealsThatOnlyChangeOverrides) {
  SimulatedCluster cluster{1};
  cluster.assign({cluster.traffic[0]});
  cluster.world.run_for(30s);
  const map::Map& map = SimulatedCluster::map();
  const RoadId road = map.segment(SimulatedCluster::street(3)).road;
  const RegionId region = map.region_of(SimulatedCluster::street(3));
  const auto is_dated = [&] { return !cluster.newest()->seal(region).vendors().empty(); };
  set_vendor(cluster, SimulatedCluster::street(3));
  ASSERT_TRUE(cluster.world.run_until(is_dated, 20s));
  for (auto& [machine, jobs] : cluster.jobs) jobs.delay = 4s;
  v1::SetOverrideRequest slow;
  slow.set_name("slow");
  slow.set_duration_s(3600);
  slow.mutable_roads()->add_ways(map.road(road).osm_way);
  for (int kmh = 5; kmh < 10; ++kmh) {
    slow.set_speed_kmh(kmh);
    value_or_fail(cluster.call(*cluster.ingest[0], client::kSetOverride, slow));
    EXPECT_FALSE(cluster.world.run_until([&] { return !is_dated(); }, 12s));
  }
}

}  // namespace
}  // namespace kestrel::ingest
