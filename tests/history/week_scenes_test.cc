// Random towns whose true week is known, and fleets that drive them unevenly. KESTREL_WEEK_SEEDS asks for more seeds,
// and KESTREL_WEEK_FIRST_SEED for others.
#include <gmock/gmock.h>

#include <random>

#include "history/fit.h"
#include "history/old/usual.h"
#include "history/weeks.h"
#include "snapshot/week/columns.h"
#include "snapshot/week/old_format.h"
#include "snapshot/week/week_damage.h"
#include "support/maps.h"
#include "support/network_builder.h"

namespace kestrel::history {
namespace {

namespace pb = snapshot::pb;

constexpr RegionId kRegion{0};
constexpr Slot kMonday = 1'799'020'800'000 / kSlotMs;
constexpr uint32_t kStreets = 10;
constexpr Slot kLearned = 3 * kSlotsInWeek;

int number_in(const char* variable, int otherwise) {
  const char* const asked = std::getenv(variable);  // NOLINT(concurrency-mt-unsafe)
  return asked == nullptr ? otherwise : static_cast<int>(std::strtol(asked, nullptr, 10));
}

int seed_count() { return number_in("KESTREL_WEEK_SEEDS", 3); }

// Side streets in a row, in one patch. Each has a segment either way, and all are of one flow but for the lanes.
map::Map row_of_streets(uint32_t lanes) {
  test::NetworkBuilder roads;
  JunctionId last = roads.add_junction(Coordinate::from_degrees(10.005, 45), 1);
  for (uint32_t street = 1; street <= kStreets / 2; ++street) {
    const JunctionId next = roads.add_junction(Coordinate::from_degrees(10.005 + 0.002 * street, 45), street + 1);
    roads.add_road(std::exchange(last, next), next);
  }
  map::RoadNetwork network = std::move(roads).finish();
  for (map::Segment& segment : std::span{network.segments}.first(lanes)) segment.has_own_lane = true;
  return test::make_map(std::move(network));
}

enum class Kind : uint8_t { kFleetMoves, kMoreRoadsInRush, kRoadWorks, kLanesRush };

// The truth, and who drives when. Slots count from the first Monday.
class Scene {
 public:
  Scene(Kind kind, uint64_t seed) : kind_(kind), random_(seed) {
    for (float& pace : paces_) pace = between(1, 1.5);
  }

  const map::Map& map() const { return map_; }

  float pace(uint32_t road, Slot slot) const {
    const bool is_other = is_among_others(road);
    float pace = paces_[road];
    if (is_rush(slot, kind_ == Kind::kLanesRush && is_other ? 20 : 0)) pace *= rush_;
    if (is_other && (kind_ == Kind::kFleetMoves || (kind_ == Kind::kRoadWorks && slot >= change_))) pace *= slowness_;
    return pace;
  }

  bool is_driven(uint32_t road, Slot slot) const {
    const bool is_other = is_among_others(road);
    if (kind_ == Kind::kMoreRoadsInRush) return !is_other || is_rush(slot, 0);
    if (kind_ != Kind::kFleetMoves) return true;
    return is_other == (moves_daily_ ? slot % kSlotsInDay < 12 : slot < change_ - kSlotsInWeek);
  }

  // Roads under works have no one truth, and neither has a time of day at which the fleet never takes a road.
  bool is_judged(uint32_t road, Slot slot) const {
    if (kind_ == Kind::kRoadWorks) return !is_among_others(road);
    return is_driven(road, slot) || is_driven(road, slot % kSlotsInWeek);
  }

  // Each road that is driven is heard in three half hours of four, with an error of up to 15%.
  Lesson lesson(Slot slot, bool are_alone) {
    Lesson lesson{{kMonday + slot}};
    for (uint32_t road = 0; road < kStreets; ++road) {
      if (!is_driven(road, slot) || between(0, 1) < 0.25) continue;
      lesson.roads.push_back(
          {road, {pace(road, slot) * between(0.85, 1.15)}, are_alone ? 1.F : 3.F, are_alone ? 1U : 0U});
    }
    return lesson;
  }

