#pragma once

#include <vector>

#include "base/features.h"
#include "base/metric.h"
#include "map/barriers.h"
#include "map/hours/timed_rules.h"

namespace kestrel::closures {

// What overrides and timed rules forbid at one moment, on the whole map. The lists of turns ascend.
struct Barred {
  bool operator==(const Barred&) const = default;

  // With their copies.
  std::vector<SegmentId> closed;
  std::vector<map::TurnKey> ruled_out;
  // Those of `ruled_out` that are banned only to through traffic.
  std::vector<map::TurnKey> liftable;
  // Turns that are allowed, but pass a gate or enter a road that its hours shut.
  std::vector<map::TurnKey> shut;
  // Roads of these kinds are closed too, but for the cars that are on them.
  Avoid avoid;
  // The rules to plan by. Below level 2, an avoided road is left like a closed one, and no short cut is banned.
  FeatureLevel level = kOwnFeatureLevel;
};

// `closed` are the segments that overrides close, with their copies.
Barred barred_by(const map::Map& map, std::vector<SegmentId> closed, const map::InForce& rules,
                 FeatureLevel level = kOwnFeatureLevel);

}  // namespace kestrel::closures
