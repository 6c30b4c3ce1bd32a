// A reader of probes that is in the zone of one ingest node.
#include "simulation/store/story.h"

namespace kestrel::simulation {
namespace {

class ReaderNearC : public StoreStory {
 protected:
  static constexpr size_t kBatchBytes = 500'000;

  bool reads_from_c() {
    Network& network = cluster_->world().network();
    const uint64_t before = network.bytes_from(machine(kC));
    EXPECT_EQ(value_or_fail(cluster_->run(client_->read_probes({{kNorth, {}}}, 0))).front().items.size(), 1);
    return network.bytes_from(machine(kC)) - before >= kBatchBytes;
  }
};

TEST_F(ReaderNearC, ReadsFromItWheneverItWorks) {
  client_->prefer(cluster_->urls({kC}));
  append(kA, kNorth, kBatchBytes);
  wait(2s);
  read();
  wait(1s);
  EXPECT_TRUE(reads_from_c());

  machine(kC).pause();
  EXPECT_FALSE(reads_from_c());
  const Instant start = cluster_->world().now();
  EXPECT_FALSE(reads_from_c());
  EXPECT_LT(cluster_->world().now() - start, 100ms);

  machine(kC).resume();
  wait(10s);
  read();
  wait(1s);
  EXPECT_TRUE(reads_from_c());
}

TEST_F(ReaderNearC, LeavesItWhileItsLinkLosesPacketsAndComesBack) {
  client_->prefer(cluster_->urls({kC}));
  append(kA, kNorth, kBatchBytes);
  const auto reads_from_c_in = [&](int seconds) {
    int count = 0;
    for (int second = 0; second < seconds; ++second, wait(1s)) count += reads_from_c() ? 1 : 0;
    return count;
  };
  wait(2s);
  cluster_->world().network().lose_packets(machine(kC), 0.1);
  reads_from_c_in(40);
  EXPECT_LE(reads_from_c_in(40), 10);
  cluster_->world().network().mend_all();
  reads_from_c_in(32);
  EXPECT_TRUE(reads_from_c());
}

}  // namespace
}  // namespace kestrel::simulation
