#pragma once

#include <map>

#include "store/replica.h"
#include "store/replica/log.h"
#include "store/replica/roster.h"

namespace kestrel::store {

// This node's copies of all the logs, within their budgets.
class Logs {
 public:
  Logs(net::Scope& scope, Storage& storage, const Roster& roster, const Budgets& budgets)
      : scope_(scope), storage_(storage), roster_(roster), budgets_(budgets) {}

  // Published snapshots must cover `unneeded`, which is dropped unread.
  net::Task<> load(Coverage unneeded);

  // An empty one if the writer is new. It stays where it is.
  Log& of(MemberId writer);
  Coverage synced_ends() const;
  bool has_held_probes() const;
  uint64_t bytes() const;

  // The next page for a peer whose copy ends at `after`. A peer that is far behind skips what is already covered.
  net::Task<pb::Page> page_for_peer(MemberId writer, Position after);
  // Appends what is new, if the page joins on and the disk keeps up.
  void take(pb::Page& page);

  // Says which batches may be trimmed or skipped.
  void cover(ManifestPtr committed);
  // What that manifest has in any of its regions.
  const Coverage& covered_anywhere() const { return covered_anywhere_; }
  // The map whose regions have a backlog().
  MapKey committed_map() const { return committed_ ? committed_->map : kFirstMap; }
  // Drops covered entries that are out of time or room, oldest first.
  void trim(bool short_of_space);
  void shrink_caches();

  IdVector<RegionId, Backlog> backlog() const;
  // Rounded up to whole stretches.
  uint64_t bytes_beyond(const Coverage& coverage, MapKey map, RegionId region) const;
  // What trimming cannot free.
  uint64_t uncovered_bytes() const;

 private:
  net::Scope& scope_;
  Storage& storage_;
  const Roster& roster_;
  const Budgets& budgets_;
  std::map<MemberId, Log> logs_;
  ManifestPtr committed_;
  Coverage covered_;
  Coverage covered_anywhere_;
};

}  // namespace kestrel::store
