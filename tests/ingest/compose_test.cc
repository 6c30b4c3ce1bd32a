// What taxis and motorbikes make of the cars' traffic when one side's feed is behind the other's.
#include "ingest/sources/compose.h"

#include <gmock/gmock.h>

#include "ingest/owner/succession.h"
#include "ingest/sources/cars_seals.h"
#include "snapshot/format.h"
#include "snapshot/snapshot.h"
#include "support/maps.h"
#include "support/network_builder.h"

namespace kestrel::ingest {
namespace {

using enum Profile;

constexpr int64_t kNowMs = 1'800'000'000'000;
constexpr uint8_t kJam = traffic::kJamEvidence;
constexpr uint8_t kThreeCars = 48;
constexpr double kFreeKmh = 36;

// What one profile's own probes say of the map's one street.
struct Side {
  double kmh = kFreeKmh;
  uint8_t evidence = 0;
  Duration age = 0s;
  uint32_t usual_drivers = 5;
  bool has_old_jam = false;
  bool is_undated = false;
  std::optional<Duration> vendors_age;
  Duration seals_age = 0s;
  bool has_yielded = false;
  bool needs_no_loan = false;
};

class Borrowing : public testing::Test {
 protected:
  static map::Map one_street() {
    map::RoadNetwork network;
    for (const Profile profile : {kCar, kTaxi, kMotorbike}) {
      test::NetworkBuilder roads;
      const JunctionId west = roads.add_junction(square().centre());
      roads.add_road(west, roads.add_junction(Plane{square().centre()}.to_coordinate({200, 0})));
      network.append(profile, std::move(roads).finish());
    }
    return test::make_map(std::move(network));
  }
  static Square square() { return Square::at(Coordinate::from_degrees(10, 45)); }
  RegionId region_of(Profile profile) const { return map_.regions_of(profile).first; }

  Draft draft_of(Profile profile, Side side) const {
    const size_t size = map_.region(region_of(profile)).segments.size();
    Draft draft;
    draft.estimate = {.speeds = std::vector(size, map::Speed::from_kmh(side.kmh)),
                      .evidence = std::vector(size, side.evidence),
                      .waits = std::vector<map::Wait>(size)};
    draft.seal.set_made_unix_ms(kNowMs - to_ms(side.seals_age));
    draft.seal.set_fixes_stamp_ms(kNowMs - to_ms(side.age));
    const SquareFeed place{.square = square(),
                           .undated = side.is_undated,
                           .usual_drivers = side.usual_drivers,
                           .has_old_jam = side.has_old_jam};
    snapshot::set_places({&place, 1}, draft.seal);
    if (side.has_yielded) draft.seal.add_yielded_square_steps(square().key);
    if (side.needs_no_loan) draft.needs_no_loan = {square()};
    if (side.vendors_age) {
      snapshot::pb::VendorPlaces& vendor = *draft.seal.add_vendors();
      vendor.set_stamp_ms(kNowMs - to_ms(*side.vendors_age));
      vendor.add_square_steps(square().key);
    }
    return draft;
  }

