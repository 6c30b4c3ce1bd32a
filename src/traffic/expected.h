#pragma once

#include <vector>

#include "base/square.h"
#include "history/lesson.h"

namespace kestrel::traffic {

// What lies beneath a region's probes. A road that has none is at this, times the deviation of the roads around it.
struct Expected {
  // A vendor's speed is today's, so no deviation applies to it.
  bool is_vendors(size_t index) const { return !replaced_paces.empty() && replaced_paces[index] > 0; }
  // The binding stops compiling if a member is added and not listed.
  void serialize(auto& serializer) {
    auto& [goings, learned, squares, paces] = *this;
    serializer(goings, learned, squares, paces);
  }

  // One for each segment, or none for free flow.
  std::vector<history::Going> roads;
  // Whether it comes of the fleet's own week, and so includes its usual queues.
  bool is_learned = false;
  // Ascending. Those where a vendor's live speeds are among any region's roads, and can date the place.
  std::vector<Square> vendor_squares;
  // One for each segment, or none. Where a vendor gives the road, the pace that it would else have, and otherwise 0.
  std::vector<float> replaced_paces;
};

}  // namespace kestrel::traffic
