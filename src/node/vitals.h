#pragma once

#include <filesystem>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "cluster/view.h"
#include "ingest/intake/probe_counts.h"
#include "map/paging/paged_file.h"
#include "net/callers.h"
#include "query/staging/memory_account.h"
#include "snapshot/snapshot.h"
#include "store/replica.h"

namespace kestrel::node {

// What a node knows of itself at one moment. Its readiness and its metrics are both read from this.
struct Vitals {
  // Why calls should not be sent here. Empty if they may be.
  std::vector<std::string> reasons_not_ready() const;

  cluster::pb::Node self;
  // The newest snapshot's, or while the node lacks that, the one that it was started with.
  std::string map_id;
  map::PagedFile::Status map_pages;
  bool arriving = false;
  bool stopping = false;
  // The last that went to the controller. Empty until one has.
  std::optional<cluster::pb::Report> report;
  cluster::ViewPtr view;
  // The newest that a query node has staged, or that an ingest node knows to be committed. May be null.
  snapshot::SnapshotPtr snapshot;
  Duration degraded_after = snapshot::kDegradedAfter;
  // On a query node, this is what its metrics take, besides the live one.
  std::optional<uint64_t> metric_bytes;
  std::optional<query::MemoryAccount> memory;
  // The named ones.
  std::vector<const net::Caller*> callers;
  bool is_callers_file_broken = false;
  // Null unless it is an ingest node.
  std::shared_ptr<const store::ReplicaStatus> store;
  ingest::ProbeCounts probes;
};

}  // namespace kestrel::node
