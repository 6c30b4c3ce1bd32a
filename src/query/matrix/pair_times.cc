#include "query/matrix/pair_times.h"

#include "query/reply/places_in_reach.h"

namespace kestrel::query {
namespace {

// Measuring so many is as quick as timing them first. A point at a junction has more.
constexpr size_t kFewStops = 2;

// As Search::best_stop, for held ends at any distance. A length costs several times as much as a time, so it measures
// only the best. Its path's regions go in `regions`.
std::optional<overlay::ChosenStop> measure_best(const overlay::Costs& costs, overlay::Search& search,
                                                const overlay::End& source, std::span<const overlay::End> stops,
                                                std::span<const uint32_t> onwards_ms, std::vector<RegionId>& regions) {
  const std::vector<uint32_t> times_ms = search.matrix(costs, {&source, 1}, stops, false).times_ms;
  const auto rank = [&](uint32_t stop) {
    return std::pair{uint64_t{times_ms[stop]} + onwards_ms[stop], times_ms[stop]};
  };
  std::optional<uint32_t> best;
  for (uint32_t stop = 0; stop < stops.size(); ++stop) {
    if (std::max(times_ms[stop], onwards_ms[stop]) != overlay::kNoPath && (!best || rank(stop) < rank(*best)))
      best = stop;
  }
  if (!best) return std::nullopt;
  overlay::Matrix leg = search.matrix(costs, {&source, 1}, stops.subspan(*best, 1), true);
  regions = std::move(leg.regions);
  return overlay::ChosenStop{*best, times_ms[*best], leg.lengths_cm.front()};
}

}  // namespace

bool PairTimes::solve_here(const overlay::Costs& costs, overlay::Search& search, std::span<const uint32_t> needless) {
  if (!has_pairs()) return true;
  if (!sources.is_held(costs) || !targets.is_held(costs)) return false;
  Side::Ends ends = sources.ends();
  for (const uint32_t source : sources.has_one_part_a_point() ? needless : needless.first(0)) ends[source] = {};
  matrix_ = search.matrix(costs, span_of(ends), span_of(targets.ends()), measures_);
  is_whole_ = false;
  return !gated_ || gated_->solve_here(costs, search, sources);
}

net::Task<Result<>> PairTimes::solve(AcrossRegions& regions) {
  if (!has_pairs()) co_return Result<>{};
  Result<overlay::Matrix> matrix = co_await regions.matrix(sources, targets, measures_);
  if (!matrix) co_return error_of(matrix);
  matrix_ = std::move(*matrix);
  is_whole_ = false;
  if (gated_) co_return co_await gated_->solve(regions, sources);
  co_return Result<>{};
}

bool PairTimes::solve_for_best(const overlay::Costs& costs, overlay::Search& search,
                               std::span<const uint32_t> onwards_ms) {
  if (gated_ || sources.parts().size() != 1 || !targets.has_one_part_a_point()) return false;
  ShortList<overlay::TimedEnd, 4> stops;
  for (const Part& part : targets.parts()) stops.push_back({targets.end(part), onwards_ms[part.point]});
  const Part& source = sources.parts().front();
  std::optional<overlay::ChosenStop> best = search.best_stop(costs, sources.end(source), span_of(stops));
  matrix_.regions.assign(1, source.region);
  if (!best && measures_ && stops.size() > kFewStops && sources.is_held(costs) && targets.is_held(costs))
    best = measure_best(costs, search, sources.end(source), span_of(targets.ends()), onwards_ms, matrix_.regions);
  if (!best) return false;
  matrix_.times_ms.assign(stops.size(), overlay::kNoPath);
  matrix_.times_ms[best->index] = best->time_ms;
  matrix_.lengths_cm.assign(measures_ ? stops.size() : 0, best->length_cm);
  return true;
}

const std::vector<uint32_t>& PairTimes::times_ms() {
  if (!std::exchange(is_whole_, true)) {
    if (!sources.has_one_part_a_point() || !targets.has_one_part_a_point()) fold_parts();
    if (gated_) gated_->improve(matrix_);
  }
  return matrix_.times_ms;
}

overlay::Matrix PairTimes::take(const snapshot::PlaceIndex* places, std::vector<Coordinate>& passed) {
  times_ms();
  if (places != nullptr && places->has_stale() && has_pairs()) find_places_passed(*places, passed);
  return std::move(matrix_);
}

// Turns a matrix of parts into one of points.
void PairTimes::fold_parts() {
  const size_t columns = targets.point_count();
  std::vector<uint32_t> times_ms(sources.point_count() * columns, overlay::kNoPath);
  std::vector<uint64_t> lengths_cm(measures_ ? times_ms.size() : 0);
  size_t from = 0;
  for (const Part& source : sources.parts()) {
    for (const Part& target : targets.parts()) {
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

void PairTimes::find_places_passed(const snapshot::PlaceIndex& places, std::vector<Coordinate>& passed) const {
  const auto longest_m = [&](size_t pair) {
    constexpr double kTopMPerMs = map::Speed{UINT8_MAX}.kmh() / 3600;
    if (matrix_.times_ms[pair] == overlay::kNoPath) return -1.0;
    return measures_ ? static_cast<double>(matrix_.lengths_cm[pair]) / 100 : matrix_.times_ms[pair] * kTopMPerMs;
  };
  const auto points_of = [](const Side& side) {
    std::vector<Coordinate> points(side.point_count());
    for (const Part& part : side.parts()) points[part.point] = part.place;
    return points;
  };
  append_oldest_in_reach(places, {points_of(sources), points_of(targets), longest_m}, passed);
}

}  // namespace kestrel::query
