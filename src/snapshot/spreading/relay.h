#pragma once

#include <deque>
#include <map>
#include <vector>

#include "net/shared_fetches.h"
#include "snapshot/spreading/bulletin.h"
#include "store/disk.h"
#include "store/manifest.h"

namespace kestrel::snapshot {

constexpr size_t kMostBlobsInBundle = 256;

// Where a node gets what it does not hold: the store on an ingest node, and other nodes elsewhere.
class Origin {
 public:
  virtual ~Origin() = default;
  // Id 0 asks for the newest.
  virtual net::Task<Result<Snapshot>> snapshot(SnapshotId id) = 0;
  virtual net::Task<Result<pb::SnapshotIds>> ids() = 0;
  // The blob has been checked against its hash.
  virtual net::Task<Result<std::string>> blob(pb::GetBlobRequest request) = 0;
};

// Gives snapshots and their blobs to this node and to others. However many ask for a blob, it is fetched once, and
// kept for the few seconds in which a snapshot spreads. It gives out none that is private (private_blobs.h).
//
// Belongs to its loop, apart from the constructor and serve(). Borrows its arguments.
class Relay {
 public:
  Relay(net::Loop& loop, const Bulletin& bulletin, Origin& origin);

  // Answers GetSnapshot, ListSnapshots and GetBlob.
  void serve(net::Router& router);

  net::Task<Result<SnapshotPtr>> snapshot(SnapshotId id);
  net::Future<Result<store::Bytes>> blob(const pb::GetBlobRequest& request);

 private:
  struct Kept {
    store::BlobHash hash = 0;
    Instant since;
  };

  net::Task<> fetch(pb::GetBlobRequest request);
  void evict();
  net::Task<> answer(net::Call<pb::GetSnapshotRequest, pb::SnapshotReply> call);
  net::Task<> answer(net::Call<pb::Empty, pb::SnapshotIds> call);
  net::Task<> answer(net::Call<pb::GetBlobRequest, pb::GetBlobReply> call);

  const Bulletin& bulletin_;
  Origin& origin_;
  net::SharedFetches<store::BlobHash, Result<store::Bytes>> fetches_;
  std::map<store::BlobHash, store::Bytes> blobs_;
  std::deque<Kept> oldest_first_;
  size_t bytes_ = 0;
  net::Scope scope_;
};

}  // namespace kestrel::snapshot
