#pragma once

#include <map>
#include <vector>

#include "ingest/intake/receipt.h"
#include "simulation/world/world.h"
#include "store/manifest.h"

namespace kestrel::ingest {

// What senders were told and what nodes heard, in true time. Each snapshot is checked against the promises as it is
// noted, and a breach fails the test.
class History {
 public:
  void note_acknowledged(const BatchReceipt& receipt, Instant now) { batches_.push_back({receipt, now}); }
  // Fixes bear the time at which they are sent, unless the feed is late.
  void note_sent(Instant fixes_taken) { latest_fixes_ = std::max(latest_fixes_, fixes_taken); }
  void note_snapshot(const snapshot::Snapshot& snapshot, const simulation::Machine& heard_by);
  // From now on snapshots may lack batches, as a majority has gone back in time.
  void allow_fork() { may_fork_ = true; }
  // For a salvage: the other batches were only on disks that are gone.
  void give_up_batches_beyond(const store::Coverage& held) {
    std::erase_if(batches_, [&](const Batch& batch) { return !batch.covered && !held.covers(batch.receipt.stored); });
  }

  size_t acknowledged() const { return batches_.size(); }
  size_t snapshots() const { return manifests_.size(); }
  // The longest that a batch has waited for a snapshot, counting from `since` at the earliest.
  Duration longest_wait(Instant since, Instant now) const;

 private:
  struct Batch {
    BatchReceipt receipt;
    Instant acknowledged;
    std::optional<Instant> covered;
  };

  void check_order(const snapshot::Snapshot& snapshot);
  void check_ages(const snapshot::Snapshot& snapshot, const simulation::Machine& heard_by) const;

  std::vector<Batch> batches_;
  Instant latest_fixes_ = Instant::min();
  std::map<SnapshotId, store::Manifest> manifests_;
  bool may_fork_ = false;
};

}  // namespace kestrel::ingest
