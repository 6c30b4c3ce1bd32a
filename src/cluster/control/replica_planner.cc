#include "cluster/control/replica_planner.h"

#include <algorithm>
#include <cmath>

namespace kestrel::cluster {
namespace {

using Team = Teams::Team;

// The busiest member gets help once it has been this busy for this long, while it carries this many times its team's
// mean, or another member this little.
constexpr double kBusy = 0.3;
constexpr Duration kUnevenFor = 500ms;
constexpr double kMostShare = 1.06;
constexpr double kLeastShare = 0.92;
// A region needs one more copy if each carries more than the first share of a member's fair load, and can spare one if
// the rest would each carry less than the second.
constexpr double kCopyOverloaded = 1.05;
constexpr double kCopyAtEase = 0.9;
// A region with a lesser load, in threads, is not worth copying.
constexpr double kLeastHelp = 0.02;
// A region has cooled once its share of a team's load has been this far below its peak for this long. An overload or a
// quiet night changes no shares.
constexpr double kCooledTo = 0.25;
constexpr Duration kCoolFor = 60s;
// In threads. Shares of less are noise.
constexpr double kLeastTeamLoad = 0.5;
// The share of the nodes' threads that is busy in a lull.
constexpr double kLull = 0.1;

// A member with no more load gets no help. Each copy must be staged, so a team with time to spare may be less even.
double easy_load(double teams_mean) { return std::clamp(1.2 * teams_mean, kBusy, 0.5); }

// The decisions of one step.
class Round {
 public:
  Round(IdVector<RegionId, ReplicaSet>& regions, Members nodes, Instant now)
      : regions_(regions),
        now_(now),
        stock_(nodes.empty() ? 0 : nodes.back()->index + 1),
        team_copies_(regions.size()) {
    for (const Member* member : nodes) {
      stock_[member->index].holds.resize(regions.size(), Hold::kNone);
      if (!member->node.draining()) takers_.push_back(member);
    }
    for (Domains* domains : {&zones_, &machines_}) {
      std::set<std::string_view> names;
      for (const Member* taker : takers_) names.insert(domains->of(taker));
      domains->enough = std::min(kLeastReplicas, names.size());
    }
    for (ReplicaSet& set : regions_) largest_first_.push_back(&set);
    std::ranges::stable_sort(largest_first_, std::greater{}, &ReplicaSet::segments);
    for (ReplicaSet* set : largest_first_) {
      for (const Holder& holder : set->holders) tally(*set, holder);
    }
    // Two zones that carry the calls of three need their cores and memory for those. Third copies wait for a lull.
    least_replicas_ = std::min(zones_.enough == 2 && mean_load(takers_) > kLull ? 2 : kLeastReplicas, takers_.size());
  }

  size_t least_replicas() const { return least_replicas_; }

  // Counts the nodes that are to keep the region, and those that will have room once their outgoing regions have gone.
  size_t replicas_due(const ReplicaSet& set) {
    size_t count = 0;
    for (auto taker = takers_.begin(); taker != takers_.end() && count < least_replicas(); ++taker) {
      const auto holder = std::ranges::find(set.holders, *taker, &Holder::member);
      const bool keeps = holder != set.holders.end() && !holder->outgoing;
      count += keeps || stock(*taker).kept + set.segments <= most_segments(**taker);
    }
    return std::max<size_t>(1, count);
  }

  // Returns the members that have the map. The methods that take a team are for those, until the next call.
  Team turn_to(const Team& team) {
    Team able;
    std::ranges::copy_if(team, std::back_inserter(able), [&](const Member* member) {
      return member->index < stock_.size() && !stock_[member->index].holds.empty();
    });
    team_copies_.assign(regions_.size(), 0);
    for (const Member* member : able) {
      for (const ReplicaSet* set : stock(member).sets) team_copies_[set->region] += hold(member, *set) == Hold::kCounts;
    }
    return able;
  }

  // Gives the team each region that it lacks.
  void cover(const Team& team) {
    for (ReplicaSet* set : largest_first_) {
      if (team_copies(*set) > 0) continue;
      if (const Member* taker = emptiest(team, *set)) {
        give(*set, taker);
      } else if (team.size() > 1) {
        std::ignore = std::ranges::any_of(team, [&](const Member* one) { return give_or_make_room(team, one, *set); });
      }
    }
  }

