#pragma once

#include <vector>

#include "overlay/cells/leaf_sweeps.h"
#include "overlay/labels/block_lengths.h"

namespace kestrel::overlay {

// The scratch memory of one GateSearch at a time. A leaf that it opens gets a *panel* of slots in each array, or
// several if it is that wide. Panel 0 stands for all the leaves that it does not go to, and has no entries.
struct GateRoom {
  // All but a few leaves have no more entries or exits.
  static constexpr uint32_t kWidth = 16;
  static constexpr uint32_t kMostPanels = 1024;
  // The spare slots keep the arrays out of each other's sets of the cache.
  static constexpr uint32_t kSlots = kMostPanels * kWidth + 13 * kLineWords;

  // This is a leaf that holds targets.
  struct LastLeaf {
    CellCosts cell;
    std::span<const kernels::LateTarget> targets;
    // These are the times from each vertex to the targets, by paths within the leaf.
    const uint32_t* times = nullptr;
    // GateLengths keeps the lengths of those paths here.
    uint64_t* lengths_cm = nullptr;
  };

  struct Visit {
    LeafLengths lengths;
    // This is the first slot of the whole leaf.
    uint32_t first_slot = 0;
    uint32_t leaf = 0;
    LastLeaf* last = nullptr;
  };

  // What passing one of a panel's exits needs.
  struct ExitRows {
    const uint32_t* first = nullptr;
    uint32_t entries = 0;
    uint32_t first_slot = 0;
  };

  // Empties the room, and readies it for so many leaves.
  void clear(uint32_t leaves) {
    for (const Visit& visit : std::span{visits + 1, panels - 1}) panels_of_leaves[visit.leaf] = 0;
    make_room_for(leaves);
    std::fill_n(has_news, panels, 0);
    panels = 1;
    rows[0].first = from_exits;
    from_exits[0] = kNoPath;
  }
  void make_room_for(uint32_t leaves) {
    if (panels_of_leaves.size() < leaves) panels_of_leaves.resize(leaves);
  }
  // 0 unless it is open.
  uint32_t panel_of(uint32_t leaf) const { return panels_of_leaves[leaf]; }

  // For entries: the best time so far from the head to a target, and the time with which each was last passed. That is
  // 0 in the slots that are spare.
  alignas(kCacheLine) uint32_t times[kSlots]{};
  uint32_t passed[kSlots]{};
  // For exits: that time again, and the same gate's slot as an entry.
  uint32_t from_exits[kSlots]{};
  uint32_t entry_slots[kSlots]{};
  // The gates of one wave, as entries and as exits.
  uint32_t wave[kSlots]{};
  uint32_t exits[kSlots]{};
  // For each panel, whether it may have entries to pass.
  uint8_t has_news[kMostPanels]{};
  const uint32_t* links[kMostPanels]{};
  ExitRows rows[kMostPanels];
  Visit visits[kMostPanels];
  uint32_t panels = 1;
  std::vector<uint16_t> panels_of_leaves;
};

}  // namespace kestrel::overlay
