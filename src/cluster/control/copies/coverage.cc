#include "cluster/control/copies/coverage.h"

#include <algorithm>

#include "cluster/control/copies/making_room.h"

namespace kestrel::cluster {
namespace {

void add_spare_copy(Ledger& ledger, ReplicaSet& set, size_t copies) {
  if (ledger.awaits_holder(set)) return;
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

// Whether the member's copy has few calls, and two others in different places would go on serving.
bool is_idle_third(const Ledger& ledger, const Member* member, const ReplicaSet& set) {
  const auto stays_apart = [&](const Domains& domains) {
    return stays_spread(member, set, domains) || set.spread_over(domains, member).size() > 1;
  };
  const auto serves = [](const Holder& holder) { return holder.counts() && holder.serving; };
  return set.holders.size() > 2 && std::ranges::all_of(set.holders, serves) && ledger.team_copies(set) > 1 &&
         stays_apart(ledger.zones()) && stays_apart(ledger.machines()) &&
         set.usual_load_on(*member) < kLull * member->threads();
}

// Third copies may fill the room that second ones need after a node has gone. Only one gives way for each, so that the
// room comes free at once, and no other third copy takes a part of it.
void make_room_for_second_copy(Ledger& ledger, const ReplicaSet& set) {
  const auto excess_on = [&](const Member* one) { return ledger.stock(one).kept + set.segments - most_segments(*one); };
  Team members = ledger.team();
  std::erase_if(members, [&](const Member* one) { return !ledger.may_take(one, set); });
  std::ranges::stable_partition(members, [&](const Member* one) { return ledger.adds_zone(one, set); });
  for (const Member* member : members) {
    if (excess_on(member) <= 0) return ledger.reserve_room(set, member);
  }
  for (const Member* member : members) {
    for (ReplicaSet* other : least_needed_first(ledger, member)) {
      if (other->segments < excess_on(member) || !is_idle_third(ledger, member, *other)) continue;
      ledger.release(*other, member);
      return ledger.reserve_room(set, member);
    }
  }
}

}  // namespace

void cover(Ledger& ledger) {
  for (ReplicaSet* set : ledger.largest_first()) {
    if (ledger.team_copies(*set) > 0 || ledger.awaits_holder(*set)) continue;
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
    if (copies != 2) continue;
    for (const ReplicaSet* set : ledger.largest_first()) {
      // A holder that lags may catch up, and the room would have been made in vain.
      if (set->counted() == 1 && ledger.team_copies(*set) == 1 && std::ranges::none_of(set->holders, &Holder::stuck))
        make_room_for_second_copy(ledger, *set);
    }
  }
}

void dismiss_stand_ins(Ledger& ledger) {
  for (const Member* member : ledger.team()) {
    for (ReplicaSet* set : ledger.stock(member).sets) {
      if (!ledger.keeps(member, *set) || ledger.team_copies(*set) < 2) continue;
      const Holder& holder = *set->find(member);
      const bool is_needless = holder.is_relieved || (holder.fills_gap && !holder.loaded_at);
      if (is_needless && ledger.is_surplus(member, *set)) ledger.release(*set, member);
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
