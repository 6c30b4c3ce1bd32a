// The lengths of the paths within a target's block, from its entries and from the sources in it.
//
// A fan knows the time to the target from the exits of every leaf that it has visited, and is extended to the others.
// So a path is followed from gate to gate, by every step that uses up exactly its time, and the block's lengths tell
// how long each step is. Only in the target's own leaf is it followed turn by turn.
#pragma once

#include <vector>

#include "overlay/labels/region_labels.h"
#include "overlay/search/path_tree.h"

namespace kestrel::overlay {

inline uint64_t told(uint32_t label_cm) { return label_cm == kFar ? PathTree::kUntold : label_cm; }
inline uint64_t length_at(const uint8_t* label) { return told(kernels::label_at(label, 0)); }
inline uint64_t add_lengths(uint64_t a, uint64_t b) {
  return a == PathTree::kUntold || b == PathTree::kUntold ? PathTree::kUntold : a + b;
}

// Borrows a fan and its arena. Each start is *added*, then all are walked together, and then each has a length. That is
// PathTree::kUntold if the fastest paths from there differ in length, or if the block's lengths cannot tell.
class LastBlock {
 public:
  LastBlock(FanSearch& fan, Arena& arena) : fan_(fan), arena_(arena) {}

  // Once the fan has run within the block. Starts loading what the other steps read.
  void begin(const Costs& costs, const RegionLabels& labels, const Block& block);
  // Returns its node.
  uint32_t add_entry(uint32_t place) { return node_at(place, fan_.root().step->boundary[place]); }
  // Adds the fan's feet that have a path within the block, of their source's time.
  void add_feet(std::span<const uint32_t> times);
  void walk();

  uint64_t length_of(uint32_t node);
  // Takes in the lengths of the feet's paths.
  void measure_feet(std::span<uint64_t> lengths_cm);

 private:
  using Visit = FanSearch::Visit;
  static constexpr uint32_t kNone = ~uint32_t{0};

  // The head of a gate or of a foot's segment.
  struct Node {
    uint32_t gate = kNone;
    // To the target.
    uint32_t time = 0;
    Run steps;
    // Of the paths that end without leaving the leaf, until its steps have been taken in.
    uint64_t length_cm = PathTree::kUnmeasured;
  };
  // Through one leaf.
  struct Stride {
    uint32_t node = 0;
    const uint8_t* length = nullptr;
  };
  struct Start {
    const FanSearch::Foot* foot = nullptr;
    // None if the path stays on the foot's segment, up to that offset.
    uint32_t node = 0;
    uint16_t last_offset = 0;
  };

  uint32_t node_at(uint32_t gate, uint32_t time);
  Visit& visit_of(uint32_t leaf);
  void add_foot(Visit& visit, const FanSearch::Foot& foot, uint32_t time);
  void leave(uint32_t node, Visit& visit, const LeafLengths& leaf, uint32_t vertex, const uint32_t* to_exits);
  uint64_t length_in_last_leaf(Visit& visit, uint32_t vertex);

  FanSearch& fan_;
  Arena& arena_;
  const Costs* costs_ = nullptr;
  const Blocks* blocks_ = nullptr;
  BlockLengths lengths_;
  // The block's.
  const BlockLeaf* leaves_ = nullptr;
  // For each leaf, and for each gate.
  Visit** visits_ = nullptr;
  uint32_t* nodes_of_gates_ = nullptr;
  std::vector<Node> nodes_;
  std::vector<Stride> strides_;
  std::vector<Start> starts_;
};

}  // namespace kestrel::overlay
