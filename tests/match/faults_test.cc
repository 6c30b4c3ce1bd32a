// Random drives of a known length, with each fault of a phone. KESTREL_DRIVES sets how many.
#include <gmock/gmock.h>

#include <ranges>

#include "base/text.h"
#include "match/trip.h"
#include "support/drives.h"
#include "support/maps.h"
#include "support/phone_faults.h"

namespace kestrel::match {
namespace {

struct KnownDrive {
  std::vector<Fix> fixes;
  double length_m = 0;
};

// On a grid, a path that keeps within one quarter of the compass is a shortest one, as a cab's mostly is.
std::vector<SegmentId> staircase(const map::Map& map, Random& random) {
  std::vector path{SegmentId{random.below(map.segments().size())}};
  const auto heading_of = [&](SegmentId id) { return map::pose_at(map, {id, map::Position::kEnd / 2}).heading; };
  const double aim = std::fmod(heading_of(path.front()) + (random.chance(0.5) ? 45 : 315), 360);
  while (path.size() < 30) {
    const double wanted = random.chance(0.7) ? heading_of(path.back()) : 2 * aim - heading_of(path.back());
    const std::span<const map::Turn> turns = map.turns(path.back());
    const auto turn = std::ranges::find_if(turns, [&](const map::Turn& one) {
      return heading_difference(heading_of(one.to), std::fmod(wanted + 720, 360)) < 10;
    });
    if (turn == turns.end()) break;
    path.push_back(turn->to);
  }
  return path;
}

KnownDrive drive_in(const map::Map& map, uint64_t seed) {
  constexpr size_t kStepS = 15;
  Random random{seed};
  KnownDrive drive;
  while (drive.fixes.size() < test::PhoneFaults::kLeastFixes) {
    const std::vector<SegmentId> segments = staircase(map, random);
    const std::array paths{map::Path{segments, 20'000, 40'000}};
    const std::vector<test::Moment> moments = test::drive(map, paths, random);
    test::Gps gps{random.uniform(3, 10), test::Gps::Gives::kPlace, random};
    drive = {};
    for (size_t second = 0; second < moments.size(); second += kStepS) {
      const auto unix_ms = static_cast<int64_t>(1'700'000'000'000 + 1000 * second);
      drive.fixes.push_back(gps.read(map::pose_at(map, moments[second].position), 0, unix_ms));
      drive.length_m = moments[second].driven_m;
    }
  }
  return drive;
}

int drives_or(int usual) {
  const char* wanted = std::getenv("KESTREL_DRIVES");  // NOLINT(concurrency-mt-unsafe)
  return wanted == nullptr ? usual : parse_number<int>(wanted).value();
}

bool has_gap(const Trip& trip) {
  return trip.lacks_start || trip.lacks_end ||
         std::ranges::count(trip.marks, Mark::Way::kFollowed, &Mark::way) < std::ssize(trip.marks);
}

TEST(PhoneFaults, AreHardlyEverSeenInASoundDriveThatTurnsRound) {
  const int count = drives_or(400);
  const map::Map map = test::make_map(test::grid_network(40, 40, 170));
  int gaps = 0;
  for (int seed = 0; seed < count; ++seed) {
    Random random{static_cast<uint64_t>(seed), 2};
    std::vector<SegmentId> out = staircase(map, random), back;
    out.resize(std::min<size_t>(out.size(), 8));
    for (const SegmentId id : out | std::views::reverse) back.push_back(map::opposite_of(map, id));
    const std::array paths{map::Path{out, 20'000, 40'000}, map::Path{back, map::Position::kEnd - 40'000, 40'000}};
    const std::vector<test::Moment> moments = test::drive(map, paths, random);
    test::Gps gps{random.uniform(4, 15), test::Gps::Gives::kPlace, random};
    std::vector<Fix> fixes;
    for (size_t second = 0; second < moments.size(); second += seed % 2 == 0 ? 4 : 15) {
      const auto unix_ms = static_cast<int64_t>(1'700'000'000'000 + 1000 * second);
      fixes.push_back(gps.read(map::pose_at(map, moments[second].position), 0, unix_ms));
    }
    gaps += has_gap(value_or_fail(match_trip(map, fixes))) ? 1 : 0;
  }
  EXPECT_LE(100 * gaps, count) << gaps;
}

TEST(PhoneFaults, HardlyEverDriveAParkedCarWhoseErrorIsNewInEveryFix) {
  const int count = drives_or(200);
  const map::Map map = test::make_map(test::grid_network(10, 10, 170));
  int driven = 0;
  for (int seed = 0; seed < count; ++seed) {
    Random random{static_cast<uint64_t>(seed), 3};
    const map::Position spot{SegmentId{random.below(map.segments().size())}, static_cast<uint16_t>(random())};
    const Plane plane{map::pose_at(map, spot).place};
    const double error_m = random.uniform(4, 20);
    std::vector<Fix> fixes;
    for (int64_t second = 0; second < 1800; second += 4) {
      fixes.push_back({1'700'000'000'000 + 1000 * second,
                       plane.to_coordinate({error_m * random.normal(), error_m * random.normal()})});
    }
    driven += value_or_fail(match_trip(map, fixes)).length_cm() > 50'00 ? 1 : 0;
  }
  EXPECT_LE(100 * driven, 5 * count) << driven;
}

TEST(PhoneFaults, LeaveFewFaresFarOffAndNoneOfThoseUnmarked) {
  const int count = drives_or(100);
  const map::Map map = test::make_map(test::grid_network(40, 40, 170));
  std::vector<KnownDrive> drives;
  while (std::ssize(drives) < count) drives.push_back(drive_in(map, drives.size()));
  int sure = 0, sure_and_fair = 0;
  for (const auto& [name, spoil] : test::PhoneFaults::kKinds) {
    int far_off = 0;
    for (uint64_t seed = 0; KnownDrive drive : drives) {
      Random random{seed++, 1};
      spoil(drive.fixes, random);
      const Trip trip = value_or_fail(match_trip(map, drive.fixes));
      const double off_m = std::abs(static_cast<double>(trip.length_cm()) / 100 - drive.length_m);
      sure += trip.confidence >= 0.8 ? 1 : 0;
      sure_and_fair += trip.confidence >= 0.8 && off_m <= std::max(50.0, 0.02 * drive.length_m) ? 1 : 0;
      if (off_m <= 500) continue;
      ++far_off;
      EXPECT_TRUE(has_gap(trip) || trip.confidence < 0.5) << name << ", " << seed - 1;
    }
    EXPECT_LT(100 * far_off, 3 * count) << name;
  }
  EXPECT_GT(sure, 5 * count);
  EXPECT_GT(sure_and_fair, 0.8 * sure);
}

}  // namespace
}  // namespace kestrel::match
