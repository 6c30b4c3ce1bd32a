// What a region of the next map makes of the weeks that it inherits.
#include <gmock/gmock.h>

#include "history/weeks.h"
#include "snapshot/week/week_damage.h"
#include "support/maps.h"
#include "support/town.h"

namespace kestrel::history {
namespace {

namespace pb = snapshot::pb;
using ingest::WeekKeeper;
using test::Town;

constexpr RegionId kRegion{0};

class CarriedWeek : public testing::Test {
 protected:
  CarriedWeek() { maps_.add(shorter_.map()); }

  // At every hour AB takes twice as long as at free flow, and BC six times.
  pb::Week learned() {
    Files week;
    for (Slot slot = 0; slot < kSlotsInWeek; ++slot) {
      week.learn(whole_.map(), kRegion,
                 {{slot, {1}}, {{whole_.segment("AB").value, {2}, 2}, {whole_.segment("BC").value, {6}, 2}}});
    }
    return imported(whole_.map(), {week});
  }

  // As from a vendor's file: one road, with a rush from 07:00 to 10:00 in which it takes `rush` times as long.
  static Files typical(const map::Map& map, SegmentId road, float pace, float rush, Slot source = kVendorsSlot) {
    const RegionId region = map.region_of(road);
    const auto index = static_cast<uint32_t>(map.region(region).segments.index_of(road));
    Files week{{{source, {road.value + 1}}}};
    for (int slot = 0; slot < kSlotsInWeek; ++slot) {
      const Hour hour = Hour::numbered(slot);
      const bool is_rush = hour.slot_of_day >= 14 && hour.slot_of_day < 20;
      week.drive(map, region, {index, {is_rush ? pace * rush : pace}, source == kVendorsSlot ? 1.F : 2.F}, hour);
    }
    return week;
  }

  float pace_at(const map::Map& map, const pb::Week& saved, SegmentId road, int utc_hour) const {
    return usual_in(map, kRegion, saved, kSlotsInWeek + Slot{2} * utc_hour + 1, store_)[road.value].pace;
  }

  static pb::SealRequest inheriting(const map::Map& from, const pb::Week& week, const pb::Week& former = {}) {
    pb::SealRequest request;
    request.set_level(3);
    request.mutable_inheritance()->set_map(from.id());
    *request.mutable_inheritance()->add_sources()->mutable_week() = week;
    *request.mutable_former_week() = former;
    return request;
  }

  WeekKeeper::Update seal(const map::Map& map, const pb::SealRequest& request,
                          const std::vector<Lesson>& lessons = {}) {
    WeekKeeper keeper{map, RegionId{request.region()}, {}, &maps_};
    return seal_week(keeper, request, lessons, 0, store_);
  }

  pb::Week imported(const map::Map& map, std::initializer_list<Files> files, const pb::Week& before = {},
                    bool is_repeat = false, RegionId region = kRegion) {
    pb::SealRequest request;
    request.set_level(3);
    request.set_region(region.value);
    *request.mutable_previous()->mutable_week() = before;
    for (const Files& file : files) *request.add_offered_weeks() = file.offer(store_, before, is_repeat);
    return seal(map, request).week;
  }

  // With those half hours of live probes on one road, which takes three times as long in the rush.
  pb::Week lived(const map::Map& map, const pb::Week& week, SegmentId road, Slot first = 0, Slot count = kSlotsInWeek) {
    pb::SealRequest request;
    request.set_level(3);
    pb::Week& last = *request.mutable_previous()->mutable_week() = week;
    for (Slot slot = first; slot < first + count; ++slot) {
      const float pace = slot % kSlotsInDay >= 14 && slot % kSlotsInDay < 20 ? 3 : 1;
      last = seal(map, request, {{{slot}, {{road.value, {pace}, 2}}}}).week;
    }
    return last;
  }

