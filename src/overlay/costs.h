// The part of the overlay that follows from one snapshot's weights.
//
//   auto layout = std::make_shared<const RegionLayout>(map, region);  // Once.
//   auto costs = customize(layout, weights);                          // Every snapshot, on nodes that hold the region.
//   BorderCosts border = border_costs(*costs);                        // Every snapshot, on one node; sent to all.
//   auto top = customize(top_layout, every_regions_border);           // Every snapshot, on every query node.
//
// Everything here is immutable once made, and safe to share between threads. The work runs in parallel in the caller's
// TBB arena, and its result does not depend on the threads or the processor.
#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/error.h"
#include "overlay/layout.h"

namespace kestrel::overlay {

// The time of a path that does not exist, or takes this long or longer.
constexpr uint32_t kNoPath = (1U << 31) - 1;

struct Cell;

// The cost matrices of one region's cells. Dropping it hands its memory to the layout, for the next snapshot.
class RegionCosts {
 public:
  struct Parts;
  RegionCosts(std::shared_ptr<const RegionLayout> layout, std::shared_ptr<const Parts> parts);

  const RegionLayout& layout() const { return *layout_; }
  const std::shared_ptr<const RegionLayout>& shared_layout() const { return layout_; }
  // Of one of the region's own segments.
  map::Weight weight(SegmentId segment) const;
  // With what it shares with other snapshots.
  size_t bytes() const;
  // Without what it shares with other costs of its region, but with what its layout does not share.
  size_t bytes_beyond(const RegionCosts& other) const;

  // As in BorderCosts.
  std::span<const uint32_t> times_through() const;
  // The weights, and this snapshot's copy of the layout's cells, which says where the matrices are from there.
  const uint32_t* words() const { return words_; }
  const Cell* cells() const { return cells_; }
  const Parts& parts() const { return *parts_; }

 private:
  std::shared_ptr<const RegionLayout> layout_;
  std::shared_ptr<const Parts> parts_;
  const uint32_t* words_;
  const Cell* cells_;
};

// Takes one weight, or one speed, for each of layout->segments(), and keeps no reference to them. `waits` has as many,
// or none. Cells whose speeds are as in `previous` are shared with it, and the result is the same either way. Given the
// last reference to `previous`, it works in that one's memory.
std::shared_ptr<const RegionCosts> customize(std::shared_ptr<const RegionLayout> layout,
                                             std::span<const map::Weight> weights,
                                             std::shared_ptr<const RegionCosts> previous = nullptr);
std::shared_ptr<const RegionCosts> customize(std::shared_ptr<const RegionLayout> layout,
                                             std::span<const map::Speed> speeds, std::span<const map::Wait> waits = {},
                                             std::shared_ptr<const RegionCosts> previous = nullptr);
// The same for another metric. It shares cells with `previous` only while that leaves room for the snapshots to come,
// and otherwise has memory of its own, which goes back to the system with it.
std::shared_ptr<const RegionCosts> customize_beside(std::shared_ptr<const RegionLayout> layout,
                                                    std::span<const map::Speed> speeds,
                                                    std::span<const map::Wait> waits,
                                                    std::shared_ptr<const RegionCosts> previous);

// All that the rest of the map needs to know of a region: the fastest way through it from each entry to each exit.
// A way through starts at the entry's head and includes the whole exit, so no weight is shared between regions, and
// regions of different ages still make one graph.
struct BorderCosts {
  std::string to_bytes() const;
  // Fails unless the bytes are of this version and fit that region of that map.
  static Result<BorderCosts> from_bytes(const map::Map& map, RegionId region, std::string_view bytes);
  bool operator==(const BorderCosts&) const = default;

  // A row an entry and a column an exit, in the overlay's own order.
  std::vector<uint32_t> times_ms;
  std::vector<uint64_t> lengths_cm;
};

BorderCosts border_costs(const RegionCosts& costs);

using Borders = IdVector<RegionId, std::shared_ptr<const BorderCosts>>;

// The cost matrices of the cells above the regions.
class TopCosts {
 public:
  TopCosts(std::shared_ptr<const TopLayout> layout, Borders borders, std::shared_ptr<const RegionCosts::Parts> parts);

  const TopLayout& layout() const { return *layout_; }
  const std::shared_ptr<const TopLayout>& shared_layout() const { return layout_; }
  const BorderCosts& border(RegionId region) const { return *borders_[region]; }
  size_t bytes() const;
  // Without the borders, and what it shares with the other.
  size_t bytes_beyond(const TopCosts& other) const;

  // As in RegionCosts, with no weights.
  const uint32_t* words() const { return reinterpret_cast<const uint32_t*>(cells_); }
  const Cell* cells() const { return cells_; }
  const RegionCosts::Parts& parts() const { return *parts_; }

 private:
  std::shared_ptr<const TopLayout> layout_;
  Borders borders_;
  std::shared_ptr<const RegionCosts::Parts> parts_;
  const Cell* cells_;
};

// Takes the border of every region of the map. Cells whose regions have the same times as in `previous` are shared
// with it, and the result is the same either way.
std::shared_ptr<const TopCosts> customize(std::shared_ptr<const TopLayout> layout, Borders borders,
                                          const std::shared_ptr<const TopCosts>& previous = nullptr);
// For another metric, as for a region.
std::shared_ptr<const TopCosts> customize_beside(std::shared_ptr<const TopLayout> layout, Borders borders,
                                                 const std::shared_ptr<const TopCosts>& previous = nullptr);

class RegionLabels;

// What one node knows of one snapshot.
struct Costs {
  const map::Map& map() const { return top->layout().map(); }

  std::shared_ptr<const TopCosts> top;
  // One for each region of the map: null unless held, and else from the same weights as its border in `top`.
  IdVector<RegionId, std::shared_ptr<const RegionCosts>> regions;
  // Empty, or one for each region: null, or made from its costs. See labels.h.
  IdVector<RegionId, std::shared_ptr<const RegionLabels>> labels;
  // Of every region, held or not.
  map::MapBarriers barriers;
};

}  // namespace kestrel::overlay
