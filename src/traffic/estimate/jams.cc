#include "traffic/estimate/jams.h"

#include <algorithm>
#include <tuple>

#include "traffic/arithmetic.h"

namespace kestrel::traffic {
namespace {

// A driver weighs 1 at most.
constexpr float kWeightNeeded = 1.55F;
constexpr float kAsideWeight = 0.5F;
// Probe cars this far apart along a corridor are in one queue, unless somebody has got through between them.
constexpr float kTogetherM = 300;
// A queue that all its probe cars have left is taken to last this long.
constexpr float kOutlastsS = 100;
constexpr float kDissolvesS = 30;
constexpr float kShortM = 100;
constexpr float kRecentS = 30;
constexpr float kAheadM = 60;
constexpr float kAheadCreepM = 250;
constexpr float kBehindCreepM = 100;
constexpr float kBehindM = 20;
constexpr float kGapShare = 0.5F;
constexpr float kLeastSpeed = 0.14F;
constexpr float kPriorM = 5;
constexpr float kOrderM = 25;
constexpr int32_t kOrderS = 10;
constexpr size_t kMostCompared = 64;

bool only_stands(const Spell& spell) { return spell.moved_up < 0.5F && spell.creeping < 0.05F; }

}  // namespace

struct Jams::Queue {
  const Trace* tail = nullptr;
  const Trace* head = nullptr;
  float weight = 0;
  float speed_m_s = 0;
  // How far it is presumed to reach beyond its probe cars.
  float ahead_m = 0;
  float behind_m = 0;
  int32_t since = INT32_MAX;
  bool is_over = true;
};

Jams::Jams(const map::Map& map, RegionId region) : corridors_(map, region), spells_(map, region) {}

void Jams::restore(std::span<const Spell> spells) {
  for (const Spell& spell : spells) spells_.restore(spell);
}

std::vector<Jams::Trace> Jams::traces_of(std::span<const Spell> spells) const {
  std::vector<Trace> traces;
  for (const Spell& spell : spells) {
    const float weight = weight_of(spell);
    if (weight == 0) continue;
    for (const Spell::Mark& mark : spell.marks) {
      const Corridors::Link& link = corridors_[mark.index];
      const auto metres = [&](float offset) { return link.start_m + link.length_m * offset / map::Position::kEnd; };
      traces.push_back({link.corridor, metres(mark.from), metres(mark.to), weight, &mark, &spell});
    }
  }
  std::ranges::sort(traces, {}, [](const Trace& t) { return std::tuple{t.corridor, t.from_m, t.spell}; });
  return traces;
}

bool Jams::is_joined(const Trace& behind, const Trace& ahead) const {
  const float gap_m = ahead.from_m - behind.to_m;
  if (behind.corridor != ahead.corridor || gap_m > kTogetherM) return false;
  return gap_m <= 0 ||
         reach(behind, Corridors::kAhead, gap_m, std::max(behind.spell->since, ahead.spell->since)) == gap_m;
}

// How far one gets from a trace, up to a segment that somebody has got through after `since`.
float Jams::reach(const Trace& from, Corridors::Way way, float most_m, int32_t since) const {
  const Corridors::Link* link = &corridors_[from.mark->index];
  float reached_m = way == Corridors::kAhead ? link->end_m() - from.to_m : from.from_m - link->start_m;
  while (reached_m + 1 < most_m) {
    const uint32_t next = link->next[way];
    if (next == Corridors::kEnd || spells_.passed(next) > spells_.now() + since) return reached_m;
    link = &corridors_[next];
    reached_m += link->length_m;
  }
  return most_m;
}

// Cars park anywhere, but join a queue at its tail. So of those that only stand, the most that did so count.
float Jams::weight_in_order(std::span<Trace> standing) {
  std::ranges::sort(standing, {}, [](const Trace& t) { return std::pair{t.spell->since, t.spell->driver}; });
  standing = standing.last(std::min(standing.size(), kMostCompared));
  float most = 0;
  for (Trace& joiner : standing) {
    float before = 0;
    for (const Trace& earlier : std::span{standing.data(), &joiner}) {
      if (joiner.to_m < earlier.to_m + kOrderM || joiner.spell->since < earlier.spell->since + kOrderS)
        before = std::max(before, earlier.weight);
    }
    most = std::max(most, joiner.weight += before);
  }
  return most;
}

Jams::Queue Jams::pool(std::span<const Trace> traces) {
  Queue queue;
  float open_m = 0;
  for (const Trace& trace : traces) {
    if (trace.spell->is_aside) continue;
    if (queue.tail == nullptr) queue.tail = queue.head = &trace;
    open_m += std::max(0.F, trace.from_m - queue.head->to_m);
    if (trace.to_m > queue.head->to_m) queue.head = &trace;
  }
  if (queue.tail == nullptr) return queue;

  // Each driver counts once, by its latest spell.
  members_.assign(traces.begin(), traces.end());
  std::ranges::sort(members_, {}, [](const Trace& t) { return std::tuple{t.spell->driver, -t.mark->until, -t.to_m}; });
  members_.erase(std::ranges::unique(members_, {}, [](const Trace& t) { return t.spell->driver; }).begin(),
                 members_.end());

  standing_.clear();
  float spent_s = 0;
  float gained_m = 0;
  float creeping = 0;
  float cars = 0;
  float held = 0;
  bool is_head_known = false;
  const Trace* latest = nullptr;
  for (const Trace& member : members_) {
    const Spell& spell = *member.spell;
    if (spell.is_aside) {
      queue.weight -= kAsideWeight * member.weight;
      continue;
    }
    const bool has_left = spell.got_away || member.mark->until < spell.heard;
    const auto age_s = static_cast<float>(-member.mark->until);
    const float share = member.weight * faded(age_s / kRecentS);
    if (only_stands(spell)) {
      standing_.push_back(member);
    } else {
      queue.weight += member.weight;
    }
    queue.since = std::min(queue.since, spell.since);
    queue.is_over &= has_left;
    if (latest == nullptr || member.mark->until > latest->mark->until) latest = &member;
    is_head_known |= spell.got_away && member.mark == &spell.marks.back() && member.to_m > queue.head->to_m - 50;
    spent_s += share * spell.spent_s;
    gained_m += share * (spell.gained_m + kPriorM * (1 - spell.moved_up));
    creeping += member.weight * spell.creeping;
    held += member.weight;
    ++cars;
  }
  if (latest == nullptr) return queue;
  queue.weight += weight_in_order(standing_);
  // Cars get away at its head while a queue lasts, and short of that when it dissolves.
  const bool is_short = latest->spell->got_away && latest->mark == &latest->spell->marks.back() &&
                        latest->to_m < queue.head->to_m - kShortM;
  queue.is_over &= static_cast<float>(-latest->mark->until) > (is_short ? kDissolvesS : kOutlastsS);
  queue.speed_m_s = std::max(gained_m / std::max(spent_s, 1e-3F), kLeastSpeed);
  const float gap_m = kGapShare * open_m / std::max(cars - 1, 1.F);
  queue.ahead_m = is_head_known ? 0 : gap_m + kAheadM + kAheadCreepM * square(creeping / held);
  queue.behind_m = gap_m + kBehindM + kBehindCreepM * square(creeping / held);
  return queue;
}

void Jams::cover(const Queue& queue, std::vector<Jammed>& jammed) const {
  const float from_m = queue.tail->from_m - reach(*queue.tail, Corridors::kBehind, queue.behind_m, queue.since);
  const float to_m = queue.head->to_m + reach(*queue.head, Corridors::kAhead, queue.ahead_m, queue.since);
  uint32_t index = queue.tail->mark->index;
  while (corridors_[index].start_m > from_m + 1 && corridors_[index].next[Corridors::kBehind] != Corridors::kEnd)
    index = corridors_[index].next[Corridors::kBehind];
  for (; index != Corridors::kEnd && corridors_[index].start_m < to_m - 1;
       index = corridors_[index].next[Corridors::kAhead]) {
    const Corridors::Link& link = corridors_[index];
    const float within_m = std::min(to_m, link.end_m()) - std::max(from_m, link.start_m);
    if (within_m > 0) jammed.push_back({index, within_m / link.length_m, queue.speed_m_s});
  }
}

std::vector<Jams::Jammed> Jams::find(std::vector<Spell>& saved) {
  saved = spells_.review();
  const std::vector<Trace> traces = traces_of(saved);
  std::vector<Jammed> jammed;
  for (size_t first = 0, end = 0; first < traces.size(); first = end) {
    const Trace* foremost = &traces[first];
    for (end = first + 1; end < traces.size() && is_joined(*foremost, traces[end]); ++end) {
      if (traces[end].to_m > foremost->to_m) foremost = &traces[end];
    }
    if (end - first == 1) continue;
    const Queue queue = pool(std::span{traces}.subspan(first, end - first));
    if (queue.weight >= kWeightNeeded && !queue.is_over) cover(queue, jammed);
  }
  // Where two queues reach one segment, the one that costs more time counts.
  std::ranges::sort(jammed, {}, [](const Jammed& jam) { return std::pair{jam.index, jam.speed_m_s / jam.share}; });
  jammed.erase(std::ranges::unique(jammed, {}, &Jammed::index).begin(), jammed.end());
  return jammed;
}

}  // namespace kestrel::traffic
