// Place, and what a point's `previous_hint` does. On random drives the oracle is the simulated car's true place.
//
// KESTREL_PLACE_DRIVES gives another number of drives for each scene, and KESTREL_PLACE_MAP a built map to drive on.
#include <ctime>

#include "client/fixes.h"
#include "map/placing/digits.h"
#include "match/drawn_drives.h"
#include "overlay/all_costs.h"
#include "query/closures.h"
#include "query/matrix/matrix_job.h"
#include "query/place/place_job.h"
#include "query/route/route_job.h"
#include "support/maps.h"
#include "tools/check/placing.h"

namespace kestrel::query {
namespace {

class Places {
 public:
  explicit Places(const map::Map& map) : costs(test::all_costs(map, test::free_flow_weights(map))) {}

  v1::Placement of(const v1::Point& point, const map::SnapRule& rule = map::kSnapRule) const {
    v1::PlaceRequest request;
    *request.add_points() = point;
    return value_or_fail(PlaceJob{costs, request, rule}.reply()).placements(0);
  }
  // The last of some fixes, with the hint that those before it have led to.
  v1::Point chained(std::span<const match::Fix> fixes) const {
    v1::Point point;
    for (const match::Fix& fix : fixes) point = after(fix, point.unix_ms() == 0 ? "" : of(point).hint());
    return point;
  }
  static v1::Point after(const match::Fix& fix, const std::string& hint) {
    v1::Point point;
    client::write_fix(fix, point);
    point.set_previous_hint(hint);
    return point;
  }
  static v1::Point with_trail(std::span<const match::Fix> fixes) {
    v1::Point point = after(fixes.back(), "");
    for (const match::Fix& fix : fixes.first(fixes.size() - 1)) client::write_fix(fix, *point.add_trail());
    return point;
  }

  const overlay::Costs costs;
};

std::vector<map::Position> positions_in(const v1::Placement& placement) {
  std::vector<map::Position> positions;
  for (const v1::Position& at : placement.positions()) positions.push_back(client::position_of(at));
  return positions;
}

class PreviousHint : public testing::Test {
 protected:
  PreviousHint() { car_.along("AB", 0, 0.7); }

