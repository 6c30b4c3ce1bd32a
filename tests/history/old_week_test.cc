// What becomes of a week that release 0.10.0 has stored.
#include <gmock/gmock.h>

#include <random>

#include "history/one_owner.h"
#include "snapshot/week/columns.h"
#include "snapshot/week/old_format.h"
#include "snapshot/week/week_damage.h"
#include "support/maps.h"
#include "support/network_builder.h"

namespace kestrel::history::one_owner {
namespace {

// Random numbers in the format of release 0.10.0, which has heard a day live and one file.
class OldWeek : public testing::TestWithParam<int> {
 protected:
  OldWeek() {
    pb::WeekIndex index;
    std::set<uint32_t> patches;
    std::vector<old::RoadMean> roads;
    for (const SegmentId id : map_.segments()) {
      patches.insert(patch_of(map_, map_.segment(id)));
      roads.push_back(
          {below(8000, 4000), static_cast<int16_t>(below(1000) - 200), below(3) == 0 ? uint16_t{0} : below(9000, 1)});
    }
    for (const uint32_t patch : patches) {
      index.add_patches(patch);
      index.add_locales(0);
    }
    for (int source = 0; source <= kSlotsInDay; ++source) {
      index.add_slot_steps(1);
      index.add_mark_counts(source == 0 ? 1 : 0);
    }
    index.add_marks(7);
    const std::string bytes = index.SerializeAsString();
    old_.set_index(put(snapshot::pack_bytes("KWI1", {reinterpret_cast<const uint8_t*>(bytes.data()), bytes.size()})));
    old_.add_roads(put(snapshot::pack_columns<old::RoadMean>("KWR1", roads)));
    for (int part = 0; part < kDayParts; ++part) {
      std::vector<old::HourMean> hours(patches.size() * old::Week::kMeansOfPatchInPart);
      // Nobody has driven in the small hours.
      for (old::HourMean& mean : hours) {
        if (part != 0 && below(3) == 0)
          mean = {static_cast<uint8_t>(below(60, 90)), static_cast<uint8_t>(below(50, 1))};
      }
      old_.add_hours(put(snapshot::pack_columns<old::HourMean>("KWH1", hours)));
    }
    old_.set_half_hours(kSlotsInDay + 1);
    old_.set_generation(9);
    old_.mutable_summary()->set_index(old_.index());
    old_.mutable_summary()->set_files(mix64(mix64(1) + 7));
    old_.mutable_summary()->set_live_half_hours(kSlotsInDay);
  }

  uint16_t below(uint32_t count, uint32_t least = 0) { return least + random_() % count; }
  store::BlobHash put(const std::string& blob) {
    store_[hash64(blob)] = std::make_shared<const std::string>(blob);
    return hash64(blob);
  }

  void expect_old_departures(const map::Map& map, const pb::Week& week, const snapshot::Blobs& store, Slot step = 1) {
    for (Slot slot = kMonday; slot < kMonday + kSlotsInWeek; slot += step) {
      const std::vector<Going> was = usual_in(map_, kRegion, old_, slot, store_);
      const std::vector<Going> is = usual_in(map, kRegion, week, slot, store);
      for (size_t road = 0; road < was.size(); ++road) {
        ASSERT_NEAR(is[road].pace / was[road].pace, 1, 0.005) << slot << ' ' << road;
        ASSERT_NEAR(is[road].wait_s, was[road].wait_s, 0.05) << slot << ' ' << road;
      }
    }
  }

  ingest::WeekKeeper::Update inherit(const map::Map& from, const pb::Week& week, const map::Map& to,
                                     const pb::Week& former, FeatureLevel level, bool is_forced = false) {
    pb::SealRequest request;
    request.set_may_leave_weeks(is_forced);
    request.set_level(level);
    request.mutable_inheritance()->set_map(from.id());
    *request.mutable_inheritance()->add_sources()->mutable_week() = week;
    *request.mutable_former_week() = former;
    const map::Library maps{from};
    ingest::WeekKeeper keeper{to, kRegion, {}, &maps};
    return seal_week(keeper, request, {}, 0, store_);
  }

  static map::Map town(int hours_ahead) {
    map::RoadNetwork network = test::grid_network(5, 4, 700);
    for (size_t at = 0; map::Segment & segment : network.segments) {
      if (at++ / 2 % 3 == 0) segment.road_class = map::RoadClass::kPrimary;
    }
    network.clock_changes.front().offset_s = hours_ahead * 3600;
    return test::make_map(std::move(network));
  }

