#include "cluster/control/copies/demand.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <utility>

namespace kestrel::cluster {
namespace {

constexpr Duration kFirstRevision = 1s;
constexpr Duration kLastRevision = 64s;
constexpr Duration kDoubledDoubtAt = 8s;
// Long enough to smooth rounds of calls that come every 2 s.
constexpr Duration kRecent = 3s;
// A load has changed once it is off by this share of itself, and also by this share of a member's threads.
constexpr double kChangedShare = 0.25;
constexpr double kChangedThreads = 0.1;
// The same for hops, in threads.
constexpr double kChangedHops = 0.02;
// With less of the load on members that lack its region, the hops tell nothing about the callers.
constexpr double kLeastMissing = 0.05;

void blend(DemandWatch::Sample& average, const DemandWatch::Sample& sample, double weight) {
  for (size_t i = 0; i < sample.loads.size(); ++i)
    average.loads[i] = std::lerp(average.loads[i], sample.loads[i], weight);
  average.hops = std::lerp(average.hops, sample.hops, weight);
  average.missing = std::lerp(average.missing, sample.missing, weight);
}

}  // namespace

double Demand::total() const { return std::reduce(loads.begin(), loads.end()); }

bool DemandWatch::observe(const Sample& sample, double threads, Instant now) {
  if (!spell_began_ || has_changed(threads)) {
    recent_ = mean_ = sample;
    spell_began_ = observed_ = now;
    revise_at_ = kFirstRevision;
  }
  const Duration step = now - std::exchange(observed_, now), age = now - *spell_began_;
  if (step <= 0s) return false;
  blend(recent_, sample, std::min(1.0, to_seconds(step) / to_seconds(std::min(age, kRecent))));
  if (revise_at_ > kLastRevision) return false;
  blend(mean_, sample, to_seconds(step) / to_seconds(age));
  if (age < revise_at_) return false;
  demand_.doubt = 1 + to_seconds(kDoubledDoubtAt) / to_seconds(revise_at_);
  revise_at_ *= 2;
  demand_.loads = mean_.loads;
  if (mean_.missing > kLeastMissing * demand_.total()) demand_.hop_cost = mean_.hops / mean_.missing;
  return true;
}

bool DemandWatch::has_changed(double threads) const {
  const auto is_off = [](double by, double of, double least) { return by > std::max(kChangedShare * of, least); };
  double all = 0, all_off = 0;
  for (size_t i = 0; i < mean_.loads.size(); ++i) {
    const double off = std::abs(recent_.loads[i] - mean_.loads[i]);
    if (is_off(off, mean_.loads[i], kChangedThreads * threads)) return true;
    all += mean_.loads[i];
    all_off += off;
  }
  const double hops = mean_.missing > 0 ? mean_.hops / mean_.missing * recent_.missing : 0;
  return is_off(all_off, all, kChangedThreads * threads) || is_off(std::abs(recent_.hops - hops), hops, kChangedHops);
}

}  // namespace kestrel::cluster
