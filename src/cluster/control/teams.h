#pragma once

#include <map>
#include <set>
#include <vector>

#include "cluster/control/copy_budget.h"
#include "cluster/control/known_nodes.h"

namespace kestrel::cluster {

constexpr size_t kLeastReplicas = 3;

// The segments that fit in a query node's memory.
double most_segments(const Member& member);
// Those that it can also keep customized at a fair share of its threads.
double fair_segments(const Member& member);
// Those that leave it memory for their labels, without which calls cost twice as much.
double roomy_segments(const Member& member);

// Whether the nodes' memory takes one copy of each region. `sizes` are in segments, the largest first.
bool have_room_for(Members nodes, std::span<const double> sizes);

// Groups the query nodes into teams that each hold the map: as many as they have room for, with labels, and as the
// CopyBudget allows. Nodes that are left over reinforce the smallest teams, and if all nodes together are too few, they
// are one team. It does no I/O, and needs no memory of an earlier leader: a newcomer stays in the team that it names,
// if that can be.
//
// All that happens within each *camp*. A zone whose nodes can hold the map is a camp, and all other nodes are one more.
class Teams {
 public:
  using Team = std::vector<const Member*>;
  using RegionSizes = std::vector<double>;

  // `maps` has the sizes of the regions of each map that a team must be able to hold, the largest first. The nodes
  // that are `awaited` keep their seats, so that no others move to fill them.
  void plan(Members living, Members awaited, std::vector<RegionSizes> maps, bool is_cut_off, Instant now);
  // The nodes that are missing may then be well, beyond the cut. So those here make no further copies of the map.
  bool is_cut_off() const { return is_cut_off_; }

  // Without the nodes that are draining or awaited.
  const std::map<TeamId, Team>& all() const { return teams_; }
  // A node that is draining stays in its last team, since it still takes calls. 0 for a node in none.
  TeamId of(const Member& member) const { return member.index < ids_.size() ? ids_[member.index] : 0; }

 private:
  struct Seat {
    TeamId team = 0;
    uint64_t order = 0;  // Of joining.
    std::string camp;
  };

  bool is_enough(const Team& team) const;
  std::map<std::string, Team> seat_in_camps(Members living, Members absent);
  void weigh_copies(const std::map<std::string, Team>& camps, Instant now);
  void plan_camp(const Team& camp);
  Team regroup(const Team& camp);
  bool claim(TeamId id, const Seat& seat);
  void take_spares(Team& team, Team& pool) const;
  Team complete_teams(std::vector<Team> partial, Team pool);
  void found(const Team& team);
  void join(const Member* member, TeamId id);

  std::vector<RegionSizes> maps_;
  CopyBudget budget_;
  bool is_cut_off_ = false;
  // In each camp. 0 until there has been one.
  size_t paid_teams_ = 0;
  // In the camp that is being planned.
  size_t most_teams_ = 0;
  std::map<const Member*, Seat> seats_;
  std::map<TeamId, std::string> camps_of_ids_;
  // The members of the last plan's teams, with those that were awaited.
  std::set<const Member*> seated_;
  uint64_t joinings_ = 0;
  std::map<TeamId, Team> teams_;
  std::vector<TeamId> ids_;  // By the nodes' indexes.
};

}  // namespace kestrel::cluster
