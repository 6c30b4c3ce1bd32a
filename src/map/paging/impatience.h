// For work that cannot know beforehand which roads it will read, on a thread that others wait for.
#pragma once

#include <stdexcept>

#include "map/map.h"

namespace kestrel::map {

struct MissingRoads : std::runtime_error {
  MissingRoads() : runtime_error("a part of the map has not come") {}
};

// While one lasts, its thread's await_roads() gives up on a part of the map that is slow to come.
class Impatience {
 public:
  Impatience();
  Impatience(const Impatience&) = delete;
  ~Impatience();
};

// Call it before reading a segment that may be far away, its original or copies, or their turns and junctions. Under
// Impatience it has them fetched and kept, or throws MissingRoads. Otherwise it leaves the waiting to the read.
void await_roads(const Map& map, SegmentId id);
// Likewise for anything else in the map's arrays.
void await_bytes(const Map& map, std::span<const std::byte> bytes);
template <typename T>
T awaited(const Map& map, const T& record) {
  await_bytes(map, std::as_bytes(std::span{&record, 1}));
  return record;
}

}  // namespace kestrel::map