  template <Job J>
  typename J::Response ask(const typename J::Request& request) {
    J job{places_.costs, request};
    EXPECT_TRUE(job.solve_here(places_.costs, search_));
    return value_or_fail(job.reply());
  }
  v1::Point pickup() const { return Places::after({0, town_.place('1')}, ""); }
  v1::MatrixResponse matrix(const v1::Point& from) {
    v1::MatrixRequest call;
    *call.add_sources() = from;
    *call.add_targets() = pickup();
    call.set_with_positions(true);
    return ask<MatrixJob>(call);
  }
  // The car has passed the pickup, so it takes 52 s. Placed alone it may face either way, and takes 8 s.
  bool is_followed(const v1::Point& point) { return matrix(point).durations_ms(0) > 40'000; }
  const char* problem(const v1::Point& point, const map::SnapRule& rule = map::kSnapRule) const {
    return problem_with_previous_hint(town_.map(), point, rule);
  }

  const test::Town town_{"A-1-B---C", {.column_m = 100}};
  const Places places_{town_.map()};
  overlay::Search search_;
  test::Drive car_{town_, 0};
};

TEST_F(PreviousHint, PlacesAlikeInEveryCallAndInTheCheckerAndSoDoesItsHint) {
  const v1::Point driver = places_.chained(car_.fixes);
  EXPECT_EQ(problem(driver), nullptr);
  EXPECT_TRUE(is_followed(driver));
  const v1::MatrixResponse reply = matrix(driver);
  const v1::Placement placed = places_.of(driver);
  EXPECT_EQ(placed.SerializeAsString(), reply.source_positions(0).SerializeAsString());
  v1::RouteRequest route;
  *route.add_points() = driver;
  *route.add_points() = pickup();
  EXPECT_EQ(ask<RouteJob>(route).duration_ms(), reply.durations_ms(0));
  EXPECT_THAT(check::departures_at(town_.map(), driver), testing::ElementsAreArray(positions_in(placed)));

  for (const std::string& hint : {placed.hint(), placed.hint().substr(0, placed.hint().find(map::kBeforeMemory))}) {
    v1::Point hinted = Places::after({0, car_.fixes.back().place}, "");
    hinted.set_hint(hint);
    EXPECT_EQ(matrix(hinted).durations_ms(0), reply.durations_ms(0));
    EXPECT_EQ(places_.of(hinted).hint(), hint);
    EXPECT_THAT(check::departures_at(town_.map(), hinted), testing::ElementsAreArray(positions_in(placed)));
  }
}

TEST_F(PreviousHint, TellsItsPlaceWithoutBeingRead) {
  const std::string hint = places_.of(places_.chained(car_.fixes)).hint();
  EXPECT_EQ(match::TrailMemory::place_in(hint), car_.fixes.back().place);
  EXPECT_FALSE(match::TrailMemory::place_in(hint.substr(0, hint.find(map::kBeforeMemory) + 20)));
}

TEST_F(PreviousHint, MayComeFromATrail) {
  car_.stand(200);
  const std::string hint = places_.of(Places::with_trail(car_.fixes)).hint();
  EXPECT_TRUE(is_followed(Places::after(car_.stand(4).fixes.back(), hint)));
}

TEST_F(PreviousHint, OutlastsAWaitARepeatALateFixAndAWildOneButNoLongSilence) {
  const match::Fix last = car_.stand(600).fixes.back();
  EXPECT_TRUE(is_followed(places_.chained(car_.fixes)));
  car_.fixes.push_back(last);
  EXPECT_TRUE(is_followed(places_.chained(car_.fixes)));
  car_.fixes.push_back({last.unix_ms - 9000, town_.place('A')});
  car_.fixes.push_back({last.unix_ms + 1000, town_.place('C')});
  EXPECT_TRUE(is_followed(places_.chained(car_.stand(4).fixes)));
  car_.fixes.back().unix_ms += 600'000;
  EXPECT_FALSE(is_followed(places_.chained(car_.fixes)));
}

TEST_F(PreviousHint, MayStayBesideTheNewHintWhateverElseIsLeftOut) {
  v1::Point driver = places_.chained(car_.fixes);
  driver.set_hint(places_.of(driver).hint());
  const int right_ms = matrix(driver).durations_ms(0);
  for (int left_out = 0; left_out < 16; ++left_out) {
    v1::Point point = driver;
    if ((left_out & 1) != 0) point.clear_unix_ms();
    if ((left_out & 2) != 0) point.clear_speed();
    if ((left_out & 4) != 0) point.clear_accuracy();
    if ((left_out & 8) != 0) point.clear_previous_hint();
    EXPECT_EQ(matrix(point).durations_ms(0), right_ms) << left_out;
    EXPECT_EQ(check::departures_at(town_.map(), point), check::departures_at(town_.map(), driver)) << left_out;
  }
}

TEST_F(PreviousHint, AndItsHintOutlastTheUpgradeFromTheSixthRule) {
  v1::Point driver = places_.chained(car_.fixes);
  driver.set_hint(places_.of(driver, map::kSixthSnapRule).hint());
  clear_hinted_fields(driver);
  EXPECT_TRUE(is_followed(driver));
}

TEST_F(PreviousHint, IsIgnoredIfDamagedAnywhereOrOfAnotherMapOrWithNoTime) {
  const v1::Point driver = places_.chained(car_.fixes);
  const auto is_ignored = [&](const std::string& hint) {
    const v1::Point point = Places::after(car_.fixes.back(), hint);
    return problem(point) != nullptr && !is_followed(point);
  };
  for (size_t at = 0; at < driver.previous_hint().size(); ++at) {
    std::string hint = driver.previous_hint();
    hint[at] = hint[at] == 'A' ? '!' : 'A';
    EXPECT_TRUE(is_ignored(hint)) << at;
    EXPECT_TRUE(is_ignored(driver.previous_hint().substr(0, at + 1) + "~")) << at;
  }
  const test::Town other{"A-1-B---C-D", {.column_m = 100}};
  EXPECT_TRUE(is_ignored(Places{other.map()}.chained(car_.fixes).previous_hint()));
  v1::Point untimed = driver;
  untimed.clear_unix_ms();
  EXPECT_NE(problem(untimed), nullptr);
  EXPECT_FALSE(is_followed(untimed));
}

TEST_F(PreviousHint, ChangesNothingUnderTheRuleOfTheLastRelease) {
  const v1::Point driver = places_.chained(car_.fixes), bare = Places::after(car_.fixes.back(), "");
  const v1::Placement placed = places_.of(driver, map::kFifthSnapRule);
  EXPECT_EQ(placed.SerializeAsString(), places_.of(bare, map::kFifthSnapRule).SerializeAsString());
  EXPECT_EQ(placed.hint().find(map::kBeforeMemory), std::string::npos);
  EXPECT_NE(problem(driver, map::kFifthSnapRule), nullptr);
}

// A walk at random, which makes few U-turns where it has a choice.
std::vector<SegmentId> random_walk(const map::Map& map, SegmentId from, double length_m, Random& random) {
  std::vector<SegmentId> walk{from};
  for (double driven_m = 0; driven_m < length_m && walk.size() < 200;) {
    const auto turns = map.turns(walk.back());
    if (turns.empty()) break;
    SegmentId next;
    for (int tries = 0; tries < 4; ++tries) {
      next = turns[random.below(turns.size())].to;
      if (map.segment(next).head != map.segment(walk.back()).tail) break;
    }
    walk.push_back(next);
    driven_m += map.segment(next).length_cm / 100.0;
  }
  return walk;
}

enum class Trouble : uint8_t { kNone, kStrays, kLongStop, kTurnsRound, kSilences };
constexpr std::array kTroubleNames{"clean", "strays", "long stop", "turns round", "silences"};

struct TrueDrive {
  TrueDrive(const map::Map& map, Trouble trouble, test::Gps gps, Random& random) {
    const IdRange<SegmentId> own = map.segments_of(map.profile());
    const auto drive_from = [&](SegmentId first) {
      const std::vector<SegmentId> walk = random_walk(map, first, 700, random);
      return test::drive(map, std::array{map::Path{walk, 30'000, 35'535}}, random);
    };
    std::vector<test::Moment> moments = drive_from(map.original_of(SegmentId{random.below(own.size())}));
    if (moments.empty()) return;
    const map::Position end = moments.back().position;
    if (trouble == Trouble::kLongStop) moments.insert(moments.end(), 180, {end});
    if (const SegmentId back = map::opposite_of(map, map.original_of(end.segment));
        trouble == Trouble::kTurnsRound && back.valid()) {
      std::ranges::copy(drive_from(back), std::back_inserter(moments));
    }
    for (size_t second = 0; second < std::min<size_t>(moments.size(), 600); second += 4) {
      if (trouble == Trouble::kSilences && random.chance(0.08)) second += 20 + random.below(100);
      if (second >= moments.size()) break;
      const test::Moment& now = moments[second];
      fixes.push_back(gps.read(map::pose_at(map, now.position), now.speed_m_s, 1'400'000'000'000 + 1000 * second));
      if (trouble == Trouble::kStrays && random.chance(0.08))
        test::shift(fixes.back(), {200 * random.normal(), 200 * random.normal()});
      truth.push_back(now.position);
    }
  }

