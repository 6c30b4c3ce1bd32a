#include "traffic/fix.h"

#include <gtest/gtest.h>

#include "base/random.h"

namespace kestrel::traffic {
namespace {

constexpr int64_t kNow = 1'800'000'012'345;

Fix round_trip(const Fix& fix, int64_t received_unix_ms) {
  std::string part;
  pack_fix(fix, received_unix_ms, part);
  std::vector<Fix> fixes;
  EXPECT_EQ(unpack_fixes(part, fixes).value(), received_unix_ms);
  return fixes.at(0);
}

TEST(Fix, SurvivesPackingWithinItsRounding) {
  Random random{1};
  for (int i = 0; i < 10'000; ++i) {
    const Fix fix{hash_driver(std::to_string(i)),
                  kNow + std::llround(random.uniform(-1, 1) * kPackedTimeRangeMs),
                  Coordinate::from_degrees(random.uniform(-180, 180), random.uniform(-90, 90)),
                  static_cast<float>(random.uniform(0, 360)),
                  static_cast<float>(random.uniform(0, 60)),
                  static_cast<float>(random.uniform(2, 100))};
    const Fix back = round_trip(fix, kNow);
    EXPECT_EQ(back.driver, fix.driver);
    EXPECT_LE(std::abs(back.unix_ms - fix.unix_ms), 50);
    EXPECT_LT(distance_m(back.place, fix.place), 0.8);
    EXPECT_LE(heading_difference(back.heading, fix.heading), 1.51);
    EXPECT_NEAR(back.speed_m_s, fix.speed_m_s, 0.26);
    EXPECT_NEAR(back.accuracy_m / fix.accuracy_m, 1, 0.21);
  }
}

TEST(Fix, KeepsUnknownsAndTheCornersOfTheWorld) {
  for (const double sign : {-1, 1}) {
    const Fix fix{.driver = 7, .unix_ms = kNow - 45, .place = Coordinate::from_degrees(180 * sign, 90 * sign)};
    EXPECT_EQ(round_trip(fix, kNow), fix);
  }
}

TEST(Fix, ARepeatEqualsTheFirstWheneverItArrives) {
  const Fix fix{.driver = 7, .unix_ms = kNow + 21, .place = Coordinate::from_degrees(10, 45)};
  for (int64_t later_ms = 1; later_ms < 300; ++later_ms)
    EXPECT_EQ(round_trip(fix, kNow + later_ms), round_trip(fix, kNow));
}

TEST(Fix, TakesSixteenBytesAndRefusesDamagedParts) {
  std::string part;
  for (int i = 0; i < 3; ++i) pack_fix({.unix_ms = kNow}, kNow, part);
  EXPECT_EQ(part.size(), 8 + 3 * 16);

  std::vector<Fix> fixes;
  EXPECT_FALSE(unpack_fixes("", fixes));
  EXPECT_FALSE(unpack_fixes(part.substr(0, part.size() - 1), fixes));
  part[0] = 4;
  EXPECT_EQ(unpack_fixes(part, fixes).error().message, "fixes are packed in format 4, and this program reads 1 to 3");
}

TEST(PackedFix, KeepsBothTimesOfReceiptAndItsRun) {
  const Fix fix{.driver = 7, .unix_ms = kNow / 100 * 100 - 4'000, .place = Coordinate::from_degrees(10, 45)};
  for (const int64_t lead_ms : {0, 200'000, -86'400'000}) {
    const Moment received{stamp_from_ms(kNow - lead_ms), kNow, 2047};
    std::string part;
    pack_fix(fix, received, part, Profile::kTaxi);
    EXPECT_EQ(part.size(), lead_ms == 0 ? 24 : 40);
    std::vector<Fix> fixes;
    EXPECT_EQ(unpack_fixes(part, fixes, Profile::kTaxi).value(), received);
    EXPECT_EQ(fixes, std::vector{fix});
    EXPECT_EQ(received_at(part.substr(0, kPartHeaderBytes)).has_value(), lead_ms == 0);
  }
}

TEST(PackedFix, HasTheHeaderOfEarlierReleasesBelowFeatureLevel3) {
  std::string part;
  pack_fix({.unix_ms = kNow}, kNow, part, Profile::kTaxi);
  const uint64_t header = 1 | static_cast<uint64_t>(Profile::kTaxi) << 4 | static_cast<uint64_t>(kNow) << 8;
  EXPECT_EQ(part.substr(0, 8), std::string(reinterpret_cast<const char*>(&header), 8));
}

}  // namespace
}  // namespace kestrel::traffic
