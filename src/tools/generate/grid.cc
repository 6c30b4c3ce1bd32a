#include "tools/generate/grid.h"

#include <algorithm>
#include <cmath>

namespace kestrel::generate {
namespace {

constexpr double kBlockM = 100;
constexpr int64_t kBlocksPerWay = 10;

// A row's nodes, and the ways that run east and north from them.
void draw_row(int64_t side, int64_t y, Sketch& sketch) {
  const auto add_street = [&](OsmId id, OsmId first_node, OsmId stride, int64_t along, int64_t line) {
    if (along % kBlocksPerWay != 0 || along + 1 == side) return;
    Sketch::Way way{id, {}, {{"highway", line % 10 == 0 ? "secondary" : "residential"}}};
    for (int64_t i = 0; i <= std::min(kBlocksPerWay, side - 1 - along); ++i)
      way.nodes.push_back(first_node + i * stride);
    sketch.ways.push_back(std::move(way));
  };
  const auto metres = [&](int64_t blocks) { return (blocks - side / 2.0) * kBlockM; };
  for (int64_t x = 0; x < side; ++x) {
    const OsmId node = 1 + y * side + x;
    sketch.nodes.push_back({node, on_earth({metres(x), metres(y)})});
    add_street(2 * node, node, 1, x, y);
    add_street(2 * node + 1, node, side, y, x);
  }
}

}  // namespace

Pieces unbroken_grid(uint64_t segments) {
  // A side of n junctions has 4 n (n - 1) segments.
  const int64_t side = std::llround((1 + std::sqrt(1.0 + static_cast<double>(segments))) / 2);
  return {static_cast<size_t>(side), [side](size_t row, Sketch& sketch) { draw_row(side, row, sketch); }};
}

}  // namespace kestrel::generate
