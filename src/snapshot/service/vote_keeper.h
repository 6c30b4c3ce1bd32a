#pragma once

#include <functional>

#include "net/scope.h"
#include "snapshot/service/leases.h"

namespace kestrel::snapshot {

// `node` with the life that its disk has, or else with a new one. With no disk, a life lasts for one process.
Leases start_leases(pb::Voter node, bool is_query_node, const VoteDisk* disk, const net::Loop& loop);

// Keeps a node's vote on its disk, and holds back whatever the disk does not have yet: a promise, a farewell or a new
// life. Borrows its arguments, and belongs to the loop.
class VoteKeeper {
 public:
  // `on_saved` runs when there may be something new to tell.
  VoteKeeper(net::Loop& loop, VoteDisk* disk, Leases& leases, std::function<void()> on_saved);

  // Call it whenever the leases may have changed.
  void tend();
  // Call this once an ingest node counts in the store. A life that is resuming may then grant if `is_named` by the
  // newest manifest and the store has the data that it had. Otherwise a new life takes its place.
  void note_counted(uint64_t rebuilt_in, bool is_named);
  // Ends the life for good.
  void resign();

  // Whether the next process would go on with this life.
  bool is_kept() const { return saved_.life != 0; }
  bool is_failing() const { return failed_.has_value(); }

 private:
  Vote wanted() const;
  void note_saved(const Vote& vote);
  void replace_life();

  VoteDisk* const disk_;
  Leases& leases_;
  const std::function<void()> on_saved_;
  Vote saved_;
  // Empty until an ingest node has counted in the store.
  std::optional<uint64_t> rebuilt_in_;
  // The life that the disk is to have. 0 until votes are kept, and once the node resigns.
  uint64_t life_;
  bool is_resigning_ = false;
  bool is_saving_ = false;
  // When the last save failed, after which the disk may have either vote.
  std::optional<Instant> failed_;
  net::Scope scope_;
};

}  // namespace kestrel::snapshot
