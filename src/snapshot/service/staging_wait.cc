#include "snapshot/service/staging_wait.h"

#include <algorithm>

#include "base/timers.h"

namespace kestrel::snapshot {
namespace {

// How long the rest are waited for once a snapshot has spread so far. No region that has a replica is left without it.
constexpr std::pair<Spread, Duration> kWaits[] = {
    {Spread::kAllReplicas, 0s}, {Spread::kMostReplicas, 1s}, {Spread::kOneReplica, 4s}, {Spread::kWhereServed, 6s}};
// Longer than any of those.
constexpr Duration kPatience = 10s;
// While no node has failed at the target, there is little reason to think that another would fare better.
constexpr int kAllowancesWithoutFailure = 10;

}  // namespace

void StagingWait::aim_at(SnapshotId target, Instant now) {
  if (std::exchange(target_, target) == target) return;
  allowance_ = std::max(kLeastAllowance, 2 * std::exchange(took_, 0s));
  since_ = advanced_ = now;
  spread_ = Spread::kNowhere;
  reached_.clear();
}

void StagingWait::observe(Spread spread, const QueryNodes& nodes, Instant now) {
  spread_ = spread;
  for (const auto& [needed, wait] : kWaits) {
    if (spread >= needed && reached_.try_emplace(needed, now).second) advanced_ = now;
  }
  // After a pause in which no node worked on it, the target is stale.
  if (spread >= Spread::kOneReplica || is_in_vain(now) || !nodes.any_is_staging(target_)) return;
  if (now > since_ + allowance_ * (nodes.any_has_failed(target_) ? 1 : kAllowancesWithoutFailure)) return;
  advanced_ = now;
  took_ = now - since_;
}

void StagingWait::write(pb::Note& note, Instant now) const {
  if (advanced_ > std::max(since_, now - timers::kLease)) note.set_being_staged(target_);
}

void StagingWait::hear(const pb::Note& note, Instant now) {
  if (note.being_staged() == target_) advanced_elsewhere_ = now;
}

bool StagingWait::is_over(Instant now) const {
  return std::ranges::any_of(
      kWaits, [&](const auto& wait) { return spread_ >= wait.first && now >= reached_.at(wait.first) + wait.second; });
}

bool StagingWait::is_in_vain(Instant now) const { return now > std::max(advanced_, advanced_elsewhere_) + kPatience; }

}  // namespace kestrel::snapshot
