#include "traffic/estimate/bounds.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <optional>
#include <utility>
#include <vector>

#include "traffic/arithmetic.h"

namespace kestrel::traffic {
namespace {

constexpr float kSureCreep = 0.3F;
constexpr float kSureMove = 0.5F;
// One driver will do for a queue beside one of this weight.
constexpr float kWeightBeside = 0.6F;
// Where under this many have lately passed, none can be awaited to tell a kerb from a jam. So many cars that have stood
// for this long are then no ordinary stop.
constexpr float kFewPassers = 0.3F;
constexpr int kLongLine = 6;
constexpr int32_t kLongLineS = 30;

// GPS error may put the first car of a line so many errors past its light, and make one in so many seem to creep.
constexpr float kPastLightErrors = 6;
constexpr int kCarsPerFalseCreep = 4;

// A queue surely moves between these speeds, and has stalled once two cars have been still for between these times.
constexpr float kStandingSpeed = 0.15F;
constexpr float kMovingSpeed = 0.35F;
constexpr float kStallingS = 70;
constexpr float kStalledS = 100;
// A moving queue is at most this much slower than its cars while they are new to it. Later it may be getting worse.
constexpr float kNewSlack = 1.38F;
constexpr float kLaterSlack = 2;
constexpr float kNewS = 80;
constexpr float kEstablishedS = 120;
// The road beyond them counts for at most the first time, and for the second once cars have got through.
constexpr float kPresumedS = 170;
constexpr float kLaterPresumedS = 30;

// Beyond a crawl at this pace, a queue is guessed to cost no more than the longest that it has held a car, or than this
// time while it is new. See journal/real-trips.md.
constexpr float kCrawlSPerM = 0.35F;
constexpr float kNewQueueS = 200;
// A longer one counts as several, so its price depends little on where the borders of regions cut it.
constexpr float kLongQueueM = 700;

// A car has got through if it queued for this long. That tells of the queue for the second time.
constexpr int32_t kQueuedS = 30;
constexpr int32_t kOutflowS = 150;
// Such cars leave within this distance of a queue's head while it lasts, and further back when it dissolves.
constexpr float kHeadM = 100;
// A queue may have changed once the latest left between these times ago, or once a held car has taken between these
// multiples of their time.
constexpr float kFreshOutflowS = 45;
constexpr float kStaleOutflowS = 75;
constexpr float kSameRatio = 1.1F;
constexpr float kWorseRatio = 1.4F;
// A cell costs between these multiples of what cars have lost on it, in a mean that fades over this time.
constexpr float kLeastOfLosses = 0.95F;
constexpr float kMostOfLosses = 1.4F;
constexpr float kTrailMemoryS = 90;

// It is a rank if more than this share of its cars were passed, or never drove in.
constexpr float kMostAsideShare = 0.15F;
// So is a long and slow single file that leaves no room for any but probe cars, where cars may halt. But a lasting jam
// does not turn into one by growing, while it has no such car.
constexpr int kRankCars = 15;
constexpr float kShortestCarM = 5;
constexpr float kLongestSlotM = 11;
// In a shorter lane, cars may leave before a second passer comes.
constexpr float kShortLaneM = 100;

int32_t lasted_s(const Spell& spell) { return spell.heard - spell.since; }

// One who gets past a car soon after it has stopped starts its wait anew.
bool is_waiting(const Trace& trace) {
  const Spell& spell = *trace.spell;
  if (spell.creeping > kSureCreep || spell.moved_up > kSureMove) return false;
  const bool was_passed_early = spell.overtakers != 0 && spell.overtaken - spell.since < Spell::kLongestRedS;
  const int32_t until = spell.is_pulling_away ? spell.heard : std::min(spell.heard + Spell::kUnreportedS, trace.now);
  return spell.is_aside() || until - (was_passed_early ? spell.overtaken : spell.since) <= Spell::kLongestRedS;
}

bool is_traffic(const Spell& spell) { return spell.drove_in && !spell.is_aside(); }

bool was_seen_to_leave(const Spell& spell) { return spell.got_away && spell.is_pulling_away; }

bool has_got_through(const Trace& trace) {
  const Spell& spell = *trace.spell;
  return was_seen_to_leave(spell) && is_traffic(spell) && spell.moved_up > kSureMove && lasted_s(spell) >= kQueuedS &&
         trace.age_s(spell.heard) < kOutflowS;
}

// How many lines of cars there are, with much open road between them. A few cars alone are no line of their own.
float lines_of(std::span<const Trace> traces) {
  constexpr float kOpenRoadBetweenM = 250;
  constexpr int kCarsOfLine = 4;
  if (traces.size() < 2 * kCarsOfLine) return 1;
  boost::container::small_vector<const Trace*, 64> sorted;
  for (const Trace& trace : traces) sorted.push_back(&trace);
  std::ranges::sort(sorted, {}, &Trace::from_m);
  int lines = 0;
  int cars = 0;
  float end_m = sorted.front()->to_m;
  for (const Trace* trace : sorted) {
    if (trace->from_m > end_m + kOpenRoadBetweenM) cars = 0;
    end_m = std::max(end_m, trace->to_m);
    if (trace->is_last && !trace->spell->got_away && is_traffic(*trace->spell) && ++cars == kCarsOfLine) ++lines;
  }
  return static_cast<float>(std::max(lines, 1));
}

// What a queue's cars have done, in all.
struct Cars {
  // Takes one trace of each spell.
  void add(const Trace& trace, const Spells& spells);
  float speed_m_s() const { return gained_m / spent_s; }
  bool is_rank(float length_m, Corridors::Halts halts, bool is_lasting_jam) const;

