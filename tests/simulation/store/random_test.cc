// KESTREL_SEEDS=1-5000 runs more seeds, and KESTREL_SEEDS=17 KESTREL_SIMULATION_LOG=1 tells the story of one.
#include <fmt/ranges.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "simulation/store/random_run.h"
#include "simulation/world/world.h"

namespace kestrel::simulation {
namespace {

TEST(StoreUnderFaults, KeepsItsPromises) {
  constexpr size_t kQuickSeeds = 40;
  constexpr size_t kKindsOfFaultAndOutcome = 24;
  const std::vector<uint64_t> chosen = seeds(kQuickSeeds);
  std::map<std::string, size_t> totals;
  for (const uint64_t seed : chosen) {
    const RunReport report = run_store_under_faults(seed);
    EXPECT_THAT(report.violations, testing::IsEmpty()) << "seed " << seed;
    for (const auto& [what, count] : report.counts) totals[what] += count;
  }
  fmt::print("{}\n", totals);
  if (chosen.size() < kQuickSeeds) return;
  // A run in which nothing happens keeps every promise.
  EXPECT_EQ(std::ranges::count_if(totals, [](const auto& total) { return total.second > 0; }), kKindsOfFaultAndOutcome);
  EXPECT_GT(totals["batches acknowledged"], 300 * chosen.size());
}

TEST(StoreUnderFaults, KeepsBatchesWholeThroughInterruptedStarts) {
  for (const uint64_t seed : seeds(20)) {
    const RunReport report = run_store_under_faults(seed, Trouble::kInterruptedStarts);
    EXPECT_THAT(report.violations, testing::IsEmpty()) << "seed " << seed;
  }
}

TEST(StoreUnderFaults, KeepsItsPromisesAtAnySizeBesideAnotherCluster) {
  constexpr size_t kQuickSeeds = 40;
  constexpr size_t kKindsOfFaultAndOutcome = 30;
  const std::vector<uint64_t> chosen = seeds(kQuickSeeds);
  std::map<std::string, size_t> totals;
  for (const uint64_t seed : chosen) {
    const RunReport report = run_store_under_faults(seed, Trouble::kAnySize);
    EXPECT_THAT(report.violations, testing::IsEmpty()) << "seed " << seed;
    for (const auto& [what, count] : report.counts) totals[what] += count;
  }
  fmt::print("{}\n", totals);
  if (chosen.size() < kQuickSeeds) return;
  EXPECT_EQ(std::ranges::count_if(totals, [](const auto& total) { return total.second > 0; }), kKindsOfFaultAndOutcome);
}

TEST(StoreUnderFaults, KeepsItsPromisesWhenVolumesAreRestored) {
  size_t restored = 0;
  const std::vector<uint64_t> chosen = seeds(20);
  for (const uint64_t seed : chosen) {
    RunReport report = run_store_under_faults(seed, Trouble::kRestoredVolumes);
    EXPECT_THAT(report.violations, testing::IsEmpty()) << "seed " << seed;
    restored += report.counts["restored volume"];
  }
  fmt::print("{} volumes were restored\n", restored);
  EXPECT_GE(restored, chosen.size() / 2);
}

TEST(StoreUnderFaults, ReplaysFromItsSeed) {
  const uint64_t trace = run_store_under_faults(1).trace;
  EXPECT_EQ(run_store_under_faults(1).trace, trace);
  EXPECT_NE(run_store_under_faults(3).trace, trace);
}

TEST(StoreUnderFaults, DisksThatDoNotSyncAreCaught) {
  bool caught = false;
  for (uint64_t seed = 1; seed <= 20 && !caught; ++seed)
    caught = !run_store_under_faults(seed, Trouble::kLyingDisks).violations.empty();
  EXPECT_TRUE(caught);
}

}  // namespace
}  // namespace kestrel::simulation
