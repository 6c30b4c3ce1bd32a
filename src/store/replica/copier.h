#pragma once

#include <map>

#include "store/replica/member_links.h"
#include "store/replica/page_pace.h"
#include "store/replica/pieces.h"

namespace kestrel::store {

// Spreads the logs. A writer pushes its own to each peer, one page at a time, so a slow peer costs no memory. An empty
// push is the heartbeat. A log that nobody is pushing is pulled from whoever has more of it.
//
// A push is answered once it is synced, or early if the disk is slow. Further pages then join the next sync, and a
// later header confirms them.
class Copier {
 public:
  Copier(net::Scope& scope, Storage& storage, const Roster& roster, MemberLinks& peers, Logs& logs);

  // Follows changes of membership, sends heartbeats and starts pulls.
  void tick();
  // Call it when this node's own log has grown.
  void push_now();

  net::Task<Result<pb::PeerReply>> on_push(pb::PushRequest& request);
  net::Task<Result<pb::PullReply>> on_pull(pb::PullRequest& request);

 private:
  struct Source {
    Instant last_pushed = Instant::min();
    bool pulling = false;
    bool awaits_pulled_page = false;
    // When a pushed page last came during a pull, which shows that pushes were only slow.
    Instant last_pulled_in_vain = Instant::min();
    // Picks another peer after a failure.
    size_t turn = 0;
    PagePace pace;
    Cutting cutting;
    Pieces pieces;
  };

  void take(pb::Page& page);
  net::Future<std::monostate> synced_or_slow();
  net::Task<> push_to(Member member);
  net::Task<> pull(MemberId writer);
  // The peers that are up and have more of this log, unless its writer is pushing it. Only peers whose copy has reached
  // the newest epoch are used, since the others may hold the orphans that this copy has just dropped.
  Members peers_to_pull_from(MemberId writer);

  net::Scope& scope_;
  Storage& storage_;
  const Roster& roster_;
  MemberLinks& peers_;
  Logs& logs_;
  // One for each peer that is being pushed to, which is set to wake the pusher.
  std::map<MemberId, net::Future<std::monostate>> wakers_;
  bool waking_ = false;
  std::map<MemberId, Source> sources_;
  // Of the pushes to each peer.
  std::map<MemberId, PagePace> paces_;
};

}  // namespace kestrel::store
