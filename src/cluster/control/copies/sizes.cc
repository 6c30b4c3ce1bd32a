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

int neighbours_on(const Ledger& ledger, const Member* member, const ReplicaSet& set) {
  const auto keeps = [&](RegionId id) {
    return ledger.regions().ids().contains(id) && ledger.keeps(member, ledger.regions()[id]);
  };
  return (set.region.value > 0 && keeps(RegionId{set.region.value - 1})) + keeps(RegionId{set.region.value + 1});
}

// From the fullest member, if that leaves the two more even. It takes the region that leaves their runs longest.
bool take_over_one(Ledger& ledger, const Member* taker) {
  const Member* fullest =
      *std::ranges::max_element(ledger.team(), {}, [&](const Member* one) { return ledger.stock(one).kept; });
  std::vector<ReplicaSet*> sets = ledger.stock(fullest).sets;
  std::erase_if(sets, [&](const ReplicaSet* set) {
    return !ledger.keeps(fullest, *set) || ledger.team_copies(*set) > 1 || !ledger.has_fair_room(taker, *set) ||
           ledger.stock(taker).kept + set->segments >= ledger.stock(fullest).kept;
  });
  if (sets.empty()) return false;
  ReplicaSet& set = *std::ranges::max(sets, {}, [&](const ReplicaSet* one) {
    return neighbours_on(ledger, taker, *one) - neighbours_on(ledger, fullest, *one);
  });
  ledger.give(set, taker).fills_gap = !set.find(fullest)->loaded_at;
  if (ledger.is_surplus(fullest, set)) ledger.release(set, fullest);
  return true;
}

// Each region's member, if all have runs of ids by their room. Empty if those would not fit.
std::vector<const Member*> runs_of(const Ledger& ledger) {
  double rooms = 0, segments = 0;
  for (const Member* member : ledger.team()) rooms += ledger.fair_limit(member);
  for (const ReplicaSet& set : ledger.regions()) segments += set.segments;
  std::vector<const Member*> homes;
  Team team = ledger.team();
  std::ranges::sort(team, {}, [](const Member* one) -> const std::string& { return one->node.name(); });
  auto member = team.begin();
  double dealt = 0, own = 0, end = segments * ledger.fair_limit(*member) / rooms;
  for (const ReplicaSet& set : ledger.regions()) {
    if (own > 0 && dealt + set.segments / 2 > end && member + 1 != team.end()) {
      end += segments * ledger.fair_limit(*++member) / rooms;
      own = 0;
    }
    dealt += set.segments;
    own += set.segments;
    if (own > ledger.fair_limit(*member)) return {};
    homes.push_back(*member);
  }
  return member + 1 == team.end() ? homes : std::vector<const Member*>{};
}

void take_second_copy(Ledger& ledger, const Member* taker) {
  const auto largest = std::ranges::find_if(ledger.largest_first(), [&](const ReplicaSet* set) {
    return ledger.team_copies(*set) == 1 && ledger.has_fair_room(taker, *set);
  });
  if (largest != ledger.largest_first().end()) ledger.give(**largest, taker);
}

}  // namespace

bool deal_runs(Ledger& ledger) {
  const auto has_loaded = [&](const Member* one) { return ledger.stock(one).has_loaded; };
  if (ledger.team().size() < 2 || std::ranges::any_of(ledger.team(), has_loaded)) return false;
  const std::vector<const Member*> homes = runs_of(ledger);
  for (size_t id = 0; id < homes.size(); ++id) {
    ReplicaSet& set = ledger.region(RegionId{id});
    Team others = ledger.team();
    std::erase_if(others, [&](const Member* one) { return one == homes[id] || !ledger.keeps(one, set); });
    const auto may_leave = [&](const Member* one) { return ledger.may_replace(one, homes[id], set); };
    if (ledger.has_fair_room(homes[id], set) && std::ranges::all_of(others, may_leave))
      ledger.give(set, homes[id]).fills_gap = true;
    for (const Member* other : others) {
      if (ledger.keeps(homes[id], set) && ledger.is_surplus(other, set)) ledger.release(set, other);
    }
  }
  return !homes.empty();
}

void even_out_sizes(Ledger& ledger) {
  // Members that stand in for a node which has come back are about to have room. And while one is awaited, a
  // region that seems to have one copy in its team may have two.
  const bool waits = ledger.has_restart();
  for (const Member* member : ledger.team()) {
    const auto is_crowded = [&] { return !waits && ledger.stock(member).kept > ledger.fair_limit(member); };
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
