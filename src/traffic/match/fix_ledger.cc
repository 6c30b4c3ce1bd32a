#include "traffic/match/fix_ledger.h"

#include <algorithm>
#include <functional>
#include <ranges>

namespace kestrel::traffic {
namespace {

// A phone that sends every 30 s has a gap after each fix, so only those that matter most are kept.
constexpr size_t kMostGaps = 16;

// A long gap hides more driving than a short one, and an old one is less likely to be filled.
float worth_of(const FixLedger::Gap& gap, int64_t now_unix_ms) {
  const int64_t age_ms = std::max<int64_t>(now_unix_ms - gap.until_unix_ms, 0);
  if (age_ms > FixLedger::kRememberedMs) return 0;
  return static_cast<float>(gap.length_ms()) / static_cast<float>(age_ms + FixTimes::kGapMs);
}

}  // namespace

LastSent::Step LastSent::follow(const Fix& fix) {
  constexpr float kDrivingSpeed = 5;
  const LastSent before = *this;
  unix_ms = fix.unix_ms;
  place = fix.place;
  if (before.place == Coordinate{}) return Step::kUnknown;
  was_driving = false;
  if (place == before.place) return before.was_driving ? Step::kStopsDead : Step::kStays;
  if (fix.sender == 0) return Step::kMoves;
  const float elapsed_s = static_cast<float>(unix_ms - before.unix_ms) * 1e-3F;
  was_driving =
      fix.speed_m_s >= 0 ? fix.speed_m_s > kDrivingSpeed : distance_m(place, before.place) > kDrivingSpeed * elapsed_s;
  return Step::kMoves;
}

FixLedger::FixLedger(const KnownDriver& known) : FixLedger(known.times.seen_unix_ms) {
  for (const GapSummary& gap : known.gaps) {
    const auto [from_unix_ms, until_unix_ms] = gap.times(last_.unix_ms);
    if (gap.lasted_ds != 0) gaps_.push_back({from_unix_ms, until_unix_ms});
  }
}

FixLedger::Verdict FixLedger::add(const Fix& fix, bool is_frozen) {
  if (fix.unix_ms <= last_.unix_ms) return add_late(fix, is_frozen);
  const bool has_same_place = fix.place == last_.place;
  const int64_t elapsed_ms = fix.unix_ms - last_.unix_ms;
  const bool leaves_gap = elapsed_ms > std::min(kLongestLegMs, every_ms_ + kLeastGapMs);
  const Gap gap = leaves_gap ? Gap{last_.unix_ms, fix.unix_ms} : Gap{};
  every_ms_ = static_cast<int16_t>(std::min(elapsed_ms, kLongestLegMs));
  leapt_at_s_ = 0;
  const bool has_same_number = fix.sequence != 0 && numbers_.is_restamped(fix);
  if (leaves_gap || !(has_same_place || has_same_number)) {
    if (last_.unix_ms - moved_unix_ms_ > FixTimes::kGapMs) close_echoes(fix.driver);
    if (leaves_gap) open(gap);
    moved_unix_ms_ = fix.unix_ms;
  }
  last_.follow(fix);
  return {has_same_number || (has_same_place && is_frozen) ? Kind::kRestamped : Kind::kLatest, gap};
}

FixLedger::Verdict FixLedger::add_late(const Fix& fix, bool is_frozen) {
  if (!lacks(fix)) return {Kind::kRepeat};
  if (fix.unix_ms > moved_unix_ms_) {
    // Only repeats have overtaken it, so it is the phone's newest, which its gateway will repeat next.
    if (fix.sequence != 0) numbers_.note_late(fix);
    return {Kind::kLate, {std::exchange(moved_unix_ms_, fix.unix_ms), last_.unix_ms}};
  }
  Gap& gap = gaps_[gap_for(fix) - gaps_.begin()];
  const Gap before = gap;
  if (fix.unix_ms - gap.from_unix_ms <= kLongestLegMs) {
    gap.from_unix_ms = fix.unix_ms;
  } else {
    gap.until_unix_ms = fix.unix_ms;
    if (before.until_unix_ms - fix.unix_ms > kLeastGapMs) open({fix.unix_ms, before.until_unix_ms, before.echo});
  }
  const bool is_restamped = fix.place == last_.place && (is_frozen || numbers_.is_last_number(fix));
  return {is_restamped ? Kind::kRestamped : Kind::kLate, before};
}

bool FixLedger::believes_leap(Stamp received) {
  constexpr uint16_t kDoubtedS = 7;
  const uint16_t now_s = std::max<uint16_t>(static_cast<uint16_t>(to_ms(received) / 1000), 1);
  if (leapt_at_s_ == 0) leapt_at_s_ = now_s;
  return static_cast<uint16_t>(now_s - leapt_at_s_) >= kDoubtedS;
}

bool FixLedger::lacks(const Fix& fix) const {
  if (fix.unix_ms <= moved_unix_ms_) return gap_for(fix) != gaps_.end();
  return fix.unix_ms < last_.unix_ms && (fix.place != last_.place || (fix.sequence != 0 && numbers_.comes_next(fix)));
}

FixLedger::Gaps::const_iterator FixLedger::gap_for(const Fix& fix) const {
  return std::ranges::find_if(gaps_, [&](const Gap& gap) {
    return gap.has(fix.unix_ms) && (gap.echo == 0 || gap.echo != hash_place(fix.driver, fix.place));
  });
}

void FixLedger::close_echoes(DriverHash driver) {
  open({moved_unix_ms_, last_.unix_ms, hash_place(driver, last_.place)});
}

void FixLedger::open(Gap gap) {
  gaps_.push_back(gap);
  if (gaps_.size() <= kMostGaps) return;
  const int64_t now_unix_ms = std::max<int64_t>(last_.unix_ms, gap.until_unix_ms);
  gaps_.erase(std::ranges::min_element(gaps_, {}, [=](const Gap& one) { return worth_of(one, now_unix_ms); }));
}

void FixLedger::go_on_from(const FixLedger& earlier) {
  if (earlier.last_.unix_ms > last_.unix_ms) last_ = {earlier.last_.unix_ms};
  moved_unix_ms_ = last_.unix_ms;
  gaps_ = earlier.gaps_;
}

GapSummaries FixLedger::summary(int64_t seen_unix_ms) const {
  GapSummaries summaries{};
  const auto summary_of = [=](Gap gap) { return GapSummary::of(gap.from_unix_ms, gap.until_unix_ms, seen_unix_ms); };
  const auto worth = [=](Gap gap) { return worth_of(gap, seen_unix_ms); };
  auto plain = gaps_ | std::views::filter(std::not_fn(&Gap::has_echo));
  if (gaps_.size() <= summaries.size()) {
    std::ranges::transform(plain, summaries.begin(), summary_of);
    return summaries;
  }
  std::array<Gap, summaries.size()> most;
  const auto end = std::ranges::partial_sort_copy(plain, most, std::greater{}, worth, worth).out;
  std::transform(most.begin(), end, summaries.begin(), summary_of);
  return summaries;
}

void FixLedger::forget_places(Coordinate kept) {
  numbers_.forget_place();
  gaps_.erase(std::ranges::remove_if(gaps_, &Gap::has_echo).begin(), gaps_.end());
  if (last_.place == kept) return;
  last_.place = {};
  moved_unix_ms_ = last_.unix_ms;
}

}  // namespace kestrel::traffic
