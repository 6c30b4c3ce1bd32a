// What a region of the next map makes of the weeks that it inherits.
#include <gmock/gmock.h>

#include "base/hash.h"
#include "history/usual.h"
#include "ingest/history/week_keeper.h"
#include "snapshot/week/week_damage.h"
#include "support/known_bug.h"
#include "support/maps.h"
#include "support/town.h"

namespace kestrel::history {
namespace {

namespace pb = snapshot::pb;
using ingest::WeekKeeper;
using test::Town;

constexpr RegionId kRegion{0};
constexpr Slot kSlotsInWeek = Slot{7} * kSlotsInDay;

class CarriedWeek : public testing::Test {
 protected:
  CarriedWeek() { maps_.add(shorter_.map()); }

  // At every hour AB takes twice as long as at free flow, and BC six times.
  pb::Week learned() {
    Week week;
    for (Slot slot = 0; slot < kSlotsInWeek; ++slot) {
      week.learn(whole_.map(), kRegion,
                 {{slot}, {{whole_.segment("AB").value, {2}, 2}, {whole_.segment("BC").value, {6}, 2}}});
    }
    return stored(week);
  }

  pb::Week stored(const Week& week) {
    pb::Week saved;
    snapshot::save_week(week, saved, store_);
    return saved;
  }

  // As from a vendor's file: one road, with a rush from 07:00 to 10:00 in which it takes `rush` times as long.
  static Week typical(const map::Map& map, SegmentId road, float pace, float rush, Slot source = kVendorsSlot) {
    const RegionId region = map.region_of(road);
    const auto index = static_cast<uint32_t>(map.region(region).segments.index_of(road));
    Week week;
    week.note(std::array{Source{source, {road.value}}});
    for (int slot = 0; slot < kSlotsInWeek; ++slot) {
      const Hour hour{static_cast<map::DayKind>(slot / kSlotsInDay), slot % kSlotsInDay};
      const bool is_rush = hour.slot_of_day >= 14 && hour.slot_of_day < 20;
      week.add_driving(map, region, std::array{Lesson::Road{index, {is_rush ? pace * rush : pace}, 2}},
                       [hour](map::LocaleId) { return hour; });
    }
    return week;
  }

  Week loaded(const map::Map& map, const pb::Week& week) const {
    return value_or_fail(snapshot::load_week(map, kRegion, week, snapshot::source_of(store_)));
  }

  float pace_at(const map::Map& map, const pb::Week& saved, SegmentId road, int utc_hour) const {
    const Week week = loaded(map, saved);
    return UsualTraffic{map, kRegion, week}.at(map, week, kSlotsInWeek + Slot{2} * utc_hour + 1)[road.value].pace;
  }

  static pb::SealRequest inheriting(const map::Map& from, const pb::Week& week, const pb::Week& former = {}) {
    pb::SealRequest request;
    request.mutable_inheritance()->set_map(from.id());
    *request.mutable_inheritance()->add_sources()->mutable_week() = week;
    *request.mutable_former_week() = former;
    return request;
  }

  WeekKeeper::Update seal(const map::Map& map, const pb::SealRequest& request, std::vector<Lesson> lessons = {}) {
    WeekKeeper keeper{map, kRegion, {}, &maps_};
    for (const store::BlobHash hash : keeper.wanted(request)) {
      if (store_.contains(hash)) keeper.supply(hash, *store_[hash]);
    }
    WeekKeeper::Update update = keeper.update(request, std::move(lessons), 0);
    for (const std::string& blob : update.new_blobs) store_[hash64(blob)] = std::make_shared<const std::string>(blob);
    return update;
  }

  pb::Week imported(const map::Map& map, std::initializer_list<Week> files, const pb::Week& before = {}) {
    pb::SealRequest request;
    request.set_level(2);
    *request.mutable_previous()->mutable_week() = before;
    for (const Week& file : files) *request.add_offered_weeks() = stored(file);
    return seal(map, request).week;
  }