  std::vector<match::Fix> fixes;
  std::vector<map::Position> truth;
};

struct PlacingScore {
  // A placing is wrong if it lets the car set off from elsewhere, or the other way.
  v1::Placement add(const Places& places, const v1::Point& point, map::Position truth, double error_m) {
    const map::Map& map = places.costs.map();
    const std::clock_t start = std::clock();
    const v1::Placement placed = places.of(point);
    clocks += std::clock() - start;
    const std::vector<map::Position> positions = positions_in(placed);
    const map::Pose real = map::pose_at(map, truth);
    const auto is_wrong = [&](map::Position at) {
      const map::Pose pose = map::pose_at(map, at);
      return distance_m(pose.place, real.place) > 15 + 2 * error_m ||
             heading_difference(pose.heading, real.heading) > 120;
    };
    ++count;
    wrong += positions.empty() || std::ranges::any_of(positions, is_wrong) ? 1 : 0;
    if (map.original_of(truth.segment) != map::model_of(map, truth.segment))
      bound += positions.size() == 1 && positions[0].segment == map::model_of(map, truth.segment) ? 1 : 0;
    hint_bytes += placed.hint().size();
    return placed;
  }
  double wrong_percent() const { return 100.0 * wrong / count; }
  double us() const { return 1e6 * static_cast<double>(clocks) / CLOCKS_PER_SEC / count; }

