// Points whose roads this node lacks. Fetching those for each would leave every node with the whole map, as a few trips
// end anywhere. So a replica of the point's region places it, and its hint then stands in for the roads.
#pragma once

#include "client/balancer.h"
#include "query/roads_needed.h"
#include "query/shelf.h"

namespace kestrel::query {

// Waits until a job for the request can be made without waiting for the map, and may give its points hints for that.
// Those change no answer. Borrows its arguments.
net::Task<Result<>> make_placeable(v1::MatrixRequest& request, const Staged& staged, client::Balancer& replicas,
                                   Instant deadline);
net::Task<Result<>> make_placeable(v1::RouteRequest& request, const Staged& staged, client::Balancer& replicas,
                                   Instant deadline);
net::Task<Result<>> make_placeable(auto& request, const Staged& staged, client::Balancer& replicas, Instant deadline) {
  return RoadsNeeded::wait(replicas.scope(), deadline, staged.costs.map(), request);
}

}  // namespace kestrel::query
