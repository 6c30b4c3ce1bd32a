#include "cluster/control/owner_planner.h"

#include <algorithm>
#include <cmath>
#include <numeric>

namespace kestrel::cluster {
namespace {

using Ownership = OwnerPlanner::Ownership;

constexpr Duration kLoadSmoothing = 30s;
// After all owners have been slow at once, how long it is before any of them loses a region.
constexpr Duration kRecoveryTime = 15s;
// A new owner replays half a minute of probes, so moves for the sake of balance are few and far apart.
constexpr Duration kMovePeriod = 2s;
constexpr Duration kLeastTenure = 20s;
// A node that lost regions by stalling gets none back for the sake of balance until this has passed, or it restarts.
constexpr Duration kBenchedFor = 3min;
constexpr double kMoveMargin = 0.85;
// The thread-seconds a second that sealing the whole map is taken to cost. It decides until load has been measured.
constexpr double kLoadOfSize = 0.5;

double weight(const Ownership& one) { return one.load + kLoadOfSize * one.size; }

bool is_slow(const Ownership& one) { return one.owner->slow_on.contains({one.map, one.region}); }

bool is_stalled(const Ownership& one) { return is_slow(one) && one.owner->slow_on.at({one.map, one.region}); }

// The decisions of one step.
class Round {
 public:
  Round(IdVector<RegionId, Ownership>& regions, OwnerPlanner::Bench& bench, Members nodes, Instant now)
      : regions_(regions), bench_(bench), now_(now) {
    std::erase_if(bench_, [&](const auto& entry) { return now > entry.second; });
    for (const Member* member : nodes) {
      if (!member->node.draining())
        takers_[member->index] = {.member = member, .benched = bench_.contains(member->start)};
    }
    for (const Ownership& one : regions_) {
      if (Taker* taker = taker_of(one)) {
        taker->weight += weight(one);
        taker->stalling |= is_slow(one);
      }
    }
  }

  // If every owner has stalled, and there are several, the cause is not theirs.
  bool is_outage() const {
    const auto owns = [](const auto& entry) { return entry.second.weight > 0; };
    const auto is_fine = [&](const auto& entry) { return owns(entry) && !entry.second.stalling; };
    return std::ranges::count_if(takers_, owns) > 1 && std::ranges::none_of(takers_, is_fine);
  }

  void place_the_needy(bool takes_from_stalled) {
    std::vector<Ownership*> needy;
    for (Ownership& one : regions_) {
      if (taker_of(one) == nullptr || (is_stalled(one) && takes_from_stalled)) needy.push_back(&one);
    }
    std::ranges::stable_sort(needy, std::greater{}, [](const Ownership* one) { return weight(*one); });
    for (Ownership* one : needy) {
      Taker* taker = lightest_for(*one);
      const Taker* stalled = taker_of(*one);
      if (taker == nullptr || (stalled != nullptr && taker->stalling)) continue;
      if (stalled != nullptr) bench_[stalled->member->start] = now_ + kBenchedFor;
      give(*one, *taker);
    }
  }

  // Makes the one move that takes most off the busiest node without making another as busy.
  void rebalance() {
    if (takers_.empty()) return;
    const Taker& busiest =
        std::ranges::max_element(takers_, {}, [](const auto& entry) { return entry.second.busyness(0); })->second;
    Ownership* best = nullptr;
    for (Ownership& one : regions_) {
      if (one.owner != busiest.member || now_ - one.since < kLeastTenure) continue;
      const Taker* taker = lightest_for(one);
      if (taker->stalling || taker->benched || taker->busyness(weight(one)) > kMoveMargin * busiest.busyness(0))
        continue;
      if (best == nullptr || weight(one) > weight(*best)) best = &one;
    }
    if (best != nullptr) give(*best, *lightest_for(*best));
  }

 private:
  struct Taker {
    double busyness(double more) const { return (weight + more) / member->threads(); }

    const Member* member = nullptr;
    double weight = 0;
    bool stalling = false;
    bool benched = false;
  };

  // Null if the region has no owner, or one that is draining.
  Taker* taker_of(const Ownership& one) {
    const auto found = one.owner != nullptr ? takers_.find(one.owner->index) : takers_.end();
    return found == takers_.end() ? nullptr : &found->second;
  }

  Taker* lightest_for(const Ownership& one) {
    const auto found = std::ranges::min_element(takers_, {}, [&](const auto& entry) {
      return std::tuple{entry.second.stalling, entry.second.benched, entry.second.busyness(weight(one))};
    });
    return found == takers_.end() ? nullptr : &found->second;
  }

  void give(Ownership& one, Taker& taker) {
    if (Taker* former = taker_of(one)) former->weight -= weight(one);
    taker.weight += weight(one);
    one.owner = taker.member;
    one.since = now_;
  }

  IdVector<RegionId, Ownership>& regions_;
  OwnerPlanner::Bench& bench_;
  Instant now_;
  std::map<NodeIndex, Taker> takers_;
};

}  // namespace

OwnerPlanner::OwnerPlanner(MapKey map, std::span<const uint32_t> region_segments, Instant now)
    : last_planned_(now - 1h) {
  const double total = std::accumulate(region_segments.begin(), region_segments.end(), 1.0);
  for (const uint32_t segments : region_segments) {
    regions_.add({.map = map, .region = RegionId{regions_.size()}, .size = segments / total});
  }
}

void OwnerPlanner::plan(Members nodes, Instant now) {
  const double blend = 1 - std::exp(-to_seconds(now - std::exchange(last_planned_, now)) / to_seconds(kLoadSmoothing));
  for (Ownership& one : regions_) {
    if (one.owner != nullptr && (!one.owner->alive || !one.owner->has(one.map))) one.owner = nullptr;
    if (one.owner == nullptr) {  // A node that is working on it anyway, as under an earlier controller, goes on.
      const auto worker = std::ranges::find_if(
          nodes, [&](const Member* member) { return member->report_on(one.map, one.region) != nullptr; });
      if (worker == nodes.end()) continue;
      one.owner = *worker;
      one.since = now;
    }
    if (const pb::RegionReport* report = one.owner->report_on(one.map, one.region)) {
      one.load += blend * (report->load() - one.load);
    }
  }

  Round round{regions_, bench_, nodes, now};
  // Owners get going again one after another, and the first must not be given the regions of the rest.
  if (round.is_outage()) recovered_at_ = now + kRecoveryTime;
  round.place_the_needy(now >= recovered_at_);
  if (now >= std::max(next_move_, recovered_at_)) {
    round.rebalance();
    next_move_ = now + kMovePeriod;
  }
}

}  // namespace kestrel::cluster
