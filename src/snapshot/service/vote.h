// What a voter keeps on disk, so that its life outlasts its process. journal/lasting-votes.md has the whole argument.
#pragma once

#include "base/ids.h"
#include "net/loop.h"

namespace kestrel::snapshot {

struct Vote {
  bool operator==(const Vote&) const = default;

  // The life that the next process in the folder goes on with. 0 if it must begin a new one.
  uint64_t life = 0;
  // The rest is for ingest nodes. The life may have said that it grants nothing before this snapshot, and confirms
  // nothing before this sitting.
  SnapshotId snapshot = 0;
  SnapshotId sitting = 0;
  // This comes from store::ReplicaStatus. Another node may have spoken for this life if the store has rebuilt its data
  // since.
  uint64_t rebuilt_in = 0;
};

// The vote that two copies of it show, of which either may be old or lost.
Vote vote_in_both(const Vote& one, const Vote& other);

class VoteDisk {
 public:
  virtual ~VoteDisk() = default;

  // What this process found at its start. If that has no life, no later process will find an earlier one.
  virtual Vote found() const = 0;
  // Tells `done` on the loop whether the vote will outlast a power cut. Only one may be under way.
  virtual void save(const Vote& vote, net::Loop& loop, Callback<void(bool)> done) = 0;
};

}  // namespace kestrel::snapshot
