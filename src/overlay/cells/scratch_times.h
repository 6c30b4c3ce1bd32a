// Times in an arena that start as kNoPath, for the kernels to lower.
#pragma once

#include "overlay/cells/arena.h"
#include "overlay/cells/kernels.h"

namespace kestrel::overlay {

inline uint32_t* take_times(uint32_t count, Arena& arena) {
  auto* const times = arena.take<uint32_t>(count);
  kernels::fill_no_path(times, count);
  return times;
}

// Not cleared.
inline kernels::Scratch take_blank_rows(size_t rows, size_t columns, Arena& arena) {
  return {arena.take<uint32_t>(rows * whole_lines(columns)), whole_lines(columns)};
}

inline kernels::Scratch take_rows(size_t rows, size_t columns, Arena& arena) {
  return {take_times(rows * whole_lines(columns), arena), whole_lines(columns)};
}

}  // namespace kestrel::overlay
