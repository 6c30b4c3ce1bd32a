// Moves a table's sums to other segments: to the same roads on another map, or in another profile.
#pragma once

#include <map>

#include "history/table.h"

namespace kestrel::history {

// One of a region's segments that is, wholly or in part, the same road as some other segment.
struct SameRoad {
  uint32_t index = 0;
  // How much of it a passage of the other covers.
  float share = 1;
  // What the other's pace is multiplied by.
  float pace_factor = 1;
  // Whether it has the other's end, and so its wait.
  bool has_end = true;
};

// Finds a segment of `from` in a region of another map, by OSM identity. It keeps its speed under new tags.
std::vector<SameRoad> find_same_roads(const map::Map& from, SegmentId segment, const map::Map& to, RegionId region);

// The driving on a segment of `from`, on those of the region's that are the same road.
std::vector<Lesson::Road> carry_road(const map::Map& from, SegmentId segment, const Lesson::Road& driven,
                                     const map::Map& to, RegionId region);

bool shares_a_road(const map::Map& from, RegionId source, const map::Map& to, RegionId region);

// Makes one table of a region from tables of other regions. A road that is not found there is left behind.
class Carrier {
 public:
  using Finder = std::function<std::vector<SameRoad>(SegmentId)>;

  Carrier(map::Map to, RegionId region) : to_(std::move(to)), region_(region) {}

  // Where the two maps' clocks differ in the slot `clocks_at`, the driving keeps to the moments at which it took place.
  // Without that it keeps to its local hours. Returns whether any road was found.
  bool add(const map::Map& from, RegionId source, const Table& table, const Finder& find,
           std::optional<Slot> clocks_at);
  Table finish() &&;

 private:
  // A flow that some of a new flow's roads were in.
  struct Origin {
    // How long those roads were driven.
    float seconds = 0;
    std::vector<FlowSum> folded;
    std::vector<FlowSum> prior;
  };

  map::Map to_;
  RegionId region_;
  Table carried_;
  std::map<Flow, std::vector<Origin>> origins_;
};

}  // namespace kestrel::history
