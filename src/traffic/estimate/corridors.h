#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "base/huge_pages.h"
#include "map/map.h"
#include "traffic/estimate/watched_segments.h"
#include "traffic/sparse_array.h"
#include "traffic/spell.h"

namespace kestrel::traffic {

extern const map::LayoutRecipe kCorridorsRecipe;

// Chains a region's watched segments into the roads that a driver would call one: a jam runs along these.
// Only originals are chained. A ring is cut somewhere.
class Corridors {
 public:
  static constexpr uint32_t kEnd = UINT32_MAX;
  enum Way : uint8_t { kAhead, kBehind };

  Corridors(const map::Map& map, RegionId region);
  static map::Layout lay_out(const map::Map& map, RegionId region);

  const WatchedSegments& segments() const { return segments_; }

  // Why a car would halt on a segment if there were no jam.
  enum Halts : uint8_t { kNever, kAtKerb, kForLights };

  struct Link {
    float end_m() const { return start_m + length_m; }

    std::array<uint32_t, 2> next{kEnd, kEnd};
    // The corridor's first segment, and the distance from its start.
    uint32_t corridor = kEnd;
    float start_m = 0;
    float length_m = 0;
    bool has_side_roads = false;
    Halts halts = kAtKerb;
    bool has_lights = false;
    uint8_t spare = 0;
  };

  Link operator[](uint32_t index) const {
    const Packed& link = links_[index];
    if (link.is_wide) [[unlikely]]
      return wide_[link.corridor].link;
    return {.next = {link.ahead == Packed::kNone ? kEnd : index + link.first_out + link.ahead,
                     link.behind == 0 ? kEnd : index + link.behind},
            .corridor = link.corridor,
            .start_m = link.start_m,
            .length_m = static_cast<float>(link.length_cm) / 100,
            .has_side_roads = link.side_roads != 0,
            .halts = static_cast<Halts>(link.halts),
            .has_lights = link.has_lights != 0};
  }
  // Along its corridor. The offset is as in a map::Position.
  float metres_at(uint32_t index, float offset) const {
    const Link link = (*this)[index];
    return link.start_m + link.length_m * offset / map::Position::kEnd;
  }
  float metres_of(const Spell::Mark& mark) const {
    return (*this)[mark.index].length_m * static_cast<float>(mark.to - mark.from) / map::Position::kEnd;
  }

  // Calls `take` with each segment that a car may turn onto from this one, other than by keeping to its corridor or
  // turning back.
  void for_each_side_road(uint32_t index, auto take) const {
    const Packed& link = links_[index];
    if (link.is_wide) {
      const Wide& wide = wide_[link.corridor];
      std::ranges::for_each(side_roads_.subspan(wide.first_side_road, wide.side_roads), take);
    } else {
      for_each_bit(link.side_roads, [&](uint32_t number) { take(index + link.first_out + number); });
    }
  }
  void load_ahead(uint32_t index) const { prefetch(&links_[index]); }
  // The segment at a place on the corridor of `near`, or at its nearer end.
  uint32_t segment_at(uint32_t near, float at_m) const;

 private:
  // Nearly all segments lie near their neighbours in the order of the map.
  struct Packed {
    static constexpr uint32_t kNone = 7;
    static constexpr uint32_t kMostOut = 5;
    static constexpr int kLengthBits = 20;

    // For a wide link, this is only its place in `wide_`.
    uint32_t corridor = 0;
    float start_m = 0;
    // These two count from its own index.
    int16_t behind = 0;
    int16_t first_out = 0;
    // These count from `first_out`, the second with a bit for each.
    uint32_t ahead : 3 = kNone;
    uint32_t side_roads : kMostOut = 0;
    uint32_t length_cm : kLengthBits = 0;
    uint32_t halts : 2 = 0;
    uint32_t has_lights : 1 = 0;
    uint32_t is_wide : 1 = 0;
  };
  static_assert(sizeof(Packed) == 16);
  struct Wide {
    Link link;
    // These two give a range of `side_roads_`.
    uint32_t first_side_road = 0;
    uint32_t side_roads = 0;
  };

  Corridors(IdRange<SegmentId> own, const map::Layout& layout);
  // Returns whether it fits.
  static bool pack_into(Packed& packed, uint32_t index, const Link& link, std::span<const uint32_t> side_roads,
                        uint32_t length_cm);

  WatchedSegments segments_;
  map::SharedArray<Packed> links_;
  map::SharedArray<Wide> wide_;
  map::SharedArray<uint32_t> side_roads_;
};

}  // namespace kestrel::traffic
