// A trip rests on more than the places that it passes: a jam in another may be why it goes as it does.
#pragma once

#include <functional>

#include "snapshot/places.h"

namespace kestrel::query {

// The trips from each of some points to each of others.
struct TripTable {
  std::span<const Coordinate> sources;
  std::span<const Coordinate> targets;
  // The most that a trip can be long, counted row by row. It is negative if there is no such trip.
  std::function<double(size_t)> longest_m;
};

// Adds a point in the oldest stale place that a path as long as one of the trips could pass, unless one of their ends
// is as old. It adds one in the oldest such place that a vendor dates, and one in such a place of unknown age, unless
// an end's age is unknown too.
void append_oldest_in_reach(const snapshot::PlaceIndex& places, const TripTable& trips, std::vector<Coordinate>& out);

}  // namespace kestrel::query
