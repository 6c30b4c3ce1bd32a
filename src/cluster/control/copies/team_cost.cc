#include "cluster/control/copies/team_cost.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <utility>

namespace kestrel::cluster {
namespace {

// An overload is planned for as this much load in the same shares. More copies would not help it.
constexpr double kFullest = 0.7;
// So a member of four threads that is a tenth too busy is worth 0.8 cores.
constexpr double kCrowdingWeight = 20;
// With a higher cost of hops, callers are taken to spread their calls evenly.
constexpr double kLeastHopCost = 0.01;
constexpr int kMostSweeps = 50;
// In threads.
constexpr double kLevelEnough = 1e-3;

// The busyness up to which `load` fills these members.
double water_level(std::vector<size_t>& members, std::span<const double> busy, std::span<const double> threads,
                   double load) {
  std::ranges::sort(members, {}, [&](size_t member) { return busy[member] / threads[member]; });
  double width = 0;
  for (const size_t member : members) {
    if (width > 0 && load / width <= busy[member] / threads[member]) break;
    load += busy[member];
    width += threads[member];
  }
  return load / width;
}

}  // namespace

TeamCost::TeamCost(const Demand& demand, std::vector<double> threads)
    : threads_(std::move(threads)),
      loads_(demand.loads),
      own_share_(demand.hop_cost > kLeastHopCost ? 1 / static_cast<double>(threads_.size()) : 0) {
  const double mean = demand.total() / std::reduce(threads_.begin(), threads_.end());
  for (double& load : loads_) {
    if (mean > kFullest) load *= kFullest / mean;
    hops_saved_.push_back(demand.hop_cost * load / static_cast<double>(threads_.size()));
  }
  easy_ = std::clamp(1.1 * mean, 0.26, 0.5);
}

// Each region with several copies is poured anew over its holders, until that changes nothing.
std::vector<double> TeamCost::busyness(const TeamHoldings& holdings) const {
  struct Shared {
    size_t region;
    double movable;
    std::vector<double> parts;
  };
  std::vector<Shared> shared;
  std::vector<double> busy(threads_.size());
  for (size_t region = 0; region < holdings.size(); ++region) {
    const size_t copies = holdings[region].size();
    const double own = copies == 1 ? loads_[region] : own_share_ * loads_[region];
    for (const size_t holder : holdings[region]) busy[holder] += own;
    const double movable = loads_[region] - own * static_cast<double>(copies);
    if (copies > 1 && movable > 0) shared.push_back({region, movable, std::vector<double>(copies)});
  }
  std::vector<size_t> sorted;
  double moved = INFINITY;
  for (int sweep = 0; sweep < kMostSweeps && moved > kLevelEnough; ++sweep) {
    moved = 0;
    for (auto& [region, movable, parts] : shared) {
      const std::vector<size_t>& holders = holdings[region];
      for (size_t i = 0; i < parts.size(); ++i) busy[holders[i]] -= parts[i];
      const double level = water_level(sorted = holders, busy, threads_, movable);
      for (size_t i = 0; i < parts.size(); ++i) {
        const double part = std::max(0.0, level * threads_[holders[i]] - busy[holders[i]]);
        moved = std::max(moved, std::abs(part - std::exchange(parts[i], part)));
        busy[holders[i]] += part;
      }
    }
  }
  for (size_t member = 0; member < busy.size(); ++member) busy[member] /= threads_[member];
  return busy;
}

double TeamCost::crowding(std::span<const double> busyness, double bearable) const {
  double sum = 0;
  for (size_t member = 0; member < threads_.size(); ++member)
    sum += threads_[member] * std::pow(std::max(0.0, busyness[member] - bearable), 2);
  return kCrowdingWeight * sum;
}

}  // namespace kestrel::cluster
