#pragma once

#include <set>

#include "cluster/control/map_planner.h"
#include "cluster/control/sick_nodes.h"
#include "cluster/directory.h"

namespace kestrel::cluster {

// The part of the leader that places regions: it turns the roster into views. It does no I/O.
class Controller {
 public:
  // Borrows the options and the roster. From `last` it needs the snapshot and the map being served, and in an upgrade
  // the silent nodes.
  Controller(const DirectoryOptions& options, KnownNodes& roster, const ClusterView& last, Instant now);

  // Call it every timers::kLeaderTick.
  void tick(uint64_t term, Instant now);
  // Says whether this node hears a majority of the ingest nodes.
  void set_hears_majority(bool hears) { hears_majority_ = hears; }
  // Plans nothing until every live node has had time to report.
  void wait_for_reports(Instant now) { next_plan_ = now + timers::kHeartbeatRound; }
  // Empty until the controller has heard who holds what.
  const ClusterView& view() const { return view_; }

  Result<pb::DrainResponse> drain(const pb::DrainRequest& request);
  const Drains& drains() const { return drains_; }
  Duration calm_period() const { return calm_period_; }
  pb::Status status(Instant now, std::span<const std::string> members = {}) const;

 private:
  void follow_service();
  void forget_inherited(Instant now);
  bool is_ready_to_plan(Instant now);
  void plan(Instant now);
  std::set<std::string> drained() const;
  Result<> check_drain(const std::string& name, bool undo) const;
  pb::Layout layout() const;
  void update_view(uint64_t term, bool planned);

  const DirectoryOptions& options_;
  KnownNodes& roster_;
  uint64_t term_ = 0;
  // These drains belong to that term.
  Drains drains_;
  MapPlanner maps_;
  SickNodes sick_;
  // The nodes that went silent under the last leader, and that the feature level waits for. The roster lacks them, but
  // operators must be able to see and drain them. The key is the name.
  std::map<std::string, pb::Node> inherited_;
  const Instant took_over_;
  // The newest that any node has reported to be in service.
  SnapshotId in_service_;

  bool hears_majority_ = true;
  // It has lacked that majority at some time since the last plan began.
  bool is_minoritys_plan_ = false;
  std::vector<const Member*> living_;
  Duration calm_period_{0};
  std::vector<std::string> indispensable_;
  Instant next_risk_check_;
  Instant last_tick_;
  Instant next_plan_;
  // While the cluster is first starting: how many nodes have come, and how long more are waited for.
  size_t gathered_ = 0;
  Instant gather_until_;
  uint64_t sequence_ = 0;
  ClusterView view_;
};

}  // namespace kestrel::cluster
