#pragma once

#include <atomic>
#include <memory>
#include <mutex>
#include <optional>
#include <set>
#include <vector>

#include "cluster/leadership.h"
#include "snapshot/overrides/closure_watch.h"
#include "snapshot/overrides/override_log.h"
#include "snapshot/overrides/refusal_watch.h"
#include "snapshot/publishing/announcer.h"
#include "snapshot/publishing/level_keeper.h"
#include "snapshot/publishing/map_switcher.h"
#include "snapshot/publishing/pace.h"
#include "snapshot/publishing/switch_pause.h"
#include "store/store_client.h"

namespace kestrel::snapshot {

// Commits a snapshot every period, or after the rest that Pace allows, while this node is the leader. Each manifest
// carries the leader's term. Two publishers at once are harmless, since the store commits only a manifest that follows
// all earlier ones, and none of a lower term.
//
// Belongs to its loop, apart from the constructor, hurry() and add_to(). Borrows its arguments.
class Publisher {
 public:
  // This node's place among the store's members, which keeps its snapshot ids apart from theirs. Empty if it has none.
  using OwnPlace = std::function<std::optional<size_t>()>;
  // The highest ids that any node has been told to put into service, by this cluster and by any other.
  struct Named {
    SnapshotId own = 0;
    SnapshotId foreign = 0;
  };
  using HighestNamed = std::function<Named()>;
  // Whether a voter may yet come back from the other side of a fork.
  using MayHaveForked = std::function<bool()>;

  Publisher(net::Loop& loop, store::StoreClient& store, Bulletin& bulletin, Calendar& calendar,
            const cluster::ViewSource& views, const cluster::Leadership& leadership, const map::Library& maps,
            OwnPlace own_place, HighestNamed highest_named, MayHaveForked may_have_forked, FitOverrides fit_overrides,
            Duration period, size_t least_segments_for_forecasts);

  // Tells it of a commit that the local replica has learned of.
  void note_committed(const store::ManifestPtr& stored);
  // Brings the next round forward, if this node is the leader.
  void hurry() {
    scope_.post([this] {
      next_round_ = scope_.now();
      pace_.note_news("the voters have changed", scope_.now());
    });
  }
  // Adds what the election and the controller need: the highest term in the store, and the verdicts on owners.
  void add_to(cluster::pb::Report& report) const;

 private:
  // An extra snapshot orders nothing, and only commits seals that came too late for the last.
  enum class Kind { kRegular, kExtra };

  net::Task<> run();
  void stand_down();
  bool is_round_due(const cluster::Mandate& mandate);
  bool is_extra_due() const;
  void share_verdicts();
  net::Task<> publish_on_schedule(const cluster::Mandate& mandate);
  net::Task<Result<>> publish(const cluster::Mandate& mandate, Kind kind);
  // Returns whether another leader has published since this node last looked.
  bool note_manifests(const store::Accepted& accepted);
  pb::Manifest begin_manifest(const Basis& basis, const cluster::Mandate& mandate, SnapshotId id) const;
  net::Task<Result<>> enter_orders(const Basis& basis, Calendar::Bounds calendar, pb::Manifest& manifest);
  net::Task<Result<OrdersRead>> read_orders(const Basis& basis, pb::Manifest& manifest);
  net::Task<Result<>> seal_and_commit(const Round& round, const pb::Manifest& manifest);
  net::Task<Result<>> commit_seals(const Round& round, const pb::Manifest& manifest);
  void name_forecasts(Snapshot& snapshot) const;
  net::Task<Result<>> commit(const Round& round, Snapshot snapshot);

  store::StoreClient& store_;
  const Bulletin& bulletin_;
  Calendar& calendar_;
  const cluster::ViewSource& views_;
  const cluster::Leadership& leadership_;
  const map::Library& maps_;
  const OwnPlace own_place_;
  const HighestNamed highest_named_;
  const MayHaveForked may_have_forked_;
  const FitOverrides fit_overrides_;
  const Duration period_;
  const size_t least_segments_for_forecasts_;
  MapBridge bridge_;
  Announcer announcer_;
  MapSwitcher switcher_;
  SwitchPause pause_;
  ClosureWatch closures_;
  LevelKeeper levels_;
  Pace pace_;
  std::unique_ptr<SealOrders> orders_;
  // These are the ids of the newest manifests that this node has seen in the store, or tried to commit.
  std::set<SnapshotId> known_ids_;

  Instant next_round_;
  Instant last_commit_;
  int extras_left_ = 0;
  std::optional<Instant> blobs_lost_;
  std::string last_complaint_;
  // The last round left orders for the next.
  bool is_behind_ = false;
  RefusalWatch refused_versions_;
  RefusalWatch refused_tickets_;

  std::atomic<uint64_t> stored_term_{0};
  // When it last let a round wait for the sake of a rest.
  std::atomic<Instant> rested_at_{Instant::min()};
  mutable std::mutex verdicts_mutex_;
  std::vector<cluster::pb::SlowOwner> verdicts_;
  std::string week_awaited_;
  net::Scope scope_;
};

}  // namespace kestrel::snapshot
