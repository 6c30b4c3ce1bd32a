#include "cluster/control/copies/ledger.h"

#include <algorithm>

namespace kestrel::cluster {

bool stays_spread(const Member* without, const ReplicaSet& set, const Domains& domains) {
  return set.spread_over(domains, without).size() == set.spread_over(domains).size();
}

Ledger::Ledger(IdVector<RegionId, ReplicaSet>& regions, Members nodes, Instant now)
    : regions_(regions), now_(now), stock_(nodes.empty() ? 0 : nodes.back()->index + 1), team_copies_(regions.size()) {
  for (const Member* member : nodes) {
    stock_[member->index].holds.resize(regions.size(), Hold::kNone);
    if (!member->node.draining()) takers_.push_back(member);
  }
  for (Domains* domains : {&zones_, &machines_}) {
    std::set<std::string_view> names;
    for (const Member* taker : takers_) names.insert(domains->of(taker));
    domains->enough = std::min(kLeastReplicas, names.size());
  }
  for (ReplicaSet& set : regions) largest_first_.push_back(&set);
  std::ranges::stable_sort(largest_first_, std::greater{}, &ReplicaSet::segments);
  for (ReplicaSet* set : largest_first_) {
    map_segments_ += set->segments;
    for (const Holder& holder : set->holders) tally(*set, holder);
  }
  has_new_taker_ = std::ranges::any_of(takers_, [&](const Member* taker) { return !stock(taker).has_loaded; });
  // Two zones that carry the calls of three need their cores and memory for those. Third copies wait for a lull.
  is_lull_ = !(mean_load(takers_) > kLull);
  least_replicas_ = std::min(zones_.enough == 2 && !is_lull_ ? 2 : kLeastReplicas, takers_.size());
}

void Ledger::turn_to(const Team& team) {
  team_.clear();
  std::ranges::copy_if(team, std::back_inserter(team_), [&](const Member* member) {
    return member->index < stock_.size() && !stock_[member->index].holds.empty();
  });
  team_copies_.assign(largest_first_.size(), 0);
  for (const Member* member : team_) {
    for (const ReplicaSet* set : stock(member).sets) team_copies_[set->region] += keeps(member, *set);
  }
  set_limits();
}

// Members keep room for labels, unless they need it for their share of the map and for copies of busy regions.
void Ledger::set_limits() {
  double rooms = 0;
  for (const Member* member : team_) rooms += std::min(map_segments_, most_segments(*member));
  const double largest = largest_first_.empty() ? 0 : largest_first_.front()->segments;
  for (const Member* member : team_) {
    const double share = map_segments_ * std::min(map_segments_, most_segments(*member)) / std::max(1.0, rooms);
    stock_[member->index].limit = std::clamp(share + 2 * largest, roomy_segments(*member), most_segments(*member));
  }
}

void Ledger::tally(ReplicaSet& set, const Holder& holder) {
  Stock& own = stock_[holder.member->index];
  own.sets.push_back(&set);
  own.holds[set.region] = holder.counts() ? Hold::kCounts : Hold::kStuckOrOutgoing;
  own.held += set.segments;
  own.busy += holder.usual_load.threads();
  own.kept += holder.outgoing ? 0 : set.segments;
  own.has_loaded |= holder.has_stored();
  own.is_returning |= holder.counts() && holder.missed_since && !holder.loaded_at;
  own.loads_slowly |= holder.took_to_load() > timers::kSnapshotPeriod;
  own.is_loading |= !holder.outgoing && !holder.serving;
  own.is_stuck |= !holder.outgoing && holder.stuck;
}

double Ledger::mean_load(const Team& team) const {
  double sum = 0;
  for (const Member* member : team) sum += load(member);
  return sum / static_cast<double>(team.size());
}

// A node that is new has most likely come in the other's place. One that is drained by order leaves three replicas.
bool Ledger::awaits_holder(const ReplicaSet& set) const {
  const auto is_awaited = [&](const auto& absence) { return now_ < absence.second.awaited_until; };
  if (has_new_taker_ || std::ranges::none_of(set.absences, is_awaited)) return false;
  const auto is_drained = [](const Holder& one) { return one.drains && !one.member->report.stopping(); };
  if (std::ranges::any_of(set.holders, is_drained)) return false;
  const auto is_spread = [&](const Domains& domains) {
    return set.spread_over(domains).size() >= std::min(kLeastWhileAwaiting, domains.enough);
  };
  const size_t loaded = std::ranges::count_if(set.holders, [](auto& one) { return one.counts() && one.loaded_at; });
  return loaded >= kLeastWhileAwaiting && is_spread(zones_) && is_spread(machines_);
}

bool Ledger::has_restart() const {
  return std::ranges::any_of(stock_, &Stock::is_returning) ||
         std::ranges::any_of(regions_, [&](const ReplicaSet& set) { return awaits_holder(set); });
}

bool Ledger::may_take(const Member* member, const ReplicaSet& set) const {
  const Stock& own = stock(member);
  return own.holds[set.region] == Hold::kNone && !own.is_returning && set.report_by(*member) == nullptr;
}

bool Ledger::has_room(const Member* member, const ReplicaSet& set) const {
  return may_take(member, set) && stock(member).held + set.segments <= most_segments(*member);
}

bool Ledger::has_fair_room(const Member* member, const ReplicaSet& set) const {
  return may_take(member, set) && stock(member).held + set.segments <= fair_limit(member);
}

bool Ledger::adds_zone(const Member* member, const ReplicaSet& set) const {
  if (zones_.enough < 2) return false;
  const std::set<std::string_view> used = set.spread_over(zones_);
  return used.size() < zones_.enough && !used.contains(zones_.of(member));
}

bool Ledger::is_surplus(const Member* member, const ReplicaSet& set) const {
  return set.counted() > least_replicas() && stays_spread(member, set, zones_) && stays_spread(member, set, machines_);
}

bool Ledger::may_replace(const Member* member, const Member* heir, const ReplicaSet& set) const {
  return std::ranges::all_of(std::array{&zones_, &machines_}, [&](const Domains* domains) {
    return stays_spread(member, set, *domains) || !set.spread_over(*domains, member).contains(domains->of(heir));
  });
}

const Member* Ledger::emptiest(const Team& candidates, const ReplicaSet& set) const {
  const auto price = [&](const Member* member) {
    return std::tuple{!has_room(member, set), stock(member).is_stuck, !adds_zone(member, set),
                      (stock(member).held + set.segments) / fair_segments(*member)};
  };
  const auto best = std::ranges::min_element(candidates, {}, price);
  return best != candidates.end() && has_room(*best, set) ? *best : nullptr;
}

Holder& Ledger::give(ReplicaSet& set, const Member* taker) {
  tally(set, set.holders.emplace_back(Holder{.member = taker, .given_at = now_, .last_served = now_}));
  ++team_copies_[set.region];
  return set.holders.back();
}

void Ledger::reserve_room(const ReplicaSet& set, const Member* member) {
  stock_[member->index].held += set.segments;
  stock_[member->index].kept += set.segments;
}

void Ledger::release(ReplicaSet& set, const Member* member) {
  Holder& holder = *set.find(member);
  holder.outgoing = true;
  if (!holder.loaded_at) holder.drop_at = now_;
  stock_[member->index].holds[set.region] = Hold::kStuckOrOutgoing;
  stock_[member->index].kept -= set.segments;
  --team_copies_[set.region];
}

}  // namespace kestrel::cluster
