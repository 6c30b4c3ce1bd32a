#pragma once

#include <gtest/gtest.h>

#include "client/methods.h"
#include "ingest/simulated_cluster.h"
#include "snapshot/methods.h"
#include "snapshot/overrides/overrides.h"
#include "store/wire.h"

namespace kestrel::ingest {

// An ingest node goes on from a snapshot of its volume, with a peer that was down. The third node comes back later.
class Fork {
 public:
  using Machine = simulation::Machine;

  explicit Fork(uint64_t seed, FeatureLevel level = kOwnFeatureLevel)
      : cluster(seed, 3, timers::kSnapshotPeriod, {}, level),
        returning(*cluster.ingest[seed % 3]),
        restored(*cluster.ingest[(seed + 1) % 3]),
        lagging(*cluster.ingest[(seed + 2) % 3]),
        disk(cluster.disks[(seed + 1) % 3]) {
    cluster.history.allow_fork();
    world.run_for(20s);
  }

  // Without them, a restored volume stands for a whole machine that is rolled back.
  void give_anchors() {
    for (size_t node = 0; node < cluster.ingest.size(); ++node) {
      cluster.ingest[node]->cut_power();
      cluster.disks[node].anchor().emplace();
      cluster.ingest[node]->start();
    }
    world.run_for(10s);
  }

  void begin_lost_side() {
    lagging.cut_power();
    volume_ = disk.contents();
    world.run_for(10s);
  }
  // Owners that run on still have what they read on the lost side.
  void begin_other_side(bool owners_run_on = false, bool is_only_cut_off = false) {
    restore_volume(owners_run_on, is_only_cut_off);
    world.run_for(30s);
  }
  void restore_volume(bool owners_run_on = false, bool is_only_cut_off = false) {
    restored.cut_power();
    if (!is_only_cut_off) returning.cut_power();
    for (Machine* other : {&restored, &lagging, cluster.traffic[0], cluster.traffic[1], cluster.query}) {
      if (is_only_cut_off) cut_from_returning(*other);
    }
    for (Machine* machine : owners_run_on ? std::vector<Machine*>{} : cluster.traffic) restart(*machine, 0s);
    disk.contents() = volume_;
    for (Machine* machine : {&restored, &lagging}) machine->start();
  }
  void cut_from_returning(const Machine& other) {
    world.network().cut(returning, other);
    world.network().cut(other, returning);
  }
  void restart(Machine& machine, Duration then) {
    machine.cut_power();
    machine.start();
    world.run_for(then);
  }

  auto accept_loss() { return cluster.call(lagging, store::wire::kSalvage, {}); }
  bool close(Machine& node, const std::string& name, size_t block = 3) { return close(cluster, node, name, block); }
  static bool close(SimulatedCluster& cluster, Machine& node, const std::string& name, size_t block) {
    const map::Map& map = SimulatedCluster::map();
    v1::SetOverrideRequest request;
    request.set_name(name);
    request.set_duration_s(6 * 3600);
    request.set_close(true);
    request.mutable_roads()->add_ways(map.road(map.segment(SimulatedCluster::street(block)).road).osm_way);
    return cluster.call(node, client::kSetOverride, request).has_value();
  }
  bool remove(Machine& node, const std::string& name) {
    v1::RemoveOverrideRequest request;
    request.set_name(name);
    return cluster.call(node, client::kRemoveOverride, request).has_value();
  }
  void order_switch(const map::Map& to) {
    snapshot::pb::OrderMapRequest request;
    request.set_stage(to.id());
    ASSERT_TRUE(cluster.call(returning, snapshot::kOrderMap, request));
    world.run_for(10s);
    request.set_switch_to(to.id());
    ASSERT_TRUE(cluster.call(returning, snapshot::kOrderMap, request));
  }
  v1::CheckReceiptRequest push(Machine& node) {
    v1::PushProbesRequest request;
    v1::Probe& probe = *request.add_probes();
    probe.set_driver("one");
    probe.set_unix_ms(node.unix_ms());
    probe.set_lon(10.001);
    probe.set_lat(45);
    v1::CheckReceiptRequest receipt;
    receipt.set_receipt(value_or_fail(cluster.call(node, client::kPushProbes, request)).receipt());
    return receipt;
  }
  // Nobody has read the batch on the side that the snapshots are from.
  void expect_never_covered(const v1::CheckReceiptRequest& receipt, Duration watch) {
    for (const Instant end = world.now() + watch; world.now() < end; world.run_for(100ms)) {
      for (Machine* node : {&restored, &lagging}) {
        const auto reply = cluster.call(*node, client::kCheckReceipt, receipt);
        ASSERT_EQ(reply ? reply->snapshot_id() : 0, 0) << node->url();
      }
    }
    for (Machine* node : cluster.ingest) {
      const auto reply = cluster.call(*node, client::kCheckReceipt, receipt);
      EXPECT_TRUE(!reply && reply.error().code == Code::kDataLoss) << node->url();
    }
  }
  std::set<std::string> closures() const {
    std::set<std::string> names;
    for (const snapshot::pb::Override& entry : cluster.newest()->manifest.overrides().overrides()) {
      if (snapshot::is_active(entry)) names.insert(entry.about().name());
    }
    return names;
  }

  SimulatedCluster cluster;
  simulation::World& world = cluster.world;
  Machine& returning;
  Machine& restored;
  Machine& lagging;
  simulation::FaultyDisk& disk;

 private:
  simulation::FaultyDisk::Contents volume_;
};

}  // namespace kestrel::ingest
