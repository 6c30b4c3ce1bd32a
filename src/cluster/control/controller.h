#pragma once

#include <set>

#include "cluster/control/map_planner.h"
#include "cluster/directory.h"

namespace kestrel::cluster {

// One ingest node's term as controller: it turns the roster into views. It does no I/O.
class Controller {
 public:
  static constexpr Duration kTick = 50ms;

  // Borrows the options and the roster. Of the last controller's work it needs only `drained`, and from
  // `last` the snapshot and the map being served.
  Controller(const DirectoryOptions& options, KnownNodes& roster, const ClusterView& last,
             std::set<std::string> drained, Instant now);

  // Call it every kTick.
  void tick(uint64_t term, Instant now);
  // Empty until the controller has heard who holds what.
  const ClusterView& view() const { return view_; }

  Result<pb::DrainResponse> drain(const pb::DrainRequest& request);
  pb::Status status(Instant now) const;

 private:
  bool is_ready_to_plan(Instant now);
  void plan(Instant now);
  pb::Layout layout() const;
  void update_view(uint64_t term, bool planned);

  const DirectoryOptions& options_;
  KnownNodes& roster_;
  std::set<std::string> drained_;
  MapPlanner maps_;
  Rollout rollout_;

  std::vector<const Member*> living_;
  Instant last_tick_;
  Instant next_plan_;
  // While the cluster is first starting: how many nodes have come, and how long more are waited for.
  size_t gathered_ = 0;
  Instant gather_until_;
  uint64_t sequence_ = 0;
  ClusterView view_;
};

}  // namespace kestrel::cluster