  // Where teams are few, or share zones or machines, regions get further copies wherever there is room.
  void add_spare_copies() {
    for (size_t copies = 1; copies <= least_replicas(); ++copies) {
      for (ReplicaSet* set : largest_first_) add_spare_copy(*set, copies);
    }
  }

  // Members that hold too much hand regions over, and those that hold nothing, being new, take some over.
  void even_out_sizes(const Team& team) {
    for (const Member* member : team) {
      for (ReplicaSet* set : stock(member).sets) {
        if (stock(member).kept > fair_segments(*member) && hold(member, *set) == Hold::kCounts)
          shed(team, member, *set);
      }
      if (stock(member).kept > 0) continue;
      while (take_over_one(team, member)) {
      }
      if (stock(member).kept == 0) take_second_copy(member);
    }
  }

  bool is_uneven(const Team& team) {
    const double mean = mean_load(team);
    const auto [least, most] = std::ranges::minmax(team, {}, [&](const Member* one) { return load(one); });
    return load(most) > easy_load(mean) && (load(most) > kMostShare * mean || load(least) < kLeastShare * mean);
  }

  // Members with time to spare take a copy of what keeps the busiest one busy. Callers then even out the load.
  // Returns whether any has taken one, and not only begun to make room.
  bool share_load(const Team& team) {
    // Further moves would fill the room that is being made, and members would hand regions round for ever.
    if (std::ranges::any_of(team, [&](const Member* one) { return stock(one).held > stock(one).kept; })) return false;
    const double mean = mean_load(team);
    const Member* busiest = *std::ranges::max_element(team, {}, [&](const Member* one) { return load(one); });
    std::vector<ReplicaSet*> hottest = largest_first_;
    std::erase_if(hottest, [&](const ReplicaSet* set) { return set->usual_load_on(*busiest) < kLeastHelp; });
    std::ranges::stable_sort(hottest, std::greater{},
                             [&](const ReplicaSet* set) { return set->usual_load_on(*busiest); });
    if (hottest.empty()) return false;
    // In a team with no time to spare, all help who can.
    double helpers = mean < easy_load(mean) ? helpers_for(*hottest.front(), busiest, easy_load(mean)) : INFINITY;
    for (const Member* member : team) helpers -= stock(member).is_loading && !stock(member).is_stuck;
    bool has_given = false;
    Team roomiest = team;
    std::ranges::stable_sort(roomiest, {}, [&](const Member* one) { return stock(one).held - most_segments(*one); });
    for (const Member* member : roomiest) {
      if (helpers <= 0 || load(member) >= mean || stock(member).is_loading) continue;
      const auto chosen =
          std::ranges::find_if(hottest, [&](auto* set) { return give_or_make_room(team, member, *set); });
      if (chosen == hottest.end()) continue;
      --helpers;
      has_given |= hold(member, **chosen) == Hold::kCounts;
    }
    return has_given;
  }

  // Gives up the further copies that a team has of regions that have cooled.
  void drop_cooled_copies(const Team& team) {
    double total = 0;
    for (const Member* member : team) total += stock(member).busy;
    const bool is_busy = total > kLeastTeamLoad;
    for (const Member* member : team) {
      for (ReplicaSet* set : stock(member).sets) {
        if (hold(member, *set) != Hold::kCounts) continue;
        const double share = is_busy ? load_with(member, team, *set) / total : 0;
        Holder& holder = *set->find(member);
        holder.peak_share = std::max(holder.peak_share, share);
        const bool is_cool = is_busy && share < kCooledTo * holder.peak_share;
        holder.cool_since = is_cool ? std::optional{holder.cool_since.value_or(now_)} : std::nullopt;
        if (!is_cool || now_ - *holder.cool_since < kCoolFor) continue;
        const auto others = static_cast<double>(team_copies(*set) - 1);
        if (share * static_cast<double>(team.size()) < kCopyAtEase * others && is_surplus(member, *set)) {
          release(*set, member);
        } else {
          holder.peak_share = share;  // The copy is needed even so.
        }
      }
    }
  }

  // Gives up the further copies whose calls have long been too few to repay staging, on the fullest members first.
  void drop_unpaid_copies(const Team& team) {
    for (const Member* member : team) {
      for (ReplicaSet* set : stock(member).sets) {
        if (hold(member, *set) != Hold::kCounts) continue;
        const bool pays = team_copies(*set) < 2 || last_copy_pays(team, member, *set);
        std::optional<Instant>& since = set->find(member)->unpaid_since;
        since = pays ? std::nullopt : std::optional{since.value_or(now_)};
        if (pays || now_ - *since < kUnpaidFor) continue;
        const Member* fullest = *std::ranges::max_element(team, {}, [&](const Member* one) {
          return hold(one, *set) == Hold::kCounts && is_surplus(one, *set) ? stock(one).kept - set->segments : 0;
        });
        // A member's last region would only be given back to it.
        if (fullest == member && stock(member).kept > set->segments && is_surplus(member, *set)) release(*set, member);
      }
    }
  }

