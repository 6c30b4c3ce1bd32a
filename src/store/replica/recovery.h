#pragma once

#include "store/replica/blobs.h"
#include "store/replica/catalog.h"

namespace kestrel::store {

// Copies to this node everything that any majority has confirmed as stored. node.h says why that is safe.
class Recovery {
 public:
  // How long to wait for more witnesses than are needed. An extra one may hold writes that this disk lost in a rollback
  // too small for any peer to notice.
  static constexpr Duration kPatience = 500ms;

  Recovery(net::Scope& scope, Storage& storage, const Roster& roster, MemberLinks& peers, Logs& logs, Catalog& catalog,
           Blobs& blobs);

  // Makes one attempt to catch up. Each witness syncs this node's new epoch and membership before it says what it
  // holds. Its later replies to anyone carry that epoch, which cancels this node's earlier votes and stops its earlier
  // processes from acknowledging.
  //
  // A cautious node does not take itself for a witness.
  net::Task<Result<>> catch_up(Duration patience, bool is_cautious = false);
  // Whether any witness so far had one.
  bool has_met_sound_disk() const { return has_met_sound_disk_; }

  // Catches up during a change of members. It also copies the old snapshots, since the nodes that hold them may be
  // about to leave.
  net::Task<Result<pb::PeerReply>> on_catch_up(pb::CatchUpRequest&);

 private:
  bool are_enough_witnesses(const std::vector<const pb::Header*>& headers, bool is_cautious) const;
  net::Task<Result<>> fetch_catalog(const pb::Header& witness);
  // Both fail if the only holder of something is gone.
  net::Task<Result<>> fetch_live_blobs(const std::set<BlobHash>& on_offer);
  net::Task<Result<>> wait_for_logs(const Coverage& ends);
  net::Task<Result<>> fetch_history();

  net::Scope& scope_;
  Storage& storage_;
  const Roster& roster_;
  MemberLinks& peers_;
  Logs& logs_;
  Catalog& catalog_;
  Blobs& blobs_;
  bool has_met_sound_disk_ = false;
};

}  // namespace kestrel::store
