#pragma once

#include <map>
#include <optional>
#include <vector>

#include "store/wire.h"

namespace kestrel::store {

// How far a node's disk has got: the epoch of its latest start, and its count of synced writes.
struct Progress {
  auto operator<=>(const Progress&) const = default;

  uint64_t epoch = 0;
  uint64_t sequence = 0;
};

// A restarted writer announces that it acknowledged nothing beyond `last` before its start `epoch`. `last` is settled.
// A node that knows the cutoff does not settle older epochs' entries beyond it, because the restarted writer decides
// whether those are kept.
struct Cutoff {
  uint64_t epoch = 0;
  Position last;
};

// One member's recent starts, each with how far its disk had got. No one list has them all after a disk was emptied or
// restored, so lists merge by epoch. A start stays until every voter has heard of it, within a limit.
class Starts {
 public:
  struct News {
    bool any = false;
    // A start that has not gone on from the progress that this node remembers, or that a later one has forgotten.
    std::optional<uint64_t> fork;
  };

  void describe(pb::Progress& entry) const;
  size_t size() const { return by_epoch_.size(); }
  // Oldest first.
  std::vector<Cutoff> cutoffs_before(uint64_t epoch) const;
  // `remembered` is how far this node has seen the member get while it trusted its disk.
  News merge(const pb::Progress& theirs, Progress remembered = {});

  // The rest is for the member itself. `from` is empty unless it trusts its disk.
  void begin(uint64_t epoch, std::optional<Progress> from);
  void set_cutoff(const Cutoff& cutoff);
  void note_heard_by_all(uint64_t epoch) { heard_through_ = epoch; }

 private:
  bool is_fork(const pb::Start& start, Progress remembered) const;
  void drop_old();

  std::map<uint64_t, pb::Start> by_epoch_;
  uint64_t heard_through_ = 0;
};

}  // namespace kestrel::store
