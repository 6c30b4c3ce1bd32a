#include <gmock/gmock.h>

#include "history/weeks.h"
#include "ingest/history/typical_speeds.h"
#include "ingest/owner/lesson_format.h"
#include "snapshot/format.h"
#include "snapshot/overrides/overrides.h"
#include "snapshot/places.h"
#include "snapshot/week/week_damage.h"
#include "snapshot/weights/layers.h"
#include "snapshot/weights/metric_recipe.h"
#include "support/town.h"
#include "traffic/old_probes.h"
#include "traffic/region_traffic.h"

namespace kestrel::history {
namespace {

namespace pb = snapshot::pb;
using ingest::WeekKeeper;

constexpr RegionId kRegion{0};
constexpr int64_t kMinuteMs = 60'000;
constexpr int64_t kHourMs = 60 * kMinuteMs;
constexpr int64_t kDayMs = 24 * kHourMs;
// 2027-01-04. The town keeps UTC.
constexpr int64_t kMondayMs = 1'799'020'800'000;
constexpr int64_t kNextMondayMs = kMondayMs + 7 * kDayMs;

class WeekTest : public testing::TestWithParam<FeatureLevel> {
 protected:
  WeekTest() {
    manifest_.set_version(snapshot::manifest_version(GetParam()));
    manifest_.add_seals();
  }

  // On AB. One with no start is in the seal.
  void set_override(std::string_view action, double kmh, int64_t start_ms, int64_t end_ms) {
    const snapshot::SetSpeed row{town_.segment("AB"), kmh == 0 ? map::Speed::closed() : map::Speed::from_kmh(kmh),
                                 action == snapshot::kSpeedFileAction};
    const std::string blob = snapshot::encode_override({&row, 1});
    store_[hash64(blob)] = std::make_shared<const std::string>(blob);
    pb::Override& entry = *manifest_.mutable_overrides()->add_overrides();
    entry.mutable_about()->set_action(std::string{action});
    entry.mutable_about()->set_start_unix_ms(start_ms);
    entry.mutable_about()->set_expires_unix_ms(end_ms);
    entry.add_regions(0);
    entry.set_blob(hash64(blob));
    if (start_ms != 0) return;
    manifest_.mutable_seals(0)->add_overrides(entry.blob());
    today_.speeds[row.segment.value] = row.speed;
  }
  snapshot::RegionSpeeds in_slot(int64_t unix_ms) const {
    return snapshot::MetricRecipe{town_.map(), manifest_, {}, snapshot::source_of(store_), {.slot = TimeSlot{unix_ms}}}
        .speeds(kRegion, today_)
        .value();
  }

  // Eastbound, working days' mornings take three times as long.
  Lesson lesson_at(int64_t unix_ms) const {
    const int64_t hour = unix_ms % kDayMs / kHourMs;
    const bool is_rush = (unix_ms - kMondayMs) / kDayMs % 7 < 5 && hour >= 7 && hour < 10;
    Lesson lesson{{slot_at(unix_ms)}};
    for (const char* name : {"AB", "BC"}) lesson.roads.push_back({town_.segment(name).value, {is_rush ? 3.F : 1.F}, 5});
    for (const char* name : {"CB", "BA"}) lesson.roads.push_back({town_.segment(name).value, {}, 5});
    return lesson;
  }

  // As a new owner would each time.
  WeekKeeper::Update seal(int64_t unix_ms, const std::vector<Lesson>& lessons = {}, const pb::Week* offered = nullptr) {
    pb::SealRequest request;
    request.set_level(GetParam());
    *request.mutable_previous() = manifest_.seals(0);
    if (offered != nullptr) {
      *request.add_offered_weeks() = *offered;
      if (!is_late_offer_) request.mutable_offered_weeks(0)->set_losses(manifest_.seals(0).week().losses());
    }
    // As the publisher orders once the store has lost a blob.
    for (const store::BlobHash blob : snapshot::blobs_of(request.previous().week())) {
      if (!store_.contains(blob)) request.set_rewrite(true);
    }
    WeekKeeper keeper{town_.map(), kRegion};
    WeekKeeper::Update update = seal_week(keeper, request, lessons, unix_ms, store_);
    *manifest_.mutable_seals(0)->mutable_week() = update.week;
    manifest_.mutable_seals(0)->set_made_unix_ms(unix_ms);
    return update;
  }

  void live(int64_t from_ms, int64_t until_ms) {
    for (int64_t ms = from_ms; ms < until_ms; ms += kSlotMs) seal(ms + kSlotMs, {lesson_at(ms)});
  }

  double foreseen_s(std::string_view name, int64_t unix_ms) const {
    const auto speeds =
        snapshot::forecast(town_.map(), manifest_, kRegion, unix_ms, today_, snapshot::source_of(store_));
    return seconds_in(value_or_fail(speeds), name);
  }
  double seconds_in(const auto& all, std::string_view name) const {
    const SegmentId id = town_.segment(name);
    return town_.map().weight(id, all.speeds[id.value]).with(all.waits[id.value]).ms() / 1000.0;
  }
  snapshot::ForecastBasis basis(int64_t unix_ms) const { return snapshot::forecast_basis(manifest_, kRegion, unix_ms); }

