#pragma once

#include <cstdint>
#include <functional>
#include <string>
#include <vector>

#include "base/clock.h"

namespace kestrel::store {

// The defaults carry the mission load on a disk of 8 GiB at 20 M segments, and of 12 GiB at 60 M. A smaller disk
// keeps a shorter history.
struct Budgets {
  // Probes are kept this long, for owners to replay, unless they take more room than this. Either way they stay until
  // a committed snapshot covers them. Batches are refused once those that none covers fill this room, or half of what
  // the disk has for them. A late region holds back whole batches, so it is two minutes of 2 M probes a second.
  Duration probe_time = 45s;
  uint64_t probe_bytes = uint64_t{4} << 30;

  // Manifests and their blobs. The newest few always stay. At 60 M segments this time takes about 6 GB.
  Duration snapshot_time = 15min;
  uint64_t snapshot_bytes = uint64_t{16} << 30;
  // How long a blob that no manifest has named yet is kept.
  Duration unnamed_blob_time = 60s;
  // A checkpoint is up to 30 s old, and has fixes from 8 minutes before it. Together that is under ten minutes.
  Duration fleeting_blob_time = 80s;

  // With less free space than this, batches are refused. History is given up early to keep well clear of it.
  uint64_t reserve_bytes = uint64_t{512} << 20;
  // The newest probes are also held in memory, for peers and readers.
  uint64_t cache_bytes = uint64_t{128} << 20;
};

struct ReplicaOptions {
  // Where the other nodes reach this one. It is also the node's identity.
  std::string url;
  // Ingest nodes to ask when the disk does not say who the members are. May include `url`.
  std::vector<std::string> seeds;
  Budgets budgets;
  // Tells one start from another. 0 draws one; a simulation sets it.
  uint64_t random_seed = 0;
  // The free space that something else on this disk is waiting for. Old snapshots give way to it, if that is enough.
  // It is asked on the replica's loop.
  std::function<uint64_t()> room_wanted = [] { return uint64_t{0}; };
  // A node that starts counts only once it has heard a peer from every majority, as if its disk were a copy. Nothing is
  // then lost if a whole machine is rolled back with its anchor. It is off, as a node of three could not restart while
  // another is down. Turn it on where machines may be restored from images. See journal/anchor-and-eras.md.
  bool restarts_cautiously = false;
  // The operator vouches for the disk (replica/vouching.h), so that a node can start when nothing else does. It is off,
  // as a restored volume could then lose confirmed data. Turn it on for one start. See journal/safe-default.md.
  bool trusts_disk = false;
};

}  // namespace kestrel::store
