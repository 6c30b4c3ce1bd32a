#include "tools/check/dijkstra.h"

#include <algorithm>
#include <map>
#include <numeric>
#include <set>
#include <utility>

#include "base/error.h"
#include "base/scope_exit.h"

namespace kestrel::check {
namespace {

// An answer is a signed 32-bit number, so a longer time is none.
constexpr uint32_t kNever = (1U << 31) - 1;

uint32_t before_ms(const Weights& weights, map::Position place) { return weights(place.segment).part_ms(place.offset); }
uint32_t after_ms(const Weights& weights, map::Position place) {
  return weights(place.segment).ms() - before_ms(weights, place);
}

// The time without leaving a segment, where the target lies ahead on the source's own.
uint64_t direct_ms(const Weights& weights, const Positions& sources, const Positions& targets) {
  uint64_t best = kNever;
  for (const map::Position source : sources) {
    for (const map::Position target : targets) {
      if (source.segment != target.segment || source.offset > target.offset) continue;
      best = std::min<uint64_t>(best, before_ms(weights, target) - before_ms(weights, source));
    }
  }
  return best;
}

}  // namespace

std::optional<uint32_t> Weights::turn_ms(const map::Map& map, SegmentId from, SegmentId to) const {
  std::optional<uint32_t> least;
  for_each_turn(map, from, [&](const map::Turn& turn) {
    if (turn.to == to) least = std::min(least.value_or(UINT32_MAX), turn.cost_ms);
  });
  return least;
}

Arrivals::Arrivals(const map::Map& map)
    : map_(map), first_(map.junctions().size() + 1), segments_(map.segments().size()) {
  for (const SegmentId id : map.segments()) ++first_[map.segment(id).head.value];
  std::partial_sum(first_.begin(), first_.end(), first_.begin());
  for (const SegmentId id : map.segments()) segments_[--first_[map.segment(id).head.value]] = id;
}

// One far end of a search, and the best time to it that the labels give so far.
class Dijkstra::Goal {
 public:
  Goal(const Weights& weights, Direction direction, const Positions& start, const Positions& end)
      : direct_ms_(direction == Direction::kForward ? direct_ms(weights, start, end) : direct_ms(weights, end, start)) {
    for (const map::Position place : end) {
      const bool is_source = direction == Direction::kBackward;
      remainders_.emplace_back(place.segment, is_source ? after_ms(weights, place) : before_ms(weights, place));
    }
  }

  uint64_t best_ms(const IdVector<SegmentId, uint32_t>& labels) const {
    uint64_t best = direct_ms_;
    for (const auto& [segment, remainder_ms] : remainders_) best = std::min(best, labels[segment] + remainder_ms);
    return best;
  }

  std::vector<SegmentId> segments() const {
    std::vector<SegmentId> all;
    all.reserve(remainders_.size());
    for (const auto& [segment, remainder_ms] : remainders_) all.push_back(segment);
    return all;
  }

  // Whether no label of `time_ms` or more can improve it.
  bool is_settled(const IdVector<SegmentId, uint32_t>& labels, uint32_t time_ms) const {
    return remainders_.empty() || best_ms(labels) <= time_ms;
  }

