#pragma once

#include "store/replica/blobs.h"
#include "store/replica/catalog.h"

namespace kestrel::store {

// The protocol for manifests and blobs: this node as a voter, and as the one that gathers the votes for a
// client. Any node gathers them, and any number at once.
class Snapshots {
 public:
  Snapshots(net::Scope& scope, Storage& storage, Roster& roster, MemberLinks& peers, Catalog& catalog, Blobs& blobs);

  // Starts fetching, in the background, whatever this node has missed.
  void start();
  // Whether this node has every blob of the kept manifests that any member has. At most a few seconds old.
  bool holds_history() const { return holds_history_ && !lacks_manifests_; }
  size_t blobs_to_copy() const;
  // Takes from a quorum the manifests that the next must follow, and the newest published one.
  net::Task<Result<>> learn_newest();
  net::Task<pb::ManifestNames> committed_ids();

  net::Task<Result<pb::PeerReply>> on_hold(pb::HoldRequest& request);
  net::Task<Result<pb::PeerReply>> on_propose(pb::ProposeRequest& request);
  net::Task<Result<pb::ShareReply>> on_share(pb::ShareRequest& request);

  net::Task<Result<pb::BlobName>> on_put_blob(pb::Blob& blob);
  net::Task<Result<pb::Blob>> on_get_blob(pb::BlobName& name);
  net::Task<Result<pb::AcceptedReply>> on_accepted(pb::Nothing&);
  net::Task<Result<pb::Nothing>> on_commit(pb::Manifest& manifest);
  net::Task<Result<pb::Manifest>> on_committed(pb::ManifestName& name);

 private:
  // Takes one page of manifests from each of a quorum. Gives the newest id that a page left out, or 0.
  net::Task<Result<SnapshotId>> learn_from_quorum(Duration timeout);
  // Has a quorum sync the manifest at this stage.
  net::Task<Result<pb::Nothing>> spread(const pb::Manifest& manifest, pb::Stage stage);
  net::Task<> follow_catalogs();
  net::Task<> fetch_named_blobs();
  net::Task<> scrub_live_blobs();

  net::Scope& scope_;
  Storage& storage_;
  Roster& roster_;
  MemberLinks& peers_;
  Catalog& catalog_;
  Blobs& blobs_;
  std::optional<Instant> rescue_awaited_since_;
  bool holds_history_ = false;
  bool lacks_manifests_ = false;
};

}  // namespace kestrel::store
