#include "experiments/rival.h"

namespace kestrel::experiments {

Target::Target(const map::Map& map, Weights weights, const End& end)
    : map_(map), weights_(weights), positions_(end.positions) {
  for (const map::Position at : positions_) {
    const map::Weight weight = weights[at.segment];
    if (weight.closed()) continue;
    seeds_.push_back({at.segment, weight.ms() - weight.part_ms(at.offset)});
    bias_ms_ = std::max(bias_ms_, seeds_.back().time_ms);
  }
  for (Seed& seed : seeds_) seed.time_ms = bias_ms_ - seed.time_ms;
}

uint32_t Target::answer_ms(const End& source, uint32_t between_seeds_ms) const {
  uint32_t best = between_seeds_ms < kNoPath ? between_seeds_ms - bias_ms_ : kNoPath;
  for (const map::Position from : source.positions) {
    for (const map::Position to : positions_) {
      if (from.segment != to.segment || from.offset > to.offset) continue;
      best = std::min(best, weights_[to.segment].part_ms(to.offset) - weights_[to.segment].part_ms(from.offset));
    }
  }
  return best;
}

}  // namespace kestrel::experiments
