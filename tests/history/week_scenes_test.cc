// Random towns whose true week is known, and fleets that drive them unevenly. KESTREL_WEEK_SEEDS asks for more seeds,
// and KESTREL_WEEK_FIRST_SEED for others.
#include <gmock/gmock.h>

#include <random>

#include "history/fit.h"
#include "history/last_release_week.h"
#include "history/one_owner.h"
#include "support/maps.h"
#include "support/network_builder.h"

namespace kestrel::history::one_owner {
namespace {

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

// Sums cannot tell a single jam from a smaller one that comes each week, so what is gained on one is lost on the other.
// The fit leans towards the single one, which is far more common.
enum class Kind : uint8_t { kFleetMoves, kMoreRoadsInRush, kRoadWorks, kLanesRush, kSingleJam, kWeeklyJam };

// The truth, and who drives when. Slots count from the first Monday.
class Scene {
 public:
  // The first `learned` slots are heard.
  Scene(Kind kind, uint64_t seed, Slot learned = kLearned) : kind_(kind), learned_(learned), random_(seed) {
    for (float& pace : paces_) pace = between(1, 1.5);
    if (!has_jam()) return;
    if (random_() % 2 == 0) others_ = kStreets;
    jam_slots_ = 1 + static_cast<Slot>(random_() % 6);
    jam_from_ = static_cast<Slot>(random_() % (learned - jam_slots_));
  }

  const map::Map& map() const { return map_; }
  Slot learned() const { return learned_; }

