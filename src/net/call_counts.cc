#include "net/call_counts.h"

#include <algorithm>

namespace kestrel::net {

void CallCounts::add(const CallCounts& other) {
  for (const auto& [status, count] : other.by_status) by_status[status] += count;
  std::ranges::transform(by_time, other.by_time, by_time.begin(), std::plus{});
  seconds += other.seconds;
}

void CallCounter::count(size_t route, int status, Duration took) {
  const auto bucket = std::ranges::lower_bound(CallCounts::kBounds, took) - CallCounts::kBounds.begin();
  const std::lock_guard lock{mutex_};
  if (route >= routes_.size()) routes_.resize(route + 1);
  CallCounts& counts = routes_[route];
  ++counts.by_status[status];
  ++counts.by_time[bucket];
  counts.seconds += to_seconds(took);
}

std::vector<CallCounts> CallCounter::read() const {
  const std::lock_guard lock{mutex_};
  return routes_;
}

}  // namespace kestrel::net
