#include "net/echo_server.h"
#include "query/limits.h"
#include "query/shedder.h"
#include "query/shelf.h"

namespace kestrel::query {
namespace {

using net::FailsWith;

constexpr Instant kStart{1h};

StagedPtr staged(SnapshotId id) {
  auto snapshot = std::make_shared<snapshot::Snapshot>();
  snapshot->manifest.set_id(id);
  return std::make_shared<const Staged>(Staged{snapshot});
}

TEST(Shelf, ServesANewSnapshotEarlyOnlyToThoseWhoHaveSeenIt) {
  Shelf shelf;
  shelf.put(staged(1), kStart);
  shelf.put(staged(2), kStart);
  EXPECT_EQ(shelf.choices(0, {}, kStart)[0]->id(), 1);
  EXPECT_EQ(shelf.choices(2, {}, kStart)[0]->id(), 2);
  EXPECT_EQ(shelf.choices(2, {}, kStart)[1], nullptr);
  EXPECT_EQ(shelf.choices(3, {}, kStart)[0], nullptr);
  EXPECT_EQ(shelf.choices(0, {}, kStart + Shelf::kRolloutDeadline)[0]->id(), 2);
  shelf.set_servable(2);
  EXPECT_EQ(shelf.choices(0, {}, kStart)[0]->id(), 2);
}

TEST(Shedder, LetsABurstThroughAndShedsMatchingCallsLast) {
  Shedder shedder;
  Instant now = kStart;
  const auto admits = [&](Urgency urgency, Duration waited) {
    return shedder.admit(urgency, now - waited, now + 1s, now).has_value();
  };
  EXPECT_TRUE(admits(Urgency::kOrdinary, 80ms));
  for (; now < kStart + Shedder::kStandingAfter; now += 1ms) EXPECT_TRUE(admits(Urgency::kOrdinary, 50ms));
  EXPECT_FALSE(admits(Urgency::kBulk, 10ms));
  EXPECT_TRUE(admits(Urgency::kOrdinary, 10ms));
  EXPECT_FALSE(admits(Urgency::kOrdinary, 50ms));
  EXPECT_TRUE(admits(Urgency::kMatching, 50ms));
  EXPECT_FALSE(admits(Urgency::kMatching, 150ms));
  EXPECT_TRUE(admits(Urgency::kBulk, 1ms));
  EXPECT_TRUE(admits(Urgency::kOrdinary, 50ms));
}

TEST(Shedder, DropsExpiredWork) {
  EXPECT_THAT(Shedder{}.admit(Urgency::kMatching, kStart, kStart + 1ms, kStart + 2ms),
              FailsWith(Code::kDeadlineExceeded, ""));
}

TEST(Limits, NameTheFieldThatIsWrong) {
  v1::MatrixRequest request;
  request.add_sources();
  EXPECT_THAT(check_request(request), FailsWith(Code::kInvalidArgument, "targets: has 0 points"));
  request.add_targets();
  EXPECT_TRUE(check_request(request));
  request.mutable_targets(0)->set_heading(-1);
  EXPECT_THAT(check_request(request), FailsWith(Code::kInvalidArgument, "targets[0].heading"));
  request.add_sources()->set_lat(std::nan(""));
  EXPECT_THAT(check_request(request), FailsWith(Code::kInvalidArgument, "sources[1]: lon 0 and lat nan"));
  for (int i = 0; i < 1000; ++i) request.add_sources(), request.add_targets();
  EXPECT_THAT(check_request(request), FailsWith(Code::kInvalidArgument, "split it"));
}

}  // namespace
}  // namespace kestrel::query
