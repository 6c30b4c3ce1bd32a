// Measures many paths at once. They are unpacked from the top down, one cell at a time, so each cell's matrices are
// loaded once, and a part that several paths share is unpacked once.
#pragma once

#include <deque>
#include <unordered_map>
#include <vector>

#include "overlay/search/odometer.h"

namespace kestrel::overlay {

class JointLengths {
 public:
  // Names a length, which is known once measure() has run.
  using Sum = uint32_t;
  static constexpr Sum kZero = 0;

  // The odometer measures within leaves, and across the regions of the top overlay.
  explicit JointLengths(Odometer& odometer) : odometer_(odometer) {}

  Sum new_sum(uint64_t length_cm = 0) {
    lengths_cm_.push_back(length_cm);
    return lengths_cm_.size() - 1;
  }
  // Parts are shared best if those in lower cells are added first.
  void add(Sum sum, Reach reach) { added_in(*reach.step->cell.cell).reaches.push_back({reach, sum}); }
  void add(Sum sum, const Crossing& crossing) { added_in(*crossing.cell.cell).crossings.push_back({crossing, sum}); }

  void measure();
  uint64_t length_cm(Sum sum) const { return lengths_cm_[sum]; }

 private:
  template <typename Part>
  struct Term {
    Part part;
    Sum sum = kZero;
  };
  // All in one cell, or in a region's root and its stand-in in the top overlay.
  struct Terms {
    std::vector<Term<Reach>> reaches;
    std::vector<Term<Crossing>> crossings;
  };
  struct Link {
    Sum whole;
    Sum part;
  };

  Terms& added_in(const Cell& cell);
  void take_added(const Cell* cell, Terms& terms);
  void unpack(Terms& terms, size_t depth);
  template <typename Part>
  void merge_equal(std::vector<Term<Part>>& terms);

  Odometer& odometer_;
  std::vector<uint64_t> lengths_cm_{0};
  // A sum is a part before it is a whole.
  std::vector<Link> links_;
  std::unordered_map<const Cell*, Terms> added_;
  std::vector<const Cell*> added_cells_;
  // Scratch space: the children's terms at each depth, and a hash table of indexes of terms.
  std::deque<std::array<Terms, 2>> below_;
  std::vector<uint32_t> slots_;
  std::vector<Crossing> parts_;
};

}  // namespace kestrel::overlay
