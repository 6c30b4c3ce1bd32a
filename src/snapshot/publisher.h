#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "snapshot/basis.h"
#include "snapshot/bulletin.h"
#include "snapshot/map_bridge.h"
#include "snapshot/seal_orders.h"
#include "store/store_client.h"

namespace kestrel::snapshot {

// Makes the overrides of a manifest those of its map, and works ahead on the next: see ingest::OverrideFitter.
using FitOverrides = std::function<net::Task<Result<>>(pb::Manifest&)>;

// Makes snapshots. Every ingest node runs one, and none needs a lease: whoever committed the last snapshot goes on, and
// the others step in one after another if no new one comes. Two at once are harmless, since the store commits only a
// manifest that follows all earlier ones.
//
// While a switch is wanted it has the next map sealed as well, and commits those seals in place of the served map's
// once the view says that the query nodes are ready.
//
// Belongs to its loop, apart from the constructor. Borrows its arguments.
class Publisher {
 public:
  Publisher(net::Loop& loop, store::StoreClient& store, Bulletin& bulletin, const IngestGroup& peers,
            const cluster::ViewSource& views, const map::Library& maps, FitOverrides fit_overrides, Duration period);

  // Tells it of a commit that the local replica has learned of. Should the publisher have died before announcing the
  // snapshot, this one does.
  void note_committed(const store::ManifestPtr& stored);
  // Brings the next round forward, if it is this node's. May be called from any thread.
  void hurry() {
    scope_.post([this] { next_round_ = scope_.now(); });
  }

 private:
  void note_progress(SnapshotId id);
  std::optional<size_t> own_number() const;
  bool is_my_turn() const;
  Duration seal_patience() const { return std::min<Duration>(period_ * 3 / 5, 10s); }

  net::Task<> run();
  net::Task<Result<>> publish(size_t number);
  net::Task<Result<pb::Manifest>> enter_orders(pb::Manifest manifest);
  net::Task<Result<Snapshot>> try_switch(const Basis& basis, const pb::Manifest& served);
  net::Task<Result<pb::Manifest>> next_manifest(const pb::Manifest& served, bool is_accepted);
  bool may_put_off_switch(const Basis& basis, const pb::Manifest& served) const;
  std::vector<pb::SealRequest> seal_requests(const Basis& basis, const pb::Manifest& manifest,
                                             std::string_view other_map);
  Result<Snapshot> with_seals(const Basis& basis, pb::Manifest manifest, const SealOrders& orders) const;
  net::Task<Result<>> commit(Snapshot snapshot);
  void announce(Snapshot snapshot);

  store::StoreClient& store_;
  Bulletin& bulletin_;
  const IngestGroup& peers_;
  const cluster::ViewSource& views_;
  const map::Library& maps_;
  const FitOverrides fit_overrides_;
  const Duration period_;
  MapBridge bridge_;
  std::unique_ptr<SealOrders> orders_;
  // Null unless a switch is under way.
  std::unique_ptr<SealOrders> next_orders_;

  // The newest snapshot known to be committed, and since when; at first, since when the node has known its peers.
  SnapshotId last_id_ = 0;
  std::optional<Instant> last_progress_;
  Instant next_round_;
  bool awaits_dating_ = false;
  // The last commit named a blob that is gone, so only seals stored since then will do.
  std::optional<Instant> blobs_lost_;
  net::Scope scope_;
};

}  // namespace kestrel::snapshot
