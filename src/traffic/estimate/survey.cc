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

// When the second latest of the cars near one was heard, by that one's clock.
int32_t others_heard(std::span<const Trace> traces, const Trace& car) {
  const auto heard = [&](const Trace& one) { return car.now - one.age_s(one.spell->heard); };
  const Trace* latest = &car;
  int32_t second = heard(car);
  for (const Trace& other : traces) {
    if (other.spell == latest->spell || other.from_m > car.to_m + kNeighbourM || other.to_m < car.to_m - kNeighbourM)
      continue;
    second = std::max(second, std::min(heard(other), heard(*latest)));
    if (heard(other) > heard(*latest)) latest = &other;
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

Corridors::Way opposite(Corridors::Way way) {
  return way == Corridors::kAhead ? Corridors::kBehind : Corridors::kAhead;
}

// A sweep begins at the end that lies that way.
size_t swept(size_t step, size_t count, Corridors::Way way) {
  return way == Corridors::kAhead ? count - 1 - step : step;
}

// Calls take(cell's place, sums) with what lies that way from each cell, fading over `reach_m`.
void pool_road(std::span<const Survey::Cell> cells, std::span<const Pool> here, Corridors::Way way, float reach_m,
               auto take) {
  Pool sums;
  for (size_t step = 0; step < cells.size(); ++step) {
    const size_t at = swept(step, cells.size(), way);
    take(at, sums);
    sums = sums.past(here[at], faded(cells[at].length_m * (1 / reach_m)));
  }
}

// It keeps no pools, and little more room than is needed.
void make_room(size_t count, HugeVector<Pool>& pools) {
  if (count > pools.size() || count < pools.size() / 2) pools = HugeVector<Pool>(count + count / 8);
}

// Meets a queue's corners in the order of a sweep.
template <typename Corner>
struct CornerSweep {
  // Calls `take` with each at that cell.
  void at(size_t cell, auto take) {
    for (; met < corners.size() && corners[swept(met, corners.size(), way)].cell == cell; ++met)
      take(corners[swept(met, corners.size(), way)]);
  }

  std::span<const Corner> corners;
  Corridors::Way way = Corridors::kAhead;
  size_t met = 0;
};

}  // namespace

Survey::Survey(const map::Map& map, const Corridors& corridors, const Spells& spells)
    : map_(map),
      corridors_(corridors),
      spells_(spells),
      queues_(corridors, spells),
      first_cells_(corridors.segments().size()) {}

void Survey::take(std::span<const Spell* const> reviewed) {
  runs_.clear();
  cells_.clear();
  const std::vector<Queue> queues = queues_.find(reviewed);
  std::vector<Turn> turns;
  for (size_t number = 0; number < queues.size(); ++number) {
    constexpr size_t kAhead = 4;
    for (const uint32_t index : queues[std::min(number + kAhead, queues.size() - 1)].segments) {
      corridors_.load_ahead(index);
      first_cells_.load_block_ahead(index);
    }
    add_run(queues[number]);
    add_turns(runs_.back(), turns);
  }
  find_corners(turns);
  first_cells_.clear();
  make_room(cells_.size(), pools_.here);
  for (const Corridors::Way way : kWays) {
    make_room(corners_[way].size(), pools_.own[way]);
    make_room(corners_[way].size(), pools_.all[way]);
  }
  pools_.has_own = std::vector<std::once_flag>(runs_.size());
  pools_.has_all = std::vector<std::once_flag>(runs_.size());
}

void Survey::load_ahead(size_t queue) const {
  for (const Trace& trace : runs_[queue].queue.traces) {
    prefetch_all(*trace.spell);
    prefetch(trace.mark);
  }
  for (const Cell& cell : cells(queue)) {
    corridors_.load_ahead(cell.index);
    spells_.load_ahead(cell.index);
  }
}

// A segment is cut into equal parts, and the queue takes those whose middles it covers.
void Survey::add_run(const Queue& queue) {
  const auto first = static_cast<uint32_t>(cells_.size());
  for (const uint32_t index : queue.segments) {
    const Corridors::Link link = corridors_[index];
    const int parts = 1 + static_cast<int>(link.length_m / kCellM);
    const float length_m = link.length_m / static_cast<float>(parts);
    for (int part = 0; part < parts; ++part) {
      const float from_m = link.start_m + static_cast<float>(part) * length_m;
      if (from_m + length_m / 2 < queue.from_m || from_m + length_m / 2 >= queue.to_m) continue;
      cells_.push_back({index, from_m, from_m - link.start_m, length_m, static_cast<uint32_t>(runs_.size())});
      if (part == 0) first_cells_.edit(index) = cells_.size();
    }
  }
  const Run& run = runs_.emplace_back(queue, first, static_cast<uint32_t>(cells_.size()));
  for (const Trace& trace : queue.traces) {
    if (trace.is_last) cells_[first + cell_at(cells_of(run), trace.to_m)].has_car = true;
  }
}

void Survey::add_turns(const Run& run, std::vector<Turn>& turns) const {
  for (uint32_t cell = run.first; cell < run.end; ++cell) {
    const Cell& from = cells_[cell];
    if (from.from_m + from.length_m < corridors_[from.index].end_m() - 1) continue;
    corridors_.for_each_side_road(from.index, [&](uint32_t next) { turns.push_back({cell, next}); });
  }
}

void Survey::find_corners(std::span<const Turn> turns) {
  constexpr size_t kAhead = 32;
  auto& [exits, entries] = corners_;
  exits.clear();
  entries.clear();
  for (size_t at = 0; at < turns.size(); ++at) {
    first_cells_.load_block_ahead(turns[std::min(at + kAhead, turns.size() - 1)].onto);
    const uint32_t found = first_cells_[turns[at].onto];
    if (found == 0) continue;
    const auto number = static_cast<uint32_t>(exits.size());
    exits.push_back({turns[at].cell, found - 1, number});
    entries.push_back({found - 1, turns[at].cell, number});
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

void Survey::need_own(size_t queue) const {
  std::call_once(pools_.has_own[queue], [&] { make_own(runs_[queue]); });
}

[[gnu::noinline]] const Pool& Survey::beyond(const Corner& corner, Corridors::Way way, bool looks_further) const {
  const uint32_t queue = cells_[corner.other].queue;
  need_own(queue);
  if (!looks_further) return pools_.own[opposite(way)][corner.number];
  std::call_once(pools_.has_all[queue], [&] { make_all(runs_[queue]); });
  return pools_.all[opposite(way)][corner.number];
}

void Survey::pool_corners(const Run& run, Corridors::Way way, bool looks_further, auto take) const {
  Pool sums;
  CornerSweep<Corner> sweep{run.corners[way], way};
  for (size_t step = 0; step < run.end - run.first; ++step) {
    const size_t at = swept(step, run.end - run.first, way);
    sweep.at(run.first + at, [&](const Corner& corner) { sums.add(beyond(corner, way, looks_further)); });
    take(at, sums);
    sums = sums.past({}, faded(cells_[run.first + at].length_m * (1 / kSideM)));
  }
}

KESTREL_HOT_PATH void Survey::make_own(const Run& run) const {
  load_ahead(&run - runs_.data());
  const std::span<Pool> here = std::span{pools_.here}.subspan(run.first, run.end - run.first);
  for (const Cell& cell : cells_of(run)) {
    const Corridors::Link link = corridors_[cell.index];
    Pool& road = pools_.here[&cell - cells_.data()];
    road = Pool::of_road(spells_.gate(cell.index), cell.length_m);
    road[kLights] = link.has_lights && cell.along_m + 1.5F * cell.length_m >= link.length_m ? 1 : 0;
  }
  add_traces(run, here);
  for (const Corridors::Way way : kWays) {
    if (run.corners[way].empty()) continue;
    CornerSweep<Corner> sweep{run.corners[way], opposite(way)};
    pool_road(cells_of(run), here, opposite(way), kFarM, [&](size_t at, const Pool& far) {
      sweep.at(run.first + at, [&](const Corner& corner) { (pools_.own[way][corner.number] = far).add(here[at]); });
    });
  }
}

KESTREL_HOT_PATH void Survey::make_all(const Run& run) const {
  for (const Corridors::Way way : kWays) {
    if (run.corners[way].empty()) continue;
    CornerSweep<Corner> sweep{run.corners[way], opposite(way)};
    pool_corners(run, opposite(way), false, [&](size_t at, const Pool& side) {
      sweep.at(run.first + at, [&](const Corner& corner) {
        (pools_.all[way][corner.number] = pools_.own[way][corner.number]).add(side, 0.5F);
      });
    });
  }
}

void Survey::add_traces(const Run& run, std::span<Pool> pools) const {
  const std::span<const Cell> cells = cells_of(run);
  boost::container::small_vector<const Trace*, 64> held;
  for (const Trace& trace : run.queue.traces) {
    const Spell& spell = *trace.spell;
    const size_t last = cell_at(cells, trace.to_m);
    if (trace.is_last && spell.got_away) pools[last].add_getaway(trace);
    if (trace.is_last && !spell.got_away) held.push_back(&trace);
    if (spell.is_aside() || !spell.drove_in) continue;
    const size_t first = cell_at(cells, trace.from_m);
    for (size_t cell = first; cell <= last; ++cell) {
      const float from_m = cell == first ? trace.from_m : cells[cell].from_m;
      const float to_m = cell == last ? trace.to_m : cells[cell + 1].from_m;
      pools[cell].add_trail(trace, first == last ? 1 : (to_m - from_m) / (trace.to_m - trace.from_m));
    }
  }
  add_held_cars({held.data(), held.size()}, run, pools);
}

void Survey::add_held_cars(std::span<const Trace*> held, const Run& run, std::span<Pool> pools) const {
  std::ranges::sort(held, {}, [](const Trace* t) { return std::pair{-t->to_m, t->driver}; });
  int32_t latest_ahead = INT32_MIN;
  auto ahead = held.begin();
  for (const Trace* trace : held) {
    for (; (*ahead)->to_m > trace->to_m + kFurtherM; ++ahead)
      latest_ahead = std::max(latest_ahead, -(*ahead)->age_s((*ahead)->spell->since));
    const Spell& spell = *trace->spell;
    float came_m = 0;
    for (const Spell::Mark& mark : spell.marks) came_m += corridors_.metres_of(mark);
    const int32_t heard = trace->age_s(spell.heard) < kUnheardS ? spell.heard : others_heard(run.queue.traces, *trace);
    Pool& pool = pools[cell_at(cells_of(run), trace->to_m)];
    pool.add_held_car(spell, came_m, latest_ahead > kLaterS - trace->age_s(spell.since), heard);
  }
}

KESTREL_HOT_PATH void Survey::View::open(size_t queue) {
  const Run& run = survey_.runs_[queue];
  const std::span<const Cell> cells = survey_.cells_of(run);
  for (const Cell& cell : cells) prefetch(&survey_.map_.segment(survey_.corridors_.segments()[cell.index]));
  survey_.need_own(queue);
  const std::span<const Pool> here = std::span{survey_.pools_.here}.subspan(run.first, cells.size());
  windows_.resize(std::max(windows_.size(), cells.size()));
  for (size_t at = 0; at < cells.size(); ++at) windows_[at][kHere] = here[at];
  for (const Corridors::Way way : kWays) {
    const auto into = [&](Window ahead, Window behind) {
      return [&, window = way == Corridors::kAhead ? ahead : behind](size_t at, const Pool& sums) {
        windows_[at][window] = sums;
      };
    };
    pool_road(cells, here, way, kNearM, into(kJustAhead, kJustBehind));
    pool_road(cells, here, way, kFarM, into(kAhead, kBehind));
    survey_.pool_corners(run, way, true, into(kExits, kEntries));
  }
}

KESTREL_HOT_PATH Survey::Description Survey::View::describe(const Cell& cell) const {
  const Run& run = survey_.runs_[cell.queue];
  const auto& windows = windows_[&cell - &survey_.cells_[run.first]];
  const Corridors::Link link = survey_.corridors_[cell.index];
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
                                            flag(link.has_side_roads),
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