  float pace(uint32_t road, Slot slot) const {
    const bool is_other = is_among_others(road);
    float pace = paces_[road];
    if (is_rush(slot, kind_ == Kind::kLanesRush && is_other ? 20 : 0)) pace *= rush_;
    if (is_other && (kind_ == Kind::kFleetMoves || (kind_ == Kind::kRoadWorks && slot >= change_))) pace *= slowness_;
    if (is_other && is_jams_hour(slot) &&
        (kind_ == Kind::kWeeklyJam || (slot >= jam_from_ && slot < jam_from_ + jam_slots_)))
      pace *= slowness_;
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
    if (has_jam()) return is_among_others(road) && is_jams_hour(slot);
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
  bool has_jam() const { return kind_ == Kind::kSingleJam || kind_ == Kind::kWeeklyJam; }
  bool is_jams_hour(Slot slot) const {
    return (slot + kSlotsInWeek - jam_from_ % kSlotsInWeek) % kSlotsInWeek < jam_slots_;
  }
  bool is_rush(Slot slot, int later) const {
    const Slot into = slot % kSlotsInDay - rush_from_ - later;
    return slot / kSlotsInDay % 7 < 5 && into >= 0 && into < 6;
  }

  Kind kind_;
  Slot learned_;
  Slot jam_from_ = 0;
  Slot jam_slots_ = 0;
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

// Of the next week's forecasts, as shares of the truth.
struct Errors {
  float mean = 0;
  float worst = 0;
};

Errors errors_of(const Scene& scene, const auto& usual_in_slot) {
  Errors errors;
  int count = 0;
  for (Slot slot = scene.learned(); slot < scene.learned() + kSlotsInWeek; ++slot) {
    std::vector<Going> usual;
    for (uint32_t road = 0; road < kStreets; ++road) {
      if (!scene.is_judged(road, slot)) continue;
      if (usual.empty()) usual = usual_in_slot(slot);
      const float error = std::abs(usual[road].pace / scene.pace(road, slot) - 1);
      errors = {errors.mean + error, std::max(errors.worst, error)};
      ++count;
    }
  }
  return {errors.mean / static_cast<float>(count), errors.worst};
}

Errors errors_of(Scene scene, bool are_alone, bool is_live) {
  Owner owner{scene.map()};
  Files files;
  std::vector<Lesson> lessons;
  for (Slot slot = 0; slot < scene.learned(); ++slot) {
    Lesson lesson = scene.lesson(slot, are_alone);
    if (!is_live) lesson.source.marks = {1};
    is_live ? lessons.push_back(lesson) : files.learn(scene.map(), kRegion, lesson);
    if (lessons.size() == 4) owner.seal(std::exchange(lessons, {}));
  }
  if (!is_live) owner.seal({}, &files);
  return errors_of(scene, [&](Slot slot) { return owner.usual(slot); });
}

// That release learned from files just as from the live feed.
Errors errors_of_last_release(Scene scene, bool are_alone) {
  LastReleaseWeek week{scene.map()};
  for (Slot slot = 0; slot < scene.learned(); ++slot) week.learn(scene.lesson(slot, are_alone));
  return errors_of(scene, [&](Slot slot) { return week.usual(kMonday + slot); });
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

struct Family {
  const char* name;
  Kind kind;
  int days = 21;
  // The most that its mean error may be, as a multiple of the last release's.
  float most = 1;
};

void PrintTo(const Family& family, std::ostream* out) { *out << family.name; }

// Of the mean errors of some scenes.
struct Score {
  void add(Errors scene) {
    sum += scene.mean;
    worst = std::max(worst, scene.mean);
  }
  std::string text(int scenes) const {
    return fmt::format("{:.1f}% ({:.1f}%)", 100 * sum / static_cast<float>(scenes), 100 * worst);
  }

  float sum = 0;
  float worst = 0;
};

class WeekScores : public testing::TestWithParam<Family> {};
INSTANTIATE_TEST_SUITE_P(, WeekScores,
                         testing::Values(Family{"fleet", Kind::kFleetMoves}, Family{"rush", Kind::kMoreRoadsInRush},
                                         Family{"works", Kind::kRoadWorks}, Family{"lanes", Kind::kLanesRush},
                                         Family{"single_jam_in_3_days", Kind::kSingleJam, 3},
                                         Family{"single_jam_in_7_days", Kind::kSingleJam, 7},
                                         Family{"single_jam_in_21_days", Kind::kSingleJam, 21, 1.1F},
                                         Family{"weekly_jam_in_7_days", Kind::kWeeklyJam, 7, 1.25F},
                                         Family{"weekly_jam_in_21_days", Kind::kWeeklyJam, 21, 1.25F},
                                         Family{"single_jam_in_14_days", Kind::kSingleJam, 14, 1.25F},
                                         Family{"weekly_jam_in_14_days", Kind::kWeeklyJam, 14, 1.25F},
                                         Family{"single_jam_in_42_days", Kind::kSingleJam, 42, 1.4F},
                                         Family{"weekly_jam_in_42_days", Kind::kWeeklyJam, 42, 1.25F}));

TEST_P(WeekScores, AreComparedWithThoseOfTheLastRelease) {
  const int first = number_in("KESTREL_WEEK_FIRST_SEED", 0);
  for (const bool are_alone : {false, true}) {
    Score last;
    Score live;
    Score imported;
    for (int seed = first; seed < first + seed_count(); ++seed) {
      const Scene scene{GetParam().kind, static_cast<uint64_t>(seed), Slot{GetParam().days} * kSlotsInDay};
      last.add(errors_of_last_release(scene, are_alone));
      live.add(errors_of(scene, are_alone, true));
      imported.add(errors_of(scene, are_alone, false));
    }
    fmt::print("{}, {}: 0.10.0 {}, live {}, imported {}\n", GetParam().name, are_alone ? "alone" : "in company",
               last.text(seed_count()), live.text(seed_count()), imported.text(seed_count()));
    EXPECT_LE(std::max(live.sum, imported.sum), GetParam().most * last.sum);
  }
}

TEST(WeekTable, AnOwnerStoresNoMoreThanItsBoundHoweverMuchIsDriven) {
  // Twelve regions of 5 M segments, each with a mean for every road.
  static_assert(12 * (most_timed_sums(5'000'000) + 5'000'000) * sizeof(RoadSum) < 2'100'000'000);
  const map::Map map = test::make_map(test::grid_network(30, 30));
  const size_t segments = map.segments().size();
  ASSERT_GT(segments * kSlotsInWeek, most_timed_sums(segments));
  Files files{{{kMonday, {1}}}};
  for (uint32_t road = 0; road < segments; ++road) {
    for (uint16_t hour = 0; hour < kSlotsInWeek; ++hour)
      files.sums.roads.push_back(RoadSum::of(map.segment(SegmentId{road}), {road, {2}, 2}, hour));
  }
  Owner owner{map};
  owner.seal({}, &files);
  const Table sums =
      value_or_fail(snapshot::load_sums(map, kRegion, owner.week.tables(0), snapshot::source_of(owner.store)));
  const auto has_hour = [](const RoadSum& sum) { return sum.hour != RoadSum::kAnyHour; };
  EXPECT_LE(std::ranges::count_if(sums.roads, has_hour), most_timed_sums(segments));
  std::set<Flow> flows;
  for (const SegmentId id : map.segments()) flows.insert(Flow::of(map, map.segment(id)));
  EXPECT_LE(sums.flows.size(), flows.size() * kHours);
  EXPECT_THAT(sums.passages(segments), testing::Each(2.F * kSlotsInWeek));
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

}  // namespace
}  // namespace kestrel::history::one_owner
