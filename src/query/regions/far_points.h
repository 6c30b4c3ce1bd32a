// Points whose roads this node lacks. Fetching those for each would leave every node with the whole map, as a few trips
// end anywhere. So a replica of the point's region places it, and its hint then stands in for the roads.
#pragma once

#include "client/balancer.h"
#include "query/job_tools.h"
#include "query/regions/roads_needed.h"
#include "query/staging/shelf.h"
#include "snapshot/format.h"

namespace kestrel::query {

// Gives the region of a point on one profile's map. It is not valid if there is none, or if this node holds it.
RegionId lacking_region_at(const v1::Point& point, const map::Map& map, const Staged& staged);

// Whether the roads are there that the barriers may move a point to. If not, they have been asked for. Its points must
// have their own roads, or hints from make_placeable.
bool can_move_points(const auto& request, const Staged& staged) {
  return RoadsNeeded::ask_to_move(staged.costs, snapshot::snap_rule_of(staged.snapshot->manifest), request);
}

// Whether a job for the request can be made without waiting for the map.
bool is_placeable(const auto& request, const Staged& staged) {
  return RoadsNeeded::are_there(staged.costs.map(), request) && can_move_points(request, staged);
}

// A route of an earlier map also needs the roads along it, on both maps.
bool is_placeable(const v1::NavigateRequest& request, const Staged& staged);

// For a request that was placeable on the map `before`, and goes on under other costs. Borrows its arguments.
template <typename Request>
net::Task<Result<>> keep_placeable(const Request& request, MapKey before, const Staged& staged, const net::Scope& scope,
                                   Instant deadline) {
  const std::function<bool()> ask = [&] {
    return (staged.map_key == before || RoadsNeeded::ask(staged.costs.map(), request)) &&
           can_move_points(request, staged);
  };
  co_return co_await RoadsNeeded::wait(scope, deadline, ask);
}

// Waits until each point has its roads, or has been given a hint in their place. Those change no answer.
net::Task<Result<>> place_far_points(v1::MatrixRequest& request, const Staged& staged, const JobTools& tools,
                                     Instant deadline);
net::Task<Result<>> place_far_points(v1::PlaceRequest& request, const Staged& staged, const JobTools& tools,
                                     Instant deadline);
net::Task<Result<>> place_far_points(v1::RouteRequest& request, const Staged& staged, const JobTools& tools,
                                     Instant deadline);
net::Task<Result<>> place_far_points(v1::NavigateRequest& request, const Staged& staged, const JobTools& tools,
                                     Instant deadline);
net::Task<Result<>> place_far_points(auto& request, const Staged& staged, const JobTools& tools, Instant deadline) {
  return RoadsNeeded::wait(tools.scope, deadline, staged.costs.map(), request);
}

// Waits until a job for the request can be made without waiting for the map. Borrows its arguments.
template <typename Request>
net::Task<Result<>> make_placeable(Request& request, const Staged& staged, const JobTools& tools, Instant deadline) {
  const Result<> placed = co_await place_far_points(request, staged, tools, deadline);
  if (!placed) co_return placed;
  co_return co_await keep_placeable(request, staged.map_key, staged, tools.scope, deadline);
}

}  // namespace kestrel::query