 private:
  uint64_t direct_ms_;
  std::vector<std::pair<SegmentId, uint64_t>> remainders_;
};

Dijkstra::Dijkstra(const Arrivals& arrivals)
    : arrivals_(arrivals), map_(arrivals.map()), time_ms_(map_.segments().size(), kNever) {}

std::vector<int64_t> Dijkstra::matrix(const Weights& weights, std::span<const Positions> sources,
                                      std::span<const Positions> targets) {
  std::vector<int64_t> times;
  for (const Fastest& pair : search_all(weights, sources, targets, false)) times.push_back(pair.time_ms);
  return times;
}

std::vector<Fastest> Dijkstra::fastest(const Weights& weights, std::span<const Positions> sources,
                                       std::span<const Positions> targets) {
  return search_all(weights, sources, targets, true);
}

std::vector<Fastest> Dijkstra::search_all(const Weights& weights, std::span<const Positions> sources,
                                          std::span<const Positions> targets, bool measures) {
  std::vector<Fastest> pairs(sources.size() * targets.size());
  if (sources.size() <= targets.size()) {
    for (size_t row = 0; row < sources.size(); ++row) {
      std::ranges::copy(search(weights, Direction::kForward, sources[row], targets, measures),
                        pairs.data() + row * targets.size());
    }
  } else {
    for (size_t column = 0; column < targets.size(); ++column) {
      const std::vector<Fastest> found = search(weights, Direction::kBackward, targets[column], sources, measures);
      for (size_t row = 0; row < sources.size(); ++row) pairs[row * targets.size() + column] = found[row];
    }
  }
  return pairs;
}

std::vector<Fastest> Dijkstra::search(const Weights& weights, Direction direction, const Positions& start,
                                      std::span<const Positions> ends, bool measures) {
  std::vector<Goal> goals;
  for (const Positions& end : ends) goals.emplace_back(weights, direction, start, end);
  label(weights, direction, start, goals);

  std::vector<Fastest> found(ends.size());
  for (size_t i = 0; i < ends.size(); ++i) {
    const uint64_t best_ms = goals[i].best_ms(time_ms_);
    if (best_ms >= kNever) continue;
    found[i].time_ms = static_cast<int64_t>(best_ms);
    if (measures) found[i].lengths = measure(weights, direction, start, ends[i], best_ms);
  }
  clear();
  return found;
}

std::optional<Path> Dijkstra::path(const Weights& weights, const Positions& source, const Positions& target) {
  const Goal goal{weights, Direction::kForward, source, target};
  label(weights, Direction::kForward, source, {&goal, 1});
  const ScopeExit tidy{[this] { clear(); }};
  const uint64_t best_ms = goal.best_ms(time_ms_);
  if (best_ms >= kNever) return std::nullopt;

  for (const map::Position end : target) {
    for (const map::Position start : source) {
      if (direct_ms(weights, {start}, {end}) == best_ms) return Path{start, end, {end.segment}};
    }
    if (uint64_t{time_ms_[end.segment]} + before_ms(weights, end) != best_ms) continue;
    Path path{.end = end, .segments = {end.segment}};
    walk_back(weights, source, path);
    std::ranges::reverse(path.segments);
    return path;
  }
  return std::nullopt;
}

void Dijkstra::for_each_before(SegmentId id, const auto& visit) const {
  for (const SegmentId before : arrivals_.at(map_.segment(closures::on_map(map_, id)).tail)) {
    visit(before);
    if (!map_.segments().contains(id)) visit(closures::arrival_copy_of(map_, before));
  }
}

void Dijkstra::for_each_next(const Weights& weights, SegmentId id, Direction direction, const auto& visit) const {
  if (direction == Direction::kForward)
    return weights.for_each_turn(map_, id, [&](const map::Turn& turn) { visit(turn.to, turn.cost_ms); });
  for_each_before(id, [&](SegmentId before) {
    if (const std::optional<uint32_t> turn_ms = weights.turn_ms(map_, before, id)) visit(before, *turn_ms);
  });
}

// It goes from the end towards the start, by every turn that uses up exactly a label's time. The greatest label comes
// first, so all the ways to a segment are known before it is left.
Lengths Dijkstra::measure(const Weights& weights, Direction direction, const Positions& start, const Positions& end,
                          uint64_t time_ms) const {
  const bool starts_at_source = direction == Direction::kForward;
  const auto segment_of = [&](SegmentId id) -> const map::Segment& { return map_.segment(closures::on_map(map_, id)); };
  const auto before_cm = [&](map::Position at) -> int64_t { return map::part_cm(segment_of(at.segment), at.offset); };
  // The time and the length that a trip drives on the segment of one of its ends.
  const auto part_at = [&](map::Position at, bool is_source) {
    return is_source ? std::pair{after_ms(weights, at), segment_of(at.segment).length_cm - before_cm(at)}
                     : std::pair{before_ms(weights, at), before_cm(at)};
  };
  const Lengths none_yet{0, 0};
  Lengths whole;
  std::map<std::pair<uint32_t, SegmentId>, Lengths, std::greater<>> waiting;
  for (const map::Position at : end) {
    const auto [part_ms, part_cm] = part_at(at, !starts_at_source);
    if (uint64_t{time_ms_[at.segment]} + part_ms == time_ms)
      waiting[{time_ms_[at.segment], at.segment}].add(none_yet.then(part_cm));
    for (const map::Position other : start) {
      const auto [source, target] = starts_at_source ? std::pair{other, at} : std::pair{at, other};
      if (direct_ms(weights, {source}, {target}) == time_ms)
        whole.add(none_yet.then(before_cm(target) - before_cm(source)));
    }
  }
  while (!waiting.empty()) {
    const auto here = waiting.extract(waiting.begin());
    const Direction back = starts_at_source ? Direction::kBackward : Direction::kForward;
    for_each_next(weights, here.key().second, back, [&](SegmentId next, uint64_t turn_ms) {
      if (turn_ms + weights(next).ms() + time_ms_[next] == here.key().first)
        waiting[{time_ms_[next], next}].add(here.mapped().then(segment_of(next).length_cm));
      for (const map::Position at : start) {
        const auto [part_ms, part_cm] = part_at(at, starts_at_source);
        if (at.segment == next && turn_ms + part_ms == here.key().first) whole.add(here.mapped().then(part_cm));
      }
    });
  }
  return whole;
}

// Each step finds a turn that gave a segment its label. Weights are at least 1, so labels fall and the walk ends.
void Dijkstra::walk_back(const Weights& weights, const Positions& source, Path& path) const {
  while (true) {
    const SegmentId at = path.segments.back();
    const auto leads_here = [&](SegmentId from, uint64_t at_its_head_ms) {
      const std::optional<uint32_t> turn_ms = weights.turn_ms(map_, from, at);
      return turn_ms && at_its_head_ms + *turn_ms == time_ms_[at];
    };
    for (const map::Position start : source) {
      if (!leads_here(start.segment, after_ms(weights, start))) continue;
      path.start = start;
      return path.segments.push_back(start.segment);
    }
    SegmentId before;
    for_each_before(at, [&](SegmentId id) {
      if (!before.valid() && leads_here(id, uint64_t{time_ms_[id]} + weights(id).ms())) before = id;
    });
    KESTREL_CHECK(before.valid());
    path.segments.push_back(before);
  }
}

bool Dijkstra::is_cut_off(const Weights& weights, Direction direction, const Positions& start, const Goal& goal) const {
  constexpr size_t kMostSegments = 20'000;
  const Direction back = direction == Direction::kForward ? Direction::kBackward : Direction::kForward;
  std::vector<SegmentId> waiting = goal.segments();
  std::set<SegmentId> joined;
  while (!waiting.empty() && joined.size() < kMostSegments) {
    const SegmentId id = waiting.back();
    waiting.pop_back();
    for_each_next(weights, id, back, [&](SegmentId next, uint32_t) {
      if (joined.insert(next).second) waiting.push_back(next);
    });
  }
  return waiting.empty() && std::ranges::none_of(start, [&](map::Position at) { return joined.contains(at.segment); });
}

void Dijkstra::label(const Weights& weights, Direction direction, const Positions& start, std::span<const Goal> goals) {
  if (weights.barriers().has_approaches()) time_ms_.resize(size_t{2} * map_.segments().size(), kNever);
  for (const map::Position place : start) {
    const bool is_source = direction == Direction::kForward;
    go_on_from(weights, place.segment, is_source ? after_ms(weights, place) : before_ms(weights, place), direction);
  }

  // An end that cannot be reached would have the whole map searched.
  constexpr size_t kStepsBeforeDoubt = 50'000;
  size_t steps = 0;
  for (auto unsettled = goals.begin(); unsettled != goals.end() && !queue_.empty();) {
    std::ranges::pop_heap(queue_, std::greater{});
    const auto time_ms = static_cast<uint32_t>(queue_.back() >> 32);
    const SegmentId id{static_cast<uint32_t>(queue_.back())};
    queue_.pop_back();
    if (time_ms > time_ms_[id]) continue;
    go_on_from(weights, id, uint64_t{time_ms} + weights(id).ms(), direction);
    const bool is_hopeless = ++steps == kStepsBeforeDoubt && is_cut_off(weights, direction, start, *unsettled);
    const auto before = std::exchange(unsettled, unsettled + (is_hopeless ? 1 : 0));
    while (unsettled != goals.end() && unsettled->is_settled(time_ms_, time_ms)) ++unsettled;
    if (unsettled != before) steps = 0;
  }
}

void Dijkstra::go_on_from(const Weights& weights, SegmentId id, uint64_t time_ms, Direction direction) {
  for_each_next(weights, id, direction, [&](SegmentId next, uint32_t turn_ms) { offer(next, time_ms + turn_ms); });
}

void Dijkstra::offer(SegmentId id, uint64_t time_ms) {
  if (time_ms >= time_ms_[id]) return;
  if (time_ms_[id] == kNever) reached_.push_back(id);
  time_ms_[id] = static_cast<uint32_t>(time_ms);
  queue_.push_back(time_ms << 32 | id.value);
  std::ranges::push_heap(queue_, std::greater{});
}

void Dijkstra::clear() {
  for (const SegmentId id : reached_) time_ms_[id] = kNever;
  reached_.clear();
  queue_.clear();
}

}  // namespace kestrel::check
