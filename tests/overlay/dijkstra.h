// The slow, obvious twin of the overlay's searches.
#pragma once

#include <functional>
#include <queue>
#include <span>
#include <vector>

#include "overlay/costs.h"

namespace kestrel::test {

using Weights = IdVector<SegmentId, map::Weight>;

// The times from some positions to everywhere within a horizon. Times beyond it may be too long.
class Dijkstra {
 public:
  Dijkstra(const map::Map& map, const Weights& weights, std::span<const map::Position> sources,
           uint64_t horizon_ms = overlay::kNoPath)
      : weights_(weights), sources_(sources), to_tail_(map.segments().size(), kNever) {
    using Arrival = std::pair<uint64_t, SegmentId>;
    std::priority_queue<Arrival, std::vector<Arrival>, std::greater<>> at_heads;
    for (const map::Position source : sources) {
      at_heads.emplace(weights[source.segment].ms() - part(source), source.segment);
    }
    while (!at_heads.empty() && at_heads.top().first <= horizon_ms) {
      const auto [time, segment] = at_heads.top();
      at_heads.pop();
      for (const map::Turn& turn : map.turns(segment)) {
        if (weights[turn.to].closed() || time + turn.cost_ms >= to_tail_[turn.to]) continue;
        to_tail_[turn.to] = time + turn.cost_ms;
        at_heads.emplace(to_tail_[turn.to] + weights[turn.to].ms(), turn.to);
      }
    }
  }

  uint32_t time_to(std::span<const map::Position> targets) const {
    uint64_t best = overlay::kNoPath;
    for (const map::Position target : targets) {
      best = std::min(best, to_tail_[target.segment] + part(target));
      for (const map::Position source : sources_) {
        if (source.segment == target.segment && source.offset <= target.offset) {
          best = std::min(best, part(target) - part(source));
        }
      }
    }
    return best;
  }

 private:
  static constexpr uint64_t kNever = uint64_t{1} << 62;

  uint64_t part(map::Position at) const { return weights_[at.segment].part_ms(at.offset); }

  const Weights& weights_;
  std::span<const map::Position> sources_;
  IdVector<SegmentId, uint64_t> to_tail_;
};

}  // namespace kestrel::test
