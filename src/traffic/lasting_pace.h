#pragma once

#include <cstdint>

namespace kestrel::traffic {

// The last half hour's mean pace of one group of roads in one patch: see estimate/zones.h. It holds on any map.
struct LastingPace {
  // With this group, `pace` is the fewest Road::queue_ticks that any of its roads has left. 0.11.0 passes over it.
  static constexpr uint32_t kOldestQueue = 6;

  int32_t row = 0;
  int32_t column = 0;
  // 0 to 2 are the groups. With 3 to 5, `pace` is their time lost in lone queues for each minute of `weight`.
  uint32_t group = 0;
  float pace = 1;
  float weight = 0;
};

}  // namespace kestrel::traffic
