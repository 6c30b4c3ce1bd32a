#include "import/restricted_paths.h"

#include <algorithm>

namespace kestrel::import {

using map::RoadNetwork;
using map::Turn;

// The copies are the states of an Aho-Corasick automaton: a car is on the copy for the longest approach that its path
// ends with. That keeps restrictions right where they overlap.
void copy_restricted_paths(RoadNetwork& network, const Restrictions& restrictions, Copies& copies) {
  const std::vector<Path> approaches = restrictions.approaches();
  const size_t first_copy = network.segments.size();
  const auto state_after = [&](Path driven, SegmentId next) {
    for (driven.push_back(next); driven.size() >= 2; driven.erase(driven.begin())) {
      const auto found = std::ranges::lower_bound(approaches, driven);
      if (found != approaches.end() && *found == driven) return SegmentId{first_copy + (found - approaches.begin())};
    }
    return next;
  };

  for (const Path& driven : approaches) {
    std::vector<Turn> turns;
    for (const Turn& turn : network.turns_of(driven.back())) {
      if (restrictions.allow(driven, turn.to)) turns.push_back({state_after(driven, turn.to), turn.cost_ms});
    }
    copies.add(driven.back(), turns);
  }
  for (const Path& driven : approaches) {
    if (driven.size() != 2) continue;
    for (Turn& turn : network.turns_of(driven.front())) {
      if (turn.to == driven.back()) turn.to = state_after({driven.front()}, turn.to);
    }
  }
}

}  // namespace kestrel::import
