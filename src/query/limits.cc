#include "query/limits.h"

#include "client/points.h"

namespace kestrel::query {
namespace {

// What is wrong with a point, as it follows the point's name. Empty if nothing is.
std::string problem_with(const v1::Point& point) {
  if (!Coordinate::in_range(point.lon(), point.lat())) {
    return fmt::format(": lon {} and lat {} must be numbers within ±180 and ±90", point.lon(), point.lat());
  }
  if (client::has_heading(point) && !(point.heading() >= 0 && point.heading() <= 360)) {
    return fmt::format(".heading: {} must be from 0 to 360, or else -1 or absent if it is unknown", point.heading());
  }
  if (point.has_radius_m() && !(point.radius_m() >= 0 && point.radius_m() <= map::Pin::kMaxRadiusM)) {
    return fmt::format(".radiusM: {} must be from 0 to {}", point.radius_m(), map::Pin::kMaxRadiusM);
  }
  return {};
}

Result<> check_point(std::string_view field, bool given, const v1::Point& point) {
  const std::string problem = given ? problem_with(point) : ": is missing";
  return problem.empty() ? Result<>{} : error(Code::kInvalidArgument, "{}{}", field, problem);
}

Result<> check_points(std::string_view field, const google::protobuf::RepeatedPtrField<v1::Point>& points, int least,
                      int most) {
  if (points.size() < least || points.size() > most) {
    return error(Code::kInvalidArgument, "{}: has {} points, and must have from {} to {}", field, points.size(), least,
                 most);
  }
  for (int i = 0; i < points.size(); ++i) {
    if (const std::string problem = problem_with(points[i]); !problem.empty()) {
      return error(Code::kInvalidArgument, "{}[{}]{}", field, i, problem);
    }
  }
  return {};
}

}  // namespace

Result<> check_request(const v1::MatrixRequest& request) {
  if (int64_t{request.sources_size()} * request.targets_size() > kMaxMatrixPairs) {
    return error(Code::kInvalidArgument, "a matrix of {} by {} exceeds {} pairs; split it", request.sources_size(),
                 request.targets_size(), kMaxMatrixPairs);
  }
  return check_points("sources", request.sources(), 1, kMaxMatrixSide).and_then([&] {
    return check_points("targets", request.targets(), 1, kMaxMatrixSide);
  });
}

Result<> check_request(const v1::RouteRequest& request) {
  return check_points("points", request.points(), 2,
                      request.continue_straight() ? kMaxStraightRoutePoints : kMaxRoutePoints);
}

Result<> check_request(const v1::NavigateRequest& request) {
  if (request.segments().empty() || request.segments_size() > kMaxRouteSegments || request.map().empty()) {
    return error(Code::kInvalidArgument, "give the route's 1 to {} `segments`, and its snapshot's `map`",
                 kMaxRouteSegments);
  }
  return check_point("position", request.has_position(), request.position()).and_then([&] {
    return check_point("destination", request.has_destination(), request.destination());
  });
}

}  // namespace kestrel::query