  std::mt19937_64 random_{static_cast<uint64_t>(GetParam())};
  map::Map map_ = town(0);
  snapshot::Blobs store_;
  pb::Week old_;
};
INSTANTIATE_TEST_SUITE_P(, OldWeek, testing::Range(0, 3));

TEST_P(OldWeek, ItIsLeftAloneUntilTheUpgradeAndThenGivesTheSameDepartures) {
  Owner owner{map_, old_, store_};
  owner.seal({}, nullptr, 2);
  EXPECT_EQ(owner.week.SerializeAsString(), old_.SerializeAsString());
  owner.seal({});
  ASSERT_FALSE(snapshot::is_of_old_release(owner.week));
  EXPECT_TRUE(snapshot::is_in_use(owner.week, 0));
  expect_old_departures(map_, owner.week, owner.store);

  Files known;
  known.learn(map_, kRegion, {{1, {7}}, {{0, {9}, 2}}});
  const uint64_t generation = owner.week.generation();
  owner.seal({}, &known);
  EXPECT_EQ(owner.week.generation(), generation);
}

TEST_P(OldWeek, NewProbesOutweighItOnlyWhereTheyDrive) {
  Owner owner{map_, old_, store_};
  for (Slot slot = 0; slot < 3 * kSlotsInWeek; slot += 4) {
    std::vector<Lesson> lessons;
    for (const Slot one : {slot, slot + 1, slot + 2, slot + 3}) lessons.push_back({{kMonday + one}, {{0, {5}, 2}}});
    owner.seal(lessons);
  }
  const uint32_t far = map_.segments().size() - 1;
  ASSERT_NE(patch_of(map_, map_.segment(SegmentId{0})), patch_of(map_, map_.segment(SegmentId{far})));
  for (const Slot slot : {16, 30, 40}) {
    EXPECT_NEAR(owner.usual(slot)[0].pace, 5, 0.4);
    EXPECT_NEAR(owner.usual(slot)[far].pace / usual_in(map_, kRegion, old_, kMonday + slot, store_)[far].pace, 1,
                0.005);
  }
}

TEST_P(OldWeek, ItGoesToANewMapAndComesBackOnceTheUpgradeIsFinished) {
  const map::Map next = town(1);
  EXPECT_THAT(inherit(map_, old_, next, {}, 2).problem, testing::HasSubstr("upgrade"));
  EXPECT_EQ(inherit(next, {}, map_, old_, 2).week.SerializeAsString(), old_.SerializeAsString());
  const pb::Week there = inherit(map_, old_, next, {}, 3).week;
  expect_old_departures(next, there, store_, 5);
  expect_old_departures(map_, inherit(next, there, map_, old_, 3).week, store_, 5);
}

TEST_P(OldWeek, NoSwitchOrRollBackInAnUpgradeLeavesItBehindUnlessItIsForcedAndUnreadable) {
  const map::Map next = town(1);
  for (const pb::Week& former : {pb::Week{}, old_}) {
    for (const bool is_forced : {false, true}) {
      pb::Week served = old_;
      EXPECT_THAT(inherit(next, served, map_, former, 2, is_forced).problem, testing::HasSubstr("upgrade"));
      served.set_unreadable(true);
      EXPECT_EQ(inherit(next, served, map_, former, 2, is_forced).weeks_inherited != 0, is_forced);
    }
  }
}

TEST_P(OldWeek, WhateverItHasLostTheRestGivesTheSameDeparturesAlsoOnANewMap) {
  const map::Map next = town(1);
  const pb::Week whole = old_;
  const std::vector<store::BlobHash> blobs = snapshot::blobs_of(whole);
  for (const store::BlobHash lost : blobs) {
    SCOPED_TRACE(std::ranges::find(blobs, lost) - blobs.begin());
    old_ = whole;
    snapshot::cut_out(std::array{lost, below(2) == 0 ? lost : blobs[below(blobs.size())]}, old_);
    Owner owner{map_, old_, store_};
    owner.seal({});
    ASSERT_FALSE(snapshot::is_of_old_release(owner.week));
    EXPECT_TRUE(snapshot::is_damaged(owner.week));
    expect_old_departures(map_, owner.week, owner.store, 5);
    expect_old_departures(next, inherit(map_, old_, next, {}, 3).week, store_, 5);
  }
}

TEST_P(OldWeek, TheRoadsOfOneThatHasLostItsIndexComeBackIntoUseWithNewProbes) {
  const uint32_t far = map_.segments().size() - 1;
  const auto usual_pace_near_far = [&](const Owner& owner) {
    return owner.usual(20)[far].pace + owner.usual(20)[far - 1].pace;
  };
  Owner owner{map_, old_, store_};
  owner.store.erase(old_.index());
  for (Slot slot = 0; slot < kSlotsInDay; ++slot) owner.seal({{{kMonday + slot}, {{0, {2}, 2}}}});
  EXPECT_GT(usual_pace_near_far(owner), 2.2);
}

TEST_P(OldWeek, OneThatHasLostABlobIsMendedByItsFileAndADayOfProbes) {
  for (const store::BlobHash lost : {old_.hours(3), old_.roads(0), old_.index()}) {
    Owner owner{map_, old_, store_};
    owner.store.erase(lost);
    for (Slot slot = 0; slot < kSlotsInDay; ++slot) owner.seal({{{kMonday + slot}, {{0, {2}, 2}}}});
    EXPECT_TRUE(snapshot::is_damaged(owner.week));
    Files other;
    other.learn(map_, kRegion, {{1, {8}}, {{0, {2}, 2}}});
    Owner misled{map_, owner.week, owner.store};
    misled.seal({}, &other);
    EXPECT_TRUE(snapshot::is_damaged(misled.week));
    Files file;
    file.learn(map_, kRegion, {{1, {7}}, {{0, {2}, 2}}});
    owner.seal({}, &file);
    EXPECT_FALSE(snapshot::is_damaged(owner.week));
    // Its own day of the live feed is kept, if the index can still tell of it.
    if (lost != old_.index()) EXPECT_GT(owner.usual(40).back().pace, 1);
  }
}

}  // namespace
}  // namespace kestrel::history::one_owner