 private:
  float between(float least, float most) {
    return least + (most - least) * static_cast<float>(random_() >> 40) / (1 << 24);
  }
  bool is_among_others(uint32_t road) const {
    return kind_ == Kind::kLanesRush ? map_.segment(SegmentId{road}).has_own_lane : road < others_;
  }
  bool is_rush(Slot slot, int later) const {
    const Slot into = slot % kSlotsInDay - rush_from_ - later;
    return slot / kSlotsInDay % 7 < 5 && into >= 0 && into < 6;
  }

  Kind kind_;
  std::mt19937_64 random_;
  uint32_t others_ = 1 + random_() % (kStreets - 1);
  float rush_ = between(1.5, 3);
  float slowness_ = between(2, 5);
  Slot rush_from_ = 12 + static_cast<Slot>(random_() % 6);
  Slot change_ = kLearned - static_cast<Slot>(2 + random_() % 6) * kSlotsInDay;
  bool moves_daily_ = random_() % 2 == 0;
  std::array<float, kStreets> paces_{};
  map::Map map_ = row_of_streets(kind_ == Kind::kLanesRush ? others_ : 0);
};

class Owner {
 public:
  explicit Owner(map::Map map, pb::Week first = {}, snapshot::Blobs blobs = {})
      : week(std::move(first)), store(std::move(blobs)), map_(std::move(map)) {}

  void seal(const std::vector<Lesson>& lessons, const Files* files = nullptr, FeatureLevel level = 3) {
    pb::SealRequest request;
    request.set_level(level);
    *request.mutable_previous()->mutable_week() = week;
    if (files != nullptr) *request.add_offered_weeks() = files->offer(store, week);
    week = seal_week(keeper_, request, lessons, 0, store).week;
  }
  std::vector<Going> usual(Slot slot) const { return usual_in(map_, kRegion, week, kMonday + slot, store); }

  pb::Week week;
  snapshot::Blobs store;

