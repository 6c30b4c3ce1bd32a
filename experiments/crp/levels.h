// The part of a classic multilevel overlay that follows from the roads alone.
//
// A level is the largest cells of the map's tree that are within some size. A segment between two of a level's cells is
// an exit of its tail's cell and an entry of its head's. Vertices are numbered by the highest level that they cross,
// downwards, so each level's are a prefix.
#pragma once

#include <array>

#include "experiments/rival.h"

namespace kestrel::experiments::crp {

using Vertex = uint32_t;

// A forward search crosses a cell from its entries to its exits, and a backward one the other way.
enum Direction : uint8_t { kForward, kBackward };
constexpr Direction opposite(Direction direction) { return direction == kForward ? kBackward : kForward; }

struct Level {
  // A vertex's shortcuts across the cell that lies ahead of it in one direction.
  struct Row {
    uint32_t cell = 0;
    uint32_t first_time = 0;
    // Of the far ends.
    uint32_t first_end = 0;
    uint32_t size = 0;
  };

  // A cell's exits, or its entries.
  std::span<const Vertex> far_ends(Direction direction, uint32_t cell) const {
    return std::span{ends[direction]}.subspan(first_end[direction][cell],
                                              first_end[direction][cell + 1] - first_end[direction][cell]);
  }
  uint32_t cell_count() const { return first_end[kForward].size() - 1; }

  // By cell: its cell on the next level up.
  HugeVector<uint32_t> parents;
  std::array<HugeVector<uint32_t>, 2> first_end;
  std::array<HugeVector<Vertex>, 2> ends;
  // By vertex.
  std::array<HugeVector<Row>, 2> rows;
};

struct Turns {
  struct Turn {
    Vertex other = 0;
    uint32_t cost_ms = 0;
  };

  std::span<const Turn> of(Vertex vertex) const { return {all.data() + first[vertex], all.data() + first[vertex + 1]}; }

  HugeVector<uint32_t> first;
  HugeVector<Turn> all;
};

struct Levels {
  // Takes the most junctions of a cell on each level, ascending.
  Levels(const map::Map& map, std::span<const uint32_t> cell_sizes);

  size_t bytes() const;

  std::vector<Level> levels;
  // By segment.
  HugeVector<Vertex> vertices;
  // By junction, on the lowest level.
  HugeVector<uint32_t> cells;
  std::array<Turns, 2> turns;
  // Each shortcut's time is kept twice, once in a row of each direction.
  size_t time_count = 0;
};

// One snapshot.
struct Times {
  // By vertex.
  HugeVector<map::Weight> weights;
  HugeVector<uint32_t> shortcuts;
};

// Calls visit(other vertex, time) for the shortcuts on the level below `level`, or below level 0 for the turns.
void for_each_arc(const Levels& levels, const Times& times, size_t level, Direction direction, Vertex vertex,
                  const auto& visit) {
  if (level == 0) {
    for (const auto [other, cost_ms] : levels.turns[direction].of(vertex)) {
      visit(other, arc_ms(cost_ms, times.weights[direction == kForward ? other : vertex]));
    }
    return;
  }
  const Level& below = levels.levels[level - 1];
  const Level::Row row = below.rows[direction][vertex];
  const Vertex* const ends = below.ends[direction].data() + row.first_end;
  const uint32_t* const row_times = times.shortcuts.data() + row.first_time;
  for (uint32_t i = 0; i < row.size; ++i) visit(ends[i], row_times[i]);
}

}  // namespace kestrel::experiments::crp
