// Ages against the truth, over random fleets, losses, vendors, profiles, restarts and kinds of call.
#include <random>

#include "client/methods.h"
#include "ingest/every_call.h"
#include "ingest/fed_towns.h"
#include "ingest/simulated_cluster.h"

namespace kestrel::ingest {
namespace {

class AgesOnSeeds : public FedTowns, public testing::WithParamInterface<uint64_t> {};

// A random fleet is heard whole, then loses at least 85%, and comes back. Owners, maps and vendors come and go.
TEST_P(AgesOnSeeds, AreThoseOfTheFeedOrOfTheVendorWhoseSpeedsAreUsed) {
  std::mt19937 random(GetParam());
  const auto pick = [&](std::initializer_list<int> values) { return values.begin()[random() % values.size()]; };
  const Fleet whole{.cars = pick({60, 120, 300}),
                    .sends_every_s = pick({1, 5, 20}),
                    .trip_s = pick({0, 120, 600}),
                    .waits_s = pick({0, 180, 360})};
  const auto disturb = [&](bool may_lose_times) {
    const int event = pick({0, 0, 0, 1, 2, 3});
    if (event == 1 || event == 2) take_over(event == 2 && may_lose_times);
    if (event == 3) switch_maps();
  };
  fleets_ = {{'A', {20}}, {'E', whole}};
  run_for(5min);
  for (int minute = 0; minute < 6; ++minute) {
    disturb(false);
    EXPECT_LT(ages_during(1min, 'E').second, 45) << minute;
  }
  fleets_['E'].cars = whole.cars * pick({0, 5, 15}) / 100;
  for (int minute = 1; minute <= 25; ++minute) {
    disturb(true);
    vendors_.clear();
    if (const int age_s = pick({0, 0, 60, 3600}); age_s != 0) vendors_ = {{"FE", 120, 1s * age_s}};
    run_for(1min);
    const bool is_vendors = !vendors_.empty() && vendors_[0].age < 10min;
    EXPECT_TRUE(is_vendors || kmh("FE") < 45) << minute;
    if (is_vendors && minute > 10) {
      EXPECT_EQ(age_s('E'), 60) << minute;
      EXPECT_GT(kmh("FE"), 80) << minute;
    } else if (!is_vendors) {
      EXPECT_GE(std::min(age_s('E'), age_by_way_of_s('A', town_.place('E'))), 60 * minute - 15) << minute;
    }
  }
  vendors_.clear();
  fleets_['E'] = whole;
  run_for(2min);
  EXPECT_LT(age_s('E'), 45);
}

INSTANTIATE_TEST_SUITE_P(, AgesOnSeeds, testing::ValuesIn(simulation::seeds(30)), testing::PrintToStringParamName());
// In these, five of the nine cars that are left are briefly under way at once.
INSTANTIATE_TEST_SUITE_P(WithAPeak, AgesOnSeeds, testing::Values(34, 72, 94, 99, 194),
                         testing::PrintToStringParamName());

class OnSeeds : public testing::WithParamInterface<uint64_t> {
 protected:
  int pick(std::initializer_list<int> values) { return values.begin()[random_() % values.size()]; }

 private:
  std::mt19937 random_{static_cast<uint32_t>(GetParam())};
};

// The truth lies between two ages. One that is too old, or may be unknown, is infinite.
void expect_ages(const Citations& citations, double least_s, double most_s) {
  for (const auto& [kind, cited] : citations) {
    SCOPED_TRACE(kind + ": " + cited.ShortDebugString());
    if (cited.degraded()) {
      EXPECT_GT(most_s, 600);
    } else {
      EXPECT_GE(cited.age_ms(), least_s * 1000);
      EXPECT_LE(cited.age_ms(), std::min(most_s, 600.0) * 1000);
    }
  }
}

class TripsOnSeeds : public FedTowns, public OnSeeds {
 protected:
  Citations from_a_to_e() {
    auto sealed = std::make_shared<snapshot::Snapshot>();
    sealed->manifest.set_id(1);
    *sealed->manifest.add_seals() = seal_;
    sealed->freshness.add({node_.now(), node_.now() - 1ms * (seal_.made_unix_ms() - seal_.fixes_stamp_ms())});
    sealed->index_places();
    return cite_every_call(node_, town_.map(), sealed, Profile::kCar, town_.place('A'), town_.place('E'));
  }

