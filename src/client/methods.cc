#include "client/methods.h"

#include <algorithm>

#include "client/batches.h"

namespace kestrel::client {
namespace {

using Points = google::protobuf::RepeatedPtrField<v1::Point>;

RegionId region_at(const map::RegionGrid& grid, const auto& point) {
  if (!Coordinate::in_range(point.lon(), point.lat())) return {};
  return grid.at(Coordinate::from_degrees(point.lon(), point.lat()));
}

RegionId first_region(const map::RegionGrid& grid, const auto& points) {
  for (const auto& point : points) {
    if (const RegionId region = region_at(grid, point); region.valid()) return region;
  }
  return {};
}

constexpr uint32_t kWorkOfTrail = 3;

uint32_t trails_in(const Points& points) {
  return std::count_if(points.begin(), points.end(), [](const v1::Point& point) { return !point.trail().empty(); });
}
uint32_t trails_in(const v1::MatrixRequest& request) {
  return trails_in(request.sources()) + trails_in(request.targets());
}

bool has_dwell(const v1::Point& point) { return point.dwell_ms() != 0; }

uint32_t work_in_batch(const v1::NavigateRequest& request) { return 12 * (1 + request.stops_size()); }
uint32_t work_in_batch(const auto& request) { return work_of(request); }

}  // namespace

bool has_dwells(const v1::RouteRequest& request) { return std::ranges::any_of(request.points(), has_dwell); }
bool has_dwells(const v1::NavigateRequest& request) {
  return has_dwell(request.position()) || has_dwell(request.destination()) ||
         std::ranges::any_of(request.stops(), has_dwell);
}

bool may_wait_for_costs(const v1::BatchRequest& request) {
  return std::any_of(request.calls().begin(), request.calls().end(), [](const v1::BatchCall& call) {
    return with_request(call, [](const auto& one) { return may_wait_for_costs(one); });
  });
}

uint32_t via_in(const v1::MatrixRequest& request) {
  uint32_t count = 0;
  for (const v1::Point& source : request.sources()) count += source.via_size();
  return count;
}

uint32_t work_of(const v1::MatrixRequest& request) {
  const uint32_t pairs = static_cast<uint32_t>(request.sources_size()) * request.targets_size();
  return (1 + pairs / 7 + via_in(request)) * (request.with_distances() ? 2 : 1) + kWorkOfTrail * trails_in(request);
}

uint32_t work_of(const v1::RouteRequest& request) {
  return std::max(request.points_size() - 1, 1) * (request.continue_straight() ? 6 : 3) +
         kWorkOfTrail * trails_in(request.points());
}

uint32_t work_of(const v1::BatchRequest& request) {
  uint32_t work = 0;
  for (const v1::BatchCall& call : request.calls()) {
    work += with_request(call, [](const auto& one) { return is_bulk(one) ? kMostQuickWork + 1 : work_in_batch(one); });
    if (work > kMostQuickWork) break;
  }
  return work;
}

Urgency urgency_of(const v1::BatchRequest& request) {
  if (is_bulk(request)) return Urgency::kBulk;
  const auto is_matching = [](const v1::BatchCall& call) { return urgency_of(call.matrix()) == Urgency::kMatching; };
  return std::all_of(request.calls().begin(), request.calls().end(), is_matching) ? Urgency::kMatching
                                                                                  : Urgency::kOrdinary;
}

bool is_bulk(const v1::MatrixRequest& request) {
  // Distances cost about ten times as much as times. A matching call stays quick with them.
  const int64_t most_pairs = request.with_distances() && request.targets_size() > 1 ? 10 : 100;
  return int64_t{request.sources_size()} * request.targets_size() > most_pairs ||
         request.sources_size() + request.targets_size() > 101 || via_in(request) > 100 ||
         (request.targets_size() > 1 && kWorkOfTrail * trails_in(request) > kMostQuickWork);
}

// It may have as many trails as a matching call.
bool is_bulk(const v1::PlaceRequest& request) {
  return request.points_size() > kMostQuickPlacings || trails_in(request.points()) > 100;
}

bool is_long(const v1::PlaceRequest& request) {
  constexpr int kMostPlacings = 48, kPlacingsInATrail = 4;
  return request.points_size() + kPlacingsInATrail * trails_in(request.points()) > kMostPlacings;
}

bool is_bulk(const v1::RouteRequest& request) {
  return request.points_size() > (request.continue_straight() ? 3 : 8) || request.alternatives() > 0 ||
         request.with_steps();
}
bool is_bulk(const v1::NavigateRequest& request) {
  return request.segments_size() > 10'000 || request.stops_size() > 6 || request.with_steps();
}

const map::RegionGrid& grid_for(const map::RegionGrids& grids, const v1::MatrixRequest& request) {
  return grids[request.sources().empty() ? Profile::kCar : profile_in(request.sources(0), profile_in(request))];
}

const map::RegionGrid& grid_for(const map::RegionGrids& grids, const v1::BatchRequest& request) {
  if (request.calls().empty()) return grids[Profile::kCar];
  return *with_request(request.calls(0), [&](const auto& first) { return &grid_for(grids, first); });
}

RegionId home_region(const map::RegionGrid& grid, const v1::MatrixRequest& request) {
  // The smaller side is the one that the other gathers round: a matching call belongs where its pickup is.
  const bool to_few = request.targets_size() < request.sources_size();
  const RegionId region = first_region(grid, to_few ? request.targets() : request.sources());
  return region.valid() ? region : first_region(grid, to_few ? request.sources() : request.targets());
}

RegionId home_region(const map::RegionGrid& grid, const v1::PlaceRequest& request) {
  return first_region(grid, request.points());
}

RegionId home_region(const map::RegionGrid& grid, const v1::RouteRequest& request) {
  return first_region(grid, request.points());
}

RegionId home_region(const map::RegionGrid& grid, const v1::NavigateRequest& request) {
  return region_at(grid, request.position());
}

RegionId home_region(const map::RegionGrid& grid, const v1::MatchRequest& request) {
  return first_region(grid, request.fixes());
}

RegionId home_region(const map::RegionGrid& grid, const v1::IsochroneRequest& request) {
  return region_at(grid, request.point());
}

RegionId home_region(const map::RegionGrid& grid, const v1::BatchRequest& request) {
  if (request.calls().empty()) return {};
  return with_request(request.calls(0), [&](const auto& first) { return home_region(grid, first); });
}

RegionId far_region(const map::RegionGrid& grid, const v1::MatrixRequest& request) {
  return first_region(grid, request.targets_size() < request.sources_size() ? request.sources() : request.targets());
}

RegionId far_region(const map::RegionGrid& grid, const v1::RouteRequest& request) {
  return request.points().empty() ? RegionId{} : region_at(grid, *request.points().rbegin());
}

RegionId far_region(const map::RegionGrid& grid, const v1::NavigateRequest& request) {
  return region_at(grid, request.destination());
}

}  // namespace kestrel::client