  static Files always_slow(const map::Map& map, SegmentId road) { return typical(map, road, 5, 1); }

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
  pb::Week there = seal(bad.map(), inheriting(good.map(), before)).week;
  const auto flow_of = [](const Town& town, std::string_view name) {
    return Flow::of(town.map(), town.map().segment(town.segment(name)));
  };
  ASSERT_NE(flow_of(good, "AB"), flow_of(good, "BA"));
  ASSERT_EQ(flow_of(bad, "AB"), flow_of(bad, "BA"));
  // The two directions share a flow there, and yet each keeps its hours.
  EXPECT_NEAR(pace_at(bad.map(), there, bad.segment("AB"), 8), 4, 0.2);
  EXPECT_NEAR(pace_at(bad.map(), there, bad.segment("BA"), 8), 1, 0.2);
  const auto back = [&] { return seal(good.map(), inheriting(bad.map(), there, before)).week; };
  EXPECT_EQ(snapshot::blobs_of(back()), snapshot::blobs_of(before));

  Files evening;
  for (Slot slot = 38; slot < 45; ++slot)
    evening.learn(bad.map(), kRegion, {{slot, {1}}, {{bad.segment("AB").value, {6}, 2}}});
  there = imported(bad.map(), {evening}, there);
  for (const SegmentId road : {east, west})
    EXPECT_NEAR(pace_at(good.map(), back(), road, 8) / pace_at(good.map(), before, road, 8), 1, 0.15);
  EXPECT_GT(pace_at(good.map(), back(), east, 20), 2);
}

TEST_F(CarriedWeek, GoingToAndFroCountsNothingTwice) {
  const std::array maps{map_ahead_by(0), map_ahead_by(9)};
  std::array<pb::Week, 2> weeks;
  for (Slot turn = 0; turn < 6; ++turn) {
    const size_t here = turn % 2;
    weeks[here] = lived(maps[here], weeks[here], SegmentId{0}, turn, 1);
    weeks[1 - here] = seal(maps[1 - here], inheriting(maps[here], weeks[here], weeks[1 - here])).week;
  }
  const auto tables = ingest::WeekTables::load(maps[0], kRegion, weeks[0], snapshot::source_of(store_));
  EXPECT_NEAR(passages_in(tables.value().weigh().sums.roads), 6 * 2, 0.1);
}

TEST_F(CarriedWeek, ProbesKeepTheirMomentsOnTheWayToAndFromAClockOfThreeQuarters) {
  const map::Map greenwich = map_ahead_by(0);
  const map::Map nepal = map_ahead_by(5, 45);
  const SegmentId road{0};
  const pb::Week before = imported(greenwich, {typical(greenwich, road, 1, 4, 1)});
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
  const pb::Week before = imported(good, {typical(good, road, 1, 4)});
  Files probes;
  probes.learn(bad, kRegion, {{0, {1}}, {{road.value, {1}, 1}}});
  const pb::Week there = imported(bad, {probes}, seal(bad, inheriting(good, before)).week);
  const pb::Week back = seal(good, inheriting(bad, there, before)).week;
  ASSERT_GT(pace_at(good, before, road, 23), 3);
  for (const int utc_hour : {8, 23})
    EXPECT_NEAR(pace_at(good, back, road, utc_hour), pace_at(good, before, road, utc_hour), 0.1);
}

TEST_F(CarriedWeek, AnotherClockMovesTheProbesRushAndLeavesTheVendors) {
  const std::array maps{map_ahead_by(0), map_ahead_by(9), map_ahead_by(4)};
  const SegmentId road{0};
  const Files vendors = typical(maps[0], road, 1, 4);
  const Files probes = typical(maps[0], road, 1, 4, 1);
  // Probes have two passages in each half hour, for the vendor's one.
  const auto expect_rushes = [&](const map::Map& map, const pb::Week& week, int ahead) {
    for (const int hour : {8, 12, 17})
      EXPECT_NEAR(pace_at(map, week, road, 24 + hour - ahead), 1 + (hour == 8) + 2 * (hour == 8 + ahead), 0.25) << hour;
  };
  for (const pb::Week& both : {imported(maps[0], {vendors, probes}), imported(maps[0], {probes, vendors})}) {
    const pb::Week second = seal(maps[1], inheriting(maps[0], both)).week;
    expect_rushes(maps[1], second, 9);
    expect_rushes(maps[2], seal(maps[2], inheriting(maps[1], second)).week, 4);
  }
}

TEST_F(CarriedWeek, AnotherClockChangesNoMomentBesideAVendorsRoadThatIsAlwaysSlow) {
  const map::Map greenwich = map_ahead_by(0);
  const map::Map tokyo = map_ahead_by(9);
  const SegmentId driven{0};
  const Files vendors = typical(greenwich, SegmentId{1}, 5, 1);
  Files of_both = typical(greenwich, driven, 1, 1);
  of_both.sums.add(vendors.sums);
  const Files probes = typical(greenwich, driven, 1, 3, 1);
  const pb::Week live = lived(greenwich, imported(greenwich, {vendors}), driven);
  EXPECT_NEAR(pace_at(greenwich, live, driven, 14), 1, 0.1);
  for (const pb::Week& before : {imported(greenwich, {probes, vendors}), imported(greenwich, {vendors, probes}),
                                 imported(greenwich, {probes, of_both}), live}) {
    const pb::Week after = seal(tokyo, inheriting(greenwich, before)).week;
    for (const int hour : {8, 14, 23})
      EXPECT_NEAR(pace_at(tokyo, after, driven, hour) / pace_at(greenwich, before, driven, hour), 1, 0.07) << hour;
  }
}

class MixedWeek : public CarriedWeek {
 protected:
  static constexpr SegmentId kDriven{0};
  static constexpr SegmentId kSlow{1};

