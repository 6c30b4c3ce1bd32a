// Whose probes and overrides count for whom. All times are simulated.
#include <gmock/gmock.h>

#include "client/methods.h"
#include "ingest/simulated_cluster.h"
#include "map/geometry.h"
#include "query/reply/citation.h"
#include "snapshot/format.h"
#include "snapshot/methods.h"

namespace kestrel::ingest {
namespace {

using enum Profile;

constexpr double kFreeKmh = SimulatedCluster::kFreeFlowKmh;
constexpr double kJamKmh = 6;

class Profiles : public testing::Test {
 protected:
  const map::Map& map() const { return cluster_.newest_map(); }
  SegmentId street(Profile profile) const { return SimulatedCluster::street(7, map().of(profile)); }
  double kmh(Profile profile) { return cluster_.speed(street(profile)).kmh(); }
  double age_s(Profile profile) const {
    const std::array point{map().junction(map().segment(street(profile)).tail)};
    const auto oldest = cluster_.newest()->places_for(profile).oldest_of(point);
    return oldest.unknown ? INFINITY : to_seconds(cluster_.query->now() - oldest.as_of);
  }
  void run_for(Duration time) { cluster_.world.run_for(time); }
  void set_override(v1::SetOverrideRequest request, const std::vector<std::string>& profiles) {
    if (request.name().empty()) request.set_name("works");
    request.set_duration_s(600);
    if (request.speed_file().empty())
      request.mutable_roads()->add_ways(map().road(map().segment(street(kCar)).road).osm_way);
    request.mutable_profiles()->Add(profiles.begin(), profiles.end());
    value_or_fail(cluster_.call(*cluster_.ingest[0], client::kSetOverride, request));
    run_for(20s);
  }
  void load_file(int kmh, const std::vector<std::string>& profiles) {
    const std::span<const int64_t> nodes = map().point_nodes(map().segment(street(kCar)).road);
    v1::SetOverrideRequest file;
    file.set_name("file");
    file.set_speed_file(fmt::format("{0},{1},{2}\n{1},{0},{2}\n", nodes.front(), nodes.back(), kmh));
    set_override(file, profiles);
  }
  v1::SetOverrideRequest vendors_file(int kmh) const {
    const std::span<const int64_t> nodes = map().point_nodes(map().segment(street(kCar)).road);
    v1::SetOverrideRequest file;
    file.set_name("file");
    file.set_duration_s(600);
    file.mutable_vendor()->set_speed_file(fmt::format("{0},{1},{2}\n{1},{0},{2}\n", nodes.front(), nodes.back(), kmh));
    return file;
  }
  // Whether taxis or motorbikes are ever over 1 km/h from the cars, while the change takes effect.
  bool parts_profiles(const v1::SetOverrideRequest& change) {
    value_or_fail(cluster_.call(*cluster_.ingest[0], client::kSetOverride, change));
    const auto differs = [this](Profile profile) { return std::abs(kmh(profile) - kmh(kCar)) > 1; };
    return cluster_.world.run_until([&] { return differs(kTaxi) || differs(kMotorbike); }, 20s);
  }
  void ignore_live(const std::vector<std::string>& profiles) {
    v1::SetOverrideRequest ignore;
    ignore.set_ignore_live(true);
    set_override(ignore, profiles);
  }
  void start_jam() {
    run_for(30s);
    cluster_.drivers.kmh = kJamKmh;
    run_for(120s);
  }
  std::vector<double> all_kmh() { return {kmh(kCar), kmh(kTaxi), kmh(kMotorbike), kmh(kBicycle)}; }

