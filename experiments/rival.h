// What the overlay's rivals share: their interface, and how a place partway along a segment joins their graph.
//
// As in the overlay, a vertex is the head end of a segment, and an arc is a turn and the whole segment that it leads
// onto. The rivals hold the whole map, give times only, and are exact for times below 2^30 ms.
#pragma once

#include <algorithm>
#include <span>
#include <vector>

#include "base/huge_pages.h"
#include "overlay/search.h"

namespace kestrel::experiments {

using overlay::End;
using overlay::kNoPath;
using Weights = IdSpan<SegmentId, const map::Weight>;

// One thread's engine, with one snapshot. Borrows the map, and the weights until the next customization.
class Rival {
 public:
  virtual ~Rival() = default;

  virtual void customize(Weights weights) = 0;
  // A time for each source. Takes ends that are positions.
  virtual std::vector<uint32_t> times_to(std::span<const End> sources, const End& target) = 0;

  // Beyond the map itself, and without scratch space.
  virtual size_t layout_bytes() const = 0;
  virtual size_t snapshot_bytes() const = 0;
};

size_t bytes_of(const auto&... arrays) { return (std::span{arrays}.size_bytes() + ...); }

// The closed bit alone is more than kNoPath.
inline uint32_t arc_ms(uint32_t turn_ms, map::Weight onto) { return std::min(turn_ms + onto.bits, kNoPath); }

// Where a search starts, and the time that it starts with.
struct Seed {
  SegmentId segment;
  uint32_t time_ms = 0;
};

// A target's vertices lie beyond it, so their seeds would be negative. They are all raised by one bias.
class Target {
 public:
  Target(const map::Map& map, Weights weights, const End& end);

  std::span<const Seed> seeds() const { return seeds_; }
  uint32_t bias_ms() const { return bias_ms_; }

  // Calls visit(Seed) for each of a source's seeds.
  void for_each_seed(const End& source, const auto& visit) const {
    for (const map::Position at : source.positions) {
      const uint32_t rest_ms = weights_[at.segment].ms() - weights_[at.segment].part_ms(at.offset);
      if (!is_on(at.segment)) {
        visit(Seed{at.segment, rest_ms});
        continue;
      }
      // The two ends must not meet at once on the segment that they share, so the source takes its first turn here.
      for (const map::Turn& turn : map_.turns(at.segment)) {
        visit(Seed{turn.to, std::min(rest_ms + arc_ms(turn.cost_ms, weights_[turn.to]), kNoPath)});
      }
    }
  }

  // The answer, given the least time from the source's seeds to the target's.
  uint32_t answer_ms(const End& source, uint32_t between_seeds_ms) const;

 private:
  bool is_on(SegmentId segment) const {
    return std::ranges::find(positions_, segment, &map::Position::segment) != positions_.end();
  }

  const map::Map& map_;
  Weights weights_;
  std::span<const map::Position> positions_;
  std::vector<Seed> seeds_;
  uint32_t bias_ms_ = 0;
};

}  // namespace kestrel::experiments
