#include "cluster/control/copies/further_copies.h"

#include <algorithm>

namespace kestrel::cluster {
namespace {

constexpr Duration kPlanEvery = 1s;
// What a second hop costs both nodes together. See journal/second-hop.md.
constexpr double kHopSeconds = 40e-6;
// A region has cooled once it has less than this much of the share that it had when its copy last paid. An overload or
// a quiet night changes no shares.
constexpr double kCooledTo = 0.5;
// In threads. Shares of less are noise.
constexpr double kLeastTeamLoad = 0.5;

// Keeping a copy for 50 times as long as it took to load costs about as much as loading it again.
Duration kept_after_cooling(const Holder& holder) {
  return holder.given_at ? std::clamp<Duration>(50 * holder.took_to_load(), 1min, kUnpaidFor) : kUnpaidFor;
}

}  // namespace

void FurtherCopies::step(Ledger& ledger) {
  const bool is_revised = watch_demand(ledger);
  keep_promises(ledger);
  if (watch_.demand().loads.empty() || (!is_revised && ledger.now() - planned_at_ < kPlanEvery)) return;
  // Further moves would fill the room that is being made.
  const auto makes_room = [&](const Member* one) { return ledger.stock(one).held > ledger.stock(one).kept; };
  if (!promised_.empty() || std::ranges::any_of(ledger.team(), makes_room)) return;
  planned_at_ = ledger.now();
  drop_unpaid(ledger);
  TeamDraft draft{ledger, watch_.demand()};
  draft.improve();
  carry_out(ledger, draft);
}

bool FurtherCopies::watch_demand(const Ledger& ledger) {
  const auto members = static_cast<double>(ledger.team().size());
  DemandWatch::Sample sample{.loads = std::vector<double>(ledger.regions().size())};
  double threads = 0;
  for (const Member* member : ledger.team()) {
    threads += member->threads();
    sample.hops += kHopSeconds * member->report.hops_per_second();
    for (const ReplicaSet* set : ledger.stock(member).sets) {
      const double load = set->load_on(*member);
      sample.loads[set->region.value] += load;
      sample.missing += load * (1 - static_cast<double>(ledger.team_copies(*set)) / members);
    }
  }
  return watch_.observe(sample, threads / members, ledger.now());
}

void FurtherCopies::keep_promises(Ledger& ledger) {
  std::erase_if(promised_, [&](const auto& promise) {
    const auto& [member, region] = promise;
    ReplicaSet& set = ledger.region(region);
    if (std::ranges::count(ledger.team(), member) == 0 || !ledger.may_take(member, set)) return true;
    if (!ledger.has_fair_room(member, set)) return ledger.stock(member).kept + set.segments > ledger.fair_limit(member);
    ledger.give(set, member);
    return true;
  });
}

// Of copies that stand in for each other, none pays by itself. So each is judged without those that have been found not
// to pay. The same ones are judged first next time, or their patience would never end.
void FurtherCopies::drop_unpaid(Ledger& ledger) const {
  const Demand& demand = watch_.demand();
  const double total = demand.total();
  TeamDraft draft{ledger, demand};
  for (ReplicaSet* set : ledger.largest_first()) {
    const size_t region = set->region.value;
    std::vector<size_t> places = draft.holdings()[region];
    std::ranges::stable_sort(places, std::greater{}, [&](size_t one) {
      return std::pair{set->find(ledger.team()[one])->unpaid_since.has_value(), draft.kept(one)};
    });
    for (const size_t place : places) {
      const Member* member = ledger.team()[place];
      Holder& holder = *set->find(member);
      const double share = total > kLeastTeamLoad ? demand.loads[region] / total : holder.paid_share;
      // A member's last region would only be given back to it.
      if (draft.holdings()[region].size() < 2 || draft.kept(place) <= set->segments || draft.pays(place, region) ||
          !ledger.is_surplus(member, *set)) {
        holder.unpaid_since.reset();
        holder.paid_share = share;
        continue;
      }
      draft.remove(place, region);
      holder.unpaid_since = holder.unpaid_since.value_or(ledger.now());
      const Duration patience = share < kCooledTo * holder.paid_share ? kept_after_cooling(holder) : kUnpaidFor;
      if (ledger.now() - *holder.unpaid_since >= patience) ledger.release(*set, member);
    }
  }
}

// Heirs get their regions before those are released, so no region is ever short of copies.
void FurtherCopies::carry_out(Ledger& ledger, const TeamDraft& draft) {
  for (const auto& [place, region] : draft.added()) {
    if (std::ranges::binary_search(draft.holdings()[region], place))
      promised_.emplace_back(ledger.team()[place], RegionId{region});
  }
  if (promised_.empty()) return;
  std::erase_if(promised_, [&](const auto& promise) {
    ReplicaSet& set = ledger.region(promise.second);
    if (!ledger.has_fair_room(promise.first, set)) return false;
    ledger.give(set, promise.first);
    return true;
  });
  for (size_t place = 0; place < ledger.team().size(); ++place) {
    const Member* member = ledger.team()[place];
    for (ReplicaSet* set : ledger.stock(member).sets) {
      if (ledger.keeps(member, *set) && !std::ranges::binary_search(draft.holdings()[set->region.value], place) &&
          ledger.team_copies(*set) > 1 && ledger.is_surplus(member, *set))
        ledger.release(*set, member);
    }
  }
}

}  // namespace kestrel::cluster
