#include "overlay/search.h"

#include <boost/container/static_vector.hpp>

#include "map/path.h"
#include "overlay/labels/label_trips.h"
#include "overlay/search/descent.h"
#include "overlay/search/region_set.h"
#include "overlay/search/table_search.h"
#include "overlay/search/thin_search.h"
#include "overlay/search/trip_search.h"

namespace kestrel::overlay {
namespace {

// With no more ends than this on one side, a fan from each of them is faster than a table.
constexpr size_t kFewEnds = 8;
// A fan from a source cannot use labels. To so few targets, as the two ways to pass a drop-off, trips by labels are
// faster.
constexpr size_t kFewTargets = 2;

void add_regions_of(const Costs& costs, std::span<const End> ends, std::vector<RegionId>& regions) {
  IdRange<SegmentId> known;
  for (const End& end : ends) {
    if (end.label == nullptr && (end.positions.empty() || known.contains(end.positions.front().segment))) continue;
    const RegionId region = region_of(costs, end);
    known = costs.map().region(region).segments;
    add_region(regions, region);
  }
}

// The labels of the only region that a matrix's ends lie in, if there are such and all ends are positions.
const RegionLabels* labels_of_all(const Costs& costs, std::span<const End> sources, std::span<const End> targets,
                                  std::span<const RegionId> regions) {
  const auto has_label = [](const End& end) { return end.label != nullptr; };
  if (costs.labels.empty() || regions.size() != 1) return nullptr;
  if (std::ranges::any_of(sources, has_label) || std::ranges::any_of(targets, has_label)) return nullptr;
  return costs.labels[regions.front()].get();
}

// Ends with no place do not count, but a target must have one.
bool are_within(double radius_m, std::span<const End> sources, std::span<const End> targets) {
  const auto placed = std::ranges::find_if(targets, [](const End& end) { return end.place.has_value(); });
  if (placed == targets.end()) return false;
  const auto is_near = [&](const End& end) { return !end.place || distance_m(*placed->place, *end.place) <= radius_m; };
  return std::ranges::all_of(sources, is_near) && std::ranges::all_of(targets, is_near);
}

// This choice is for matrices with lengths. A fan pays for each pair, and a table for each end. Far pairs cost several
// times as much as near ones, and each fan as much as a few more.
bool fans_beat_table(std::span<const End> sources, std::span<const End> targets) {
  constexpr size_t kFarPairsAnEnd = 5, kPairsAFan = 5;
  constexpr double kNearM = 20'000;
  const size_t pairs = sources.size() * targets.size(), ends = sources.size() + targets.size();
  if (pairs <= kFarPairsAnEnd * ends) return true;
  return is_for_fans(pairs + kPairsAFan * targets.size(), ends) && are_within(kNearM, sources, targets);
}

// The same choice where a fan may need a tree of paths through the cells, as for a pickup on a border road. The trees
// give up on paths of over an hour, so the ends must be that near even on foot.
bool trees_beat_table(std::span<const End> sources, std::span<const End> targets) {
  constexpr size_t kSourcesATarget = 4;
  constexpr double kNearM = 3000;
  return targets.size() > 1 && targets.size() <= kFewEnds && sources.size() >= kSourcesATarget * targets.size() &&
         are_within(kNearM, sources, targets);
}

// No hub lies on most paths between such ends, so only a fan can use the labels.
bool start_in_one_block(const RegionLabels& labels, const End& source, const End& target) {
  if (source.positions.empty() || target.positions.empty()) return false;
  const SegmentId from = source.positions.front().segment, to = target.positions.front().segment;
  // This spares the ends of other trips a look-up.
  if (std::max(from, to).value - std::min(from, to).value >= LabelLayout::kBlockSegments) return false;
  return labels.blocks().leaf_of(from).block == labels.blocks().leaf_of(to).block;
}

// Climbs to the border of the positions' region.
const Step& climb_region(const Costs& costs, std::span<const map::Position> positions, Boundary by, Arena& arena) {
  KESTREL_CHECK(!positions.empty());
  arena.clear();
  const End end{positions};
  const std::shared_ptr<const RegionCosts>& region = costs.regions[region_of(costs, end)];
  KESTREL_CHECK(region != nullptr);
  Step* const step = last_step(costs, root_of(*region), end, by, arena);
  plan_climbs(costs, {&step, 1}, std::numeric_limits<uint32_t>::max(), arena);
  step->run(arena, kNoLimit);
  return *step;
}

// As Search::best_stop chooses, by the times to the stops.
std::optional<ChosenStop> choose_stop(std::span<const TimedEnd> stops, std::span<const uint32_t> times) {
  const auto rank = [&](uint32_t stop) {
    return std::pair{uint64_t{times[stop]} + stops[stop].head_start_ms, times[stop]};
  };
  std::optional<ChosenStop> best;
  for (uint32_t stop = 0; stop < stops.size(); ++stop) {
    if (std::max(times[stop], stops[stop].head_start_ms) >= kNoPath) continue;
    if (!best || rank(stop) < rank(best->index)) best = {stop, times[stop]};
  }
  return best;
}

// Where a gap's entry or exit is on its region's border.
std::optional<uint32_t> place_on_border(const map::Map& map, const Gap& gap, Boundary by) {
  const auto place_in = [](std::span<const SegmentId> border, SegmentId id) {
    const auto found = std::ranges::find(border, id);
    return found == border.end() ? std::nullopt : std::optional<uint32_t>{found - border.begin()};
  };
  return by == kExits ? place_in(map.exits(gap.region), gap.exit)
                      : place_in(ordered_entries(map, gap.region), gap.entry);
}

// For a gap from an entry to an exit.
std::optional<Stretch> fill_through(const Costs& costs, const Gap& gap, RouteBuilder& routes) {
  const std::optional<uint32_t> entry = place_on_border(costs.map(), gap, kEntries);
  const std::optional<uint32_t> exit = place_on_border(costs.map(), gap, kExits);
  if (!entry || !exit) return std::nullopt;
  const RegionCosts& region = *costs.regions[gap.region];
  const uint32_t time = region.times_through()[*entry * costs.map().exits(gap.region).size() + *exit];
  if (time == kNoPath) return std::nullopt;
  return Stretch{routes.build(costs, Crossing::through(root_of(region), *entry, *exit, time)).segments};
}

// For a gap from the source to an exit, or from an entry to the target.
std::optional<Stretch> fill_end(const Costs& costs, const Gap& gap, std::span<const map::Position> positions,
                                Arena& arena, RouteBuilder& routes) {
  const Boundary by = gap.exit.valid() ? kExits : kEntries;
  const std::optional<uint32_t> place = place_on_border(costs.map(), gap, by);
  const auto is_inside = [&](map::Position at) { return costs.map().region(gap.region).segments.contains(at.segment); };
  if (!place || positions.empty() || !std::ranges::all_of(positions, is_inside)) return std::nullopt;
  const Reach reach{&climb_region(costs, positions, by, arena), *place};
  if (reach.time() == kNoPath) return std::nullopt;
  Route part = routes.build(costs, reach);
  return Stretch{std::move(part.segments), by == kExits ? part.source : part.target};
}

}  // namespace

struct Search::Scratch {
  Arena arena;
  Odometer odometer;
  RouteBuilder routes;
  LabelTrips by_labels{arena, routes};
  TripSearch trips{arena, odometer, routes, by_labels};
  ThinSearch thin{arena, trips};
  Matrix leg;
};

Search::Search() : scratch_(std::make_unique<Scratch>()) {}
Search::~Search() = default;

Matrix Search::matrix(const Costs& costs, std::span<const End> sources, std::span<const End> targets,
                      bool with_lengths) {
  const size_t pairs = sources.size() * targets.size();
  Matrix matrix{std::vector<uint32_t>(pairs, kNoPath), std::vector<uint64_t>(with_lengths ? pairs : 0)};
  for (const std::span<const End> ends : {sources, targets}) add_regions_of(costs, ends, matrix.regions);
  const RegionLabels* const labels = labels_of_all(costs, sources, targets, matrix.regions);
  const bool has_all_lengths = with_lengths && labels != nullptr && has_lengths(*labels);
  if (has_all_lengths ? fans_beat_table(sources, targets) : with_lengths && trees_beat_table(sources, targets)) {
    scratch_->thin.measure_each(costs, sources, targets, matrix);
  } else if (pairs == 1 || (labels != nullptr && sources.size() == 1 && pairs <= kFewTargets)) {
    for (size_t pair = 0; pair < pairs; ++pair) {
      const End &source = sources.front(), &target = targets[pair];
      const bool is_for_fan = !with_lengths && labels != nullptr && start_in_one_block(*labels, source, target);
      if (!is_for_fan || !scratch_->thin.time_by_labels(costs, source, target, matrix.times_ms[pair]))
        scratch_->trips.fill_pair(costs, source, target, pair, matrix);
    }
  } else if (std::min(sources.size(), targets.size()) <= (with_lengths ? 1 : kFewEnds)) {
    scratch_->thin.run(costs, sources, targets, matrix);
  } else {
    scratch_->arena.clear();
    search_table(costs, sources, targets, scratch_->arena, scratch_->odometer, matrix);
  }
  return matrix;
}

// A length costs several times as much as a time, so of stops that are not near it measures only the best.
std::optional<ChosenStop> Search::best_stop(const Costs& costs, const End& source, std::span<const TimedEnd> stops,
                                            bool with_length, std::vector<RegionId>& regions) {
  ThinSearch& thin = scratch_->thin;
  std::optional<ChosenStop> best = thin.near().best_stop(costs, source, stops, regions);
  Matrix& leg = scratch_->leg;
  leg.regions.clear();
  const RegionLabels* const labels = best ? nullptr : labels_at(costs, source);
  if (best) {
    if (!with_length) best->length_cm = 0;
  } else if (stops.size() <= (labels != nullptr ? kFewTargets : 1)) {
    boost::container::static_vector<End, kFewTargets> ends;
    for (const TimedEnd& stop : stops) ends.push_back(stop.end);
    leg = matrix(costs, {&source, 1}, {ends.data(), ends.size()}, with_length);
    best = choose_stop(stops, leg.times_ms);
    if (best && with_length) best->length_cm = leg.lengths_cm[best->index];
  } else {
    best = choose_stop(stops, thin.time_stops(costs, source, stops));
    if (!best) return best;
    const End& stop = stops[best->index].end;
    if (with_length && labels != nullptr && has_lengths(*labels)) {
      leg = matrix(costs, {&source, 1}, {&stop, 1}, true);
    } else if (with_length || !thin.add_regions_within(best->time_ms, leg.regions)) {
      leg.times_ms.assign(1, best->time_ms);
      leg.lengths_cm.assign(with_length ? 1 : 0, 0);
      scratch_->trips.fill_pair(costs, source, stop, 0, leg);
    }
    if (with_length) best->length_cm = leg.lengths_cm.front();
  }
  if (!best) return best;
  add_regions(regions, leg.regions);
  add_regions_of(costs, std::array{source, stops[best->index].end}, regions);
  return best;
}

void Search::expect(const Costs& costs, std::span<const ComingTrip> trips) {
  scratch_->arena.clear();
  expect_at_hubs(costs, trips, scratch_->arena);
  expect_in_cells(costs, trips, scratch_->arena);
}

std::optional<Route> Search::route(const Costs& costs, const End& source, const End& target) {
  return scratch_->trips.route(costs, source, target);
}

std::optional<RouteLine> Search::line(const Costs& costs, const End& source, const End& target) {
  return scratch_->by_labels.line(costs, source, target);
}

Plateaus Search::plateaus(const Costs& costs, const End& source, const End& target, const Detours& wanted) {
  scratch_->arena.clear();
  return find_plateaus(costs, source, target, wanted, scratch_->arena);
}

void Search::spread(const Costs& costs, std::span<const TimedEnd> ends, Spread& spread) {
  scratch_->arena.clear();
  spread_from(costs, ends, spread, scratch_->arena);
}

Label Search::label(const Costs& costs, std::span<const map::Position> positions, Direction direction,
                    bool with_lengths, std::span<const uint32_t> measured_places) {
  const Boundary by = direction == Direction::kFromSource ? kExits : kEntries;
  const Step& step = climb_region(costs, positions, by, scratch_->arena);
  const uint32_t places = step.cell->boundary[by];
  Label label{step.cell->region, direction, {step.boundary, step.boundary + places}};
  if (!with_lengths) return label;
  scratch_->odometer.reset(costs.map(), &costs, true);
  label.lengths_cm.resize(places);
  const auto measure = [&](uint32_t place) {
    if (place < places && label.times_ms[place] != kNoPath)
      label.lengths_cm[place] = scratch_->odometer.length_of(Reach{&step, place});
  };
  for (const uint32_t place : measured_places) measure(place);
  for (uint32_t place = 0; place < places && measured_places.empty(); ++place) measure(place);
  return label;
}

Result<Stretch> Search::fill(const Costs& costs, const Gap& gap, std::span<const map::Position> positions) {
  if (!costs.map().regions().contains(gap.region) || costs.regions[gap.region] == nullptr) {
    return error(Code::kUnavailable, "region {} is not held", gap.region);
  }
  std::optional<Stretch> stretch = gap.entry.valid() && gap.exit.valid()
                                       ? fill_through(costs, gap, scratch_->routes)
                                       : fill_end(costs, gap, positions, scratch_->arena, scratch_->routes);
  if (stretch) return std::move(*stretch);
  return error(Code::kInvalidArgument, "no path in region {} fills the gap from {} to {}", gap.region, gap.entry,
               gap.exit);
}

void splice(const map::Map& map, Route& route, std::span<const Stretch> stretches) {
  KESTREL_CHECK(stretches.size() == route.gaps.size());
  for (size_t i = stretches.size(); i-- > 0;) {
    const Gap& gap = route.gaps[i];
    route.segments.insert(route.segments.begin() + gap.at, stretches[i].segments.begin(), stretches[i].segments.end());
    if (!gap.entry.valid()) route.source = stretches[i].position;
    if (!gap.exit.valid()) route.target = stretches[i].position;
  }
  route.gaps.clear();
  route.length_cm = map::Path{route.segments, route.source.offset, route.target.offset}.length_cm(map);
}

}  // namespace kestrel::overlay
