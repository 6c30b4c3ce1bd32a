// The calls that a tour makes of its own node, one for each leg. An Attempt takes each as it would a Route.
#pragma once

#include "map/path.h"
#include "query/route/route_job.h"

namespace kestrel::query {

struct LegCall {
  operator const v1::RouteRequest&() const { return route; }
  const Points& points() const { return route.points(); }
  const std::string& profile() const { return route.profile(); }
  const auto& avoid() const { return route.avoid(); }
  int64_t depart_unix_ms() const { return route.depart_unix_ms(); }

  v1::RouteRequest route;
};

// The fastest way between the route's two points, for a vehicle that may have come to the first by an earlier leg.
struct FastestLeg : LegCall {
  // This is where that earlier leg ended.
  std::optional<map::Position> arrived;
};
RouteJob job_for(const Staged& staged, const FastestLeg& call);

// The time of a leg that was planned earlier. The route has no points.
struct PlannedLeg : LegCall {
  const auto& segments() const { return numbers; }

  // Navigate has found that they can be driven, barriers apart.
  google::protobuf::RepeatedField<uint32_t> numbers;
  uint16_t start_offset = 0;
  uint16_t end_offset = 0;
};

// Its reply has the path's time even if barriers bar it, since that picks the slot. It has a leg only if they do not.
class PlannedLegJob {
 public:
  using Request = v1::RouteRequest;
  using Response = v1::RouteResponse;

  PlannedLegJob(const overlay::Costs& costs, const PlannedLeg& call);

  bool solve_here(const overlay::Costs& costs, overlay::Search& search);
  net::Task<Result<>> solve(AcrossRegions& regions);
  Result<Response> reply();
  std::span<const RegionId> regions_used() const { return regions_; }
  std::span<const Coordinate> places_passed() const { return line_; }
  void append_places(std::vector<Coordinate>& places) const {
    places.insert(places.end(), {line_.front(), line_.back()});
  }

 private:
  map::Path path() const { return {segments_, call_.start_offset, call_.end_offset}; }

  const overlay::Costs& costs_;
  const map::Map& map_;
  const PlannedLeg& call_;
  std::vector<SegmentId> segments_;
  std::vector<map::Weight> weights_;
  std::vector<RegionId> regions_;
  std::vector<Coordinate> line_;
};
static_assert(PlainJob<PlannedLegJob>);
PlannedLegJob job_for(const Staged& staged, const PlannedLeg& call);

}  // namespace kestrel::query
