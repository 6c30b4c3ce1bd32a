#include "traffic/usual_drivers.h"

#include <gtest/gtest.h>

#include <map>

#include "base/random.h"
#include "traffic/census.h"
#include "traffic/usual_setting.h"

namespace kestrel::traffic {
namespace {

constexpr int kDay = 24 * 60;

class Usual : public testing::Test {
 protected:
  void have(uint32_t drivers, int minutes) {
    for (; minutes > 0; --minutes) usual_.learn(minute_++, drivers, std::nullopt);
  }
  uint32_t now() const { return usual_.at(minute_); }

  UsualDrivers usual_;
  int64_t minute_ = int64_t{20'000} * kDay;
};

TEST_F(Usual, ABurstOfUnderHalfAnHourChangesNothing) {
  have(96, 60);
  have(5000, 29);
  EXPECT_EQ(now(), 96);
}

TEST_F(Usual, AfterAWeekEvenAFestivalOfHoursChangesNothing) {
  have(96, 7 * kDay);
  have(5000, 6 * 60);
  EXPECT_EQ(now(), 96);
}

TEST_F(Usual, ALastingFallBecomesUsualAfterFourDays) {
  for (const int minutes_before : {5, 10 * kDay}) {
    usual_ = {};
    have(192, minutes_before);
    have(10, 4 * kDay - 60);
    EXPECT_EQ(now(), 192);
    have(10, 120);
    EXPECT_EQ(now(), 10);
  }
}

TEST_F(Usual, AShiftThatEndsEveryEveningIsExpectedOnTheFifth) {
  for (int day = 1; day <= 9; ++day) {
    have(192, kDay / 4);
    EXPECT_EQ(now(), 192) << day;
    have(192, kDay / 4);
    have(10, kDay / 4);
    EXPECT_EQ(now(), day < 5 ? 192 : 10) << day;
    have(10, kDay / 4);
  }
}

TEST_F(Usual, SilenceTeachesNothing) {
  have(192, 2 * kDay);
  have(0, 30 * kDay);
  EXPECT_EQ(now(), 192);
}

TEST(UsualSetting, IsANumberWithOrWithoutAnArea) {
  EXPECT_EQ(UsualSetting::parse("40").value().drivers, 40);
  const UsualSetting porto = UsualSetting::parse("200@-8.61,41.15,20").value();
  EXPECT_EQ(porto.centre, Coordinate::from_degrees(-8.61, 41.15));
  EXPECT_EQ(porto.within_m, 20'000);
  for (const char* bad : {"", "many", "-1", "2.5", "9999999", "40@", "40@1,2", "40@1,91,5", "40@1,2,0", "40@1,2,nan"})
    EXPECT_FALSE(UsualSetting::parse(bad)) << bad;
}

TEST(Census, FindsASmallQuorumExactlyAndALargeOneWithinItsError) {
  double squared_errors = 0;
  constexpr int kSeeds = 100;
  for (uint64_t seed = 1; seed <= kSeeds; ++seed) {
    Random random{seed};
    std::array<SquareCensus, 2> squares;
    std::map<DriverHash, int64_t> newest;
    for (int fix = 0; fix < 3000; ++fix) {
      const DriverHash driver = seed * 10'000 + random.below(1000);
      const auto second = static_cast<int64_t>(random.below(600));
      newest[driver] = std::max(newest[driver], second);
      SquareCensus& square = squares[random.below(2)];
      square.sight({SquareCensus::sighting_of(driver, second)});
      if (fix % 100 == 0) square.forget_before(0, 0);
    }
    const auto since = [&](int64_t second) {
      return std::ranges::count_if(newest, [=](const auto& driver) { return driver.second >= second; });
    };
    const std::array<const SquareCensus*, 2> both{&squares.front(), &squares.back()};
    for (const int quorum : {3, 32}) {
      const int64_t time = time_of_quorum(both, quorum).value();
      EXPECT_TRUE(since(time) >= quorum && since(time + 1) < quorum) << "seed " << seed;
    }
    squared_errors += std::pow(static_cast<double>(since(time_of_quorum(both, 250).value())) / 250 - 1, 2);
  }
  EXPECT_LT(std::sqrt(squared_errors / kSeeds), 0.22);
}

TEST(Census, TakesManySightingsAtOnceAsItDoesOneByOne) {
  for (uint64_t seed = 1; seed <= 30; ++seed) {
    Random random{seed};
    std::vector<int64_t> all(1000);
    for (int64_t& one : all)
      one = SquareCensus::sighting_of(random.below(20 * seed), static_cast<int64_t>(random.below(1 + seed % 9)));
    SquareCensus at_once;
    SquareCensus one_by_one;
    at_once.sight(all);
    for (const int64_t one : all) one_by_one.sight({one});
    at_once.forget_before(0, 0);
    one_by_one.forget_before(0, 0);
    EXPECT_EQ(at_once, one_by_one) << "seed " << seed;
  }
}

}  // namespace
}  // namespace kestrel::traffic
