#pragma once

#include <functional>
#include <queue>
#include <unordered_map>
#include <vector>

#include "map/barriers.h"

namespace kestrel::map {

// The weight of one of the region's own segments, in the snapshot that the barriers are for.
using WeightOf = std::function<Weight(SegmentId)>;

// Dijkstra's search from the head of a segment, which goes only as far as it is asked to. Borrows its arguments.
class LazyTimes {
 public:
  static constexpr int64_t kNever = INT64_MAX / 4;

  struct Rule {
    // Which of the map's turns may be made.
    std::function<bool(TurnKey)> passes;
    // Or kNever.
    std::function<int64_t(SegmentId)> ms_along;
    // Where each segment leads besides, by spare turns or by those that do not pass.
    std::unordered_multimap<SegmentId, SegmentId> also;
  };

  LazyTimes(const Map& map, const Rule& rule, SegmentId start, size_t& steps_left)
      : map_(map), rule_(rule), steps_left_(steps_left) {
    offer_turns(start, 0);
  }

  // The time to the tail of `id` if that is less than `limit_ms` and found in time, and otherwise a lower bound.
  int64_t at_least(SegmentId id, int64_t limit_ms = kNever) {
    while (!times_.contains(id) && !queue_.empty() && queue_.top().first < limit_ms && steps_left_ > 0) {
      --steps_left_;
      const auto [ms, next] = queue_.top();
      queue_.pop();
      if (times_.emplace(next, ms).second) offer_turns(next, ms + rule_.ms_along(next));
    }
    return times_.contains(id) ? times_.at(id) : queue_.empty() ? kNever : queue_.top().first;
  }
  // The same, and otherwise kNever.
  int64_t at_most(SegmentId id, int64_t limit_ms = kNever) {
    const int64_t ms = at_least(id, limit_ms);
    return times_.contains(id) ? ms : kNever;
  }

 private:
  using Label = std::pair<int64_t, SegmentId>;

  void offer_turns(SegmentId from, int64_t ms) {
    if (ms >= kNever) return;
    for (const Turn& turn : map_.turns(from)) {
      if (!times_.contains(turn.to) && rule_.passes({turn.to, from})) queue_.emplace(ms + turn.cost_ms, turn.to);
    }
    for (auto [next, end] = rule_.also.equal_range(from); next != end; ++next) {
      queue_.emplace(ms + turn_cost_ms(map_, from, next->second).value(), next->second);
    }
  }

  const Map& map_;
  const Rule& rule_;
  size_t& steps_left_;
  std::unordered_map<SegmentId, int64_t> times_;
  std::priority_queue<Label, std::vector<Label>, std::greater<>> queue_;
};

}  // namespace kestrel::map