 private:
  enum class Hold : uint8_t { kNone, kCounts, kStuckOrOutgoing };

  // What one node holds.
  struct Stock {
    IdVector<RegionId, Hold> holds;  // Empty if it lacks the map.
    std::vector<ReplicaSet*> sets;
    double held = 0;
    double kept = 0;  // Without the regions that are on their way out.
    double busy = 0;  // Threads.
    bool is_loading = false;
    bool is_stuck = false;
  };

  // A region that a node gives up, and the teammate that takes it, if one must.
  struct Eviction {
    ReplicaSet* set;
    const Member* heir;
  };

  Stock& stock(const Member* member) { return stock_[member->index]; }
  Hold& hold(const Member* member, const ReplicaSet& set) { return stock(member).holds[set.region]; }

  // The share of its threads that this map usually keeps busy.
  double load(const Member* member) { return stock(member).busy / member->threads(); }

  double mean_load(const Team& team) {
    double sum = 0;
    for (const Member* member : team) sum += load(member);
    return sum / static_cast<double>(team.size());
  }

  void tally(ReplicaSet& set, const Holder& holder) {
    Stock& own = stock(holder.member);
    own.sets.push_back(&set);
    own.holds[set.region] = holder.counts() ? Hold::kCounts : Hold::kStuckOrOutgoing;
    own.held += set.segments;
    own.busy += holder.usual_load;
    own.kept += holder.outgoing ? 0 : set.segments;
    own.is_loading |= !holder.outgoing && !holder.serving;
    own.is_stuck |= !holder.outgoing && holder.stuck;
  }

  size_t team_copies(const ReplicaSet& set) const { return team_copies_[set.region]; }

  // A node that still reports a region is about to drop it, and its report would pass for having loaded it again.
  bool may_take(const Member* member, const ReplicaSet& set) {
    return hold(member, set) == Hold::kNone && set.report_by(*member) == nullptr;
  }
  bool has_room(const Member* member, const ReplicaSet& set) {
    return may_take(member, set) && stock(member).held + set.segments <= most_segments(*member);
  }
  bool has_fair_room(const Member* member, const ReplicaSet& set) {
    return may_take(member, set) && stock(member).held + set.segments <= fair_segments(*member);
  }

  // Whether the region is in too few zones, and the member's would be one more.
  bool adds_zone(const Member* member, const ReplicaSet& set) const {
    if (zones_.enough < 2) return false;
    const std::set<std::string_view> used = set.spread_over(zones_);
    return used.size() < zones_.enough && !used.contains(zones_.of(member));
  }

  // Null if none has room for the region.
  const Member* emptiest(const Team& candidates, const ReplicaSet& set) {
    const auto price = [&](const Member* member) {
      return std::tuple{!has_room(member, set), stock(member).is_stuck, !adds_zone(member, set),
                        (stock(member).held + set.segments) / fair_segments(*member)};
    };
    const auto best = std::ranges::min_element(candidates, {}, price);
    return best != candidates.end() && has_room(*best, set) ? *best : nullptr;
  }

  void give(ReplicaSet& set, const Member* taker) {
    tally(set, set.holders.emplace_back(Holder{.member = taker, .last_served = now_}));
    ++team_copies_[set.region];
  }

  void release(ReplicaSet& set, const Member* member) {
    set.find(member)->outgoing = true;
    hold(member, set) = Hold::kStuckOrOutgoing;
    stock(member).kept -= set.segments;
    --team_copies_[set.region];
  }

  void add_spare_copy(ReplicaSet& set, size_t copies) {
    const Member* taker = nullptr;
    for (const Domains& domains : {zones_, machines_}) {
      const std::set<std::string_view> used = set.spread_over(domains);
      if (taker != nullptr || used.size() >= std::min(copies, domains.enough)) continue;
      Team elsewhere = takers_;
      std::erase_if(elsewhere, [&](const Member* member) { return used.contains(domains.of(member)); });
      taker = emptiest(elsewhere, set);
    }
    // Better two replicas on one machine than one too few.
    if (taker == nullptr && set.counted() < copies) taker = emptiest(takers_, set);
    if (taker != nullptr) give(set, taker);
  }

