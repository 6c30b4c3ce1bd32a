// What a copy of a region costs, and when calls repay it. The figures are from journal/copies-by-demand.md.
#pragma once

#include <optional>
#include <span>

#include "cluster/control/usual_load.h"

namespace kestrel::cluster {

// Copies that no longer pay are kept for this long, as load often comes back.
constexpr Duration kUnpaidFor = 10min;

// The cores that keep one copy of each region staged. `sizes` are in segments. It counts the shortest default period,
// which comes back in any trouble.
double staging_cores(std::span<const double> sizes);
// Whether copies whose calls keep so many threads busy are still worth those cores.
bool is_worth_keeping(double busy_threads, double staging);

struct StagingLoad {
  double map_segments = 0;
  // These two are sums over all the query nodes.
  double held_segments = 0;
  double threads = 0;
};

// The shortest period, to the second, at which staging takes no more than a tenth of the query nodes' threads, and
// four copies of the map no more than three cores. See journal/snapshot-period.md.
Duration period_for(const StagingLoad& load);

// How many teams there may be. Each holds the whole map, so small teams mean much staging, and large ones mean that
// most calls take a second hop or share no packets. Both costs are linear in the number of teams. So the best is either
// as many as the nodes' memory allows, or few.
class CopyBudget {
 public:
  // `staging` is for the whole map, and `busy_threads` is of the average query node.
  void observe(double staging, double busy_threads, Instant now);
  // For a new leader, which finds that the last one allowed many.
  void allow_many(Instant now) { paid_at_ = now; }
  // In each of so many camps.
  size_t most_teams(size_t camps) const;

 private:
  size_t few_teams_ = 0;
  UsualLoad load_;
  // When many teams were last worth keeping. Empty while there are few.
  std::optional<Instant> paid_at_;
};

}  // namespace kestrel::cluster
