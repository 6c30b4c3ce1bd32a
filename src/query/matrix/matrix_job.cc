#include "query/matrix/matrix_job.h"

#include <algorithm>

#include "closures/arrival_copies.h"
#include "map/open_turns.h"
#include "query/reply/places_in_reach.h"

namespace kestrel::query {
namespace {

using overlay::kNoPath;

void list_placements(const Side& side, std::span<const map::Snap> snaps, std::span<const std::string> hints,
                     google::protobuf::RepeatedPtrField<v1::Placement>& placements) {
  for (const map::Snap& snap : snaps) {
    v1::Placement& placement = *placements.Add();
    if (snap.placed()) write_place(snap, hints[placements.size() - 1], placement);
  }
  for (const Part& part : side.parts()) {
    to_wire(side.positions(part), *placements[static_cast<int>(part.point)].mutable_positions());
  }
}

// So that a moved target's first position is at the place that is listed for it.
void put_cut_off_last(const overlay::Costs& costs, v1::Placement& target) {
  std::stable_partition(target.mutable_positions()->pointer_begin(), target.mutable_positions()->pointer_end(),
                        [&](const v1::Position* at) {
                          return !costs.barriers.is_cut_off(costs.map(),
                                                            costs.map().original_of(SegmentId{at->segment()}));
                        });
}

Snaps clear_all(const overlay::Costs& costs, const v1::MatrixRequest& request, Snapped& snapped, MovedPoints& moved) {
  if (!costs.barriers.any() && std::ranges::none_of(snapped.pins, &map::Pin::trail)) return std::move(snapped.snaps);
  const int sources = request.sources_size();
  for (int i = 0; i < sources; ++i) snapped.clear_barriers(costs, i, Role::kStart, "source", i, moved);
  for (int i = 0; i < request.targets_size(); ++i) {
    snapped.clear_barriers(costs, sources + i, Role::kEnd, "target", i, moved);
  }
  return std::move(snapped.snaps);
}

std::string why_no_way_from(const overlay::Costs& costs, const map::Snap& source) {
  const map::Map& map = costs.map();
  const auto is_stuck = [&](map::Position at) { return map::is_stuck(map, costs.barriers, at.segment); };
  const auto leads_nowhere = [&](map::Position at) { return map::leads_nowhere(map, at.segment); };
  return fmt::format("no open road leads from it to any target{}",
                     std::ranges::all_of(source.positions(), leads_nowhere)
                         ? ": its road leaves the map, or joins no other"
                     : std::ranges::all_of(source.positions(), is_stuck) ? ": closures shut it in"
                                                                         : "");
}

double furthest_m(const Snaps& snaps, Coordinate from) {
  double furthest = 0;
  for (const map::Snap& snap : snaps) furthest = std::max(furthest, snap.placed() ? distance_m(from, snap.place) : 0);
  return furthest;
}

}  // namespace

MatrixJob::MatrixJob(const overlay::Costs& costs, const Request& request, const map::SnapRule& rule,
                     const snapshot::PlaceIndex* places)
    : MatrixJob(costs, request, Placer{costs, rule}.snap_all(request), places) {}

MatrixJob::MatrixJob(const overlay::Costs& costs, const Request& request, Snapped&& snapped,
                     const snapshot::PlaceIndex* places)
    : costs_(costs),
      request_(request),
      snaps_(clear_all(costs, request, snapped, moved_)),
      hints_(std::move(snapped.hints)),
      sources_(costs.map(), source_snaps(), overlay::Direction::kFromSource),
      targets_(costs.map(), target_snaps(), overlay::Direction::kToTarget),
      places_(places),
      measures_(request.with_distances() || should_measure()),
      gated_(has_pairs() ? GatedTrips::to(costs, targets_, measures_) : nullptr) {}

uint32_t MatrixJob::own_lag_ms() const {
  uint32_t most = 0;
  for (const Side* side : {&sources_, &targets_}) {
    for (const Part& part : side->parts()) most = std::max(most, places_->lag_ms_at(part.place));
  }
  return most;
}

// Lengths rule out far more places than times do, but they double the work. A region that is only changing owner is
// not worth that, since a zone's query nodes may have been lost with its last one.
bool MatrixJob::should_measure() const {
  constexpr size_t kMostPairs = 2'500;
  constexpr double kLikelyDetourM = 30'000;
  constexpr uint32_t kWorthRulingOutMs = 120'000;
  if (places_ == nullptr || !places_->has_stale() || !has_pairs()) return false;
  const size_t rows = sources_.point_count();
  const size_t columns = targets_.point_count();
  if (std::min(rows, columns) > 1 && rows * columns > kMostPairs) return false;
  const Coordinate hub = (rows < columns ? sources_ : targets_).parts().front().place;
  return places_
      ->oldest_stale_near(hub, 3 * furthest_m(snaps_, hub) + kLikelyDetourM, own_lag_ms() + kWorthRulingOutMs,
                          [](Square) { return true; })
      .has_value();
}

void MatrixJob::find_places_passed() {
  if (places_ == nullptr || !places_->has_stale() || !has_pairs()) return;
  const auto longest_m = [&](size_t pair) {
    constexpr double kTopMPerMs = map::Speed{UINT8_MAX}.kmh() / 3600;
    if (matrix_.times_ms[pair] == kNoPath) return -1.0;
    return measures_ ? static_cast<double>(matrix_.lengths_cm[pair]) / 100 : matrix_.times_ms[pair] * kTopMPerMs;
  };
  std::vector<Coordinate> points(snaps_.size());
  std::ranges::transform(snaps_, points.begin(), &map::Snap::place);
  const size_t rows = sources_.point_count();
  append_oldest_in_reach(*places_, {std::span{points}.first(rows), std::span{points}.subspan(rows), longest_m},
                         passed_);
}

bool MatrixJob::solve_here(const overlay::Costs& costs, overlay::Search& search) {
  if (!has_pairs()) return true;
  if (!sources_.is_held(costs) || !targets_.is_held(costs)) return false;
  if (places_ != nullptr) {
    for (const map::Snap& snap : snaps_) places_->expect(snap.place);
  }
  matrix_ = search.matrix(costs, span_of(sources_.ends()), span_of(targets_.ends()), measures_);
  return !gated_ || gated_->solve_here(costs, search, sources_);
}

net::Task<Result<>> MatrixJob::solve(AcrossRegions& regions) {
  Result<overlay::Matrix> matrix = co_await regions.matrix(sources_, targets_, measures_);
  if (!matrix) co_return error_of(matrix);
  matrix_ = std::move(*matrix);
  if (gated_) co_return co_await gated_->solve(regions, sources_);
  co_return Result<>{};
}

// Turns a matrix of parts into one of points.
void MatrixJob::fold_parts() {
  const size_t columns = targets_.point_count();
  std::vector<uint32_t> times_ms(sources_.point_count() * columns, kNoPath);
  std::vector<uint64_t> lengths_cm(measures_ ? times_ms.size() : 0);
  size_t from = 0;
  for (const Part& source : sources_.parts()) {
    for (const Part& target : targets_.parts()) {
      if (const size_t to = source.point * columns + target.point; matrix_.times_ms[from] < times_ms[to]) {
        times_ms[to] = matrix_.times_ms[from];
        if (measures_) lengths_cm[to] = matrix_.lengths_cm[from];
      }
      ++from;
    }
  }
  matrix_.times_ms = std::move(times_ms);
  matrix_.lengths_cm = std::move(lengths_cm);
}

void MatrixJob::list_points_without_answers(Response& response) const {
  const size_t columns = targets_.point_count();
  std::vector<bool> source_joined(sources_.point_count());
  std::vector<bool> target_joined(columns);
  for (size_t pair = 0; pair < matrix_.times_ms.size(); ++pair) {
    if (matrix_.times_ms[pair] != kNoPath) source_joined[pair / columns] = target_joined[pair % columns] = true;
  }
  const auto list = [&](const char* side, const Points& points, std::span<const map::Snap> snaps,
                        const std::vector<bool>& joined, const auto& why_no_way) {
    for (int i = 0; i < points.size(); ++i) {
      if (!snaps[i].placed()) {
        list_point(*response.mutable_unplaced(), side, i, off_map_reason(points[i]));
      } else if (!joined[i] && has_pairs()) {
        list_point(*response.mutable_unreachable(), side, i, why_no_way(snaps[i]));
      }
    }
  };
  list("source", request_.sources(), source_snaps(), source_joined,
       [&](const map::Snap& snap) { return why_no_way_from(costs_, snap); });
  list("target", request_.targets(), target_snaps(), target_joined,
       [](const map::Snap&) { return "no open road leads to it from any source"; });
}

Result<v1::MatrixResponse> MatrixJob::reply() {
  if (!sources_.has_one_part_a_point() || !targets_.has_one_part_a_point()) fold_parts();
  if (gated_) gated_->improve(matrix_);
  find_places_passed();
  if (!request_.with_distances()) matrix_.lengths_cm.clear();
  Result<Response> response;
  const std::vector<uint32_t>& times_ms = matrix_.times_ms;
  response->mutable_durations_ms()->Resize(static_cast<int>(times_ms.size()), 0);
  std::ranges::transform(times_ms, response->mutable_durations_ms()->begin(),
                         [](uint32_t ms) { return ms == kNoPath ? -1 : static_cast<int32_t>(ms); });
  response->mutable_distances_m()->Reserve(static_cast<int>(matrix_.lengths_cm.size()));
  for (size_t pair = 0; pair < matrix_.lengths_cm.size(); ++pair) {
    response->add_distances_m(times_ms[pair] == kNoPath ? -1 : static_cast<double>(matrix_.lengths_cm[pair]) / 100);
  }
  if (std::ranges::find(times_ms, kNoPath) != times_ms.end()) list_points_without_answers(*response);
  for (const auto& [side, snaps] : {std::pair{"source", source_snaps()}, {"target", target_snaps()}}) {
    for (size_t i = 0; i < snaps.size(); ++i) list_if_off_road(snaps[i], side, i, *response->mutable_off_road());
  }
  response->mutable_moved()->Swap(&moved_);
  if (request_.with_positions()) {
    list_placements(sources_, source_snaps(), hints_, *response->mutable_source_positions());
    list_placements(targets_, target_snaps(), std::span{hints_}.last(targets_.point_count()),
                    *response->mutable_target_positions());
    for (const Part& part : targets_.parts()) {
      to_wire(closures::on_arrival_copies(costs_.map(), costs_.barriers, targets_.positions(part)),
              *response->mutable_target_positions(static_cast<int>(part.point))->mutable_positions());
    }
    for (const v1::Moved& point : response->moved()) {
      if (point.side() == "target")
        put_cut_off_last(costs_, *response->mutable_target_positions(static_cast<int>(point.index())));
    }
  }
  return response;
}

}  // namespace kestrel::query
