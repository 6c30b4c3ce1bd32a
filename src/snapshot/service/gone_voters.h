#pragma once

#include <map>
#include <optional>
#include <span>
#include <vector>

#include "base/clock.h"
#include "snapshot/service/service.pb.h"

namespace kestrel::snapshot {

// The lives that a node knows to be *gone*: they will never grant again. A life is gone if it says so as it leaves, if
// its data folder proves that it has ended, or if an operator vouches for that. An ingest node's also is once another
// counts in the store at its URL. Silence is no reason, since the voter may be granting beyond a cut. Nor is a drain, a
// change of members, or a new query node at its URL.
//
// Notes ask after missing voters, and whoever knows or can prove that one is gone says so.
class GoneVoters {
 public:
  explicit GoneVoters(pb::Voter self) : self_(std::move(self)) {}

  // This node goes on in another life, and its last is gone.
  void begin_life(uint64_t life, Instant now);
  void add(uint64_t life, Instant now);
  // For one that says so or is vouched for, and whose node is therefore not expected back.
  void add_left(uint64_t life, Instant now);
  // Replaces the voters that this node asks after.
  void miss(std::span<const pb::Voter> voters, Instant now);
  void hear(const pb::Note& note, Instant now);
  void write(pb::Note& note, Instant now) const;

  // Empty unless the life is gone.
  std::optional<Instant> known_since(uint64_t life) const;
  bool has_left(uint64_t life) const { return gone_.contains(life) && gone_.at(life).has_left; }

 private:
  struct Gone {
    Instant since;
    Instant mentioned;
    Instant asked = Instant::min();
    bool has_left = false;
  };

  // Whether the voter is gone, by what is known or can be proved here.
  bool examine(const pb::Voter& voter, Instant now);

  pb::Voter self_;
  std::map<uint64_t, Gone> gone_;
  std::vector<pb::Voter> missing_;
};

}  // namespace kestrel::snapshot