  static bool stays_spread(const Member* without, const ReplicaSet& set, const Domains& domains) {
    return set.spread_over(domains, without).size() == set.spread_over(domains).size();
  }

  // Whether the cluster would have enough copies of the region without this member's.
  bool is_surplus(const Member* member, const ReplicaSet& set) const {
    return set.counted() > least_replicas() && stays_spread(member, set, zones_) &&
           stays_spread(member, set, machines_);
  }

  void shed(const Team& team, const Member* member, ReplicaSet& set) {
    if (team_copies(set) == 1) {
      const Member* taker = emptiest(team, set);
      if (taker == nullptr || !has_fair_room(taker, set)) return;
      give(set, taker);
    }
    if (is_surplus(member, set)) release(set, member);
  }

  // How many more copies of the region would bring the member's load down to `goal`. Its usual load lags
  // behind the help that has just come.
  double helpers_for(const ReplicaSet& set, const Member* member, double goal) {
    const double excess = (std::min(load(member), member->load()) - goal) * member->threads();
    return static_cast<double>(team_copies(set)) * excess / std::max(set.usual_load_on(*member) - excess, kLeastHelp);
  }

  // Whether one copy fewer would cost more in second hops than it saves, or leave the others much to do.
  bool last_copy_pays(const Team& team, const Member* member, const ReplicaSet& set) const {
    const double busy = load_in(team, set);
    return is_worth_keeping(busy / static_cast<double>(team.size()), staging_cores({&set.segments, 1})) ||
           busy / static_cast<double>(team_copies(set) - 1) > kLull * member->threads();
  }

  // From the fullest member, if that leaves the two more even.
  bool take_over_one(const Team& team, const Member* taker) {
    const Member* fullest = *std::ranges::max_element(team, {}, [&](const Member* one) { return stock(one).kept; });
    for (ReplicaSet* set : stock(fullest).sets) {
      if (hold(fullest, *set) != Hold::kCounts || team_copies(*set) > 1 || !has_fair_room(taker, *set) ||
          stock(taker).kept + set->segments >= stock(fullest).kept)
        continue;
      give(*set, taker);
      if (is_surplus(fullest, *set)) release(*set, fullest);
      return true;
    }
    return false;
  }

  void take_second_copy(const Member* taker) {
    const auto largest = std::ranges::find_if(
        largest_first_, [&](const ReplicaSet* set) { return team_copies(*set) == 1 && has_fair_room(taker, *set); });
    if (largest != largest_first_.end()) give(**largest, taker);
  }

  // If the region does not fit, the member first drops copies that its team can do without, and then hands regions to
  // teammates, the quietest first. Only a region that nobody keeps, or that needs this zone, may cost another its spare
  // copies. Returns whether the member has the region now, or will have room for it.
  bool give_or_make_room(const Team& team, const Member* member, ReplicaSet& wanted) {
    if (!may_take(member, wanted)) return false;
    if (has_room(member, wanted)) return give(wanted, member), true;
    const std::optional<std::vector<Eviction>> evictions = plan_evictions(team, member, wanted);
    if (!evictions) return false;
    for (const auto& [set, heir] : *evictions) {
      if (heir != nullptr) give(*set, heir);
      release(*set, member);
    }
    // The room is spoken for, so nothing else takes it meanwhile.
    stock(member).held += wanted.segments;
    stock(member).kept += wanted.segments;
    return true;
  }

  static double load_in(const Team& team, const ReplicaSet& set) {
    double load = 0;
    for (const Member* member : team) load += set.usual_load_on(*member);
    return load;
  }

  // The same, given a member that holds the region, and mostly without a look at the others.
  double load_with(const Member* holder, const Team& team, const ReplicaSet& set) const {
    return team_copies(set) < 2 ? set.usual_load_on(*holder) : load_in(team, set);
  }