 private:
  simulation::World world_{1};
  simulation::Machine& node_ = world_.add_machine("http://query:1", [](auto&) { return std::make_shared<int>(); });
};

// Both ends stay fresh. The town between them loses most of a feed that may be under a minute old, or gets it late.
TEST_P(TripsOnSeeds, AreAsOldAsTheTownThatTheyCross) {
  const Fleet whole{.cars = pick({60, 120, 300}), .trip_s = pick({0, 600})};
  fleets_ = {{'A', {20}}, {'E', {20}}, {'C', whole}};
  run_for(1s * pick({45, 55, 120, 600}));
  expect_ages(from_a_to_e(), 0, 15);
  if (pick({0, 0, 1}) == 1) {
    fleets_['C'].late_s = 1500;
  } else {
    fleets_['C'].cars = whole.cars * pick({0, 5, 15}) / 100;
  }
  bool may_be_unknown = false;
  for (int minute = 1; minute <= 18; ++minute) {
    SCOPED_TRACE(minute);
    const int event = pick({0, 0, 0, 0, 1, 1, 2, 3, 3});
    if (event == 1 || event == 2) take_over(event == 2);
    if (event == 3) switch_maps();
    may_be_unknown |= event == 2;
    const int vendor_s = minute > 10 ? pick({60, 300, 3600}) : 3600;
    vendors_ = {{"BC", 30, 1s * vendor_s}, {"CD", 30, 1s * vendor_s}};
    run_for(1min);
    if (vendor_s < 600) {
      expect_ages(from_a_to_e(), vendor_s, vendor_s + 1);
    } else {
      expect_ages(from_a_to_e(), 60 * minute - 15, may_be_unknown ? INFINITY : 60.0 * minute + 15);
    }
  }
  fleets_['C'] = whole;
  vendors_.clear();
  run_for(1min);
  expect_ages(from_a_to_e(), 0, 15);
}

INSTANTIATE_TEST_SUITE_P(, TripsOnSeeds, testing::ValuesIn(simulation::seeds(30)), testing::PrintToStringParamName());

// A whole cluster, whose street has cars and motorbikes.
class ProfilesOnSeeds : public testing::Test, public OnSeeds {
 protected:
  ProfilesOnSeeds() { cluster_.drivers.sending = false; }

  // Each vehicle has a fix every 5 s, and an id for each trip along the street.
  void drive_for(Duration time) {
    for (const Instant end = cluster_.world.now() + time; cluster_.world.now() < end; cluster_.world.run_for(5s)) {
      const int64_t unix_ms = cluster_.query->unix_ms();
      v1::PushProbesRequest batch;
      for (const auto& [profile, count] : heard_) {
        for (int64_t vehicle = 0; vehicle < count; ++vehicle) {
          const int64_t driven_m = unix_ms / 100 + vehicle * 371;
          const Coordinate place = along_street(static_cast<double>(driven_m % kStreetM));
          v1::Probe& probe = *batch.add_probes();
          probe.set_driver(fmt::format("{} {} {}", name_of(profile), vehicle, driven_m / kStreetM));
          probe.set_vehicle(std::string{name_of(profile)});
          probe.set_unix_ms(unix_ms);
          probe.set_lon(place.lon());
          probe.set_lat(place.lat());
        }
      }
      if (batch.probes().empty()) continue;
      cluster_.history.note_sent(cluster_.world.now());
      value_or_fail(cluster_.call(*cluster_.ingest[0], client::kPushProbes, batch));
    }
  }