  int all = 0;
  int not_waiting = 0;
  int aside = 0;
  // Those whom just one has passed, and whether that was ever another driver.
  int passed_once = 0;
  std::optional<DriverTag> passer;
  bool has_two_passers = false;
  // The rest is of the cars that are not aside.
  int creeping = 0;
  int moved_up = 0;
  int held = 0;
  int held_a_while = 0;
  int through = 0;
  int32_t longest_s = 0;
  int32_t longest_held_s = 0;
  int32_t longest_through_s = 0;
  int32_t outflow_age_s = kOutflowS;
  // The longest two times for which a held car has been still.
  int32_t stillest_s = 0;
  int32_t next_stillest_s = 0;
  float spent_s = 0.01F;
  float gained_m = 0;
};

void Cars::add(const Trace& trace, const Spells& spells) {
  const Spell& spell = *trace.spell;
  ++all;
  not_waiting += spells.is_motorway(trace.mark->index) || !is_waiting(trace);
  if (!is_traffic(spell)) {
    ++aside;
    return;
  }
  // In a short lane, each car may be passed only once, however often passers come.
  if (spell.overtakers != 0 && (!spell.outruns_a_rank() || spells.is_often_passed(trace.mark->index))) {
    ++passed_once;
    has_two_passers |= std::exchange(passer, spell.overtaker).value_or(spell.overtaker) != spell.overtaker;
  }
  moved_up += spell.moved_up > kSureMove;
  creeping += spell.creeping > kSureCreep;
  longest_s = std::max(longest_s, lasted_s(spell));
  spent_s += spell.spent_s;
  gained_m += spell.gained_m;
  if (has_got_through(trace)) {
    ++through;
    longest_through_s = std::max(longest_through_s, lasted_s(spell));
    outflow_age_s = std::min(outflow_age_s, trace.age_s(spell.heard));
  }
  if (spell.got_away) return;
  held += !spell.is_pulling_away;
  held_a_while += lasted_s(spell) > kLongLineS;
  longest_held_s = std::max(longest_held_s, lasted_s(spell));
  next_stillest_s = std::max(next_stillest_s, std::min(stillest_s, spell.heard - spell.moved));
  stillest_s = std::max(stillest_s, spell.heard - spell.moved);
}

bool Cars::is_rank(float length_m, Corridors::Halts halts, bool is_lasting_jam) const {
  const int passed = aside + (has_two_passers ? passed_once : 0);
  if (static_cast<float>(passed) > kMostAsideShare * static_cast<float>(all)) return true;
  if (is_lasting_jam && aside + passed_once == 0) return false;
  if (halts == Corridors::kNever || held < kRankCars || speed_m_s() > Spell::kRankSpeed) return false;
  const float slot_m = length_m / static_cast<float>(held);
  return slot_m > kShortestCarM && slot_m < kLongestSlotM;
}

// What cars have lost on one cell.
struct Losses {
  void add(const Trace& trace, float lost_s);
  float mean_s() const { return sum_s / weight; }
  // A queue that the latest two cars did not meet has gone.
  float least_s() const { return cars < 2 ? 0 : std::min(mean_s(), std::max(latest[0].second, latest[1].second)); }

