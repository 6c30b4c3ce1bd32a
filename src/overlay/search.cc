#include "overlay/search.h"

#include "map/path.h"
#include "overlay/fan_search.h"
#include "overlay/horizon.h"
#include "overlay/odometer.h"
#include "overlay/pair_search.h"
#include "overlay/region_set.h"
#include "overlay/route_builder.h"
#include "overlay/table_search.h"

namespace kestrel::overlay {
namespace {

// With no more ends than this on one side, a fan from each of them is faster than a table.
constexpr size_t kFewEnds = 8;
// A fan knows only which regions are near. For times longer than this that is too many, and the paths are traced.
constexpr uint32_t kNearMs = 3'600'000;

const map::Map& map_of(const Costs& costs) { return costs.top->layout().map(); }

void add_regions_of(const Costs& costs, std::span<const End> ends, std::vector<RegionId>& regions) {
  IdRange<SegmentId> known;
  for (const End& end : ends) {
    if (end.label == nullptr && (end.positions.empty() || known.contains(end.positions.front().segment))) continue;
    const RegionId region = region_of(costs, end);
    known = map_of(costs).region(region).segments;
    add_region(regions, region);
  }
}

}  // namespace

struct Search::Scratch {
  // A thin matrix, as one fan from each end on its narrow side.
  struct Fans {
    size_t pair(size_t one, size_t other) const {
      return by == kExits ? one * many.size() + other : other * few.size() + one;
    }

    Boundary by = kExits;
    std::span<const End> few;
    std::span<const End> many;
  };

  Meeting meet(const Costs& costs, const End& source, const End& target, uint32_t limit) {
    arena.clear();
    return search_pair(costs, source, target, limit, arena);
  }

  Meeting meet(const Costs& costs, const End& source, const End& target) {
    const uint32_t guess = trip_horizon.guess(source, {&target, 1});
    const Meeting meeting = meet(costs, source, target, guess);
    if (guess == kNoLimit) return meeting;
    trip_horizon.learn(meeting.time > guess);
    return meeting.time <= guess ? meeting : meet(costs, source, target, std::min(meeting.time, kNoLimit));
  }

  // Fills fan_times.
  void search_fan(const Costs& costs, const End& one, Boundary by, std::span<const End> many) {
    const uint32_t guess = fan_horizon.guess(one, many);
    fan_times.assign(many.size(), kNoPath);
    arena.clear();
    fan.run(costs, one, by, many, guess, fan_times);
    if (guess == kNoLimit) return;

    // What was found beyond the guess bounds the second search.
    uint32_t limit = 0;
    beyond.assign(many.size(), {});
    for (size_t i = 0; i < many.size(); ++i) {
      if (fan_times[i] <= guess || !many[i].place) continue;
      beyond[i] = many[i];
      limit = std::max(limit, std::min(fan_times[i], kNoLimit));
    }
    fan_horizon.learn(limit != 0);
    if (limit == 0) return;
    arena.clear();
    fan.run(costs, one, by, beyond, limit, fan_times);
  }

  // Fills in one pair. Its time may be known already.
  void search_one(const Costs& costs, const End& source, const End& target, size_t pair, Matrix& matrix) {
    const Meeting meeting = matrix.times_ms[pair] == kNoPath ? meet(costs, source, target)
                                                             : meet(costs, source, target, matrix.times_ms[pair]);
    matrix.times_ms[pair] = meeting.time;
    const bool with_lengths = !matrix.lengths_cm.empty();
    if (!meeting.found() || (!with_lengths && meeting.source->cell->region.valid())) return;

    if (with_lengths) {
      const Route route = routes.build(costs, meeting);
      matrix.lengths_cm[pair] = route.length_cm;
      for (const RegionId region : route.regions) add_region(matrix.regions, region);
      return;
    }
    odometer.reset(map_of(costs), &costs, false);
    const Summit summit = meeting.summit();
    odometer.length_to_summit(summit);
    odometer.length_of(summit.target);
    for (const RegionId region : odometer.regions()) add_region(matrix.regions, region);
  }

  // Fills in the times, and returns the regions that the paths may pass through.
  std::vector<RegionId> search_fans(const Costs& costs, const Fans& fans, Matrix& matrix) {
    std::vector<RegionId> near = matrix.regions;
    for (size_t one = 0; one < fans.few.size(); ++one) {
      search_fan(costs, fans.few[one], fans.by, fans.many);
      uint32_t longest = 0;
      for (size_t other = 0; other < fans.many.size(); ++other) {
        matrix.times_ms[fans.pair(one, other)] = fan_times[other];
        if (fan_times[other] != kNoPath) longest = std::max(longest, fan_times[other]);
      }
      fan.add_regions_within(longest, near);
    }
    return near;
  }

