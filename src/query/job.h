#pragma once

#include <concepts>

#include "query/regions/across_regions.h"

namespace kestrel::query {

// One call, from its points to its reply. Making a job places its points, and it borrows the request and one
// snapshot's costs. The Engine then solves it under those, again from the start if that fails, and asks once for its
// reply.
template <typename J>
concept Job = requires(J job, const overlay::Costs& costs, overlay::Search& search, AcrossRegions& regions) {
  // Solves it on this node alone, or returns false if that needs a region that is not held.
  { job.solve_here(costs, search) } -> std::same_as<bool>;
  { job.solve(regions) } -> std::same_as<net::Task<Result<>>>;
  // After its reply: the regions that the answer rests on.
  { job.regions_used() } -> std::same_as<std::span<const RegionId>>;
};

// One whose answer is all of one profile.
template <typename J>
concept PlainJob = Job<J> && requires(J job, std::vector<Coordinate>& places) {
  // Once it is solved. The reply lacks only its snapshot. An error, such as `not_found`, is the call's answer.
  { job.reply() } -> std::same_as<Result<typename J::Response>>;
  // Where its points lie on the roads, leaving out those that are off the map.
  job.append_places(places);
  // After reply(): a point in each place that its route passes, if it has one.
  { job.places_passed() } -> std::same_as<std::span<const Coordinate>>;
};

}  // namespace kestrel::query
