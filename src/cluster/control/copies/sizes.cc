#include "cluster/control/copies/sizes.h"

#include <algorithm>

#include "cluster/control/copies/making_room.h"

namespace kestrel::cluster {
namespace {

void shed(Ledger& ledger, const Member* member, ReplicaSet& set) {
  if (ledger.team_copies(set) == 1) {
    const Member* taker = ledger.emptiest(ledger.team(), set);
    if (taker == nullptr || !ledger.has_fair_room(taker, set)) return;
    ledger.give(set, taker);
  }
  if (ledger.is_surplus(member, set)) ledger.release(set, member);
}

// From the fullest member, if that leaves the two more even.
bool take_over_one(Ledger& ledger, const Member* taker) {
  const Member* fullest =
      *std::ranges::max_element(ledger.team(), {}, [&](const Member* one) { return ledger.stock(one).kept; });
  for (ReplicaSet* set : ledger.stock(fullest).sets) {
    if (!ledger.keeps(fullest, *set) || ledger.team_copies(*set) > 1 || !ledger.has_fair_room(taker, *set) ||
        ledger.stock(taker).kept + set->segments >= ledger.stock(fullest).kept)
      continue;
    ledger.give(*set, taker).fills_gap = !set->find(fullest)->loaded_at;
    if (ledger.is_surplus(fullest, *set)) ledger.release(*set, fullest);
    return true;
  }
  return false;
}

void take_second_copy(Ledger& ledger, const Member* taker) {
  const auto largest = std::ranges::find_if(ledger.largest_first(), [&](const ReplicaSet* set) {
    return ledger.team_copies(*set) == 1 && ledger.has_fair_room(taker, *set);
  });
  if (largest != ledger.largest_first().end()) ledger.give(**largest, taker);
}

}  // namespace

void even_out_sizes(Ledger& ledger) {
  for (const Member* member : ledger.team()) {
    const auto is_crowded = [&] { return ledger.stock(member).kept > ledger.fair_limit(member); };
    for (ReplicaSet* set : is_crowded() ? least_needed_first(ledger, member) : std::vector<ReplicaSet*>{}) {
      if (is_crowded()) shed(ledger, member, *set);
    }
    if (ledger.stock(member).has_loaded) continue;
    while (take_over_one(ledger, member)) {
    }
    if (ledger.stock(member).kept == 0) take_second_copy(ledger, member);
  }
}

}  // namespace kestrel::cluster
