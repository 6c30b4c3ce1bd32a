#pragma once

#include <deque>

#include "store/replica/member_links.h"

namespace kestrel::store {

// Writes this node's own log, and acknowledges each batch once any quorum has synced it.
class Writer {
 public:
  using Done = Callback<void(Result<Receipt>)>;

  Writer(net::Scope& scope, Storage& storage, const Roster& roster, const MemberLinks& peers, Logs& logs);

  // Opens this start's epoch with an empty entry, which lets every copy and reader move past the earlier ones. The
  // node must have caught up since a quorum learnt of the epoch.
  void begin();
  void append(Entry batch, Done done);
  // So much is waiting for a quorum that no more should be taken.
  bool is_congested() const;

  // Call it when a copy may have grown.
  void acknowledge();
  // Tells the senders of batches that have waited until `deadline` that the outcome is unknown.
  void give_up(Instant deadline);

 private:
  struct Waiting {
    Position position;
    Instant deadline;
    size_t bytes = 0;
    Done done;
  };

  Position write(Entry entry);
  void finish_oldest(const Result<Receipt>& outcome);

  net::Scope& scope_;
  Storage& storage_;
  const Roster& roster_;
  const MemberLinks& peers_;
  Logs& logs_;
  uint64_t next_index_ = 0;
  std::deque<Waiting> waiting_;
  uint64_t waiting_bytes_ = 0;
};

}  // namespace kestrel::store
