#include "traffic/estimate/queues.h"

#include <algorithm>
#include <bit>
#include <boost/sort/pdqsort/pdqsort.hpp>
#include <tuple>

#include "traffic/arithmetic.h"

namespace kestrel::traffic {
namespace {

// These only spare the survey the places where it would find nothing. A queue takes the first weight with its
// neighbour's, the second by itself, and the third from its second driver. A lighter trace begins none.
constexpr float kQueueWeight = 0.6F;
constexpr float kOwnWeight = 0.25F;
constexpr float kLeastWeight = 0.1F;
// What is left of a trace's weight if others get past the car, and if they lead on its segment.
constexpr float kAsideShare = 0.35F;
constexpr float kLeadShare = 0.6F;
// It fades between these times after its car has left.
constexpr float kQueueFreshS = 90;
constexpr float kStaleS = 300;
// A queue may reach this far beyond a probe car, and further beyond one that creeps, as that must have road to gain.
constexpr float kMarginM = 140;
constexpr float kCreepMarginM = 240;
// A queue meets another if it has a car this near to a turn into it.
constexpr float kCornerM = 60;
// It is over this long after its last probe car has left.
constexpr int32_t kOutlastsS = 90;

}  // namespace

Queues::Queues(const Corridors& corridors, const Spells& spells)
    : corridors_(corridors), spells_(spells), owners_(corridors.segments().size()) {}

void Queues::list_traces(std::span<const Spell* const> reviewed) {
  traces_.clear();
  for (size_t number = 0; number < reviewed.size(); ++number) {
    constexpr size_t kAhead = 6;
    const auto later = [&](size_t steps) { return reviewed[std::min(number + steps * kAhead, reviewed.size() - 1)]; };
    prefetch_all(*later(4));
    prefetch(later(3)->marks.data());
    for (const Spell::Mark& mark : later(2)->marks) spells_.load_far_ahead(mark.index);
    for (const Spell::Mark& mark : later(1)->marks) {
      corridors_.load_ahead(mark.index);
      spells_.load_ahead(mark.index);
    }
    const Spell& spell = *reviewed[number];
    const float weight = spells_.weight_of(spell) * (spell.is_aside() ? kAsideShare : 1);
    for (const Spell::Mark& mark : spell.marks) traces_.push_back(trace_of(spell, mark, weight));
  }
  // Floats that are not negative sort as their bits do.
  const auto key = [](const Trace& t) { return uint64_t{t.corridor} << 32 | std::bit_cast<uint32_t>(t.from_m); };
  boost::sort::pdqsort_branchless(traces_.begin(), traces_.end(), [&](auto& a, auto& b) { return key(a) < key(b); });
}

Trace Queues::trace_of(const Spell& spell, const Spell::Mark& mark, float weight) const {
  Trace trace{.corridor = corridors_[mark.index].corridor,
              .from_m = corridors_.metres_at(mark.index, mark.from),
              .to_m = corridors_.metres_at(mark.index, mark.to),
              .weight = weight,
              .mark = &mark,
              .spell = &spell,
              .driver = spell.driver,
              .now = spells_.now() - spell.lag_s(),
              .margin_m = kMarginM + kCreepMarginM * spell.creeping,
              .is_last = &mark == &spell.marks.back()};
  const bool has_left = spell.got_away || !trace.is_last;
  trace.is_fresh = !has_left || trace.age_s(mark.until) < kOutlastsS;
  if (has_left) trace.weight *= 1 - ramp(static_cast<float>(trace.age_s(mark.until)), kQueueFreshS, kStaleS);
  trace.weight *= 1 - (1 - kLeadShare) * spells_.lead_of_passers(mark.index);
  return trace;
}

// Takes the traces that lie within the margins, and keeps each driver's heaviest spell.
Queues::Candidate Queues::candidate_of(std::span<Trace> traces, float from_m, float to_m) const {
  Candidate candidate{{.from_m = from_m, .to_m = to_m}, to_m, from_m};
  std::ranges::sort(traces, {}, [](const Trace& t) { return std::tuple{t.driver, -t.weight, t.spell, t.mark}; });
  size_t kept = 0;
  for (const Trace trace : traces) {
    if (kept == 0 || trace.driver != traces[kept - 1].driver) {
      candidate.queue.weight += trace.weight;
      candidate.second_weight = std::max(candidate.second_weight, std::min(trace.weight, candidate.heaviest.weight));
      if (trace.weight > candidate.heaviest.weight) candidate.heaviest = trace;
    } else if (trace.spell != traces[kept - 1].spell) {
      continue;
    }
    traces[kept++] = trace;
    if (trace.weight < kLeastWeight) continue;
    candidate.tail_m = std::min(candidate.tail_m, trace.from_m);
    candidate.head_m = std::max(candidate.head_m, trace.to_m);
  }
  candidate.queue.traces = traces.first(kept);
  return candidate;
}

std::vector<Queues::Candidate> Queues::list_candidates() {
  struct Extent {
    uint32_t corridor = 0;
    float from_m = 0;
    float to_m = 0;
    float weight = 0;
  };
  std::vector<Extent> extents;
  for (const Trace& trace : traces_) {
    if (trace.weight < kLeastWeight) continue;
    Extent extent{trace.corridor, trace.from_m - trace.margin_m, trace.to_m + trace.margin_m, trace.weight};
    while (!extents.empty() && extents.back().corridor == extent.corridor && extents.back().to_m >= extent.from_m) {
      const Extent& last = extents.back();
      extent = {extent.corridor, std::min(last.from_m, extent.from_m), std::max(last.to_m, extent.to_m),
                last.weight + extent.weight};
      extents.pop_back();
    }
    extents.push_back(extent);
  }

  std::vector<Candidate> candidates;
  candidates.reserve(extents.size());
  auto end = traces_.begin();
  for (const Extent& extent : extents) {
    if (extent.weight < kOwnWeight) continue;
    const auto skip_to = [&](float at_m) {
      while (end != traces_.end() && std::pair{end->corridor, end->from_m} < std::pair{extent.corridor, at_m}) ++end;
      return end;
    };
    const auto first = skip_to(extent.from_m);
    const Candidate candidate = candidate_of({first, skip_to(extent.to_m)}, extent.from_m, extent.to_m);
    if (candidate.queue.weight >= kOwnWeight) candidates.push_back(candidate);
  }
  return candidates;
}

// Each step of a walk waits for memory, so the candidates of a group first take theirs in turns.
void Queues::cover(std::span<Candidate> candidates) {
  constexpr size_t kGroup = 32;
  covered_.clear();
  std::vector<size_t> starts;
  for (size_t first = 0; first < candidates.size(); first += kGroup) {
    const std::span<Candidate> group = candidates.subspan(first, std::min(kGroup, candidates.size() - first));
    load_links(group);
    for (const Candidate& candidate : group) {
      starts.push_back(covered_.size());
      for (uint32_t index = corridors_.segment_at(candidate.heaviest.mark->index, candidate.queue.from_m);
           index != Corridors::kEnd && corridors_[index].start_m < candidate.queue.to_m;
           index = corridors_[index].next[Corridors::kAhead]) {
        covered_.push_back(index);
        owners_.edit(index) = starts.size();
      }
    }
  }
  starts.push_back(covered_.size());
  for (size_t at = 0; at < candidates.size(); ++at)
    candidates[at].queue.segments = std::span{covered_}.subspan(starts[at], starts[at + 1] - starts[at]);
}

void Queues::load_links(std::span<const Candidate> group) const {
  struct Walk {
    uint32_t index = 0;
    Corridors::Way way = Corridors::kAhead;
    const Queue* queue = nullptr;
  };
  std::vector<Walk> walks;
  for (const Candidate& one : group) {
    for (const auto way : {Corridors::kAhead, Corridors::kBehind})
      walks.push_back({one.heaviest.mark->index, way, &one.queue});
  }
  while (!walks.empty()) {
    for (const Walk& walk : walks) corridors_.load_ahead(walk.index);
    for (Walk& walk : walks) {
      const Corridors::Link link = corridors_[walk.index];
      const bool goes_on =
          walk.way == Corridors::kAhead ? link.end_m() < walk.queue->to_m : link.start_m > walk.queue->from_m;
      walk.index = goes_on ? link.next[walk.way] : Corridors::kEnd;
    }
    std::erase_if(walks, [](const Walk& walk) { return walk.index == Corridors::kEnd; });
  }
}

void Queues::join_round_corners(std::span<Candidate> candidates) {
  const auto meet = [](Candidate& one, const Candidate& other) {
    const bool is_same_driver = one.heaviest.driver == other.heaviest.driver;
    const float weight = other.queue.weight - (is_same_driver ? other.heaviest.weight : 0);
    one.queue.weight_beside = std::max(one.queue.weight_beside, weight);
  };
  for (size_t number = 0; number < candidates.size(); ++number) {
    constexpr size_t kAhead = 4;
    for (const uint32_t index : candidates[std::min(number + kAhead, candidates.size() - 1)].queue.segments) {
      corridors_.load_ahead(index);
      owners_.load_block_ahead(index);
    }
    Candidate& behind = candidates[number];
    for (const uint32_t index : behind.queue.segments) {
      const float at_m = corridors_[index].end_m();
      if (at_m < behind.tail_m - kCornerM || at_m > behind.head_m + kCornerM) continue;
      corridors_.for_each_side_road(index, [&](uint32_t next) {
        if (owners_[next] == 0) return;
        Candidate& ahead = candidates[owners_[next] - 1];
        if (&ahead == &behind || corridors_[next].start_m < ahead.queue.from_m) return;
        meet(behind, ahead);
        meet(ahead, behind);
      });
    }
  }
  owners_.clear();
}

std::vector<Queue> Queues::find(std::span<const Spell* const> reviewed) {
  list_traces(reviewed);
  std::vector<Candidate> candidates = list_candidates();
  cover(candidates);
  join_round_corners(candidates);
  std::vector<Queue> queues;
  for (const Candidate& candidate : candidates) {
    const Queue& queue = candidate.queue;
    if (queue.weight + queue.weight_beside < kQueueWeight) continue;
    if (std::max(candidate.second_weight, queue.weight_beside) < kLeastWeight) continue;
    if (std::ranges::any_of(queue.traces, &Trace::is_fresh)) queues.push_back(queue);
  }
  return queues;
}

}  // namespace kestrel::traffic
