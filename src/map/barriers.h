// What closures and timed rules do to the road graph in one snapshot.
#pragma once

#include <algorithm>
#include <memory>
#include <optional>
#include <vector>

#include "map/map.h"

namespace kestrel::map {

// Names a turn. It belongs to the region of `to`, which holds the junction where it is made.
struct TurnKey {
  auto operator<=>(const TurnKey&) const = default;

  SegmentId to;
  SegmentId from;
};

// The barriers of one region. Every list ascends.
struct Barriers {
  // A segment that is closed, or from which a car can only get out by a closed road or a banned turn.
  struct Stuck {
    static constexpr uint32_t kUnitCm = 1000;
    static constexpr uint32_t kNoWayOut = UINT32_MAX / kUnitCm;
    static uint32_t units_of(uint64_t length_cm) { return std::min<uint64_t>(length_cm / kUnitCm, kNoWayOut); }
    bool operator==(const Stuck&) const = default;

    SegmentId segment;
    // From its head to the nearest open road, in units of kUnitCm. Plans of 0.5.0 and before stop at 255.
    uint32_t way_out = 0;
  };

  bool bans(TurnKey turn) const { return std::ranges::binary_search(banned, turn); }
  bool operator==(const Barriers&) const = default;

  // All the map's turns that may not be made. A stuck segment is entered only on another's nearest way out, or
  // on that of a shut-in town.
  std::vector<TurnKey> banned;
  std::vector<Stuck> stuck;
  // Original segments that no car can now get to, neither by them nor by their copies.
  std::vector<SegmentId> cut_off;
};

// The barriers of every region. A region that has none is null, and so are all in an empty object.
class MapBarriers {
 public:
  bool any() const { return any_; }
  const std::shared_ptr<const Barriers>& of(RegionId region) const {
    static const std::shared_ptr<const Barriers> kNone;
    return region.value < regions_.size() ? regions_[region] : kNone;
  }
  void set(RegionId region, std::shared_ptr<const Barriers> barriers) {
    regions_.resize(std::max<size_t>(regions_.size(), region.value + 1));
    regions_[region] = std::move(barriers);
    any_ = std::ranges::any_of(regions_, [](const auto& one) { return one != nullptr; });
  }

  // Whether one of the map's turns may be made. In a region without barriers, no turn leads into a closed segment.
  bool allows(const Map& map, TurnKey turn, Weight onto) const {
    const Barriers* const here = at(map, turn.to);
    return here == nullptr ? !onto.closed() : !here->bans(turn);
  }
  // Nothing unless the segment is stuck.
  std::optional<uint32_t> way_out_cm(const Map& map, SegmentId id) const {
    const Barriers* const here = at(map, id);
    if (here == nullptr) return std::nullopt;
    const auto found = std::ranges::lower_bound(here->stuck, id, {}, &Barriers::Stuck::segment);
    if (found == here->stuck.end() || found->segment != id) return std::nullopt;
    return found->way_out * Barriers::Stuck::kUnitCm;
  }
  bool is_cut_off(const Map& map, SegmentId original) const {
    const Barriers* const here = at(map, original);
    return here != nullptr && std::ranges::binary_search(here->cut_off, original);
  }

 private:
  const Barriers* at(const Map& map, SegmentId id) const { return any_ ? of(map.region_of(id)).get() : nullptr; }

  IdVector<RegionId, std::shared_ptr<const Barriers>> regions_;
  bool any_ = false;
};

}  // namespace kestrel::map
