#include <gtest/gtest.h>

#include "query/crowded_node.h"

namespace kestrel::query {
namespace {

using Call = CrowdedNode::Call;

constexpr Duration kLength = 3s;
// By then an overload has been told from a burst.
constexpr Duration kSettled = 1500ms;

double share_of_capacity_served(const CrowdedNode& node) {
  const auto served = std::ranges::count_if(node.made(Urgency::kOrdinary, kSettled, kLength), &Call::is_served);
  return to_seconds(served * CrowdedNode::kAnswerCost) / to_seconds(kLength - kSettled);
}

// A failed call counts as endless.
double slowest_ms(const std::vector<Call>& calls) {
  EXPECT_FALSE(calls.empty());
  double slowest = 0;
  for (const Call& call : calls) {
    slowest = std::max(slowest, call.is_served() ? 1000 * to_seconds(call.ended - call.made) : HUGE_VAL);
  }
  return slowest;
}

// It goes on for a while after the part that is judged, whose last calls would otherwise find the node idle.
size_t offer_trips(CrowdedNode& node, const CrowdedNode::Callers& callers, double load) {
  const size_t crowd = node.add(callers);
  node.offer(crowd, Urgency::kOrdinary, load, 0s, kLength + CrowdedNode::kPatience);
  return crowd;
}

struct Crowd {
  const char* name;
  CrowdedNode::Callers callers;
};

class HeldBack : public testing::TestWithParam<Crowd> {};
INSTANTIATE_TEST_SUITE_P(Overload, HeldBack,
                         testing::Values(Crowd{"Channels", CrowdedNode::channels(1'000)},
                                         Crowd{"FewChannels", CrowdedNode::channels(12)},
                                         Crowd{"SmallPools", CrowdedNode::pools(1'000, 1)},
                                         Crowd{"LargePools", CrowdedNode::pools(64, 16)}),
                         [](const auto& test) { return test.param.name; });

TEST_P(HeldBack, MostOfTheCapacityIsServedAndMatchingCallsOnTheirOwnConnectionsPass) {
  for (const auto& [load, least_served] : {std::pair{2, 0.9}, std::pair{3, 0.8}}) {
    CrowdedNode node;
    CrowdedNode::Callers dispatch = GetParam().callers;
    dispatch.count = 8;
    offer_trips(node, GetParam().callers, load);
    node.offer(node.add(dispatch), Urgency::kMatching, 0.005, 0s, kLength);
    node.run();
    EXPECT_GT(share_of_capacity_served(node), least_served) << load;
    EXPECT_LT(slowest_ms(node.made(Urgency::kMatching, 0s, kLength)), 40) << load;
  }
}

TEST_P(HeldBack, AllIsWellSoonAfterTheOverload) {
  CrowdedNode node;
  const size_t crowd = node.add(GetParam().callers);
  node.offer(crowd, Urgency::kOrdinary, 3, 0s, 2s);
  node.offer(crowd, Urgency::kOrdinary, 0.5, 2s, 6s);
  node.run();
  EXPECT_LT(slowest_ms(node.made(Urgency::kOrdinary, 3s, 6s)), 10);
}

// Reading all of these calls would leave no time for any.
TEST(Overload, ChannelsThatOfferFarTooMuchTakeTurnsToBeShutOut) {
  CrowdedNode node;
  offer_trips(node, CrowdedNode::channels(1'000), 12);
  node.run();
  const std::vector<Call> calls = node.made(Urgency::kOrdinary, kSettled, kLength);
  EXPECT_GT(std::ranges::count(calls, Instant::max(), &Call::sent), calls.size() / 2);
  EXPECT_GT(share_of_capacity_served(node), 0.5);
}

TEST(Overload, AFewBusyChannelsAreShutForLongEnoughToKeepMostOfTheExcess) {
  CrowdedNode node;
  offer_trips(node, CrowdedNode::channels(12), 5);
  node.run();
  const std::vector<Call> calls = node.made(Urgency::kOrdinary, kSettled, kLength);
  EXPECT_GT(std::ranges::count(calls, Instant::max(), &Call::sent), calls.size() / 2);
  EXPECT_GT(share_of_capacity_served(node), 0.9);
}

// The node cannot tell which of the calls that it finds in a socket are nearly too old.
TEST(Overload, AStallCostsChannelsFewOfItsCallsAndIsOverInHalfASecond) {
  CrowdedNode node;
  offer_trips(node, CrowdedNode::channels(1'000), 0.7);
  node.stall(1s, 250ms);
  node.run();
  const std::vector<Call> stalled = node.made(Urgency::kOrdinary, 1s, 1250ms);
  EXPECT_GT(std::ranges::count_if(stalled, &Call::is_served), 5 * stalled.size() / 6);
  EXPECT_LT(slowest_ms(node.made(Urgency::kOrdinary, 1250ms, kLength)), 300);
  EXPECT_LT(slowest_ms(node.made(Urgency::kOrdinary, 1750ms, kLength)), 30);
}

TEST(Overload, MatchingCallsThatShareChannelsWithTripsAreLateButServed) {
  CrowdedNode node;
  node.offer(offer_trips(node, CrowdedNode::channels(1'000), 3), Urgency::kMatching, 0.1, 0s, kLength);
  node.run();
  EXPECT_LT(slowest_ms(node.made(Urgency::kMatching, 0s, kLength)), 150);
}

TEST(Overload, AChannelThatMixesTheKindsIsNeverShutAndInTheEndSparesNoOther) {
  CrowdedNode node;
  const size_t dispatch = node.add(CrowdedNode::channels(1));
  for (const Urgency urgency : {Urgency::kMatching, Urgency::kOrdinary}) node.offer(dispatch, urgency, 0.01, 0s, 13s);
  node.offer(node.add(CrowdedNode::channels(1'000)), Urgency::kOrdinary, 4, 11s, 13s);
  node.run();
  const std::vector<Call> trips = node.made(Urgency::kOrdinary, 12s, 12'700ms);
  EXPECT_GT(std::ranges::count(trips, Instant::max(), &Call::sent), trips.size() / 3);
  EXPECT_LT(slowest_ms(node.made(Urgency::kMatching, 0s, 13s)), 150);
}

// HAProxy gives a matching call 80 ms.
TEST(Overload, ABalancersFewConnectionsHardlyRest) {
  CrowdedNode node;
  node.offer(offer_trips(node, CrowdedNode::channels(8), 3), Urgency::kMatching, 0.1, 0s, kLength);
  node.run();
  EXPECT_LT(slowest_ms(node.made(Urgency::kMatching, 0s, kLength)), 60);
}

TEST(Overload, ASlightOneLeavesPoolsRoomForTheirMatchingCalls) {
  CrowdedNode node;
  node.offer(offer_trips(node, CrowdedNode::pools(200, 16), 1.03), Urgency::kMatching, 0.03, 0s, kLength);
  node.run();
  EXPECT_LT(slowest_ms(node.made(Urgency::kMatching, 0s, kLength)), 300);
}

TEST(Overload, PoolsWithNoBoundGetWhatRefusalsLeaveAndNeverGiveUpAConnection) {
  constexpr double kLoad = 2;
  const double refusal = 1 - to_seconds(CrowdedNode::kWorkCost) / to_seconds(CrowdedNode::kAnswerCost);
  CrowdedNode node;
  offer_trips(node, CrowdedNode::pools(100, SIZE_MAX), kLoad);
  node.run();
  EXPECT_GT(share_of_capacity_served(node), 0.95 * (1 - refusal * kLoad) / (1 - refusal));
  EXPECT_LT(node.connections(), 2 * CallLine::kMostPlainCalls);
  EXPECT_TRUE(std::ranges::all_of(node.calls, [](const Call& call) { return call.ended - call.sent < 250ms; }));
}

// Callers of any kind that time out, for calls that cost anything from a plain matching call to one with vague trails.
struct RandomCallers {
  explicit RandomCallers(uint64_t seed)
      : random(seed, 1), node(from_seconds(400e-6 * std::pow(12, random.uniform())), seed) {
    const size_t count = std::array{4, 100}[random.below(2)];
    callers = random.chance(0.5) ? CrowdedNode::channels(count) : CrowdedNode::pools(count, SIZE_MAX);
    callers.hangs_up = true;
    callers.names_deadline = random.chance(0.5);
  }

  // As a share of the capacity.
  double served(Duration start, Duration end) const {
    const auto count = std::ranges::count_if(node.made(Urgency::kMatching, start, end), &Call::is_served);
    return to_seconds(count * node.answer_cost()) / to_seconds(end - start);
  }

  Random random;
  CrowdedNode node;
  CrowdedNode::Callers callers{};
};

uint64_t seeds() {
  const char* const asked = std::getenv("KESTREL_OVERLOAD_SEEDS");
  return asked != nullptr ? std::stoull(asked) : 24;
}

TEST(Overload, MatchingCallsAloneNeverBringTheNodeToAStandstill) {
  for (uint64_t seed = 0; seed < seeds(); ++seed) {
    for (const auto& [load, least_served] : {std::pair{1.2, 0.9}, std::pair{2.0, 0.9}, std::pair{5.0, 0.75}}) {
      RandomCallers run{seed};
      run.node.offer(run.node.add(run.callers), Urgency::kMatching, load, 0s, 7s);
      run.node.run();
      EXPECT_GT(run.served(0s, 3s), least_served - 0.15) << "seed " << seed << ", load " << load;
      EXPECT_GT(run.served(3s, 6s), least_served) << "seed " << seed << ", load " << load;
    }
  }
}

// The node sees no caller give up, and no wait as long as a deadline. The calls grow stale in their pools.
TEST(Overload, AFewSmallPoolsOfDearMatchingCallsAreServedMostOfTheCapacity) {
  CrowdedNode node{1ms};
  node.offer(node.add(CrowdedNode::pools(10, 16)), Urgency::kMatching, 2, 0s, 6s);
  node.run();
  const auto served = std::ranges::count_if(node.made(Urgency::kMatching, 2s, 5s), &Call::is_served);
  EXPECT_GT(served * node.answer_cost(), 0.9 * 3s);
}

TEST(Overload, AllIsNormalTwoSecondsAfterAStallThoughCallersRetry) {
  for (uint64_t seed = 0; seed < seeds(); ++seed) {
    RandomCallers run{seed};
    run.callers.retries = 2;
    run.node.offer(run.node.add(run.callers), Urgency::kMatching, 0.7, 0s, 6s);
    run.node.stall(1s, 1s);
    run.node.run();
    EXPECT_LT(slowest_ms(run.node.made(Urgency::kMatching, 4s, 6s)), 150) << "seed " << seed;
  }
}

// A call that is passed on waits out a slice three times, and its balancer gives it 80 ms.
TEST(Overload, SlicesOfTripsAreShortWhileMatchingCallsCome) {
  CrowdedNode node;
  offer_trips(node, CrowdedNode::channels(1'000), 1.5);
  node.offer(node.add(CrowdedNode::channels(8)), Urgency::kMatching, 0.005, 0s, kLength);
  node.run();
  EXPECT_LT(slowest_ms(node.made(Urgency::kMatching, kSettled, kLength)), 8);
}

// One that hangs up connects again, which costs the node more than a refusal.
TEST(Overload, PoolsThatGiveUpEarlyAndNameNoDeadlineAreRefusedBeforeTheyHangUp) {
  for (const Duration patience : {50ms, 80ms, 150ms}) {
    CrowdedNode node{300us};
    CrowdedNode::Callers pools = CrowdedNode::pools(100, SIZE_MAX);
    pools.hangs_up = true;
    pools.names_deadline = false;
    pools.hangs_up_after = patience;
    node.offer(node.add(pools), Urgency::kMatching, 5, 0s, kLength + 1s);
    node.run();
    const std::vector<Call> calls = node.made(Urgency::kMatching, kSettled, kLength);
    const auto is_left = [&](const Call& call) { return call.ended > call.made + patience; };
    EXPECT_LT(std::ranges::count_if(calls, is_left), calls.size() / 5) << to_ms(patience);
  }
}

// Gives the shares of the capacity that go, within 80 ms, to the calls that come in here and to those passed on.
std::pair<double, double> served_beside_other_nodes(const CrowdedNode::Callers& own, double own_load,
                                                    double passed_load) {
  CrowdedNode node{300us};
  node.offer(node.add(own), Urgency::kMatching, own_load, 0s, kLength + 1s);
  const size_t own_calls = node.calls.size();
  node.offer(node.add(CrowdedNode::nodes(8)), Urgency::kMatching, passed_load, 0s, kLength + 1s);
  node.run();
  std::pair<double, double> served;
  for (const Call& call : node.made(Urgency::kMatching, kSettled, kLength)) {
    if (!call.is_answered || call.ended > call.made + 80ms) continue;
    (call.number < own_calls ? served.first : served.second) +=
        to_seconds(node.answer_cost()) / to_seconds(kLength - kSettled);
  }
  return served;
}

TEST(Overload, CallsThatOtherNodesHavePassedOnGoFirstButLeaveTheNodesOwnCallersAPart) {
  for (const CrowdedNode::Callers& callers : {CrowdedNode::channels(100), CrowdedNode::pools(100, SIZE_MAX)}) {
    const auto [own, passed] = served_beside_other_nodes(callers, 2, 0.6);
    EXPECT_GT(passed, 0.57);
    EXPECT_GT(own + passed, 0.85);
    const auto [own_of_hot, passed_to_hot] = served_beside_other_nodes(callers, 0.2, 3);
    EXPECT_GT(own_of_hot, 0.15);
    EXPECT_GT(own_of_hot + passed_to_hot, 0.85);
  }
}

struct TwoCallers {
  explicit TwoCallers(double modest_share) { modest.set_limits({.share = modest_share}); }

  net::Caller modest{"modest", 1};
  net::Caller greedy{"greedy", 2};
};

std::vector<Call> calls_of(const net::Caller& caller, const CrowdedNode& node, Urgency urgency, Duration start = 0s) {
  std::vector<Call> calls = node.made(urgency, start, kLength);
  std::erase_if(calls, [&](const Call& call) { return call.caller != &caller; });
  return calls;
}

double time_served(const std::vector<Call>& calls, const CrowdedNode& node) {
  return to_seconds(std::ranges::count_if(calls, &Call::is_served) * node.answer_cost());
}

TEST(Shares, ACallerWithinItsShareLosesNoCallToAFloodWhichGetsTheRest) {
  for (uint64_t seed = 0; seed < 2 * seeds(); ++seed) {
    RandomCallers run{seed};
    Random& random = run.random;
    const double share = std::array{0.5, 1.0, 4.0, 400.0}[random.below(4)];
    TwoCallers two{share};
    const double load = 0.7 * share / (share + 1);
    const auto any_urgency = [&] { return random.chance(0.7) ? Urgency::kMatching : Urgency::kOrdinary; };
    const Urgency of_modest = any_urgency(), of_flood = any_urgency();
    const size_t crowd = run.node.add(run.callers);
    run.node.offer(crowd, of_flood, 1.2 + 4 * random.uniform(), 0s, kLength + 1s, &two.greedy);
    // A balancer brings both callers' calls on the same connections.
    const bool is_behind_balancer = run.callers.is_http2 && run.callers.count < 10 && random.chance(0.5);
    const CrowdedNode::Callers own = random.chance(0.5) ? CrowdedNode::channels(4) : CrowdedNode::pools(4, 64);
    run.node.offer(is_behind_balancer ? crowd : run.node.add(own), of_modest, load, 0s, kLength, &two.modest);
    run.node.run();
    EXPECT_LT(slowest_ms(calls_of(two.modest, run.node, of_modest)), 300) << "seed " << seed;
    EXPECT_GT(time_served(calls_of(two.greedy, run.node, of_flood, kSettled), run.node),
              0.5 * (1 - load) * to_seconds(kLength - kSettled))
        << "seed " << seed;
  }
}

// Its line is not calm then, and would give its time to reading the flood.
TEST(Shares, ACallerThatAStallHasLeftBehindRecoversBesideTheFloodOfASmallerShare) {
  CrowdedNode node;
  TwoCallers two{4};
  CrowdedNode::Callers dispatch = CrowdedNode::pools(30, SIZE_MAX);
  dispatch.hangs_up = true;
  dispatch.retries = 2;
  node.offer(node.add(CrowdedNode::channels(1'000)), Urgency::kOrdinary, 8, 0s, 5s, &two.greedy);
  node.offer(node.add(dispatch), Urgency::kMatching, 0.5, 0s, 5s, &two.modest);
  node.stall(1s, 500ms);
  node.run();
  EXPECT_LT(slowest_ms(node.made(Urgency::kMatching, 3500ms, 4500ms)), 300);
}

TEST(Shares, TwoFloodsAreServedInProportion) {
  CrowdedNode node{1ms};
  TwoCallers two{3};
  for (net::Caller* caller : {&two.modest, &two.greedy})
    node.offer(node.add(CrowdedNode::pools(100, SIZE_MAX)), Urgency::kMatching, 2, 0s, kLength + 1s, caller);
  node.run();
  const auto time_of = [&](const net::Caller& caller) {
    return time_served(calls_of(caller, node, Urgency::kMatching, kSettled), node) / to_seconds(kLength - kSettled);
  };
  EXPECT_NEAR(time_of(two.modest), 0.72, 0.06);
  EXPECT_NEAR(time_of(two.greedy), 0.23, 0.06);
}

}  // namespace
}  // namespace kestrel::query
