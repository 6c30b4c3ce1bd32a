#pragma once

#include <functional>
#include <vector>

#include "map/connectivity/reach.h"

namespace kestrel::closures {

// The least cost of steps from a segment to a goal. It looks only at what steps lead to from the segments asked about,
// and at each of those once. Its answers are exact, so neighbouring regions agree on them.
class LeastCosts {
 public:
  static constexpr uint64_t kNone = UINT64_MAX;

  struct Step {
    // Not valid for the goal.
    SegmentId to;
    uint64_t cost = 0;
  };
  // Puts a segment's steps in an empty list. It must not ask this object.
  using Steps = std::function<void(SegmentId, std::vector<Step>&)>;

  LeastCosts(const map::Map& map, Steps steps) : steps_(std::move(steps)), entries_(map) {}

  uint64_t of(SegmentId id) {
    if (entries_[id].cost == kUnseen) search(id);
    return entries_[id].cost;
  }
  // Of a step and all that follow it.
  uint64_t by(Step step) {
    const uint64_t rest = step.to.valid() ? of(step.to) : 0;
    return rest == kNone ? kNone : rest + step.cost;
  }

 private:
  static constexpr uint64_t kUnseen = kNone - 1;
  struct Entry {
    uint64_t cost = kUnseen;
  };

  void search(SegmentId start);

  const Steps steps_;
  map::SegmentTable<Entry> entries_;
};

}  // namespace kestrel::closures
