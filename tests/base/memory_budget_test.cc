#include "base/memory_budget.h"

#include <gtest/gtest.h>

#include <deque>
#include <optional>

#include "base/random.h"
#include "support/shifted_seed.h"

namespace kestrel {
namespace {

using enum MemoryBudget::Use;
using Use = MemoryBudget::Use;

struct Budget : testing::Test {
  void pass(Duration time, uint64_t base) {
    for (const Instant end = now + time; now < end;) budget->set_base(base, now += 1s);
  }

  const std::shared_ptr<MemoryBudget> budget = std::make_shared<MemoryBudget>(3200);
  MemoryBudget::Charge requests{budget, kRequests}, metrics{budget, kMetrics}, labels{budget, kLabels};
  Instant now;
};

TEST_F(Budget, RoomForAMetricIsMadeBeforeItIsTaken) {
  pass(1s, 2000);
  EXPECT_FALSE(labels.try_set(1001)) << "200 are kept free for requests";
  ASSERT_TRUE(labels.try_set(1000));
  EXPECT_FALSE(metrics.try_set(500));
  EXPECT_EQ(budget->share(kLabels), 300);
  EXPECT_FALSE(metrics.try_set(500)) << "the labels are still there";
  labels.set(300);
  EXPECT_TRUE(metrics.try_set(700));
}

TEST_F(Budget, NothingGivesWayToWhatCannotFit) {
  pass(1s, 2000);
  ASSERT_TRUE(labels.try_set(1000));
  EXPECT_FALSE(metrics.try_set(1001));
  EXPECT_EQ(budget->share(kLabels), 1000);
}

TEST_F(Budget, MemoryComesBackOnlyAfterAWhile) {
  pass(1s, 2500);
  ASSERT_TRUE(metrics.try_set(400));
  metrics.set(0);
  pass(25s, 2000);
  EXPECT_EQ(budget->share(kLabels), 100);
  pass(85s, 2000);
  EXPECT_EQ(budget->share(kLabels), 600);
  pass(20s, 2000);
  EXPECT_EQ(budget->share(kLabels), 1000);
}

TEST_F(Budget, WhatAnOverloadTookComesBackWithinHalfAMinute) {
  MemoryBudget::Charge kept{budget, kKeptSnapshots};
  pass(1s, 2300);
  ASSERT_TRUE(requests.try_set(500) && kept.try_set(400));
  EXPECT_EQ(budget->share(kLabels), 0);
  requests.set(0);
  kept.set(0);
  pass(32s, 2000);
  EXPECT_EQ(budget->share(kLabels), 1000);
}

TEST_F(Budget, AFullNodeStillServesEachKindOfCall) {
  pass(1s, 4000);
  EXPECT_TRUE(requests.try_set(200) && metrics.try_set(200));
  EXPECT_FALSE(requests.try_set(201) || metrics.try_set(201) || labels.try_set(1));
}

TEST_F(Budget, OnlyLabelsHaveTheLoan) {
  pass(1s, 2000);
  budget->set_loan(500);
  EXPECT_FALSE(labels.try_set(1501) || metrics.try_set(1001));
  ASSERT_TRUE(labels.try_set(1500));
  labels.set(500);
  EXPECT_TRUE(metrics.try_set(1000)) << "labels that are within the loan stand in nobody's way";
  EXPECT_EQ(budget->share(kLabels), 500);
  budget->set_loan(0);
  EXPECT_EQ(budget->share(kLabels), 0);
}

// Two holders of each use come and go, while the base and the loan wander and time passes.
class RandomHolders {
 public:
  explicit RandomHolders(uint64_t seed) : random_(seed) {
    for (size_t i = 0; i < 2 * MemoryBudget::kUses; ++i) charges_.emplace_back(budget_, use_of(i));
    budget_->set_base(base_, now_);
  }

  void step() {
    if (random_.chance(0.1)) {
      base_ = random_.below(random_.chance(0.05) ? kLimit * 5 / 4 : kLimit / 2);
      budget_->set_base(base_, now_ += std::chrono::seconds{random_.below(60)});
      budget_->set_loan(loan_ = random_.chance(0.5) ? 0 : random_.below(kLimit / 2));
    }
    const size_t holder = random_.below(charges_.size());
    const uint64_t bytes = random_.chance(0.4) ? 0 : random_.below(kLimit >> random_.below(7));
    bytes > charges_[holder].bytes() ? grow(holder, bytes) : charges_[holder].set(bytes);
    for (size_t i = 0; i < MemoryBudget::kUses; ++i) ASSERT_EQ(budget_->held(use_of(i)), held(use_of(i)));
  }

  int granted = 0;
  int granted_once_others_gave_way = 0;

 private:
  static constexpr uint64_t kLimit = 1 << 20;
  static Use use_of(size_t holder) { return static_cast<Use>(holder % MemoryBudget::kUses); }

  uint64_t held(std::optional<Use> use = {}) const {
    uint64_t bytes = 0;
    for (size_t i = 0; i < charges_.size(); ++i) bytes += !use || use_of(i) == use ? charges_[i].bytes() : 0;
    return bytes;
  }

  void grow(size_t holder, uint64_t bytes) {
    const Use use = use_of(holder);
    const uint64_t before = charges_[holder].bytes(), wanted = held(use) - before + bytes;
    const uint64_t share = budget_->share(use);
    if (charges_[holder].try_set(bytes)) {
      ++granted;
    } else {
      ASSERT_EQ(charges_[holder].bytes(), before);
      ASSERT_GT(wanted, budget_->floor(use));
      if (wanted > share) return;
      give_way_to(use);
      ASSERT_TRUE(charges_[holder].try_set(bytes));
      ++granted_once_others_gave_way;
    }
    ASSERT_TRUE(base_ + held() <= kLimit + (use == kLabels ? loan_ : std::min(loan_, held(kLabels))) ||
                wanted <= budget_->floor(use));
  }

  // Each later use that is over its share gives all up.
  void give_way_to(Use use) {
    for (size_t i = 0; i < charges_.size(); ++i) {
      const Use later = use_of(i);
      if (later > use && held(later) > budget_->share(later)) charges_[i].set(0);
    }
  }

  Random random_;
  const std::shared_ptr<MemoryBudget> budget_ = std::make_shared<MemoryBudget>(kLimit);
  std::deque<MemoryBudget::Charge> charges_;
  uint64_t base_ = 0;
  uint64_t loan_ = 0;
  Instant now_;
};

TEST(MemoryBudget, GrantsOnlyWhatFitsAndEveryShareOnceLaterUsesHaveGivenWay) {
  int granted = 0, granted_later = 0;
  for (uint64_t seed = test::shifted_seed(1); seed < test::shifted_seed(201); ++seed) {
    RandomHolders holders{seed};
    for (int i = 0; i < 2000; ++i) ASSERT_NO_FATAL_FAILURE(holders.step()) << "seed " << seed << ", step " << i;
    granted += holders.granted;
    granted_later += holders.granted_once_others_gave_way;
  }
  EXPECT_GT(granted, 10'000);
  EXPECT_GT(granted_later, 100);
}

}  // namespace
}  // namespace kestrel