  int count = 0;
  int wrong = 0;
  // Of cars within a restriction via ways, those that were placed so.
  int bound = 0;
  size_t hint_bytes = 0;
  std::clock_t clocks = 0;
};

struct Rivals {
  void add(const Places& places, const TrueDrive& drive, double error_m) {
    constexpr size_t kTrailFixes = 64;
    std::string hint;
    for (size_t at = 0; at < drive.fixes.size(); ++at) {
      const auto so_far = std::span{drive.fixes}.first(at + 1).last(std::min(at, kTrailFixes) + 1);
      alone.add(places, Places::after({0, so_far.back().place, so_far.back().heading}, ""), drive.truth[at], error_m);
      trail.add(places, Places::with_trail(so_far), drive.truth[at], error_m);
      const v1::Placement placed = hinted.add(places, Places::after(so_far.back(), hint), drive.truth[at], error_m);
      if (!placed.hint().empty()) hint = placed.hint();
    }
  }
  void print(std::string_view name) const {
    fmt::print(
        "{:32} {:6} fixes; wrong {:4.1f}% alone, {:4.1f}% by trail, {:4.1f}% by hint; bound {}, {}; {:.1f}, {:.1f}, "
        "{:.1f} µs; {} bytes\n",
        name, hinted.count, alone.wrong_percent(), trail.wrong_percent(), hinted.wrong_percent(), trail.bound,
        hinted.bound, alone.us(), trail.us(), hinted.us(), hinted.hint_bytes / hinted.count);
  }

