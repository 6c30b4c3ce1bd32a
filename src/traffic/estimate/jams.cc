#include "traffic/estimate/jams.h"

#include <algorithm>

#include "map/geometry.h"
#include "traffic/arithmetic.h"
#include "traffic/estimate/delay_model.h"
#include "traffic/threads.h"

namespace kestrel::traffic {
namespace {

// Anything faster is ordinary traffic.
constexpr float kQueuePace = 3;
// A queue is given a closer look if it is this slow where one of its cars is.
constexpr float kSuspectPace = 2.5F;
// A jam eases off over this share of the time that it has lasted, counting at most so much of that.
constexpr float kEaseShare = 0.18F;
constexpr float kJamEstablishedS = 120;
// Less is heard of a tunnel, so its jam takes this share.
constexpr float kTunnelEaseShare = 0.2F;
// A car that has just got through is a sign so many times as strong if the estimate has dropped the jam too.
constexpr float kEndedPassers = 3;
// It does so this much faster, for this long, if it has already stood for minutes on the word of silent cars.
constexpr float kLapsedHaste = 2;
constexpr float kJustLapsedS = 60;
// Ordinary traffic is seldom slower than this.
constexpr float kDeepPace = 6;
constexpr float kEvidencePerPassage = 16;
// A fix has had all its effect on a queue this long after it was received.
constexpr int32_t kSettledS = 30;

// The segments, in order, whose cars have just been silent for too long.
std::vector<uint32_t> just_lapsed(std::span<const Spell* const> spells) {
  std::vector<uint32_t> indexes;
  for (const Spell* spell : spells) {
    if (spell->silent_s > Spell::kStandsS + kJustLapsedS) continue;
    for (const Spell::Mark& mark : spell->marks) indexes.push_back(mark.index);
  }
  std::ranges::sort(indexes);
  return indexes;
}

int32_t newest_fix_of(std::span<const Trace> traces) {
  int32_t newest = Gate::kNever;
  for (const Trace& trace : traces) newest = std::max(newest, trace.spell->heard);
  return newest;
}

}  // namespace

Jams::Jams(const map::Map& map, RegionId region)
    : map_(map),
      corridors_(map, region),
      spells_(map, corridors_),
      survey_(map, corridors_, spells_),
      tunnels_(map, corridors_, spells_) {}

void Jams::restore(const Estimate& estimate) {
  for (uint32_t index = 0; index < estimate.evidence.size(); ++index) {
    const uint8_t evidence = estimate.evidence[index];
    if (evidence == 0) continue;
    if (evidence != kJamEvidence) {
      spells_.presume_passers(index, static_cast<float>(evidence) / kEvidencePerPassage);
    } else if (!estimate.speeds[index].is_closed()) {
      spells_.presume_queue(index);
      const auto saved = std::ranges::lower_bound(estimate.jams, index, {}, &SavedJam::index);
      if (saved != estimate.jams.end() && saved->index == index) {
        last_.push_back({index, saved->delay_s, saved->worst_pace, false, saved->lasted_s});
        continue;
      }
      const float pace = free_m_s(index) / metres_per_second(estimate.speeds[index]);
      const float wait_s = estimate.waits.empty() ? 0 : static_cast<float>(estimate.waits[index].seconds);
      const float delay_s = (pace - 1) * corridors_[index].length_m / free_m_s(index) + wait_s;
      last_.push_back({index, delay_s, pace, false, kJamEstablishedS / 2});
    }
  }
  last_s_ = spells_.now();
  for (const SavedGate& saved : estimate.gates) spells_.restore(saved);
  for (const Spell& spell : estimate.spells) spells_.restore(spell);
  for (const EndedSpell& ended : estimate.ended) spells_.restore(ended);
  for (const AwaitedCar& car : estimate.awaited) tunnels_.restore(car);
}

std::vector<Jams::Jammed> Jams::restored_queues() {
  const Spells::Reviewed reviewed = spells_.reviewed();
  survey_.take(reviewed.on_road);
  Survey::View view{survey_};
  std::vector<Jammed> jammed;
  for (size_t queue = 0; queue < survey_.queue_count(); ++queue) judge(queue, view, jammed);
  std::erase_if(jammed, [](const Jammed& jam) { return jam.worst_pace < kQueuePace; });
  return jammed;
}

map::Position Jams::inherited_start(const Gap& gap) {
  if (!segments_.contains(gap.to.segment)) return {};
  const map::Position start = spells_.inherited_start(gap);
  if (start.segment.valid()) return start;
  const map::Position mouth = tunnels_.mouth_before(gap.to);
  // One fix with no speed does not tell which way a car is facing.
  return mouth.segment.valid() || gap.to_m_s >= 0 ? mouth : tunnels_.mouth_before(map::turned_round(map_, gap.to));
}

const Jams::Jammed* Jams::last_at(uint32_t index) const {
  const auto last = std::ranges::lower_bound(last_, index, {}, &Jammed::index);
  return last != last_.end() && last->index == index ? &*last : nullptr;
}

std::vector<Jams::Jammed> Jams::find(const Places& places, std::span<const Vanished> silent, Threads& threads,
                                     Given given) {
  const Spells::WasJammed was_jammed = [this](uint32_t index) { return last_at(index) != nullptr; };
  const Spells::Reviewed reviewed = spells_.review(places, was_jammed);
  std::vector<Jammed> jammed;
  if (!given) {
    survey_.take(reviewed.on_road);
    jammed = judge_queues(places, threads);
  }
  // This changes the tunnels' state, so it is done in any case.
  add_blocked_tunnels(places, silent, jammed);
  found_.clear();
  for (const Jammed& jam : jammed) {
    if (jam.worst_pace >= kQueuePace)
      found_.push_back({jam.index, jam.delay_s, jam.worst_pace, jam.is_deep, jam.heard});
  }
  jammed.clear();
  for (const FoundJam& jam : given.value_or(found_))
    jammed.push_back({jam.index, jam.delay_s, jam.worst_pace, jam.is_deep != 0, 0, jam.heard});
  ease_off(jammed, tunnels_.unheard_queues(places, silent, reviewed.across_gaps, was_jammed),
           just_lapsed(reviewed.lapsed));
  last_ = jammed;
  std::ranges::sort(last_, {}, &Jammed::index);
  last_s_ = spells_.now();
  std::erase_if(jammed, [this](const Jammed& jam) { return !segments_.is_own(jam.index); });
  return jammed;
}

void Jams::summarize(std::span<const Vanished> silent, Estimate& out) const {
  out.spells = spells_.all();
  out.ended = spells_.ended();
  out.jams.clear();
  for (const Jammed& jam : last_) {
    if (segments_.is_own(jam.index)) out.jams.push_back({jam.index, jam.delay_s, jam.worst_pace, jam.lasted_s});
  }
  out.awaited = tunnels_.awaited(silent);
  // A gate that is listed again later is restored from there.
  out.gates = tunnels_.used_gates();
  const auto save_gate = [&](uint32_t index) {
    if (out.gates.empty() || out.gates.back().index != index) out.gates.push_back({index, spells_.gate(index)});
  };
  std::vector<uint32_t> watched;
  for (const Survey::Cell& cell : survey_.all_cells()) watched.push_back(cell.index);
  for (const AwaitedCar& car : out.awaited) watched.push_back(car.index);
  // A line of cars that is too young to be surveyed may already have been passed.
  for (const Spell& spell : out.spells) {
    if (spell.drove_in && !spell.marks.empty()) watched.push_back(spell.marks.back().index);
  }
  std::ranges::sort(watched);
  std::ranges::for_each(watched, save_gate);

  const auto is_on_rim = [this](const auto& one) { return !segments_.is_own(one.index); };
  std::erase_if(out.gates, is_on_rim);
  spells_.redact(out.gates);
  std::erase_if(out.awaited, is_on_rim);
  for (Spell& spell : out.spells) segments_.drop_marks_on_rim(spell);
}

std::vector<Jams::Jammed> Jams::judge_queues(const Places& places, Threads& threads) const {
  constexpr size_t kNsPerQueue = 10'000;
  std::vector<std::vector<Jammed>> parts(survey_.queue_count());
  threads.share(parts.size(), parts.size() * kNsPerQueue, [&](size_t first, size_t end) {
    Survey::View view{survey_};
    for (size_t queue = first; queue < end; ++queue) {
      if (queue + 1 < end) survey_.load_ahead(queue + 1);
      judge(queue, view, parts[queue]);
    }
  });
  std::vector<Jammed> jammed;
  for (size_t queue = 0; queue < parts.size(); ++queue) {
    std::vector<Jammed>& part = parts[queue];
    if (!part.empty() && lacks_feed(survey_.queue(queue).traces, places)) limit_to_last(part);
    jammed.insert(jammed.end(), part.begin(), part.end());
  }
  return jammed;
}

bool Jams::lacks_feed(std::span<const Trace> queue, const Places& places) const {
  return std::ranges::all_of(queue, [&](const Trace& trace) {
    return trace.spell->received < last_s_ - kSettledS && !places.is_fed(square_of(trace.mark->index));
  });
}

// With no feed, nobody is heard to get through a queue. That does not make it worse.
void Jams::limit_to_last(std::vector<Jammed>& jammed) const {
  std::erase_if(jammed, [this](const Jammed& jam) { return last_at(jam.index) == nullptr; });
  for (Jammed& jam : jammed) jam.delay_s = std::min(jam.delay_s, last_at(jam.index)->delay_s);
}

void Jams::judge(size_t queue, Survey::View& view, std::vector<Jammed>& jammed) const {
  const std::span<const Survey::Cell> cells = survey_.cells(queue);
  const std::span<const Trace> traces = survey_.queue(queue).traces;
  bool was_jam = false;
  bool has_lasted = false;
  for (const Survey::Cell& cell : cells) {
    const Jammed* const last = last_at(cell.index);
    was_jam |= last != nullptr;
    has_lasted |= last != nullptr && last->lasted_s >= kJamEstablishedS / 2;
  }
  const Bounds bounds{corridors_, spells_, traces, survey_.queue(queue).weight_beside, has_lasted};
  if (bounds.has_free_lane()) return;
  // Waiting starts no jam, but nor does it end one.
  if (bounds.only_waits() && !was_jam) return;
  view.open(queue);
  // Most queues are no jam, which shows where their cars are.
  const auto is_slow = [&](const Survey::Cell& cell) {
    return cell.has_car && pace_of(cell, view.describe(cell)) >= kSuspectPace;
  };
  if (!bounds.is_proven() && std::ranges::none_of(cells, is_slow)) return;
  const size_t before = jammed.size();
  add_delays(cells, view, bounds, jammed);
  const int32_t heard = newest_fix_of(traces);
  for (Jammed& jam : std::span{jammed}.subspan(before)) jam.heard = heard;
}

void Jams::add_blocked_tunnels(const Places& places, std::span<const Vanished> silent, std::vector<Jammed>& jammed) {
  for (const auto [index, delay_s, heard] : tunnels_.review(places, silent)) {
    auto jam = std::ranges::find(jammed, index, &Jammed::index);
    if (jam == jammed.end()) jam = jammed.insert(jam, {index});
    jam->delay_s = std::max(jam->delay_s, delay_s);
    jam->heard = std::max(jam->heard, heard);
    const float pace = 1 + delay_s * free_m_s(index) / std::max(corridors_[index].length_m, 0.1F);
    jam->worst_pace = std::max(jam->worst_pace, pace);
    jam->is_deep = true;
  }
}

// One estimate's doubt must not make a lasting jam flicker. So its delay fades, unless somebody has just got through.
// In a tunnel, it takes a car that comes out to raise that doubt.
void Jams::ease_off(std::vector<Jammed>& jammed, std::span<const uint32_t> unheard,
                    std::span<const uint32_t> lapsed) const {
  std::ranges::sort(jammed, {}, &Jammed::index);
  const auto found = std::ssize(jammed);
  const auto elapsed_s = static_cast<float>(spells_.now() - last_s_);
  for (Jammed last : last_) {
    const auto now = std::ranges::lower_bound(jammed.begin(), jammed.begin() + found, last.index, {}, &Jammed::index);
    const bool goes_on = now != jammed.begin() + found && now->index == last.index;
    const bool stands =
        std::ranges::binary_search(unheard, last.index) || (goes_on && spells_.awaits_joiners(last.index));
    const bool has_lapsed = !goes_on && std::ranges::binary_search(lapsed, last.index);
    const float fading_s = stands ? 0 : elapsed_s * (has_lapsed ? kLapsedHaste : 1);
    const float passers = spells_.gate(last.index).just_now * (goes_on || stands ? 1 : kEndedPassers);
    const float share = map_.segment(segments_[last.index]).has(map::Segment::kTunnel) ? kTunnelEaseShare : kEaseShare;
    const float kept = faded(fading_s / (share * last.lasted_s + 1) + passers);
    last.delay_s *= kept;
    last.worst_pace *= kept;
    if (goes_on) {
      now->delay_s = std::max(now->delay_s, last.delay_s);
      now->worst_pace = std::max(now->worst_pace, last.worst_pace);
      now->lasted_s = std::min(last.lasted_s + elapsed_s, kJamEstablishedS);
    } else if (last.worst_pace >= kQueuePace) {
      last.lasted_s = std::max(last.lasted_s - fading_s, 0.F);
      jammed.push_back(last);
    }
  }
}

Square Jams::square_of(uint32_t index) const { return Square::at(map_.junction(map_.segment(segments_[index]).tail)); }

float Jams::free_m_s(uint32_t index) const { return metres_per_second(map_.segment(segments_[index]).free_flow); }

float Jams::pace_of(const Survey::Cell& cell, const Survey::Description& description) const {
  return 1 + lost_seconds_per_metre(description) * free_m_s(cell.index);
}

void Jams::add_delays(std::span<const Survey::Cell> cells, const Survey::View& view, const Bounds& bounds,
                      std::vector<Jammed>& jammed) const {
  std::vector<CellDelay> delays;
  delays.reserve(cells.size());
  for (const Survey::Cell& cell : cells) {
    const Survey::Description description = view.describe(cell);
    delays.push_back({cell.from_m, cell.length_m, free_m_s(cell.index), description.measured_s_per_m,
                      lost_seconds_per_metre(description) * cell.length_m});
  }
  bounds.apply(delays);
  for (size_t cell = 0; cell < cells.size(); ++cell) {
    if (jammed.empty() || jammed.back().index != cells[cell].index) jammed.push_back({cells[cell].index});
    const CellDelay& delay = delays[cell];
    const float pace = 1 + delay.lost_s * delay.free_m_s / std::max(delay.length_m, 0.1F);
    jammed.back().is_deep |= pace >= kQueuePace && delay.measured_s_per_m * delay.free_m_s >= kDeepPace;
    jammed.back().delay_s += delay.lost_s;
    jammed.back().worst_pace = std::max(jammed.back().worst_pace, pace);
  }
}

}  // namespace kestrel::traffic
