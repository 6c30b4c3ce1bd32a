#include "traffic/estimate/survey.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <ranges>

#include "base/hot_path.h"
#include "traffic/arithmetic.h"

namespace kestrel::traffic {
namespace {

using enum Pool::Sum;

constexpr float kCellM = 60;
// The distances over which evidence fades.
constexpr float kNearM = 60;
constexpr float kFarM = 240;
constexpr float kSideM = 150;
// A road that lies round two corners is left out if it counts for less.
constexpr float kLeastShare = 0.01F;
constexpr std::array kWays{Corridors::kAhead, Corridors::kBehind};
// A road may be this many times slower than its held cars have been, down to the least speed of a snapshot.
constexpr float kSlack = 2;
constexpr float kStandstillSPerM = 7.2F;
// A car has overtaken another if it slowed this much later and is this far ahead.
constexpr int32_t kLaterS = 10;
constexpr float kFurtherM = 25;
// A car is taken to have left once others this near to it have been heard for a while without it.
constexpr float kNeighbourM = 100;
constexpr int32_t kUnheardS = 20;

// Close to log2(1 + 4 * sum), as a float's bits are close to its logarithm.
float compressed(float sum) {
  constexpr float kMost = 60'000;
  const int32_t bits = std::bit_cast<int32_t>(std::min(1 + 4 * sum, kMost));
  return static_cast<float>(bits - std::bit_cast<int32_t>(1.F)) * 0x1p-23F;
}

// When the second latest of the cars near one was heard.
int32_t others_heard(std::span<const Trace> traces, const Trace& car) {
  const Spell* latest = car.spell;
  int32_t second = car.spell->heard;
  for (const Trace& other : traces) {
    if (other.spell == latest || other.from_m > car.to_m + kNeighbourM || other.to_m < car.to_m - kNeighbourM) continue;
    second = std::max(second, std::min(other.spell->heard, latest->heard));
    if (other.spell->heard > latest->heard) latest = other.spell;
  }
  return second;
}

// The time spent over the distance gained. What is far away, past or beside the traffic counts for less.
float pace_s_per_m(const std::array<Pool, Survey::kWindows>& windows) {
  constexpr std::array<float, Survey::kWindows> kShares{1, 1, 0.2F, 1, 0.2F, 0.1F, 0.1F};
  float spent = 0.01F;
  float gained = 0.03F;
  for (size_t window = 0; window < windows.size(); ++window) {
    const auto& sums = windows[window].sums;
    spent += kShares[window] * (sums[kSpent] + sums[kAsideSpent] / 2 + (sums[kTrailTime] + sums[kSilent]) / 3);
    gained += kShares[window] * (sums[kGained] + sums[kAsideGained] / 2 + sums[kTrail] / 3);
  }
  return spent * Pool::kUnitS / (gained * Pool::kUnitM);
}

// 1 where three cars close together have each stood for longer than at any light, in the order in which they came, and
// nobody has got past any car nearby.
float plainness(const std::array<Pool, Survey::kWindows>& windows) {
  constexpr float kFewestCars = 1.9F;
  constexpr float kEnoughCars = 2.3F;
  float cars = 0;
  for (const Survey::Window window : {Survey::kHere, Survey::kJustAhead, Survey::kJustBehind}) {
    const auto& sums = windows[window].sums;
    cars += sums[kWaitedLong] - std::max(sums[kMovedUp] - sums[kStillLong], 0.F) - sums[kOutOfOrder] - sums[kOvertaken];
  }
  for (const Survey::Window window : {Survey::kHere, Survey::kAhead, Survey::kBehind})
    cars -= windows[window].sums[kAside] + windows[window].sums[kAppeared];
  return ramp(cars, kFewestCars, kEnoughCars);
}

size_t cell_at(std::span<const Survey::Cell> cells, float at_m) {
  return std::ranges::lower_bound(cells.subspan(1), at_m, {}, &Survey::Cell::from_m) - cells.begin() - 1;
}

// Calls visit(cell, the next one that way from it) so that what lies that way is known first.
void sweep(size_t cells, Corridors::Way way, auto visit) {
  for (size_t step = 1; step < cells; ++step)
    way == Corridors::kAhead ? visit(cells - 1 - step, cells - step) : visit(step, step - 1);
}

}  // namespace

Survey::Survey(const map::Map& map, const Corridors& corridors, const Spells& spells)
    : map_(map),
      corridors_(corridors),
      spells_(spells),
      queues_(corridors, spells),
      first_cells_(corridors.segments().size()) {}

void Survey::take(std::span<const Spell> reviewed) {
  runs_.clear();
  cells_.clear();
  for (const Queue& queue : queues_.find(reviewed)) add_run(queue);
  find_corners();
  for (const Cell& cell : cells_) first_cells_.edit(cell.index) = 0;
  pooled_ = std::vector<PooledRun>(runs_.size());
}

// A segment is cut into equal parts, and the queue takes those whose middles it covers.
void Survey::add_run(const Queue& queue) {
  const auto first = static_cast<uint32_t>(cells_.size());
  for (uint32_t index = queue.first; index != Corridors::kEnd && corridors_[index].start_m < queue.to_m;
       index = corridors_[index].next[Corridors::kAhead]) {
    const Corridors::Link& link = corridors_[index];
    const int parts = 1 + static_cast<int>(link.length_m / kCellM);
    const float length_m = link.length_m / static_cast<float>(parts);
    for (int part = 0; part < parts; ++part) {
      const float from_m = link.start_m + static_cast<float>(part) * length_m;
      if (from_m + length_m / 2 < queue.from_m || from_m + length_m / 2 >= queue.to_m) continue;
      cells_.push_back({index, from_m, from_m - link.start_m, length_m, static_cast<uint32_t>(runs_.size())});
      if (first_cells_[index] == 0) first_cells_.edit(index) = cells_.size();
    }
  }
  const Run& run = runs_.emplace_back(queue, first, static_cast<uint32_t>(cells_.size()));
  for (const Trace& trace : queue.traces) {
    if (trace.is_last()) cells_[first + cell_at(cells_of(run), trace.to_m)].has_car = true;
  }
}

void Survey::find_corners() {
  auto& [exits, entries] = corners_;
  exits.clear();
  entries.clear();
  for (uint32_t cell = 0; cell < cells_.size(); ++cell) {
    const Cell& from = cells_[cell];
    if (from.from_m + from.length_m < corridors_[from.index].end_m() - 1) continue;
    for (const uint32_t next : corridors_.side_roads(from.index)) {
      if (first_cells_[next] == 0 || cells_[first_cells_[next] - 1].along_m != 0) continue;
      exits.push_back({cell, first_cells_[next] - 1});
      entries.push_back({first_cells_[next] - 1, cell});
    }
  }
  std::ranges::sort(entries);
  for (const Corridors::Way way : kWays) {
    auto end = corners_[way].begin();
    for (Run& run : runs_) {
      const auto first = end;
      while (end != corners_[way].end() && end->cell < run.end) ++end;
      run.corners[way] = {first, end};
    }
  }
}

std::span<const Survey::Pooled> Survey::pooled(size_t queue) const {
  std::call_once(pooled_[queue].is_made, [&] { pooled_[queue].cells = pool(runs_[queue]); });
  return pooled_[queue].cells;
}

KESTREL_HOT_PATH std::vector<Survey::Pooled> Survey::pool(const Run& run) const {
  const std::span<const Cell> cells = cells_of(run);
  std::vector<Pooled> pools(cells.size());
  for (size_t at = 0; at < cells.size(); ++at) {
    const Cell& cell = cells[at];
    const Corridors::Link& link = corridors_[cell.index];
    pools[at].here = Pool::of_road(spells_.gate(cell.index), cell.length_m);
    pools[at].here[kLights] = link.has_lights && cell.along_m + 1.5F * cell.length_m >= link.length_m ? 1 : 0;
  }
  add_traces(run, pools);
  for (const Corridors::Way way : kWays) {
    sweep(cells.size(), way, [&](size_t at, size_t next) {
      pools[at].far[way] = pools[next].far[way].past(pools[next].here, faded(cells[next].length_m * (1 / kFarM)));
    });
  }
  return pools;
}

void Survey::add_traces(const Run& run, std::span<Pooled> pools) const {
  const std::span<const Cell> cells = cells_of(run);
  boost::container::small_vector<const Trace*, 64> held;
  for (const Trace& trace : run.queue.traces) {
    const Spell& spell = *trace.spell;
    const size_t last = cell_at(cells, trace.to_m);
    if (trace.is_last() && spell.got_away) pools[last].here.add_getaway(spell);
    if (trace.is_last() && !spell.got_away) held.push_back(&trace);
    if (spell.is_aside() || !spell.drove_in) continue;
    const size_t first = cell_at(cells, trace.from_m);
    for (size_t cell = first; cell <= last; ++cell) {
      const float from_m = cell == first ? trace.from_m : cells[cell].from_m;
      const float to_m = cell == last ? trace.to_m : cells[cell + 1].from_m;
      pools[cell].here.add_trail(trace, first == last ? 1 : (to_m - from_m) / (trace.to_m - trace.from_m));
    }
  }
  add_held_cars({held.data(), held.size()}, run, pools);
}

void Survey::add_held_cars(std::span<const Trace*> held, const Run& run, std::span<Pooled> pools) const {
  std::ranges::sort(held, {}, [](const Trace* t) { return std::pair{-t->to_m, t->spell->driver}; });
  int32_t latest_ahead = INT32_MIN;
  auto ahead = held.begin();
  for (const Trace* trace : held) {
    for (; (*ahead)->to_m > trace->to_m + kFurtherM; ++ahead)
      latest_ahead = std::max(latest_ahead, (*ahead)->spell->since);
    const Spell& spell = *trace->spell;
    float came_m = 0;
    for (const Spell::Mark& mark : spell.marks) came_m += corridors_.metres_of(mark);
    const int32_t heard = spell.heard > -kUnheardS ? spell.heard : others_heard(run.queue.traces, *trace);
    Pool& pool = pools[cell_at(cells_of(run), trace->to_m)].here;
    pool.add_held_car(spell, came_m, latest_ahead > spell.since + kLaterS, heard);
  }
}

// It looks round one more corner.
Pool Survey::seen_from(uint32_t cell, Corridors::Way way) const {
  const auto add_road_from = [&](uint32_t from, float share, Pool& sums) {
    const Pooled& there = pooled(cells_[from].queue)[from - runs_[cells_[from].queue].first];
    sums.add(there.here, share);
    sums.add(there.far[way], share);
  };
  Pool sums;
  add_road_from(cell, 1, sums);
  for (const Corner& corner : runs_[cells_[cell].queue].corners[way]) {
    if (way == Corridors::kAhead ? corner.cell < cell : corner.cell > cell) continue;
    float share = 0.5F;
    for (uint32_t at = corner.cell; at != cell && share > kLeastShare; at < cell ? ++at : --at)
      share *= faded(cells_[at].length_m * (1 / kSideM));
    if (share > kLeastShare) add_road_from(corner.other, share, sums);
  }
  return sums;
}

KESTREL_HOT_PATH void Survey::View::open(size_t queue) {
  const Run& run = survey_.runs_[queue];
  const std::span<const Cell> cells = survey_.cells_of(run);
  for (const Cell& cell : cells) prefetch(&survey_.map_.segment(survey_.corridors_.segments()[cell.index]));
  const std::span<const Pooled> pools = survey_.pooled(queue);
  windows_.assign(cells.size(), {});
  for (const Corridors::Way way : kWays) {
    const Window just = way == Corridors::kAhead ? kJustAhead : kJustBehind;
    const Window side = way == Corridors::kAhead ? kExits : kEntries;
    for (const Corner& corner : run.corners[way])
      windows_[corner.cell - run.first][side].add(survey_.seen_from(corner.other, way));
    sweep(cells.size(), way, [&](size_t at, size_t next) {
      windows_[at][just] = windows_[next][just].past(pools[next].here, faded(cells[next].length_m * (1 / kNearM)));
      windows_[at][side].add(windows_[next][side], faded(cells[next].length_m * (1 / kSideM)));
    });
  }
  for (size_t at = 0; at < cells.size(); ++at) {
    windows_[at][kHere] = pools[at].here;
    windows_[at][kAhead] = pools[at].far[Corridors::kAhead];
    windows_[at][kBehind] = pools[at].far[Corridors::kBehind];
  }
}

KESTREL_HOT_PATH Survey::Description Survey::View::describe(const Cell& cell) const {
  const Run& run = survey_.runs_[cell.queue];
  const auto& windows = windows_[&cell - &survey_.cells_[run.first]];
  const Corridors::Link& link = survey_.corridors_[cell.index];
  const map::Segment& segment = survey_.map_.segment(survey_.corridors_.segments()[cell.index]);
  const auto flag = [](bool is_so) { return is_so ? 1.F : 0.F; };
  const std::array<float, kRoadFacts> facts{metres_per_second(segment.free_flow),
                                            link.length_m / Pool::kUnitM,
                                            (link.end_m() - cell.from_m) / Pool::kUnitM,
                                            flag(segment.road_class <= map::RoadClass::kTrunk),
                                            flag(segment.road_class <= map::RoadClass::kSecondary),
                                            flag(segment.road_class <= map::RoadClass::kTertiary),
                                            flag(segment.has(map::Segment::kLink)),
                                            flag(segment.has(map::Segment::kRoundabout)),
                                            flag(link.halts == Corridors::kForLights),
                                            flag(link.has_lights),
                                            flag(link.side_roads != 0),
                                            flag(link.next[Corridors::kAhead] == Corridors::kEnd),
                                            flag(link.next[Corridors::kBehind] == Corridors::kEnd),
                                            survey_.spells_.lead_of_passers(cell.index),
                                            run.queue.weight,
                                            run.queue.weight_beside};
  Description out;
  auto at = out.inputs.begin();
  for (const Pool& pool : windows) at = std::ranges::transform(pool.sums, at, compressed).out;
  std::ranges::transform(facts, at, compressed);
  const float pace = pace_s_per_m(windows);
  out.measured_s_per_m = std::min(pace, kStandstillSPerM);
  out.least_s_per_m = cell.has_car ? out.measured_s_per_m * plainness(windows) : 0;
  out.most_s_per_m = std::min(kSlack * pace, kStandstillSPerM);
  return out;
}

}  // namespace kestrel::traffic
