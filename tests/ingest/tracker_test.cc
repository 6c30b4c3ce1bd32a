#include "ingest/owner/tracker.h"

#include <gtest/gtest.h>

#include "support/town.h"

namespace kestrel::ingest {
namespace {

constexpr int64_t kStartMs = 1'800'000'000'000;

// One batch is acknowledged each second.
store::Coverage up_to(uint64_t second) {
  store::Coverage coverage;
  coverage.extend(store::Receipt{store::MemberId{1}, {1, second}});
  return coverage;
}

class TrackerTest : public testing::Test {
 protected:
  std::string part_at(uint64_t second) const {
    const int64_t received_ms = kStartMs + static_cast<int64_t>(second) * 1000;
    std::string part;
    traffic::pack_fix({.unix_ms = received_ms, .place = town_.place('A')}, received_ms, part);
    return part;
  }
  void take(Tracker& tracker, uint64_t second, uint64_t behind_s = 0) const {
    const std::string part = part_at(second);
    const uint64_t now_s = second + behind_s;
    store::RegionRead read{.items = {{up_to(second).ends().front(), part}}, .coverage = up_to(second)};
    read.horizon = {up_to(now_s), Instant{1s * now_s}};
    read.more = behind_s > 0;
    tracker.take({&read, 1}, kStartMs + static_cast<int64_t>(now_s) * 1000);
  }

  const test::Town town_{"A-B"};
  Tracker tracker_{town_.map(), RegionId{0}, 1, {}};
};

TEST_F(TrackerTest, ARegionThatStaysBehindIsOnlyThatOld) {
  for (uint64_t second = 1; second <= 1000; ++second) take(tracker_, second, 5);
  EXPECT_EQ(tracker_.complete_as_of(), Instant{1000s});
}

TEST_F(TrackerTest, ANewOwnerReplaysHalfAMinuteAndItsCoverageNeverFalls) {
  snapshot::pb::Seal seal;
  for (uint64_t second = 1; second <= 100; ++second) {
    take(tracker_, second);
    if (second % 5 == 0) seal = tracker_.draft(kStartMs + static_cast<int64_t>(second) * 1000).seal;
  }
  EXPECT_EQ(store::Coverage{seal.replay_from()}, up_to(70));
  EXPECT_EQ(store::Coverage{start_at(seal, snapshot::made_at(seal) + 12s).replay_from()}, up_to(70));
  EXPECT_EQ(store::Coverage{start_at(seal, snapshot::made_at(seal) + 25s).replay_from()},
            store::Coverage{seal.coverage()});

  Tracker next{town_.map(), RegionId{0}, 1, seal};
  take(next, 71);
  EXPECT_EQ(next.covered(), up_to(100));
  EXPECT_EQ(next.draft(kStartMs + 200'000).seal.fixes_stamp_ms(), seal.fixes_stamp_ms());
}

TEST_F(TrackerTest, ANewOwnerOfAVeryBusyRegionReplaysNothing) {
  std::string part;
  for (int fix = 0; fix < 500'001; ++fix)
    traffic::pack_fix({.unix_ms = kStartMs, .place = town_.place('A')}, kStartMs, part);
  const store::RegionRead read{.items = {{up_to(1).ends().front(), part}}, .coverage = up_to(1)};
  tracker_.take({&read, 1}, kStartMs);
  EXPECT_EQ(store::Coverage{tracker_.draft(kStartMs).seal.replay_from()}, up_to(1));
}

// It may as well have waited while all clocks were set back.
TEST_F(TrackerTest, AFixThatAFastClockHasStampedDatesItsPlaceOnlyIfItIsNotInTheFuture) {
  const auto date_from = [&](Duration received, Duration taken) {
    Tracker tracker{town_.map(), RegionId{0}, 1, {}};
    std::string part;
    for (const traffic::DriverHash driver : {1, 2, 3}) {
      for (const int ago_s : {8, 4, 0}) {
        const Coordinate place = Plane{town_.place('A')}.to_coordinate({90 - 10.0 * ago_s, 0});
        traffic::pack_fix({driver, kStartMs + to_ms(taken - 1s * ago_s), place}, kStartMs + to_ms(received), part);
      }
    }
    const store::RegionRead read{.items = {{up_to(1).ends().front(), part}}, .coverage = up_to(1)};
    tracker.take({&read, 1}, kStartMs);
    return tracker.draft(kStartMs).seal.fixes_stamp_ms();
  };
  EXPECT_EQ(date_from(20min, -15min), kStartMs - to_ms(15min));
  EXPECT_EQ(date_from(20min, 5min), 0);
  EXPECT_EQ(date_from(9min, 9min), 0);
  EXPECT_EQ(date_from(0s, 4min), kStartMs);
}

TEST_F(TrackerTest, ABatchThatAFastClockHasStampedAgesNoEvidenceInABacklog) {
  traffic::Estimate known = tracker_.draft(kStartMs).estimate;
  std::ranges::fill(known.evidence, 100);
  snapshot::pb::Seal seal;
  seal.set_made_unix_ms(kStartMs);
  Tracker next{town_.map(), RegionId{0}, 1, seal};
  ASSERT_TRUE(next.restore(known));
  const std::string part = part_at(1200);
  store::RegionRead read{.items = {{up_to(1).ends().front(), part}}, .coverage = up_to(1)};
  read.more = true;
  next.take({&read, 1}, kStartMs);
  EXPECT_EQ(next.draft(kStartMs).estimate.evidence, known.evidence);
}

TEST_F(TrackerTest, ALateBatchAfterAnOutageDoesNotAgeTheEvidenceTwice) {
  const auto evidence_after = [&](bool late_batch_leaves_more) {
    traffic::Estimate known = tracker_.draft(kStartMs).estimate;
    std::ranges::fill(known.evidence, 100);
    snapshot::pb::Seal seal;
    seal.set_made_unix_ms(kStartMs);
    Tracker restored{town_.map(), RegionId{0}, 1, seal};
    EXPECT_TRUE(restored.restore(known));
    take(restored, 40);
    const std::string part = part_at(1);
    store::RegionRead late{.items = {{up_to(41).ends().front(), part}}, .coverage = up_to(41)};
    late.more = late_batch_leaves_more;
    restored.take({&late, 1}, kStartMs + 41'000);
    take(restored, 42);
    return restored.draft(kStartMs + 42'000).estimate.evidence;
  };
  EXPECT_GT(evidence_after(false).front(), 0);
  EXPECT_EQ(evidence_after(true), evidence_after(false));
}

}  // namespace
}  // namespace kestrel::ingest
