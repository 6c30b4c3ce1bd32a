#include "traffic/estimate/queue.h"

#include <algorithm>
#include <tuple>
#include <vector>

#include "traffic/arithmetic.h"

namespace kestrel::traffic {
namespace {

// Cars at a rank are this close together, and no faster. Among many of them a few always seem to be traffic.
constexpr float kRankGapM = 30;
constexpr float kRankSpeed = 0.7F;
constexpr float kDoubtPerAside = 0.1F;
// A car has overtaken another if it came this much later and is this far ahead.
constexpr int32_t kLaterS = 10;
constexpr float kFurtherM = 25;
constexpr size_t kMostCompared = 64;

// Evidence counts for less in a speed the older and the further away it is.
constexpr float kRecentS = 30;
constexpr float kNearM = 150;
// A car that has yet to move up is credited with the first distance, and a queue with the second since it began.
constexpr float kCreditM = 5;
constexpr float kUnseenM = 30;
// Nobody knows how long a standstill will last. It is given a speed, within these two, at which it takes this long.
constexpr float kLeastSpeed = 0.14F;
constexpr float kStandstillSpeed = 0.28F;
constexpr float kStandstillS = 700;

// A queue reaches beyond its outermost probe cars by a share of the mean gap between them, and by these distances.
constexpr float kGapShare = 0.35F;
constexpr float kAheadM = 25;
constexpr float kBehindM = 20;
// Cars that creep must have road to gain. Until they have covered this much, the rest is presumed, most of it ahead.
constexpr float kCreepM = 500;
constexpr float kCreepAheadShare = 0.64F;
// A trace that weighs less does not carry the head across a gap.
constexpr float kHeadWeight = 0.5F;

// Cars get away within this distance of a queue's head while it lasts, and further back when it dissolves. One that has
// done so within this time shows where the head is.
constexpr float kHeadM = 100;
constexpr int32_t kHeadKnownS = 90;
// How long a queue is taken to last in either case, once all its probe cars that weigh this much have left.
constexpr float kOutlastsS = 100;
constexpr float kDissolvesS = 30;
constexpr float kTellingWeight = 0.15F;

bool has_overtaken(const Trace& one, const Trace& other) {
  return one.spell->since > other.spell->since + kLaterS && one.to_m > other.to_m + kFurtherM;
}

bool only_stands(const Spell& spell) { return spell.moved_up < 0.5F && spell.creeping < 0.05F; }

bool stands_aside(const Spell& spell) { return spell.is_aside() || !spell.drove_in; }

// An ordinary stop ahead of a queue is no part of it, and nor is a place that its cars left long ago.
bool is_beyond(const Trace& trace, const Trace& head) {
  if (trace.is_stray && !head.is_stray && trace.mark->index != head.mark->index) return true;
  const auto is_telling = [](const Trace& t) {
    return t.weight >= kHeadWeight && static_cast<float>(-t.mark->until) < kOutlastsS;
  };
  return !is_telling(trace) && is_telling(head) && trace.from_m > head.to_m + kRankGapM;
}

}  // namespace

bool Trace::shows_head() const { return got_away_here() && -mark->until < kHeadKnownS; }

Queue::Queue(std::span<const Trace> traces) : members(traces.begin(), traces.end()) {
  std::ranges::sort(members, {}, [](const Trace& t) { return std::tuple{t.spell->driver, -t.mark->until, -t.to_m}; });
  members.erase(std::ranges::unique(members, {}, [](const Trace& t) { return t.spell->driver; }).begin(),
                members.end());
  leave_out_ranks();
  if (members.empty()) return;
  measure_extent(traces);
  is_over = has_ended();
  weigh_order();
  for (const Trace& member : members) weight += member.weight;
  weight -= doubt;
}

// A car that has drawn up right behind one that stands aside has joined it, unless it went past another such car first.
// Nor has one that outruns a rank, on a segment that nobody has got through while that car was being passed.
void Queue::leave_out_ranks() {
  std::vector<Trace> aside;
  for (const Trace& member : members) {
    if (stands_aside(*member.spell)) aside.push_back(member);
  }
  if (aside.empty()) return;
  std::ranges::sort(members, {}, [](const Trace& t) { return std::pair{-t.to_m, t.spell->driver}; });
  decltype(members) kept;
  float rank_tail_m = 1e9;
  int32_t rank_since = INT32_MIN;
  for (const Trace& member : members) {
    const auto is_overtaken = [&](const Trace& other) { return other.is_present() && has_overtaken(member, other); };
    const bool is_traffic = member.passed < rank_since && member.spell->gained_m > kRankSpeed * member.spell->spent_s;
    const bool has_joined =
        member.to_m > rank_tail_m - kRankGapM && !is_traffic && std::ranges::none_of(aside, is_overtaken);
    if (stands_aside(*member.spell)) rank_since = member.spell->is_aside() ? member.spell->since : INT32_MIN;
    if (!has_joined && !stands_aside(*member.spell)) {
      kept.push_back(member);
    } else {
      rank_tail_m = member.to_m;
      doubt += kDoubtPerAside * member.weight;
    }
  }
  members = std::move(kept);
}

// Cars park anywhere, but join a queue at its tail. So those that only stand weigh as the most of them that did so.
void Queue::weigh_order() {
  const auto others = std::ranges::partition(members, [](const Trace& t) { return only_stands(*t.spell); });
  const std::span<Trace> standing{members.data(), members.size() - others.size()};
  if (standing.size() < 2 || standing.size() > kMostCompared) return;
  std::ranges::sort(standing, {}, [](const Trace& t) { return std::pair{t.spell->since, t.spell->driver}; });
  std::vector<float> in_order(standing.size());
  float all = 0;
  for (size_t joiner = 0; joiner < standing.size(); ++joiner) {
    for (size_t earlier = 0; earlier < joiner; ++earlier) {
      if (!has_overtaken(standing[joiner], standing[earlier]))
        in_order[joiner] = std::max(in_order[joiner], in_order[earlier]);
    }
    in_order[joiner] += standing[joiner].weight;
    all += standing[joiner].weight;
  }
  const float share = std::ranges::max(in_order) / all;
  for (Trace& member : standing) member.weight *= share;
}

void Queue::measure_extent(std::span<const Trace> traces) {
  std::ranges::sort(members, {}, [](const Trace& t) { return t.spell->driver; });
  float gaps_m = 0;
  for (const Trace& trace : traces) {
    if (!std::ranges::binary_search(members, trace.spell->driver, {}, [](const Trace& t) { return t.spell->driver; }))
      continue;
    if (tail.mark == nullptr) tail = head = trace;
    if (is_beyond(trace, head)) continue;
    gaps_m += std::max(0.F, trace.from_m - head.to_m);
    if (trace.to_m > head.to_m) head = trace;
  }
  float all = 0;
  float creeping = 0;
  bool is_head_known = false;
  for (const Trace& member : members) {
    all += member.weight;
    creeping += member.weight * member.spell->creeping;
    is_head_known |= member.shows_head() && member.to_m > head.to_m - kHeadM / 2;
    since = std::min(since, member.spell->since);
  }
  const float gap_m = kGapShare * gaps_m / static_cast<float>(std::max<size_t>(members.size() - 1, 1));
  const float creep = square(creeping / all) * ramp(all, 0.85F, 1.7F);
  const float unseen_m = creep * std::max(0.F, kCreepM - (head.to_m - tail.from_m));
  ahead_m = is_head_known ? 0 : gap_m + kAheadM + kCreepAheadShare * unseen_m;
  behind_m = gap_m + kBehindM + (1 - kCreepAheadShare) * unseen_m;
}

float Queue::speed_m_s(float at_m) const {
  float spent_s = 0;
  float gained_m = 0;
  for (const Trace& member : members) {
    const float share = member.weight * faded(static_cast<float>(-member.mark->until) / kRecentS) *
                        faded(std::abs(member.to_m - at_m) / kNearM);
    spent_s += share * member.spell->spent_s;
    gained_m += share * (member.spell->gained_m + kCreditM * (1 - member.spell->moved_up));
  }
  const float length_m = head.to_m - tail.from_m + ahead_m + behind_m;
  const float least_m_s = std::max(kUnseenM / static_cast<float>(1 - since),
                                   std::clamp(length_m / kStandstillS, kLeastSpeed, kStandstillSpeed));
  return std::max(gained_m / std::max(spent_s, 1e-6F), least_m_s);
}

bool Queue::has_ended() const {
  const auto last_heard = [](const Trace& t) {
    return t.weight < kTellingWeight ? INT32_MIN : t.is_present() ? 1 : t.mark->until;
  };
  const Trace& last = *std::ranges::max_element(members, {}, last_heard);
  if (last.is_present()) return false;
  const bool has_dissolved = last.got_away_here() && last.to_m < head.to_m - kHeadM;
  return static_cast<float>(-last.mark->until) > (has_dissolved ? kDissolvesS : kOutlastsS);
}

}  // namespace kestrel::traffic
