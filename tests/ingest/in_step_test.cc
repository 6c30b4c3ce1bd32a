#include "ingest/owner/in_step.h"

#include <gtest/gtest.h>

#include <deque>

#include "ingest/owner/slices.h"
#include "traffic/fix.h"

namespace kestrel::ingest {
namespace {

constexpr int64_t kStartMs = 1'800'000'000'000;
constexpr store::MemberId kBusy{1};
constexpr store::MemberId kQuiet{2};

class InStep : public testing::Test {
 protected:
  // A log's batches, at indexes 1, 2 and so on, received at these seconds. The read also moves past a later batch that
  // has nothing for the region.
  void add_log(store::MemberId writer, const std::vector<int>& seconds) {
    uint64_t index = 0;
    for (const int second : seconds) {
      const int64_t received_ms = kStartMs + second * 1000;
      traffic::pack_fix({.unix_ms = received_ms}, received_ms, parts_.emplace_back());
      read_.items.push_back({{writer, {1, ++index}}, parts_.back()});
    }
    read_.coverage.extend(store::Receipt{writer, {1, index + 1}});
  }

  std::deque<std::string> parts_;
  store::RegionRead read_{.more = true};
};

TEST_F(InStep, ALogThatRunsAheadIsReadAgain) {
  add_log(kBusy, {0, 1, 2});
  add_log(kQuiet, {0, 2, 6, 10});
  keep_logs_in_step(read_, {});
  EXPECT_EQ(read_.items.size(), 5);
  EXPECT_EQ(read_.coverage.of(kBusy).index, 4);
  EXPECT_EQ(read_.coverage.of(kQuiet).index, 2);
}

TEST_F(InStep, AReadThatIsCompleteStaysWhole) {
  add_log(kBusy, {0});
  add_log(kQuiet, {10});
  read_.more = false;
  keep_logs_in_step(read_, {});
  EXPECT_EQ(read_.items.size(), 2);
}

TEST_F(InStep, ALogWaitsAtTheGapThatItsWritersOutageLeft) {
  add_log(kBusy, {0, 1, 2});
  add_log(kQuiet, {0, 180, 181});
  keep_logs_in_step(read_, {});
  EXPECT_EQ(read_.items.size(), 4);
  EXPECT_EQ(read_.coverage.of(kQuiet).index, 1);
}

TEST_F(InStep, NoLogWaitsForOneThatHasBeenReadToItsEnd) {
  add_log(kQuiet, {0});
  read_.horizon = store::Horizon{.ends = read_.coverage};
  add_log(kBusy, {60, 61});
  read_.horizon->ends.extend(store::Receipt{kBusy, {1, 100}});
  keep_logs_in_step(read_, {});
  EXPECT_EQ(read_.items.size(), 3);
}

TEST_F(InStep, AStepOfTheCalendarHoldsNothingBack) {
  add_log(kBusy, {-3600});
  add_log(kQuiet, {0, -3600});
  keep_logs_in_step(read_, {});
  EXPECT_EQ(read_.items.size(), 3);
}

TEST_F(InStep, ASliceHasTheEarliestBatchesOfAllLogsAndCoversOnlyThose) {
  add_log(kBusy, {0, 2, -3600, 6});
  add_log(kQuiet, {1, 5});
  const store::RegionRead slice = take_slice(read_, 4);
  EXPECT_EQ(slice.coverage.of(kBusy).index, 3);
  EXPECT_EQ(slice.coverage.of(kQuiet).index, 1);
  EXPECT_TRUE(slice.more);
  EXPECT_EQ(fixes_in(slice), 4);
  EXPECT_EQ(fixes_in(read_), 2);
  EXPECT_EQ(take_slice(read_, 0).items.at(0).receipt.writer, kQuiet);
}

TEST(SliceSize, GrowsWhileFixesAreCheapAndFallsAtOnceWhenTheyAreNot) {
  SliceSize size;
  EXPECT_LE(size.fixes(), 20'000);
  for (int slice = 0; slice < 2; ++slice) size.learn(size.fixes(), size.fixes() * 1us);
  EXPECT_GE(size.fixes(), 300'000);
  size.learn(size.fixes(), size.fixes() * 50us);
  EXPECT_LE(size.fixes(), 20'000);
}

}  // namespace
}  // namespace kestrel::ingest
