#include "ingest/traffic_role.h"

#include "ingest/heap_keeper.h"
#include "ingest/owner/owners.h"
#include "net/loop_thread.h"
#include "snapshot/spreading/feed.h"

namespace kestrel::ingest {

struct TrafficRole::Parts {
  Parts(const map::Library& maps, net::Router& router, cluster::Directory& directory, const TrafficOptions& options)
      : thread("traffic", options.credentials),
        store(thread.loop(), directory.ingest_urls()),
        workers(make_worker_threads(options.threads)),
        heap(thread.loop(), *workers, options.max_memory),
        owners(thread.loop(), router, maps, store, *workers, directory, directory.self().url(), options.usual,
               options.max_memory),
        feed(thread.loop(), {directory.ingest_urls(), &directory, directory.self().name(), /*recent=*/1}),
        scope(thread.loop()) {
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
  HeapKeeper heap;
  Owners owners;
  // For word of the maps, and for tools that ask this node for snapshots. The ingest nodes have the earlier ones.
  snapshot::Feed feed;
  net::Scope scope;
};

TrafficRole::TrafficRole(const map::Library& maps, net::Router& router, cluster::Directory& directory,
                         const TrafficOptions& options)
    : parts_(std::make_unique<Parts>(maps, router, directory, options)) {}

TrafficRole::~TrafficRole() = default;

snapshot::SnapshotPtr TrafficRole::newest_snapshot() const { return parts_->feed.newest(); }

}  // namespace kestrel::ingest
