// Copies of segments remember how a car came, where its choices depend on that. See map::Segment.
#pragma once

#include <map>

#include "map/road_network.h"

namespace kestrel::import {

// Adds copies to a network that has none, after all its other segments. Borrows the network.
class Copies {
 public:
  explicit Copies(map::RoadNetwork& network) : network_(network), first_(network.segments.size()) {}

  // For cars that are partway through a restriction via ways.
  SegmentId add(SegmentId of, std::span<const map::Turn> turns);
  // For cars that have entered a zone. `of` may be a copy itself.
  SegmentId add_for_zone(SegmentId of, std::span<const map::Turn> turns);

  SegmentId first() const { return SegmentId{first_}; }
  // What a zone's copy stands for: an original, or a restriction's copy. Any other segment stands for itself.
  SegmentId model_of(SegmentId id) const { return id.value < first_ ? id : models_[id.value - first_]; }
  SegmentId original_of(SegmentId id) const { return id.value < first_ ? id : originals_[id.value - first_]; }

  // Records that cars get onto an original only by these copies of it. Most originals have none.
  void set_only_ways_in(SegmentId original, std::vector<SegmentId> ways) { only_ways_in_[original] = std::move(ways); }
  std::span<const SegmentId> only_ways_in(SegmentId original) const {
    const auto found = only_ways_in_.find(original);
    return found == only_ways_in_.end() ? std::span<const SegmentId>{} : found->second;
  }

  // Renumbers the segments, so that each original is followed by its copies and each model by its zones' copies.
  void move_to_originals() &&;

 private:
  std::vector<SegmentId> order_by_road() const;

  map::RoadNetwork& network_;
  size_t first_;
  std::vector<SegmentId> models_;
  std::vector<SegmentId> originals_;
  std::map<SegmentId, std::vector<SegmentId>> only_ways_in_;
};

}  // namespace kestrel::import
