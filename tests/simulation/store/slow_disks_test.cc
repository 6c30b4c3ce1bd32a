// Disks whose every sync takes long.
#include "simulation/store/story.h"

namespace kestrel::simulation {
namespace {

TEST_F(StoreStory, ABareMajorityWithASlowDiskFailsNoBatch) {
  for (const Duration gap : {50ms, 2ms}) {
    begin(3);
    machine(kC).cut_power();
    wait(5s);
    size_t sent = 0;
    size_t stored = 0;
    const std::string fixes(16'000, 'x');
    const auto send_for = [&](Duration time) {
      for (const Instant end = cluster_->world().now() + time; cluster_->world().now() < end; wait(gap)) {
        const store::Part part{kNorth, fixes};
        cluster_->node(sent++ % 2).replica().append(store::Entry{{&part, 1}}, [&](const Result<Receipt>& outcome) {
          stored += outcome ? 1 : 0;
        });
      }
    };
    send_for(3s);
    cluster_->node(kA).disk.set_sync_time(1050ms, 1s);
    send_for(15s);
    wait(5s);
    EXPECT_EQ(stored, sent);
  }
}

TEST_F(StoreStory, ABareMajorityWithASlowDiskCommitsSnapshots) {
  machine(kC).cut_power();
  cluster_->node(kA).disk.set_sync_time(1050ms, 1s);
  wait(5s);
  for (SnapshotId id = 1; id <= 5; ++id) {
    EXPECT_TRUE(cluster_->run(client_->accepted()));
    EXPECT_TRUE(commit(seal(id)));
  }
}

TEST_F(StoreStory, ASlowDiskIsNamedWhileItIsSlow) {
  const auto warning_with = [&](Duration sync_time) {
    cluster_->node(kA).disk.set_sync_time(sync_time + 1ms, sync_time);
    for (int batch = 0; batch < 8; ++batch, wait(1s)) append(kB);
    return cluster_->node(kA).replica().status()->disk_warning;
  };
  EXPECT_THAT(warning_with(400ms), HasSubstr("its disk is slow"));
  EXPECT_EQ(warning_with(20ms), "");
}

TEST_F(StoreStory, OneSlowDiskOfThreeHoldsUpNoBlob) {
  wait(5s);
  cluster_->node(kA).disk.set_sync_time(1050ms, 1s);
  const Instant start = cluster_->world().now();
  for (int blob = 0; blob < 9; ++blob) EXPECT_TRUE(cluster_->run(client_->put_blob(std::to_string(blob))));
  EXPECT_LT(cluster_->world().now() - start, 500ms);
}

}  // namespace
}  // namespace kestrel::simulation
