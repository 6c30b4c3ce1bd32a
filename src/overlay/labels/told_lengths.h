// Sums of lengths that may be PathTree::kUntold.
#pragma once

#include "overlay/labels/label_kernels.h"
#include "overlay/search/odometer.h"
#include "overlay/search/path_tree.h"

namespace kestrel::overlay {

// From this bit on, a length may hold the tag of the LateTarget at which its path ends.
constexpr int kTagShift = 48;

inline uint64_t length_at(const uint8_t* label) {
  const uint32_t length_cm = kernels::label_at(label, 0);
  return length_cm == kFar ? PathTree::kUntold : length_cm;
}

inline uint64_t add_lengths(uint64_t a, uint64_t b) {
  return std::max(a, b) == PathTree::kUntold ? PathTree::kUntold : a + b;
}

}  // namespace kestrel::overlay
