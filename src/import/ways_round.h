// For places that only timed roads and gates join to the main network: which of those must be open to get by.
#pragma once

#include <deque>
#include <map>
#include <set>
#include <vector>

#include "base/ids.h"

namespace kestrel::import {

// Keeps, for each segment, the few smallest sets of schedules that a way to it may need. It is spread outwards from the
// main network, along the turns or against them.
class WaysRound {
 public:
  using Needs = std::set<uint32_t>;

  // Notes a way to `id`, unless one that needs no more is known.
  void offer(SegmentId id, const Needs& needs);

  // Calls `go_on(id, needs)` for each way that was noted, also for those that it offers itself.
  template <typename GoOn>
  void spread(GoOn go_on) {
    for (; !fresh_.empty(); fresh_.pop_front()) go_on(fresh_.front().first, fresh_.front().second);
  }

  std::vector<Needs> to(SegmentId id) const;

 private:
  std::map<SegmentId, std::vector<Needs>> known_;
  std::deque<std::pair<SegmentId, Needs>> fresh_;
};

}  // namespace kestrel::import