 private:
  map::Map map_;
  ingest::WeekKeeper keeper_{map_, kRegion};
};

// Of the next week's forecasts, as shares of the truth.
struct Errors {
  float mean = 0;
  float worst = 0;
};

Errors errors_of(Scene scene, bool are_alone, bool is_live) {
  Owner owner{scene.map()};
  Files files;
  std::vector<Lesson> lessons;
  for (Slot slot = 0; slot < kLearned; ++slot) {
    Lesson lesson = scene.lesson(slot, are_alone);
    if (!is_live) lesson.source.marks = {1};
    is_live ? lessons.push_back(lesson) : files.learn(scene.map(), kRegion, lesson);
    if (lessons.size() == 4) owner.seal(std::exchange(lessons, {}));
  }
  if (!is_live) owner.seal({}, &files);
  Errors errors;
  int count = 0;
  for (Slot slot = kLearned; slot < kLearned + kSlotsInWeek; ++slot) {
    const std::vector<Going> usual = owner.usual(slot);
    for (uint32_t road = 0; road < kStreets; ++road) {
      if (!scene.is_judged(road, slot)) continue;
      const float error = std::abs(usual[road].pace / scene.pace(road, slot) - 1);
      errors = {errors.mean + error, std::max(errors.worst, error)};
      ++count;
    }
  }
  return {errors.mean / static_cast<float>(count), errors.worst};
}

struct Limits {
  Kind kind;
  // Of a scene's mean error. A file's lone passages have lost their order, so a road's change is not seen in them.
  float usual;
  float of_lone_files;
};

void PrintTo(const Limits& limits, std::ostream* out) { *out << static_cast<int>(limits.kind); }

class WeekScenes : public testing::TestWithParam<Limits> {};
INSTANTIATE_TEST_SUITE_P(, WeekScenes,
                         testing::Values(Limits{Kind::kFleetMoves, 0.05, 0.05},
                                         Limits{Kind::kMoreRoadsInRush, 0.05, 0.05},
                                         Limits{Kind::kRoadWorks, 0.08, 0.25}, Limits{Kind::kLanesRush, 0.05, 0.05}));

TEST_P(WeekScenes, NoRoadTakesOnAnothersPaceOrHours) {
  for (const bool are_alone : {false, true}) {
    for (const bool is_live : {false, true}) {
      Errors all;
      float worst_mean = 0;
      const int first = number_in("KESTREL_WEEK_FIRST_SEED", 0);
      for (int seed = first; seed < first + seed_count(); ++seed) {
        const Errors errors = errors_of({GetParam().kind, static_cast<uint64_t>(seed)}, are_alone, is_live);
        EXPECT_LT(errors.mean, are_alone && !is_live ? GetParam().of_lone_files : GetParam().usual) << "seed " << seed;
        all = {all.mean + errors.mean / static_cast<float>(seed_count()), std::max(all.worst, errors.worst)};
        worst_mean = std::max(worst_mean, errors.mean);
      }
      fmt::print("alone {}, live {}: mean error {:.3f}, in the worst scene {:.3f}, in the worst half hour {:.3f}\n",
                 are_alone, is_live, all.mean, worst_mean, all.worst);
    }
  }
}

TEST(WeekTable, ItKeepsToItsBoundAndTheRoadsThatDifferMostKeepTheirHours) {
  const map::Map map = row_of_streets(0);
  const auto pace_of = [](uint32_t road, Slot slot) {
    return slot % kSlotsInDay / 6 == (road == 7 ? 6 : 2) ? 3.F : 1.F;
  };
  Table table;
  for (Slot slot = 0; slot < 2 * kSlotsInWeek; ++slot) {
    Lesson lesson{{kMonday + slot}};
    for (uint32_t road = 0; road < kStreets; ++road) lesson.roads.push_back({road, {pace_of(road, slot)}, 2});
    table.add(Table::of(map, kRegion, lesson));
  }
  const std::vector<float> passages = table.passages(kStreets);
  ASSERT_TRUE(fold(map, kRegion, fit_week(map, kRegion, table, 2), kSlotsInWeek + 1, table));
  EXPECT_EQ(table.passages(kStreets), passages);
  for (const RoadSum& sum : table.roads) EXPECT_EQ(sum.hour != RoadSum::kAnyHour, sum.road == 7);
  const UsualWeek usual = fit_week(map, kRegion, table, 2);
  for (const Slot slot : {14, 26}) {
    const std::vector<Going> goings = usual.means(map, kRegion).at(map, kRegion, usual.beats(map, kMonday + slot));
    for (uint32_t road = 0; road < kStreets; ++road) EXPECT_NEAR(goings[road].pace / pace_of(road, slot), 1, 0.15);
  }
  EXPECT_NEAR(usual.means(map, kRegion).at(map, kRegion, usual.beats(map, kMonday + 38))[7].pace, 3, 0.3);
}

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
  for (Slot slot = 0; slot < kLearned; slot += 4) {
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
  map::Library maps{map_};
  maps.add(next);
  const auto inherit = [&](const map::Map& from, const pb::Week& week, const map::Map& to, const pb::Week& former,
                           FeatureLevel level) {
    pb::SealRequest request;
    request.set_level(level);
    request.mutable_inheritance()->set_map(from.id());
    *request.mutable_inheritance()->add_sources()->mutable_week() = week;
    *request.mutable_former_week() = former;
    ingest::WeekKeeper keeper{to, kRegion, {}, &maps};
    return seal_week(keeper, request, {}, 0, store_);
  };
  EXPECT_THAT(inherit(map_, old_, next, {}, 2).problem, testing::HasSubstr("upgrade"));
  EXPECT_EQ(inherit(next, old_, map_, old_, 2).week.SerializeAsString(), old_.SerializeAsString());
  const pb::Week there = inherit(map_, old_, next, {}, 3).week;
  expect_old_departures(next, there, store_, 5);
  expect_old_departures(map_, inherit(next, there, map_, old_, 3).week, store_, 5);
}

TEST_P(OldWeek, OneThatHasLostABlobIsMendedByItsFileAndADayOfProbes) {
  Owner owner{map_, old_, store_};
  owner.store.erase(old_.hours(3));
  for (Slot slot = 0; slot < kSlotsInDay; ++slot) owner.seal({{{kMonday + slot}, {{0, {2}, 2}}}});
  EXPECT_TRUE(snapshot::is_damaged(owner.week));
  Files file;
  file.learn(map_, kRegion, {{1, {7}}, {{0, {2}, 2}}});
  owner.seal({}, &file);
  EXPECT_FALSE(snapshot::is_damaged(owner.week));
  // Its own day of the live feed is kept.
  EXPECT_GT(owner.usual(40).back().pace, 1);
}

}  // namespace
}  // namespace kestrel::history
