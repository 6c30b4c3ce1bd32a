#pragma once

#include "cluster/control/replica_set.h"

namespace kestrel::cluster {

using Team = Teams::Team;

// The share of the nodes' threads that is busy in a lull.
constexpr double kLull = 0.1;

// The copies that a region must have while one of its holders is awaited.
constexpr size_t kLeastWhileAwaiting = 2;

// Whether the region would be in as many of the domains without this member's copy.
bool stays_spread(const Member* without, const ReplicaSet& set, const Domains& domains);

// Who holds what, during one step of a ReplicaPlanner. The rules in this folder read it, and act by give() and
// release(). It borrows the regions.
class Ledger {
 public:
  enum class Hold : uint8_t { kNone, kCounts, kStuckOrOutgoing };

  // What one node holds.
  struct Stock {
    IdVector<RegionId, Hold> holds;  // Empty if it lacks the map.
    std::vector<ReplicaSet*> sets;
    double held = 0;
    double kept = 0;   // Without the regions that are on their way out.
    double limit = 0;  // It holds more only if its team would otherwise lack a region.
    double busy = 0;   // Threads.
    // Regions that it has come back with count.
    bool has_loaded = false;
    // It is loading those.
    bool is_returning = false;
    bool loads_slowly = false;
    bool is_loading = false;
    bool is_stuck = false;
  };

  Ledger(IdVector<RegionId, ReplicaSet>& regions, Members nodes, Instant now);

  Instant now() const { return now_; }
  const IdVector<RegionId, ReplicaSet>& regions() const { return regions_; }
  ReplicaSet& region(RegionId id) { return regions_[id]; }
  const std::vector<ReplicaSet*>& largest_first() const { return largest_first_; }
  // The nodes that are not draining.
  const Team& takers() const { return takers_; }
  const Domains& zones() const { return zones_; }
  const Domains& machines() const { return machines_; }
  bool is_lull() const { return is_lull_; }
  size_t least_replicas() const { return least_replicas_; }

  const Stock& stock(const Member* member) const { return stock_[member->index]; }
  bool keeps(const Member* member, const ReplicaSet& set) const {
    return stock(member).holds[set.region] == Hold::kCounts;
  }
  // The share of its threads that this map usually keeps busy.
  double load(const Member* member) const { return stock(member).busy / member->threads(); }
  double mean_load(const Team& team) const;
  // Whether the region can do without a new copy for now, as a node that has stopped is likely to bring one back.
  bool awaits_holder(const ReplicaSet& set) const;
  // Whether some node is awaited, or has come back and is loading its regions.
  bool has_restart() const;
  // A node that still reports a region is about to drop it, and its report would pass for having loaded it again. One
  // that has come back loads its own regions first, as the nodes that had the others may be about to come too.
  bool may_take(const Member* member, const ReplicaSet& set) const;
  // Whether the region is in too few zones, and the member's would be one more.
  bool adds_zone(const Member* member, const ReplicaSet& set) const;
  // Whether the cluster would have enough copies of the region without this member's.
  bool is_surplus(const Member* member, const ReplicaSet& set) const;
  // Whether the region would be in as many zones and machines if the heir had it in place of the member.
  bool may_replace(const Member* member, const Member* heir, const ReplicaSet& set) const;
  // Null if none has room for the region.
  const Member* emptiest(const Team& candidates, const ReplicaSet& set) const;

  Holder& give(ReplicaSet& set, const Member* taker);
  void release(ReplicaSet& set, const Member* member);
  // Nothing else then takes that room in this step.
  void reserve_room(const ReplicaSet& set, const Member* member);

  // The methods below are about this team's members that have the map, until the next call.
  void turn_to(const Team& team);
  const Team& team() const { return team_; }
  size_t team_copies(const ReplicaSet& set) const { return team_copies_[set.region]; }
  double fair_limit(const Member* member) const { return std::min(stock(member).limit, fair_segments(*member)); }
  bool has_fair_room(const Member* member, const ReplicaSet& set) const;

 private:
  void tally(ReplicaSet& set, const Holder& holder);
  void set_limits();
  bool has_room(const Member* member, const ReplicaSet& set) const;

  IdVector<RegionId, ReplicaSet>& regions_;
  Instant now_;
  std::vector<Stock> stock_;  // By the nodes' indexes.
  IdVector<RegionId, size_t> team_copies_;
  Team takers_;
  Team team_;
  size_t least_replicas_ = 0;
  bool is_lull_ = true;
  bool has_new_taker_ = false;
  double map_segments_ = 0;
  std::vector<ReplicaSet*> largest_first_;
  Domains zones_{&pb::Node::zone};
  Domains machines_{&pb::Node::machine};
};

}  // namespace kestrel::cluster
