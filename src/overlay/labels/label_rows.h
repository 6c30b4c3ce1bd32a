// Rows of labels in scratch memory, on their way down the tree of cells.
#pragma once

#include "overlay/labels/making_kernels.h"

namespace kestrel::overlay {

using kernels::LabelRow;
using kernels::LabelRows;

// What the kernels may write past their output.
constexpr size_t kSpillBytes = 2 * kCacheLine;

// Rows are an odd number of cache lines apart, or they would crowd into a few sets of the cache.
inline kernels::Scratch take_label_rows(uint32_t rows, uint32_t columns, Arena& arena) {
  const size_t stride = whole_lines(columns) | kLineWords;
  return {arena.take<uint32_t>(rows * stride), stride};
}

inline LabelRows list_rows(kernels::Costs times, kernels::Shape shape, Arena& arena) {
  const std::span rows{arena.take<LabelRow>(shape.rows), shape.rows};
  for (uint32_t i = 0; i < shape.rows; ++i) rows[i] = {times[i], shape.columns};
  return rows;
}

// What a child has for each place on its boundary: `on_cut(i)` for its part of the cut, and else what its parent has.
template <typename T>
std::span<const T> for_child(const Cell& cell, Boundary by, Side side, std::span<const T> above, const auto& on_cut,
                             Arena& arena) {
  const Run cut = cell.cut(by, side), passed = cell.passed(by, side);
  T* const below = arena.take<T>(cut.size + passed.size);
  const uint16_t* const places = cell.child_places(by, side);
  for (uint32_t i = 0; i < cut.size; ++i) below[places[i]] = on_cut(i);
  for (uint32_t i = 0; i < passed.size; ++i) below[places[cut.size + i]] = above[passed.first + i];
  return {below, cut.size + passed.size};
}

}  // namespace kestrel::overlay
