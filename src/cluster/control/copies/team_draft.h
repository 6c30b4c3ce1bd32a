// A team's holdings on paper, where changes are tried before any node hears of them.
#pragma once

#include "cluster/control/copies/ledger.h"
#include "cluster/control/copies/team_cost.h"

namespace kestrel::cluster {

// The plan's cost is its crowding, its second hops and its staging. Every change lowers that by more than the staging
// of what it loads, so under one demand there are only so many changes. Members are named by their places in the team.
// It borrows the ledger, which must be turned to the team.
class TeamDraft {
 public:
  struct Copy {
    size_t member;
    size_t region;
  };

  TeamDraft(const Ledger& ledger, const Demand& demand);

  // Adds the copies that repay their staging twice over, and makes room for them where that pays too.
  void improve();
  // Whether this one of several copies repays half of its staging.
  bool pays(size_t member, size_t region) const;
  void remove(size_t member, size_t region);

  const TeamHoldings& holdings() const { return plan_.holdings; }
  double kept(size_t member) const { return plan_.kept[member]; }
  // In the order of their adding. Some may have been removed again.
  const std::vector<Copy>& added() const { return plan_.added; }

 private:
  struct Plan {
    bool holds(size_t member, size_t region) const { return std::ranges::binary_search(holdings[region], member); }

    TeamHoldings holdings;
    // Each member's segments: those that it is to keep, and with those that it has yet to drop.
    std::vector<double> kept;
    std::vector<double> held;
    // No region among these is also taken away.
    std::vector<Copy> added;
    // Their staging, and the hops that all changes have saved.
    double loaded = 0;
    double hops_saved = 0;
  };
  struct Wish {
    size_t member;
    size_t region;
    double promise;
  };

  bool improve_once();
  std::vector<Wish> wishes(std::span<const double> busyness) const;
  void add(Plan& plan, size_t member, size_t region) const;
  void take(Plan& plan, size_t member, size_t region) const;
  bool make_room(Plan& plan, size_t member, double segments) const;
  std::optional<size_t> heir_of(const Plan& plan, size_t member, size_t region) const;
  bool may_take(const Plan& plan, size_t member, size_t region) const;
  double limit(size_t member) const { return ledger_.fair_limit(ledger_.team()[member]); }
  const ReplicaSet& set(size_t region) const { return ledger_.regions()[RegionId{region}]; }
  double staging(size_t region) const { return staging_cores({&set(region).segments, 1}); }
  double crowding(const TeamHoldings& holdings) const { return cost_.crowding(cost_.busyness(holdings), cost_.easy()); }

  const Ledger& ledger_;
  double doubt_;
  TeamCost cost_;
  Plan plan_;
};

}  // namespace kestrel::cluster
