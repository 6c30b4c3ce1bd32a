#include "net/thread_sharing.h"

namespace kestrel::net {

// Loops move only to lower numbers, so no two threads wait for each other.
std::optional<size_t> ThreadSharing::review(size_t thread, double load, Instant now) {
  const std::scoped_lock lock{mutex_};
  Thread& own = threads_.at(thread);
  own.load = load;
  own.measured = now;
  if (now < own.closed_until || now < crowded_until_) return std::nullopt;
  for (size_t number = 0; number < thread; ++number) {
    Thread& host = threads_[number];
    // A thread measures only when it wakes, so one that has long been silent is idle.
    const double its_load = now - host.measured > 4 * kWindow ? 0 : host.load;
    if (now < host.closed_until || its_load + load > kFillsTo) continue;
    host.load = its_load + load;
    host.measured = now;
    own.closed_until = Instant::max();
    return number;
  }
  return std::nullopt;
}

void ThreadSharing::note_rush(size_t thread, bool has_lost_its_core, Instant now) {
  const std::scoped_lock lock{mutex_};
  if (has_lost_its_core) crowded_until_ = now + kCrowdingLasts;
  threads_.at(thread).closed_until = now + kWindow;
}

// Its load is not known until it has been measured again.
void ThreadSharing::note_return(size_t thread, Instant now) {
  const std::scoped_lock lock{mutex_};
  threads_.at(thread).closed_until = now + kWindow;
}

}  // namespace kestrel::net
