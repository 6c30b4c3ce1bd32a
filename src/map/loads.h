#pragma once

#include <array>

#include "base/prefetch.h"
#include "map/map.h"

namespace kestrel::map {

// Gathers prefetches, and starts them side by side. One whose page is not in the TLB holds up the core until that has
// been looked up, so only those that are a few instructions apart overlap.
class Loads {
 public:
  void add(const void* address) {
    if (count_ == addresses_.size()) start();
    addresses_[count_++] = address;
  }
  // With the flags of the next, which say whether that is a copy of it.
  void add_segment(const Map& map, SegmentId id) {
    add(&map.segment(id));
    add(reinterpret_cast<const char*>(&map.segment(id).flags) + sizeof(Segment));
  }
  void add_place_of_turns(const Map& map, SegmentId id) { add(&map.arrays().first_turn[id.value]); }
  // Needs their place.
  void add_turns(const Map& map, SegmentId id) {
    const std::span<const Turn> turns = map.turns(id);
    add(turns.data());
    add(turns.data() + turns.size());
  }

  void start() {
    for (size_t index = 0; index < count_; ++index) prefetch(addresses_[index]);
    count_ = 0;
  }

 private:
  std::array<const void*, 128> addresses_;
  size_t count_ = 0;
};

}  // namespace kestrel::map
