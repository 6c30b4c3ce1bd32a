#include "net/byte_budget.h"

#include <gtest/gtest.h>

#include "net/allowances.h"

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

    ByteBudget::Share answer{allowances.to_clients};
    EXPECT_FALSE(answer.try_set(28 * kMiB)) << "requests keep their floor of 64 MiB";
    EXPECT_TRUE(answer.try_set(27 * kMiB));
  }
  EXPECT_EQ(memory->held(MemoryBudget::Use::kRequests) + memory->held(MemoryBudget::Use::kAnswers), 0);
}

}  // namespace
}  // namespace kestrel::net
