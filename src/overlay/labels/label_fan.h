// Many sources to one target, as in a matching call, by labels.
//
// The sources are grouped by block. Each group gets the times from its block's exits to the target, by the hubs that
// may matter to any of its sources, and the times from those hubs to the target are found once for all groups.
#pragma once

#include <vector>

#include "overlay/cells/line_queue.h"
#include "overlay/cells/scratch_times.h"
#include "overlay/labels/block_end.h"
#include "overlay/labels/gate_room.h"

namespace kestrel::overlay {

// One search, and what it leaves in the arena. Borrows that, and clears it for each call.
struct LabelFan {
  // Some hubs that a group has tried, with the times from them to the target.
  struct Tried {
    kernels::Hubs hubs;
    const uint32_t* onwards = nullptr;
    const Tried* more = nullptr;
  };

  // One position of a source.
  struct Foot {
    map::Position position;
    uint32_t source = 0;
    // Where its table starts in the queue of loads.
    uint32_t first_four = 0;
    const BlockLeaf* leaf = nullptr;
    // Padded: to its block's exits.
    uint32_t* times = nullptr;
  };

  struct Group {
    const Block* block = nullptr;
    std::span<Foot> feet;
    // Padded: from the exits to the target. Exact for those by which a fastest path of one of its sources leaves.
    uint32_t* times = nullptr;
    // They include the hubs of all those paths. A hub may come twice.
    const Tried* tried = nullptr;
  };

  // A cell of the target's block.
  struct Visit {
    const Cell* cell = nullptr;
    // The target's step in it, if it has one.
    const Step* step = nullptr;
    const Visit* parent = nullptr;
    Side side = kLeft;
    // These are the times from its exits to the target, within the block.
    const uint32_t* times = nullptr;
    std::array<Visit*, 2> children{};
    // This links the visits that hold feet, from the top down.
    Visit* next = nullptr;
  };

  // block_descent.h describes how a descent works.
  struct Descent {
    Visit* root = nullptr;
    std::span<const Foot> feet;
    std::span<Visit*> leaves;
  };

  explicit LabelFan(Arena& arena) : arena(arena) {}

  // Gives each source its time, or kNoPath where labels cannot tell: it is in another region, its time is kFar or more,
  // or a path that leaves the region might be as fast. False, and writes nothing, if the target's region has no labels.
  bool run(const Costs& costs, std::span<const End> sources, const End& target, std::span<uint32_t> times);

  Arena& arena;
  const RegionLabels* labels = nullptr;
  std::span<BlockEnd> targets;
  // What depends on the target is for the last of its blocks.
  std::span<Group> groups;
  // This descent finds the paths that stay in that block.
  Descent descent;
  LineQueue lines;
  std::unique_ptr<GateRoom> gate_room = std::make_unique<GateRoom>();
};

}  // namespace kestrel::overlay
