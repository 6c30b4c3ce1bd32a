// The last resort for a region that no node can make room for.
#pragma once

#include "cluster/control/copies/ledger.h"

namespace kestrel::cluster {

// Gives every region a home at once, and moves out whatever is in the way: spare copies, and as few other regions as
// it can. It finds homes whenever have_room_for() says that the map fits.
class Repacking {
 public:
  // One step. Returns whether it is under way, in which case no other rule may place anything.
  bool step(Ledger& ledger);

 private:
  using Rooms = std::vector<std::pair<const Member*, double>>;

  std::optional<Instant> lacking_since_;
  // Those for which `homes_` was made.
  Rooms rooms_;
  // In the order of Ledger::largest_first(). Empty if the map does not fit.
  std::vector<const Member*> homes_;
};

}  // namespace kestrel::cluster
