// What a query node needs to know of a request's points before it makes a job.
#pragma once

#include <algorithm>

#include "base/metric.h"
#include "kestrel/v1/kestrel.pb.h"

namespace kestrel::query {

inline bool has_trails(const google::protobuf::RepeatedPtrField<v1::Point>& points) {
  return std::ranges::any_of(points, [](const v1::Point& point) { return !point.trail().empty(); });
}

// Whether a call has a trail, or in Navigate an accuracy. Its answer then says that they were heeded.
inline bool has_trails(const v1::MatrixRequest& call) {
  return has_trails(call.sources()) || has_trails(call.targets());
}
inline bool has_trails(const v1::RouteRequest& call) { return has_trails(call.points()); }
inline bool has_trails(const v1::NavigateRequest& call) {
  return !call.position().trail().empty() || call.position().has_accuracy() || !call.destination().trail().empty() ||
         has_trails(call.stops());
}
inline bool has_trails(const v1::IsochroneRequest& call) { return !call.point().trail().empty(); }
inline bool has_trails(const v1::MatchRequest& /*call*/) { return false; }

// Whether a source has a profile that is not the call's.
inline bool is_mixed(const v1::MatrixRequest& call) {
  const Profile of_call = profile_in(call);
  return std::ranges::any_of(call.sources(), [&](const v1::Point& one) { return profile_in(one, of_call) != of_call; });
}
inline bool is_mixed(const v1::RouteRequest& /*call*/) { return false; }

}  // namespace kestrel::query