  const SimulatedCluster::AllProfiles all_profiles_;
  SimulatedCluster cluster_{1};
};

TEST_F(Profiles, TaxisAndMotorbikesHaveTheJamAndTheAgeOfTheCars) {
  run_for(30s);
  cluster_.drivers.kmh = kJamKmh;
  run_for(120s);
  EXPECT_LT(kmh(kCar), 2 * kJamKmh);
  EXPECT_EQ(kmh(kBicycle), kFreeKmh);
  for (const Profile profile : {kTaxi, kMotorbike}) {
    EXPECT_NEAR(kmh(profile), kmh(kCar), 1);
    EXPECT_LT(age_s(profile), 20);
  }
  cluster_.drivers.sending = false;
  run_for(100s);
  for (const Profile profile : {kTaxi, kMotorbike}) EXPECT_GE(age_s(profile), 100);
}

TEST_F(Profiles, NoneHasFreeFlowBetweenAnOverrideAndTheVendorsFileThatReplacesIt) {
  cluster_.drivers.sending = false;
  run_for(20s);
  load_file(10, {});
  EXPECT_FALSE(parts_profiles(vendors_file(11)));
  EXPECT_THAT(all_kmh(), testing::ElementsAre(11, 11, 11, kFreeKmh));
}

TEST_F(Profiles, NorDoesAnyIfSealsTakeTooLongToWaitForTheCars) {
  cluster_.drivers.sending = false;
  run_for(20s);
  for (auto& [machine, jobs] : cluster_.jobs) jobs.delay = 600ms;
  load_file(10, {});
  EXPECT_FALSE(parts_profiles(vendors_file(11)));
  EXPECT_THAT(all_kmh(), testing::ElementsAre(11, 11, 11, kFreeKmh));
}

TEST_F(Profiles, ANewVendorsFileOutweighsTheCarsProbesForNone) {
  run_for(90s);
  value_or_fail(cluster_.call(*cluster_.ingest[0], client::kSetOverride, vendors_file(5)));
  EXPECT_FALSE(cluster_.world.run_until([&] { return std::ranges::min(all_kmh()) < 15; }, 20s));
}

TEST_F(Profiles, EachSnapshotHasTheSameTrafficForCarsAndTaxis) {
  run_for(30s);
  cluster_.drivers.kmh = kJamKmh;
  std::set<double> seen;
  for (int round = 0; round < 20; ++round) {
    ASSERT_TRUE(cluster_.world.run_until([&, last = cluster_.newest()] { return cluster_.newest() != last; }, 20s));
    seen.insert(kmh(kCar));
    EXPECT_EQ(kmh(kTaxi), kmh(kCar)) << round;
    EXPECT_NEAR(age_s(kTaxi), age_s(kCar), 0.5) << round;
  }
  EXPECT_GT(seen.size(), 3);
}

TEST_F(Profiles, AnAnswerIsAsOldAsTheCarsSpeedsThatItBorrows) {
  cluster_.drivers.vehicle = "taxi";
  cluster_.riders = {.vehicle = "motorbike"};
  cluster_.assign(cluster_.traffic);
  run_for(60s);
  // This holds up the regions with odd numbers, and among them one of the cars'.
  cluster_.traffic[1]->pause();
  const snapshot::SnapshotPtr before = cluster_.newest();
  const Instant paused = cluster_.query->now();
  for (const Profile profile : {kTaxi, kMotorbike}) {
    const std::array region{RegionId{(map().regions_of(profile).first.value + 1) / 2 * 2}};
    const auto is_sealed = [&] { return cluster_.newest()->freshness[region[0]].complete_as_of > paused; };
    ASSERT_TRUE(cluster_.world.run_until(is_sealed, 20s));
    const Instant now = cluster_.query->now();
    const int64_t lent_ms = to_ms(now - before->freshness[RegionId{1}].complete_as_of.value());
    const std::array point{map().junction(map().segment(street(profile)).tail)};
    v1::Snapshot cited;
    query::cite(*cluster_.newest(), {region, point, {}, true, profile}, now, lent_ms * 1ms - 100ms, cited);
    EXPECT_NEAR(cited.age_ms(), lent_ms + 450, 500);
    EXPECT_TRUE(cited.degraded());
  }
}

TEST_F(Profiles, ATownWithOnlyMotorbikesIsFreshAndShowsTheirJam) {
  cluster_.drivers.vehicle = "motorbike";
  run_for(30s);
  EXPECT_LT(age_s(kMotorbike), 15);
  cluster_.drivers.kmh = kJamKmh;
  run_for(120s);
  EXPECT_LT(kmh(kMotorbike), 2 * kJamKmh);
  EXPECT_EQ(kmh(kCar), kFreeKmh);
  EXPECT_EQ(age_s(kCar), INFINITY);
  EXPECT_EQ(age_s(kTaxi), INFINITY);
}

TEST_F(Profiles, MotorbikesPassAQueueOnlyWhileTheyAreSeenTo) {
  cluster_.riders = {.kmh = 25, .vehicle = "motorbike"};
  run_for(30s);
  cluster_.drivers.kmh = kJamKmh;
  run_for(150s);
  EXPECT_LT(kmh(kCar), 2 * kJamKmh);
  EXPECT_NEAR(kmh(kMotorbike), 25, 2);
  cluster_.riders.sending = false;
  run_for(90s);
  EXPECT_NEAR(kmh(kMotorbike), kmh(kCar), 1);
}

TEST_F(Profiles, FreshMotorbikesDoNotKeepTheJamOfCarsWhoseFeedHasDied) {
  run_for(30s);
  cluster_.drivers.kmh = kJamKmh;
  run_for(120s);
  cluster_.drivers = {.vehicle = "motorbike"};
  run_for(11min);
  EXPECT_GT(age_s(kCar), 600);
  EXPECT_LT(age_s(kMotorbike), 15);
  EXPECT_NEAR(kmh(kMotorbike), kFreeKmh, 2);
}

TEST_F(Profiles, BicyclesLearnASlowAverageAndMoveNobodyElse) {
  cluster_.drivers = {.kmh = 24, .vehicle = "bicycle"};
  run_for(15min);
  EXPECT_NEAR(kmh(kBicycle), 24, 1);
  cluster_.drivers.kmh = kJamKmh;
  run_for(2min);
  EXPECT_THAT(all_kmh(), testing::ElementsAre(kFreeKmh, kFreeKmh, kFreeKmh, testing::Gt(18)));
}

TEST_F(Profiles, BicyclesCountThoughTheirFixesAreFortyMinutesLate) {
  cluster_.drivers = {.kmh = 24, .lateness = 40min, .vehicle = "bicycle"};
  run_for(15min);
  EXPECT_NEAR(kmh(kBicycle), 24, 1);
}

TEST_F(Profiles, EachKeepsItsOwnSpeedThroughAChangeOfOwnerAndOfMap) {
  cluster_.drivers.kmh = 15;
  cluster_.riders = {.kmh = 28, .vehicle = "motorbike"};
  cluster_.assign({cluster_.traffic[0]});
  run_for(3min);
  const auto watch_for = [&](Duration time) {
    for (; time > 0s && !HasFailure(); time -= 1s) {
      run_for(1s);
      EXPECT_THAT(all_kmh(), testing::Pointwise(testing::DoubleNear(2.5), {15.0, 15.0, 28.0, kFreeKmh}));
      for (const Profile profile : {kCar, kTaxi, kMotorbike}) EXPECT_LT(age_s(profile), 40);
    }
  };
  cluster_.assign({cluster_.traffic[1]});
  watch_for(30s);

  snapshot::pb::OrderMapRequest order;
  order.set_stage(SimulatedCluster::next_map().id());
  value_or_fail(cluster_.call(*cluster_.ingest[0], snapshot::kOrderMap, order));
  watch_for(10s);
  order.set_switch_to(SimulatedCluster::next_map().id());
  value_or_fail(cluster_.call(*cluster_.ingest[0], snapshot::kOrderMap, order));
  cluster_.place_both_maps(true);
  watch_for(60s);
  EXPECT_EQ(map().id(), SimulatedCluster::next_map().id());
}

// The owner and the store are away for so long that the probes since the last checkpoint are gone.
class ProfilesAfterAnOutage : public Profiles {
 protected:
  const snapshot::pb::Seal& seal() const { return cluster_.newest()->seal(map().region_of(street(kMotorbike))); }
  int64_t checked_at() const { return snapshot::checkpoint_of(seal()).made_stamp_ms(); }