  // With those half hours of live probes on one road, which takes three times as long in the rush.
  pb::Week lived(const map::Map& map, const pb::Week& week, SegmentId road, Slot first = 0, Slot count = kSlotsInWeek) {
    pb::SealRequest request;
    request.set_level(2);
    pb::Week& last = *request.mutable_previous()->mutable_week() = week;
    for (Slot slot = first; slot < first + count; ++slot) {
      const float pace = slot % kSlotsInDay >= 14 && slot % kSlotsInDay < 20 ? 3 : 1;
      last = seal(map, request, {{{slot}, {{road.value, {pace}, 2}}}}).week;
    }
    return last;
  }

  static Week always_slow(const map::Map& map, SegmentId road) {
    Week week = typical(map, road, 5, 1);
    week.roads[road.value].passages_64ths = RoadMean::kVendors64ths;
    return week;
  }

  map::Map map_ahead_by(int hours, int minutes = 0) {
    map::RoadNetwork network = test::grid_network(2, 2);
    network.clock_changes.front().offset_s = hours * 3600 + minutes * 60;
    map::Map map = test::make_map(std::move(network));
    maps_.add(map);
    return map;
  }

  float usual_pace(const Town& town, const pb::Week& week, std::string_view name) const {
    return pace_at(town.map(), week, town.segment(name), 0);
  }

