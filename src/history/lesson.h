// What one half hour's driving teaches of a region's roads.
#pragma once

#include <algorithm>
#include <cstdint>
#include <vector>

namespace kestrel::history {

// Counts the half hours of UTC since 1970.
using Slot = int64_t;
constexpr int64_t kSlotMs = 1'800'000;
constexpr Slot slot_at(int64_t unix_ms) { return (unix_ms - (unix_ms < 0 ? kSlotMs - 1 : 0)) / kSlotMs; }
// A vendor's typical week is of no particular time, so its source has a slot that no probe can have.
constexpr Slot kVendorsSlot = -1;

// Tells whether two lessons came from the same probes, and nothing of those.
struct Source {
  static constexpr size_t kMostMarks = 4;
  auto operator<=>(const Source&) const = default;
  bool is_live() const { return marks.empty(); }
  // The live feed may have had any probe of its time.
  bool overlaps(const Source& other) const {
    return slot == other.slot &&
           (is_live() || other.is_live() || std::ranges::find_first_of(marks, other.marks) != marks.end());
  }

  Slot slot = 0;
  // The least of the hashes of a file's rows in that slot. None for the live feed.
  std::vector<uint32_t> marks;
};

// How one segment is driven. A pace is a moving time divided by that at free flow.
struct Going {
  float pace = 1;
  // Net of what the router charges for the turn, so it may be negative.
  float wait_s = 0;
};

struct Lesson {
  struct Road {
    // Counted from the region's first segment.
    uint32_t index = 0;
    Going going;
    float passages = 0;
    // A single driver made all of those. As wide as the rest, so that a checkpoint has no bytes of padding.
    uint32_t is_lone = 0;
  };

  void serialize(auto& serializer) { serializer(source.slot, source.marks, roads); }

  Source source;
  std::vector<Road> roads;
};

}  // namespace kestrel::history
