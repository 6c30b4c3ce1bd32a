// The way to a driver's only `via` in a call with one target, which is what a platform's matching call has. Of the ways
// to pass that point only the best matters, so it needs no matrix.
#pragma once

#include "query/route/stops.h"

namespace kestrel::query {

// Borrows the driver and the stops of one point, which must all have a pass.
struct DropOff {
  // Whether the best stop is simply the fastest, and a search alone finds the way there.
  bool is_plain(const overlay::Costs& costs) const;
  // Whether the driver lies in one region, and that and the stops' regions are held.
  bool is_held(const overlay::Costs& costs) const;

  // As Search::best_stop, for one that is plain and held.
  std::optional<overlay::ChosenStop> find_best(const overlay::Costs& costs, overlay::Search& search,
                                               std::span<const uint32_t> onwards_ms, bool measures,
                                               std::vector<RegionId>& regions) const;

  const map::Snap& driver;
  std::span<const Stop> stops;
};

}  // namespace kestrel::query