  // From A to C, with a car every minute. They ascend by time.
  std::vector<traffic::Fix> cars(int64_t from_ms, int count, float m_s, traffic::DriverHash first_driver = 1) const {
    std::vector<traffic::Fix> fixes;
    for (int car = 0; car < count; ++car) {
      for (int64_t second = 0; m_s * static_cast<float>(second) < 2000; second += 5) {
        const Coordinate place = Plane{town_.place('A')}.to_coordinate({m_s * static_cast<double>(second), 0});
        fixes.push_back({first_driver + car, from_ms + car * kMinuteMs + 1000 * second, place, 90, m_s, 5});
      }
    }
    std::ranges::stable_sort(fixes, {}, &traffic::Fix::unix_ms);
    return fixes;
  }

  pb::Week week_of(const std::vector<traffic::Fix>& fixes) {
    Files files;
    traffic::for_each_lesson(town_.map(), kRegion, fixes, traffic::sources_of(fixes),
                             [&](const Lesson& lesson) { files.learn(town_.map(), kRegion, lesson); });
    return files.offer(store_);
  }

  // Of today's deviation, in the middle of the next slot.
  static double share_kept() { return GetParam() < 3 ? 0.46 : 0.3; }

  pb::Week& week() { return *manifest_.mutable_seals(0)->mutable_week(); }
  const pb::WeekTable& table(pb::WeekTable::Origin origin) {
    return *std::ranges::find_if(week().tables(),
                                 [=](const auto& one) { return one.origin() == origin && !one.is_broken(); });
  }
  void lose(store::BlobHash blob) { ASSERT_TRUE(snapshot::cut_out({&blob, 1}, week())); }

  traffic::Estimate run(std::span<const traffic::Fix> fixes, int64_t from_ms, int64_t until_ms) {
    traffic::Estimate estimate;
    for (int64_t ms = from_ms; ms < until_ms; ms += 5000) {
      traffic_.add(std::ranges::equal_range(fixes, ms, {}, &traffic::Fix::unix_ms), ms);
      traffic_.advance(ms);
      estimate = traffic_.estimate();
    }
    return estimate;
  }

