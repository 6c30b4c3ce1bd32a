#pragma once

#include <memory>

#include "cluster/directory.h"
#include "map/library.h"
#include "net/router.h"
#include "snapshot/snapshot.h"
#include "traffic/usual_setting.h"

namespace kestrel::ingest {

struct TrafficOptions {
  // The node presents these when it calls other nodes.
  net::Credentials credentials;
  // All regions share these threads for matching and sealing.
  int threads = 2;
  traffic::UsualSettings usual;
  uint64_t max_memory = UINT64_MAX;
  // The leader then makes this node no region's follower.
  bool follows_none = false;
};

// All that a traffic node does: it turns probes into seals for the regions that the publisher asks it for. It keeps
// no traffic on disk.
//
// It runs on threads of its own. Make it before the server starts, and destroy it after the server and the directory's
// loop have stopped.
class TrafficRole {
 public:
  TrafficRole(const map::Library& maps, net::Router& router, cluster::Directory& directory,
              const TrafficOptions& options);
  ~TrafficRole();

  // Null until one is heard of.
  snapshot::SnapshotPtr newest_snapshot() const;

 private:
  struct Parts;
  std::unique_ptr<Parts> parts_;
};

}  // namespace kestrel::ingest
