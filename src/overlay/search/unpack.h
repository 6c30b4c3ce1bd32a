// From crossings to segments, by the rules in crossing.h. The loops are compiled for every vector width.
#pragma once

#include <vector>

#include "overlay/search/crossing.h"

namespace kestrel::overlay {

// Appends the crossings of an inner cell's children that make up a crossing of it, in driving order.
void split(const Crossing& crossing, std::vector<Crossing>& out);

// Takes the first segment off a crossing of a leaf. The crossing is used up when its time is 0.
SegmentId advance(Crossing& crossing);

// Appends the segments from a vertex of a target's leaf to the target, and returns the position that they lead to.
map::Position arrive(const Step& target, uint32_t vertex, std::vector<SegmentId>& out);

// The parts of one path, which are all unpacked at once so that their cache misses overlap. Each list but the first
// holds indexes of pieces.
struct Pieces {
  // Pieces are linked in driving order, from piece 0 to one whose `next` is 0.
  struct Piece {
    Crossing crossing;
    uint32_t next = 0;
    // How many segments have been walked.
    uint32_t segments = 0;
  };

  // The crossing must take some time.
  uint32_t add_after(uint32_t index, const Crossing& crossing) {
    const uint32_t added = all.size();
    all.push_back({crossing, std::exchange(all[index].next, added)});
    unsplit.push_back(added);
    return added;
  }

  std::vector<Piece> all;
  std::vector<uint32_t> unsplit;
  std::vector<uint32_t> in_leaves;
  // Those that cross a region of the top overlay.
  std::vector<uint32_t> in_regions;
  // Each piece's segments are in driving order.
  std::vector<std::pair<uint32_t, SegmentId>> walked;
  // Scratch space.
  std::vector<Crossing> parts;
};

// Splits those that are `unsplit`, until all are in leaves or regions. A piece turns into the first of its parts.
void split_pieces(Pieces& pieces);
// Walks those that are `in_leaves`, and starts loading their segments' records.
void walk_pieces(const map::Map& map, Pieces& pieces);

}  // namespace kestrel::overlay