  Town whole_{"A-B-C", {.column_m = 100}};
  Town shorter_{"A-B", {.column_m = 100}};
  map::Library maps_{whole_.map()};
  snapshot::Blobs store_;
};

TEST_F(CarriedWeek, ARoadKeepsItsPaceWhenASlowerNeighbourIsGone) {
  ASSERT_NEAR(usual_pace(whole_, learned(), "AB"), 2, 0.1);
  EXPECT_NEAR(usual_pace(shorter_, seal(shorter_.map(), inheriting(whole_.map(), learned())).week, "AB"), 2, 0.1);
}

TEST_F(CarriedWeek, ARollBackBringsBackTheRoadsThatTheOtherMapLacked) {
  const pb::Week there = seal(shorter_.map(), inheriting(whole_.map(), learned())).week;
  const pb::Week back = seal(whole_.map(), inheriting(shorter_.map(), there, learned())).week;
  EXPECT_NEAR(usual_pace(whole_, back, "AB"), 2, 0.1);
  EXPECT_NEAR(usual_pace(whole_, back, "BC"), 6, 0.3);
}

TEST_F(CarriedWeek, ARollBackPartsRushesThatTheOtherMapBlendedAndKeepsWhatItLearned) {
  const auto town_of = [this](map::RoadClass kind) {
    const auto retag = [kind](std::string_view, map::Segment& segment) { segment.road_class = kind; };
    Town town{"A-B", {.origin = Coordinate::from_degrees(10.005, 45), .column_m = 100, .kmh = 2, .edit = retag}};
    maps_.add(town.map());
    return town;
  };
  const Town good = town_of(map::RoadClass::kPrimary);
  const Town bad = town_of(map::RoadClass::kResidential);
  const SegmentId east = good.segment("AB");
  const SegmentId west = good.segment("BA");
  const pb::Week before = imported(good.map(), {typical(good.map(), east, 1, 4), typical(good.map(), west, 1, 1)});
  Week there = loaded(bad.map(), seal(bad.map(), inheriting(good.map(), before)).week);
  ASSERT_GT(pace_at(bad.map(), stored(there), bad.segment("BA"), 8), 1.5);
  const auto back = [&] { return seal(good.map(), inheriting(bad.map(), stored(there), before)).week; };
  EXPECT_EQ(loaded(good.map(), back()).roads, loaded(good.map(), before).roads);
  EXPECT_EQ(loaded(good.map(), back()).hours, loaded(good.map(), before).hours);

  for (Slot slot = 38; slot < 45; ++slot)
    there.learn(bad.map(), kRegion, {{slot}, {{bad.segment("AB").value, {6}, 2}}});
  for (const SegmentId road : {east, west})
    EXPECT_NEAR(pace_at(good.map(), back(), road, 8) / pace_at(good.map(), before, road, 8), 1, 0.15);
  EXPECT_GT(pace_at(good.map(), back(), east, 20), 2);
}

TEST_F(CarriedWeek, ProbesKeepTheirMomentsOnTheWayToAndFromAClockOfThreeQuarters) {
  const map::Map greenwich = map_ahead_by(0);
  const map::Map nepal = map_ahead_by(5, 45);
  const SegmentId road{0};
  const pb::Week before = stored(typical(greenwich, road, 1, 4, 1));
  const pb::Week there = seal(nepal, inheriting(greenwich, before)).week;
  const pb::Week back = seal(greenwich, inheriting(nepal, there)).week;
  for (const int utc_hour : {6, 7, 9, 10}) {
    EXPECT_NEAR(pace_at(nepal, there, road, utc_hour), pace_at(greenwich, before, road, utc_hour), 0.05);
    EXPECT_NEAR(pace_at(greenwich, back, road, utc_hour), pace_at(greenwich, before, road, utc_hour), 0.05);
  }
}

TEST_F(CarriedWeek, ARollBackLeavesAVendorsRushWhereItWasThoughProbesCameUnderAnotherClock) {
  const map::Map good = map_ahead_by(9);
  const map::Map bad = map_ahead_by(0);
  const SegmentId road{0};
  const pb::Week before = stored(typical(good, road, 1, 4));
  Week there = loaded(bad, seal(bad, inheriting(good, before)).week);
  there.learn(bad, kRegion, {{0}, {{road.value, {1}, 1}}});
  const pb::Week back = seal(good, inheriting(bad, stored(there), before)).week;
  ASSERT_GT(pace_at(good, before, road, 23), 3);
  for (const int utc_hour : {8, 23})
    EXPECT_NEAR(pace_at(good, back, road, utc_hour), pace_at(good, before, road, utc_hour), 0.1);
}

TEST_F(CarriedWeek, AnotherClockMovesTheProbesRushAndLeavesTheVendors) {
  const std::array maps{map_ahead_by(0), map_ahead_by(9), map_ahead_by(4)};
  const SegmentId road{0};
  const Week vendors = typical(maps[0], road, 1, 5);
  const Week probes = typical(maps[0], road, 1, 3, 1);
  const auto expect_rushes = [&](const map::Map& map, const pb::Week& saved, int probes_hour) {
    const Week week = loaded(map, saved);
    for (const int hour : {8, 12, 17}) {
      const float pace = week.mean(Patch::flow_of(map, map.segment(road)), {map::DayKind::kFriday, 2 * hour}).pace();
      EXPECT_NEAR(pace, 1 + 2 * (hour == 8) + (hour == probes_hour), 0.25) << hour;
    }
  };
  for (const pb::Week& both : {imported(maps[0], {vendors, probes}), imported(maps[0], {probes, vendors})}) {
    const pb::Week second = seal(maps[1], inheriting(maps[0], both)).week;
    expect_rushes(maps[1], second, 17);
    expect_rushes(maps[2], seal(maps[2], inheriting(maps[1], second)).week, 12);
  }
}

TEST_F(CarriedWeek, AnotherClockChangesNoMomentBesideAVendorsRoadThatIsAlwaysSlow) {
  const map::Map greenwich = map_ahead_by(0);
  const map::Map tokyo = map_ahead_by(9);
  const SegmentId driven{0};
  const SegmentId slow{1};
  Week vendors = typical(greenwich, slow, 5, 1);
  Week of_both = typical(greenwich, driven, 1, 1);
  of_both.roads[driven.value].passages_64ths = vendors.roads[slow.value].passages_64ths = RoadMean::kVendors64ths;
  of_both.add(vendors);
  const Week probes = typical(greenwich, driven, 1, 3, 1);
  const pb::Week live = lived(greenwich, imported(greenwich, {vendors}), driven);
  EXPECT_NEAR(pace_at(greenwich, live, driven, 14), 1, 0.3);
  const auto flows_pace = [&](const map::Map& map, const pb::Week& week, int hour) {
    return loaded(map, week).mean(Patch::flow_of(map, map.segment(driven)), {map::DayKind::kFriday, 2 * hour}).pace();
  };
  for (const pb::Week& before : {imported(greenwich, {probes, vendors}), imported(greenwich, {vendors, probes}),
                                 imported(greenwich, {probes, of_both}), live}) {
    ASSERT_EQ(loaded(greenwich, before).patches().size(), 1);
    const pb::Week after = seal(tokyo, inheriting(greenwich, before)).week;
    for (const int hour : {8, 14, 23})
      EXPECT_NEAR(flows_pace(tokyo, after, (hour + 9) % 24) / flows_pace(greenwich, before, hour), 1, 0.07) << hour;
  }
}

class MixedWeek : public CarriedWeek {
 protected:
  static constexpr SegmentId kDriven{0};
  static constexpr SegmentId kSlow{1};

