#include "query/engine/call_queue.h"

#include <gtest/gtest.h>

#include <map>

namespace kestrel::query {
namespace {

constexpr Duration kTripCost = 20us;
constexpr Duration kMatchingCost = 50us;

// A loop whose time passes only by work. In each round it reads the calls that have come, and runs what was posted.
class Node final : public net::Loop {
 public:
  struct Outcomes {
    size_t answered = 0;
    size_t refused = 0;
    size_t expired = 0;
    size_t answered_within_5_ms = 0;
    // Until the answer was sent.
    Duration longest = 0s;
  };

  // Sends each kind evenly, at this share of what the node can do.
  void serve(Duration length, double trip_load, double matching_load) {
    expect_load(0s, length, trip_load, matching_load);
    run();
  }
  void expect_load(Duration start, Duration end, double trip_load, double matching_load) {
    for (const auto& [urgency, gap] : {std::pair{Urgency::kOrdinary, kTripCost / trip_load},
                                       std::pair{Urgency::kMatching, kMatchingCost / matching_load}}) {
      for (Duration at = start; at < end; at += std::chrono::duration_cast<Duration>(gap)) expect(urgency, at);
    }
  }
  void expect(Urgency urgency, Duration after) { coming_.emplace(now_ + after, urgency); }
  void stall(Duration length) { now_ += length; }
  // In the middle of a turn.
  void stall_later(Duration after, Duration length) { stalls_.emplace(now_ + after, length); }

  void run() {
    while (!coming_.empty() || !posted_.empty()) {
      if (posted_.empty()) now_ = std::max(now_, coming_.begin()->first);
      for (const Instant polled = now_; !coming_.empty() && coming_.begin()->first <= polled;) {
        const auto call = coming_.extract(coming_.begin());
        read(call.mapped(), call.key());
      }
      for (const auto& work : std::exchange(posted_, {})) work();
    }
  }

  Instant now() const override { return now_; }
  void post(Callback<void()> work) override { posted_.push_back(std::move(work)); }
  void hold_writes(bool is_held) override { are_writes_held = is_held; }
  void flush() override {
    packets += unsent_.empty() ? 0 : 1;
    for (const auto& [urgency, came] : std::exchange(unsent_, {})) {
      of[urgency].longest = std::max(of[urgency].longest, now_ - came);
      of[urgency].answered_within_5_ms += now_ - came < 5ms ? 1 : 0;
    }
  }
  std::optional<size_t> end_round() override {
    return has_plain_calls ? std::optional{std::exchange(reads_, 0)} : std::nullopt;
  }
  net::TimerId at(Instant /*due*/, Callback<void()> /*work*/) override { return {}; }
  void cancel(net::TimerId /*timer*/) override {}
  void send(std::string_view /*url*/, net::Request /*request*/, Duration /*timeout*/, net::Lane /*lane*/,
            Callback<void(Result<net::Response>)> /*done*/) override {}

  std::map<Urgency, Outcomes> of;
  Duration patience = 300ms;
  // Each takes a read of its own.
  bool has_plain_calls = false;
  // When the last call came that was refused or expired.
  Instant last_failed;
  size_t packets = 0;
  bool are_writes_held = false;

 private:
  void read(Urgency urgency, Instant came) {
    ++reads_;
    session_.multiplexed = !has_plain_calls;
    Context context{{.deadline = came + patience}};
    context.urgency = urgency;
    context.arrived = came;
    context.session = &session_;
    queue_.add(context, [this, urgency, came](const Result<Instant>& start) {
      Outcomes& outcomes = of[urgency];
      ++(start                                           ? outcomes.answered
         : start.error().code == Code::kDeadlineExceeded ? outcomes.expired
                                                         : outcomes.refused);
      if (!start) {
        last_failed = std::max(last_failed, came);
        return;
      }
      if (!stalls_.empty() && stalls_.begin()->first <= now_) now_ += stalls_.extract(stalls_.begin()).mapped();
      now_ += urgency == Urgency::kMatching ? kMatchingCost : kTripCost;
      unsent_.emplace_back(urgency, came);
    });
  }

