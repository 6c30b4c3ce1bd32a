// The lengths of the paths whose times a LabelFan has found.
//
// A path leaves its source's block, hops from block to block on the way to its hub and from it, and enters the target's
// block. The labels tell where. The parts up to the last block are legs, and a PathTree measures those within it.
//
// No rule for ties is needed: a source gets no length if its fastest paths part before the target's block, or differ in
// length.
#pragma once

#include <vector>

#include "overlay/labels/hub_walker.h"
#include "overlay/labels/label_fan.h"
#include "overlay/labels/legs.h"
#include "overlay/search/path_tree.h"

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
    // The index of the trail from its hub, or of its entry.
    uint32_t onwards = 0;
    uint64_t length_cm = 0;
  };
  struct Start {
    const LabelFan::Foot* foot = nullptr;
    uint32_t leg = 0;
    uint32_t trail = 0;
  };
  struct TrailHop {
    Trail* trail = nullptr;
    Hop hop;
    // If it has to be measured.
    uint32_t leg = 0;
  };

  // Takes the times that the fan has just given, and lengths that are all PathTree::kUntold. Sets those that it can.
  void measure(const Costs& costs, std::span<const uint32_t> times, std::span<uint64_t> lengths_cm,
               std::vector<RegionId>& regions);
  bool start(const LabelFan::Group& group, const LabelFan::Foot& foot, uint32_t time, size_t first_trail);
  bool add_trail_to_hub(const LabelFan::Group& group, uint32_t exit);
  uint32_t trail_from_hub(uint32_t hub, uint32_t time);
  uint32_t add_leg(const Leg& leg) {
    legs_.push_back(leg);
    return legs_.size() - 1;
  }
  void follow_trails();
  void measure_hops_and_starts();
  uint64_t length_of(const Start& start) const;

  LabelFan& fan_;
  const map::Map* map_ = nullptr;
  PathTree inside_{fan_.inside, fan_.arena};
  std::vector<map::Position> positions_;
  // For one block of the target.
  std::vector<uint32_t> times_;
  std::vector<uint64_t> lengths_cm_;
  std::vector<Leg> legs_;
  std::vector<Start> starts_;
  std::vector<uint32_t> tied_sources_;
  std::vector<Trail> to_hubs_;
  std::vector<Trail> from_hubs_;
  std::vector<Trail*> unfinished_;
  std::vector<TrailHop> hops_;
  std::vector<Hop> last_hop_;
  std::vector<PathTree::Entry> entries_;
};

}  // namespace kestrel::overlay
