#include <gmock/gmock.h>

#include "history/weeks.h"
#include "snapshot/format.h"
#include "snapshot/week/week_damage.h"
#include "support/maps.h"
#include "support/network_builder.h"

namespace kestrel::history {
namespace {

namespace pb = snapshot::pb;
using enum Profile;

constexpr Slot kMonday = 1'799'020'800'000 / kSlotMs;

map::Map one_street() {
  map::RoadNetwork network;
  for (const Profile profile : {kCar, kTaxi, kMotorbike}) {
    test::NetworkBuilder roads;
    const JunctionId west = roads.add_junction(Coordinate::from_degrees(10, 45));
    roads.add_road(west, roads.add_junction(Coordinate::from_degrees(10.02, 45)));
    network.append(profile, std::move(roads).finish());
  }
  return test::make_map(std::move(network));
}

class BorrowedWeek : public testing::Test {
 protected:
  BorrowedWeek() {
    manifest_.set_version(snapshot::kManifestVersion);
    for (size_t region = 0; region < map_.regions().size(); ++region) manifest_.add_seals();
  }

  // As a new owner would. A pace of 0 stands for no probes.
  void seal(Profile profile, float pace = 0, const pb::SealRequest& asked = {}) {
    const RegionId region(static_cast<int>(profile));
    pb::Seal& seal = *manifest_.mutable_seals(static_cast<int>(profile));
    seal.set_made_unix_ms((now_ + 1) * kSlotMs);
    const traffic::BorrowedSpeeds twins{map_, region};
    ingest::WeekKeeper keeper{map_, region, [&] { return twins.twins(); }, &maps_};
    std::vector<Lesson> lessons;
    if (pace > 0) lessons.push_back({{now_}, {{0, {pace}, 5, is_first_lone_}, {1, {pace}, 5}}});
    for (int round = 0; round < 2; ++round) {
      pb::SealRequest request = asked;
      request.set_level(level_);
      *request.mutable_previous() = seal;
      if (profile != kCar) *request.add_lenders()->mutable_seal() = manifest_.seals(0);
      *seal.mutable_week() = seal_week(keeper, request, std::exchange(lessons, {}), seal.made_unix_ms(), store_).week;
    }
  }

  void live(int slots, float cars_pace, float motorbikes_pace = 0) {
    for (; slots > 0; --slots, ++now_) {
      seal(kMotorbike, motorbikes_pace);
      seal(kCar, cars_pace);
      for (const Profile profile : {kTaxi, kMotorbike}) seal(profile);
    }
  }

  void import_week(Profile profile, float pace) {
    Files week;
    for (Slot slot = 0; slot < Slot{7} * kSlotsInDay; ++slot)
      week.learn(map_, RegionId(static_cast<int>(profile)), {{slot, {1}}, {{0, {pace}, 5}, {1, {pace}, 5}}});
    pb::SealRequest request;
    *request.add_offered_weeks() = week.offer(store_);
    seal(profile, 0, request);
  }

  double pace_tomorrow(Profile profile) const {
    const RegionId region(static_cast<int>(profile));
    const pb::Seal& seal = manifest_.seals(static_cast<int>(profile));
    const bool is_in_use = snapshot::is_in_use(seal.week(), seal.made_unix_ms());
    const double pace = is_in_use ? usual_in(map_, region, seal.week(), now_ + kSlotsInDay, store_)[0].pace : 1;
    // Answers have the same, rounded to half a km/h.
    const snapshot::RegionSpeeds speeds = value_or_fail(
        snapshot::forecast(map_, manifest_, region, (now_ + kSlotsInDay) * kSlotMs, {}, snapshot::source_of(store_)));
    EXPECT_NEAR(speeds.speeds[0].kmh(), map_.segment(map_.region(region).segments.first).free_flow.kmh() / pace, 0.251);
    return pace;
  }