  CarsSeals::Delivery loan_to(CarsSeals& borrower, Side cars) const {
    Sealer sealer{map_, region_of(kCar)};
    sealer.set_level(level_);
    const Sealed sealed = sealer.seal(draft_of(kCar, cars), overrides_, {});
    CarsSeals::Delivery delivery{.overrides = overrides_};
    delivery.lender.set_region(region_of(kCar).value);
    *delivery.lender.mutable_seal() = sealed.seal;
    delivery.lender.set_undated(cars.is_undated);
    for (const store::BlobHash hash : borrower.lacking(delivery.lender))
      delivery.blobs.push_back(
          *std::ranges::find(sealed.new_blobs, hash, [](const std::string& blob) { return hash64(blob); }));
    return delivery;
  }
  Draft borrow(Profile profile, Side own, Side cars) const {
    CarsSeals borrower{map_, region_of(profile)};
    Draft draft = draft_of(profile, own);
    borrower.compose_into(draft, {loan_to(borrower, cars)});
    return draft;
  }
  // The motorbikes' last seal borrowed from `lent`, after a checkpoint in free flow.
  double own_kmh_after_outage(Side lent, Side own = {}) const {
    const RegionId region = region_of(kMotorbike);
    Succession next{.map = map_, .from = map_, .gap = Succession::Gap{}};
    next.request.set_region(region.value);
    next.request.set_unix_ms(kNowMs + to_ms(125s));
    Draft last = borrow(kMotorbike, own, lent);
    last.is_checkpoint = false;
    Sealer sealer{map_, region};
    sealer.set_level(level_);
    for (const Draft& draft : {Tracker{map_, region, 1, snapshot::pb::Seal{}}.draft(kNowMs - to_ms(20s)), last}) {
      const Sealed sealed = sealer.seal(draft, {}, next.request.previous());
      *next.request.mutable_previous() = sealed.seal;
      for (const std::string& blob : sealed.new_blobs) next.blobs[hash64(blob)] = blob;
    }
    Sealer next_sealer{map_, region};
    return next.start(next_sealer)->draft(next.request.unix_ms()).estimate.speeds[0].kmh();
  }
  double kmh(Profile profile, Side own, Side cars) const { return borrow(profile, own, cars).estimate.speeds[0].kmh(); }
  // Of the motorbikes' street, whose own feed is dead, and whose own region has a vendor's file of just now.
  Duration age_beside(Side cars) const { return age(kMotorbike, {.age = cars.age, .vendors_age = 0s}, cars); }
  Duration age(Profile profile, Side own, Side cars) const {
    snapshot::Snapshot one;
    const snapshot::pb::Seal& seal = *one.manifest.add_seals() = borrow(profile, own, cars).seal;
    one.freshness.add({Instant{}, Instant{} - 1ms * (kNowMs - seal.fixes_stamp_ms())});
    one.index_places();
    return Instant{} - one.places.oldest_of(std::array{square().centre()}).as_of;
  }
  void set_for_cars(snapshot::SetSpeed set) {
    set.segment = map_.region(region_of(kCar)).segments.first;
    overrides_ = {std::make_shared<const std::vector<snapshot::SetSpeed>>(
        snapshot::decode_override(snapshot::encode_override({&set, 1})).value())};
  }

