// What a call may ask for.
#pragma once

#include "base/error.h"
#include "kestrel/v1/kestrel.pb.h"

namespace kestrel::snapshot::pb {
class Manifest;
}

namespace kestrel::query {

constexpr int kMaxMatrixSide = 10'000;
constexpr int64_t kMaxMatrixPairs = 1'000'000;
constexpr int kMaxViaOfSource = 4;
constexpr int kMaxViaOfMatrix = 2'000;
constexpr uint32_t kMaxDwellMs = 86'400'000;
constexpr int kMaxRoutePoints = 500;
// Each leg is then searched for every direction at both of its ends.
constexpr int kMaxStraightRoutePoints = 100;
constexpr int kMaxRouteSegments = 200'000;
constexpr int kMaxIsochrones = 10;
constexpr uint32_t kMaxIsochroneSeconds = 3600;
constexpr int kMaxMatchFixes = 20'000;
// A batch's matrices together have at most kMaxMatrixPairs. Its routes' legs are fewer, as each has a line.
constexpr int kMaxBatchCalls = 10'000;
constexpr int kMaxBatchPoints = 110'000;
constexpr int kMaxBatchLegs = 10'000;

// What is wrong with a point that is not client::is_sound.
std::string problem_with(const v1::Point& point);

// Fails with `invalid_argument`, naming the field. A matrix needs only one sound point on each side, and lists the
// others as unplaced, so that one phone cannot fail a matching call.
Result<> check_request(const v1::MatrixRequest& request);
Result<> check_request(const v1::PlaceRequest& request);
Result<> check_request(const v1::RouteRequest& request);
Result<> check_request(const v1::NavigateRequest& request);
Result<> check_request(const v1::MatchRequest& request);
Result<> check_request(const v1::IsochroneRequest& request);
// Checks only the batch as a whole. What is wrong with one of its calls is that call's result.
Result<> check_request(const v1::BatchRequest& request);

// A trip's time, unless it is 0, is from an hour ago to a year ahead. This node's clock may be wrong and the snapshot
// may be old, so the time of either will do.
Result<> check_is_near(int64_t asked_ms, bool is_departure, const snapshot::pb::Manifest& manifest);

}  // namespace kestrel::query
