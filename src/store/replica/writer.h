#pragma once

#include <deque>

#include "store/replica/member_links.h"
#include "store/replica/write_window.h"

namespace kestrel::store {

// Writes this node's own log, and acknowledges each batch once any quorum has synced it.
//
// A log is copied in order, so all that is in it delays later batches, even once its senders have been told of a
// time-out. It therefore runs ahead of the quorum by only about what that receives in a second, and syncs in 2.5 s.
// Further batches are held until there is room, or are refused.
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
  // How long an entry that a quorum has received is waiting for its disks, or the last one did if that is longer.
  Duration sync_wait() const;

  // Call it when a copy may have grown.
  void acknowledge();
  // Refuses the batches that have been held until `deadline`, and tells the senders of those that have waited for a
  // quorum until then that the outcome is unknown.
  void give_up(Instant deadline);

 private:
  struct Held {
    Entry batch;
    Instant deadline;
    Done done;
  };
  struct Waiting {
    Position position;
    Instant deadline;
    Done done;
  };

  struct Arrival {
    Position position;
    Instant time;
  };

  Position write(Entry entry);
  // The node is then about to start again, with a higher epoch.
  bool is_outrun() const { return logs_.highest_own_epoch() > roster_.epoch(); }
  void write_held();
  Held take_oldest_held();
  void finish_oldest(const Result<Receipt>& outcome);

  net::Scope& scope_;
  Storage& storage_;
  const Roster& roster_;
  const MemberLinks& peers_;
  Logs& logs_;
  uint64_t next_index_ = 0;
  std::deque<Held> held_;
  uint64_t held_bytes_ = 0;
  std::deque<Waiting> waiting_;
  std::optional<Arrival> timed_;
  Duration last_sync_wait_{0};
  bool is_acknowledging_due_ = false;
  WriteWindow link_window_{1s, uint64_t{128} << 10};
  WriteWindow disk_window_{3s, uint64_t{1} << 20};
};

}  // namespace kestrel::store
