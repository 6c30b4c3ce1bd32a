// A label's lengths take a route to each place on its region's border, yet a call's paths use only a few of them.
//
// So a label *owes* its lengths. In place of each it has a mark that names the place, in bits that no length uses.
// Paths are chosen by their times alone, so a search adds a mark as it would a length. The sums then tell which lengths
// are due. See journal/calls-near-borders.md.
#pragma once

#include "overlay/search.h"

namespace kestrel::query {

// Gives a label the marks.
void owe_lengths(overlay::Label& label);

// The marks in one row or column of a matrix, whose end was such a label. Borrows the matrix.
class OwedLengths {
 public:
  // `ends` counts the rows of a matrix for a source, and its columns for a target.
  OwedLengths(overlay::Matrix& matrix, overlay::Direction direction, size_t end, size_t ends);

  // Ascending: those on the border whose lengths are due.
  std::vector<uint32_t> places() const;
  // Puts those lengths in place of the marks. False if the label lacks one.
  bool pay(const overlay::Label& label) const;

 private:
  std::vector<uint64_t*> marked_;
};

}  // namespace kestrel::query