  // The two roads share a rhythm, so the slow one gets up to a fifth faster outside the other's rush.
  void expect_own_paces(const map::Map& map, const pb::Week& week) const {
    EXPECT_NEAR(pace_at(map, week, kDriven, 14), 1.1, 0.2);
    EXPECT_NEAR(pace_at(map, week, kSlow, 14), 4.4, 0.7);
  }

  // Of those two roads in one half hour, with 0 for one that is not heard.
  using Paces = std::array<float, 2>;
  pb::Week fortnight(Paces (*paces_in)(Slot)) {
    Week week;
    for (Slot slot = 0; slot < 2 * kSlotsInWeek; ++slot) {
      Lesson lesson{{slot}, {}};
      for (const SegmentId road : {kDriven, kSlow}) {
        if (const float pace = paces_in(slot)[road.value]; pace != 0) lesson.roads.push_back({road.value, {pace}, 2});
      }
      week.learn(map_, kRegion, lesson);
    }
    return stored(week);
  }

  static void expect_same_means(pb::Week one, pb::Week other) {
    for (pb::Week* week : {&one, &other}) week->mutable_probes()->clear_index();
    EXPECT_EQ(snapshot::blobs_of(one), snapshot::blobs_of(other));
  }

  map::Map map_ = map_ahead_by(0);
  map::Map tokyo_ = map_ahead_by(9);
  pb::Week vendors_ = imported(map_, {always_slow(map_, kSlow)});
};

TEST_F(MixedWeek, LiveProbesAndAVendorsOtherRoadKeepTheirPacesWhileTheVendorFades) {
  const pb::Week first_day = lived(map_, vendors_, kDriven, 0, kSlotsInDay);
  expect_own_paces(map_, first_day);
  EXPECT_LT(pace_at(map_, first_day, kDriven, 8), 1.7);
  const pb::Week later = lived(map_, first_day, kDriven, kSlotsInDay, 3 * kSlotsInWeek);
  expect_own_paces(map_, later);
  EXPECT_GT(pace_at(map_, later, kDriven, 8), 2.2);
}

TEST_F(MixedWeek, AVendorsWeekOfTheLastReleaseSkewsNoLiveProbes) {
  expect_own_paces(map_, lived(map_, stored(always_slow(map_, kSlow)), kDriven));
}

TEST_F(MixedWeek, AVendorThatComesAfterLiveProbesSkewsNoLaterOnes) {
  pb::SealRequest request;
  request.set_level(2);
  *request.mutable_previous()->mutable_week() = lived(map_, {}, kDriven, 0, 1);
  *request.add_offered_weeks() = stored(always_slow(map_, kSlow));
  expect_own_paces(map_, lived(map_, seal(map_, request).week, kDriven, 1));
}

TEST_F(MixedWeek, ItsSidesStayApartThroughASwitchAndARollBack) {
  const pb::Week there = lived(tokyo_, seal(tokyo_, inheriting(map_, vendors_)).week, kDriven);
  expect_own_paces(tokyo_, there);
  const pb::Week back = seal(map_, inheriting(tokyo_, there, vendors_)).week;
  expect_own_paces(map_, back);
  EXPECT_EQ(loaded(map_, back.probes()).roads, loaded(tokyo_, there.probes()).roads);
  expect_own_paces(map_, lived(map_, back, kDriven, kSlotsInWeek));
}

TEST_F(MixedWeek, TheLossOfASidesBlobChangesNoForecast) {
  const pb::Week whole = lived(map_, vendors_, kDriven);
  const pb::Week expected = lived(map_, whole, kDriven, kSlotsInWeek, 1);
  for (const store::BlobHash lost : snapshot::blobs_of(whole)) {
    pb::Week week = whole;
    snapshot::cut_out({&lost, 1}, week);
    EXPECT_THAT(snapshot::blobs_of(week), testing::Not(testing::Contains(lost)));
    if (week.index() == 0 || week.roads(0) == 0 || !std::ranges::equal(week.hours(), whole.hours())) continue;
    week = lived(map_, week, kDriven, kSlotsInWeek, 1);
    EXPECT_NEAR(pace_at(map_, week, kDriven, 8), pace_at(map_, expected, kDriven, 8), 0.03);
  }
}

TEST_F(MixedWeek, ItsFilesMendItAndItsProbesSideAsTheyWere) {
  const std::array files{typical(map_, kDriven, 1, 3, 1), always_slow(map_, kSlow)};
  const pb::Week whole = imported(map_, {files[0], files[1]});
  for (const bool loses_roads : {false, true}) {
    pb::SealRequest request;
    request.set_level(2);
    pb::Week& week = *request.mutable_previous()->mutable_week() = whole;
    for (const pb::Week& side : {whole, whole.probes()}) {
      snapshot::cut_out(std::vector(side.hours().begin(), side.hours().end()), week);
      if (loses_roads) snapshot::cut_out(std::array{side.roads(0)}, week);
    }
    for (const Week& file : files) *request.add_offered_weeks() = stored(file);
    week = seal(map_, request).week;
    EXPECT_FALSE(snapshot::is_damaged(week));
    expect_same_means(week, whole);
  }
}

TEST_F(MixedWeek, ItsLastFileMakesItWhatItWasAfterEachLossInTurn) {
  const std::array files{typical(map_, kDriven, 1, 3, 1), always_slow(map_, kSlow)};
  const pb::Week whole = imported(map_, {files[0], files[1]});
  pb::Week week = whole;
  for (const store::BlobHash lost : {whole.hours(2), whole.index(), whole.probes().index(), whole.vendors().index()}) {
    ASSERT_TRUE(snapshot::cut_out({&lost, 1}, week));
    week = imported(map_, {files[0]}, week);
    EXPECT_TRUE(snapshot::is_damaged(week));
    week = imported(map_, {files[1]}, week);
    EXPECT_FALSE(snapshot::is_damaged(week));
    expect_same_means(week, whole);
  }
}

TEST_F(MixedWeek, AForcedSwitchTakesOneWhoseSidesAloneHaveRoads) {
  pb::Week week = imported(map_, {typical(map_, kDriven, 1, 3, 1)}, vendors_);
  snapshot::cut_out(std::array{week.roads(0)}, week);
  pb::SealRequest request = inheriting(map_, week);
  request.set_may_leave_weeks(true);
  EXPECT_TRUE(snapshot::is_damaged(seal(tokyo_, request).week));
}

TEST_F(MixedWeek, ASecondLostIndexForgetsNoFile) {
  pb::Week week = imported(map_, {typical(map_, kDriven, 1, 3, 1)}, vendors_);
  for (int loss = 0; loss < 2; ++loss) {
    snapshot::cut_out(std::array{week.index()}, week);
    week = imported(map_, {always_slow(map_, kSlow)}, week);
    EXPECT_TRUE(snapshot::is_damaged(week));
  }
}

TEST_F(MixedWeek, ItsFileMendsAWeekOfTheLastReleaseThatHasLostItsIndex) {
  const pb::Week old = stored(always_slow(map_, kSlow));
  pb::Week week = imported(map_, {}, old);
  snapshot::cut_out(std::array{week.index()}, week);
  week = imported(map_, {always_slow(map_, kSlow)}, week);
  EXPECT_FALSE(snapshot::is_damaged(week));
  EXPECT_EQ(loaded(map_, week).roads, loaded(map_, old).roads);
}

TEST_F(MixedWeek, ARoadThatIsNoLongerDrivenSkewsNoOther) {
  const pb::Week before = imported(map_, {typical(map_, kSlow, 5, 1, 0)});
  const float pace = pace_at(map_, lived(map_, before, kDriven, 1, 4 * kSlotsInWeek), kDriven, 14);
  test::expect_known_bug("week-fleet-on-other-roads-skews-flow", std::abs(pace - 1) < 0.2);
}

TEST_F(MixedWeek, AFileWhoseFleetDrivesASlowRoadByNightAndAFastOneByDaySkewsNeither) {
  const pb::Week week = fortnight([](Slot slot) { return slot % kSlotsInDay < 12 ? Paces{0, 5} : Paces{1, 0}; });
  test::expect_known_bug(
      "week-fleet-on-other-roads-skews-flow",
      std::abs(pace_at(map_, week, kSlow, 2) - 5) <= 0.5 && std::abs(pace_at(map_, week, kDriven, 14) - 1) <= 0.1);
}

TEST_F(MixedWeek, ARoadThatIsDrivenOnlyInTheRushLeavesAnothersRush) {
  const pb::Week week = fortnight(
      [](Slot slot) { return slot % kSlotsInDay >= 14 && slot % kSlotsInDay < 20 ? Paces{3, 3} : Paces{1, 0}; });
  const float rush = pace_at(map_, week, kDriven, 8);
  EXPECT_NEAR(rush / pace_at(map_, week, kDriven, 14), 3, 0.4);
  test::expect_known_bug("anew-rush-on-more-roads-is-erased", std::abs(rush - 3) < 0.3);
}

TEST_F(MixedWeek, TheFirstLessonsOnAFreeRoadSpeedUpNoOther) {
  const pb::Week week =
      fortnight([](Slot slot) { return std::abs(slot - (kSlotsInWeek + 29)) <= 2 ? Paces{1, 4} : Paces{0, 4}; });
  test::expect_known_bug("week-fleet-on-other-roads-skews-flow", std::abs(pace_at(map_, week, kSlow, 14) - 4) < 0.2);
}

TEST_F(MixedWeek, WorksOnOneRoadSpeedUpNoOther) {
  const pb::Week week = fortnight([](Slot slot) { return slot / kSlotsInDay < 10 ? Paces{1, 1} : Paces{1, 3}; });
  test::expect_known_bug("anew-works-on-other-roads-speed-up-road",
                         std::abs(pace_at(map_, week, kDriven, 14) - 1) < 0.05);
}

TEST_F(CarriedWeek, ARoadWithANewLimitOrClassKeepsItsTimes) {
  const auto retag = [](std::string_view name, map::Segment& segment) {
    segment.free_flow = map::Speed::from_kmh(18);
    if (name == "BC") segment.road_class = map::RoadClass::kMotorway;
  };
  const Town retagged{"A-B-C", {.column_m = 100, .edit = retag}};
  for (const std::string_view name : {"AB", "BC"}) {
    const pb::Week before = stored(typical(whole_.map(), whole_.segment(name), 2, 3));
    const pb::Week after = seal(retagged.map(), inheriting(whole_.map(), before)).week;
    EXPECT_NEAR(pace_at(retagged.map(), after, retagged.segment(name), 8), 3, 0.25) << name;
    EXPECT_NEAR(pace_at(retagged.map(), after, retagged.segment(name), 14), 1, 0.1) << name;
  }
}

// The short road is always slow. Both take so long that their hours count for about the same.
class JoinedWeek : public CarriedWeek {
 protected:
  static Town town(uint32_t region_segments) {
    return Town{"A-B---------------------------------------C",
                {.origin = Coordinate::from_degrees(10.005, 45),
                 .column_m = 25,
                 .kmh = 0.5,
                 .build = {.region_segments = region_segments}}};
  }