  map::Map map_ = one_street();
  map::Library maps_{map_};
  pb::Manifest manifest_;
  snapshot::Blobs store_;
  Slot now_ = kMonday;
  FeatureLevel level_ = 3;
  // Whether one driver makes all the passages of the first segment.
  uint32_t is_first_lone_ = 0;
};

TEST_F(BorrowedWeek, TaxisAndMotorbikesWithoutProbesFollowTheCarsWeekOnceThatIsInUse) {
  live(10, 2);
  EXPECT_EQ(pace_tomorrow(kTaxi), 1);
  for (const float pace : {2.F, 4.F}) {
    live(kSlotsInDay, pace);
    EXPECT_GT(pace_tomorrow(kCar), 1.9);
    for (const Profile profile : {kTaxi, kMotorbike}) EXPECT_EQ(pace_tomorrow(profile), pace_tomorrow(kCar));
  }
}

TEST_F(BorrowedWeek, MotorbikesThatAreAsManyAsTheCarsKeepTheirOwnWeek) {
  live(2 * kSlotsInDay, 3, 1.5);
  EXPECT_NEAR(pace_tomorrow(kMotorbike), 1.5, 0.05);
}

TEST_F(BorrowedWeek, AnImportAfterTheLoanIsMixedAsOneBeforeIt) {
  import_week(kCar, 3);
  for (const Profile profile : {kTaxi, kMotorbike}) {
    seal(profile);
    import_week(profile, 1.5);
  }
  EXPECT_NEAR(pace_tomorrow(kMotorbike), 1.5, 0.05);
  EXPECT_EQ(pace_tomorrow(kTaxi), pace_tomorrow(kCar));
}

TEST_F(BorrowedWeek, LiveMotorbikesOutweighCarsWhoseWeekNoLongerChanges) {
  import_week(kCar, 3);
  live(7 * kSlotsInDay, 0, 1.5);
  EXPECT_NEAR(pace_tomorrow(kMotorbike), 1.5, 0.05);
}

TEST_F(BorrowedWeek, ARollBackKeepsNothingOfTheOtherMapsLoan) {
  import_week(kCar, 3);
  seal(kMotorbike);
  const pb::Manifest before = manifest_;
  live(7 * kSlotsInDay, 6);
  pb::SealRequest request;
  request.mutable_inheritance()->set_map(map_.id());
  pb::Inheritance::Source& source = *request.mutable_inheritance()->add_sources();
  source.set_region(2);
  *source.mutable_week() = manifest_.seals(2).week();
  *request.mutable_former_week() = before.seals(2).week();
  manifest_ = before;
  seal(kMotorbike, 0, request);
  EXPECT_EQ(pace_tomorrow(kMotorbike), pace_tomorrow(kCar));
}

TEST_F(BorrowedWeek, AFewMotorbikesLeanOnTheCars) {
  live(1, 3, 1.5);
  live(2 * kSlotsInDay + 20, 3);
  EXPECT_NEAR(pace_tomorrow(kMotorbike), 3, 0.15);
}

TEST_F(BorrowedWeek, MotorbikesThatRodeOnceStillFollowTheCarsWeeksLater) {
  live(1, 2, 2);
  live(7 * kSlotsInDay, 2);
  EXPECT_NEAR(pace_tomorrow(kMotorbike), 2, 0.1);
  live(14 * kSlotsInDay, 4);
  EXPECT_GT(pace_tomorrow(kCar), 3);
  EXPECT_NEAR(pace_tomorrow(kMotorbike) / pace_tomorrow(kCar), 1, 0.05);
}

TEST_F(BorrowedWeek, AVendorsRowsAreNoProbesOfMotorbikes) {
  Files vendors{{{kVendorsSlot, {1}}}};
  for (int hour = 0; hour < kSlotsInWeek; ++hour) vendors.drive(map_, RegionId{2}, {0, {1}, 1}, Hour::numbered(hour));
  pb::SealRequest request;
  *request.add_offered_weeks() = vendors.offer(store_);
  seal(kMotorbike, 0, request);
  live(3 * kSlotsInDay, 2);
  live(3 * kSlotsInDay, 4);
  EXPECT_EQ(pace_tomorrow(kMotorbike), pace_tomorrow(kCar));
}

TEST_F(BorrowedWeek, ItIsDamagedOnlyWhileTheCarsIs) {
  live(2 * kSlotsInDay, 2);
  const auto taxis_are_damaged_after_loss_in = [&](int region) {
    pb::Week& week = *manifest_.mutable_seals(region)->mutable_week();
    snapshot::cut_out(std::array{week.tables(0).roads(0)}, week);
    seal(kTaxi);
    return snapshot::is_damaged(manifest_.seals(1).week());
  };
  EXPECT_FALSE(taxis_are_damaged_after_loss_in(1));
  EXPECT_EQ(pace_tomorrow(kTaxi), pace_tomorrow(kCar));
  EXPECT_TRUE(taxis_are_damaged_after_loss_in(0));
}

TEST_F(BorrowedWeek, TheCarsRemainsGoWithTheMarkThoughOnlyTheCarsWereReset) {
  live(2 * kSlotsInDay, 3);
  pb::Week& cars = *manifest_.mutable_seals(0)->mutable_week();
  snapshot::cut_out(std::array{cars.tables(0).sources()}, cars);
  live(1, 0);
  cars.Clear();
  Files of_other_road;
  for (Slot slot = 0; slot < Slot{7} * kSlotsInDay; ++slot)
    of_other_road.learn(map_, RegionId{0}, {{slot, {1}}, {{1, {1}, 5}}});
  pb::SealRequest request;
  *request.add_offered_weeks() = of_other_road.offer(store_);
  seal(kCar, 0, request);
  for (const Profile profile : {kTaxi, kMotorbike}) {
    const pb::Seal& own = manifest_.seals(static_cast<int>(profile));
    ASSERT_TRUE(snapshot::is_damaged(own.week()));
    seal(profile);
    EXPECT_FALSE(snapshot::is_damaged(own.week()));
    EXPECT_NEAR(pace_tomorrow(profile), pace_tomorrow(kCar), 0.05);
  }
}

TEST_F(BorrowedWeek, NoTableIsWrittenWhileANodeOfTheLastReleaseMayReadIt) {
  level_ = 2;
  live(2 * kSlotsInDay, 2, 2);
  for (const pb::Seal& seal : manifest_.seals()) EXPECT_THAT(snapshot::blobs_of(seal.week()), testing::IsEmpty());
}

// The admin token reads every blob of a week.
TEST_F(BorrowedWeek, NeitherATableNorALoanNorTheFitHasTheHoursOfALoneCar) {
  is_first_lone_ = 1;
  for (int day = 0; day < 8; ++day) {
    live(6, 3, 2);
    live(kSlotsInDay - 6, 0);
  }
  for (const RegionId region : map_.regions()) {
    const pb::Week& week = manifest_.seals(static_cast<int>(region.value)).week();
    ASSERT_GT(week.tables_size(), 0);
    for (const pb::WeekTable& table : week.tables()) {
      const Table sums = value_or_fail(snapshot::load_sums(map_, region, table, snapshot::source_of(store_)));
      ASSERT_EQ(sums.roads.front().road, 0);
      for (const RoadSum& sum : sums.roads) EXPECT_EQ(sum.hour == RoadSum::kAnyHour, sum.road == 0);
    }
    const UsualWeek fit = value_or_fail(snapshot::load_usual(map_, region, week.fit(), snapshot::source_of(store_)));
    const auto has_own_rhythm = [&](size_t road) {
      return fit.rhythms[fit.roads[road].rhythm].flow != fit.roads[road].rhythm;
    };
    EXPECT_FALSE(has_own_rhythm(0));
    EXPECT_TRUE(has_own_rhythm(1));
  }
}

TEST_F(BorrowedWeek, ANewOwnerDoesNotBorrowTheSameWeekAgain) {
  live(kSlotsInDay, 2);
  const uint64_t generation = manifest_.seals(1).week().generation();
  seal(kTaxi);
  EXPECT_EQ(manifest_.seals(1).week().generation(), generation);
}

}  // namespace
}  // namespace kestrel::history
