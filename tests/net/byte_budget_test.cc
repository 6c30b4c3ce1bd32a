#include "net/byte_budget.h"

#include <gtest/gtest.h>

#include <deque>

#include "net/allowances.h"
#include "support/known_bug.h"

namespace kestrel::net {
namespace {

constexpr size_t kMiB = size_t{1} << 20;

TEST(Allowances, ClientsGetOnlyWhatTheNodesMemoryLeaves) {
  const auto memory = std::make_shared<MemoryBudget>(1024 * kMiB);
  memory->set_base(924 * kMiB, {});
  const Allowances allowances{256 * kMiB, 256 * kMiB, memory};
  {
    ByteBudget::Share large{allowances.from_clients}, usual{allowances.from_clients}, of_node{allowances.from_nodes};
    EXPECT_FALSE(large.try_set(76 * kMiB));
    EXPECT_TRUE(large.try_set(75 * kMiB));
    EXPECT_TRUE(large.is_crowded());
    EXPECT_TRUE(usual.try_set(kMiB));
    EXPECT_TRUE(of_node.try_set(200 * kMiB));
    const ByteBudget::Share moved{std::move(large)};
    EXPECT_EQ(memory->held(MemoryBudget::Use::kRequests), 76 * kMiB);

    ByteBudget::Share answer{allowances.to_clients}, second{allowances.to_clients};
    EXPECT_TRUE(answer.try_set(20 * kMiB));
    EXPECT_FALSE(second.try_set(8 * kMiB)) << "requests keep their floor of 64 MiB";
    EXPECT_TRUE(second.try_set(7 * kMiB));
  }
  EXPECT_EQ(memory->held(MemoryBudget::Use::kRequests) + memory->held(MemoryBudget::Use::kAnswers), 0);
}

// This node has the advised size, and its labels have taken all that they may.
struct SmallNode : testing::Test {
  SmallNode() {
    memory->set_base(600 * kMiB, {}, kPages);
    labels.set(memory->share(MemoryBudget::Use::kLabels));
  }

  static constexpr size_t kPages = 220 * kMiB;
  const std::shared_ptr<MemoryBudget> memory = std::make_shared<MemoryBudget>(800 * kMiB);
  MemoryBudget::Charge labels{memory, MemoryBudget::Use::kLabels};
  const Allowances allowances{256 * kMiB, 256 * kMiB, memory};
};

TEST_F(SmallNode, OneLargeAnswerPassesHoweverHighTheBaseIs) {
  memory->set_base(1000 * kMiB, {}, kPages);
  ByteBudget::Share first{allowances.to_clients}, second{allowances.to_clients}, usual{allowances.to_clients};
  EXPECT_TRUE(first.try_set(28 * kMiB));
  EXPECT_FALSE(second.try_set(28 * kMiB));
  EXPECT_FALSE(first.try_set(56 * kMiB)) << "a connection cannot pile up answers";
  EXPECT_TRUE(usual.try_set(kMiB));
  first.set(0);
  EXPECT_TRUE(second.try_set(28 * kMiB));
}

TEST_F(SmallNode, AnswersThatFitPassOnceTheBaseHasFallen) {
  memory->set_base(1000 * kMiB, {}, kPages);
  labels.set(0);
  memory->set_base(600 * kMiB, Instant{} + 1s, kPages);
  ByteBudget::Share first{allowances.to_clients}, second{allowances.to_clients}, third{allowances.to_clients};
  EXPECT_TRUE(first.try_set(28 * kMiB) && second.try_set(28 * kMiB));
  test::expect_known_bug("four-matrices-shut-out-large-answers", third.try_set(28 * kMiB));
}

TEST_F(SmallNode, OneLargeRequestPassesAndLeavesOnlyOrdinaryOnesTheirQuarter) {
  ByteBudget::Share body{allowances.from_clients}, decoded{allowances.from_clients}, other{allowances.from_clients};
  ASSERT_TRUE(body.try_set(16 * kMiB));
  ASSERT_TRUE(decoded.try_set(148 * kMiB));
  EXPECT_FALSE(other.try_set(2 * kMiB));
  for (int round = 0; round < 2; ++round) {
    std::deque<ByteBudget::Share> usual;
    for (int i = 0; i < 13; ++i) EXPECT_EQ(usual.emplace_back(allowances.from_clients).try_set(kMiB), i < 12);
  }
}

TEST_F(SmallNode, ALoneRequestTakesOnlyWhatTheKernelOrTheLabelsCanGiveUp) {
  ByteBudget::Share decoded{allowances.from_clients};
  memory->set_base(900 * kMiB, {}, kPages);
  EXPECT_FALSE(decoded.try_set(148 * kMiB));
  memory->set_base(700 * kMiB, {}, kPages);
  EXPECT_FALSE(decoded.try_set(148 * kMiB));
  labels.set(memory->share(MemoryBudget::Use::kLabels));
  EXPECT_TRUE(decoded.try_set(148 * kMiB));
}

TEST_F(SmallNode, LabelsGiveWayToALoneRequest) {
  ByteBudget::Share decoded{allowances.from_clients};
  EXPECT_FALSE(decoded.try_set(180 * kMiB));
  labels.set(memory->share(MemoryBudget::Use::kLabels));
  EXPECT_TRUE(decoded.try_set(180 * kMiB));
}

}  // namespace
}  // namespace kestrel::net
