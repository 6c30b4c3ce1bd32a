// What a region's new owner can read of the probes between the last checkpoint and the last seal.
#include "simulation/store/story.h"

namespace kestrel::simulation {
namespace {

class NewOwner : public StoreStory {
 protected:
  void commit_with_checkpoint_at(const Receipt& receipt) {
    Manifest manifest = seal(1);
    manifest.replayed_from.emplace().extend(receipt);
    ASSERT_TRUE(commit(manifest));
  }

  // Of three batches, every node has dropped the first, and C the second too.
  void let_c_drop_more() {
    append(kA);
    wait(1min);
    append(kA);
    ASSERT_TRUE(commit(seal(1)));
    wait(3s);
    machine(kC).kill();
    machine(kC).start();
    wait(5s);
    append(kA);
    wait(1s);
  }

  size_t batches_read(const std::string& own_url) {
    client_.emplace(cluster_->operator_machine(), cluster_->urls({kC}), own_url);
    client_->add_nodes(cluster_->all_urls());
    return value_or_fail(cluster_->run(client_->read_probes({{kNorth, {}}}, 0))).front().items.size();
  }
};

TEST_F(NewOwner, ReadsFromTheNodeThatHasDroppedLeast) {
  let_c_drop_more();
  EXPECT_EQ(batches_read(""), 2);
}

TEST_F(NewOwner, LeavesItsOwnNodeForOneThatHasDroppedLess) {
  let_c_drop_more();
  EXPECT_EQ(batches_read(machine(kC).url()), 2);
}

TEST_F(NewOwner, DoesNotWaitForAFrozenNodeThatMightHaveDroppedLess) {
  let_c_drop_more();
  machine(kB).pause();
  batches_read("");
  for (int again = 0; again < 5; ++again, wait(1s)) {
    const Instant asked = machine(kA).now();
    EXPECT_EQ(value_or_fail(cluster_->run(client_->read_probes({{kNorth, {}}}, 0))).front().items.size(), 2);
    EXPECT_LT(machine(kA).now() - asked, 500ms);
  }
}

TEST_F(NewOwner, FindsAllSinceTheCheckpointOnANodeThatHasCaughtUp) {
  machine(kC).kill();
  const Receipt before = append(kA);
  append(kA);
  commit_with_checkpoint_at(before);
  wait(3s);
  machine(kC).start();
  wait(5s);
  machine(kA).kill();
  machine(kB).kill();
  EXPECT_EQ(batches_read(""), 1);
}

TEST_F(NewOwner, FindsAllSinceTheCheckpointOnDisksThatAreShortOfRoom) {
  const Receipt before = append(kA);
  wait(3s);
  append(kA);
  commit_with_checkpoint_at(before);
  for (const auto node : {kA, kB, kC}) cluster_->node(node).disk.set_capacity(store::Budgets{}.reserve_bytes * 3 / 2);
  wait(10s);
  EXPECT_EQ(batches_read(""), 1);
}

}  // namespace
}  // namespace kestrel::simulation
