#include "ingest/traffic_role.h"

#include "base/large_blocks.h"
#include "base/memory.h"
#include "ingest/owner/owners.h"
#include "net/loop_thread.h"
#include "snapshot/spreading/feed.h"

namespace kestrel::ingest {

struct TrafficRole::Parts {
  Parts(const map::Library& maps, net::Router& router, cluster::Directory& directory, const TrafficOptions& options)
      : thread("traffic", options.credentials),
        store(thread.loop(), directory.ingest_urls()),
        workers(make_worker_threads(options.threads)),
        owners(thread.loop(), router, maps, store, *workers, directory, directory.self().url(), options.usual,
               options.max_memory),
        feed(thread.loop(), {directory.ingest_urls(), &directory, directory.self().name()}),
        scope(thread.loop()) {
    // Otherwise each thread would keep the largest vectors that it has ever made.
    return_large_blocks_at_once();
    // A round's large arrays fit in a sixteenth of the node's memory. They give way as that runs short.
    scope.every(1s, [most = options.max_memory] {
      const MemoryUse use = memory_use();
      const uint64_t limit = std::min<uint64_t>(use.limit, most);
      const uint64_t left = std::min(use.available, limit - std::min(limit, use.allocated));
      keep_large_blocks(std::min(use.allocated / 16, left / 4));
    });
    feed.serve(router);
    directory.add_reporter([this, follows_none = options.follows_none](cluster::pb::Report& report) {
      owners.add_to(report);
      report.set_follows_none(follows_none);
    });
    scope.every(1s, [this, &directory] {
      const cluster::ViewPtr view = directory.view();
      store.add_nodes(view->urls_of(cluster::pb::INGEST));
      store.prefer(view->urls_in(directory.zone(), cluster::pb::INGEST));
    });
  }
  ~Parts() { thread.stop(); }

  net::LoopThread thread;
  store::StoreClient store;
  std::unique_ptr<Workers> workers;
  Owners owners;
  // For word of the maps, and for tools that ask this node for snapshots.
  snapshot::Feed feed;
  net::Scope scope;
};

TrafficRole::TrafficRole(const map::Library& maps, net::Router& router, cluster::Directory& directory,
                         const TrafficOptions& options)
    : parts_(std::make_unique<Parts>(maps, router, directory, options)) {}

TrafficRole::~TrafficRole() = default;

snapshot::SnapshotPtr TrafficRole::newest_snapshot() const { return parts_->feed.newest(); }

}  // namespace kestrel::ingest
