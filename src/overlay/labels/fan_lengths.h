// The lengths of the paths whose times a LabelFan has found.
//
// A path leaves its source's block, hops from block to block on the way to its hub and from it, and enters the target's
// block. The labels tell where. The blocks' lengths tell how far it is up to the last block, and a LastBlock how far
// within that.
//
// No rule for ties is needed: a source gets no length if its fastest paths part before the target's block, or differ in
// length.
#pragma once

#include <vector>

#include "overlay/labels/hub_walker.h"
#include "overlay/labels/label_fan.h"
#include "overlay/labels/last_block.h"

namespace kestrel::overlay {

// Borrows the fan, and holds scratch space.
class FanLengths {
 public:
  explicit FanLengths(LabelFan& fan) : fan_(fan) {}

  // Runs the fan, once for each block of the target. A length that it cannot tell is PathTree::kUntold.
  void run(const Costs& costs, std::span<const End> sources, const End& target, Matrix& matrix);

 private:
  // From an exit of a source's block to a hub, or from a hub to an entry of the target's block.
  struct Trail {
    HubWalker walker;
    // Its exit, or its hub among the target's in-labels.
    uint32_t key = 0;
    // The index of the trail from its hub, or its entry's node in the last block.
    uint32_t onwards = 0;
    uint64_t length_cm = 0;
  };
  struct Start {
    const LabelFan::Foot* foot = nullptr;
    // To its leaf's exit, and from there to its block's.
    std::array<const uint8_t*, 2> lengths{};
    uint32_t trail = 0;
  };
  struct TrailHop {
    Trail* trail = nullptr;
    const uint8_t* length = nullptr;
  };

  // Takes the times that the fan has just given, and lengths that are all PathTree::kUntold. Sets those that it can.
  void measure(const Costs& costs, std::span<const uint32_t> times, std::span<uint64_t> lengths_cm);
  void expect_lengths() const;
  bool start(const LabelFan::Group& group, const LabelFan::Foot& foot, uint32_t time, size_t first_trail);
  bool add_trail_to_hub(const LabelFan::Group& group, uint32_t exit);
  uint32_t trail_from_hub(uint32_t hub, uint32_t time);
  void follow_trails();
  uint64_t length_of(const Start& start);

  LabelFan& fan_;
  const map::Map* map_ = nullptr;
  LastBlock last_block_{fan_.inside, fan_.arena};
  std::vector<map::Position> positions_;
  // For one block of the target.
  std::vector<uint32_t> times_;
  std::vector<uint64_t> lengths_cm_;
  std::vector<Start> starts_;
  std::vector<uint32_t> tied_sources_;
  std::vector<Trail> to_hubs_;
  std::vector<Trail> from_hubs_;
  std::vector<Trail*> unfinished_;
  std::vector<TrailHop> hops_;
};

}  // namespace kestrel::overlay