  // Whether one region may push a copy of another off a member. It must be in far greater need, so that two never
  // take turns.
  bool outranks(const Team& team, const ReplicaSet& wanted, const ReplicaSet& other) {
    double fair_load = 0;
    for (const Member* one : team) fair_load += stock(one).busy / static_cast<double>(team.size());
    const auto share_of_each = [&](const ReplicaSet& set, size_t copies) {
      return load_in(team, set) / (fair_load * static_cast<double>(copies));
    };
    const size_t copies = team_copies(wanted);
    if (copies == 0) return true;
    const double left_to_others = share_of_each(other, std::max<size_t>(1, team_copies(other) - 1));
    if (share_of_each(wanted, copies) > kCopyOverloaded) return left_to_others <= kCopyOverloaded;
    return left_to_others < kCopyAtEase &&
           load_in(team, wanted) / wanted.segments > 2 * load_in(team, other) / other.segments;
  }

  std::optional<std::vector<Eviction>> plan_evictions(const Team& team, const Member* member,
                                                      const ReplicaSet& wanted) {
    const auto density = [&](const ReplicaSet* set) { return load_in(team, *set) / set->segments; };
    const bool needs_zone = team_copies(wanted) == 0 && adds_zone(member, wanted);
    const auto is_needless = [&](const ReplicaSet* set) {
      if (team_copies(*set) < 2) return false;
      return !wanted.has_keeper() || (needs_zone ? stays_spread(member, *set, zones_) : is_surplus(member, *set));
    };
    std::vector<ReplicaSet*> order = largest_first_;
    std::erase_if(order,
                  [&](auto* set) { return hold(member, *set) != Hold::kCounts || !outranks(team, wanted, *set); });
    std::ranges::stable_sort(order, {}, [&](auto* set) { return std::pair{!is_needless(set), density(set)}; });

    std::vector<Eviction> evictions;
    std::map<const Member*, double> promised;
    double excess = stock(member).kept + wanted.segments - most_segments(*member);
    for (ReplicaSet* set : order) {
      if (excess <= 0) break;
      const Member* heir = nullptr;
      if (!is_needless(set)) {
        const auto room = [&](const Member* mate) {
          return may_take(mate, *set) ? most_segments(*mate) - stock(mate).held - promised[mate] : -1;
        };
        heir = *std::ranges::max_element(team, {}, room);
        if (room(heir) < set->segments) continue;
        promised[heir] += set->segments;
      }
      evictions.push_back({set, heir});
      excess -= set->segments;
    }
    return excess <= 0 ? std::optional{evictions} : std::nullopt;
  }

  IdVector<RegionId, ReplicaSet>& regions_;
  Instant now_;
  std::vector<Stock> stock_;  // By the nodes' indexes.
  IdVector<RegionId, size_t> team_copies_;
  Team takers_;
  size_t least_replicas_ = 0;
  std::vector<ReplicaSet*> largest_first_;
  Domains zones_{&pb::Node::zone};
  Domains machines_{&pb::Node::machine};
};

}  // namespace

ReplicaPlanner::ReplicaPlanner(MapKey map, std::span<const uint32_t> region_segments) {
  for (const uint32_t segments : region_segments) {
    regions_.add({.map = map, .region = RegionId{regions_.size()}, .segments = static_cast<double>(segments)});
  }
}

void ReplicaPlanner::plan(Members nodes, const Teams& teams, SnapshotId due, Instant now) {
  for (const Member* member : nodes) {
    if (member->newcomer || !has_planned_) adopt_holdings(*member, now);
  }
  has_planned_ = true;
  for (ReplicaSet& set : regions_) set.observe(due, now);

  std::map<TeamId, Instant> before = std::exchange(uneven_since_, {});
  Round round{regions_, nodes, now};
  for (const auto& [id, members] : teams.all()) {
    const Team team = round.turn_to(members);
    round.cover(team);
    if (team.size() < 2) continue;
    round.even_out_sizes(team);
    round.drop_cooled_copies(team);
    round.drop_unpaid_copies(team);
    if (!round.is_uneven(team)) continue;
    const Instant since = before.try_emplace(id, now).first->second;
    if (now - since < kUnevenFor || !round.share_load(team)) uneven_since_[id] = since;
  }
  round.add_spare_copies();
  for (ReplicaSet& set : regions_) {
    set.replicas_due = round.replicas_due(set);
    set.retire_outgoing(teams, now);
  }
}

void ReplicaPlanner::adopt_holdings(const Member& newcomer, Instant now) {
  for (const pb::RegionReport& report : newcomer.report.regions()) {
    const RegionId region{report.region()};
    if (!regions_.ids().contains(region) || regions_[region].map.value != report.map()) continue;
    regions_[region].holders.push_back({.member = &newcomer, .last_served = now});
  }
}

}  // namespace kestrel::cluster