  void expect_own_paces(const map::Map& map, const pb::Week& week) const {
    EXPECT_NEAR(pace_at(map, week, kDriven, 14), 1.1, 0.2);
    EXPECT_NEAR(pace_at(map, week, kSlow, 14), 5, 0.3);
  }

  // Of those two roads in one half hour, with 0 for one that is not heard.
  using Paces = std::array<float, 2>;
  pb::Week fortnight(Paces (*paces_in)(Slot)) {
    Files week;
    for (Slot slot = 0; slot < 2 * kSlotsInWeek; ++slot) {
      Lesson lesson{{slot, {1}}, {}};
      for (const SegmentId road : {kDriven, kSlow}) {
        if (const float pace = paces_in(slot)[road.value]; pace != 0) lesson.roads.push_back({road.value, {pace}, 2});
      }
      week.learn(map_, kRegion, lesson);
    }
    return imported(map_, {week});
  }

  map::Map map_ = map_ahead_by(0);
  map::Map tokyo_ = map_ahead_by(9);
  pb::Week vendors_ = imported(map_, {always_slow(map_, kSlow)});
};

TEST_F(MixedWeek, LiveProbesAndAVendorsOtherRoadKeepTheirPacesWhileTheVendorFades) {
  const pb::Week first_day = lived(map_, vendors_, kDriven, 0, kSlotsInDay);
  expect_own_paces(map_, first_day);
  // The vendor's flat hours are another road's, so they do not flatten this one's rush.
  EXPECT_NEAR(pace_at(map_, first_day, kDriven, 8), 3, 0.3);
  const pb::Week later = lived(map_, first_day, kDriven, kSlotsInDay, 3 * kSlotsInWeek);
  expect_own_paces(map_, later);
  EXPECT_GT(pace_at(map_, later, kDriven, 8), 2.7);
}

TEST_F(MixedWeek, OneDaysRushDoesNotOutweighThreeQuietWeeksOfTheSameRoad) {
  Files quiet;
  for (Slot slot = 0; slot < 3 * kSlotsInWeek; ++slot)
    quiet.learn(map_, kRegion, {{slot, {1}}, {{kDriven.value, {1}, 2}}});
  const pb::Week week = lived(map_, imported(map_, {quiet}), kDriven, 3 * kSlotsInWeek, kSlotsInDay);
  EXPECT_LT(pace_at(map_, week, kDriven, 8), 1.7);
  EXPECT_LT(pace_at(map_, week, kDriven, 24 + 8), 1.15);
}

TEST_F(MixedWeek, AVendorThatComesAfterLiveProbesSkewsNoLaterOnes) {
  const pb::Week week = imported(map_, {always_slow(map_, kSlow)}, lived(map_, {}, kDriven, 0, 1));
  expect_own_paces(map_, lived(map_, week, kDriven, 1));
}

TEST_F(MixedWeek, ItsTablesStayApartThroughASwitchAndARollBack) {
  const pb::Week there = lived(tokyo_, seal(tokyo_, inheriting(map_, vendors_)).week, kDriven);
  expect_own_paces(tokyo_, there);
  const pb::Week back = seal(map_, inheriting(tokyo_, there, vendors_)).week;
  expect_own_paces(map_, back);
  const auto sums_of = [this](const map::Map& map, const pb::Week& week, pb::WeekTable::Origin origin) {
    const pb::WeekTable& table = *std::ranges::find(week.tables(), origin, &pb::WeekTable::origin);
    return value_or_fail(snapshot::load_sums(map, kRegion, table, snapshot::source_of(store_)));
  };
  ASSERT_EQ(back.tables_size(), 2);
  EXPECT_EQ(sums_of(map_, back, pb::WeekTable::VENDOR), sums_of(map_, vendors_, pb::WeekTable::VENDOR));
  Table heard = sums_of(tokyo_, there, pb::WeekTable::LIVE_FEED);
  for (RoadSum& sum : heard.roads) sum.hour = (sum.hour + kSlotsInWeek - 2 * 9) % kSlotsInWeek;
  heard.settle();
  EXPECT_EQ(sums_of(map_, back, pb::WeekTable::LIVE_FEED), heard);
  expect_own_paces(map_, lived(map_, back, kDriven, kSlotsInWeek));
}

TEST_F(MixedWeek, EachLostTableIsMendedByItsOwnFileAlone) {
  const std::array files{typical(map_, kDriven, 1, 3, 1), always_slow(map_, kSlow), typical(map_, SegmentId{2}, 2, 2)};
  const pb::Week whole = imported(map_, {files[0], files[1], files[2]});
  ASSERT_EQ(whole.tables_size(), 3);
  pb::Week week = whole;
  for (int file = 0; file < 3; ++file) {
    for (const store::BlobHash lost : snapshot::blobs_of(whole.tables(file))) {
      ASSERT_TRUE(snapshot::cut_out({&lost, 1}, week));
      EXPECT_TRUE(snapshot::is_damaged(imported(map_, {files[(file + 1) % 3]}, week, true)));
      week = imported(map_, {files[file]}, week);
      EXPECT_FALSE(snapshot::is_damaged(week));
      EXPECT_THAT(snapshot::blobs_of(week), testing::UnorderedElementsAreArray(snapshot::blobs_of(whole)));
    }
  }
}

TEST_F(MixedWeek, ASecondLostIndexForgetsNoFile) {
  pb::Week week = imported(map_, {typical(map_, kDriven, 1, 3, 1)}, vendors_);
  for (int loss = 0; loss < 2; ++loss) {
    for (const pb::Week before = week; const pb::WeekTable& table : before.tables())
      snapshot::cut_out(std::array{table.sources()}, week);
    week = imported(map_, {always_slow(map_, kSlow)}, week);
    EXPECT_TRUE(snapshot::is_damaged(week));
  }
}

TEST_F(MixedWeek, VendorsFilesBeyondTheEighthShareATableAndCountOnce) {
  pb::Week week;
  std::vector<Files> files(12, always_slow(map_, kSlow));
  for (uint32_t mark = 1; Files & file : files) file.sources = {{kVendorsSlot, {mark++}}};
  for (const bool is_repeat : {false, true}) {
    for (const Files& file : files) week = imported(map_, {file}, week, is_repeat);
  }
  EXPECT_EQ(week.tables_size(), 9);
  const auto tables = ingest::WeekTables::load(map_, kRegion, week, snapshot::source_of(store_));
  EXPECT_EQ(passages_in(tables.value().weigh().sums.roads), 12 * kSlotsInWeek);
}

TEST_F(MixedWeek, ARoadThatIsNoLongerDrivenSkewsNoOther) {
  const pb::Week before = imported(map_, {typical(map_, kSlow, 5, 1, 0)});
  const float pace = pace_at(map_, lived(map_, before, kDriven, 1, 4 * kSlotsInWeek), kDriven, 14);
  EXPECT_TRUE(std::abs(pace - 1) < 0.2);
}

TEST_F(MixedWeek, AFileWhoseFleetDrivesASlowRoadByNightAndAFastOneByDaySkewsNeither) {
  const pb::Week week = fortnight([](Slot slot) { return slot % kSlotsInDay < 12 ? Paces{0, 5} : Paces{1, 0}; });
  EXPECT_TRUE(std::abs(pace_at(map_, week, kSlow, 2) - 5) <= 0.5 &&
              std::abs(pace_at(map_, week, kDriven, 14) - 1) <= 0.1);
}

TEST_F(MixedWeek, ARoadThatIsDrivenOnlyInTheRushLeavesAnothersRush) {
  const pb::Week week = fortnight(
      [](Slot slot) { return slot % kSlotsInDay >= 14 && slot % kSlotsInDay < 20 ? Paces{3, 3} : Paces{1, 0}; });
  const float rush = pace_at(map_, week, kDriven, 8);
  EXPECT_NEAR(rush / pace_at(map_, week, kDriven, 14), 3, 0.4);
  EXPECT_TRUE(std::abs(rush - 3) < 0.3);
}

TEST_F(MixedWeek, TheFirstLessonsOnAFreeRoadSpeedUpNoOther) {
  const pb::Week week =
      fortnight([](Slot slot) { return std::abs(slot - (kSlotsInWeek + 29)) <= 2 ? Paces{1, 4} : Paces{0, 4}; });
  EXPECT_TRUE(std::abs(pace_at(map_, week, kSlow, 14) - 4) < 0.2);
}

TEST_F(MixedWeek, WorksOnOneRoadSpeedUpNoOther) {
  const pb::Week week = fortnight([](Slot slot) { return slot / kSlotsInDay < 10 ? Paces{1, 1} : Paces{1, 3}; });
  EXPECT_TRUE(std::abs(pace_at(map_, week, kDriven, 14) - 1) < 0.05);
}

TEST_F(CarriedWeek, ARoadWithANewLimitOrClassKeepsItsTimes) {
  const auto retag = [](std::string_view name, map::Segment& segment) {
    segment.free_flow = map::Speed::from_kmh(18);
    if (name == "BC") segment.road_class = map::RoadClass::kMotorway;
  };
  const Town retagged{"A-B-C", {.column_m = 100, .edit = retag}};
  for (const std::string_view name : {"AB", "BC"}) {
    const pb::Week before = imported(whole_.map(), {typical(whole_.map(), whole_.segment(name), 2, 3)});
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
    const map::Map& map = town_.map();
    ASSERT_EQ(Flow::of(map, map.segment(town_.segment("AB"))), Flow::of(map, map.segment(town_.segment("BC"))));
    EXPECT_NEAR(pace_at(town_.map(), week, town_.segment("AB"), 14), 10, 1.5);
    EXPECT_NEAR(pace_at(town_.map(), week, town_.segment("BC"), 14), 1, 0.15);
    EXPECT_NEAR(pace_at(town_.map(), week, town_.segment("BC"), 8), 2, 0.35);
  }

  // The week of a region whose only road that cars may use is AB.
  pb::Week borrowed(const pb::Week& own, const pb::Week& cars) {
    const map::Map& map = town_.map();
    const SegmentId shared = town_.segment("AB");
    pb::Seal seal;
    *seal.mutable_week() = cars;
    ingest::WeekLoan loan;
    loan.add(kRegion, seal);
    const traffic::BorrowedSpeeds::Twin twin{.index = shared.value, .car = shared};
    ingest::WeekTables tables = ingest::WeekTables::load(map, kRegion, own, snapshot::source_of(store_)).value();
    tables.set_loan(loan.sums(map, kRegion, {&twin, 1}, snapshot::source_of(store_)).value());
    std::vector<bool> is_apart(map.segments().size(), true);
    is_apart[shared.value] = false;
    pb::Week week;
    tables.save(is_apart, week, store_);
    return week;
  }

  Town town_ = town(100);
};

TEST_F(JoinedWeek, RoadsKeepTheirPacesWhenTheirRegionsBecomeOne) {
  const Town cut = town(1);
  maps_.add(cut.map());
  ASSERT_NE(cut.map().region_of(cut.segment("AB")), cut.map().region_of(cut.segment("BC")));
  pb::SealRequest request;
  request.set_level(3);
  request.mutable_inheritance()->set_map(cut.map().id());
  const auto add = [&](SegmentId road, float pace, float rush) {
    pb::Inheritance::Source& source = *request.mutable_inheritance()->add_sources();
    source.set_region(cut.map().region_of(road).value);
    *source.mutable_week() =
        imported(cut.map(), {typical(cut.map(), road, pace, rush)}, {}, false, cut.map().region_of(road));
  };
  add(cut.segment("AB"), 10, 1);
  add(cut.segment("BC"), 1, 2);
  expect_own_paces(seal(town_.map(), request).week);
}

TEST_F(JoinedWeek, ARollBackTellsTheSameFileOnOtherRoadsFromARepeat) {
  const Town cut = town(1);
  maps_.add(cut.map());
  const Files west = typical(town_.map(), town_.segment("AB"), 10, 1);
  const pb::Week former = imported(town_.map(), {west});
  const auto back_from = [&](std::string_view name, float pace, float rush) {
    const RegionId region = cut.map().region_of(cut.segment(name));
    Files again = typical(cut.map(), cut.segment(name), pace, rush);
    again.sources = west.sources;
    pb::SealRequest request = inheriting(cut.map(), imported(cut.map(), {again}, {}, false, region), former);
    request.mutable_inheritance()->mutable_sources(0)->set_region(region.value);
    return seal(town_.map(), request).week;
  };
  const pb::Week joined = back_from("BC", 1, 2);
  EXPECT_FALSE(snapshot::is_damaged(joined));
  expect_own_paces(joined);
  EXPECT_EQ(snapshot::blobs_of(back_from("AB", 10, 1)), snapshot::blobs_of(former));
}

TEST_F(JoinedWeek, OldRoadsKeepTheirPacesWhenAFileIsImportedAgainForNewOnes) {
  Files file = typical(town_.map(), town_.segment("BC"), 1, 2);
  const pb::Week before = imported(town_.map(), {file});
  file.sums.add(typical(town_.map(), town_.segment("AB"), 10, 1).sums);
  expect_own_paces(imported(town_.map(), {file}, before, true));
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
  std::array<Files, 2> halves;
  for (Slot slot = 0; slot < kSlotsInWeek; ++slot) {
    const bool is_morning = slot % kSlotsInDay < kSlotsInDay / 2;
    halves[is_morning ? 0 : 1].learn(town_.map(), kRegion, {{slot, {1}}, {{road.value, {is_morning ? 3.F : 1.F}, 2}}});
  }
  const pb::Week week = imported(town_.map(), {halves[0], halves[1]});
  EXPECT_NEAR(pace_at(town_.map(), week, road, 6), 3, 0.15);
  EXPECT_NEAR(pace_at(town_.map(), week, road, 18), 1, 0.05);
}

TEST_F(JoinedWeek, ABorrowerOfOneRoadGetsNothingOfTheOthersPace) {
  const map::Map& map = town_.map();
  const pb::Week cars =
      imported(map, {typical(map, town_.segment("BC"), 1, 1), typical(map, town_.segment("AB"), 10, 1)});
  EXPECT_NEAR(usual_pace(town_, borrowed({}, cars), "AB"), 10, 0.5);
}

TEST_F(JoinedWeek, ALaneKeepsItsOwnRushBesideABorrowedRoad) {
  const map::Map& map = town_.map();
  const SegmentId shared = town_.segment("AB");
  const SegmentId lane = town_.segment("BC");
  const pb::Week week =
      borrowed(imported(map, {typical(map, lane, 1, 3)}), imported(map, {typical(map, shared, 1, 1)}));
  EXPECT_NEAR(pace_at(map, week, shared, 8), 1, 0.05);
  EXPECT_GT(pace_at(map, week, lane, 8) / pace_at(map, week, lane, 14), 2.5);
}

TEST_F(JoinedWeek, ARoadThatCarsDoNotShareKeepsItsWeekWhenTheirsIsReset) {
  const map::Map& map = town_.map();
  const SegmentId shared = town_.segment("AB");
  const pb::Week own = borrowed(imported(map, {typical(map, town_.segment("BC"), 1, 3)}), {});
  const pb::Week with_loan = borrowed(own, imported(map, {typical(map, shared, 5, 2)}));
  ASSERT_GT(pace_at(map, with_loan, shared, 14), 4);
  EXPECT_EQ(snapshot::blobs_of(borrowed(with_loan, {})), snapshot::blobs_of(own));
}

TEST_F(CarriedWeek, ItIsReadAgainstNoOtherMapOrRegion) {
  const pb::Week week = seal(shorter_.map(), inheriting(whole_.map(), learned())).week;
  EXPECT_FALSE(ingest::WeekTables::load(whole_.map(), kRegion, week, snapshot::source_of(store_)));
  EXPECT_FALSE(ingest::WeekTables::load(shorter_.map(), RegionId{5}, week, snapshot::source_of(store_)));
}

TEST_F(CarriedWeek, OnlyAForcedSwitchLeavesAnUnreadableOneBehind) {
  pb::Week week = learned();
  week.mutable_tables(0)->set_roads(0, week.tables(0).sources());
  pb::SealRequest request = inheriting(whole_.map(), week);
  EXPECT_NE(seal(shorter_.map(), request).weeks_inherited, snapshot::mark_of_weeks_to_inherit(request));
  EXPECT_THAT(seal(shorter_.map(), request).problem, testing::HasSubstr("--force"));
  request.set_may_leave_weeks(true);
  EXPECT_EQ(seal(shorter_.map(), request).weeks_inherited, snapshot::mark_of_weeks_to_inherit(request));
}

TEST_F(CarriedWeek, OneThatIsDamagedStaysSoOnTheNextMap) {
  for (const store::BlobHash lost : snapshot::blobs_of(learned().tables(0))) {
    pb::Week week = learned();
    snapshot::cut_out({&lost, 1}, week);
    EXPECT_TRUE(snapshot::is_damaged(seal(shorter_.map(), inheriting(whole_.map(), week)).week));
  }
}

TEST_F(CarriedWeek, EvenAForcedSwitchWaitsForOneThatIsLate) {
  const pb::Week week = learned();
  store_.erase(week.tables(0).roads(0));
  pb::SealRequest request = inheriting(whole_.map(), week);
  request.set_may_leave_weeks(true);
  EXPECT_NE(seal(shorter_.map(), request).weeks_inherited, snapshot::mark_of_weeks_to_inherit(request));
}

}  // namespace
}  // namespace kestrel::history
