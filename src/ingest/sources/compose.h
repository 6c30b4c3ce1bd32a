// The one function that makes a profile's speeds, and their ages, from its sources. journal/sources.md has the reasons.
#pragma once

#include <set>
#include <span>
#include <vector>

#include "snapshot/source_dates.h"
#include "snapshot/weights/layers.h"
#include "traffic/borrowed_speeds.h"

namespace kestrel::ingest {

// One region's traffic before any override, and what that rests on. Its probes already lie over its vendors' files and
// its week, as the estimator weighs each probe against those.
struct TrafficOfRegion {
  RegionId region;
  snapshot::Measured roads;
  snapshot::SourceDates dates;
};

// What a region has in common with the cars' regions. Immutable.
struct SharedRoads {
  SharedRoads(const map::Map& whole, RegionId region);

  map::Map map;
  traffic::BorrowedSpeeds twins;
  // The region's squares, and those of them that a region of the cars has too.
  std::set<Square> own_squares;
  std::set<Square> shared_squares;
};

struct Composed {
  TrafficOfRegion traffic;
  // This has one entry for each segment.
  std::vector<traffic::Lent> lent;
};

// Composes a region's own traffic with that of the cars' regions on its roads. In each square it makes one choice of
// what to use, and both the speeds and the dates follow from that choice:
//
// - A square has the date of the side that was heard last, or that of an old jam which is in use.
// - What the other side says is left out once it is ten minutes old. While its age is unknown, so is the square's.
// - A vendor dates a square only where its speeds are in use and no side keeps its probes' speeds.
// - The whole is only as complete as its least complete source.
//
// `apart` has the squares in which the region's own vendors give none of the roads that it shares with the cars.
Composed compose(const SharedRoads& shared, TrafficOfRegion own, const std::set<Square>& apart,
                 std::span<const TrafficOfRegion* const> cars);

}  // namespace kestrel::ingest
