#include "ingest/ingest_role.h"

#include <spdlog/spdlog.h>

#include "ingest/heap_keeper.h"
#include "ingest/pipeline.h"
#include "net/loop_thread.h"
#include "store/rocks_disk.h"

namespace kestrel::ingest {
namespace {

// The nodes of one machine usually share a disk.
uint64_t room_wanted_on(const std::string& machine, const cluster::ClusterView& view) {
  uint64_t bytes = 0;
  for (const cluster::pb::Node& node : view.nodes()) {
    if (node.machine() == machine) bytes = std::max(bytes, node.room_wanted());
  }
  return bytes;
}

store::ReplicaOptions replica_options(const cluster::Directory& directory, const IngestOptions& options) {
  store::ReplicaOptions replica{
      .url = directory.self().url(), .seeds = directory.ingest_urls(), .budgets = options.budgets};
  replica.room_wanted = [&directory] { return room_wanted_on(directory.self().machine(), *directory.view()); };
  replica.restarts_cautiously = options.restarts_cautiously;
  replica.trusts_disk = options.trusts_disk;
  return replica;
}

std::unique_ptr<AnchorFile> open_anchor(const IngestOptions& options) {
  return options.anchor.empty() ? nullptr : std::make_unique<AnchorFile>(options.anchor, options.data);
}

// Without it the node is as safe, but needs other nodes at every start.
std::unique_ptr<AnchorFile> try_anchor_in_memory(const IngestOptions& options) {
  Result<std::unique_ptr<AnchorFile>> anchor = open_anchor_in_memory(options.data);
  if (!anchor) spdlog::warn("there is no anchor in memory: {}", anchor.error().message);
  return anchor ? std::move(*anchor) : nullptr;
}

}  // namespace

struct IngestRole::Parts {
  Parts(const map::Library& maps, net::Router& router, cluster::Directory& directory, const IngestOptions& options)
      : reserve_bytes(options.budgets.reserve_bytes),
        anchor(open_anchor(options)),
        anchor_in_memory(try_anchor_in_memory(options)),
        replica_thread("replica", options.credentials),
        pipeline_thread("pipeline", options.credentials),
        disk(store::make_rocks_disk(replica_thread.loop(), options.data / "store", anchor.get(),
                                    anchor_in_memory.get())),
        replica(replica_thread.loop(), router, *disk, replica_options(directory, options)),
        workers(make_worker_threads(options.threads)),
        heap(pipeline_thread.loop(), *workers, options.max_memory),
        pipeline(
            pipeline_thread.loop(), router, maps, replica, *workers, directory, directory.leadership(),
            {directory.self().url(), directory.ingest_urls(), options.snapshot_period,
             Secrets{options.credentials.token, options.previous_secret}, options.voter, CarLabels{options.car_labels},
             options.usual, options.max_memory, options.votes, options.least_segments_for_forecasts,
             directory.self().machine(), key_file_for(options.anchor, options.data)}) {
    directory.add_reporter([this](cluster::pb::Report& report) { pipeline.add_to(report); });
    directory.learn_members_from([this] { return replica.status()->voters; });
  }
  ~Parts() {
    pipeline_thread.stop();
    replica_thread.stop();
  }

  const uint64_t reserve_bytes;
  const std::unique_ptr<AnchorFile> anchor;
  const std::unique_ptr<AnchorFile> anchor_in_memory;
  net::LoopThread replica_thread;
  net::LoopThread pipeline_thread;
  std::unique_ptr<store::Disk> disk;
  store::Replica replica;
  std::unique_ptr<Workers> workers;
  HeapKeeper heap;
  Pipeline pipeline;
};

IngestRole::IngestRole(const map::Library& maps, net::Router& router, cluster::Directory& directory,
                       const IngestOptions& options)
    : parts_(std::make_unique<Parts>(maps, router, directory, options)) {}

IngestRole::~IngestRole() = default;

snapshot::SnapshotPtr IngestRole::newest_snapshot() const { return parts_->pipeline.newest(); }

ProbeCounts IngestRole::probe_counts() const { return parts_->pipeline.probe_counts(); }

std::shared_ptr<const store::ReplicaStatus> IngestRole::store_status() const { return parts_->replica.status(); }

void IngestRole::publish_early() { parts_->pipeline.publish_early(); }

void IngestRole::resign() { parts_->pipeline.resign(); }

bool IngestRole::is_unfit() const {
  const auto status = store_status();
  return !status->counts || status->free_bytes < parts_->reserve_bytes || !parts_->pipeline.has_map();
}

}  // namespace kestrel::ingest
