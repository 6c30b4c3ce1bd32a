#include "traffic/estimate/jams.h"

#include <algorithm>
#include <bit>
#include <boost/pending/disjoint_sets.hpp>
#include <numeric>
#include <tuple>

#include "traffic/arithmetic.h"
#include "traffic/region_traffic.h"

namespace kestrel::traffic {
namespace {

// A jam takes the first weight in all, which is two cars that creep or three that stand. Each of its queues takes the
// second, and a trace that weighs less than the third is passed over.
constexpr float kJamWeight = 1.5F;
constexpr float kQueueWeight = 0.5F;
constexpr float kLeastWeight = 0.05F;
// A trace loses its weight between these times after its car has left, and up to this share while passers lead.
constexpr float kFreshS = 120;
constexpr float kStaleS = 400;
constexpr float kLeadShare = 0.5F;
// Probe cars this far apart are in one jam, along a corridor and round corners, unless somebody has got through
// between. Two that creep may be twice as far apart, since neither can be at a kerb.
constexpr float kTogetherM = 260;
constexpr float kRoundCornersM = 70;
constexpr size_t kMostSearched = 40;
// One driver weighs less than this.
constexpr float kSeveralWeight = 1;
// A queue that is only presumed to reach a segment is no slower there than this, as a wrong standstill costs minutes.
constexpr float kPresumedSpeed = 2;
// A driver who gets away has driven at least this far.
constexpr float kClearM = 40;

bool is_live(const Queue& queue) { return !queue.is_over && queue.weight >= kQueueWeight; }

void mark_strays(std::span<Trace> traces) {
  for (auto first = traces.begin(), end = first; first != traces.end(); first = end) {
    float weight = 0;
    for (; end != traces.end() && end->mark->index == first->mark->index; ++end) weight += end->weight;
    for (Trace& trace : std::span{first, end})
      trace.is_stray = weight < kSeveralWeight && trace.passed > trace.spell->since;
  }
}

}  // namespace

Jams::Jams(const map::Map& map, RegionId region)
    : map_(map),
      segments_(map.region(region).segments),
      corridors_(map, region),
      spells_(map, region, corridors_),
      owners_(segments_.size()) {}

void Jams::restore(std::span<const Spell> spells, std::span<const uint8_t> evidence) {
  constexpr float kEvidencePerPassage = 16;
  for (uint32_t index = 0; index < evidence.size(); ++index) {
    if (evidence[index] != kJamEvidence)
      spells_.restore_lead(index, static_cast<float>(evidence[index]) / kEvidencePerPassage);
  }
  for (const Spell& spell : spells) spells_.restore(spell);
}

std::vector<Trace> Jams::traces_of(std::span<const Spell> spells) const {
  std::vector<Trace> traces;
  traces.reserve(spells.size());
  for (const Spell& spell : spells) {
    constexpr ptrdiff_t kAhead = 8;
    for (const Spell::Mark& mark : (&spell)[std::min(kAhead, &spells.back() - &spell)].marks)
      prefetch(&corridors_[mark.index]);
    const float weight = spells_.weight_of(spell);
    if (weight <= kLeastWeight) continue;
    for (const Spell::Mark& mark : spell.marks) {
      const Corridors::Link& link = corridors_[mark.index];
      const auto metres = [&](float offset) { return link.start_m + link.length_m * offset / map::Position::kEnd; };
      Trace trace{link.corridor, metres(mark.from), metres(mark.to), weight, &mark, &spell};
      trace.passed = std::max(spells_.passed(mark.index), 0) - spells_.now();
      if (!trace.is_present()) trace.weight *= 1 - ramp(static_cast<float>(-mark.until), kFreshS, kStaleS);
      trace.weight *= 1 - kLeadShare * spells_.lead_of_passers(mark.index);
      if (trace.weight > kLeastWeight) traces.push_back(trace);
    }
  }
  // Floats that are not negative sort as their bits do.
  std::ranges::sort(traces, {},
                    [](const Trace& t) { return uint64_t{t.corridor} << 32 | std::bit_cast<uint32_t>(t.from_m); });
  mark_strays(traces);
  return traces;
}

bool Jams::are_joined(const Trace& behind, const Trace& ahead) const {
  const float gap_m = ahead.from_m - behind.to_m;
  const float most_m = kTogetherM * (1 + std::min(behind.spell->creeping, ahead.spell->creeping));
  if (behind.corridor != ahead.corridor || gap_m > most_m || (gap_m > kClearM && behind.shows_head())) return false;
  return reach(behind, Corridors::kAhead, gap_m, std::max(behind.spell->since, ahead.spell->since)) >= gap_m;
}

// How far one gets from a trace, up to a segment that somebody has got through after `since`.
float Jams::reach(const Trace& from, Corridors::Way way, float most_m, int32_t since) const {
  const Corridors::Link* link = &corridors_[from.mark->index];
  float reached_m = way == Corridors::kAhead ? link->end_m() - from.to_m : from.from_m - link->start_m;
  while (reached_m + 1 < most_m) {
    const uint32_t next = link->next[way];
    if (next == Corridors::kEnd || is_passed(next, since)) return reached_m;
    link = &corridors_[next];
    reached_m += link->length_m;
  }
  return most_m;
}

std::vector<Queue> Jams::queues_of(std::span<const Trace> traces) const {
  std::vector<Queue> queues;
  queues.reserve(traces.size() / 4);
  for (size_t first = 0, end = 0; first < traces.size(); first = end) {
    const Trace* foremost = &traces[first];
    for (end = first + 1; end < traces.size() && are_joined(*foremost, traces[end]); ++end) {
      if (traces[end].to_m > foremost->to_m) foremost = &traces[end];
    }
    const std::span<const Trace> stretch = traces.subspan(first, end - first);
    const auto add_weight = [](float sum, const Trace& trace) { return sum + trace.weight; };
    if (std::accumulate(stretch.begin(), stretch.end(), 0.F, add_weight) < kQueueWeight) continue;
    Queue queue{stretch};
    if (!is_live(queue)) continue;
    queues.push_back(std::move(queue));
  }
  return queues;
}

void Jams::set_owner(const Queue& queue, uint32_t owner) {
  uint32_t index = queue.tail.mark->index;
  for (; index != Corridors::kEnd;
       index = index == queue.head.mark->index ? Corridors::kEnd : corridors_[index].next[Corridors::kAhead])
    owners_[index] = owner;
}

// Searches the roads onward from a queue's head, breadth first.
void Jams::find_ways(size_t from, const Queue& queue, std::vector<Way>& ways) const {
  struct Step {
    uint32_t index = 0;
    size_t parent = 0;
    float reached_m = 0;
  };
  boost::container::small_vector<Step, kMostSearched> steps{
      {queue.head.mark->index, 0, corridors_[queue.head.mark->index].end_m() - queue.head.to_m}};
  for (size_t at = 0; at < steps.size() && steps.size() < kMostSearched; ++at) {
    const Step step = steps[at];
    if (step.reached_m > kRoundCornersM) continue;
    for (const map::Turn& turn : map_.turns(segments_[step.index])) {
      const SegmentId next = map_.original_of(turn.to);
      if (!segments_.contains(next) || map_.segment(next).road == map_.segment(segments_[step.index]).road) continue;
      const uint32_t index = segments_.index_of(next);
      if (owners_[index] != 0) {
        Way& way = ways.emplace_back(from, owners_[index] - 1);
        for (size_t back = at; back != 0; back = steps[back].parent) way.path.push_back(steps[back].index);
      } else if (!is_passed(index, queue.since) && std::ranges::count(steps, index, &Step::index) == 0) {
        steps.push_back({index, at, step.reached_m + corridors_[index].length_m});
      }
    }
  }
}

// Queues that lead into each other stand or fall together, and a driver counts once among them.
std::vector<bool> Jams::prove(std::span<const Queue> queues, std::span<const Way> ways) {
  boost::disjoint_sets_with_storage<> groups{queues.size()};
  for (const Way& way : ways) groups.union_set(way.from, way.to);
  std::vector<float> weights(queues.size());
  std::vector<std::tuple<size_t, uint32_t, float>> words;
  for (size_t queue = 0; queue < queues.size(); ++queue) {
    const size_t group = groups.find_set(queue);
    weights[group] -= queues[queue].doubt;
    for (const Trace& member : queues[queue].members) words.emplace_back(group, member.spell->driver, member.weight);
  }
  std::ranges::sort(words, std::greater{});
  const auto who = [](const auto& word) { return std::pair{std::get<0>(word), std::get<1>(word)}; };
  words.erase(std::ranges::unique(words, {}, who).begin(), words.end());
  for (const auto& [group, driver, weight] : words) weights[group] += weight;

  std::vector<bool> proven(queues.size());
  for (size_t queue = 0; queue < queues.size(); ++queue) {
    const bool is_stray = queues[queue].weight < kSeveralWeight && queues[queue].head.is_stray;
    proven[queue] = weights[groups.find_set(queue)] >= kJamWeight && !is_stray;
  }
  // A jam spreads backwards. One driver at its very front is not in it, if others have got through there meanwhile.
  std::vector<bool> leads_on(queues.size());
  for (const Way& way : ways) leads_on[way.from] = leads_on[way.from] || way.from != way.to;
  for (const Way& way : ways) {
    const Queue& front = queues[way.to];
    if (!leads_on[way.to] && front.weight < kSeveralWeight && front.head.passed > queues[way.from].since)
      proven[way.to] = false;
  }
  return proven;
}

void Jams::cover(const Queue& queue, std::vector<Jammed>& jammed) const {
  const float from_m = queue.tail.from_m - reach(queue.tail, Corridors::kBehind, queue.behind_m, queue.since);
  const float to_m = queue.head.to_m + reach(queue.head, Corridors::kAhead, queue.ahead_m, queue.since);
  uint32_t index = queue.tail.mark->index;
  while (corridors_[index].start_m > from_m + 1 && corridors_[index].next[Corridors::kBehind] != Corridors::kEnd)
    index = corridors_[index].next[Corridors::kBehind];
  for (; index != Corridors::kEnd && corridors_[index].start_m < to_m - 1;
       index = corridors_[index].next[Corridors::kAhead]) {
    const Corridors::Link& link = corridors_[index];
    const float within_m = std::min(to_m, link.end_m()) - std::max(from_m, link.start_m);
    if (within_m <= 0) continue;
    const bool is_presumed = link.start_m > corridors_[queue.head.mark->index].start_m ||
                             link.start_m < corridors_[queue.tail.mark->index].start_m;
    const float speed_m_s = queue.speed_m_s(std::max(from_m, link.start_m) + within_m / 2);
    jammed.push_back({index, within_m / link.length_m, is_presumed ? std::max(speed_m_s, kPresumedSpeed) : speed_m_s});
  }
}

std::vector<Jams::Jammed> Jams::find(std::vector<Spell>& saved) {
  saved = spells_.review();
  const std::vector<Queue> queues = queues_of(traces_of(saved));
  for (uint32_t queue = 0; queue < queues.size(); ++queue) set_owner(queues[queue], queue + 1);
  std::vector<Way> ways;
  for (size_t queue = 0; queue < queues.size(); ++queue) find_ways(queue, queues[queue], ways);
  for (const Queue& queue : queues) set_owner(queue, 0);
  const std::vector<bool> proven = prove(queues, ways);

  std::vector<Jammed> jammed;
  for (size_t queue = 0; queue < queues.size(); ++queue) {
    if (proven[queue]) cover(queues[queue], jammed);
  }
  for (const Way& way : ways) {
    if (!proven[way.from] || !proven[way.to] || queues[way.from].ahead_m == 0 || way.from == way.to) continue;
    const float speed_m_s = std::max(queues[way.from].speed_m_s(queues[way.from].head.to_m), kPresumedSpeed);
    for (const uint32_t index : way.path) jammed.push_back({index, 1, speed_m_s});
  }
  // Where two queues reach one segment, the one that costs more time counts.
  std::ranges::sort(jammed, {}, [](const Jammed& jam) { return std::pair{jam.index, jam.speed_m_s / jam.share}; });
  jammed.erase(std::ranges::unique(jammed, {}, &Jammed::index).begin(), jammed.end());
  return jammed;
}

}  // namespace kestrel::traffic
