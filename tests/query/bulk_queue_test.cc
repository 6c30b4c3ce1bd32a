#include "query/engine/bulk_queue.h"

#include <gmock/gmock.h>

#include <latch>

#include "net/loop_thread.h"

namespace kestrel::query {
namespace {

class BulkLine : public testing::Test {
 protected:
  BulkLine() {
    queue_.add_thread(first_.loop());
    first_.loop().post([this] { free_.wait(); });
  }

  // Whether a call is taken.
  bool offer() {
    const auto is_refused = std::make_shared<std::atomic<bool>>();
    queue_.add(0s, [is_refused](const Result<size_t>& thread) { *is_refused = !thread; });
    return !*is_refused;
  }

  BulkQueue queue_;
  std::latch free_{1};
  net::LoopThread first_{"first"};
};

TEST_F(BulkLine, ACallGivesWayOnlyToThoseThatComeInItsTime) {
  std::string order;
  std::latch done{4};
  const auto add = [&](char name, Duration gives_way_for) {
    queue_.add(gives_way_for, [&, name](const Result<size_t>&) {
      order += name;
      done.count_down();
    });
  };
  add('d', 1h);
  add('a', 1ms);
  std::this_thread::sleep_for(2ms);
  add('b', 0s);
  add('c', 0s);
  free_.count_down();
  done.wait();
  first_.stop();
  EXPECT_EQ(order, "abcd");
}

TEST_F(BulkLine, TakesABurstButNoMoreOnceItIsSlow) {
  for (size_t call = 0; call < 2 * BulkQueue::kMostInSlowLine; ++call) EXPECT_TRUE(offer());
  std::this_thread::sleep_for(BulkQueue::kSlowAfter + 1ms);
  EXPECT_FALSE(offer());
  free_.count_down();
}

TEST_F(BulkLine, BoundsABurst) {
  for (size_t call = 0; call < BulkQueue::kMostInQuickLine; ++call) offer();
  EXPECT_FALSE(offer());
  free_.count_down();
}

TEST(BulkQueue, NoCallWaitsBehindALongOneWhileAThreadIsFree) {
  BulkQueue queue;
  std::latch others_done{10};
  std::promise<void> long_done;
  const net::LoopThread threads[] = {net::LoopThread{"first"}, net::LoopThread{"second"}};
  for (const net::LoopThread& thread : threads) queue.add_thread(thread.loop());
  queue.add(0s, [&](const Result<size_t>&) {
    others_done.wait();
    long_done.set_value();
  });
  for (int call = 0; call < 10; ++call) queue.add(0s, [&](const Result<size_t>&) { others_done.count_down(); });
  EXPECT_EQ(long_done.get_future().wait_for(60s), std::future_status::ready);
}

TEST(BulkQueue, ABatchIsAsUrgentAsItsLeastUrgentCall) {
  v1::BatchRequest batch;
  const auto add = [&](int sources, int targets) {
    v1::MatrixRequest& matrix = *batch.add_calls()->mutable_matrix();
    while (matrix.sources_size() < sources) matrix.add_sources();
    while (matrix.targets_size() < targets) matrix.add_targets();
    return bulk_kind_of(batch);
  };
  EXPECT_EQ(add(50, 1), BulkKind::kMatching);
  EXPECT_EQ(add(1, 1), BulkKind::kBatch);
  EXPECT_EQ(add(50, 1), BulkKind::kBatch);
  EXPECT_EQ(add(25, 25), BulkKind::kLong);
}

}  // namespace
}  // namespace kestrel::query
