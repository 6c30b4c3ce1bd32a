#include "cluster/control/rollout.h"

#include <algorithm>

namespace kestrel::cluster {

void Rollout::Delayed::set(SnapshotId value, Instant now) {
  if (value > (coming_.empty() ? value_ : coming_.back().second)) coming_.emplace_back(now + delay_, value);
  for (; !coming_.empty() && coming_.front().first <= now; coming_.pop_front()) value_ = coming_.front().second;
}

void Rollout::observe(std::span<const ReplicaSet> regions, Instant now) {
  std::vector<SnapshotId> at_most;
  std::vector<SnapshotId> at_one;
  std::vector<SnapshotId> staged;
  for (const ReplicaSet& set : regions) {
    staged.clear();
    for (const Holder& holder : set.holders) {
      if (holder.serving) staged.push_back(set.staged_by(holder));
    }
    if (staged.empty()) continue;
    std::ranges::sort(staged, std::greater{});
    at_one.push_back(staged.front());
    at_most.push_back(staged[staged.size() / 2]);
  }
  if (at_one.empty()) return;

  in_every_region_.set(std::ranges::min(at_one), now);
  in_any_region_.set(std::ranges::max(at_one), now);
  servable_ = std::max({servable_, std::ranges::min(at_most), in_every_region_.value(), in_any_region_.value()});
  due_.set(servable_, now);
}

}  // namespace kestrel::cluster
