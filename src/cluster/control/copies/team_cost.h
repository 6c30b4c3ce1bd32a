// What it costs a team to answer its calls, given who holds what. All costs are in cores.
#pragma once

#include <span>
#include <vector>

#include "cluster/control/copies/demand.h"

namespace kestrel::cluster {

// For each region, the places in the team of the members that hold it, ascending.
using TeamHoldings = std::vector<std::vector<size_t>>;

// It judges a plan by the demand alone, and never by what a member has been doing. So a copy counts from when it is
// given, and the same plan always has the same cost.
class TeamCost {
 public:
  // It borrows nothing. `threads` are each member's.
  TeamCost(const Demand& demand, std::vector<double> threads);

  // The share of each member's threads that is busy, once callers have levelled them as far as the copies allow.
  std::vector<double> busyness(const TeamHoldings& holdings) const;
  // What it is worth to be rid of the queues on members that are busier than `bearable`.
  double crowding(std::span<const double> busyness, double bearable) const;
  // A member that is no busier needs no help. Each copy must be staged, so a team with time to spare may be uneven.
  double easy() const { return easy_; }
  // What each copy of the region saves in second hops.
  double hops_saved(size_t region) const { return hops_saved_[region]; }
  double load(size_t region) const { return loads_[region]; }

 private:
  std::vector<double> threads_;
  std::vector<double> loads_;
  // Of a region's calls, those that land on one holder and so cannot be moved to another.
  double own_share_;
  std::vector<double> hops_saved_;
  double easy_ = 0;
};

}  // namespace kestrel::cluster
