#include "cluster/control/replica_planner.h"

#include <algorithm>
#include <cmath>
#include <limits>

namespace kestrel::cluster {
namespace {

constexpr Duration kLoadSmoothing = 2s;
// A replica should be at most this part of an average node's load, so that nodes can be filled evenly.
constexpr double kLargestShare = 0.6;
// A region gives up replicas only if it would not want them back at this multiple of its load, for this long.
constexpr double kShrinkMargin = 1.5;
// In an overload clients hold back the busiest regions' calls most, so those look quieter than they are.
constexpr double kShrinkMarginInOverload = 3;
constexpr Duration kShrinkAfter = 15s;
// A replica moves only if it costs its new node no more than this part of what it costs the old one.
constexpr double kMoveMargin = 0.8;
constexpr Duration kLeastTenure = 10s;
constexpr Duration kTidyPeriod = 500ms;
constexpr size_t kNodesForEachMove = 16;
// Loading competes with calls, so a node takes on no more at once, unless a region is short of copies.
constexpr int kMostUnready = 2;

size_t distinct(const std::multiset<std::string_view>& names) {
  return std::set<std::string_view>(names.begin(), names.end()).size();
}

// The decisions of one step.
class Round {
 public:
  Round(IdVector<RegionId, ReplicaSet>& regions, Members nodes, Instant now)
      : regions_(regions), takers_(takers_among(nodes)), now_(now), burdens_(takers_, total_share()) {
    std::multiset<std::string_view> machines;
    for (const Member* taker : takers_) machines.insert(taker->node.machine());
    least_machines_ = std::min(kLeastReplicas, distinct(machines));
    for (const ReplicaSet& set : regions_) tally(set);
  }

  size_t least_replicas() const { return std::min(kLeastReplicas, takers_.size()); }

  // Large and busy regions choose first, as in any packing.
  void grow() {
    std::vector<ReplicaSet*> order;
    for (ReplicaSet& set : regions_) order.push_back(&set);
    std::ranges::stable_sort(order, std::greater{},
                             [](const ReplicaSet* set) { return std::pair{set->load, set->segments}; });
    for (ReplicaSet* set : order) give_first_copy(*set);
    for (ReplicaSet* set : order) grow(*set);
  }

  void shrink() {
    const double margin = burdens_.is_overload() ? kShrinkMarginInOverload : kShrinkMargin;
    for (ReplicaSet& set : regions_) {
      const size_t keep = replicas_for(set.load * margin);
      if (set.counted() <= keep) set.last_needed_all = now_;
      if (now_ - set.last_needed_all < kShrinkAfter || !set.is_settled()) continue;
      for (size_t count = (set.counted() - keep + 3) / 4; count > 0; --count) release_dearest(set);
    }
  }

  void rebalance() {
    std::vector<const Member*> dearest = takers_;
    std::ranges::stable_sort(dearest, std::greater{}, [&](const Member* member) { return burdens_.cost(member); });
    // The very dearest may hold nothing that can move, so a few more get a try.
    size_t moves = 1 + takers_.size() / kNodesForEachMove;
    dearest.resize(std::min(dearest.size(), 4 * moves));
    for (const Member* member : dearest) {
      if (relieve(member) && --moves == 0) return;
    }
  }

 private:
  enum class Urgency { kCanWait, kShortOfCopies };

  static std::vector<const Member*> takers_among(Members nodes) {
    std::vector<const Member*> takers;
    std::ranges::copy_if(nodes, std::back_inserter(takers),
                         [](const Member* member) { return !member->node.draining(); });
    return takers;
  }

  Share total_share() const {
    Share total;
    for (const ReplicaSet& set : regions_) {
      total.load += set.load;
      total.segments += set.segments * static_cast<double>(std::max(least_replicas(), set.counted()));
    }
    return total;
  }

  // Callers even out the load among a region's replicas, so each is charged the same.
  void tally(const ReplicaSet& set) {
    const Share share = set.share_among(std::max(set.counted(), replicas_for(set.load)));
    for (const Holder& holder : set.holders) {
      if (holder.outgoing) continue;
      burdens_.add(holder.member, share);
      burdens_[holder.member].unready += !holder.serving;
      burdens_[holder.member].stuck += holder.stuck;
    }
  }

  size_t replicas_for(double load) const {
    const double by_load = std::ceil(load / (kLargestShare * burdens_.usual_load()));
    return std::max(least_replicas(), static_cast<size_t>(std::min(by_load, static_cast<double>(takers_.size()))));
  }

  // Where memory is short, no region may go unserved for the sake of another's spare copies.
  void give_first_copy(ReplicaSet& set) {
    if (!set.holders.empty() || takers_.empty()) return;
    const Share share = set.share_among(replicas_for(set.load));
    if (const Member* taker = cheapest_taker(set, share, {}, Urgency::kShortOfCopies)) give(set, taker, share);
  }

  void grow(ReplicaSet& set) {
    const size_t wanted = replicas_for(set.load);
    const Share share = set.share_among(wanted);
    for (Holder& holder : set.holders) {  // Keeping a holder is cheaper than any new one.
      if (!holder.outgoing || holder.member->node.draining() || set.counted() >= wanted) continue;
      holder.outgoing = false;
      holder.drop_at.reset();
    }
    while (set.counted() < wanted || distinct(set.machines()) < least_machines_) {
      const Urgency urgency = set.holders.size() < least_replicas() ? Urgency::kShortOfCopies : Urgency::kCanWait;
      const Member* taker = cheapest_taker(set, share, set.machines(), urgency);
      // Better two replicas on one machine than one too few.
      if (taker == nullptr && set.counted() < wanted) taker = cheapest_taker(set, share, {}, urgency);
      if (taker == nullptr) return;
      give(set, taker, share);
    }
  }