  void search_thin(const Costs& costs, std::span<const End> sources, std::span<const End> targets, Matrix& matrix) {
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
      search_one(costs, sources[pair / targets.size()], targets[pair % targets.size()], pair, matrix);
    }
  }

  // Climbs to the border of the positions' region.
  const Step& climb_region(const Costs& costs, std::span<const map::Position> positions, Boundary by) {
    arena.clear();
    const End end{positions};
    const std::shared_ptr<const RegionCosts>& region = costs.regions[region_of(costs, end)];
    KESTREL_CHECK(region != nullptr);
    Step* const step = last_step(costs, root_of(*region), end, by, arena);
    plan_climbs(costs, {&step, 1}, std::numeric_limits<uint32_t>::max(), arena);
    step->run(arena, kNoLimit);
    return *step;
  }

  Arena arena;
  FanSearch fan{arena};
  std::vector<uint32_t> fan_times;
  std::vector<End> beyond;
  Horizon fan_horizon;
  Horizon trip_horizon;
  Odometer odometer;
  RouteBuilder routes;
};

Search::Search() : scratch_(std::make_unique<Scratch>()) {}
Search::~Search() = default;

Matrix Search::matrix(const Costs& costs, std::span<const End> sources, std::span<const End> targets,
                      bool with_lengths) {
  const size_t pairs = sources.size() * targets.size();
  Matrix matrix{std::vector<uint32_t>(pairs, kNoPath), std::vector<uint64_t>(with_lengths ? pairs : 0)};
  for (const std::span<const End> ends : {sources, targets}) add_regions_of(costs, ends, matrix.regions);
  if (pairs == 1) {
    scratch_->search_one(costs, sources.front(), targets.front(), 0, matrix);
  } else if (std::min(sources.size(), targets.size()) <= (with_lengths ? 1 : kFewEnds)) {
    scratch_->search_thin(costs, sources, targets, matrix);
  } else {
    scratch_->arena.clear();
    search_table(costs, sources, targets, scratch_->arena, scratch_->odometer, matrix);
  }
  return matrix;
}

std::optional<Route> Search::route(const Costs& costs, const End& source, const End& target) {
  const Meeting meeting = scratch_->meet(costs, source, target);
  if (!meeting.found()) return std::nullopt;
  return scratch_->routes.build(costs, meeting);
}

Label Search::label(const Costs& costs, std::span<const map::Position> positions, Direction direction,
                    bool with_lengths) {
  KESTREL_CHECK(!positions.empty());
  const Boundary by = direction == Direction::kFromSource ? kExits : kEntries;
  const Step& step = scratch_->climb_region(costs, positions, by);
  Label label{step.cell->region, direction, {step.boundary, step.boundary + step.cell->boundary[by]}};
  if (!with_lengths) return label;
  scratch_->odometer.reset(map_of(costs), &costs, true);
  for (uint32_t place = 0; place < label.times_ms.size(); ++place) {
    label.lengths_cm.push_back(label.times_ms[place] == kNoPath ? 0
                                                                : scratch_->odometer.length_of(Reach{&step, place}));
  }
  return label;
}

Result<Stretch> Search::fill(const Costs& costs, const Gap& gap, std::span<const map::Position> positions) {
  const map::Map& map = map_of(costs);
  if (!map.regions().contains(gap.region) || costs.regions[gap.region] == nullptr) {
    return error(Code::kUnavailable, "region {} is not held", gap.region);
  }
  const RegionCosts& region = *costs.regions[gap.region];
  const auto no_path = [&gap] {
    return error(Code::kInvalidArgument, "no path in region {} fills the gap from {} to {}", gap.region, gap.entry,
                 gap.exit);
  };
  const std::vector<SegmentId> entries = ordered_entries(map, gap.region);
  const std::span<const SegmentId> exits = map.exits(gap.region);
  const uint32_t entry = std::ranges::find(entries, gap.entry) - entries.begin();
  const uint32_t exit = std::ranges::find(exits, gap.exit) - exits.begin();

  if (gap.entry.valid() && gap.exit.valid()) {
    if (entry == entries.size() || exit == exits.size()) return no_path();
    const uint32_t time = region.times_through()[size_t{entry} * exits.size() + exit];
    if (time == kNoPath) return no_path();
    return Stretch{scratch_->routes.build(costs, Crossing::through(root_of(region), entry, exit, time)).segments};
  }

  const auto is_inside = [&](map::Position at) { return region.layout().segments().contains(at.segment); };
  if (positions.empty() || !std::ranges::all_of(positions, is_inside)) return no_path();
  const Boundary by = gap.exit.valid() ? kExits : kEntries;
  const Reach reach{&scratch_->climb_region(costs, positions, by), by == kExits ? exit : entry};
  if (reach.place == reach.step->cell->boundary[by] || reach.time() == kNoPath) return no_path();
  Route part = scratch_->routes.build(costs, reach);
  return Stretch{std::move(part.segments), by == kExits ? part.source : part.target};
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
