#pragma once

#include <vector>

#include "overlay/search/crossing.h"

namespace kestrel::overlay {

// Measures paths by unpacking them. Lengths are not stored, which would double every snapshot's memory and time; but
// the paths of one call share most of their parts, so recent parts are remembered.
class Odometer {
 public:
  // Forgets all parts. With `inside_regions` false, lengths mean nothing, and only regions() is of use.
  // `costs` may be null if no path leaves a region.
  void reset(const map::Map& map, const Costs* costs, bool inside_regions);

  uint64_t length_of(const Crossing& crossing);
  uint64_t length_of(Reach reach);
  uint64_t length_of(const LeafPath& path, const Step& target);
  // Of a summit's reach from the source and its crossing.
  uint64_t length_to_summit(const Summit& summit) { return length_of(summit.source) + length_of(summit.crossing); }
  // For a part that will not be asked for again.
  uint64_t measure(const Crossing& crossing);
  uint64_t measure(Reach reach);

  const map::Map& map() const { return *map_; }
  // Ascending: the regions that the paths since reset() pass through from an entry to an exit.
  const std::vector<RegionId>& regions() const { return regions_; }

 private:
  struct Memory {
    const void* owner = nullptr;
    uint64_t places = 0;
    uint64_t length_cm = 0;
    uint64_t round = 0;
  };

  uint64_t remember(const void* owner, uint64_t places, const auto& measure);
  uint64_t length_to_target(const Step& target, uint32_t vertex);
  uint64_t walked_length() const;

  const Costs* costs_ = nullptr;
  const map::Map* map_ = nullptr;
  bool inside_regions_ = true;
  uint64_t round_ = 0;
  std::vector<Memory> memories_;
  std::vector<Crossing> pending_;
  std::vector<SegmentId> walked_;
  std::vector<RegionId> regions_;
};

inline uint32_t length_to_head(const map::Map& map, map::Position position) {
  const map::Segment& segment = map.segment(position.segment);
  return segment.length_cm - map::part_cm(segment, position.offset);
}

// The length of a crossing of a kRegion cell.
inline uint64_t border_length(const Costs& costs, const Crossing& crossing) {
  const size_t row = size_t{crossing.from} * crossing.cell->boundary[kExits];
  return costs.top->border(crossing.cell->region).lengths_cm[row + crossing.to];
}

// The length of a reach of a label's step.
inline uint64_t label_length(Reach reach) {
  const std::vector<uint64_t>& lengths = reach.step->label->lengths_cm;
  return lengths.empty() ? 0 : lengths[reach.place];
}

}  // namespace kestrel::overlay
