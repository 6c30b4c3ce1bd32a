// The fixture of the store's stories.
#pragma once

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "simulation/store/cluster.h"

namespace kestrel::simulation {

using store::Manifest;
using store::Receipt;
using store::RegionRead;
using testing::HasSubstr;

constexpr size_t kA = 0;
constexpr size_t kB = 1;
constexpr size_t kC = 2;
constexpr RegionId kNorth{0};
constexpr RegionId kSouth{1};

class StoreStory : public testing::Test {
 protected:
  void SetUp() override { begin(3); }
  void TearDown() override { EXPECT_THAT(cluster_->history().violations(), testing::IsEmpty()); }

  void begin(size_t members, size_t spares = 0, const store::Budgets& budgets = {}) {
    client_.reset();
    cluster_.emplace(1, members, spares, budgets);
    client_.emplace(cluster_->operator_machine(), cluster_->all_urls());
  }

  void wait(Duration duration) { cluster_->world().run_for(duration); }
  Machine& machine(size_t node) { return cluster_->machine(node); }
  bool counts(size_t node) { return cluster_->node(node).counts(); }
  Receipt append(size_t node, RegionId region = kNorth, size_t bytes = 16) {
    return value_or_fail(cluster_->append(node, {region}, bytes));
  }
  std::vector<RegionRead> read(const std::vector<store::Cursor>& cursors) {
    return value_or_fail(cluster_->run(client_->read(cursors)));
  }
  RegionRead read(RegionId region = kNorth) { return read({{region, {}}}).front(); }
  Result<> commit(const Manifest& manifest) { return cluster_->run(client_->commit(manifest)); }

  // A manifest of all that can be read, with one blob of each kind.
  Manifest seal(SnapshotId id) {
    wait(200ms);
    const auto put = [&](std::string_view kind) {
      return value_or_fail(cluster_->run(client_->put_blob(fmt::format("{:1000} {}", kind, id))));
    };
    return {.id = id,
            .coverage = {read(kNorth).coverage, read(kSouth).coverage},
            .blobs = {put("speeds")},
            .recent_blobs = {put("evidence")}};
  }

  // B comes back without a batch that only A and B had, while A is away.
  void expect_b_waits_for_a(FaultyDisk::Contents disk) {
    cluster_->isolate(kC);
    const Receipt receipt = append(kA);
    machine(kA).kill();
    cluster_->replace_disk(kB, std::move(disk));
    cluster_->world().network().mend_all();
    machine(kB).start();
    wait(30s);
    EXPECT_FALSE(counts(kB));
    EXPECT_EQ(cluster_->append(kC).error().code, Code::kUnavailable);

    machine(kA).start();
    wait(3s);
    machine(kA).kill();
    append(kB);
    EXPECT_TRUE(cluster_->disk_holds(kB, receipt));
  }

  // A's batch for both regions is never acknowledged, and A loses it. A is left down.
  void leave_a_batch_only_on_c() {
    wait(1s);
    cluster_->isolate(kB);
    wait(2s);
    cluster_->node(kA).disk.stall(1s);
    cluster_->send_batch(kA, {kNorth, kSouth});
    wait(20ms);
    machine(kA).cut_power();
    cluster_->world().network().mend_all();
  }

  std::optional<StoreCluster> cluster_;
  std::optional<store::StoreClient> client_;
};

}  // namespace kestrel::simulation
