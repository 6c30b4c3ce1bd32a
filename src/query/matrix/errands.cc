#include "query/matrix/errands.h"

#include <algorithm>

#include "closures/open_places.h"
#include "query/reply/places_in_reach.h"

namespace kestrel::query {
namespace {

// A platform's call has about nine errands, each with about four stops.
constexpr size_t kUsualErrands = 16, kUsualStops = 6;
// A call has no more legs under way on other nodes.
constexpr size_t kMostSentLegs = 16;

}  // namespace

std::unique_ptr<Errands> Errands::of(const overlay::Costs& costs, const v1::MatrixRequest& request,
                                     std::span<const map::Pin> pins, std::span<map::Snap> drivers, Side& sources) {
  ShortList<CallPoints, kUsualErrands> points;
  ShortList<uint32_t, kUsualErrands> busy;
  for (int source = 0; source < request.sources_size(); ++source) {
    if (request.sources(source).via().empty()) continue;
    points.emplace_back(request.sources(source).via(), profile_in(request));
    busy.push_back(source);
  }
  if (points.empty()) return nullptr;
  ShortList<Snapped, kUsualErrands> snapped(points.size(), boost::container::default_init);
  Placer{costs, *pins.front().rule}.snap_all(span_of(points), {snapped.data(), snapped.size()});

  const map::Map& map = costs.map().of(profile_in(request));
  auto all = std::make_unique<Errands>(map, request, *pins.front().rule);
  all->sources_.assign(busy.begin(), busy.end());
  all->errands_.resize(points.size());
  all->stops_.reserve(kUsualStops * std::min(points.size(), kUsualErrands));
  ShortList<size_t, kUsualErrands + 1> first_stops{0};
  for (size_t i = 0; i < points.size(); ++i) {
    Snapped& own = snapped[i];
    Errand& errand = all->errands_[i];
    const uint32_t source = errand.source = all->sources_[i];
    closures::start_at_waypoint(map, costs.barriers, pins[source], own.pins[0], own.snaps[0], drivers[source]);
    errand.driver = drivers[source];
    for (int point = 0; point < std::ssize(own.snaps); ++point)
      add_waypoint(costs, own, point, true, errand.moved, all->stops_);
    first_stops.push_back(all->stops_.size());
    if (errand.driver.placed() && std::ranges::all_of(own.snaps, &map::Snap::placed)) errand.points = own.snaps.size();
  }
  all->ways_.resize(all->stops_.size());
  for (size_t i = 0; i < points.size(); ++i) {
    Errand& errand = all->errands_[i];
    errand.stops = {all->stops_.data() + first_stops[i], first_stops[i + 1] - first_stops[i]};
    errand.ways = {all->ways_.data() + first_stops[i], errand.stops.size()};
    all->add_rows(errand, sources);
  }
  return all;
}

void Errands::add_rows(Errand& errand, Side& sources) const {
  errand.first_row = sources.point_count();
  for (const Stop& stop : errand.stops) {
    if (std::cmp_equal(stop.point + 1, errand.points)) stop.add_to(map_, sources);
  }
  errand.exits = sources.point_count() - errand.first_row;
}

bool Errands::is_made_earlier(const Errand& errand, const Stop& stop) const {
  return rule_.version >= 7 && start_for(map_, errand.driver, errand.first_stops(), stop).count < errand.driver.count;
}

bool Errands::may_be_later_pass(const Errand& errand) const {
  const Stop& stop = errand.stops[errand.best->index];
  const auto is_there = [&](map::Position at) { return stop.has_arrival(map_, at); };
  return is_made_earlier(errand, stop) && std::ranges::none_of(errand.driver.positions(), is_there);
}

void Errands::add_legs(const overlay::Costs& costs, Errand& errand) const {
  if (errand.points == 0 || !errand.legs.empty()) return;
  errand.legs.resize(errand.points);
  const std::span<const Stop> first = errand.first_stops();
  errand.has_row_a_stop = std::ranges::any_of(first, [&](const Stop& stop) { return is_made_earlier(errand, stop); });
  for (const Stop& stop : errand.has_row_a_stop ? first : first.first(0))
    errand.legs.front().sources.add(map_, start_for(map_, errand.driver, first, stop));
  errand.legs.front().sources.add(map_, errand.driver);
  for (const Stop& stop : errand.stops) {
    const auto legs = std::next(errand.legs.begin(), stop.point);
    stop.add_to(costs.map(), legs->targets);
    if (std::next(legs) != errand.legs.end()) stop.add_to(costs.map(), std::next(legs)->sources);
  }
  for (PairTimes& legs : errand.legs) legs.start(costs, measures_);
}

void Errands::plan_legs(const overlay::Costs& costs, bool measures) {
  measures_ = measures;
  for (Errand& errand : errands_) {
    errand.is_drop_off = request_.targets_size() == 1 && errand.points == 1 && errand.drop_off().is_plain(costs) &&
                         errand.drop_off().is_held(costs);
    if (!errand.is_drop_off) add_legs(costs, errand);
  }
}

void Errands::solve_drop_offs(const overlay::Costs& costs, overlay::Search& search,
                              std::span<const uint32_t> times_ms) {
  regions_.clear();
  for (Errand& errand : errands_) {
    if (!errand.is_drop_off) continue;
    errand.best = errand.drop_off().find_best(costs, search, times_ms.subspan(errand.first_row), measures_, regions_);
    if (errand.best && may_be_later_pass(errand)) errand.best.reset();
    if (!errand.best) add_legs(costs, errand);
  }
}

bool Errands::solve_here(const overlay::Costs& costs, overlay::Search& search, PairTimes& own) {
  const auto all_legs = [this](const auto& is_so) {
    return std::ranges::all_of(errands_, [&](Errand& errand) { return std::ranges::all_of(errand.legs, is_so); });
  };
  if (!all_legs([&](const PairTimes& legs) { return legs.is_held(costs); })) return false;
  if (!own.solve_here(costs, search, span_of(sources_))) return false;
  solve_drop_offs(costs, search, own.times_ms());
  return all_legs([&](PairTimes& legs) { return legs.solve_here(costs, search); });
}

// The far legs are sent first, so that the usual call waits for other nodes only once.
net::Task<Result<>> Errands::solve(AcrossRegions& regions, PairTimes& own) {
  std::vector<std::pair<PairTimes*, AcrossRegions::SentMatrix>> sent;
  for (Errand& errand : errands_) {
    for (PairTimes& legs : errand.legs) {
      if (sent.size() == kMostSentLegs || legs.is_held(regions.costs())) continue;
      Result<AcrossRegions::SentMatrix> one = co_await legs.send(regions);
      if (!one) co_return error_of(one);
      sent.emplace_back(&legs, std::move(*one));
    }
  }
  Result<> solved = co_await own.solve(regions, span_of(sources_));
  if (!solved) co_return solved;
  solve_drop_offs(regions.costs(), regions.search(), own.times_ms());
  auto next = sent.begin();
  for (Errand& errand : errands_) {
    for (PairTimes& legs : errand.legs) {
      if (next != sent.end() && next->first == &legs) {
        solved = co_await legs.finish(regions, std::move(next->second));
        ++next;
      } else {
        solved = co_await legs.solve(regions);
      }
      if (!solved) co_return solved;
    }
  }
  co_return solved;
}

void Errands::append_places(std::vector<Coordinate>& places) const {
  for (const Stop& stop : stops_) {
    if (stop.snap.placed()) places.push_back(stop.snap.place);
  }
}

void Errands::fold_into(overlay::Matrix& matrix, const snapshot::PlaceIndex* places, std::vector<Coordinate>& passed) {
  for (Errand& errand : errands_) {
    // Before version 7, `chosen` does not have every way that is used, so all that were searched count.
    const bool counts_all = rule_.version < 7 && !errand.best;
    errand.best ? take_best(errand) : find_ways(errand, matrix, counts_all ? places : nullptr, passed);
    fold_row(errand, matrix);
    if (!counts_all && places != nullptr && places->has_stale()) find_places_passed(errand, *places, passed);
  }
  matrix.regions.insert(matrix.regions.end(), regions_.begin(), regions_.end());
  const size_t pairs = static_cast<size_t>(request_.sources_size()) * request_.targets_size();
  matrix.times_ms.resize(pairs);
  if (!matrix.lengths_cm.empty()) matrix.lengths_cm.resize(pairs);
  std::ranges::sort(matrix.regions);
  matrix.regions.erase(std::ranges::unique(matrix.regions).begin(), matrix.regions.end());
}

void Errands::take_best(Errand& errand) {
  const auto [stop, time_ms, length_cm] = *errand.best;
  errand.ways[stop] = {Arrival{}.then(time_ms, false), length_cm};
}

// Only the ways that are driven count, as which others are searched depends on the regions that a node holds.
void Errands::find_places_passed(const Errand& errand, const snapshot::PlaceIndex& places,
                                 std::vector<Coordinate>& passed) const {
  const Way at_driver{Arrival{}};
  for (size_t stop : errand.chosen) {
    for (size_t left = errand.points; left > 0; --left, stop = errand.ways[stop].from) {
      const Way &way = errand.ways[stop], &before = left > 1 ? errand.ways[way.from] : at_driver;
      const double longest_m = measures_ ? static_cast<double>(way.length_cm - before.length_cm) / 100
                                         : longest_m_in(way.arrival->time_ms - before.arrival->time_ms);
      const Coordinate& from = left > 1 ? errand.stops[way.from].snap.place : errand.driver.place;
      const TripTable trip{{&from, 1}, {&errand.stops[stop].snap.place, 1}, [=](size_t) { return longest_m; }};
      append_oldest_in_reach(places, trip, passed);
    }
  }
}

void Errands::find_ways(Errand& errand, overlay::Matrix& whole, const snapshot::PlaceIndex* places,
                        std::vector<Coordinate>& passed) const {
  const Way at_driver{Arrival{}};
  size_t first_to = 0;
  for (PairTimes& legs : errand.legs) {
    const overlay::Matrix matrix = legs.take(places, passed);
    std::ranges::copy(matrix.regions, std::back_inserter(whole.regions));
    const size_t columns = legs.targets.point_count();
    for (size_t pair = 0; pair < matrix.times_ms.size(); ++pair) {
      const size_t from = first_to + pair / columns - legs.sources.point_count(), to = first_to + pair % columns;
      const bool is_first = &legs == &errand.legs.front();
      const bool is_later_pass = is_first && errand.has_row_a_stop && pair / columns == columns;
      if (is_first && errand.has_row_a_stop && !is_later_pass && pair / columns != to) continue;
      const Way& before = is_first ? at_driver : errand.ways[from];
      if (!before.arrival || matrix.times_ms[pair] == overlay::kNoPath) continue;
      const Arrival arrival = before.arrival->then(matrix.times_ms[pair], errand.stops[to].is_shut_in, is_later_pass);
      if (arrival.beats(errand.ways[to].arrival))
        errand.ways[to] = {arrival, before.length_cm + (matrix.lengths_cm.empty() ? 0 : matrix.lengths_cm[pair]), from};
    }
    first_to += columns;
  }
}

void Errands::fold_row(Errand& errand, overlay::Matrix& matrix) const {
  const size_t columns = request_.targets_size();
  const size_t exits = errand.exits;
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
    for (size_t point = 0; point < errand.points; ++point) {
      for (size_t stop : errand.chosen) {
        for (size_t later = point + 1; later < errand.points; ++later) stop = errand.ways[stop].from;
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