  float sum_s = 0;
  float weight = 0;
  int cars = 0;
  // When the latest two left, the later one first, and what they lost.
  std::array<std::pair<int32_t, float>, 2> latest{{{INT32_MIN, 0}, {INT32_MIN, 0}}};
};

void Losses::add(const Trace& trace, float lost_s) {
  const float share = faded(trace.trail_age_s() / kTrailMemoryS);
  sum_s += share * lost_s;
  weight += share;
  ++cars;
  latest[1] = std::max(latest[1], {-trace.age_s(trace.mark->until), lost_s});
  if (latest[1] > latest[0]) std::swap(latest[0], latest[1]);
}

// The time on a mark, with that which passed before the car was next reported.
float seconds_on(const Trace& trace) {
  const Spell& spell = *trace.spell;
  const Spell::Mark& mark = *trace.mark;
  const int32_t until = trace.is_last ? mark.until : std::max(mark.until, std::next(&mark)->since);
  return static_cast<float>(until - spell.began(mark));
}

float end_m(const CellDelay& cell) { return cell.from_m + cell.length_m; }

float overlap_m(const CellDelay& cell, float from_m, float to_m) {
  return std::max(std::min(to_m, end_m(cell)) - std::max(from_m, cell.from_m), 0.F);
}

// Only the cells that a car has left behind count. If it has got away, it has lost nothing on those ahead.
void add_trail(const Trace& trace, std::span<const CellDelay> cells, std::span<Losses> losses) {
  constexpr float kLeastM = 0.5F;
  const bool has_left = !trace.is_last || trace.spell->got_away;
  const float to_m = std::max(trace.to_m, trace.from_m + 2 * kLeastM);
  const float s_per_m = seconds_on(trace) / (to_m - trace.from_m);
  for (auto cell = std::ranges::lower_bound(cells, trace.from_m + kLeastM, {}, end_m); cell != cells.end(); ++cell) {
    if (!has_left && end_m(*cell) > to_m) return;
    if (cell->from_m >= to_m - kLeastM && !(trace.is_last && was_seen_to_leave(*trace.spell))) return;
    losses[cell - cells.begin()].add(
        trace, overlap_m(*cell, trace.from_m, to_m) * std::max(s_per_m - 1 / cell->free_m_s, 0.F));
  }
}

}  // namespace

Bounds::Bounds(const Corridors& corridors, const Spells& spells, std::span<const Trace> traces, float weight_beside,
               bool is_lasting_jam)
    : traces_(traces) {
  const Trace& head = *std::ranges::max_element(traces, {}, &Trace::to_m);
  head_m_ = head.to_m;
  tail_m_ = std::ranges::min(traces, {}, &Trace::from_m).from_m;
  Cars cars;
  int left_from_inside = 0;
  const Spell* previous = nullptr;
  for (const Trace& trace : traces) {
    if (std::exchange(previous, trace.spell) != trace.spell) cars.add(trace, spells);
    left_from_inside += trace.is_last && has_got_through(trace) && trace.to_m < head_m_ - kHeadM;
  }

  has_free_lane_ = head_m_ - tail_m_ < kShortLaneM && std::ranges::all_of(
                                                          traces,
                                                          [&](const Trace& trace) {
                                                            return spells.is_often_passed(trace.mark->index) &&
                                                                   spells.gate(trace.mark->index).overtaking != 0;
                                                          });
  const uint32_t behind =
      corridors.segment_at(head.mark->index, head_m_ - kPastLightErrors * static_cast<float>(head.spell->error_m));
  const bool is_at_lights =
      corridors[head.mark->index].halts == Corridors::kForLights || corridors[behind].halts == Corridors::kForLights;
  const bool is_long_line =
      !is_at_lights && cars.held_a_while >= kLongLine && spells.gate(head.mark->index).earlier < kFewPassers;
  only_waits_ = !is_long_line && cars.not_waiting < (weight_beside < kWeightBeside ? 2 : 1);
  const bool creeps = cars.creeping >= std::max(2, cars.all / kCarsPerFalseCreep);
  may_be_red_light_ = is_at_lights && cars.longest_s <= Spell::kLongestRedS && !creeps && 2 * cars.moved_up <= cars.all;
  longest_s_ = static_cast<float>(cars.longest_s);

  const float flowing = 1 - ramp(static_cast<float>(cars.next_stillest_s), kStallingS, kStalledS);
  moving_ = flowing * ramp(cars.speed_m_s(), kStandingSpeed, kMovingSpeed);
  slack_ = std::lerp(kNewSlack, kLaterSlack, ramp(static_cast<float>(cars.longest_s), kNewS, kEstablishedS));
  const auto outflow_age_s = static_cast<float>(cars.outflow_age_s);
  if (cars.through >= 2) {
    const float ratio =
        static_cast<float>(cars.longest_held_s) / static_cast<float>(cars.longest_through_s + Spell::kUnreportedS);
    steady_ = flowing * (1 - ramp(outflow_age_s, kFreshOutflowS, kStaleOutflowS)) *
              (1 - ramp(ratio, kSameRatio, kWorseRatio));
  }
  has_outflow_ = cars.through != 0;
  const bool has_dissolved = cars.held == 0 && (left_from_inside >= 2 || outflow_age_s > kFreshOutflowS);
  is_proven_ = has_outflow_ && !has_dissolved &&
               !cars.is_rank(head_m_ - tail_m_, corridors[head.mark->index].halts, is_lasting_jam);
}

void Bounds::apply(std::span<CellDelay> cells) const {
  limit_presumed_road(cells);
  limit_by_age(cells);
  if (has_outflow_) follow_trails(cells);
  if (may_be_red_light_) limit_red_light(cells);
}

// Nobody knows how far a moving queue reaches beyond its probe cars, so only the nearest of that road counts.
void Bounds::limit_presumed_road(std::span<CellDelay> cells) const {
  std::vector<CellDelay*> nearest_first;
  for (CellDelay& cell : cells) nearest_first.push_back(&cell);
  std::ranges::stable_sort(nearest_first, {}, [this](const CellDelay* cell) {
    return std::max(cell->from_m - head_m_, tail_m_ - end_m(*cell));
  });
  float left_s = has_outflow_ ? kLaterPresumedS : kPresumedS;
  for (CellDelay* cell : nearest_first) {
    const float s_per_m = std::min(cell->lost_s / std::max(cell->length_m, 0.1F), slack_ * cell->measured_s_per_m);
    const float seen_m = overlap_m(*cell, tail_m_, head_m_);
    const float presumed_s = std::min(s_per_m * (cell->length_m - seen_m), left_s);
    left_s -= presumed_s;
    cell->lost_s = std::lerp(cell->lost_s, s_per_m * seen_m + presumed_s, moving_);
  }
}

// The pace of cars that stand says how slow a queue is, but not when it will clear. Its age is the best sign of that.
void Bounds::limit_by_age(std::span<CellDelay> cells) const {
  const auto crawl_s = [](const CellDelay& cell) { return std::min(cell.lost_s, kCrawlSPerM * cell.length_m); };
  float beyond_s = 0.01F;
  for (const CellDelay& cell : cells) beyond_s += cell.lost_s - crawl_s(cell);
  const float queues = std::max((head_m_ - tail_m_) / kLongQueueM, lines_of(traces_));
  const float kept = std::min(queues * std::max(kNewQueueS, longest_s_) / beyond_s, 1.F);
  for (CellDelay& cell : cells) cell.lost_s = std::lerp(crawl_s(cell), cell.lost_s, kept);
}

// A cell costs about what the latest cars lost on it.
void Bounds::follow_trails(std::span<CellDelay> cells) const {
  std::vector<Losses> losses(cells.size());
  for (const Trace& trace : traces_) {
    if (is_traffic(*trace.spell)) add_trail(trace, cells, losses);
  }
  for (size_t cell = 0; cell < cells.size(); ++cell) {
    if (losses[cell].cars == 0) continue;
    float& lost_s = cells[cell].lost_s;
    lost_s = std::lerp(lost_s, std::min(lost_s, kMostOfLosses * losses[cell].mean_s()), steady_);
    if (is_proven_) lost_s = std::max(lost_s, kLeastOfLosses * losses[cell].least_s());
  }
}

void Bounds::limit_red_light(std::span<CellDelay> cells) const {
  float all_s = 0.01F;
  for (const CellDelay& cell : cells) all_s += cell.lost_s;
  for (CellDelay& cell : cells) cell.lost_s *= std::min(longest_s_ / all_s, 1.F);
}

}  // namespace kestrel::traffic
