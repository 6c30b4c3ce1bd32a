#pragma once

#include <gtest/gtest.h>

#include "closures/country.h"
#include "ingest/owner/barrier_keeper.h"
#include "map/geometry.h"
#include "overlay/all_costs.h"
#include "overlay/labels.h"
#include "query/matrix/matrix_job.h"
#include "query/navigate/navigate_job.h"
#include "query/route/route_job.h"
#include "tools/check/answers.h"

namespace kestrel::query {

// A snapshot at free flow. Its barriers go through their bytes, as they do in a cluster.
class Closures {
 public:
  Closures(const map::Map& map, std::vector<SegmentId> closed, std::vector<map::TurnKey> ruled_out = {})
      : conditions_{map} {
    std::ranges::sort(closed);
    std::ranges::sort(ruled_out);
    conditions_.barriers = test::all_barriers(map, {closed, ruled_out});
    customize(closed);
  }
  // With the map's timed rules, as the regions' owners would seal it. The segments must ascend.
  Closures(const map::Map& map, const std::vector<SegmentId>& closed, int64_t unix_ms) : conditions_{map} {
    const auto speeds = std::make_shared<std::vector<snapshot::SetSpeed>>();
    for (const SegmentId id : closed) speeds->push_back({id, map::Speed::closed()});
    for (const RegionId region : map.regions()) {
      ingest::BarrierKeeper keeper{map, region};
      keeper.update({speeds}, unix_ms);
      conditions_.barriers.set(region, keeper.barriers());
    }
    customize(closed);
  }

  const snapshot::Conditions& conditions() const { return conditions_; }
  const overlay::Costs& costs() const { return costs_; }

  void add_labels() {
    for (const auto& costs : costs_.regions) {
      costs_.labels.add(make_labels(std::make_shared<overlay::LabelLayout>(costs->shared_layout(), 128), costs));
    }
  }
  Result<v1::NavigateResponse> navigate(const v1::NavigateRequest& request) { return solve<NavigateJob>(request); }

  // Both have the checker recompute the answer.
  v1::MatrixResponse matrix(v1::MatrixRequest request) {
    request.set_with_positions(true);
    sim::pb::RecordLine call;
    *call.mutable_matrix()->mutable_answer() = value_or_fail(solve<MatrixJob>(request));
    add_dwells(request, *call.mutable_matrix()->mutable_answer());
    *call.mutable_matrix()->mutable_request() = request;
    recompute(call);
    return call.matrix().answer();
  }
  Result<v1::RouteResponse> route(const std::vector<v1::Point>& points, uint32_t alternatives = 0,
                                  bool goes_straight = false) {
    sim::pb::RecordLine call;
    v1::RouteRequest& request = *call.mutable_route()->mutable_request();
    request.mutable_points()->Add(points.begin(), points.end());
    request.set_alternatives(alternatives);
    request.set_continue_straight(goes_straight);
    request.set_with_positions(true);
    Result<v1::RouteResponse> answer = solve<RouteJob>(request);
    if (answer) *call.mutable_route()->mutable_answer() = *answer;
    recompute(call);
    return answer;
  }

  template <Job J>
  Result<typename J::Response> solve(const typename J::Request& request) {
    J job{costs_, request};
    EXPECT_TRUE(job.solve_here(costs_, search_));
    return job.reply();
  }

 private:
  void customize(const std::vector<SegmentId>& closed) {
    const map::Map& map = conditions_.map;
    test::Weights weights;
    for (const SegmentId id : map.segments()) {
      conditions_.speeds.add(std::ranges::binary_search(closed, id) ? map::Speed::closed() : map.segment(id).free_flow);
      weights.add(conditions_.weight(id));
    }
    costs_ = test::all_costs(map, weights, overlay::RegionLayout::kLeafSegments, conditions_.barriers);
  }
  void recompute(const sim::pb::RecordLine& call) {
    const check::Arrivals arrivals{conditions_.map};
    check::Dijkstra dijkstra{arrivals};
    const auto checked = check::check_answer(conditions_.map, conditions_, dijkstra, call);
    EXPECT_TRUE(checked) << checked.error().message;
  }

  snapshot::Conditions conditions_;
  overlay::Costs costs_;
  overlay::Search search_;
};

inline v1::Point point_on(const map::Map& map, map::Position position, bool with_heading) {
  const map::Pose pose = map::pose_at(map, position);
  v1::Point point;
  point.set_lon(pose.place.lon());
  point.set_lat(pose.place.lat());
  if (with_heading) point.set_heading(pose.heading);
  return point;
}

// Clears the fields that a hint stands for.
inline void clear_hinted_fields(v1::Point& point) {
  point.clear_unix_ms();
  point.clear_speed();
  point.clear_accuracy();
  point.clear_trail();
  point.clear_previous_hint();
}

}  // namespace kestrel::query
