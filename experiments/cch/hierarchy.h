// The part of a customizable contraction hierarchy that follows from the roads alone.
//
// It is directed, so the shortcuts that turn restrictions and one-way roads make useless are left out. Ranks are a
// postorder of the elimination tree. All of a vertex's arcs lead to its ancestors, so an arc names its upper end by
// that one's depth: this takes 16 bits, and a search's labels are one short array.
#pragma once

#include "experiments/rival.h"

namespace kestrel::experiments::cch {

using Rank = uint32_t;
using Depth = uint16_t;

struct Vertex {
  // Of a root: more than any rank.
  Rank parent = 0;
  // Its arcs to ancestors are followed by those from ancestors, each by ascending depth.
  uint32_t first_arc = 0;
  uint16_t arcs_out = 0;
  Depth depth = 0;
};

struct Hierarchy {
  static constexpr uint32_t kNone = ~0U;
  enum Direction : uint8_t { kOut, kIn };

  // Throws a Failure if the tree is deeper than 65,535.
  explicit Hierarchy(const map::Map& map);

  Rank size() const { return ranks.size(); }
  // The first and the end.
  std::pair<uint32_t, uint32_t> arcs(Rank rank, Direction direction) const {
    const uint32_t middle = vertices[rank].first_arc + vertices[rank].arcs_out;
    return direction == kOut ? std::pair{vertices[rank].first_arc, middle}
                             : std::pair{middle, vertices[rank + 1].first_arc};
  }
  size_t bytes() const { return bytes_of(ranks, vertices, upper_ends, arc_of_turn); }

  // By segment.
  HugeVector<Rank> ranks;
  // By rank, and one more.
  HugeVector<Vertex> vertices;
  HugeVector<Depth> upper_ends;
  // None for a turn from a segment onto itself.
  HugeVector<uint32_t> arc_of_turn;
  // More than any depth.
  uint32_t height = 0;
};

}  // namespace kestrel::experiments::cch
