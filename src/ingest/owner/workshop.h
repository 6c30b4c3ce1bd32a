#pragma once

#include <map>
#include <string>

#include "cluster/view_source.h"
#include "ingest/owner/barrier_keeper.h"
#include "ingest/owner/checkpoint_format.h"
#include "ingest/owner/region_reader.h"
#include "ingest/owner/throughput.h"
#include "ingest/workers.h"
#include "map/library.h"

namespace kestrel::ingest {

// What the owners and followers on one node share.
struct Workshop {
  bool has_time_for_copies() const { return !is_owner_behind && !is_taking_over && recovery <= 0s; }
  // A node that lacks the cores for the followers that it has would only pause another owner in vain.
  bool can_take_copy() const { return has_time_for_copies() && !is_copying && !is_follower_behind; }

  const map::Library& maps;
  net::Loop& loop;
  store::StoreClient& store;
  Workers& workers;
  const cluster::ViewSource& views;
  // This goes into Seal::owner.
  uint32_t node_hash = 0;
  traffic::UsualSettings usual;
  // cluster::pb::Report explains this value.
  std::string state_format = state_format_for(usual);
  ReadLanes lanes{loop, store};
  Throughput throughput{workers.threads()};
  // Whether a follower is taking a copy.
  bool is_copying = false;
  // Whether an owner has had a backlog for some seconds. Followers then leave it the cores.
  bool is_owner_behind = false;
  // How much longer copies wait after that, or after followers have lacked cores. A node that has only just caught up
  // has no time to spare.
  Duration recovery{};
  // Whether a follower has steps that have waited for some seconds.
  bool is_follower_behind = false;
  // Whether a region waits for its first seal from this node. The loss that caused it has left many without a follower.
  bool is_taking_over = false;
  // When an owner or a follower last finished a slice of matching, or a step of a seal.
  Instant last_matched = loop.now();
  // The overrides that some owner is using.
  std::map<store::BlobHash, OverrideSpeeds::weak_type> overrides;
};

}  // namespace kestrel::ingest
