#include "experiments/crp/levels.h"

#include <numeric>

namespace kestrel::experiments::crp {
namespace {

// One level's cell for each junction.
struct Partition {
  Partition(const map::Map& map, uint32_t most_junctions) { add(map, map.cell(CellId{0}), most_junctions); }

  void add(const map::Map& map, const map::Cell& cell, uint32_t most_junctions) {
    if (cell.is_leaf() || cell.junctions.size() <= most_junctions) {
      cells.resize(cell.junctions.last.value, count++);
      return;
    }
    add(map, map.cell(cell.left), most_junctions);
    add(map, map.cell(cell.right), most_junctions);
  }

  // The cell that a search enters from this segment.
  uint32_t ahead(const map::Segment& segment, Direction direction) const {
    return cells[direction == kForward ? segment.head : segment.tail];
  }
  bool is_crossed_by(const map::Segment& segment) const { return cells[segment.tail] != cells[segment.head]; }

  IdVector<JunctionId, uint32_t> cells;
  uint32_t count = 0;
};

// Groups items by key. `emit` is called twice, with a function that takes a key and an item.
template <typename Item>
void group(size_t keys, HugeVector<uint32_t>& first, HugeVector<Item>& items, const auto& emit) {
  first.assign(keys + 2, 0);
  emit([&](size_t key, Item /*item*/) { ++first[key + 2]; });
  std::partial_sum(first.begin(), first.end(), first.begin());
  items.resize(first.back());
  emit([&](size_t key, Item item) { items[first[key + 1]++] = item; });
  first.pop_back();
}

// Takes the segments that cross the level, by vertex.
Level make_level(const map::Map& map, const Partition& partition, std::span<const SegmentId> crossing,
                 size_t& time_count) {
  Level level;
  for (const Direction direction : {kForward, kBackward}) {
    group(partition.count, level.first_end[direction], level.ends[direction], [&](const auto& add) {
      for (Vertex vertex = 0; vertex < crossing.size(); ++vertex) {
        add(partition.ahead(map.segment(crossing[vertex]), opposite(direction)), vertex);
      }
    });
  }
  for (const Direction direction : {kForward, kBackward}) {
    level.rows[direction].resize(crossing.size());
    for (uint32_t cell = 0; cell < partition.count; ++cell) {
      const uint32_t size = level.far_ends(direction, cell).size();
      for (const Vertex vertex : level.far_ends(opposite(direction), cell)) {
        level.rows[direction][vertex] = {cell, static_cast<uint32_t>(time_count), level.first_end[direction][cell],
                                         size};
        time_count += size;
      }
    }
  }
  return level;
}

Turns make_turns(const map::Map& map, const HugeVector<Vertex>& vertices, Direction direction) {
  Turns turns;
  group(vertices.size(), turns.first, turns.all, [&](const auto& add) {
    for (const SegmentId id : map.segments()) {
      for (const map::Turn& turn : map.turns(id)) {
        const Vertex from = vertices[id.value], to = vertices[turn.to.value];
        direction == kForward ? add(from, {to, turn.cost_ms}) : add(to, {from, turn.cost_ms});
      }
    }
  });
  return turns;
}

}  // namespace

Levels::Levels(const map::Map& map, std::span<const uint32_t> cell_sizes) : vertices(map.segments().size()) {
  std::vector<Partition> partitions;
  for (const uint32_t size : cell_sizes) partitions.emplace_back(map, size);
  cells.assign(partitions.front().cells.begin(), partitions.front().cells.end());

  // Grouped by how many levels they do not cross.
  HugeVector<uint32_t> first_segment;
  HugeVector<SegmentId> segments;
  group(partitions.size() + 1, first_segment, segments, [&](const auto& add) {
    for (const SegmentId id : map.segments()) {
      add(std::ranges::count_if(partitions, [&](const Partition& p) { return !p.is_crossed_by(map.segment(id)); }), id);
    }
  });
  for (Vertex vertex = 0; vertex < segments.size(); ++vertex) vertices[segments[vertex].value] = vertex;
  turns = {make_turns(map, vertices, kForward), make_turns(map, vertices, kBackward)};

  for (size_t i = 0; i < partitions.size(); ++i) {
    const std::span crossing{segments.data(), first_segment[partitions.size() - i]};
    Level& level = levels.emplace_back(make_level(map, partitions[i], crossing, time_count));
    level.parents.resize(partitions[i].count);
    if (i + 1 == partitions.size()) break;
    for (const JunctionId id : map.junctions()) level.parents[partitions[i].cells[id]] = partitions[i + 1].cells[id];
  }
}

size_t Levels::bytes() const {
  size_t total = bytes_of(vertices, cells);
  for (const Direction direction : {kForward, kBackward}) {
    total += bytes_of(turns[direction].first, turns[direction].all);
    for (const Level& level : levels) {
      total += bytes_of(level.first_end[direction], level.ends[direction], level.rows[direction]);
    }
  }
  for (const Level& level : levels) total += bytes_of(level.parents);
  return total;
}

}  // namespace kestrel::experiments::crp
