#pragma once

#include <algorithm>
#include <deque>
#include <set>

#include "base/clock.h"
#include "net/sync_wait.h"

namespace kestrel::client {

// Once a batch is overdue, keeps no more in flight than the ingest nodes have acknowledged in the last second. More
// would fill the links that replication needs, time out there, and be sent again. A Throttle learns of that only as
// calls end, which for batches is ten seconds too late. Batches that wait for a slow disk fill no link, so that time is
// added to the second.
class BatchWindow {
 public:
  static constexpr Duration kOverdue = 1s;
  // One more than three silent nodes hold up.
  static constexpr size_t kSpare = 4;

  bool has_overdue(Instant now) const { return !started_.empty() && *started_.begin() < now - kOverdue; }
  bool is_full(Instant now) { return started_.size() >= kSpare + lately_acknowledged(now); }
  bool is_stalled(Instant now) { return has_overdue(now) && lately_acknowledged(now) == 0; }
  bool has_moved_since(Instant then) const { return last_answer_ >= then; }

  void start(Instant now) { started_.insert(now); }
  void end(Instant started) { started_.erase(started_.find(started)); }
  void note_acknowledged(Instant now) {
    forget_old(now);
    acknowledged_.push_back(now);
    last_answer_ = now;
  }
  // How long a node has lately taken over a batch. It rises at once, and falls slowly.
  Duration usual_latency() const { return usual_latency_; }
  void note_latency(Duration took) { usual_latency_ = std::max(took, usual_latency_ + (took - usual_latency_) / 8); }
  void note_time_at_disks(Duration time) { time_at_disks_ = time; }
  void note_refused(Instant now) { last_answer_ = now; }

 private:
  void forget_old(Instant now) {
    while (!acknowledged_.empty() && acknowledged_.front() < now - kOverdue - net::kMostTimeAtDisks)
      acknowledged_.pop_front();
  }
  size_t lately_acknowledged(Instant now) {
    forget_old(now);
    return acknowledged_.end() - std::ranges::lower_bound(acknowledged_, now - kOverdue - time_at_disks_);
  }

  std::multiset<Instant> started_;
  std::deque<Instant> acknowledged_;
  Duration usual_latency_ = kOverdue;
  Duration time_at_disks_{0};
  Instant last_answer_ = Instant::min();
};

}  // namespace kestrel::client
