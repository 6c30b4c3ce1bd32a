#include "cluster/control/copies/making_room.h"

#include <algorithm>

namespace kestrel::cluster {
namespace {

// A region that a node gives up, and the teammate that takes it, if one must.
struct Eviction {
  ReplicaSet* set;
  const Member* heir;
};

// Whether one region may push a copy of another off a member. It must be in far greater need, so that two never
// take turns.
bool outranks(const Ledger& ledger, const ReplicaSet& wanted, const ReplicaSet& other) {
  double fair_load = 0;
  for (const Member* one : ledger.team())
    fair_load += ledger.stock(one).busy / static_cast<double>(ledger.team().size());
  const auto share_of_each = [&](const ReplicaSet& set, size_t copies) {
    return ledger.load_in(set) / (fair_load * static_cast<double>(copies));
  };
  const size_t copies = ledger.team_copies(wanted);
  if (copies == 0) return true;
  const double left_to_others = share_of_each(other, std::max<size_t>(1, ledger.team_copies(other) - 1));
  if (share_of_each(wanted, copies) > kCopyOverloaded) return left_to_others <= kCopyOverloaded;
  return left_to_others < kCopyAtEase &&
         ledger.load_in(wanted) / wanted.segments > 2 * ledger.load_in(other) / other.segments;
}

std::optional<std::vector<Eviction>> plan_evictions(const Ledger& ledger, const Member* member,
                                                    const ReplicaSet& wanted) {
  const bool needs_zone = ledger.team_copies(wanted) == 0 && ledger.adds_zone(member, wanted);
  const auto is_needless = [&](const ReplicaSet* set) {
    if (ledger.team_copies(*set) < 2) return false;
    return !wanted.has_keeper() ||
           (needs_zone ? stays_spread(member, *set, ledger.zones()) : ledger.is_surplus(member, *set));
  };
  std::vector<ReplicaSet*> order = least_needed_first(ledger, member);
  std::erase_if(order, [&](auto* set) { return !outranks(ledger, wanted, *set); });
  std::ranges::stable_partition(order, is_needless);

  std::vector<Eviction> evictions;
  std::map<const Member*, double> promised;
  double excess = ledger.stock(member).kept + wanted.segments - ledger.limit_for(member, wanted);
  for (ReplicaSet* set : order) {
    if (excess <= 0) break;
    const Member* heir = nullptr;
    if (!is_needless(set)) {
      const auto room = [&](const Member* mate) {
        return ledger.may_take(mate, *set) ? ledger.limit_for(mate, wanted) - ledger.stock(mate).held - promised[mate]
                                           : -1;
      };
      heir = *std::ranges::max_element(ledger.team(), {}, room);
      if (room(heir) < set->segments) continue;
      promised[heir] += set->segments;
    }
    evictions.push_back({set, heir});
    excess -= set->segments;
  }
  return excess <= 0 ? std::optional{evictions} : std::nullopt;
}

}  // namespace

std::vector<ReplicaSet*> least_needed_first(const Ledger& ledger, const Member* member) {
  const double total = ledger.team_busy();
  std::vector<ReplicaSet*> order = ledger.stock(member).sets;
  std::erase_if(order, [&](const ReplicaSet* set) { return !ledger.keeps(member, *set); });
  std::ranges::stable_sort(order, {}, [&](ReplicaSet* set) {
    const double load = ledger.load_with(member, *set);
    if (ledger.team_copies(*set) < 2 || !ledger.is_roomy(member)) return std::pair{true, load / set->segments};
    const double peak = std::max(load, set->find(member)->peak_share * total);
    return std::pair{false, peak / static_cast<double>(ledger.team_copies(*set) - 1)};
  });
  return order;
}

bool give_or_make_room(Ledger& ledger, const Member* member, ReplicaSet& wanted) {
  if (!ledger.may_take(member, wanted)) return false;
  if (ledger.stock(member).held + wanted.segments <= ledger.limit_for(member, wanted))
    return ledger.give(wanted, member), true;
  const std::optional<std::vector<Eviction>> evictions = plan_evictions(ledger, member, wanted);
  if (!evictions) return false;
  for (const auto& [set, heir] : *evictions) {
    if (heir != nullptr) ledger.give(*set, heir);
    ledger.release(*set, member);
  }
  ledger.reserve_room(wanted, member);
  return true;
}

}  // namespace kestrel::cluster
