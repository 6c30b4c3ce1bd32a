// What a query node needs to know of a request's points before it makes a job.
#pragma once

#include <algorithm>

#include "base/metric.h"
#include "kestrel/v1/kestrel.pb.h"

namespace kestrel::query {

inline bool has_trails(const v1::Point& point) { return !point.trail().empty() || !point.previous_hint().empty(); }
inline bool has_trails(const google::protobuf::RepeatedPtrField<v1::Point>& points) {
  return std::ranges::any_of(points, [](const v1::Point& point) { return has_trails(point); });
}

// Whether a call has a trail or a previous hint, or in Navigate an accuracy. Its answer then says so.
inline bool has_trails(const v1::MatrixRequest& call) {
  return has_trails(call.sources()) || has_trails(call.targets());
}
inline bool has_trails(const v1::PlaceRequest& call) { return has_trails(call.points()); }
inline bool has_trails(const v1::RouteRequest& call) { return has_trails(call.points()); }
inline bool has_trails(const v1::NavigateRequest& call) {
  return has_trails(call.position()) || call.position().has_accuracy() || has_trails(call.destination()) ||
         has_trails(call.stops());
}
inline bool has_trails(const v1::IsochroneRequest& call) { return has_trails(call.point()); }
inline bool has_trails(const v1::MatchRequest& /*call*/) { return false; }

inline bool has_trails_in_via(const v1::MatrixRequest& call) {
  return std::ranges::any_of(call.sources(),
                             [](const v1::Point& source) { return !source.via().empty() && has_trails(source.via()); });
}
inline bool has_trails_in_via(const auto& /*call*/) { return false; }

// Whether a source has a profile that is not the call's.
inline bool is_mixed(const v1::MatrixRequest& call) {
  const Profile of_call = profile_in(call);
  return std::ranges::any_of(call.sources(), [&](const v1::Point& one) { return profile_in(one, of_call) != of_call; });
}
inline bool is_mixed(const v1::RouteRequest& /*call*/) { return false; }

}  // namespace kestrel::query
