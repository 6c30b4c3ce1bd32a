#include "import/ways_round.h"

#include <algorithm>

namespace kestrel::import {
namespace {

// A turn may get a timed rule for each pair of ways. One that is left out only leaves a shut entrance in use.
constexpr size_t kMostWays = 8;
constexpr size_t kMostNeeds = 4;

}  // namespace

void WaysRound::offer(SegmentId id, const Needs& needs) {
  if (needs.size() > kMostNeeds) return;
  std::vector<Needs>& known = known_[id];
  if (std::ranges::any_of(known, [&](const Needs& other) { return std::ranges::includes(needs, other); })) return;
  std::erase_if(known, [&](const Needs& other) { return std::ranges::includes(other, needs); });
  if (known.size() == kMostWays) return;
  known.push_back(needs);
  fresh_.emplace_back(id, needs);
}

std::vector<WaysRound::Needs> WaysRound::to(SegmentId id) const {
  const auto found = known_.find(id);
  return found == known_.end() ? std::vector<Needs>{} : found->second;
}

}  // namespace kestrel::import
