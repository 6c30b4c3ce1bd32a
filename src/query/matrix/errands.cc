#include "query/matrix/errands.h"

#include <algorithm>

#include "closures/open_places.h"

namespace kestrel::query {

std::unique_ptr<Errands> Errands::of(const overlay::Costs& costs, const v1::MatrixRequest& request,
                                     std::span<const map::Pin> pins, std::span<map::Snap> drivers, Side& sources) {
  std::vector<CallPoints> points;
  for (const v1::Point& source : request.sources()) {
    if (!source.via().empty()) points.emplace_back(source.via(), profile_in(request));
  }
  if (points.empty()) return nullptr;
  std::vector<Snapped> snapped(points.size());
  Placer{costs, *pins.front().rule}.snap_all(points, snapped);

  auto all = std::make_unique<Errands>(request, points.size(), *pins.front().rule);
  for (int source = 0, next = 0; source < request.sources_size(); ++source) {
    if (request.sources(source).via().empty()) continue;
    Snapped& own = snapped[next];
    Errand& errand = all->errands_[next++];
    errand.source = source;
    all->sources_.push_back(source);
    closures::start_at_waypoint(costs.map().of(own.profile), costs.barriers, pins[source], own.pins[0], own.snaps[0],
                                drivers[source]);
    for (int point = 0; point < std::ssize(own.snaps); ++point)
      add_waypoint(costs, own, point, true, errand.moved, errand.stops);
    if (drivers[source].placed() && std::ranges::all_of(own.snaps, &map::Snap::placed))
      add_legs(costs.map().of(own.profile), drivers[source], errand, sources);
  }
  return all;
}

void Errands::add_legs(const map::Map& map, const map::Snap& driver, Errand& errand, Side& sources) {
  errand.first_row = sources.point_count();
  errand.legs.resize(errand.stops.back().point + 1);
  errand.legs.front().sources.add(map, driver);
  for (const Stop& stop : errand.stops) {
    const auto legs = std::next(errand.legs.begin(), stop.point);
    stop.add_to(map, legs->targets);
    stop.add_to(map, std::next(legs) == errand.legs.end() ? sources : std::next(legs)->sources);
  }
}

void Errands::plan_legs(const overlay::Costs& costs, bool measures) {
  for (Errand& errand : errands_) {
    for (PairTimes& legs : errand.legs) legs.start(costs, measures);
  }
}

bool Errands::solve_here(const overlay::Costs& costs, overlay::Search& search, std::span<const uint32_t> times_ms) {
  return std::ranges::all_of(errands_, [&](Errand& errand) {
    // The fastest way by any stop is then the best, and one search finds it.
    const bool is_simple = request_.targets_size() == 1 && errand.legs.size() == 1 &&
                           std::ranges::none_of(errand.stops, &Stop::is_shut_in);
    if (is_simple && errand.legs.front().solve_for_best(costs, search, times_ms.subspan(errand.first_row))) return true;
    return std::ranges::all_of(errand.legs, [&](PairTimes& legs) { return legs.solve_here(costs, search); });
  });
}

net::Task<Result<>> Errands::solve(AcrossRegions& regions) {
  for (Errand& errand : errands_) {
    for (PairTimes& legs : errand.legs) {
      const Result<> solved = co_await legs.solve(regions);
      if (!solved) co_return solved;
    }
  }
  co_return Result<>{};
}

void Errands::append_places(std::vector<Coordinate>& places) const {
  for (const Errand& errand : errands_) {
    for (const Stop& stop : errand.stops) {
      if (stop.snap.placed()) places.push_back(stop.snap.place);
    }
  }
}

void Errands::fold_into(overlay::Matrix& matrix, const snapshot::PlaceIndex* places, std::vector<Coordinate>& passed) {
  for (Errand& errand : errands_) {
    find_ways(errand, matrix, places, passed);
    fold_row(errand, matrix);
  }
  const size_t pairs = static_cast<size_t>(request_.sources_size()) * request_.targets_size();
  matrix.times_ms.resize(pairs);
  if (!matrix.lengths_cm.empty()) matrix.lengths_cm.resize(pairs);
  std::ranges::sort(matrix.regions);
  matrix.regions.erase(std::ranges::unique(matrix.regions).begin(), matrix.regions.end());
}

void Errands::find_ways(Errand& errand, overlay::Matrix& whole, const snapshot::PlaceIndex* places,
                        std::vector<Coordinate>& passed) {
  errand.ways.resize(errand.stops.size());
  const Way at_driver{Arrival{}};
  size_t first_to = 0;
  for (PairTimes& legs : errand.legs) {
    const overlay::Matrix matrix = legs.take(places, passed);
    std::ranges::copy(matrix.regions, std::back_inserter(whole.regions));
    const size_t columns = legs.targets.point_count();
    for (size_t pair = 0; pair < matrix.times_ms.size(); ++pair) {
      const size_t from = first_to + pair / columns - legs.sources.point_count(), to = first_to + pair % columns;
      const Way& before = &legs == &errand.legs.front() ? at_driver : errand.ways[from];
      if (!before.arrival || matrix.times_ms[pair] == overlay::kNoPath) continue;
      const Arrival arrival = before.arrival->then(matrix.times_ms[pair], errand.stops[to].is_shut_in);
      if (arrival.beats(errand.ways[to].arrival))
        errand.ways[to] = {arrival, before.length_cm + (matrix.lengths_cm.empty() ? 0 : matrix.lengths_cm[pair]), from};
    }
    first_to += columns;
  }
}

void Errands::fold_row(Errand& errand, overlay::Matrix& matrix) const {
  const size_t columns = request_.targets_size();
  const size_t exits = errand.legs.empty() ? 0 : errand.legs.back().targets.point_count();
  for (size_t column = 0; column < columns; ++column) {
    Way best;
    for (size_t exit = 0; exit < exits; ++exit) {
      const size_t stop = errand.stops.size() - exits + exit, pair = (errand.first_row + exit) * columns + column;
      const Way& before = errand.ways[stop];
      if (!before.arrival || matrix.times_ms[pair] == overlay::kNoPath) continue;
      const Arrival arrival = before.arrival->then(matrix.times_ms[pair], false);
      if (arrival.beats(best.arrival))
        best = {arrival, before.length_cm + (matrix.lengths_cm.empty() ? 0 : matrix.lengths_cm[pair]), stop};
    }
    if (best.arrival &&
        (errand.chosen.empty() || (rule_.version >= 7 && std::ranges::count(errand.chosen, best.from) == 0)))
      errand.chosen.push_back(best.from);
    const size_t pair = errand.source * columns + column;
    matrix.times_ms[pair] = std::min<uint64_t>(best.arrival ? best.arrival->time_ms : UINT64_MAX, overlay::kNoPath);
    if (!matrix.lengths_cm.empty()) matrix.lengths_cm[pair] = best.length_cm;
  }
}

void Errands::list_points(v1::MatrixResponse& response) const {
  const auto name = [](auto& entry, int source, uint32_t via) {
    entry.set_side("source");
    entry.set_index(source);
    entry.set_via(via);
  };
  for (const Errand& errand : errands_) {
    // All stops of one point are at its own place, or else at the one that it is moved to.
    ShortList<const Stop*, 4> made;
    for (size_t point = 0; point < errand.legs.size(); ++point) {
      for (size_t stop : errand.chosen) {
        for (size_t later = point + 1; later < errand.legs.size(); ++later) stop = errand.ways[stop].from;
        const Stop& own = errand.stops[stop];
        const auto is_alike = [&](const Stop* one) {
          return one->point == own.point && one->snap.place == own.snap.place;
        };
        if (std::ranges::none_of(made, is_alike)) made.push_back(&own);
      }
    }
    for (const v1::Moved& moved : errand.moved) {
      const auto is_moved = [&](const Stop* one) {
        return std::cmp_equal(one->point, moved.index()) && !one->is_shut_in;
      };
      if (std::ranges::any_of(made, is_moved)) name(*response.add_moved() = moved, errand.source, moved.index());
    }
    for (const Stop* stop : made) {
      const int listed = response.off_road_size();
      list_if_off_road(stop->snap, "source", errand.source, *response.mutable_off_road());
      if (response.off_road_size() > listed) name(*response.mutable_off_road(listed), errand.source, stop->point);
    }
  }
}

const Errands::Errand& Errands::errand_of(int source) const {
  return *std::ranges::lower_bound(errands_, source, {}, &Errand::source);
}

std::string Errands::why_unplaced(int source) const {
  const Errand& errand = errand_of(source);
  const auto off = std::ranges::find_if(errand.stops, [](const Stop& stop) { return !stop.snap.placed(); });
  if (off == errand.stops.end()) return {};
  return fmt::format("via[{}]: {}", off->point, off_map_reason(request_.sources(source).via(off->point)));
}

std::string Errands::why_unreachable(int source) const {
  const Errand& errand = errand_of(source);
  int reached = 0;
  for (size_t stop = 0; stop < errand.stops.size(); ++stop) {
    if (errand.ways[stop].arrival) reached = errand.stops[stop].point + 1;
  }
  return reached == request_.sources(source).via_size() ? "no open road leads from its last via to any target"
                                                        : fmt::format("no open road leads to its via[{}]", reached);
}

int64_t dwell_ms_of(const v1::Point& source) {
  int64_t sum = 0;
  for (const v1::Point& point : source.via()) sum += point.dwell_ms();
  return sum;
}

void add_dwells(const v1::MatrixRequest& request, v1::MatrixResponse& response) {
  const size_t columns = request.targets_size();
  for (int source = 0; source < request.sources_size(); ++source) {
    const int64_t dwell_ms = dwell_ms_of(request.sources(source));
    if (dwell_ms == 0) continue;
    for (auto* times : {response.mutable_durations_ms(), response.mutable_low_ms(), response.mutable_high_ms()}) {
      if (times->empty()) continue;
      for (int32_t& ms : std::span{times->mutable_data() + source * columns, columns})
        ms = ms < 0 ? ms : static_cast<int32_t>(std::min<int64_t>(ms + dwell_ms, INT32_MAX));
    }
  }
}

}  // namespace kestrel::query
