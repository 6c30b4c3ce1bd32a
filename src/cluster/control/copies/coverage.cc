#include "cluster/control/copies/coverage.h"

#include <algorithm>

#include "cluster/control/copies/making_room.h"

namespace kestrel::cluster {
namespace {

void add_spare_copy(Ledger& ledger, ReplicaSet& set, size_t copies) {
  const auto in_further = [&](const Domains& domains) -> const Member* {
    const std::set<std::string_view> used = set.spread_over(domains);
    if (used.size() >= std::min(copies, domains.enough)) return nullptr;
    Team elsewhere = ledger.takers();
    std::erase_if(elsewhere, [&](const Member* member) { return used.contains(domains.of(member)); });
    return ledger.emptiest(elsewhere, set);
  };
  const Member* taker = in_further(ledger.zones());
  // The third zone is only partly there, as while it comes or goes. But a node that drains cannot wait for a lull.
  if (taker == nullptr && !ledger.is_lull() && set.spread_over(ledger.zones()).size() > 1 &&
      std::ranges::none_of(set.holders, &Holder::drains))
    return;
  if (taker == nullptr) taker = in_further(ledger.machines());
  // Better two replicas on one machine than one too few.
  if (taker == nullptr && set.counted() < copies) taker = ledger.emptiest(ledger.takers(), set);
  if (taker != nullptr) ledger.give(set, taker).fills_gap = true;
}

}  // namespace

void cover(Ledger& ledger) {
  for (ReplicaSet* set : ledger.largest_first()) {
    if (ledger.team_copies(*set) > 0) continue;
    if (const Member* taker = ledger.emptiest(ledger.team(), *set)) {
      ledger.give(*set, taker).fills_gap = true;
    } else if (ledger.team().size() > 1) {
      std::ignore =
          std::ranges::any_of(ledger.team(), [&](const Member* one) { return give_or_make_room(ledger, one, *set); });
    }
  }
}

void add_spare_copies(Ledger& ledger) {
  for (size_t copies = 1; copies <= ledger.least_replicas(); ++copies) {
    for (ReplicaSet* set : ledger.largest_first()) add_spare_copy(ledger, *set, copies);
  }
}

void cancel_needless_loads(Ledger& ledger) {
  for (const Member* member : ledger.team()) {
    for (ReplicaSet* set : ledger.stock(member).sets) {
      if (!ledger.keeps(member, *set) || ledger.team_copies(*set) < 2) continue;
      const Holder& holder = *set->find(member);
      if (holder.fills_gap && !holder.loaded_at && ledger.is_surplus(member, *set)) ledger.release(*set, member);
    }
  }
}

size_t replicas_due(const Ledger& ledger, const ReplicaSet& set) {
  size_t count = 0;
  for (auto taker = ledger.takers().begin(); taker != ledger.takers().end() && count < ledger.least_replicas();
       ++taker) {
    const auto holder = std::ranges::find(set.holders, *taker, &Holder::member);
    const bool keeps = holder != set.holders.end() && !holder->outgoing;
    count += keeps || ledger.stock(*taker).kept + set.segments <= most_segments(**taker);
  }
  return std::max<size_t>(1, count);
}

}  // namespace kestrel::cluster
