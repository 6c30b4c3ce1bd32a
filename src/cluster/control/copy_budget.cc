#include "cluster/control/copy_budget.h"

#include <algorithm>
#include <limits>
#include <numeric>

#include "base/timers.h"

namespace kestrel::cluster {
namespace {

// It takes about half of this with no labels, and up to twice with them.
constexpr std::chrono::duration<double> kStagingASegment = 50ns;
// However small, a copy is fetched, reported and listed in every node's view.
constexpr double kSegmentsOfACopy = 20'000;
// Of its cost, when a call is answered by the node that it first reaches.
constexpr double kSavedShare = 1.0 / 3;
// That also shortens the call, so this much staging is spent even in an idle cluster.
constexpr double kFreeCores = 1;
constexpr size_t kUsualZones = 3;
// Under a load that repays labels.
constexpr std::chrono::duration<double> kBusyStagingASegment = 100ns;
constexpr double kMostStagingShare = 0.1;
constexpr double kMostCoresForACopy = 0.75;

}  // namespace

double staging_cores(std::span<const double> sizes) {
  const double segments = std::reduce(sizes.begin(), sizes.end(), kSegmentsOfACopy * static_cast<double>(sizes.size()));
  return segments * kStagingASegment / timers::kSnapshotPeriod;
}

// The copies themselves have lowered the load by the saved share.
bool is_worth_keeping(double busy_threads, double staging) { return kSavedShare * busy_threads > staging / 2; }

Duration period_for(const StagingLoad& load) {
  const double for_nodes = load.held_segments / (kMostStagingShare * std::max(load.threads, 1.0));
  return std::chrono::round<std::chrono::seconds>(kBusyStagingASegment *
                                                  std::max(for_nodes, load.map_segments / kMostCoresForACopy));
}

void CopyBudget::observe(double staging, double busy_threads, Instant now) {
  few_teams_ = std::max(kUsualZones, static_cast<size_t>(kFreeCores / std::max(staging, 1e-6)));
  load_.add(busy_threads, now);
  const bool pays = paid_at_ ? is_worth_keeping(load_.threads(), staging) : kSavedShare * load_.threads() > staging;
  if (pays) paid_at_ = now;
  if (paid_at_ && now - *paid_at_ > kUnpaidFor) paid_at_.reset();
}

// A zone's share does not grow when another is lost, which is no time to load regions.
size_t CopyBudget::most_teams(size_t camps) const {
  if (paid_at_) return std::numeric_limits<size_t>::max();
  return camps > 1 ? few_teams_ / kUsualZones : few_teams_;
}

}  // namespace kestrel::cluster