  const map::Map map_ = one_street();
  FeatureLevel level_ = kOwnFeatureLevel;
  std::vector<OverrideSpeeds> overrides_;
};

TEST_F(Borrowing, LateCarsCountWhereNobodyElseHasDriven) {
  for (const Profile profile : {kTaxi, kMotorbike}) {
    EXPECT_EQ(kmh(profile, {}, {4, kJam, 90s}), 4);
    EXPECT_EQ(kmh(profile, {}, {20, kThreeCars, 9min}), 20);
    EXPECT_EQ(kmh(profile, {30, kThreeCars}, {4, kJam, 90s}), 30);
  }
}

TEST_F(Borrowing, LateMotorbikesKeepTheirJamsAndTheRoadsThatNoCarHasDriven) {
  EXPECT_EQ(kmh(kMotorbike, {4, kJam, 90s}, {30, kThreeCars}), 4);
  EXPECT_EQ(kmh(kMotorbike, {20, kThreeCars, 90s}, {}), 20);
  EXPECT_EQ(kmh(kMotorbike, {20, kThreeCars, 90s}, {30, kThreeCars}), 30);
}

TEST_F(Borrowing, AJamThatEndsJustBeforeAnOutageDoesNotBecomeTheMotorbikesOwn) {
  EXPECT_NEAR(own_kmh_after_outage({4, kJam}), kFreeKmh, 1);
  const Side one_motorbike{20, kThreeCars / 3};
  EXPECT_NEAR(own_kmh_after_outage({4, kJam}, one_motorbike), kFreeKmh, 1);
}

TEST_F(Borrowing, OnlyTheMotorbikesOwnJamIsTheirsAfterAnOutageAtAnyLevel) {
  for (level_ = 2; level_ <= kOwnFeatureLevel; ++level_) {
    EXPECT_NEAR(own_kmh_after_outage({}, {4, kJam}), 4, 1) << level_;
    EXPECT_NEAR(own_kmh_after_outage({4, kJam}), kFreeKmh, 1) << level_;
  }
}

TEST_F(Borrowing, AStandstillLastsThoughItsVehiclesDateNoPlace) {
  EXPECT_EQ(kmh(kMotorbike, {1, kJam, 20min}, {}), 1);
  EXPECT_EQ(kmh(kMotorbike, {}, {1, kJam, 20min}), 1);
}

TEST_F(Borrowing, AFreshPlaceHasNothingThatIsOverTenMinutesOld) {
  for (const Side dead : {Side{4, kJam, 11min, 50, true}, Side{20, kThreeCars, 11min}}) {
    for (const Draft& draft : {borrow(kMotorbike, {}, dead), borrow(kMotorbike, dead, {})}) {
      EXPECT_EQ(draft.estimate.speeds[0].kmh(), kFreeKmh);
      EXPECT_EQ(draft.seal.fixes_stamp_ms(), kNowMs);
    }
  }
}

TEST_F(Borrowing, CarsOfUnknownAgeKeepTheirSpeedsAndLeaveThePlaceWithoutOne) {
  const Draft lately = borrow(kMotorbike, {}, {.kmh = 20, .evidence = kThreeCars, .age = 10s, .is_undated = true});
  EXPECT_EQ(lately.estimate.speeds[0].kmh(), 20);
  EXPECT_TRUE(snapshot::places_of(lately.seal).at(0).undated);
  const Draft long_ago = borrow(kMotorbike, {}, {.kmh = 20, .evidence = kThreeCars, .age = 11min, .is_undated = true});
  EXPECT_EQ(long_ago.estimate.speeds[0].kmh(), kFreeKmh);
  EXPECT_FALSE(snapshot::places_of(long_ago.seal).at(0).undated);
}

TEST_F(Borrowing, SoDoMotorbikes) {
  const Draft draft = borrow(kMotorbike, {.kmh = 20, .evidence = kThreeCars, .age = 10s, .is_undated = true}, {});
  EXPECT_EQ(draft.estimate.speeds[0].kmh(), 20);
  EXPECT_TRUE(snapshot::places_of(draft.seal).at(0).undated);
}

TEST_F(Borrowing, SpeedsOfUnknownAgeThatAreNotNeededLeaveThePlaceFresh) {
  const Side undated{.kmh = 20, .evidence = kThreeCars, .age = 10s, .is_undated = true};
  for (const Draft& draft :
       {borrow(kTaxi, undated, {}), borrow(kMotorbike, undated, {kFreeKmh, kThreeCars}),
        borrow(kMotorbike, {.kmh = 32, .evidence = kThreeCars, .age = 10s, .is_undated = true}, {})}) {
    EXPECT_EQ(draft.estimate.speeds[0].kmh(), kFreeKmh);
    EXPECT_FALSE(snapshot::places_of(draft.seal).at(0).undated);
    EXPECT_EQ(draft.seal.fixes_stamp_ms(), kNowMs);
  }
}

TEST_F(Borrowing, APlaceIsAsBusyAsItsBusierSide) {
  const Draft draft = borrow(kTaxi, {.age = 56s}, {.age = 60s, .usual_drivers = 90});
  EXPECT_NEAR(snapshot::places_of(draft.seal).at(0).usual_drivers, 90, 9);
}

TEST_F(Borrowing, AVendorsAgeComesNoSoonerThanItsSpeeds) {
  EXPECT_EQ(age_beside({.age = 20min}), 20min);
  EXPECT_EQ(age_beside({.age = 20min, .vendors_age = 5min}), 5min);
  EXPECT_EQ(age_beside({.age = 20min, .vendors_age = 0s}), 0s);
}

TEST_F(Borrowing, TheCarsVendorDatesTaxisThatHaveOnlyTheirOwnLanesOnItsRoads) {
  const Side cars{.age = 20min, .vendors_age = 1min};
  EXPECT_EQ(age(kTaxi, {.age = 20min}, cars), 20min);
  EXPECT_EQ(age(kTaxi, {.age = 20min, .has_yielded = true}, cars), 1min);
}

TEST_F(Borrowing, AVendorOfRoadsForTaxisAloneDatesThemUnlessCarsKeepDeadProbes) {
  const Side own{.age = 20min, .vendors_age = 1min, .needs_no_loan = true};
  EXPECT_EQ(age(kTaxi, own, {.age = 20min}), 20min);
  EXPECT_EQ(age(kTaxi, own, {.age = 20min, .has_yielded = true}), 1min);
}

TEST_F(Borrowing, ARegionHasNotYieldedWhereItBorrowsDeadProbes) {
  const Side yielded{.age = 20min, .has_yielded = true};
  EXPECT_EQ(borrow(kTaxi, yielded, {.age = 20min}).seal.yielded_square_steps_size(), 0);
  EXPECT_EQ(borrow(kTaxi, yielded, yielded).seal.yielded_square_steps_size(), 1);
}

TEST_F(Borrowing, AVendorDoesNotDateTheProbesOfALenderThatHasStopped) {
  EXPECT_EQ(age_beside({.age = 11min, .vendors_age = 3min, .seals_age = 3min}), 11min);
  EXPECT_EQ(age_beside({.age = 13min, .vendors_age = 3min, .seals_age = 3min}), 3min);
}

TEST_F(Borrowing, AVendorDoesNotDateAPlaceWhereAnyLenderKeepsDeadProbes) {
  const auto traffic_of = [&](Profile profile, Side side) {
    const Draft draft = draft_of(profile, side);
    return TrafficOfRegion{region_of(profile),
                           {draft.estimate.speeds, draft.estimate.waits, draft.estimate.evidence},
                           snapshot::SourceDates::of(draft.seal)};
  };
  const Side covered{.age = 20min, .vendors_age = 0s};
  const TrafficOfRegion west = traffic_of(kCar, covered);
  const auto is_dated_beside = [&](Side side) {
    const TrafficOfRegion east = traffic_of(kCar, side);
    const Composed all = compose({map_, region_of(kTaxi)}, traffic_of(kTaxi, covered), {}, std::array{&west, &east});
    return !all.traffic.dates.vendors_squares().empty();
  };
  EXPECT_FALSE(is_dated_beside({.age = 20min}));
  EXPECT_TRUE(is_dated_beside({.age = 20min, .vendors_age = 0s}));
}

TEST_F(Borrowing, AVendorsDateIsNotTakenFromASealOfAnEarlierRun) {
  Side cars{.age = 20min, .vendors_age = 0s};
  ASSERT_EQ(age_beside(cars), 0s);
  cars.is_undated = true;
  const Draft own = borrow(kMotorbike, {.age = 20min, .vendors_age = 0s}, cars);
  EXPECT_FALSE(std::ranges::any_of(own.seal.vendors(), &snapshot::pb::VendorPlaces::square_steps_size));
  EXPECT_EQ(snapshot::SourceDates::of(own.seal).vendors.back().measured, snapshot::SourceDates::kUnknownAge);
}

TEST_F(Borrowing, NoOverrideIsLentButASpeedFileOfTheLastFormat) {
  for (const FeatureLevel level : {2, 3}) {
    level_ = level;
    set_for_cars({.speed = map::Speed::from_kmh(30), .yields_to_jams = true});
    EXPECT_EQ(kmh(kTaxi, {}, {}), kFreeKmh);
    EXPECT_EQ(kmh(kTaxi, {}, {4, kJam}), 4);
    EXPECT_EQ(kmh(kTaxi, {4, kJam}, {4, kJam, 90s}), 4);
    set_for_cars({.speed = map::Speed::from_kmh(30), .yields_to_jams = true, .is_lent = true});
    EXPECT_EQ(kmh(kTaxi, {}, {}), 30);
    EXPECT_EQ(kmh(kTaxi, {}, {4, kJam}), 4);
  }
}

TEST_F(Borrowing, ANewVendorsFileDoesNotOutrankASpeedFileOfTheLastFormat) {
  set_for_cars({.speed = map::Speed::from_kmh(12), .lies_beneath = true});
  const std::vector<OverrideSpeeds> vendors = overrides_;
  set_for_cars({.speed = map::Speed::from_kmh(30), .yields_to_jams = true, .is_lent = true});
  CarsSeals borrower{map_, region_of(kTaxi)};
  Draft draft = draft_of(kTaxi, {12});
  borrower.compose_into(draft, {loan_to(borrower, {})}, vendors);
  EXPECT_EQ(draft.estimate.speeds[0].kmh(), 30);
}

}  // namespace
}  // namespace kestrel::ingest
