#pragma once

#include "map/path.h"
#include "query/route_job.h"

namespace kestrel::query {

// One Navigate call: a route, and the weights of what is left of the driver's own. Borrows the map and the request.
// See Engine for how a job is run.
class NavigateJob {
 public:
  using Request = v1::NavigateRequest;
  using Response = v1::NavigateResponse;

  NavigateJob(const map::Map& map, const Request& request);

  // Solves it on this node alone, or returns false if that needs a region that is not held.
  bool solve_here(const overlay::Costs& costs, overlay::Search& search);
  net::Task<Result<>> solve(AcrossRegions& regions);

  // Once it is solved. The reply lacks only its snapshot, or is an error.
  Result<Response> reply();
  // After reply().
  std::span<const RegionId> regions_used() const { return regions_; }

 private:
  // Finds the driver and the destination on the route. Gives a Remainder's problem, or an error if it is no route.
  Result<std::string_view> find_remainder();
  void measure(v1::Remainder& remainder);

  const map::Map& map_;
  const Request& request_;
  std::unique_ptr<v1::RouteRequest> best_request_;
  RouteJob best_;
  std::vector<SegmentId> segments_;
  // A tail of `segments_`, and empty if there is a problem.
  map::Path remainder_;
  Result<std::string_view> problem_;
  std::vector<map::Weight> weights_;
  std::vector<RegionId> regions_;
};

}  // namespace kestrel::query