  // It has the whole street.
  void set_vendor(int age_s) {
    v1::SetOverrideRequest request;
    request.set_name("acme");
    request.set_duration_s(3600);
    for (const SegmentId segment : map_.of(Profile::kCar).segments()) {
      const std::span<const int64_t> nodes = map_.point_nodes(map_.segment(segment).road);
      *request.mutable_vendor()->mutable_speed_file() += fmt::format("{},{},12\n", nodes.front(), nodes.back());
    }
    request.mutable_vendor()->set_measured_unix_ms(cluster_.query->unix_ms() - int64_t{1000} * age_s);
    value_or_fail(cluster_.call(*cluster_.ingest[0], client::kSetOverride, request));
  }

  void restart(std::span<simulation::Machine* const> nodes) {
    for (simulation::Machine* node : nodes) node->kill();
    for (simulation::Machine* node : nodes) node->start();
    cluster_.world.run_for(20s);
  }

  Citations along_the_street(Profile profile) {
    return cite_every_call(*cluster_.query, map_, cluster_.newest(), profile, along_street(100), along_street(2900));
  }

  const SimulatedCluster::AllProfiles all_profiles_;
  const map::Map& map_ = SimulatedCluster::map();
  SimulatedCluster cluster_{GetParam()};
  std::map<Profile, int> heard_;

 private:
  static constexpr int64_t kStreetM = 3000;

  Coordinate along_street(double metres) const {
    return Plane{map_.junction(map_.segment(first_block_).tail)}.to_coordinate({metres, 0});
  }

  const SegmentId first_block_ = SimulatedCluster::street(0);
};

// Taxis go by the cars, motorbikes by the cars or themselves, and bicycles by nobody.
TEST_P(ProfilesOnSeeds, AreAsOldAsTheFeedOrVendorThatTheyGoBy) {
  using enum Profile;
  const std::map<Profile, int> whole{{kCar, pick({40, 80})}, {kMotorbike, pick({0, 20, 40})}};
  heard_ = whole;
  drive_for(1min * pick({2, 4}));
  for (const Profile profile : kProfiles) expect_ages(along_the_street(profile), 0, 45);

  const bool riders_stay = whole.at(kMotorbike) != 0 && pick({0, 1}) == 1;
  heard_[kCar] = heard_[kCar] * pick({0, 5, 15}) / 100;
  if (!riders_stay) heard_[kMotorbike] = heard_[kMotorbike] * pick({0, 15}) / 100;
  const Instant lost = cluster_.world.now();
  bool may_be_unknown = false;
  for (int minute = 1; minute <= 14; ++minute) {
    const int event = pick({0, 0, 0, 0, 1, 1, 2});
    if (event != 0) restart(event == 1 ? cluster_.traffic : cluster_.ingest);
    may_be_unknown |= event == 2;
    const int vendor_s = minute > 10 ? pick({30, 200, 1800}) : 1800;
    set_vendor(vendor_s);
    drive_for(1min);
    const double lost_s = to_seconds(cluster_.world.now() - lost);
    for (const Profile profile : kProfiles) {
      SCOPED_TRACE(fmt::format("{} in minute {}", name_of(profile), minute));
      if (profile == kBicycle || (profile == kMotorbike && riders_stay)) {
        expect_ages(along_the_street(profile), 0, 45);
      } else if (vendor_s < 600) {
        expect_ages(along_the_street(profile), vendor_s + 59, vendor_s + 90);
      } else {
        expect_ages(along_the_street(profile), lost_s - 15, may_be_unknown ? INFINITY : lost_s + 45);
      }
    }
  }
  heard_ = whole;
  drive_for(1min);
  for (const Profile profile : kProfiles) expect_ages(along_the_street(profile), 0, 45);
}

INSTANTIATE_TEST_SUITE_P(, ProfilesOnSeeds, testing::ValuesIn(simulation::seeds(12)),
                         testing::PrintToStringParamName());

}  // namespace
}  // namespace kestrel::ingest
