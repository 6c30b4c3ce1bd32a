#include "overlay/search/thin_search.h"

#include <algorithm>

#include "overlay/search/region_set.h"

namespace kestrel::overlay {
namespace {

// A fan knows only which regions are near. For times longer than this that is too many, and the paths are traced.
constexpr uint32_t kNearMs = 3'600'000;
// So many trips take less time than a tree of paths through the cells.
constexpr ptrdiff_t kFewTrips = 6;

bool is_on_map(const End& end) { return end.label != nullptr || !end.positions.empty(); }

}  // namespace

void ThinSearch::run(const Costs& costs, std::span<const End> sources, std::span<const End> targets, Matrix& matrix) {
  if (!matrix.lengths_cm.empty() && targets.size() == 1) return measure(costs, sources, targets.front(), matrix);
  const Fans fans =
      targets.size() <= sources.size() ? Fans{kEntries, targets, sources} : Fans{kExits, sources, targets};
  std::vector<RegionId> near = search_fans(costs, fans, matrix);
  const bool is_far =
      std::ranges::any_of(matrix.times_ms, [](uint32_t time) { return time > kNearMs && time != kNoPath; });
  if (matrix.lengths_cm.empty() && (!is_far || near == matrix.regions)) {
    matrix.regions = std::move(near);
    return;
  }
  for (size_t pair = 0; pair < matrix.times_ms.size(); ++pair) {
    if (matrix.times_ms[pair] == kNoPath) continue;
    trips_.fill_pair(costs, sources[pair / targets.size()], targets[pair % targets.size()], pair, matrix);
  }
}

void ThinSearch::measure_each(const Costs& costs, std::span<const End> sources, std::span<const End> targets,
                              Matrix& matrix) {
  if (targets.size() == 1) return measure(costs, sources, targets.front(), matrix);
  column_.lengths_cm.resize(sources.size());
  column_.regions.clear();
  for (size_t target = 0; target < targets.size(); ++target) {
    if (!is_on_map(targets[target])) continue;
    column_.times_ms.assign(sources.size(), kNoPath);
    measure(costs, sources, targets[target], column_);
    for (size_t source = 0; source < sources.size(); ++source) {
      matrix.times_ms[source * targets.size() + target] = column_.times_ms[source];
      matrix.lengths_cm[source * targets.size() + target] = column_.lengths_cm[source];
    }
  }
  add_regions(matrix.regions, column_.regions);
}

std::span<const uint32_t> ThinSearch::time_stops(const Costs& costs, const End& source,
                                                 std::span<const TimedEnd> stops) {
  untold_.clear();
  for (const TimedEnd& stop : stops) untold_.push_back(stop.head_start_ms < kNoPath ? stop.end : End{});
  times_.assign(stops.size(), kNoPath);
  const uint32_t guess = to_stops_.guess(source, untold_);
  arena_.clear();
  fan_.run(costs, source, kExits, untold_, guess, times_);
  if (guess == kNoLimit) return times_;

  // No stop can win that takes longer than the best whole way so far, less the least head start.
  const uint32_t least_ms = std::ranges::min(stops, {}, &TimedEnd::head_start_ms).head_start_ms;
  uint32_t limit = kNoLimit;
  for (size_t stop = 0; stop < stops.size(); ++stop)
    limit = sooner(limit, times_[stop] + (stops[stop].head_start_ms - least_ms));
  to_stops_.learn(limit > guess);
  if (limit <= guess) return times_;
  arena_.clear();
  fan_.run(costs, source, kExits, untold_, limit, times_);
  return times_;
}

bool ThinSearch::add_regions_within(uint32_t time, std::vector<RegionId>& regions) {
  if (time <= kNearMs) fan_.add_regions_within(time, regions);
  return time <= kNearMs;
}

std::span<const End> ThinSearch::without_times(std::span<const End> ends, std::span<const uint32_t> times) {
  untold_.clear();
  for (size_t i = 0; i < ends.size(); ++i) {
    if (times[i] != kNoPath || !is_on_map(ends[i])) continue;
    untold_.resize(ends.size());
    untold_[i] = ends[i];
  }
  return untold_;
}

void ThinSearch::measure_by_labels(const Costs& costs, std::span<const End> sources, const End& target,
                                   Matrix& matrix) {
  if (!near_.run(costs, sources, target, matrix.times_ms, matrix.lengths_cm, matrix.regions))
    return lengths_by_labels_.run(costs, sources, target, matrix);
  const std::span<const End> far = without_times(sources, matrix.times_ms);
  if (far.empty()) return;
  rest_.times_ms.resize(far.size());
  rest_.lengths_cm.resize(far.size());
  lengths_by_labels_.run(costs, far, target, rest_);
  for (size_t source = 0; source < far.size(); ++source) {
    if (matrix.times_ms[source] != kNoPath) continue;
    matrix.times_ms[source] = rest_.times_ms[source];
    matrix.lengths_cm[source] = rest_.lengths_cm[source];
  }
}

void ThinSearch::measure(const Costs& costs, std::span<const End> sources, const End& target, Matrix& matrix) {
  measure_by_labels(costs, sources, target, matrix);
  const auto is_untold = [&](size_t source) { return matrix.lengths_cm[source] == PathTree::kUntold; };
  for (size_t source = 0; source < sources.size(); ++source) {
    if (!is_on_map(sources[source])) matrix.lengths_cm[source] = 0;
  }
  if (std::ranges::count(matrix.lengths_cm, PathTree::kUntold) > kFewTrips) {
    untold_.assign(sources.size(), {});
    for (size_t source = 0; source < sources.size(); ++source) {
      if (is_untold(source)) untold_[source] = sources[source];
    }
    measure_tree(costs, untold_, target, matrix);
  }
  for (size_t source = 0; source < sources.size(); ++source) {
    if (!is_untold(source)) continue;
    matrix.lengths_cm[source] = 0;
    trips_.fill_pair(costs, sources[source], target, source, matrix);
  }
}

void ThinSearch::measure_tree(const Costs& costs, std::span<const End> sources, const End& target, Matrix& matrix) {
  search_fan(costs, target, kEntries, sources, [&](uint32_t limit) {
    tree_.measure(costs, times_, std::min(limit, kNearMs), matrix.lengths_cm, matrix.regions);
  });
  for (size_t source = 0; source < sources.size(); ++source) {
    if (!is_on_map(sources[source])) continue;
    matrix.times_ms[source] = times_[source];
    if (times_[source] == kNoPath) matrix.lengths_cm[source] = 0;
  }
}

std::vector<RegionId> ThinSearch::search_fans(const Costs& costs, const Fans& fans, Matrix& matrix) {
  std::vector<RegionId> near = matrix.regions;
  for (size_t one = 0; one < fans.few.size(); ++one) {
    const std::span<const End> rest = search_labels(costs, fans, one, matrix);
    if (rest.empty()) continue;
    search_fan(costs, fans.few[one], fans.by, rest, [](uint32_t) {});
    uint32_t longest = 0;
    for (size_t other = 0; other < fans.many.size(); ++other) {
      if (times_[other] == kNoPath) continue;
      matrix.times_ms[fans.pair(one, other)] = times_[other];
      longest = std::max(longest, times_[other]);
    }
    fan_.add_regions_within(longest, near);
  }
  return near;
}

std::span<const End> ThinSearch::search_labels(const Costs& costs, const Fans& fans, size_t one, Matrix& matrix) {
  times_.resize(fans.many.size());
  if (fans.by != kEntries || !by_labels_.run(costs, fans.many, fans.few[one], times_)) return fans.many;
  for (size_t other = 0; other < fans.many.size(); ++other) matrix.times_ms[fans.pair(one, other)] = times_[other];
  return without_times(fans.many, times_);
}

void ThinSearch::search_fan(const Costs& costs, const End& one, Boundary by, std::span<const End> many,
                            const auto& after) {
  const uint32_t guess = horizon_.guess(one, many);
  times_.assign(many.size(), kNoPath);
  arena_.clear();
  fan_.run(costs, one, by, many, guess, times_);
  after(guess);
  if (guess == kNoLimit) return;

  // What was found beyond the guess bounds the second search.
  uint32_t limit = 0;
  beyond_.assign(many.size(), {});
  for (size_t i = 0; i < many.size(); ++i) {
    if (times_[i] <= guess || !many[i].place) continue;
    beyond_[i] = many[i];
    limit = std::max(limit, std::min(times_[i], kNoLimit));
  }
  horizon_.learn(limit != 0);
  if (limit == 0) return;
  arena_.clear();
  fan_.run(costs, one, by, beyond_, limit, times_);
  after(limit);
}

}  // namespace kestrel::overlay
