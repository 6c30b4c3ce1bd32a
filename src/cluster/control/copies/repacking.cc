#include "cluster/control/copies/repacking.h"

#include <algorithm>
#include <ranges>

namespace kestrel::cluster {
namespace {

// The other rules move less, and usually take one drop of a copy.
constexpr Duration kLeftToOtherRules = 8s;

using Homes = std::vector<const Member*>;

// The `staying` largest regions stay with a node that keeps them. The rest go, largest first, where most room is left.
Homes pack(const Ledger& ledger, size_t staying) {
  const std::vector<ReplicaSet*>& sets = ledger.largest_first();
  Homes homes(sets.size());
  std::map<const Member*, double> room;
  for (const Member* taker : ledger.takers()) room[taker] = most_segments(*taker);
  const auto place = [&](size_t i, const Team& among) {
    const auto best = std::ranges::max_element(
        among, {}, [&](const Member* one) { return std::pair{room[one], ledger.keeps(one, *sets[i])}; });
    if (best == among.end() || room[*best] < sets[i]->segments) return false;
    homes[i] = *best;
    room[*best] -= sets[i]->segments;
    return true;
  };
  for (size_t i = 0; i < staying; ++i) {
    Team keepers = ledger.takers();
    std::erase_if(keepers, [&](const Member* one) { return !ledger.keeps(one, *sets[i]); });
    place(i, keepers);
  }
  for (size_t i = 0; i < sets.size(); ++i) {
    if (homes[i] == nullptr && !place(i, ledger.takers())) return {};
  }
  return homes;
}

Homes find_homes(const Ledger& ledger) {
  const size_t regions = ledger.largest_first().size();
  for (size_t moving = 0;; moving = std::min(regions, moving + 1 + moving / 2)) {
    Homes homes = pack(ledger, regions - moving);
    if (!homes.empty() || moving == regions) return homes;
  }
}

// Brings the regions to their homes, as far as it can in one step.
class Mover {
 public:
  Mover(Ledger& ledger, const Homes& homes) : ledger_(ledger) {
    for (size_t i = 0; i < homes.size(); ++i) homes_[ledger.largest_first()[i]] = homes[i];
  }

  void step() {
    for (ReplicaSet* set : ledger_.largest_first()) bring_home(*set);
    for (const Member* member : awaited_ | std::views::values) {
      for (ReplicaSet* set : in_the_way(member)) {
        if (is_served_without(member, *set)) set->find(member)->retire(ledger_.now());
      }
    }
    if (is_at_a_standstill()) break_standstill();
  }

 private:
  void bring_home(ReplicaSet& set) {
    const Member* home = homes_.at(&set);
    if (Holder* holder = set.find(home)) {
      if (!holder->drop_at) holder->outgoing = false;
    } else if (ledger_.stock(home).held + set.segments > most_segments(*home)) {
      awaited_[home->index] = home;
    } else if (ledger_.may_take(home, set)) {
      ledger_.give(set, home);
    }
  }

  std::vector<ReplicaSet*> in_the_way(const Member* member) const {
    std::vector<ReplicaSet*> sets = ledger_.stock(member).sets;
    std::erase_if(sets, [&](ReplicaSet* set) { return homes_.at(set) == member || set->find(member)->drop_at; });
    return sets;
  }

  static bool is_served_without(const Member* member, const ReplicaSet& set) {
    return std::ranges::any_of(
        set.holders, [&](const Holder& other) { return other.member != member && other.serving && !other.drop_at; });
  }

  bool is_at_a_standstill() const {
    return std::ranges::none_of(ledger_.largest_first(), [](const ReplicaSet* set) {
      return std::ranges::any_of(set->holders, [](const Holder& one) { return one.drop_at || !one.loaded_at; });
    });
  }

  // Regions have to swap nodes, and neither node has room for both. One is then without a replica for a moment, which
  // is worth it only to mend an outage, and not for a drain.
  void break_standstill() {
    if (std::ranges::none_of(ledger_.largest_first(), [](auto* set) { return set->holders.empty(); })) return;
    for (const Member* member : awaited_ | std::views::values) {
      const std::vector<ReplicaSet*> sets = in_the_way(member);
      if (sets.empty()) continue;
      (*std::ranges::min_element(sets, {}, &ReplicaSet::segments))->find(member)->retire(ledger_.now());
      return;
    }
  }

  Ledger& ledger_;
  std::map<const ReplicaSet*, const Member*> homes_;
  // The nodes that have yet to make room.
  std::map<NodeIndex, const Member*> awaited_;
};

}  // namespace

bool Repacking::step(Ledger& ledger) {
  if (std::ranges::all_of(ledger.largest_first(), &ReplicaSet::has_keeper)) {
    *this = {};
    return false;
  }
  lacking_since_ = lacking_since_.value_or(ledger.now());
  if (ledger.now() - *lacking_since_ < kLeftToOtherRules) return false;
  Rooms rooms;
  for (const Member* taker : ledger.takers()) rooms.emplace_back(taker, most_segments(*taker));
  if (rooms != rooms_) {
    rooms_ = std::move(rooms);
    homes_ = find_homes(ledger);
  }
  if (homes_.empty()) return false;
  Mover{ledger, homes_}.step();
  return true;
}

}  // namespace kestrel::cluster
