#pragma once

#include "store/replica/blobs.h"
#include "store/replica/catalog.h"

namespace kestrel::store {

// Brings this node up to date with everything that any quorum has vouched for.
class Recovery {
 public:
  // More witnesses than are needed make up for a rollback that was too small for any of them to notice.
  static constexpr Duration kPatience = 500ms;

  Recovery(net::Scope& scope, Storage& storage, const Roster& roster, MemberLinks& peers, Logs& logs, Catalog& catalog,
           Blobs& blobs);

  // One attempt. The witnesses sync this node's epoch and membership before they say what they hold, so whatever they
  // vouch for later comes with that news: it voids this node's earlier votes, and fences its earlier starts. It
  // waits up to `patience` for more witnesses than it needs.
  net::Task<Result<>> catch_up(Duration patience);

  // For a change of members. It also copies the history, since those who hold that may be about to leave.
  net::Task<Result<pb::PeerReply>> on_catch_up(pb::CatchUpRequest&);

 private:
  bool are_enough_witnesses(const std::vector<const pb::Header*>& headers) const;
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
};

}  // namespace kestrel::store
