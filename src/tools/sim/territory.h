// The part of a map that one of several load processes drives and dispatches in.
#pragma once

#include <cstdint>
#include <limits>

#include "tools/sim/places.h"

namespace kestrel::sim {

// A strip from south to north. Splitting by place keeps each pickup's nearest drivers in one process, so a call is the
// same for any number of shards, except within a few kilometres of a strip's edge.
class Territory {
 public:
  // The whole map.
  Territory() = default;
  // The strips of all shards cover the map, and have about the same number of segments.
  Territory(const Places& places, uint32_t shard, uint32_t shards);

  bool has(Coordinate place) const { return place.x >= west_ && place.x < east_; }
  // Whether a driver there could be among those of a pickup in the strip.
  bool is_near(Coordinate place) const { return place.x >= west_ - kMargin && place.x < east_ + kMargin; }

 private:
  // A fifth of a degree.
  static constexpr int64_t kMargin = 2'000'000;

  int64_t west_ = std::numeric_limits<int32_t>::min();
  int64_t east_ = std::numeric_limits<int32_t>::max();
};

}  // namespace kestrel::sim
