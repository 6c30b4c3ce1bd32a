#include "query/gated_trips.h"

#include <algorithm>

#include "overlay/search/region_set.h"

namespace kestrel::query {

std::unique_ptr<GatedTrips> GatedTrips::to(const overlay::Costs& costs, const Side& targets, bool with_lengths) {
  if (!costs.barriers.has_approaches()) return nullptr;
  std::vector<closures::Approaches::Arrival> arrivals;
  for (const Part& part : targets.parts()) {
    for (const map::Position at : targets.positions(part)) {
      if (!costs.barriers.approaches_onto(costs.map(), at.segment).empty()) arrivals.push_back({part.point, at});
    }
  }
  if (arrivals.empty()) return nullptr;
  closures::Approaches approaches{costs.map(), costs.barriers, arrivals};
  // Under a metric, a region that is not held may lack its barriers and so hide a gate. Weighing its roads brings them.
  if (approaches.gates().empty() && held_weights(costs, approaches.segments())) return nullptr;
  return std::make_unique<GatedTrips>(costs.map(), std::move(approaches), targets.point_count(), with_lengths);
}

GatedTrips::GatedTrips(const map::Map& map, closures::Approaches approaches, size_t targets, bool with_lengths)
    : map_(map), approaches_(std::move(approaches)), columns_(targets), with_lengths_(with_lengths) {}

bool GatedTrips::solve_here(const overlay::Costs& costs, overlay::Search& search, const Side& sources) {
  const std::optional<std::vector<map::Weight>> weights = held_weights(costs, approaches_.segments());
  if (!weights || !sources.is_held(costs)) return false;
  start(*weights, sources);
  for (size_t first = 0; first < approaches_.gates().size();) {
    const Side gates = some_gates(first, sources);
    add_trips(sources, first, search.matrix(costs, span_of(sources.ends()), span_of(gates.ends()), with_lengths_));
    first += gates.point_count();
  }
  return true;
}

net::Task<Result<>> GatedTrips::solve(AcrossRegions& regions, const Side& sources) {
  const Result<std::vector<map::Weight>> weights = co_await regions.weights(approaches_.segments());
  if (!weights) co_return error_of(weights);
  start(*weights, sources);
  for (size_t first = 0; first < approaches_.gates().size();) {
    const Side gates = some_gates(first, sources);
    const Result<overlay::Matrix> to_gates = co_await regions.matrix(sources, gates, with_lengths_);
    if (!to_gates) co_return error_of(to_gates);
    add_trips(sources, first, *to_gates);
    first += gates.point_count();
  }
  co_return Result<>{};
}

void GatedTrips::start(std::span<const map::Weight> weights, const Side& sources) {
  approaches_.set_weights(weights);
  const size_t pairs = sources.point_count() * columns_;
  trips_ = {std::vector<uint32_t>(pairs, overlay::kNoPath), std::vector<uint64_t>(with_lengths_ ? pairs : 0)};
  gates_.assign(pairs, 0);
  for (const SegmentId id : approaches_.segments()) overlay::add_region(trips_.regions, map_.region_of(id));
}

Side GatedTrips::some_gates(size_t first, const Side& sources) const {
  constexpr size_t kMostPairs = 1'000'000;
  constexpr size_t kMostPoints = 10'000;
  const std::span<const SegmentId> left = approaches_.gates().subspan(first);
  return {map_, left.first(std::min({left.size(), kMostPoints, kMostPairs / sources.parts().size()}))};
}

void GatedTrips::add_trips(const Side& sources, size_t first_gate, const overlay::Matrix& to_gates) {
  const size_t count = to_gates.times_ms.size() / sources.parts().size();
  approaches_.for_each_way(first_gate, count, [&](uint32_t gate, uint32_t target, closures::Approaches::Cost rest) {
    for (size_t row = 0; row < sources.parts().size(); ++row) {
      const size_t from = row * count + gate - first_gate, pair = sources.parts()[row].point * columns_ + target;
      const uint64_t time_ms = to_gates.times_ms[from] + rest.time_ms;
      if (std::tie(time_ms, gate) >= std::tie(trips_.times_ms[pair], gates_[pair])) continue;
      trips_.times_ms[pair] = time_ms;
      gates_[pair] = gate;
      if (with_lengths_) trips_.lengths_cm[pair] = to_gates.lengths_cm[from] + rest.length_cm;
    }
  });
  overlay::add_regions(trips_.regions, to_gates.regions);
}

void GatedTrips::improve(overlay::Matrix& matrix) const {
  for (size_t pair = 0; pair < trips_.times_ms.size(); ++pair) {
    if (trips_.times_ms[pair] >= matrix.times_ms[pair]) continue;
    matrix.times_ms[pair] = trips_.times_ms[pair];
    if (with_lengths_) matrix.lengths_cm[pair] = trips_.lengths_cm[pair];
  }
  for (const RegionId region : trips_.regions) {
    if (std::ranges::count(matrix.regions, region) == 0) matrix.regions.push_back(region);
  }
}

std::optional<Side> GatedTrips::gate_that_beats(const std::optional<overlay::Route>& direct) const {
  if (trips_.times_ms.front() >= (direct ? direct->time_ms : overlay::kNoPath)) return std::nullopt;
  return std::make_optional<Side>(map_, approaches_.gates().subspan(gates_.front(), 1));
}

size_t GatedTrips::extend(overlay::Route& route) {
  const closures::Approaches::Stretch rest = approaches_.stretch(gates_.front(), 0);
  route.time_ms += rest.cost.time_ms;
  route.length_cm += rest.cost.length_cm;
  route.target = {rest.segments.back(), rest.end_offset};
  for (const SegmentId id : rest.segments) {
    route.segments.push_back(id);
    overlay::add_region(route.regions, map_.region_of(id));
  }
  return route.segments.size() - rest.segments.size();
}

}  // namespace kestrel::query
