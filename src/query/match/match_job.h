#pragma once

#include "match/trip.h"
#include "query/job.h"

namespace kestrel::query {

// The Job of a Match call. It needs only the map, which every node has whole.
class MatchJob {
 public:
  using Request = v1::MatchRequest;
  using Response = v1::MatchResponse;

  MatchJob(const overlay::Costs& costs, const Request& request, const map::SnapRule& rule = map::kSnapRule);

  static bool solve_here(const overlay::Costs& /*costs*/, overlay::Search& /*search*/) { return true; }
  static net::Task<Result<>> solve(AcrossRegions& /*regions*/) { co_return Result<>{}; }
  Result<Response> reply() const;
  static std::span<const RegionId> regions_used() { return {}; }
  static std::span<const Coordinate> places_passed() { return {}; }
  static void append_places(std::vector<Coordinate>& /*places*/) {}

 private:
  const map::Map& map_;
  const Request& request_;
  Result<match::Trip> trip_;
};
static_assert(Job<MatchJob>);

}  // namespace kestrel::query
