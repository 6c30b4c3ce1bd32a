#include "net/call_counts.h"

#include <algorithm>

#include "net/callers.h"

namespace kestrel::net {

void CallCounts::add(const CallCounts& other) {
  for (const auto& [status, count] : other.by_status) by_status[status] += count;
  for (const auto& [key, count] : other.by_caller_and_status) by_caller_and_status[key] += count;
  std::ranges::transform(by_time, other.by_time, by_time.begin(), std::plus{});
  seconds += other.seconds;
}

void CallCounter::count(size_t route, int status, Duration took, const Caller* caller) {
  const auto bucket = std::ranges::lower_bound(CallCounts::kBounds, took) - CallCounts::kBounds.begin();
  const std::lock_guard lock{mutex_};
  if (route >= routes_.size()) routes_.resize(route + 1);
  CallCounts& counts = routes_[route];
  ++(caller != nullptr && caller->is_named() ? counts.by_caller_and_status[{caller, status}]
                                             : counts.by_status[status]);
  ++counts.by_time[bucket];
  counts.seconds += to_seconds(took);
}

std::vector<CallCounts> CallCounter::read() const {
  const std::lock_guard lock{mutex_};
  return routes_;
}

}  // namespace kestrel::net
