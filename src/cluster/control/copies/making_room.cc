#include "cluster/control/copies/making_room.h"

#include <algorithm>

namespace kestrel::cluster {
namespace {

// A region that a node gives up, and the teammate that takes it, if one must.
struct Eviction {
  ReplicaSet* set;
  const Member* heir;
};

std::optional<std::vector<Eviction>> plan_evictions(const Ledger& ledger, const Member* member,
                                                    const ReplicaSet& wanted) {
  const bool needs_zone = ledger.adds_zone(member, wanted);
  const auto is_needless = [&](const ReplicaSet* set) {
    if (ledger.team_copies(*set) < 2) return false;
    return !wanted.has_keeper() ||
           (needs_zone ? stays_spread(member, *set, ledger.zones()) : ledger.is_surplus(member, *set));
  };
  std::vector<ReplicaSet*> order = least_needed_first(ledger, member);
  std::ranges::stable_partition(order, is_needless);

  std::vector<Eviction> evictions;
  std::map<const Member*, double> promised;
  double excess = ledger.stock(member).kept + wanted.segments - most_segments(*member);
  for (ReplicaSet* set : order) {
    if (excess <= 0) break;
    const Member* heir = nullptr;
    if (!is_needless(set)) {
      const auto room = [&](const Member* mate) {
        return ledger.may_take(mate, *set) ? most_segments(*mate) - ledger.stock(mate).held - promised[mate] : -1;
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
  std::vector<ReplicaSet*> order = ledger.stock(member).sets;
  std::erase_if(order, [&](const ReplicaSet* set) { return !ledger.keeps(member, *set); });
  std::ranges::stable_sort(order, {}, [&](ReplicaSet* set) {
    const auto copies = static_cast<double>(ledger.team_copies(*set));
    return set->find(member)->unpaid_since ? std::pair{false, -copies}
                                           : std::pair{true, set->usual_load_on(*member) / set->segments};
  });
  return order;
}

bool give_or_make_room(Ledger& ledger, const Member* member, ReplicaSet& wanted) {
  if (!ledger.may_take(member, wanted)) return false;
  if (ledger.stock(member).held + wanted.segments <= most_segments(*member)) return ledger.give(wanted, member), true;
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
