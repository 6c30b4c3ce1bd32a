#pragma once

#include <vector>

#include "base/square.h"
#include "history/lesson.h"

namespace kestrel::traffic {

// What lies beneath a region's probes. A road that has none is at this, times the deviation of the roads around it.
struct Expected {
  // One for each segment, or none for free flow.
  std::vector<history::Going> roads;
  // Whether it comes of the fleet's own week, and so includes its usual queues.
  bool is_learned = false;
  // Ascending. Those where a vendor's live speeds are among any region's roads, and can date the place.
  std::vector<Square> vendor_squares;
};

}  // namespace kestrel::traffic