  Instant now_{1h};
  net::Session session_;
  size_t reads_ = 0;
  std::multimap<Instant, Urgency> coming_;
  std::map<Instant, Duration> stalls_;
  std::vector<Callback<void()>> posted_;
  std::vector<std::pair<Urgency, Instant>> unsent_;
  CallQueue queue_{*this};
};

TEST(CallQueue, AMatchingCallPassesABurstOfTripsAndNoneIsRefused) {
  Node node;
  for (int i = 0; i < 7'000; ++i) node.expect(Urgency::kOrdinary, 0s);
  for (const Duration after : {0ms, 7ms, 130ms}) node.expect(Urgency::kMatching, after);
  node.run();
  EXPECT_EQ(node.of[Urgency::kMatching].answered, 3);
  EXPECT_LT(node.of[Urgency::kMatching].longest, 2 * CallQueue::kSlice);
  EXPECT_EQ(node.of[Urgency::kOrdinary].answered, 7'000);
}

// Such a call has spent nearly all of its time in its caller's pool.
TEST(CallQueue, InAnOverloadOfPlainCallsMostAnswersArePromptAndNoCallIsForgotten) {
  Node node;
  node.has_plain_calls = true;
  node.serve(5s, 1.5, 0.05);
  const Node::Outcomes& trips = node.of[Urgency::kOrdinary];
  EXPECT_GT(trips.answered_within_5_ms, 0.7 * (5s / kTripCost));
  EXPECT_EQ(trips.expired, 0);
  EXPECT_NEAR(trips.answered + trips.refused, 1.5 * (5s / kTripCost), 100);
  EXPECT_EQ(node.of[Urgency::kMatching].refused, 0);
  EXPECT_LT(node.of[Urgency::kMatching].longest, 3ms);
}

TEST(CallQueue, AnswersOfALongQueueSharePacketsAndTheLastLeavesAtOnce) {
  Node node;
  for (int i = 0; i < 7'000; ++i) node.expect(Urgency::kOrdinary, 0s);
  node.run();
  EXPECT_LT(node.packets, 70);
  EXPECT_GT(node.packets, 40);
  EXPECT_EQ(node.of[Urgency::kOrdinary].longest, 7'000 * kTripCost);
  EXPECT_FALSE(node.are_writes_held);
}

TEST(CallQueue, RefusesNothingAfterAStallWhenThereIsRoom) {
  for (const Duration stall : {80ms, 160ms, 290ms}) {
    Node node;
    node.stall(stall);
    node.expect_load(-stall, 5s, 0.6, 0.1);
    for (const Duration after : {2s, 4s}) node.stall_later(after, stall);
    node.patience = 3s;
    node.run();
    EXPECT_EQ(node.last_failed, Instant{}) << to_ms(stall);
  }
}

TEST(CallQueue, ABriefStallCostsNoCallOfASteadyStreamOfTrips) {
  Node node;
  for (Duration at = 0s; at < 1s; at += 29us) node.expect(Urgency::kOrdinary, at);
  node.stall(80ms);
  node.run();
  EXPECT_EQ(node.of[Urgency::kOrdinary].refused + node.of[Urgency::kOrdinary].expired, 0);
}

TEST(CallQueue, AStallCostsNoCallThatHasTheUsualDeadline) {
  for (const Duration stall : {80ms, 160ms, 250ms}) {
    Node node;
    node.stall(stall);
    node.expect_load(-stall, 5s, 0.6, 0.1);
    node.run();
    EXPECT_EQ(node.last_failed, Instant{}) << to_ms(stall);
  }
}

// Matching calls go first, those that come meanwhile too. That takes about a ninth of the stall, which its first trips
// do not have left.
TEST(CallQueue, AStallAsLongAsTheDeadlineCostsOnlyItsFirstCallsAndNoneIsRefused) {
  for (const Duration stall : {290ms, 300ms}) {
    Node node;
    const Instant start = node.now();
    node.stall(stall);
    node.expect_load(-stall, 5s, 0.6, 0.1);
    node.run();
    EXPECT_LE(node.last_failed, start + stall / 8) << to_ms(stall);
    for (const auto& [urgency, outcomes] : node.of) EXPECT_EQ(outcomes.refused, 0);
  }
}

TEST(CallQueue, RefusalsEndWithTheOverload) {
  Node node;
  const Instant end = node.now() + 2s;
  node.expect_load(0s, 2s, 1.8, 0.2);
  node.expect_load(2s, 3s, 0.6, 0.1);
  node.run();
  EXPECT_GT(node.of[Urgency::kOrdinary].refused, 80'000);
  EXPECT_LT(node.last_failed, end + 1ms);
}

TEST(CallQueue, BurstsCostNoLargeCall) {
  Node node;
  for (Duration burst = 0s; burst < 10s; burst += 1s) {
    for (int i = 0; i < 5'000; ++i) node.expect(Urgency::kOrdinary, burst);
    for (Duration after = 0s; after <= 100ms; after += 1ms) node.expect(Urgency::kBulk, burst + after);
  }
  node.run();
  EXPECT_EQ(node.of[Urgency::kBulk].answered, 1'010);
}

TEST(CallQueue, ShedsOnlyTripsInAnOverloadAndRecovers) {
  Node node;
  node.expect(Urgency::kBulk, 1s);
  node.serve(2s, 1.8, 0.2);
  EXPECT_EQ(node.of[Urgency::kBulk].refused, 1);
  EXPECT_EQ(node.of[Urgency::kMatching].answered, 8'000);
  EXPECT_LT(node.of[Urgency::kMatching].longest, 1ms);
  EXPECT_GE(node.of[Urgency::kOrdinary].answered, 80'000);
  EXPECT_GT(node.of[Urgency::kOrdinary].refused, 80'000);
  EXPECT_EQ(node.of[Urgency::kOrdinary].expired, 0);

  node.of.clear();
  node.expect(Urgency::kBulk, 10ms);
  node.serve(1s, 0.7, 0.2);
  for (const auto& [urgency, outcomes] : node.of) EXPECT_EQ(outcomes.refused, 0);
}

TEST(CallQueue, AStallInAnOverloadOfTripsCostsNoMatchingCall) {
  Node node;
  // The second stall falls among the matching calls that the first has left.
  node.stall_later(1500ms, 20ms);
  node.stall_later(1521ms, 60ms);
  node.serve(2s, 1.8, 0.1);
  EXPECT_GT(node.of[Urgency::kOrdinary].refused, 0);
  EXPECT_EQ(node.of[Urgency::kMatching].refused, 0);
}

TEST(CallQueue, ShedsMatchingCallsOnlyWhenTheyAloneAreTooMany) {
  Node node;
  node.serve(2s, 0.5, 2);
  EXPECT_GT(node.of[Urgency::kMatching].refused, 30'000);
  EXPECT_GT(node.of[Urgency::kMatching].answered, 38'000);
  EXPECT_LT(node.of[Urgency::kMatching].expired, 100);
}

TEST(CallQueue, ABurstOfMatchingCallsIsAnsweredWholeIfItsCallersCanWait) {
  for (const bool is_plain : {false, true}) {
    Node node;
    node.has_plain_calls = is_plain;
    node.patience = 3s;
    for (int i = 0; i < 40'000; ++i) node.expect(Urgency::kMatching, 0s);
    node.run();
    EXPECT_EQ(node.of[Urgency::kMatching].answered, 40'000);
  }
}

TEST(CallQueue, PeersPiecesAreNeverRefusedAndTripsKeepASmallShareBesideTooManyMatchingCalls) {
  Node node;
  for (Duration at = 0s; at < 3s; at += 10ms) node.expect(Urgency::kExempt, at);
  node.serve(3s, 0.015, 3);
  EXPECT_EQ(node.of[Urgency::kExempt].answered, 300);
  EXPECT_LT(node.of[Urgency::kExempt].longest, 5ms);
  EXPECT_EQ(node.of[Urgency::kOrdinary].refused, 0);
}

TEST(CallQueue, AFloodOfPiecesOfTripsHoldsUpNoMatchingCall) {
  Node node;
  for (Duration at = 0s; at < 2s; at += kTripCost / 2) node.expect(Urgency::kPiece, at);
  node.serve(2s, 0.001, 0.2);
  EXPECT_EQ(node.of[Urgency::kMatching].answered, 8'000);
  EXPECT_LT(node.of[Urgency::kMatching].longest, 5ms);
}

TEST(CallQueue, AnOverloadOfTripsCostsNoPieceOfAnother) {
  Node node;
  for (Duration at = 1s; at < 3s; at += 1ms) node.expect(Urgency::kPiece, at);
  node.serve(3s, 1.2, 0.001);
  EXPECT_GT(node.of[Urgency::kOrdinary].refused, 0);
  EXPECT_EQ(node.of[Urgency::kPiece].answered, 2'000);
}

TEST(CallQueue, DropsCallsThatHaveWaitedUntilTheirDeadline) {
  Node node;
  for (int i = 0; i < 7'000; ++i) node.expect(Urgency::kOrdinary, 0s);
  node.patience = 100ms;
  node.run();
  EXPECT_EQ(node.of[Urgency::kOrdinary].answered, node.patience / kTripCost);
  EXPECT_EQ(node.of[Urgency::kOrdinary].expired, 2'000);
}

TEST(CallQueue, DropsCallsOfEveryKindThatAreReadAfterTheirDeadline) {
  for (const Urgency urgency : {Urgency::kMatching, Urgency::kOrdinary, Urgency::kBulk}) {
    Node node;
    node.expect(urgency, 0s);
    node.stall(node.patience);
    node.run();
    EXPECT_EQ(node.of[urgency].expired, 1);
  }
}

}  // namespace
}  // namespace kestrel::query
