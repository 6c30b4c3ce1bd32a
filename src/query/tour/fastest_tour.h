// The fastest way through a tour's points. It is the search of a plain route, over the same ways to pass each point and
// with the same choice among them. The only difference is that each vehicle has its own clock, and so each of its legs
// is a call of its own, under the metric of its own time.
#pragma once

#include "query/tour/itinerary.h"

namespace kestrel::query {

// A leg's slot may be over when the vehicle gets to its stop, and barriers that have begun by then may shut it in
// there. If that leaves no route, the leg is asked for again under the slot of its arrival.
struct LateLeg {
  // Whether the ways under that slot pass the stop otherwise. If not, they are of no use.
  bool has_changed(std::span<const Way> ways) const;

  // A departure that has the leg answered under that slot. The vehicle still leaves at its own time.
  int64_t depart_unix_ms = 0;
  Stop stop;
};

// Takes the reply for the first leg, and its ways. The route has the snapshot of that reply, with the ages of all legs.
// With no route, it sets `late` if the caller should ask for the first leg again.
net::Task<Solved<v1::RouteResponse>> fastest_tour(const Itinerary& itinerary, const v1::RouteResponse& first,
                                                  std::vector<Way> ways, std::optional<LateLeg>& late);
// Finds the first leg too, from `start` if that is given.
net::Task<Solved<v1::RouteResponse>> fastest_tour(const Itinerary& itinerary, std::optional<map::Snap> start = {});

}  // namespace kestrel::query
