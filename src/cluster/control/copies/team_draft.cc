#include "cluster/control/copies/team_draft.h"

#include <algorithm>

namespace kestrel::cluster {
namespace {

// A copy is made if it repays its staging so many times, and is kept while it repays so much of it.
constexpr double kRepaysToMake = 2;
constexpr double kRepaysToKeep = 0.5;
// A member that loads slowly gives up regions only for one that would be busier than this.
constexpr double kNearlyFull = 0.8;
// Of the changes that promise most, so many are costed in full.
constexpr int kMostTried = 24;

std::vector<double> threads_of(const Team& team) {
  std::vector<double> threads;
  for (const Member* member : team) threads.push_back(member->threads());
  return threads;
}

}  // namespace

TeamDraft::TeamDraft(const Ledger& ledger, const Demand& demand)
    : ledger_(ledger),
      doubt_(demand.doubt),
      cost_(demand, threads_of(ledger.team())),
      plan_{.holdings = TeamHoldings(demand.loads.size())} {
  for (const Member* member : ledger.team()) {
    for (const ReplicaSet* one : ledger.stock(member).sets) {
      if (ledger.keeps(member, *one)) plan_.holdings[one->region.value].push_back(plan_.kept.size());
    }
    plan_.kept.push_back(ledger.stock(member).kept);
    plan_.held.push_back(ledger.stock(member).held);
  }
}

void TeamDraft::improve() {
  const TeamHoldings before = plan_.holdings;
  for (size_t change = 0; change < 4 * plan_.kept.size() && improve_once();) ++change;
  // A later copy may have done an earlier one's job.
  for (const auto& [member, region] : plan_.added) {
    const auto was_held = [&](size_t one) { return plan_.holds(one, region); };
    if (std::ranges::all_of(before[region], was_held) && !pays(member, region)) remove(member, region);
  }
}

bool TeamDraft::pays(size_t member, size_t region) const {
  TeamHoldings without = plan_.holdings;
  std::erase(without[region], member);
  return cost_.hops_saved(region) + crowding(without) - crowding(plan_.holdings) > kRepaysToKeep * staging(region);
}

void TeamDraft::remove(size_t member, size_t region) { take(plan_, member, region); }

bool TeamDraft::improve_once() {
  const std::vector<double> busyness = cost_.busyness(plan_.holdings);
  std::optional<Plan> best;
  double best_gain = 0;
  int tried = 0;
  for (const auto& [member, region, promise] : wishes(busyness)) {
    const Member* node = ledger_.team()[member];
    Plan plan = plan_;
    const double segments = set(region).segments;
    const bool evicts = plan.kept[member] + segments > limit(member);
    if (evicts && !make_room(plan, member, segments)) continue;
    add(plan, member, region);
    const std::vector<double> after = cost_.busyness(plan.holdings);
    const auto relief = [&](double bearable) {
      return cost_.crowding(busyness, bearable) - cost_.crowding(after, bearable);
    };
    const double price = doubt_ * kRepaysToMake * (plan.loaded - plan_.loaded);
    // Hops alone are worth no room that labels or other regions would have had.
    const bool is_free = !evicts && plan.kept[member] <= roomy_segments(*node);
    const double needed = relief(evicts && ledger_.stock(node).loads_slowly ? kNearlyFull : cost_.easy());
    const double gain = relief(cost_.easy()) + plan.hops_saved - plan_.hops_saved - price;
    if (gain > best_gain && (is_free || needed > price)) {
      best_gain = gain;
      best = std::move(plan);
    }
    if (++tried == kMostTried) break;
  }
  if (best) plan_ = std::move(*best);
  return best.has_value();
}

// What each further copy would gain if only its member and the region's busiest holder were levelled. The best is
// first.
std::vector<TeamDraft::Wish> TeamDraft::wishes(std::span<const double> busyness) const {
  std::vector<Wish> wishes;
  for (size_t region = 0; region < plan_.holdings.size(); ++region) {
    const std::vector<size_t>& holders = plan_.holdings[region];
    if (holders.empty() || cost_.load(region) <= 0) continue;
    const size_t busiest = std::ranges::max(holders, {}, [&](size_t one) { return busyness[one]; });
    const bool repays_by_hops = cost_.hops_saved(region) > kRepaysToMake * staging(region);
    if (busyness[busiest] <= cost_.easy() && !repays_by_hops) continue;
    for (size_t member = 0; member < busyness.size(); ++member) {
      const double gap = std::max(0.0, busyness[busiest] - busyness[member]);
      const bool is_free =
          plan_.kept[member] + set(region).segments <= std::min(limit(member), roomy_segments(*ledger_.team()[member]));
      if ((gap < 0.01 && !(repays_by_hops && is_free)) || !may_take(plan_, member, region)) continue;
      const double moved = std::min(gap / 2, cost_.load(region) / ledger_.team()[member]->threads());
      wishes.push_back({member, region, moved * (gap - moved) + 1e-3 * cost_.hops_saved(region)});
    }
  }
  std::ranges::stable_sort(wishes, std::greater{}, &Wish::promise);
  return wishes;
}

// Regions are loaded in turn, so a member that is still loading would be slow to help.
bool TeamDraft::may_take(const Plan& plan, size_t member, size_t region) const {
  const Member* node = ledger_.team()[member];
  return !ledger_.stock(node).is_loading && !plan.holds(member, region) && ledger_.may_take(node, set(region));
}

void TeamDraft::add(Plan& plan, size_t member, size_t region) const {
  plan.holdings[region].insert(std::ranges::upper_bound(plan.holdings[region], member), member);
  plan.kept[member] += set(region).segments;
  plan.held[member] += set(region).segments;
  plan.added.push_back({member, region});
  plan.loaded += staging(region);
  plan.hops_saved += cost_.hops_saved(region);
}

void TeamDraft::take(Plan& plan, size_t member, size_t region) const {
  std::erase(plan.holdings[region], member);
  plan.kept[member] -= set(region).segments;
  plan.hops_saved -= cost_.hops_saved(region);
}

// Copies that teammates have too go first: those that do not pay, and of those the ones with most copies, so that each
// downtown keeps some. Then the quietest regions are handed to teammates.
bool TeamDraft::make_room(Plan& plan, size_t member, double segments) const {
  const Member* node = ledger_.team()[member];
  std::vector<std::pair<std::pair<int, double>, size_t>> order;
  for (ReplicaSet* one : ledger_.stock(node).sets) {
    const size_t region = one->region.value;
    if (!plan.holds(member, region) || std::ranges::count(plan.added, region, &Copy::region) > 0) continue;
    const auto copies = static_cast<double>(plan.holdings[region].size());
    const bool is_spare = copies > 1 && ledger_.is_surplus(node, *one);
    const double density = cost_.load(region) / one->segments / copies;
    const bool is_idle = is_spare && one->find(node)->unpaid_since;
    order.push_back({is_idle ? std::pair{0, -copies} : std::pair{is_spare ? 2 : 1, density}, region});
  }
  std::ranges::sort(order);
  for (const auto& [rank, region] : order) {
    if (plan.kept[member] + segments <= limit(member)) break;
    if (rank.first == 1) {
      const std::optional<size_t> heir = heir_of(plan, member, region);
      if (!heir) continue;
      add(plan, *heir, region);
    }
    take(plan, member, region);
  }
  return plan.kept[member] + segments <= limit(member);
}

// It must have room at once, as two members that each waited for the other's would wait for ever.
std::optional<size_t> TeamDraft::heir_of(const Plan& plan, size_t member, size_t region) const {
  std::optional<size_t> heir;
  for (size_t mate = 0; mate < plan.held.size(); ++mate) {
    const double room = limit(mate) - plan.held[mate];
    if (room < set(region).segments || (heir && room <= limit(*heir) - plan.held[*heir])) continue;
    if (may_take(plan, mate, region) && ledger_.may_replace(ledger_.team()[member], ledger_.team()[mate], set(region)))
      heir = mate;
  }
  return heir;
}

}  // namespace kestrel::cluster
