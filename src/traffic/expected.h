#pragma once

#include <vector>

#include "history/lesson.h"

namespace kestrel::traffic {

// What lies beneath a region's probes. A road that has none is at this, times the deviation of the roads around it.
struct Expected {
  // One for each segment, or none for free flow.
  std::vector<history::Going> roads;
  // Whether it comes of the fleet's own week, and so includes its usual queues.
  bool is_learned = false;
};

}  // namespace kestrel::traffic
