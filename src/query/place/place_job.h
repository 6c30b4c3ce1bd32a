#pragma once

#include "query/job.h"

namespace kestrel::query {

// The Job of a Place call. It places its points as a matrix does its sources, and needs no region's costs.
class PlaceJob {
 public:
  using Request = v1::PlaceRequest;
  using Response = v1::PlaceResponse;

  PlaceJob(const overlay::Costs& costs, const Request& request, const map::SnapRule& rule = map::kSnapRule);
  // The points' own roads must be there. It gives nothing unless can_move_points holds too, which it tells without
  // placing any point twice.
  static std::optional<PlaceJob> if_movable(const overlay::Costs& costs, const Request& request,
                                            const map::SnapRule& rule);

  static bool solve_here(const overlay::Costs& /*costs*/, overlay::Search& /*search*/) { return true; }
  static net::Task<Result<>> solve(AcrossRegions& /*regions*/) { co_return Result<>{}; }
  Result<Response> reply() { return std::move(response_); }
  static std::span<const RegionId> regions_used() { return {}; }
  static std::span<const Coordinate> places_passed() { return {}; }
  static void append_places(std::vector<Coordinate>& /*places*/) {}
  // The reply need then not read them again, to list those that were of no use.
  bool heeds_all_hints() const { return heeds_all_hints_; }

 private:
  PlaceJob(const overlay::Costs& costs, const Request& request, Snapped&& snapped);

  Response response_;
  bool heeds_all_hints_ = false;
};
static_assert(PlainJob<PlaceJob>);

}  // namespace kestrel::query
