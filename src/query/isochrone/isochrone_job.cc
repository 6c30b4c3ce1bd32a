#include "query/isochrone/isochrone_job.h"

#include "isochrone/outline.h"
#include "overlay/search/region_set.h"
#include "query/isochrone/area_features.h"

namespace kestrel::query {
namespace {

// Between the places that give an area its age.
constexpr int kPlaceStepM = 1000;

}  // namespace

IsochroneJob::IsochroneJob(const overlay::Costs& costs, const Request& request, const map::SnapRule& rule)
    : map_(costs.map()),
      request_(request),
      rule_(rule),
      direction_(request.inbound() ? overlay::Direction::kToTarget : overlay::Direction::kFromSource) {
  v1::MatrixRequest as_matrix;
  as_matrix.set_profile(request.profile());
  *(request.inbound() ? as_matrix.add_targets() : as_matrix.add_sources()) = request.point();
  Snapped snapped = Placer{costs, rule}.snap_all(as_matrix);
  snapped.clear_barriers(costs, 0, request.inbound() ? Role::kEnd : Role::kStart, "point", 0, moved_);
  snap_ = snapped.snaps.front();
  if (!request.inbound()) return;
  std::vector<map::Position> positions;
  map::append_arrivals(map_, snap_, positions);
  std::vector<closures::Approaches::Arrival> arrivals;
  for (const map::Position at : positions) {
    if (!costs.barriers.approaches_onto(map_, at.segment).empty()) arrivals.push_back({0, at});
  }
  if (!arrivals.empty()) approaches_.emplace(map_, costs.barriers, arrivals);
}

std::span<const SegmentId> IsochroneJob::approach_segments() const {
  return approaches_ ? approaches_->segments() : std::span<const SegmentId>{};
}

std::vector<AreaEnd> IsochroneJob::ends(std::span<const map::Weight> weights) {
  std::vector<AreaEnd> all{{Side{map_, {&snap_, 1}, direction_}, {0}}};
  if (!approaches_) return all;
  approaches_->set_weights(weights);
  const uint64_t limit_ms = 1000 * uint64_t{std::ranges::max(request_.seconds())};
  std::vector<SegmentId> gates;
  std::vector<uint32_t> rests_ms;
  approaches_->for_each_way(0, approaches_->gates().size(),
                            [&](uint32_t gate, uint32_t /*target*/, closures::Approaches::Cost rest) {
                              if (rest.time_ms > limit_ms) return;
                              gates.push_back(approaches_->gates()[gate]);
                              rests_ms.push_back(rest.time_ms);
                            });
  if (!gates.empty()) all.push_back({Side{map_, gates}, std::move(rests_ms)});
  return all;
}

bool IsochroneJob::solve_here(const overlay::Costs& costs, overlay::Search& search) {
  if (!snap_.placed()) return true;
  const std::optional<std::vector<map::Weight>> weights = held_weights(costs, approach_segments());
  if (!weights) return false;
  const std::vector<AreaEnd> sides = ends(*weights);
  std::vector<overlay::TimedEnd> held;
  for (const auto& [side, head_starts_ms] : sides) {
    if (!side.is_held(costs)) return false;
    for (const Part& part : side.parts()) held.push_back({side.end(part), head_starts_ms[part.point]});
  }
  features_.clear();
  const RegionId home = sides.front().side.parts().front().region;
  for (const uint32_t seconds : request_.seconds()) {
    Area area{.due = {home}};
    while (!area.due.empty()) {
      for (const RegionId region : std::exchange(area.due, {})) {
        if (!costs.regions[region]) return false;
        area.add(map_, region, draw_area(costs, search, task_for(seconds), held, area.crossings, region));
      }
    }
    add_feature(seconds, std::move(area));
  }
  return true;
}

net::Task<Result<>> IsochroneJob::solve(AcrossRegions& regions) {
  if (!snap_.placed()) co_return Result<>{};
  const Result<std::vector<map::Weight>> weights = co_await regions.weights(approach_segments());
  if (!weights) co_return error_of(weights);
  const std::vector<AreaEnd> sides = ends(*weights);
  features_.clear();
  for (const uint32_t seconds : request_.seconds()) {
    Result<Area> area = co_await regions.area(task_for(seconds), sides);
    if (!area) co_return error_of(area);
    add_feature(seconds, std::move(*area));
  }
  co_return Result<>{};
}

void IsochroneJob::add_feature(uint32_t seconds, Area area) {
  overlay::add_regions(regions_, area.regions);
  std::vector<isochrone::Raster> parts;
  parts.reserve(area.parts.size());
  for (auto& [region, part] : area.parts) parts.push_back(std::move(part));
  isochrone::Raster raster = isochrone::Raster::sum_of(parts);
  raster.fill_between_roads();
  std::string outline;
  isochrone::append_outline(raster, snap_.place, outline);
  features_.push_back(area_feature(seconds, outline));
  const Plane plane{snap_.place};
  const int step = std::max(1, kPlaceStepM >> raster.level);
  for (int y = 0; y < raster.height; y += step) {
    for (int x = 0; x < raster.width; x += step) {
      if (raster.votes[y * raster.width + x] > 0)
        passed_.push_back(
            plane.to_coordinate({(raster.west + x) * raster.square_m(), (raster.south + y) * raster.square_m()}));
    }
  }
}

Result<v1::IsochroneResponse> IsochroneJob::reply() {
  if (!snap_.placed()) return error(Code::kNotFound, "point: {}", off_map_reason(request_.point()));
  Response response;
  response.set_geojson(feature_collection(features_));
  list_if_off_road(snap_, "point", 0, *response.mutable_off_road());
  *response.mutable_moved() = moved_;
  return response;
}

}  // namespace kestrel::query