  PlacingScore alone, trail, hinted;
};

TEST(RandomPreviousHints, PlaceAsWellAsTrails) {
  using enum test::Gps::Gives;
  const char *const file = std::getenv("KESTREL_PLACE_MAP"), *const drives = std::getenv("KESTREL_PLACE_DRIVES");
  const map::Map map = file != nullptr ? map::Map::open(file) : test::make_map(test::grid_network(20, 20, 80));
  const Places places{map};
  for (size_t trouble = 0; trouble < kTroubleNames.size(); ++trouble) {
    for (const auto& [name, error_m, gives] : {std::tuple{"4 m", 4, kHeading},
                                               {"15 m", 15, kHeading},
                                               {"15 m, wild", 15, kWildHeading},
                                               {"15 m, speed", 15, kSpeed},
                                               {"8 m, place", 8, kPlace}}) {
      Random random{trouble + 1};
      Rivals rivals;
      for (int drive = 0; drive < (drives != nullptr ? std::stoi(drives) : 60); ++drive) {
        const test::Gps gps{static_cast<double>(error_m), gives, random};
        rivals.add(places, {map, static_cast<Trouble>(trouble), gps, random}, error_m);
      }
      rivals.print(fmt::format("{}, {}", kTroubleNames.at(trouble), name));
      EXPECT_LE(rivals.hinted.wrong_percent(), 1.1 * rivals.trail.wrong_percent() + 1);
    }
  }
}

// Each drive is placed twice: as it was, and with its times disturbed from one fix on. Only the fix that seems late may
// be placed alone, so the two differ little afterwards.
TEST(RandomPreviousHints, OutlastAClockThatIsPutBackAndFixesThatAreStampedAhead) {
  const map::Map map = test::make_map(test::grid_network(20, 20, 80));
  const Places places{map};
  for (const size_t stamped_ahead : {0, 1, 3}) {
    Random random{stamped_ahead + 1};
    PlacingScore steady, disturbed;
    for (int trial = 0; trial < 200; ++trial) {
      const TrueDrive drive{map, Trouble::kLongStop, {8, test::Gps::Gives::kPlace, random}, random};
      const size_t first = 3 + random.below(drive.fixes.size() - 20), late = first + stamped_ahead;
      const int64_t by_ms = 4000 + static_cast<int64_t>(random.below(66'000));
      std::vector<match::Fix> fixes = drive.fixes;
      for (size_t at = first; at < (stamped_ahead == 0 ? fixes.size() : late); ++at)
        fixes[at].unix_ms += stamped_ahead == 0 ? -by_ms : by_ms;
      for (size_t at = late + 1; at < late + 8; ++at) {
        steady.add(places, places.chained(std::span{drive.fixes}.first(at + 1)), drive.truth[at], 8);
        disturbed.add(places, places.chained(std::span{fixes}.first(at + 1)), drive.truth[at], 8);
      }
    }
    fmt::print("{} ahead: wrong {:.1f}% steady, {:.1f}% disturbed\n", stamped_ahead, steady.wrong_percent(),
               disturbed.wrong_percent());
    EXPECT_LE(disturbed.wrong_percent(), steady.wrong_percent() + 4) << stamped_ahead;
  }
}

// A few fixes that were held up are sent after a newer one.
TEST(RandomPreviousHints, OutlastLateFixesInARow) {
  const map::Map map = test::make_map(test::grid_network(20, 20, 80));
  const Places places{map};
  Random random{1};
  PlacingScore steady, disturbed;
  for (int trial = 0; trial < 300; ++trial) {
    const TrueDrive drive{map, Trouble::kNone, {8, test::Gps::Gives::kHeading, random}, random};
    const auto early = static_cast<ptrdiff_t>(5 + random.below(drive.fixes.size() - 10));
    std::vector<match::Fix> fixes = drive.fixes;
    std::rotate(fixes.begin() + early - 1 - random.below(3), fixes.begin() + early, fixes.begin() + early + 1);
    for (ptrdiff_t at = early + 1; at < early + 5; ++at) {
      steady.add(places, places.chained(std::span{drive.fixes}.first(at + 1)), drive.truth[at], 8);
      disturbed.add(places, places.chained(std::span{fixes}.first(at + 1)), drive.truth[at], 8);
    }
  }
  fmt::print("wrong {:.1f}% steady, {:.1f}% disturbed\n", steady.wrong_percent(), disturbed.wrong_percent());
  EXPECT_LE(disturbed.wrong_percent(), steady.wrong_percent() + 2);
}

// Any run of old fixes comes again after a later one. It may be too old for the memory to reach.
TEST(RandomPreviousHints, AreJustAsWithoutFixesThatCameLate) {
  const map::Map map = test::make_map(test::grid_network(20, 20, 80));
  const Places places{map};
  Random random{1};
  for (int trial = 0; trial < 1000; ++trial) {
    const TrueDrive drive{map, Trouble::kNone, {8, test::Gps::Gives::kHeading, random}, random};
    const size_t next = 6 + random.below(drive.fixes.size() - 6), count = 1 + random.below(4);
    const size_t first = random.below(next - count - 1);
    const std::span prompt = std::span{drive.fixes}.first(next + 1);
    std::vector<match::Fix> fixes{prompt.begin(), prompt.end()};
    fixes.insert(std::prev(fixes.end()), &drive.fixes[first], &drive.fixes[first + count]);
    for (match::Fix& late : std::span{fixes}.subspan(next, count)) late.unix_ms -= trial % 4 == 0 ? 100'000 : 0;
    ASSERT_EQ(positions_in(places.of(places.chained(fixes))), positions_in(places.of(places.chained(prompt))))
        << "trial " << trial << ": " << count << " from " << first << " before " << next;
  }
}

// One call follows its drivers side by side.
TEST(RandomPreviousHints, PlaceAlikeInOneCallAndOneByOne) {
  const map::Map map = test::make_map(test::random_network(1));
  const Places places{map};
  Random random{1};
  v1::PlaceRequest call;
  while (call.points_size() < 200) {
    const TrueDrive drive{map, Trouble::kStrays, {8, test::Gps::Gives::kHeading, random}, random};
    if (drive.fixes.size() < 2) continue;
    v1::Point& point = *call.add_points() = places.chained(drive.fixes);
    if (random.chance(0.1)) point.set_previous_hint("damaged");
  }
  PlaceJob job{places.costs, call};
  EXPECT_FALSE(job.heeds_all_hints());
  const v1::PlaceResponse reply = value_or_fail(job.reply());
  for (int i = 0; i < call.points_size(); ++i) {
    ASSERT_EQ(reply.placements(i).DebugString(), places.of(call.points(i)).DebugString());
    if (reply.placements(i).positions().empty()) continue;
    ASSERT_THAT(check::departures_at(map, call.points(i)),
                testing::ElementsAreArray(positions_in(reply.placements(i))));
  }
}

TEST(RandomPreviousHints, KeepCarsWithinRestrictionsAsTrailsDo) {
  Rivals rivals;
  for (uint64_t seed = 1; seed <= 20; ++seed) {
    const map::Map map = test::make_map(test::random_network(seed));
    const Places places{map};
    Random random{seed};
    for (int drive = 0; drive < 30; ++drive)
      rivals.add(places, {map, Trouble::kNone, {4, test::Gps::Gives::kHeading, random}, random}, 4);
  }
  rivals.print("nasty towns");
  EXPECT_GT(rivals.trail.bound, 100);
  // Many of these cars crawl, or drive to and fro between dead ends, which a trail must not take for a wait.
  EXPECT_LT(rivals.trail.wrong, rivals.alone.wrong);
  EXPECT_GE(rivals.hinted.bound, rivals.trail.bound * 95 / 100);
  EXPECT_LE(rivals.hinted.wrong_percent(), 1.1 * rivals.trail.wrong_percent() + 1);
}

TEST(RandomPreviousHints, ThatAreMadeUpPutNoCarFarFromItsFix) {
  int heeded = 0;
  for (uint64_t seed = 1; seed <= 20; ++seed) {
    const map::Map map = test::make_map(test::random_network(seed));
    const Places places{map};
    Random random{seed};
    const TrueDrive drive{map, Trouble::kNone, {4, test::Gps::Gives::kHeading, random}, random};
    if (drive.fixes.size() < 2) continue;
    const v1::Point honest = places.chained(drive.fixes);
    const double alone_m = places.of(Places::after(drive.fixes.back(), "")).distance_m();
    for (int trial = 0; trial < 1000; ++trial) {
      std::string memory{map::memory_in(map, honest.previous_hint())}, hint = "A";
      ASSERT_FALSE(memory.empty());
      for (size_t changes = 1 + random.below(20); changes > 0; --changes)
        memory[random.below(memory.size())] = map::digits::kDigits[random.chance(0.3) ? 63 : random.below(64)];
      map::append_memory(map, memory, hint);
      const v1::Point point = Places::after(drive.fixes.back(), hint);
      heeded += problem_with_previous_hint(map, point, map::kSnapRule) == nullptr ? 1 : 0;
      const v1::Placement placed = places.of(point);
      ASSERT_FALSE(placed.positions().empty());
      ASSERT_LE(placed.distance_m(), std::max(alone_m, 101.0)) << seed << ", " << trial;
      places.of(Places::after({point.unix_ms() + 4000, drive.fixes.back().place}, placed.hint()));
    }
  }
  EXPECT_GT(heeded, 2000);
}

}  // namespace
}  // namespace kestrel::query
