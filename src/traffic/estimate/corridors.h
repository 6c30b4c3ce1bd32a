#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <vector>

#include "base/huge_pages.h"
#include "map/map.h"
#include "traffic/estimate/watched_segments.h"
#include "traffic/prefetch_all.h"
#include "traffic/spell.h"

namespace kestrel::traffic {

// Chains a region's watched segments into the roads that a driver would call one: a jam runs along these.
// Only originals are chained. A ring is cut somewhere.
class Corridors {
 public:
  static constexpr uint32_t kEnd = UINT32_MAX;
  static constexpr int kSideRoadBits = 28;
  enum Way : uint8_t { kAhead, kBehind };

  Corridors(const map::Map& map, RegionId region);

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
    uint32_t first_side_road : kSideRoadBits = 0;
    bool has_side_roads : 1 = false;
    Halts halts : 2 = kAtKerb;
    bool has_lights : 1 = false;
  };
  static_assert(sizeof(Link) == 24);
  const Link& operator[](uint32_t index) const { return links_[index]; }
  // Along its corridor. The offset is as in a map::Position.
  float metres_at(uint32_t index, float offset) const {
    return links_[index].start_m + links_[index].length_m * offset / map::Position::kEnd;
  }
  float metres_of(const Spell::Mark& mark) const {
    return links_[mark.index].length_m * static_cast<float>(mark.to - mark.from) / map::Position::kEnd;
  }

  // The segments that a car may turn onto from this one, other than by keeping to its corridor or turning back.
  std::span<const uint32_t> side_roads(uint32_t index) const {
    const size_t end = index + 1 < links_.size() ? links_[index + 1].first_side_road : side_roads_.size();
    return std::span{side_roads_}.first(end).subspan(links_[index].first_side_road);
  }
  // Starts to load the side roads of some segments, and the links of those that come after.
  void load_ahead(std::span<const uint32_t> next, std::span<const uint32_t> later) const {
    for (const uint32_t index : later) prefetch_all(links_[index], std::min<size_t>(2, links_.size() - index));
    for (const uint32_t index : next) prefetch(side_roads(index).data());
  }
  // The segment at a place on the corridor of `near`, or at its nearer end.
  uint32_t segment_at(uint32_t near, float at_m) const;

 private:
  void measure(uint32_t first);
  void note_lights(uint32_t at);
  void list_side_roads(const map::Map& map, uint32_t index);

  WatchedSegments segments_;
  HugeVector<Link> links_;
  std::vector<uint32_t> side_roads_;
};

}  // namespace kestrel::traffic
