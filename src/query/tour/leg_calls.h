// The calls that a tour makes of its own node, one for each leg. An Attempt takes each as it would a Route.
#pragma once

#include "map/path.h"
#include "query/navigate/navigate_job.h"
#include "query/regions/far_points.h"
#include "query/request_traits.h"

namespace kestrel::query {

struct LegCall {
  operator const v1::RouteRequest&() const { return route; }
  const Points& points() const { return route.points(); }
  const std::string& profile() const { return route.profile(); }
  const auto& avoid() const { return route.avoid(); }
  int64_t depart_unix_ms() const { return route.depart_unix_ms(); }

  v1::RouteRequest route;
};

// A job's reply with what only a tour needs of it. It passes for the reply while it is dated and given its slot.
template <typename Reply, typename More>
struct ReplyWith {
  operator const Reply&() const { return reply; }
  operator Reply&() { return reply; }
  const v1::Snapshot& snapshot() const { return reply.snapshot(); }
  v1::Snapshot* mutable_snapshot() { return reply.mutable_snapshot(); }
  const auto& ignored_hints() const
    requires std::is_same_v<Reply, v1::RouteResponse>
  {
    return reply.ignored_hints();
  }
  auto* mutable_ignored_hints() { return reply.mutable_ignored_hints(); }

  Reply reply;
  More more;
};

// A job whose reply comes with what one of its methods gives.
template <typename Plain, auto kMore>
struct JobWith : Plain {
  using Plain::Plain;
  using Response = ReplyWith<typename Plain::Response, std::invoke_result_t<decltype(kMore), Plain&>>;

  Result<Response> reply() {
    return Plain::reply().map(
        [this](typename Plain::Response&& own) { return Response{std::move(own), (this->*kMore)()}; });
  }
};

// The fastest ways from the route's first point to its second.
struct LegWays : LegCall {
  // At most one of these is set. The first point is then a stop that has been made, or a place on the driver's route.
  std::optional<MadeStop> after;
  std::optional<map::Snap> start;
};
using LegWaysJob = JobWith<RouteJob, &RouteJob::ways>;
LegWaysJob job_for(const Staged& staged, const LegWays& call);

// Navigate, as far as the next stop.
struct NextStop {
  operator const v1::NavigateRequest&() const { return call; }
  const std::string& profile() const { return call.profile(); }
  const auto& avoid() const { return call.avoid(); }
  int64_t depart_unix_ms() const { return call.depart_unix_ms(); }

  v1::NavigateRequest call;
  int starts_refused = 0;
};
using NextStopJob = JobWith<NavigateJob, &NavigateJob::tour_ahead>;
NextStopJob job_for(const Staged& staged, const NextStop& next);
// It needs the same roads as its call.
inline bool can_move_points(const NextStop& next, const Staged& staged) { return can_move_points(next.call, staged); }
inline bool is_placeable(const NextStop& next, const Staged& staged) { return is_placeable(next.call, staged); }
inline auto make_placeable(NextStop& next, const Staged& staged, const JobTools& tools, Instant deadline) {
  return make_placeable(next.call, staged, tools, deadline);
}
inline auto keep_placeable(const NextStop& next, MapKey before, const Staged& staged, const net::Scope& scope,
                           Instant deadline) {
  return keep_placeable(next.call, before, staged, scope, deadline);
}

// The only way between the route's two points that version 6 of the rule considers.
struct FastestLeg : LegCall {
  // This is where an earlier leg has ended.
  std::optional<map::Position> arrived;
};
RouteJob job_for(const Staged& staged, const FastestLeg& call);

// The time of a leg that was planned earlier. The route has only the point that it leads to.
struct PlannedLeg : LegCall {
  const auto& segments() const { return numbers; }

  // Navigate has found that they can be driven, barriers apart.
  google::protobuf::RepeatedField<uint32_t> numbers;
  uint16_t start_offset = 0;
  uint16_t end_offset = 0;
  // Where the leg before it ends.
  map::Position arrived;
};

// Its reply has the path's time even if barriers bar it, since that picks the slot. It has a leg only if they do not.
// It lists the leg's point as moved if that does not lie at the leg's end.
class PlannedLegJob {
 public:
  using Request = v1::RouteRequest;
  using Response = v1::RouteResponse;

  PlannedLegJob(const overlay::Costs& costs, const PlannedLeg& call, const map::SnapRule& rule);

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
  const map::SnapRule& rule_;
  std::vector<SegmentId> segments_;
  std::vector<map::Weight> weights_;
  std::vector<RegionId> regions_;
  std::vector<Coordinate> line_;
};
static_assert(PlainJob<PlannedLegJob>);
PlannedLegJob job_for(const Staged& staged, const PlannedLeg& call);

}  // namespace kestrel::query