  // Each segment takes 100 s.
  test::Town town_{"A-B-C", {.column_m = 500, .edit = [](std::string_view, map::Segment& segment) {
                               segment.road_class = map::RoadClass::kPrimary;
                             }}};
  traffic::RegionTraffic traffic_{town_.map(), kRegion, {}};
  snapshot::RegionSpeeds today_{std::vector<map::Speed>(4, map::Speed::from_kmh(36))};
  pb::Manifest manifest_;
  snapshot::Blobs store_;
  // Else an offer is taken to have been made for the week as it is.
  bool is_late_offer_ = false;
};

INSTANTIATE_TEST_SUITE_P(, WeekTest, testing::Values(3), testing::PrintToStringParamName());
// Of the rules that need no learning, which older snapshots share.
class WeekAtAnyLevel : public WeekTest {};
INSTANTIATE_TEST_SUITE_P(, WeekAtAnyLevel, testing::Values(1, 2, 3), testing::PrintToStringParamName());
class WeekAtLevelTwo : public WeekTest {};
INSTANTIATE_TEST_SUITE_P(, WeekAtLevelTwo, testing::Values(2, 3), testing::PrintToStringParamName());

TEST_P(WeekTest, ARushHourIsForeseenOnlyInItsDirectionAndOnItsDays) {
  live(kMondayMs, kNextMondayMs);
  EXPECT_NEAR(foreseen_s("AB", kNextMondayMs + 8 * kHourMs), 300, 30);
  EXPECT_NEAR(foreseen_s("BA", kNextMondayMs + 8 * kHourMs), 100, 10);
  EXPECT_NEAR(foreseen_s("AB", kNextMondayMs + 13 * kHourMs), 100, 10);
  EXPECT_NEAR(foreseen_s("AB", kNextMondayMs + 6 * kDayMs + 8 * kHourMs), 100, 10);
}

TEST_P(WeekTest, AWeekendThatWasNeverSeenHasNoRushHour) {
  live(kMondayMs, kMondayMs + 3 * kDayMs);
  EXPECT_GT(foreseen_s("AB", kMondayMs + 4 * kDayMs + 8 * kHourMs), 250);
  EXPECT_LT(foreseen_s("AB", kMondayMs + 5 * kDayMs + 8 * kHourMs), 150);
}

TEST_P(WeekTest, TheFirstDaysJamsAreNotYetUsual) {
  live(kMondayMs + 7 * kHourMs, kMondayMs + 10 * kHourMs);
  EXPECT_FALSE(basis(kMondayMs + kDayMs).has_history);
  EXPECT_NEAR(foreseen_s("AB", kMondayMs + kDayMs + 8 * kHourMs), 100, 0.5);
}

TEST_P(WeekAtAnyLevel, AJamFadesWithTheHorizonAndAClosedRoadCountsAsUsual) {
  seal(kMondayMs);
  today_.speeds[town_.segment("AB").value] = map::Speed::from_kmh(6);
  today_.speeds[town_.segment("BC").value] = map::Speed::closed();
  EXPECT_NEAR(foreseen_s("AB", kMondayMs), 600, 3);
  EXPECT_NEAR(foreseen_s("AB", kMondayMs + kSlotMs), 100 + share_kept() * 500, 15);
  EXPECT_NEAR(foreseen_s("AB", kMondayMs + 3 * kHourMs), 100, 0.5);
  EXPECT_NEAR(foreseen_s("BC", kMondayMs), 100, 0.5);
}

TEST_P(WeekAtLevelTwo, ASpeedFileHoldsWhileItLastsAndAJamFadesIntoIt) {
  seal(kMondayMs);
  std::vector<snapshot::SetSpeed> rows;
  for (const SegmentId id : town_.map().segments()) rows.push_back({id, map::Speed::from_kmh(18), true});
  pb::Override& file = *manifest_.mutable_overrides()->add_overrides();
  file.mutable_about()->set_action(std::string{snapshot::kSpeedFileAction});
  file.mutable_about()->set_expires_unix_ms(kMondayMs + kDayMs);
  file.add_regions(0);
  file.set_blob(1);
  store_[1] = std::make_shared<const std::string>(snapshot::encode_override(rows));
  std::ranges::fill(today_.speeds, map::Speed::from_kmh(18));
  today_.speeds[town_.segment("AB").value] = map::Speed::from_kmh(6);
  const snapshot::Measured measured{today_.speeds, {}, std::vector(rows.size(), traffic::kJamEvidence)};
  const std::span<const snapshot::SetSpeed> of_file{rows};
  store_[2] = std::make_shared<const std::string>(encode_jams(measured, town_.map().segments(), {&of_file, 1}));
  manifest_.mutable_seals(0)->set_jams(2);
  const auto seconds = [&](std::string_view name, int64_t ahead_ms) {
    const MetricId metric{.slot = TimeSlot{kMondayMs + ahead_ms}};
    return seconds_in(snapshot::MetricRecipe{town_.map(), manifest_, {}, snapshot::source_of(store_), metric}
                          .speeds(kRegion, today_)
                          .value(),
                      name);
  };
  EXPECT_NEAR(seconds("AB", 0), 600, 3);
  EXPECT_NEAR(seconds("AB", kSlotMs), 200 + share_kept() * 400, 15);
  EXPECT_NEAR(seconds("BC", kSlotMs), 200, 1);
  EXPECT_NEAR(seconds("AB", 9 * kHourMs), 200, 1);
  EXPECT_NEAR(seconds("AB", kDayMs), 100, 1);
  file.mutable_about()->set_start_unix_ms(kMondayMs + kMinuteMs);
  EXPECT_NEAR(seconds("AB", 0), 600, 3);
}

TEST_P(WeekAtLevelTwo, ASpeedCountsForItsShareOfASlotAndAClosureTakesItWhole) {
  constexpr int64_t kSlot = kMondayMs + kDayMs;
  seal(kMondayMs);
  set_override(snapshot::kSpeedAction, 9, kSlot - kMinuteMs, kSlot + kSlotMs + 10 * kMinuteMs);
  EXPECT_NEAR(seconds_in(in_slot(kSlot - kSlotMs), "AB"), 110, 1);
  EXPECT_NEAR(seconds_in(in_slot(kSlot), "AB"), 400, 1);
  EXPECT_NEAR(seconds_in(in_slot(kSlot + kSlotMs), "AB"), 200, 1);
  set_override(snapshot::kSpeedFileAction, 0, kSlot + 1000, kSlot + 2000);
  EXPECT_TRUE(in_slot(kSlot).speeds[town_.segment("AB").value].is_closed());
}

TEST_P(WeekAtLevelTwo, OfThePresentSlotOnlyTheRestCountsAndAFileLeavesNothingBehind) {
  const auto key = [&] { return snapshot::metric_key(manifest_, kRegion, {.slot = TimeSlot{kMondayMs}}); };
  set_override(snapshot::kSpeedFileAction, 9, 0, kMondayMs + 20 * kMinuteMs);
  seal(kMondayMs);
  EXPECT_NEAR(seconds_in(in_slot(kMondayMs), "AB"), 300, 1);
  const uint64_t first_key = key();
  seal(kMondayMs + 15 * kMinuteMs);
  EXPECT_NEAR(seconds_in(in_slot(kMondayMs), "AB"), 200, 1);
  EXPECT_NE(key(), first_key);
  EXPECT_NEAR(seconds_in(in_slot(kMondayMs + kSlotMs), "AB"), 100, 1);
}

TEST_P(WeekAtAnyLevel, ASnapshotOfLevelOneKeepsItsWeights) {
  manifest_.set_version(snapshot::manifest_version(1));
  seal(kMondayMs);
  set_override(snapshot::kSpeedFileAction, 6, 0, kMondayMs + kDayMs);
  set_override(snapshot::kSpeedAction, 9, kNextMondayMs, kNextMondayMs + kMinuteMs);
  EXPECT_NEAR(seconds_in(in_slot(kMondayMs), "AB"), 600, 1);
  EXPECT_NEAR(seconds_in(in_slot(kMondayMs + 9 * kHourMs), "AB"), 100, 1);
  EXPECT_NEAR(seconds_in(in_slot(kNextMondayMs), "AB"), 400, 1);
}

TEST_P(WeekTest, ARushThatStaysAwayMakesNoLaterSlotFasterThanFreeFlow) {
  constexpr int64_t kNowMs = kMondayMs + 24 * kDayMs + 9 * kHourMs;
  live(kMondayMs, kNowMs);
  const auto fastest_s = [&] {
    return std::min(foreseen_s("AB", kNowMs + 3 * kSlotMs), foreseen_s("AB", kNowMs + 4 * kSlotMs));
  };
  EXPECT_GE(fastest_s(), 99.5);
  manifest_.set_version(snapshot::manifest_version(1));
  EXPECT_LT(fastest_s(), 99.5);
}

TEST_P(WeekTest, ARushThatStaysAwayMakesNoLaterSlotFasterThanAYoungWeeksFreeFlow) {
  constexpr int64_t kNowMs = kMondayMs + 3 * kDayMs + 9 * kHourMs;
  live(kMondayMs, kNowMs);
  const auto fastest_s = [&] {
    return std::min(foreseen_s("AB", kNowMs + 3 * kSlotMs), foreseen_s("AB", kNowMs + 4 * kSlotMs));
  };
  // The week's own estimate of free flow, a week later, when nothing of today is left.
  const double free_s = std::min(
      {100., foreseen_s("AB", kNowMs + 7 * kDayMs + 3 * kSlotMs), foreseen_s("AB", kNowMs + 7 * kDayMs + 4 * kSlotMs)});
  ASSERT_GT(free_s, 98);
  EXPECT_GE(fastest_s(), free_s - 0.5);
  manifest_.set_version(snapshot::manifest_version(1));
  EXPECT_LT(fastest_s(), free_s - 0.5);
}

TEST_P(WeekTest, AnExpectedJamThatHasClearedSpeedsUpNoOtherRoad) {
  traffic::Expected expected{std::vector<Going>(4)};
  for (const char* name : {"AB", "BC"}) expected.roads[town_.segment(name).value].pace = 4;
  traffic_.expect(expected);
  const traffic::Estimate estimate = run(cars(kMondayMs, 20, 10), kMondayMs, kMondayMs + 20 * kMinuteMs);
  EXPECT_LT(seconds_in(estimate, "AB"), 250);
  EXPECT_NEAR(seconds_in(estimate, "BA"), 100, 1);
}

TEST_P(WeekTest, AnExpectedStandstillGivesWayToManyCarsThatDriveThroughButNotToOne) {
  traffic::Expected expected{std::vector<Going>(4)};
  expected.roads[town_.segment("AB").value].pace = 36;
  traffic_.expect(expected);
  EXPECT_GT(seconds_in(run(cars(kMondayMs, 1, 10), kMondayMs, kMondayMs + 2 * kMinuteMs), "AB"), 1000);
  constexpr int64_t kLaterMs = kMondayMs + 2 * kMinuteMs;
  std::vector<traffic::Fix> fixes;
  for (const int64_t third : {0, 1, 2})
    std::ranges::copy(cars(kLaterMs + third * 20'000, 10, 10, 100 * (third + 1)), std::back_inserter(fixes));
  std::ranges::stable_sort(fixes, {}, &traffic::Fix::unix_ms);
  EXPECT_LT(seconds_in(run(fixes, kLaterMs, kLaterMs + 6 * kMinuteMs), "AB"), 125);
}

TEST_P(WeekTest, AFarForecastChangesWithTheWeekAlone) {
  live(kMondayMs, kMondayMs + 2 * kDayMs);
  const snapshot::ForecastBasis far = basis(kNextMondayMs);
  const snapshot::ForecastBasis near = basis(kMondayMs + 2 * kDayMs + kHourMs);
  manifest_.mutable_seals(0)->add_speed_changes(1);
  seal(kMondayMs + 2 * kDayMs + 5000);
  EXPECT_TRUE(far.has_history && !far.uses_today && near.uses_today);
  EXPECT_EQ(basis(kNextMondayMs).key, far.key);
  EXPECT_NE(basis(kMondayMs + 2 * kDayMs + kHourMs).key, near.key);
  live(kMondayMs + 2 * kDayMs, kMondayMs + 2 * kDayMs + kSlotMs);
  EXPECT_NE(basis(kNextMondayMs).key, far.key);
}

TEST_P(WeekTest, NoProbeCountsTwiceButOtherProbesOfTheSameTimeCount) {
  const std::vector<traffic::Fix> fixes = cars(kMondayMs, 5, 5);
  const pb::Week file = week_of(fixes);
  const pb::Week longer_file = week_of(cars(kMondayMs, 6, 5));
  const pb::Week other_file = week_of(cars(kMondayMs + 1000, 5, 7));
  EXPECT_EQ(seal(kNextMondayMs, {}, &file).week.generation(), 1);
  EXPECT_THAT(seal(kNextMondayMs, {}, &file).new_blobs, testing::IsEmpty());
  EXPECT_EQ(seal(kNextMondayMs, {}, &longer_file).week.generation(), 1);
  EXPECT_EQ(seal(kNextMondayMs, {}, &other_file).week.generation(), 2);

  const pb::Week heard_live = week_of(cars(kNextMondayMs, 5, 5));
  EXPECT_EQ(seal(kNextMondayMs + kSlotMs, {lesson_at(kNextMondayMs)}).week.generation(), 3);
  EXPECT_EQ(seal(kNextMondayMs + kSlotMs, {lesson_at(kNextMondayMs)}, &heard_live).week.generation(), 3);
}

TEST_P(WeekTest, NoFileCountsAgainAfterYearsOfOthers) {
  const auto offer_of = [this](Slot first, Slot count) {
    Files files;
    for (Slot slot = first; slot < first + count; ++slot)
      files.learn(town_.map(), kRegion, {{slot, {7}}, {{0, {2}, 1}}});
    return files.offer(store_);
  };
  constexpr Slot kYear = Slot{365} * kSlotsInDay;
  const std::array files{offer_of(kVendorsSlot, 1), offer_of(0, 1), offer_of(1 + kYear, kYear), offer_of(1, kYear)};
  for (const pb::Week& file : files) seal(kMondayMs, {}, &file);
  week().clear_offers();
  for (const pb::Week& file : files) EXPECT_EQ(seal(kMondayMs, {}, &file).week.generation(), files.size());
}

TEST_P(WeekTest, AVendorsTypicalWeekStartsOnSundayAndGivesWayToProbes) {
  std::string row = "from,to,speeds\r\n65,66";
  for (int hour = 0; hour < 168; ++hour) row += hour >= 24 + 12 && hour < 24 + 16 ? ",18" : ",36";
  const ingest::TypicalSpeeds speeds{town_.map(), LineReader::of_text(row, "file")};
  const pb::Week typical = Files{{speeds.source()}, speeds.table_of(kRegion)}.offer(store_);
  seal(kMondayMs, {}, &typical);
  const double by_vendor_s = foreseen_s("AB", kNextMondayMs + 14 * kHourMs);
  EXPECT_GT(by_vendor_s, 170);
  EXPECT_LT(foreseen_s("AB", kNextMondayMs - kDayMs + 14 * kHourMs), 110);
  live(kMondayMs, kMondayMs + 21 * kDayMs);
  EXPECT_LT(foreseen_s("AB", kMondayMs + 28 * kDayMs + 14 * kHourMs), 110);
  EXPECT_THROW((ingest::TypicalSpeeds{town_.map(), LineReader::of_text(row + ",1", "file")}), Failure);
}

TEST_P(WeekTest, AVendorsWeekGoesByItsHeaderAndLosesNoRowBeforeItsFirstSoundOne) {
  const auto source_of = [&](std::string file, int slow_day) {
    for (int hour = 0; hour < 168; ++hour) file += hour / 24 == slow_day ? ",18" : ",36";
    return ingest::TypicalSpeeds{town_.map(), LineReader::of_text(file, "file")}.source().marks;
  };
  const auto slow_monday = source_of("65,66", 1);
  EXPECT_NE(source_of("65,66", 0), slow_monday);
  EXPECT_EQ(source_of("Typical speeds\nfrom,to,Sun 00:00\n65,66", 1), slow_monday);
  EXPECT_EQ(source_of("from,to,speed_Monday_0000\n65,66", 0), slow_monday);
  EXPECT_EQ(source_of("to_osm_node,from_osm_node,Sat 00:00\n66,65", 2), slow_monday);
  EXPECT_EQ(source_of("Acme,Sweden,monthly mean\n65,66", 1), slow_monday);
  EXPECT_EQ(source_of("from,to,Mon 00:00\nid,id,km/h\n65,66", 0), slow_monday);
  EXPECT_THROW(source_of("1.23457E+11,1.23457E+11,12\n65,66", 1), Failure);
}

TEST_P(WeekTest, AVendorsFileIsReadByItsHeaderOrRefused) {
  constexpr std::array kDays{"Sun", "Mon", "Tue", "Wed", "Thu", "Fri", "Sat"};
  // Each day has a speed of its own.
  const auto file = [&](std::string header, std::string row, int first_hour, char separator = ',') {
    for (int hour = first_hour; hour < first_hour + 168; ++hour) {
      header += fmt::format("{}{} {:02}:00", separator, kDays[hour / 24 % 7], hour % 24);
      row += fmt::format("{}{}{}5", separator, 10 + hour / 24 % 7, separator == ';' ? ',' : '.');
    }
    return fmt::format("{}\n{}{}\n", header, row, separator);
  };
  // The source is a hash of the rows as they were read.
  const auto read = [&](const std::string& text) {
    return ingest::TypicalSpeeds{town_.map(), LineReader::of_text(text, "file")}.source();
  };
  const std::string plain = file("from_osm_node,to_osm_node", "65,66", 0);
  for (int day = 1; day < 7; ++day) EXPECT_EQ(read(file("a,b", "65,66", 24 * day)), read(plain));
  EXPECT_EQ(read(file("to_osm_node,from_osm_node", "66,65", 0)), read(plain));
  EXPECT_EQ(read("Typical speeds\n" + file("From;To", "65;66", 0, ';')), read(plain));
  EXPECT_EQ(read(plain + file("to|from", "66|65", 24, '|')), read(plain + plain));
  EXPECT_THROW(read(file("from,to", "65,66", 4)), Failure);
  const std::string row = plain.substr(plain.find('\n') + 1);
  for (const char* spoilt : {"1.23457E+11", "#N/A"}) EXPECT_THROW(read(spoilt + row.substr(2) + row), Failure);
}

TEST_P(WeekTest, AVendorsSharpRushKeepsItsEdges) {
  std::string row = "65,66";
  for (int hour = 0; hour < 168; ++hour) row += hour % 24 / 2 == 4 ? ",7.2" : ",36";
  const ingest::TypicalSpeeds speeds{town_.map(), LineReader::of_text(row, "file")};
  const pb::Week typical = Files{{speeds.source()}, speeds.table_of(kRegion)}.offer(store_);
  seal(kMondayMs, {}, &typical);
  for (int64_t ms = kNextMondayMs; ms < kNextMondayMs + 7 * kDayMs; ms += kSlotMs)
    EXPECT_NEAR(foreseen_s("AB", ms) / (ms % kDayMs / kHourMs / 2 == 4 ? 500 : 100), 1, 0.03);
}

TEST_P(WeekTest, OneDeviceMakesNoJamUsualButTwoDo) {
  const auto seconds_after = [&](int walkers) {
    manifest_.mutable_seals(0)->clear_week();
    std::vector<traffic::Fix> fixes = cars(kMondayMs, walkers, 1.5F);
    // Each drives the first 200 m.
    std::erase_if(fixes, [&](const traffic::Fix& fix) { return distance_m(town_.place('A'), fix.place) < 200; });
    for (int walker = 0; walker < walkers; ++walker) {
      for (const traffic::Fix& fix : cars(kMondayMs + walker * kMinuteMs + 110'000, 1, 10, 1 + walker)) {
        if (distance_m(town_.place('A'), fix.place) < 199) fixes.push_back(fix);
      }
    }
    std::ranges::stable_sort(fixes, {}, &traffic::Fix::unix_ms);
    const pb::Week offered = week_of(fixes);
    seal(kMondayMs + kDayMs, {}, &offered);
    return std::max(foreseen_s("AB", kNextMondayMs + kSlotMs / 2), foreseen_s("BC", kNextMondayMs + kSlotMs / 2));
  };
  EXPECT_LT(seconds_after(1), 260);
  EXPECT_GT(seconds_after(2), 450);
}

TEST_P(WeekTest, APlaceFarFromEveryRoadThatItKnowsHasNoHistory) {
  live(kMondayMs, kMondayMs + 2 * kDayMs);
  const auto lacks_history = [this](double east_m) {
    const std::array point{Plane{town_.place('C')}.to_coordinate({east_m, 0})};
    return snapshot::PlaceIndex{manifest_, std::array{std::optional{Instant{}}}}.without_history(point).has_value();
  };
  EXPECT_FALSE(lacks_history(0));
  EXPECT_FALSE(lacks_history(4'000));
  EXPECT_TRUE(lacks_history(16'000));
  // As 0.9.0 stored it.
  manifest_.mutable_seals(0)->mutable_week()->clear_square_steps();
  EXPECT_FALSE(lacks_history(0));
}

TEST_P(WeekTest, ItsBytesDoNotDependOnWhoDrove) {
  ASSERT_GT(week_of(cars(kMondayMs, 1, 5, 1)).tables(0).roads_size(), 0);
  EXPECT_EQ(snapshot::blobs_of(week_of(cars(kMondayMs, 1, 5, 1))),
            snapshot::blobs_of(week_of(cars(kMondayMs, 1, 5, 777))));
}

TEST_P(WeekTest, AnOfferThatDoesNotFitChangesNothing) {
  pb::Week offered = week_of(cars(kMondayMs, 5, 5));
  offered.mutable_tables(0)->set_roads(0, offered.tables(0).sources());
  EXPECT_EQ(seal(kNextMondayMs, {}, &offered).week.generation(), 0);
}

TEST_P(WeekTest, AnOfferThatCameTwiceIsTakenAgainIfItsSealWasNotCommitted) {
  pb::SealRequest request;
  request.set_level(GetParam());
  const pb::Week offered = week_of(cars(kMondayMs, 5, 5));
  for (int copy = 0; copy < 2; ++copy) *request.add_offered_weeks() = offered;
  WeekKeeper keeper{town_.map(), kRegion};
  for (int round = 0; round < 2; ++round)
    EXPECT_EQ(seal_week(keeper, request, {}, kNextMondayMs, store_).week.offers_size(), 1) << round;
}

TEST_P(WeekTest, ALessonWhoseSealWasNotCommittedGoesIntoTheNext) {
  pb::SealRequest request;
  request.set_level(GetParam());
  WeekKeeper keeper{town_.map(), kRegion};
  const WeekKeeper::Update lost = keeper.update(request, std::array{lesson_at(kMondayMs)}, kMondayMs + kSlotMs);
  ASSERT_THAT(lost.new_blobs, testing::Not(testing::IsEmpty()));
  EXPECT_EQ(keeper.update(request, {}, kMondayMs + kSlotMs + 5000).new_blobs, lost.new_blobs);
}

TEST_P(WeekTest, NoStoredSumSaysWhenALoneCarDroveOnARoad) {
  const auto timed_sums_after = [&](const std::vector<traffic::Fix>& fixes, bool is_live) {
    week().Clear();
    if (is_live) {
      const int64_t from_ms = fixes.front().unix_ms;
      run(fixes, from_ms, from_ms + kSlotMs + 5000);
      seal(from_ms + kSlotMs, {traffic_.ended_lessons().begin(), traffic_.ended_lessons().end()});
    } else {
      const pb::Week file = week_of(fixes);
      seal(kNextMondayMs, {}, &file);
    }
    const Table sums =
        value_or_fail(snapshot::load_sums(town_.map(), kRegion, week().tables(0), snapshot::source_of(store_)));
    EXPECT_FALSE(sums.empty());
    return std::ranges::count_if(sums.roads, [](const RoadSum& sum) { return sum.hour != RoadSum::kAnyHour; });
  };
  for (const bool is_live : {false, true}) {
    EXPECT_EQ(timed_sums_after(cars(kMondayMs, 1, 5), is_live), 0);
    EXPECT_EQ(timed_sums_after(cars(kMondayMs + kHourMs, 2, 5, 10), is_live), 2);
  }
  // One driver who passes twice is still alone.
  std::vector<traffic::Fix> twice = cars(kMondayMs, 1, 10);
  std::ranges::copy(cars(kMondayMs + 15 * kMinuteMs, 1, 10), std::back_inserter(twice));
  EXPECT_EQ(timed_sums_after(twice, false), 0);
}

TEST_P(WeekTest, LostUsualSpeedsAreFittedAgainWithNoMark) {
  live(kMondayMs, kMondayMs + 2 * kDayMs);
  const double rush_s = foreseen_s("AB", kNextMondayMs + 8 * kHourMs);
  for (size_t lost = 0; lost < snapshot::forecast_blobs(manifest_, kRegion).size(); ++lost) {
    store_.erase(snapshot::forecast_blobs(manifest_, kRegion)[lost]);
    seal(kMondayMs + 2 * kDayMs);
    EXPECT_TRUE(basis(kNextMondayMs).has_history);
    EXPECT_NEAR(foreseen_s("AB", kNextMondayMs + 8 * kHourMs), rush_s, 1);
  }
}

TEST_P(WeekTest, ALostBlobOfTheLiveFeedCostsNoOtherAndDegradesDeparturesForADay) {
  live(kMondayMs, kMondayMs + kDayMs);
  const pb::Week whole = week();
  const snapshot::Blobs all = store_;
  constexpr int64_t kRushMs = kNextMondayMs + 8 * kHourMs;
  const double rush_s = foreseen_s("AB", kRushMs);
  const uint64_t key = basis(kRushMs).key;
  for (const store::BlobHash lost : snapshot::blobs_of(whole.tables(0))) {
    week() = whole;
    (store_ = all).erase(lost);
    EXPECT_GT(seal(kNextMondayMs).week.generation(), whole.generation());
    std::vector<store::BlobHash> rest = snapshot::blobs_of(whole);
    std::erase(rest, lost);
    EXPECT_EQ(snapshot::blobs_of(week()), rest);
    // Its usual speeds stand until the next lesson, and only the mark is new.
    EXPECT_EQ(foreseen_s("AB", kRushMs), rush_s);
    EXPECT_FALSE(basis(kRushMs).has_history);
    EXPECT_EQ(basis(kRushMs).key, key);
    live(kNextMondayMs, kNextMondayMs + kDayMs - kSlotMs);
    EXPECT_FALSE(basis(kNextMondayMs + 2 * kDayMs).has_history);
    live(kNextMondayMs + kDayMs - kSlotMs, kNextMondayMs + kDayMs);
    EXPECT_TRUE(basis(kNextMondayMs + 2 * kDayMs).has_history);
    EXPECT_GT(foreseen_s("AB", kNextMondayMs + kDayMs + 8 * kHourMs), 220);
  }
}

TEST_P(WeekTest, AnImportOfOtherProbesLeavesAWeekDamaged) {
  const pb::Week file = week_of(cars(kMondayMs - 2 * kDayMs, 20, 5));
  seal(kMondayMs, {}, &file);
  live(kMondayMs, kMondayMs + kDayMs);
  const pb::Week other = week_of(cars(kMondayMs - kDayMs, 20, 5));
  const pb::Week whole = week();
  for (const pb::WeekTable& table : whole.tables()) {
    for (const store::BlobHash lost : snapshot::blobs_of(table)) {
      week() = whole;
      lose(lost);
      const uint64_t before = week().generation();
      EXPECT_GT(seal(kNextMondayMs, {}, &other).week.generation(), before);
      EXPECT_TRUE(snapshot::is_damaged(week()));
    }
  }
}

TEST_P(WeekTest, AMendThatASecondLossOvertakesLeavesAWeekDamaged) {
  pb::Week file = week_of(cars(kMondayMs, 5, 5));
  seal(kNextMondayMs, {}, &file);
  const pb::Week whole = week();
  is_late_offer_ = true;
  lose(whole.tables(0).roads(0));
  file.set_losses(week().losses());
  lose(whole.tables(0).sources());
  EXPECT_TRUE(snapshot::is_damaged(seal(kNextMondayMs, {}, &file).week));
  file.set_losses(week().losses());
  EXPECT_FALSE(snapshot::is_damaged(seal(kNextMondayMs, {}, &file).week));
  EXPECT_EQ(snapshot::blobs_of(week()), snapshot::blobs_of(whole));
}

TEST_P(WeekTest, LiveProbesStandInForNoFileAndNeitherAMendNorAResetDropsThem) {
  const pb::Week file = week_of(cars(kMondayMs - kDayMs, 5, 5));
  seal(kMondayMs, {}, &file);
  lose(table(pb::WeekTable::PROBE_FILES).roads(0));
  live(kMondayMs, kMondayMs + 2 * kDayMs);
  const pb::Week remains = week();
  ASSERT_TRUE(snapshot::is_damaged(remains));
  const std::vector<store::BlobHash> live_feed = snapshot::blobs_of(table(pb::WeekTable::LIVE_FEED));
  const pb::Week reset = ingest::offer_to_reset(remains);
  for (const pb::Week* offer : {&file, &reset}) {
    week() = remains;
    EXPECT_FALSE(snapshot::is_damaged(seal(kNextMondayMs, {}, offer).week));
    EXPECT_EQ(snapshot::blobs_of(table(pb::WeekTable::LIVE_FEED)), live_feed);
  }
  // An offer comes with every request until it lapses.
  for (const pb::Week* offer : {&file, &reset}) seal(kNextMondayMs, {}, offer);
  EXPECT_EQ(week().tables_size(), 2);
}

TEST_P(WeekTest, FilesStandInForNoLiveProbes) {
  const pb::Week file = week_of(cars(kMondayMs - kDayMs, 5, 5));
  live(kMondayMs, kMondayMs + kHourMs);
  lose(table(pb::WeekTable::LIVE_FEED).roads(0));
  EXPECT_TRUE(snapshot::is_damaged(seal(kNextMondayMs, {}, &file).week));
  live(kNextMondayMs, kNextMondayMs + kDayMs);
  EXPECT_FALSE(snapshot::is_damaged(week()));
}

TEST_P(WeekTest, AfterALostIndexOnlyAllItsOwnFilesEndTheDamage) {
  const std::array files{week_of(cars(kMondayMs, 5, 5)), week_of(cars(kMondayMs + kDayMs, 5, 5))};
  for (const pb::Week& file : files) seal(kNextMondayMs, {}, &file);
  lose(week().tables(0).sources());
  const pb::Week damaged = week();
  EXPECT_TRUE(snapshot::is_damaged(seal(kNextMondayMs, {}, &files.back()).week));
  EXPECT_FALSE(snapshot::is_damaged(seal(kNextMondayMs, {}, &files.front()).week));

  week() = damaged;
  const pb::Week other = week_of(cars(kMondayMs - kDayMs, 80, 10));
  EXPECT_TRUE(snapshot::is_damaged(seal(kNextMondayMs, {}, &other).week));
}

TEST_P(WeekTest, ASecondLossAfterALostIndexKeepsTheDamage) {
  const std::array files{week_of(cars(kMondayMs, 5, 5)), week_of(cars(kMondayMs + kDayMs, 5, 5))};
  for (const pb::Week& file : files) seal(kNextMondayMs, {}, &file);
  lose(week().tables(0).sources());
  seal(kNextMondayMs, {}, &files.front());
  lose(table(pb::WeekTable::PROBE_FILES).roads(0));
  EXPECT_TRUE(snapshot::is_damaged(seal(kNextMondayMs, {}, &files.back()).week));
}

TEST_P(WeekTest, AnUnreadableWeekDegradesDeparturesAndIsKeptUntilAnImport) {
  live(kMondayMs, kMondayMs + 2 * kDayMs);
  week().mutable_tables(0)->set_roads(0, week().tables(0).sources());
  const std::vector<store::BlobHash> blobs = snapshot::blobs_of(week());
  EXPECT_EQ(snapshot::blobs_of(seal(kNextMondayMs + kSlotMs, {lesson_at(kNextMondayMs)}).week), blobs);
  EXPECT_NEAR(foreseen_s("AB", kNextMondayMs + 8 * kHourMs), 100, 0.5);
  EXPECT_FALSE(basis(kNextMondayMs + 8 * kHourMs).has_history);

  const pb::Week file = week_of(cars(kMondayMs + 8 * kHourMs, 20, 5));
  seal(kNextMondayMs + kSlotMs, {}, &file);
  EXPECT_GT(foreseen_s("AB", kNextMondayMs + 8 * kHourMs), 150);
  EXPECT_TRUE(basis(kNextMondayMs + 8 * kHourMs).has_history);
}

TEST(StoredLesson, ComesBackNearlyAsItWasAndOnlyIntoItsRegion) {
  const Lesson lesson{{7}, {{3, {0.4F, -4}, 0.25F}, {90, {10, 120}, 400, 1}}};
  const Lesson back = value_or_fail(ingest::decode_lesson(ingest::encode_lesson(lesson), 91));
  EXPECT_EQ(back.source, lesson.source);
  for (size_t at = 0; const Lesson::Road& road : lesson.roads) {
    const Lesson::Road& read = back.roads.at(at++);
    EXPECT_EQ(read.index, road.index);
    EXPECT_EQ(read.is_lone, road.is_lone);
    EXPECT_NEAR(read.going.pace / road.going.pace, 1, 0.02);
    EXPECT_NEAR(read.going.wait_s / road.going.wait_s, 1, 0.02);
    EXPECT_NEAR(read.passages / road.passages, 1, 0.02);
  }
  EXPECT_FALSE(ingest::decode_lesson(ingest::encode_lesson(lesson), 90));
}

TEST_P(WeekTest, TheLiveFeedGivesALessonWhenItsHalfHourEnds) {
  run(cars(kMondayMs, 10, 5), kMondayMs, kMondayMs + kSlotMs);
  EXPECT_THAT(traffic_.ended_lessons(), testing::IsEmpty());
  traffic_.advance(kMondayMs + kSlotMs);
  const std::span<const Lesson> lessons = traffic_.ended_lessons();
  ASSERT_EQ(lessons.size(), 1);
  EXPECT_EQ(lessons[0].source.slot, slot_at(kMondayMs));
  ASSERT_EQ(lessons[0].roads.size(), 2);
  EXPECT_NEAR(lessons[0].roads[0].going.pace, 2, 0.05);
}

TEST_P(WeekTest, ProbesOutweighTheWeekWhichStandsBeforeThemAndLongAfterAndDatesNoPlace) {
  constexpr int64_t kStartMs = kNextMondayMs + 8 * kHourMs;
  live(kMondayMs, kNextMondayMs);
  traffic_.expect(seal(kStartMs).expected.value_or(traffic::Expected{}));
  EXPECT_NEAR(seconds_in(run({}, kStartMs - kMinuteMs, kStartMs), "AB"), 300, 30);
  EXPECT_EQ(to_ms(traffic_.places().times().newest), 0);

  const std::vector<traffic::Fix> fixes = cars(kStartMs, 20, 10);
  EXPECT_LT(seconds_in(run(fixes, kStartMs, kStartMs + 20 * kMinuteMs), "AB"), 190);
  EXPECT_LT(seconds_in(run({}, kStartMs + 20 * kMinuteMs, kStartMs + 28 * kMinuteMs), "AB"), 220);
  EXPECT_NEAR(seconds_in(run({}, kStartMs + 28 * kMinuteMs, kStartMs + 4 * kHourMs), "AB"), 300, 40);
}

}  // namespace
}  // namespace kestrel::history
