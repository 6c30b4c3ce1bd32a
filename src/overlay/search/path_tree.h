// The lengths of a fan's paths to its target.
//
// A fan knows the time to the target from the exits of every leaf that it has visited, and so from every segment there.
// A car is on a fastest path as long as each turn uses up just the time that it takes. The sources follow all such
// turns at once, and one that comes upon another's path stops there, so each part of the tree is walked once. Where the
// paths lead into other cells, the fan is extended to those.
//
// No rule for ties is needed here: a source gets a length only if all of its fastest paths have that length.
#pragma once

#include <vector>

#include "overlay/search/fan_search.h"

namespace kestrel::overlay {

// Borrows a fan and its arena.
class PathTree {
 public:
  static constexpr uint64_t kUntold = ~uint64_t{0};

  static constexpr uint64_t kUnmeasured = kUntold - 1;

  // Takes in the length of one more fastest path.
  static void agree(uint64_t& known_cm, uint64_t length_cm) {
    known_cm = known_cm == kUnmeasured || known_cm == length_cm ? length_cm : kUntold;
  }

  // A way into the cell that a fan has run within.
  struct Entry {
    uint32_t place = 0;
    // From its head to the target.
    uint64_t length_cm = kUntold;
  };

  PathTree(FanSearch& fan, Arena& arena) : fan_(fan), arena_(arena) {}

  // Takes a fan that has just run to a target and given `times`. Sets the length of each source with positions whose
  // time is within `limit`, which must be within the fan's, and adds the regions on its way. The length is kUntold if
  // its fastest paths differ in length, or pass through a region that is not held or that the target is a label of.
  // After a run within a cell, it sets only the lengths of paths that stay there, and measures some entries too.
  void measure(const Costs& costs, std::span<const uint32_t> times, uint32_t limit, std::span<uint64_t> lengths_cm,
               std::vector<RegionId>& regions, std::span<Entry> entries = {});

 private:
  using Visit = FanSearch::Visit;
  static constexpr uint32_t kNone = ~uint32_t{0};

  // A segment on a fastest path, the last part of one up to the target, or the head of an entry.
  struct Node {
    SegmentId segment;
    // The node that follows, and the first of any others that do.
    uint32_t next = kNone;
    uint32_t tie = kNone;
    // From the segment's tail to the target.
    uint64_t length_cm = kUnmeasured;
  };
  struct Tie {
    uint32_t node = 0;
    uint32_t more = kNone;
  };
  struct Start {
    const FanSearch::Foot* foot = nullptr;
    uint32_t node = 0;
  };
  // The head of a node's segment, as a vertex of a cell.
  struct Walker {
    Visit* visit = nullptr;
    uint32_t vertex = 0;
    uint32_t node = 0;
    uint32_t time = 0;
  };

  void enter(Visit& cell, const Entry& entry);
  void start(Visit& leaf, const FanSearch::Foot& foot, uint32_t time);
  void walk();
  void turn(const Walker& walker);
  uint32_t turn_in_last_leaf(const Walker& walker, const Fork& fork);
  void leave_leaf(const Walker& walker);
  void descend(Walker walker);
  void end_at_label(const Walker& walker, const Visit& region, uint32_t entry);
  uint32_t node_at(Visit& leaf, uint32_t vertex, uint32_t time, bool is_exit);
  uint32_t last_node(map::Position target);
  void link(uint32_t from, uint32_t to);
  uint64_t length_of(uint32_t first);

  FanSearch& fan_;
  Arena& arena_;
  const Costs* costs_ = nullptr;
  const map::Map* map_ = nullptr;
  std::vector<RegionId>* regions_ = nullptr;
  std::vector<Node> nodes_;
  std::vector<Tie> ties_;
  std::vector<Start> starts_;
  // Walkers by what they do next. Each step starts loading what the following one reads.
  std::vector<Walker> descending_;
  std::vector<Walker> entering_;
  std::vector<Walker> turning_;
  std::vector<Walker> leaving_;
  std::vector<Walker> in_hand_;
  std::vector<uint32_t> unmeasured_;
};

}  // namespace kestrel::overlay