  void expect_own_paces(const pb::Week& week) const {
    ASSERT_EQ(loaded(town_.map(), week).patches().size(), 1);
    EXPECT_NEAR(pace_at(town_.map(), week, town_.segment("AB"), 14), 10, 1.5);
    EXPECT_NEAR(pace_at(town_.map(), week, town_.segment("BC"), 14), 1, 0.15);
    EXPECT_NEAR(pace_at(town_.map(), week, town_.segment("BC"), 8), 2, 0.35);
  }

  Town town_ = town(100);
};

TEST_F(JoinedWeek, RoadsKeepTheirPacesWhenTheirRegionsBecomeOne) {
  const Town cut = town(1);
  maps_.add(cut.map());
  ASSERT_NE(cut.map().region_of(cut.segment("AB")), cut.map().region_of(cut.segment("BC")));
  pb::SealRequest request;
  request.mutable_inheritance()->set_map(cut.map().id());
  const auto add = [&](SegmentId road, float pace, float rush) {
    pb::Inheritance::Source& source = *request.mutable_inheritance()->add_sources();
    source.set_region(cut.map().region_of(road).value);
    *source.mutable_week() = stored(typical(cut.map(), road, pace, rush));
  };
  add(cut.segment("AB"), 10, 1);
  add(cut.segment("BC"), 1, 2);
  expect_own_paces(seal(town_.map(), request).week);
}

TEST_F(JoinedWeek, OldRoadsKeepTheirPacesWhenAFileIsImportedAgainForNewOnes) {
  pb::SealRequest request;
  request.set_level(2);
  *request.mutable_previous()->mutable_week() = stored(typical(town_.map(), town_.segment("BC"), 1, 2));
  *request.add_offered_weeks() = stored(typical(town_.map(), town_.segment("AB"), 10, 1, kRepeatsSlot));
  expect_own_paces(seal(town_.map(), request).week);
}

TEST_F(JoinedWeek, TwoFilesOfDifferentRoadsLeaveEachItsPace) {
  const map::Map& map = town_.map();
  const pb::Week week =
      imported(map, {typical(map, town_.segment("BC"), 1, 1), typical(map, town_.segment("AB"), 10, 1)});
  EXPECT_NEAR(usual_pace(town_, week, "AB"), 10, 0.5);
  EXPECT_NEAR(usual_pace(town_, week, "BC"), 1, 0.05);
}

TEST_F(JoinedWeek, TwoFilesOfDifferentHoursLeaveEachItsPace) {
  const SegmentId road = town_.segment("BC");
  std::array<Week, 2> halves;
  for (Slot slot = 0; slot < kSlotsInWeek; ++slot) {
    const bool is_morning = slot % kSlotsInDay < kSlotsInDay / 2;
    halves[is_morning ? 0 : 1].learn(town_.map(), kRegion, {{slot}, {{road.value, {is_morning ? 3.F : 1.F}, 2}}});
  }
  const pb::Week week = imported(town_.map(), {halves[0], halves[1]});
  EXPECT_NEAR(pace_at(town_.map(), week, road, 6), 3, 0.15);
  EXPECT_NEAR(pace_at(town_.map(), week, road, 18), 1, 0.05);
}

TEST_F(JoinedWeek, ABorrowerOfOneRoadGetsNothingOfTheOthersPace) {
  const map::Map& map = town_.map();
  const SegmentId slow = town_.segment("AB");
  pb::Seal cars;
  *cars.mutable_week() = imported(map, {typical(map, town_.segment("BC"), 1, 1), typical(map, slow, 10, 1)});
  ingest::WeekLoan loan;
  loan.add(kRegion, cars);
  traffic::BorrowedSpeeds::Twin twin;
  twin.car = slow;
  twin.index = slow.value;
  twin.share = 1;
  Week week;
  ASSERT_TRUE(loan.pay_into(week, {}, map, kRegion, {&twin, 1}, snapshot::source_of(store_)));
  EXPECT_NEAR(usual_pace(town_, stored(week), "AB"), 10, 0.5);
}

TEST_F(JoinedWeek, ALaneKeepsItsOwnRushBesideABorrowedRoad) {
  const map::Map& map = town_.map();
  const SegmentId shared = town_.segment("AB");
  const SegmentId lane = town_.segment("BC");
  Week week = loaded(map, imported(map, {typical(map, lane, 1, 3)}));
  const auto rush = [&] { return pace_at(map, stored(week), lane, 8) / pace_at(map, stored(week), lane, 14); };
  ASSERT_GT(rush(), 2.5);
  pb::Seal cars;
  *cars.mutable_week() = imported(map, {typical(map, shared, 1, 1)});
  ingest::WeekLoan loan;
  loan.add(kRegion, cars);
  const traffic::BorrowedSpeeds::Twin twin{.index = shared.value, .car = shared};
  ASSERT_TRUE(loan.pay_into(week, {}, map, kRegion, {&twin, 1}, snapshot::source_of(store_)));
  EXPECT_NEAR(pace_at(map, stored(week), shared, 8), 1, 0.05);
  test::expect_known_bug("week-loan-replaces-lanes-rhythm", rush() > 2.5);
}

TEST_F(CarriedWeek, ItIsReadAgainstNoOtherMapOrRegion) {
  const pb::Week week = seal(shorter_.map(), inheriting(whole_.map(), learned())).week;
  EXPECT_FALSE(snapshot::load_week_index(whole_.map(), week, snapshot::source_of(store_)));
  EXPECT_FALSE(snapshot::load_week(shorter_.map(), RegionId{5}, week, snapshot::source_of(store_)));
}

TEST_F(CarriedWeek, OnlyAForcedSwitchLeavesAnUnreadableOneBehind) {
  pb::Week week = learned();
  week.set_roads(0, week.index());
  pb::SealRequest request = inheriting(whole_.map(), week);
  EXPECT_NE(seal(shorter_.map(), request).weeks_inherited, snapshot::mark_of_weeks_to_inherit(request));
  EXPECT_THAT(seal(shorter_.map(), request).problem, testing::HasSubstr("--force"));
  request.set_may_leave_weeks(true);
  EXPECT_EQ(seal(shorter_.map(), request).weeks_inherited, snapshot::mark_of_weeks_to_inherit(request));
}

TEST_F(CarriedWeek, OnlyAForcedSwitchTakesOneThatHasLostRoadsAndItStaysDamaged) {
  pb::Week week = learned();
  snapshot::cut_out(std::array{week.hours(0)}, week);
  EXPECT_TRUE(snapshot::is_damaged(seal(shorter_.map(), inheriting(whole_.map(), week)).week));
  snapshot::cut_out(std::array{week.roads(0)}, week);
  pb::SealRequest request = inheriting(whole_.map(), week);
  EXPECT_THAT(seal(shorter_.map(), request).problem, testing::HasSubstr("--force"));
  request.set_may_leave_weeks(true);
  EXPECT_EQ(seal(shorter_.map(), request).weeks_inherited, snapshot::mark_of_weeks_to_inherit(request));
}

TEST_F(CarriedWeek, EvenAForcedSwitchWaitsForOneThatIsLate) {
  const pb::Week week = learned();
  store_.erase(week.roads(0));
  pb::SealRequest request = inheriting(whole_.map(), week);
  request.set_may_leave_weeks(true);
  EXPECT_NE(seal(shorter_.map(), request).weeks_inherited, snapshot::mark_of_weeks_to_inherit(request));
}

}  // namespace
}  // namespace kestrel::history
