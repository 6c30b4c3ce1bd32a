// The fastest way through a tour's points. It is the search of a plain route, over the same ways to pass each point and
// with the same choice among them. The only difference is that each vehicle has its own clock, and so each of its legs
// is a call of its own, under the metric of its own time.
#pragma once

#include "query/tour/itinerary.h"

namespace kestrel::query {

// Takes the reply for the first leg, and its ways. The route has the snapshot of that reply, with the ages of all legs.
net::Task<Solved<v1::RouteResponse>> fastest_tour(const Itinerary& itinerary, const v1::RouteResponse& first,
                                                  std::vector<Way> ways);
// Finds the first leg too, from `start` if that is given.
net::Task<Solved<v1::RouteResponse>> fastest_tour(const Itinerary& itinerary, std::optional<map::Snap> start = {});

}  // namespace kestrel::query
