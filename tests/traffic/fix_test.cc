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

TEST(Fix, WithItsFineByteEqualsAnotherNearlyOnlyIfItWasSentSo) {
  Random random{1};
  std::string part, fine_bytes;
  std::vector<Fix> sent{{.unix_ms = kNow, .place = Coordinate::from_degrees(-8.61, 41.15), .sequence = 5}};
  for (int i = 0; i < 10'000; ++i) {
    const Coordinate last = sent.back().place;
    const auto moved = [&](int32_t units) { return units + static_cast<int32_t>(random.below(41)) - 20; };
    sent.push_back({.unix_ms = kNow, .place = random.chance(0.2) ? last : Coordinate{moved(last.x), moved(last.y)}});
  }
  for (const Fix& fix : sent) {
    pack_fix(fix, kNow, part);
    fine_bytes.push_back(static_cast<char>(fine_byte_of(fix.place)));
  }
  declare({.sequences = {&sent[0].sequence, 1}, .fine_bytes = fine_bytes}, part);
  std::vector<Fix> fixes;
  ASSERT_TRUE(unpack_fixes(part, fixes));
  ASSERT_EQ(fixes.size(), sent.size());
  EXPECT_EQ(fixes[0].place, sent[0].place);
  EXPECT_EQ(fixes[0].sequence, 5);
  int false_repeats = 0;
  for (size_t i = 1; i < sent.size(); ++i) {
    EXPECT_LT(distance_m(fixes[i].place, sent[i].place), 0.8);
    EXPECT_EQ(rounded_place(fixes[i].place), rounded_place(sent[i].place));
    const bool is_repeat = sent[i].place == sent[i - 1].place;
    EXPECT_TRUE(!is_repeat || fixes[i].place == fixes[i - 1].place);
    false_repeats += !is_repeat && fixes[i].place == fixes[i - 1].place;
  }
  EXPECT_LT(false_repeats, 60);
  EXPECT_FALSE(unpack_fixes(part.substr(0, 8) + part.substr(24), fixes));
}

TEST(Fix, TakesSixteenBytesAndRefusesDamagedParts) {
  std::string part;
  for (int i = 0; i < 3; ++i) pack_fix({.unix_ms = kNow}, kNow, part);
  EXPECT_EQ(part.size(), 8 + 3 * 16);

  std::vector<Fix> fixes;
  EXPECT_FALSE(unpack_fixes("", fixes));
  EXPECT_FALSE(unpack_fixes(part.substr(0, part.size() - 1), fixes));
  part[0] = 5;
  EXPECT_EQ(unpack_fixes(part, fixes).error().message, "fixes are packed in format 5, and this program reads 1 to 4");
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