  // So the last seal has that speed, and its checkpoint lacks it.
  void drive_just_before_outage(double speed_kmh) {
    cluster_.assign({cluster_.traffic[0]});
    cluster_.drivers.sending = false;
    run_for(60s);
    ASSERT_TRUE(cluster_.world.run_until([&, before = checked_at()] { return checked_at() > before; }, 1min));
    const int64_t checked = checked_at();
    cluster_.drivers.sending = true;
    cluster_.drivers.kmh = speed_kmh;
    run_for(27s);
    cluster_.drivers.sending = false;
    ASSERT_EQ(checked_at(), checked);
    sealed_kmh_ = kmh(kMotorbike);

    for (simulation::Machine* node : {cluster_.traffic[0], cluster_.ingest[1], cluster_.ingest[2]}) node->kill();
    for (simulation::Machine* node : cluster_.ingest) {
      if (node != cluster_.ingest[0]) node->start();
      run_for(150s);
      node->kill();
    }
    for (simulation::Machine* node : cluster_.ingest) node->start();
    cluster_.traffic[0]->start();
    const auto has_sealed = [&, before = seal().made_unix_ms()] { return seal().made_unix_ms() > before; };
    ASSERT_TRUE(cluster_.world.run_until(has_sealed, 1min));
  }

  double sealed_kmh_ = 0;
};

TEST_F(ProfilesAfterAnOutage, ABorrowedJamEndsWithThatOfTheCars) {
  ASSERT_NO_FATAL_FAILURE(drive_just_before_outage(kJamKmh));
  ASSERT_LT(kmh(kMotorbike), 2 * kJamKmh);
  cluster_.drivers = {};
  run_for(60s);
  ASSERT_GT(kmh(kCar), 30);
  for (const Profile profile : {kTaxi, kMotorbike}) EXPECT_NEAR(kmh(profile), kmh(kCar), 2);
}

TEST_F(ProfilesAfterAnOutage, ABorrowedSpeedHidesNoNewJamOfTheCars) {
  ASSERT_NO_FATAL_FAILURE(drive_just_before_outage(25));
  ASSERT_LT(sealed_kmh_, kFreeKmh);
  cluster_.drivers = {.kmh = kJamKmh};
  run_for(50s);
  ASSERT_LT(kmh(kCar), 2 * kJamKmh);
  for (const Profile profile : {kTaxi, kMotorbike}) EXPECT_LT(kmh(profile), 2 * kJamKmh);
}

TEST_F(ProfilesAfterAnOutage, AJamOfMotorbikesAloneIsKept) {
  cluster_.drivers.vehicle = "motorbike";
  ASSERT_NO_FATAL_FAILURE(drive_just_before_outage(kJamKmh));
  ASSERT_LT(sealed_kmh_, 2 * kJamKmh);
  run_for(30s);
  EXPECT_LT(kmh(kMotorbike), 2 * kJamKmh);
}

TEST_F(Profiles, BorrowedPlacesHaveNoAgeAfterARestartWithTheClocksSetBack) {
  run_for(30s);
  cluster_.drivers.sending = false;
  std::vector<simulation::Machine*> machines = cluster_.ingest;
  machines.insert(machines.end(), {cluster_.traffic[0], cluster_.traffic[1], cluster_.query});
  for (simulation::Machine* machine : machines) machine->cut_power();
  run_for(11min);
  for (simulation::Machine* machine : machines) {
    machine->step_calendar(-11min);
    machine->start();
  }
  for (int second = 0; second < 60; ++second, run_for(1s))
    EXPECT_TRUE(!cluster_.newest() || age_s(kTaxi) > 660) << second;
  // Or the drivers' fixes would be refused, as 11 minutes ahead.
  for (simulation::Machine* machine : machines) machine->step_calendar(11min);
  cluster_.drivers.sending = true;
  run_for(30s);
  EXPECT_LT(age_s(kTaxi), 20);
}

TEST_F(Profiles, AClosureStopsAllUnlessItSaysWhom) {
  cluster_.drivers.sending = false;
  run_for(20s);
  v1::SetOverrideRequest closure;
  closure.set_close(true);
  set_override(closure, {});
  EXPECT_THAT(all_kmh(), testing::Each(0));
  set_override(closure, {"car", "bicycle"});
  EXPECT_THAT(all_kmh(), testing::ElementsAre(0, kFreeKmh, kFreeKmh, 0));
}

TEST_F(Profiles, ASpeedFileReachesMotorbikesInATownWithoutCars) {
  cluster_.drivers.vehicle = "motorbike";
  run_for(30s);
  const SegmentId westbound = map::opposite_of(map(), street(kMotorbike));
  const std::span<const int64_t> nodes = map().point_nodes(map().segment(westbound).road);
  v1::SetOverrideRequest file;
  file.set_speed_file(fmt::format("{0},{1},12\n{1},{0},12\n", nodes.front(), nodes.back()));
  set_override(file, {});
  EXPECT_EQ(cluster_.speed(westbound).kmh(), 12);
}

TEST_F(Profiles, ASetSpeedSparesBicyclesAndIsNotBorrowed) {
  cluster_.drivers.sending = false;
  run_for(20s);
  v1::SetOverrideRequest speed;
  speed.set_speed_kmh(50);
  set_override(speed, {});
  EXPECT_THAT(all_kmh(), testing::ElementsAre(50, 50, 50, kFreeKmh));
  set_override(speed, {"car"});
  EXPECT_THAT(all_kmh(), testing::ElementsAre(50, kFreeKmh, kFreeKmh, kFreeKmh));
}

TEST_F(Profiles, ASpeedFileChangesExactlyTheProfilesThatItNames) {
  cluster_.drivers.sending = false;
  run_for(20s);
  load_file(12, {"car"});
  EXPECT_THAT(all_kmh(), testing::ElementsAre(12, kFreeKmh, kFreeKmh, kFreeKmh));
  load_file(12, {"car", "taxi"});
  EXPECT_THAT(all_kmh(), testing::ElementsAre(12, 12, kFreeKmh, kFreeKmh));
  load_file(12, {});
  ignore_live({});
  EXPECT_THAT(all_kmh(), testing::ElementsAre(12, 12, 12, kFreeKmh));
  load_file(0, {});
  EXPECT_THAT(all_kmh(), testing::Each(0));
}

TEST_F(Profiles, AnOverrideForCarsLeavesTheirJamToTheOthers) {
  const auto jammed = testing::AllOf(testing::Gt(0), testing::Lt(2 * kJamKmh));
  start_jam();
  ignore_live({"car"});
  EXPECT_THAT(all_kmh(), testing::ElementsAre(kFreeKmh, jammed, jammed, kFreeKmh));
}

TEST_F(Profiles, ABorrowedJamPrevailsOverASpeedFile) {
  start_jam();
  load_file(28, {"taxi", "motorbike"});
  for (const Profile profile : {kCar, kTaxi, kMotorbike}) EXPECT_LT(kmh(profile), 2 * kJamKmh) << name_of(profile);
}

TEST_F(Profiles, ALastingJamPrevailsOverASpeedFile) {
  start_jam();
  run_for(20s);
  EXPECT_LT(kmh(kCar), 2 * kJamKmh);
  load_file(28, {});
  for (int minute = 0; minute < 5; ++minute, run_for(1min)) {
    for (const Profile profile : {kCar, kTaxi, kMotorbike}) EXPECT_LT(kmh(profile), 2 * kJamKmh) << name_of(profile);
  }
}

}  // namespace
}  // namespace kestrel::ingest
