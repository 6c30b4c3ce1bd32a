#pragma once

#include <optional>
#include <string>
#include <vector>

#include "snapshot/bulletin.h"
#include "snapshot/seal_orders.h"
#include "store/client.h"

namespace kestrel::snapshot {

struct PublisherOptions {
  std::string map_id;
  size_t region_count = 0;
  Duration period = 5s;
};

// Makes snapshots. Every ingest node runs one, and none needs a lease: whoever committed the last snapshot goes on, and
// the others step in one after another if no new one comes. Two at once are harmless, since the store commits only a
// manifest that follows all earlier ones.
//
// Belongs to its loop, apart from the constructor. Borrows its arguments.
class Publisher {
 public:
  Publisher(net::Loop& loop, store::Client& store, Bulletin& bulletin, const Peers& peers,
            const cluster::ViewSource& views, PublisherOptions options);

  // Tells it of a commit that the local replica has learned of. Should the publisher have died before announcing the
  // snapshot, this one does.
  void note_committed(const store::ManifestPtr& stored);

 private:
  // What the next manifest builds on.
  struct Base {
    SnapshotId last_id = 0;
    // The newest committed manifest, or a blank one.
    pb::Manifest committed;
    // Accepted by some, and perhaps never committed.
    std::vector<pb::Manifest> further;
    // What each region, and then the overrides, must cover.
    IdVector<RegionId, store::Coverage> at_least;
  };

  void note_progress(SnapshotId id);
  std::optional<size_t> own_number() const;
  bool is_my_turn() const;
  Duration seal_patience() const { return std::min<Duration>(options_.period * 3 / 5, 10s); }

  net::Task<> run();
  net::Task<Result<>> publish(size_t number);
  Result<Base> base_from(const store::Accepted& accepted) const;
  std::vector<pb::SealRequest> seal_requests(const Base& base, const pb::OverrideTable& overrides) const;
  Result<> choose_seals(const Base& base, Snapshot& snapshot) const;
  void announce(Snapshot snapshot);

  store::Client& store_;
  Bulletin& bulletin_;
  const Peers& peers_;
  const PublisherOptions options_;
  SealOrders orders_;

  // The newest snapshot known to be committed, and since when; at first, since when the node has known its peers.
  SnapshotId last_id_ = 0;
  std::optional<Instant> last_progress_;
  Instant next_round_;
  // The last commit named a blob that is gone, so only seals stored since then will do.
  std::optional<Instant> blobs_lost_;
  net::Scope scope_;
};

}  // namespace kestrel::snapshot
