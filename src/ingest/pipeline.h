#pragma once

#include <functional>

#include "base/timers.h"
#include "ingest/backup_desk.h"
#include "ingest/history/history_desk.h"
#include "ingest/intake/intake.h"
#include "ingest/key_keeper.h"
#include "ingest/loss_watch.h"
#include "ingest/map_desk.h"
#include "ingest/overrides/override_desk.h"
#include "ingest/overrides/override_fitter.h"
#include "ingest/overrides/override_rescue.h"
#include "ingest/owner/owners.h"
#include "ingest/query_witnesses.h"
#include "snapshot/publishing/publisher.h"
#include "snapshot/service/switcher.h"
#include "snapshot/spreading/store_origin.h"
#include "snapshot/weights/forecast_seals.h"

namespace kestrel::ingest {

struct PipelineOptions {
  std::string self_url;
  std::vector<std::string> ingest_urls;
  Duration snapshot_period = timers::kSnapshotPeriod;
  Secrets secrets;
  // By default one that has only its URL.
  snapshot::pb::Voter voter;
  CarLabels cars;
  traffic::UsualSettings usual;
  // This limit is passed to Owners, which explains it.
  std::optional<uint64_t> max_memory;
  // Borrowed. With none, a restart loses the node's vote.
  snapshot::VoteDisk* votes = nullptr;
  size_t least_segments_for_forecasts = snapshot::kLeastSegmentsForForecasts;
  // As in --machine.
  std::string machine;
  // For KeyKeeper.
  std::filesystem::path key_file;
};

// An ingest node above its replica, on any loop and any workers, so that a simulation runs the production code.
// Borrows its arguments. Destroy it on its loop, or after that has stopped.
class Pipeline {
 public:
  Pipeline(net::Loop& loop, net::Router& router, const map::Library& maps, store::Replica& replica, Workers& workers,
           const cluster::ViewSource& views, const cluster::Leadership& leadership, const PipelineOptions& options);

  // Any thread may call these.
  snapshot::SnapshotPtr newest() const { return bulletin_.newest(); }
  void on_newest(std::function<void(const snapshot::SnapshotPtr&)> listener) {
    bulletin_.on_newest(std::move(listener));
  }
  ProbeCounts probe_counts() const { return intake_.counts(); }
  bool has_map() const { return intake_.has_map(); }
  void publish_early() { publisher_.hurry(); }
  void resign() { switcher_.resign(); }
  void add_to(cluster::pb::Report& report) const;

 private:
  snapshot::Switcher::Hooks switcher_hooks();
  void hear_witness(const snapshot::pb::Note& note, uint64_t cluster);
  net::Task<Result<>> complete(snapshot::pb::Manifest& manifest);

  const Secrets secrets_;
  KeyKeeper keys_;
  store::Replica& replica_;
  store::StoreClient store_;
  snapshot::Calendar calendar_;
  snapshot::Bulletin bulletin_;
  snapshot::StoreOrigin origin_;
  snapshot::Relay relay_;
  OverrideFitter fitter_;
  QueryWitnesses witnesses_;
  snapshot::Switcher switcher_;
  snapshot::Publisher publisher_;
  Owners adopted_;
  Intake intake_;
  OrderBook orders_;
  ClosureGuard closures_;
  OverrideDesk overrides_;
  MapDesk map_orders_;
  BackupDesk backups_;
  HistoryDesk history_;
  WeekRescue week_rescue_;
  OverrideRescue rescue_;
  // Only the one thread that reports uses these. A fleet may well be mostly bicycles.
  mutable LossWatch rejected_;
  mutable LossWatch ignored_{95};
  net::Scope scope_;
};

}  // namespace kestrel::ingest