  // Null if no node can take the region. While the region is on too few machines, those in `used` are passed over.
  const Member* cheapest_taker(const ReplicaSet& set, Share share, const std::multiset<std::string_view>& used,
                               Urgency urgency) {
    const bool needs_new_machine = distinct(used) < least_machines_;
    std::vector<bool> holds(takers_.back()->index + 1);
    for (const Holder& holder : set.holders) {
      if (holder.member->index < holds.size()) holds[holder.member->index] = true;
    }
    const Member* best = nullptr;
    std::pair<bool, double> best_price{true, std::numeric_limits<double>::infinity()};
    for (const Member* member : takers_) {
      if (holds[member->index] || !has_room(member, share, urgency)) continue;
      // It is about to drop the region, and its report would pass for having loaded it again.
      if (set.report_by(*member) != nullptr) continue;
      if (needs_new_machine && used.contains(member->node.machine())) continue;
      const std::pair price{burdens_[member].stuck > 0, burdens_.cost_of_adding(member, share)};
      if (price < best_price) std::tie(best, best_price) = std::pair{member, price};
    }
    return best;
  }

  bool has_room(const Member* member, Share share, Urgency urgency) {
    const Burdens::Burden burden = burdens_[member];
    const auto limit = static_cast<double>(member->node.max_segments());
    if (limit > 0 && burden.carried.segments + share.segments > limit) return false;
    return urgency == Urgency::kShortOfCopies || (burden.unready < kMostUnready && burden.stuck == 0);
  }

  void give(ReplicaSet& set, const Member* taker, Share share) {
    set.holders.push_back({.member = taker, .since = now_});
    burdens_.add(taker, share);
    ++burdens_[taker].unready;
  }

  void release(Holder& holder, Share share) {
    holder.outgoing = true;
    burdens_.remove(holder.member, share);
  }

  void release_dearest(ReplicaSet& set) {
    const Share share = set.share_among(set.counted());
    const auto machines = set.machines();
    const bool spare_machines = distinct(machines) > least_machines_;
    Holder* dearest = nullptr;
    for (Holder& holder : set.holders) {
      if (!holder.counts() || (!spare_machines && machines.count(holder.member->node.machine()) == 1)) continue;
      if (dearest == nullptr ||
          burdens_.gain_of_removing(holder.member, share) > burdens_.gain_of_removing(dearest->member, share)) {
        dearest = &holder;
      }
    }
    if (dearest != nullptr) release(*dearest, share);
  }

  // Starts the move off a node that gains most, if any gains enough.
  bool relieve(const Member* member) {
    ReplicaSet* best = nullptr;
    const Member* best_taker = nullptr;
    double best_gain = 0;
    for (ReplicaSet& set : regions_) {
      const Holder* holder = set.find(member);
      if (holder == nullptr || !holder->counts() || now_ - holder->since < kLeastTenure || !set.is_settled()) continue;
      const Share share = set.share_among(set.counted());
      auto others = set.machines();
      others.erase(others.find(member->node.machine()));
      const Member* taker = cheapest_taker(set, share, others, Urgency::kCanWait);
      if (taker == nullptr) continue;
      const double gain =
          kMoveMargin * burdens_.gain_of_removing(member, share) - burdens_.cost_of_adding(taker, share);
      if (gain > best_gain) std::tie(best, best_taker, best_gain) = std::tuple{&set, taker, gain};
    }
    if (best == nullptr) return false;
    const Share share = best->share_among(best->counted());
    release(*best->find(member), share);
    give(*best, best_taker, share);
    return true;
  }

  IdVector<RegionId, ReplicaSet>& regions_;
  std::vector<const Member*> takers_;
  Instant now_;
  Burdens burdens_;
  size_t least_machines_ = 0;
};

double reported_load(const ReplicaSet& set) {
  double load = 0;
  for (const Holder& holder : set.holders) {
    if (const pb::RegionReport* report = set.report_by(*holder.member)) load += report->load();
  }
  return load;
}

}  // namespace

ReplicaPlanner::ReplicaPlanner(MapKey map, std::span<const uint32_t> region_segments, Instant now)
    : last_planned_(now - 1h) {
  for (const uint32_t segments : region_segments) {
    regions_.add({.map = map,
                  .region = RegionId{regions_.size()},
                  .segments = static_cast<double>(segments),
                  .last_needed_all = now});
  }
}

void ReplicaPlanner::plan(Members nodes, SnapshotId due, std::span<const double> coming_loads, Instant now) {
  for (const Member* member : nodes) {
    if (member->newcomer || !has_planned_) adopt_holdings(*member, now);
  }
  has_planned_ = true;
  const double blend = 1 - std::exp(-to_seconds(now - std::exchange(last_planned_, now)) / to_seconds(kLoadSmoothing));
  for (ReplicaSet& set : regions_) {
    set.observe(due, now);
    const double coming = coming_loads.empty() ? 0 : coming_loads[set.region.value];
    set.load += blend * (reported_load(set) + coming - set.load);
  }

  Round round{regions_, nodes, now};
  round.grow();
  if (now >= next_tidy_) {
    round.shrink();
    round.rebalance();
    next_tidy_ = now + kTidyPeriod;
  }
  for (ReplicaSet& set : regions_) set.retire_outgoing(round.least_replicas(), now);
}

void ReplicaPlanner::adopt_holdings(const Member& newcomer, Instant now) {
  for (const pb::RegionReport& report : newcomer.report.regions()) {
    const RegionId region{report.region()};
    if (!regions_.ids().contains(region) || regions_[region].map.value != report.map()) continue;
    regions_[region].holders.push_back({.member = &newcomer, .since = now});
  }
}

}  // namespace kestrel::cluster
