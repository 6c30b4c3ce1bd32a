// A query node keeps the id of its last snapshot in its data folder, and the places of the last orders in the store.
// It names them when it starts, so a store that has lost any stops, though every machine was down meanwhile.
#pragma once

#include <filesystem>

#include "net/cluster_id.h"
#include "net/loop_thread.h"
#include "snapshot/service/lease_holder.h"

namespace kestrel::node {

// Each is empty if its file is missing or damaged.
snapshot::pb::Witnessed read_witnessed(const std::filesystem::path& folder);
snapshot::WitnessedOrders read_witnessed_orders(const std::filesystem::path& folder);

// Keeps the files up to date on a thread of its own, for which no answer waits. Serves WitnessOrder. Borrows the lease
// and the cluster.
class Witness {
 public:
  Witness(std::filesystem::path folder, net::Router& router, snapshot::LeaseHolder& lease,
          const net::ClusterId& cluster);
  ~Witness() { thread_.stop(); }

 private:
  using OrderCall = net::Call<snapshot::pb::StoredOrder, snapshot::pb::WitnessOrderResponse>;

  void keep_snapshot();
  void keep_orders();
  Result<> write(std::string_view file, const std::vector<snapshot::pb::StoredOrder>& claims);

  const std::filesystem::path folder_;
  snapshot::LeaseHolder& lease_;
  const net::ClusterId& cluster_;
  const snapshot::pb::Witnessed stored_;
  SnapshotId last_ = 0;
  snapshot::WitnessedOrders orders_;
  // They share one write.
  std::vector<OrderCall> waiting_;
  bool has_failed_ = false;
  net::LoopThread thread_{"witness"};
  net::Scope scope_{thread_.loop()};
};

}  // namespace kestrel::node
