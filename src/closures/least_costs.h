#pragma once

#include <functional>
#include <queue>
#include <vector>

#include "map/connectivity/reach.h"

namespace kestrel::closures {

// The least cost of steps from a segment to a goal. It looks only a little further from the segments asked about than
// their goals are. Its answers are exact, so neighbouring regions agree on them.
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
  // Returns the least cost of a step and all that follow it.
  uint64_t by(Step step) {
    const uint64_t rest = step.to.valid() ? of(step.to) : 0;
    return rest == kNone ? kNone : rest + step.cost;
  }

 private:
  static constexpr uint64_t kUnseen = kNone - 1;
  struct Entry {
    uint64_t cost = kUnseen;
    // From the start of the search that is under way, if that has come to it.
    uint64_t from_start = kNone;
  };
  struct Link {
    SegmentId to;
    SegmentId from;
    uint64_t cost = 0;
  };
  using Label = std::pair<uint64_t, SegmentId>;
  using Queue = std::priority_queue<Label, std::vector<Label>, std::greater<>>;
  // What lies ahead of a start.
  struct Ahead {
    std::vector<SegmentId> reached;
    // Between segments whose costs are unknown.
    std::vector<Link> links;
    // The costs of ways that end in one step, at a goal or at a known cost.
    Queue ends;
    // No segment whose steps are missing here is closer to the start. kNone if there is none.
    uint64_t horizon = kNone;
  };

  Ahead look_ahead(SegmentId start);
  void search(SegmentId start);

  const Steps steps_;
  map::SegmentTable<Entry> entries_;
  // How often a search has come to a segment, and how many of those have got their costs.
  size_t reached_ = 0;
  size_t settled_ = 0;
};

}  // namespace kestrel::closures
