#include "query/matrix/pair_times.h"

#include "query/reply/places_in_reach.h"

namespace kestrel::query {

double longest_m_in(uint32_t time_ms) {
  constexpr double kTopMPerMs = map::Speed{UINT8_MAX}.kmh() / 3600;
  return time_ms == overlay::kNoPath ? -1.0 : time_ms * kTopMPerMs;
}

bool PairTimes::solve_here(const overlay::Costs& costs, overlay::Search& search, std::span<const uint32_t> needless) {
  if (!has_pairs()) return true;
  if (!is_held(costs)) return false;
  Side::Ends ends = sources.ends();
  for (const uint32_t source : sources.has_one_part_a_point() ? needless : needless.first(0)) ends[source] = {};
  matrix_ = search.matrix(costs, span_of(ends), span_of(targets.ends()), measures_);
  is_whole_ = false;
  return !gated_ || gated_->solve_here(costs, search, sources);
}

net::Task<Result<>> PairTimes::solve(AcrossRegions& regions, std::span<const uint32_t> needless) {
  if (!has_pairs()) co_return Result<>{};
  Result<AcrossRegions::SentMatrix> sent = co_await send(regions, needless);
  if (!sent) co_return error_of(sent);
  co_return co_await finish(regions, std::move(*sent));
}

net::Task<Result<AcrossRegions::SentMatrix>> PairTimes::send(AcrossRegions& regions,
                                                             std::span<const uint32_t> needless) {
  return regions.send_matrix(sources, targets, measures_,
                             sources.has_one_part_a_point() ? needless : needless.first(0));
}

net::Task<Result<>> PairTimes::finish(AcrossRegions& regions, AcrossRegions::SentMatrix sent) {
  Result<overlay::Matrix> matrix = co_await regions.finish_matrix(std::move(sent));
  if (!matrix) co_return error_of(matrix);
  matrix_ = std::move(*matrix);
  is_whole_ = false;
  if (gated_) co_return co_await gated_->solve(regions, sources);
  co_return Result<>{};
}

const std::vector<uint32_t>& PairTimes::times_ms() {
  if (!std::exchange(is_whole_, true)) {
    if (!sources.has_one_part_a_point() || !targets.has_one_part_a_point()) fold_parts();
    if (gated_) gated_->improve(matrix_);
  }
  return matrix_.times_ms;
}

overlay::Matrix PairTimes::take(const snapshot::PlaceIndex* places, std::vector<Coordinate>& passed,
                                std::span<const uint32_t> needless) {
  times_ms();
  const size_t columns = targets.point_count();
  for (const uint32_t source : needless)
    std::fill_n(matrix_.times_ms.data() + source * columns, columns, overlay::kNoPath);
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
    const uint32_t time_ms = matrix_.times_ms[pair];
    return measures_ && time_ms != overlay::kNoPath ? static_cast<double>(matrix_.lengths_cm[pair]) / 100
                                                    : longest_m_in(time_ms);
  };
  const auto points_of = [](const Side& side) {
    std::vector<Coordinate> points(side.point_count());
    for (const Part& part : side.parts()) points[part.point] = part.place;
    return points;
  };
  append_oldest_in_reach(places, {points_of(sources), points_of(targets), longest_m}, passed);
}

}  // namespace kestrel::query
