// What a server has answered, for monitoring.
#pragma once

#include <array>
#include <map>
#include <mutex>
#include <string>
#include <vector>

#include "base/clock.h"

namespace kestrel::net {

class Caller;

// The calls to one route. A call's time runs from the arrival of its last byte to the queueing of its response.
struct CallCounts {
  // The status under which a query is counted if its caller had gone before the response, whatever that was.
  static constexpr int kAbandoned = 499;
  // 300 ms is a matching call's limit.
  static constexpr std::array<Duration, 14> kBounds{100us, 250us, 500us, 1ms, 2500us, 5ms, 10ms,
                                                    25ms,  100ms, 300ms, 1s,  3s,     10s, 30s};

  void add(const CallCounts& other);

  // The unnamed caller's, and the others'.
  std::map<int, uint64_t> by_status;
  std::map<std::pair<const Caller*, int>, uint64_t> by_caller_and_status;
  // Calls that took longer than the bound before, and no longer than their own. The last have no bound.
  std::array<uint64_t, kBounds.size() + 1> by_time{};
  double seconds = 0;
};

using CallCountsByRoute = std::map<std::string, CallCounts>;

// Counts for one thread, so that its lock is contended only while it is read.
class CallCounter {
 public:
  // `route` is a small number, such as Router::Route::number.
  void count(size_t route, int status, Duration took, const Caller* caller = nullptr);
  // Returns the counts, indexed by the route's number.
  std::vector<CallCounts> read() const;

 private:
  mutable std::mutex mutex_;
  std::vector<CallCounts> routes_;
};

}  // namespace kestrel::net
