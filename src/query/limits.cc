#include "query/limits.h"

#include "map/snap.h"

namespace kestrel::query {
namespace {

Result<> check_points(std::string_view field, const google::protobuf::RepeatedPtrField<v1::Point>& points, int least,
                      int most) {
  if (points.size() < least || points.size() > most) {
    return error(Code::kInvalidArgument, "{}: has {} points, and must have from {} to {}", field, points.size(), least,
                 most);
  }
  for (int i = 0; i < points.size(); ++i) {
    const v1::Point& point = points[i];
    if (!Coordinate::in_range(point.lon(), point.lat())) {
      return error(Code::kInvalidArgument, "{}[{}]: lon {} and lat {} must be numbers within ±180 and ±90", field, i,
                   point.lon(), point.lat());
    }
    if (point.has_heading() && !(point.heading() >= 0 && point.heading() <= 360)) {
      return error(Code::kInvalidArgument, "{}[{}].heading: {} must be from 0 to 360; leave it out if it is unknown",
                   field, i, point.heading());
    }
    if (point.has_radius_m() && !(point.radius_m() >= 0 && point.radius_m() <= map::Pin::kMaxRadiusM)) {
      return error(Code::kInvalidArgument, "{}[{}].radiusM: {} must be from 0 to {}", field, i, point.radius_m(),
                   map::Pin::kMaxRadiusM);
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
  return check_points("points", request.points(), 2, kMaxRoutePoints);
}

}  // namespace kestrel::query
