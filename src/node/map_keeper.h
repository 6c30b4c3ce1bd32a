#pragma once

#include <condition_variable>
#include <functional>
#include <mutex>
#include <thread>

#include "base/map_key.h"
#include "cluster/directory.h"
#include "net/loop_thread.h"
#include "node/map_folder.h"
#include "snapshot/snapshot.h"
#include "store/replica.h"

namespace kestrel::node {

// Only an ingest node that counts in the store answers.
constexpr net::Method<pb::OldMapsRequest, pb::OldMapsResponse> kOldMaps{"/kestrel.node.pb.Maps/Old",
                                                                        net::Access::kView};

// Sees to it that this node has the maps that the newest snapshot names, and tells the controller of them. Of others it
// keeps, and fetches if it can, only the files that its stored snapshots need. It fetches on a thread of its own.
// Borrows its arguments.
class MapKeeper {
 public:
  // Gives null unless this is an ingest node. Any thread may call it.
  using StoreStatus = std::function<std::shared_ptr<const store::ReplicaStatus>()>;

  // `newest` gives the newest snapshot that the node has heard of, or null, on any thread.
  MapKeeper(MapFolder& folder, net::Router& router, const cluster::Directory& directory,
            std::function<snapshot::SnapshotPtr()> newest, StoreStatus store_status,
            const net::Credentials& credentials);

  // Call it after the role has added its part, so that no snapshot in the report is newer than its word on the maps.
  void add_to(cluster::pb::Report& report) const;

 private:
  cluster::pb::Maps known_maps() const;
  // The one that is needed most comes first.
  std::vector<std::string> missing(const cluster::pb::Maps& maps) const;

  void run(const std::stop_token& stop);
  Result<> tend(const std::stop_token& stop);
  void release_memory_after_switch();
  void describe_shapes(const cluster::pb::Maps& maps);
  Result<> fetch(const std::string& map_id, const std::stop_token& stop);
  void fetch_for_history(const std::stop_token& stop);
  void note_attempt(const std::string& map_id, bool is_hopeless);
  Result<pb::OldMapsResponse> old_maps() const;
  void set_state(std::string fetching, std::string failure);

  MapFolder& folder_;
  const cluster::Directory& directory_;
  const std::function<snapshot::SnapshotPtr()> newest_;
  const StoreStatus store_status_;
  net::LoopThread caller_;
  bool has_heard_ = false;
  // The ids of the maps of stored snapshots, and when each may next be asked for.
  std::map<MapKey, std::pair<std::string, Instant>> history_;
  // What `shapes_` was made from.
  std::vector<std::string> shapes_basis_;
  // When two maps were last placed, until their memory has been released.
  std::optional<Instant> switching_at_;

  mutable std::mutex mutex_;
  std::condition_variable_any never_;
  std::vector<cluster::pb::MapShape> shapes_;
  std::string fetching_;
  std::string failure_;
  // The maps that cannot be had: since when each attempt has shown that.
  std::map<std::string, Instant> hopeless_since_;
  double old_map_done_ = 0;
  std::jthread thread_;
};

}  // namespace kestrel::node
