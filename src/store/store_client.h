#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "net/scope.h"
#include "store/disk.h"
#include "store/era.h"
#include "store/manifest.h"
#include "store/store.pb.h"

namespace kestrel::store {

struct Cursor {
  RegionId region;
  Coverage from;
  // By default, the region of the first map and nothing else.
  pb::Selection selection;
};

// Whoever has read up to `ends` has every batch that was acknowledged before `as_of`, on the reader's clock.
struct Horizon {
  Coverage ends;
  Instant as_of;
};

// The next stretch of one region's probes. Each log's parts come in order; the logs come one after another.
struct RegionRead {
  struct Item {
    Receipt receipt;
    std::string_view bytes;
    // It is a part for a region of another map. One batch may have several.
    bool foreign = false;
  };

  RegionId region;
  std::vector<Item> items;
  // Where to go on from. It covers the cursor, and moves past batches that have nothing for the region too.
  Coverage coverage;
  // Absent if the node has not yet heard from a majority.
  std::optional<Horizon> horizon;
  // The horizon's instant, if `coverage` has reached it.
  std::optional<Instant> complete_as_of;
  // The read stopped at its size limit, so read again at once.
  bool more = false;
  // With `more`: about how many of the region's bytes lie beyond `coverage`.
  uint64_t unread_bytes = 0;
  // Some batches after the cursor have been trimmed. A committed snapshot covers them.
  bool skipped = false;
  // How far, in the logs that it concerns.
  Coverage skipped_to;
  // Keeps the items' bytes alive.
  Bytes storage;
};

// What a majority has accepted, for a publisher to build on.
struct Accepted {
  // The next manifest must follow all of these. Usually there is one; at the very start, none. They may never be
  // committed, and if not, their blobs may be lost.
  std::vector<ManifestPtr> furthest;
  // May be null.
  ManifestPtr newest_committed;
  // Unless it is 0, the last salvage may have lost manifests that came after this one.
  SnapshotId salvaged_after = 0;
  // The highest id of a committed manifest that a majority was once found not to have reached.
  SnapshotId missing = 0;
  // Manifests up to this id may be lost, and are not waited for.
  SnapshotId given_up = 0;
  // The stretches of the logs that are not waited for either.
  std::vector<Gap> losses;
  Era era;
};

struct KeptIds {
  // These are the ids of committed manifests, in ascending order.
  std::vector<SnapshotId> ids;
  // No majority has confirmed the list.
  bool may_lack_some = false;
};

// The store, from any node. Each call goes to one ingest node, and on to the others if that one fails. It stays with a
// node that works. Calls end within `timeout`.
//
// Belongs to its loop, apart from the constructor, and must outlive the coroutines that await it.
class StoreClient {
 public:
  // The first of `ingest_urls` is tried first. One that is up will do: the client learns the members from it.
  // `own_url` is the ingest node that the client runs on, if any.
  StoreClient(net::Loop& loop, std::vector<std::string> ingest_urls, std::string own_url = {});
  ~StoreClient();

  // Tells it of more ingest nodes, such as those of the cluster's view.
  void add_nodes(const std::vector<std::string>& ingest_urls);
  // Names the ingest nodes in the client's zone. They are tried first while they work.
  void prefer(std::vector<std::string> near_urls);
  // Calls that are waiting for that node go on to the next, and later ones try it last.
  void give_up_on(const std::string& url);

  // Gives one result for each cursor, in their order, at once: poll about every 100 ms, or again if `more` is set. Each
  // region gets up to a few MB, so that no region waits for another's backlog. Only batches that a majority holds are
  // read. Without a majority `complete_as_of` stops advancing.
  net::Task<Result<std::vector<RegionRead>>> read(std::vector<Cursor> cursors);
  // The same, for much data. On an ingest node it keeps to that node's copy, even if that lags for a while. Otherwise
  // reads with different turns start at different nodes, as far as there are enough that work.
  net::Task<Result<std::vector<RegionRead>>> read_probes(std::vector<Cursor> cursors, size_t turn);

  // Succeeds once a majority has synced the blob. Name it in a manifest within Budgets::unnamed_blob_time.
  net::Task<Result<BlobHash>> put_blob(std::string bytes, Duration timeout = 15s);
  // Any one node that has the blob will do. The bytes are checked against the hash. `not_found` if no node has it.
  net::Task<Result<std::string>> get_blob(BlobHash hash, Duration timeout = 15s);
  // True only if every voter says that it lacks the blob. One that is down may have the last copy.
  net::Task<bool> is_blob_lost(BlobHash hash);

  net::Task<Result<Accepted>> accepted(Duration timeout = 5s);
  // Succeeds once a majority holds the manifest and its blobs, and knows that it is committed. `aborted` if it does
  // not follow what was accepted, and `not_found` if a blob is gone. After any error it may still turn out committed;
  // either way no other manifest is ever committed under its id.
  net::Task<Result<>> commit(Manifest manifest, Duration timeout = 10s);
  // A committed manifest, from any one node; for id 0, the newest that the first node to have any knows.
  // `not_found` if no node has it.
  net::Task<Result<ManifestPtr>> committed(SnapshotId id, Duration timeout = 5s);
  // From a node that hears a majority, if there is one.
  net::Task<Result<KeptIds>> committed_ids(Duration timeout = 5s);

 private:
  class Nodes;

  net::Task<Result<std::vector<RegionRead>>> read_from(std::vector<Cursor> cursors, size_t turn,
                                                       std::string_view own_url);

  const std::string own_url_;
  std::unique_ptr<Nodes> nodes_;
};

}  // namespace kestrel::store
