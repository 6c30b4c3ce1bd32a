#pragma once

#include <algorithm>
#include <vector>

#include "match/piece_graph.h"
#include "traffic/spell.h"

namespace kestrel::traffic {

// Numbers the segments on which a region's owner looks for jams: first the region's own, in order, and then those of
// its rim. So the owners on both sides of a border see all of a short queue that lies across it.
class WatchedSegments {
 public:
  WatchedSegments(const map::Map& map, RegionId region) : own_(map.region(region).segments) {
    std::vector<SegmentId> rim;
    for (const JunctionId junction : match::rim_of(map, region)) {
      for (const SegmentId id : map.leaving(junction)) rim.push_back(id);
    }
    rim_ = map::SharedArray{std::move(rim)};
  }
  WatchedSegments(IdRange<SegmentId> own, map::SharedArray<SegmentId> rim) : own_(own), rim_(std::move(rim)) {}

  const map::SharedArray<SegmentId>& rim() const { return rim_; }
  uint32_t size() const { return own_.size() + rim_.size(); }
  bool is_own(uint32_t index) const { return index < own_.size(); }
  bool contains(SegmentId id) const { return own_.contains(id) || std::ranges::binary_search(rim_, id); }
  uint32_t index_of(SegmentId id) const {
    return own_.contains(id) ? own_.index_of(id) : own_.size() + (std::ranges::lower_bound(rim_, id) - rim_.begin());
  }
  SegmentId operator[](uint32_t index) const { return is_own(index) ? own_[index] : rim_[index - own_.size()]; }

  // An Estimate names only the region's own segments. A spell that is left with no mark must stay, or its car would
  // seem to have overtaken those behind it. Its next fix places it again.
  void drop_marks_on_rim(Spell& spell) const {
    const auto on_rim = std::ranges::remove_if(spell.marks, [this](const auto& mark) { return !is_own(mark.index); });
    spell.marks.erase(on_rim.begin(), on_rim.end());
  }

 private:
  IdRange<SegmentId> own_;
  // The segments are in ascending order.
  map::SharedArray<SegmentId> rim_;
};

}  // namespace kestrel::traffic
