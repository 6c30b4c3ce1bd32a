#pragma once

#include <set>

#include "cluster/view_source.h"
#include "net/byte_budget.h"
#include "net/loop_thread.h"
#include "query/region_work.pb.h"
#include "query/staging/shelf.h"
#include "snapshot/spreading/feed.h"

namespace kestrel::query {

struct MetricOptions {
  // The node presents these when it calls other nodes.
  net::Credentials credentials;
  // This is the number of threads that answer calls.
  int threads = 1;
  // These two limits are passed to MetricCache, which explains them.
  uint64_t budget_bytes = 0;
  uint64_t most_bytes = 0;
  // These are made for every held region and every snapshot, before any call asks. None has a slot.
  std::set<MetricId> kept;
  // Metrics and unfinished answers are charged to this.
  std::shared_ptr<MemoryBudget> memory = MemoryBudget::unlimited();
};

// What a call gets if its deadline comes before its metric.
tl::unexpected<Error> metric_is_late();

// For how long kept metrics may put a switch off. A closure that the snapshot in service lacks goes before them.
Duration hold_up_for_kept(const snapshot::Snapshot& in_service, Instant now);

// Gives calls the costs of the metrics that are not live. It customizes held regions on demand, side by side and on
// threads that give way to calls, and asks replicas for the borders of the others. Every method may be called from any
// thread.
class MetricKeeper {
 public:
  // Borrows the shelf, the views and the feed.
  MetricKeeper(const Shelf& shelf, const cluster::ViewSource& views, const snapshot::Feed& feed,
               const MetricOptions& options);
  ~MetricKeeper();

  // What is ready. May be null.
  StagedPtr find(SnapshotId snapshot, const MetricId& metric) const;
  // Gives `done`, on another thread, a view in which these regions are exact. Fails with `resource_exhausted` if too
  // many parts are waiting, and otherwise as a piece of a call does.
  void provide(StagedPtr live, const MetricId& metric, std::vector<RegionId> regions, Instant deadline,
               Callback<void(Result<StagedPtr>)> done);
  // Gives `done` the border that another node has asked for, in the way that provide() gives a view.
  void provide_border(const pb::BorderRequest& request, Instant deadline,
                      Callback<void(Result<pb::BorderResponse>)> done);
  // Call it when the shelf has changed. It makes what is in demand for the newest snapshot, and blocks meanwhile for up
  // to a second, or as hold_up_for_kept says. Putting the switch off by that spares those calls a wait. It goes on in
  // the background with the slots of the next forecasts.
  void renew();
  // Whether the kept metrics have been made once for a held region, or could not be.
  bool has_kept_metrics(Home region) const;

  uint64_t bytes() const;
  // This budget bounds the answers that calls hold while they wait for a further slot.
  const net::ByteBudget& unfinished_answers() const { return unfinished_answers_; }

 private:
  class Workshop;
  const Shelf& shelf_;
  std::unique_ptr<Workshop> workshop_;
  net::ByteBudget unfinished_answers_;
};

}  // namespace kestrel::query
