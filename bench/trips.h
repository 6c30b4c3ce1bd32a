// Trips that drivers would make, for the benchmarks that follow their fixes.
#pragma once

#include "bench/workload.h"
#include "client/fixes.h"
#include "overlay/all_costs.h"
#include "query/route/route_job.h"
#include "support/drives.h"

namespace kestrel::bench {

constexpr int64_t kTripStartMs = 1'700'000'000'000;

struct Course {
  map::Path path() const { return {segments, start.offset, end.offset}; }

  std::vector<SegmentId> segments;
  map::Position start;
  map::Position end;
};

// A map under one minute of the simulator's traffic.
struct Trips {
  Trips(const std::filesystem::path& file, uint64_t seed) : map(map::Map::open(file)) {
    const Workload workload{map, seed};
    costs = test::all_costs(map, workload.weights(workload.speeds(0)));
  }

  template <typename Job>
  Result<typename Job::Response> answer(const typename Job::Request& request) {
    Job job{costs, request};
    KESTREL_CHECK(job.solve_here(costs, search));
    return job.reply();
  }

  v1::Point point_at(map::Position position, bool with_heading) const {
    const map::Pose pose = map::pose_at(map, position);
    v1::Point point;
    client::write_fix({0, pose.place, with_heading ? static_cast<float>(pose.heading) : match::Fix::kUnknown}, point);
    return point;
  }

  // The fastest way to some place between two distances away.
  std::optional<Course> course_from(map::Position start, double least_m, double most_m, Random& random) {
    const std::optional<map::Position> end = places.around(map::pose_at(map, start).place, least_m, most_m, random);
    if (!end) return std::nullopt;
    const auto end_at = [&](const map::Position& at) {
      return overlay::End{.positions = {&at, 1}, .place = map::pose_at(map, at).place};
    };
    const std::optional<overlay::Route> route = search.route(costs, end_at(start), end_at(*end));
    const auto is_ferry = [&](SegmentId id) { return map.segment(id).road_class == map::RoadClass::kFerry; };
    if (!route || std::ranges::any_of(route->segments, is_ferry)) return std::nullopt;
    return Course{{route->segments.begin(), route->segments.end()}, start, *end};
  }

  const map::Map map;
  const sim::Places places{map};
  overlay::Costs costs;
  overlay::Search search;
};

}  // namespace kestrel::bench
