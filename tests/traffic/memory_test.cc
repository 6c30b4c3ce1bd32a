// Budgets for what a region's traffic has allocated. They count the C library's blocks, and not pages, so they hold on
// any machine. See journal/owners-memory.md.
#include <gtest/gtest.h>
#include <hwy/base.h>
#include <malloc.h>

#include "import/read_osm.h"
#include "support/maps.h"
#include "support/temp_dir.h"
#include "tools/generate/generate.h"
#include "traffic/match/departed.h"
#include "traffic/seeds.h"
#include "traffic/street.h"

namespace kestrel::traffic {
namespace {

// Arrays of 2 MiB or more lie outside the heap, so these tests have none.
class TrafficMemory : public testing::Test {
 protected:
  void SetUp() override {
    if (HWY_IS_ASAN || HWY_IS_TSAN) GTEST_SKIP() << "a sanitizer has its own heap";
  }

  static double allocated_bytes() { return static_cast<double>(mallinfo2().uordblks + mallinfo2().hblkhd); }
  static Moment moment_at(int second) {
    const int64_t unix_ms = Scene::kStartUnixMs + int64_t{1000} * second;
    return {stamp_from_ms(unix_ms), unix_ms};
  }

  // Each of the two shards' arrays has room for 4,096.
  static constexpr int kDrivers = 7800;
  static constexpr int kCars = 40;

  // The bytes for each driver at every fifth second, of drivers who each copy one of a few cars.
  static std::vector<double> bytes_of_fleet(const Car& phone, int seconds) {
    Street street{kSideStreet};
    street.drive_every(4.0 / kCars, street.free_flow(), 0, 3.99, phone);
    std::vector<double> bytes;
    bytes.reserve(seconds);
    const double before = allocated_bytes();
    RegionTraffic traffic{street.town().map(), RegionId{0}, {}};
    auto upload = street.uploads().begin();
    for (int second = 1; second <= seconds; ++second) {
      for (; upload != street.uploads().end() && upload->first <= second; ++upload) {
        // Fixes are rounded as when they are stored.
        std::string part;
        std::vector<Fix> stored;
        pack_fix(upload->second, upload->second.unix_ms, part);
        EXPECT_TRUE(unpack_fixes(part, stored));
        for (int copy = 0; copy < kDrivers / kCars; ++copy, stored[0].driver += kCars)
          traffic.add(stored, moment_at(second));
      }
      traffic.advance(moment_at(second));
      if (second % 5 != 0) continue;
      traffic.estimate_speeds();
      bytes.push_back((allocated_bytes() - before) / kDrivers);
    }
    return bytes;
  }
  static double most_from(int second, std::span<const double> bytes) {
    return std::ranges::max(bytes.subspan(second / 5));
  }
};

TEST_F(TrafficMemory, OfADriverIsLittleMoreAfterAGapInTheWholeFeedThanInCalm) {
  const double calm = most_from(100, bytes_of_fleet({}, 230));
  EXPECT_GT(calm, 500);
  EXPECT_LT(calm, 1030);
  for (const int gap_s : {15, 35, 90}) {
    const auto sent = [=](double second) {
      return second > 100 && second < 100 + gap_s ? std::nullopt : std::optional{second};
    };
    EXPECT_LT(most_from(100, bytes_of_fleet({.sent = sent}, 270)), calm + 350) << gap_s << " s";
  }
}

TEST_F(TrafficMemory, OfADriverWhoseEveryFixLeavesAGap) {
  EXPECT_LT(most_from(180, bytes_of_fleet({.every_s = 30}, 270)), 1650);
}

TEST_F(TrafficMemory, OfADriverWhoHasLeft) {
  constexpr int kLeavers = 20'000;
  const double before = allocated_bytes();
  Departed departed;
  for (DriverHash driver = 0; driver < kLeavers;) {
    Departed leaving;
    for (int count = 0; count < kLeavers / 20; ++count) {
      FixLedger ledger;
      for (const int second : {0, 4, 100}) ledger.add({.unix_ms = moment_at(second).unix_ms}, false);
      leaving.add(driver++, ledger);
    }
    departed.merge(std::move(leaving), 0);
  }
  EXPECT_EQ(departed.find(7)->gaps().size(), 2);
  EXPECT_LT((allocated_bytes() - before) / kLeavers, 42);
}

// This map has no layouts, as a continent's has not.
TEST_F(TrafficMemory, OfASegmentBeforeItIsDriven) {
  const test::TempDir folder;
  generate::generate_map({.segments = 50'000, .metros = 1}, folder / "town.osm.pbf");
  const map::Map map = test::make_map(import::read_osm(folder / "town.osm.pbf").network, {});
  const auto make = [&] {
    RegionTraffic traffic{map, RegionId{0}, {}};
    const Fix fix{.driver = 1, .unix_ms = moment_at(0).unix_ms, .place = map.junction(JunctionId{0})};
    traffic.add({&fix, 1}, moment_at(0));
    traffic.advance(moment_at(0));
    traffic.estimate_speeds();
    return traffic;
  };
  // The first may start threads.
  const RegionTraffic first = make();
  const double before = allocated_bytes();
  const RegionTraffic second = make();
  EXPECT_LT((allocated_bytes() - before) / map.region(RegionId{0}).segments.size(), 58);
}

// The twin keeps whole ledgers.
TEST(Departed, GivesBackTheGapsThatItWasGiven) {
  const auto ends_of = [](const FixLedger& ledger) {
    std::vector<int64_t> ends{ledger.last().unix_ms};
    for (const FixLedger::Gap& gap : ledger.gaps()) ends.insert(ends.end(), {gap.from_unix_ms, gap.until_unix_ms});
    return ends;
  };
  constexpr uint64_t kFleet = 50;
  for (uint64_t seed = 0; seed < seed_count(100); ++seed) {
    Random random{seed};
    Departed departed;
    std::map<DriverHash, FixLedger> twin;
    for (int64_t now_ms = Scene::kStartUnixMs; now_ms < Scene::kStartUnixMs + 2'000'000; now_ms += 120'000) {
      const int64_t since_ms = now_ms - 600'000;
      std::erase_if(twin, [=](const auto& one) { return one.second.last().unix_ms < since_ms; });
      Departed leaving;
      for (DriverHash driver = kFleet; driver-- > 0;) {
        if (!random.chance(0.2)) continue;
        FixLedger& ledger = twin[driver] = {};
        for (uint64_t fixes = 1 + random.below(40); fixes > 0; --fixes)
          ledger.add({.unix_ms = now_ms - static_cast<int64_t>(random.below(3'000'000))}, false);
        ledger.forget_places();
        leaving.add(driver, ledger);
      }
      departed.merge(std::move(leaving), since_ms);
      for (DriverHash driver = 0; driver < kFleet; ++driver) {
        const bool returns = random.chance(0.1);
        const std::optional<FixLedger> found = returns ? departed.take(driver) : departed.find(driver);
        ASSERT_EQ(found.has_value(), twin.contains(driver)) << "seed " << seed;
        if (!found) continue;
        ASSERT_EQ(ends_of(*found), ends_of(twin[driver])) << "seed " << seed;
        if (returns) twin.erase(driver);
      }
    }
  }
}

}  // namespace
}  // namespace kestrel::traffic
