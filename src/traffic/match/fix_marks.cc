#include "traffic/match/fix_marks.h"

#include <algorithm>
#include <bit>
#include <utility>

#include "match/follower.h"

namespace kestrel::traffic {
namespace {

constexpr int64_t kTenthMs = 100;
constexpr int64_t kLeastRunMs = 15'000;
// Later fixes may overtake one by this much.
constexpr int64_t kOvertakenMs = 60'000;

int64_t ms_since(uint32_t earlier_ms, int64_t later_ms) {
  return static_cast<int32_t>(static_cast<uint32_t>(later_ms) - earlier_ms);
}

constexpr int64_t kMinuteMs = 60'000;

// When the minute began that lies so many before that of a fix.
int64_t minute_before(int64_t unix_ms, size_t minutes) {
  return (unix_ms / kMinuteMs - static_cast<int64_t>(minutes)) * kMinuteMs;
}

}  // namespace

FixMarks::Mark FixMarks::mark_of(const Fix& fix, int64_t seen_unix_ms) {
  // A longer silence is a gap, whose fixes may yet come.
  const int64_t silence_ms =
      fix.unix_ms - seen_unix_ms <= match::kLongestMoveMs ? fix.unix_ms - seen_unix_ms : kTenthMs;
  // A fix that was stored below feature level 4 has only this much of its place.
  const Coordinate place = rounded_place(fix.place);
  return {static_cast<uint16_t>(fix.unix_ms / kTenthMs),
          static_cast<uint8_t>(std::min<int64_t>(silence_ms / kTenthMs, UINT8_MAX)),
          static_cast<uint8_t>(1 + mix64(fix.driver + std::bit_cast<uint64_t>(place)) % UINT8_MAX)};
}

void FixMarks::mark(const Fix& fix, int64_t seen_unix_ms) {
  const int64_t skipped = std::min<int64_t>(fix.unix_ms / kPeriodMs - seen_unix_ms / kPeriodMs, kMarks);
  for (int64_t back = 1; back < skipped; ++back) marks_[slot_of(fix.unix_ms - back * kPeriodMs)] = {};
  marks_[slot_of(fix.unix_ms)] = mark_of(fix, seen_unix_ms);
}

void FixMarks::forget_places() {
  for (Mark& mark : marks_) mark.hash = 0;
}

RhythmSummary FixMarks::summary(int64_t seen_unix_ms) const {
  RhythmSummary rhythm;
  // This runs for every driver of a checkpoint, so only the latest minute is found by division.
  constexpr size_t kSlotsPerMinute = kMinuteMs / kPeriodMs;
  const int64_t latest_ms = minute_before(seen_unix_ms, 0);
  size_t slot = slot_of(latest_ms);
  auto start = static_cast<uint16_t>(latest_ms / kTenthMs);
  for (size_t back = 0; back < RhythmSummary::kMinutes; ++back) {
    const Mark mark = marks_[slot];
    const auto offset = static_cast<uint16_t>(mark.time - start);
    slot += (slot < kSlotsPerMinute ? kMarks : 0) - kSlotsPerMinute;
    start -= kMinuteMs / kTenthMs;
    if (mark.silence == 0 || offset >= kPeriodMs / kTenthMs) continue;
    rhythm.offsets[back] = static_cast<uint8_t>(offset);
    rhythm.silences[back] = mark.silence;
  }
  return rhythm;
}

void FixMarks::take_up(const RhythmSummary& rhythm, int64_t seen_unix_ms) {
  for (size_t back = 0; back < RhythmSummary::kMinutes; ++back) {
    const int64_t start_ms = minute_before(seen_unix_ms, back);
    Mark& mark = marks_[slot_of(start_ms)];
    if (mark.silence == 0)
      mark = {static_cast<uint16_t>(start_ms / kTenthMs + rhythm.offsets[back]), rhythm.silences[back]};
  }
}

bool FixMarks::drop_contradicted(const Fix& fix) {
  const Mark own = mark_of(fix, 0);
  const auto found = std::ranges::find_if(marks_, [own](Mark mark) {
    const auto before = static_cast<uint16_t>(mark.time - own.time);
    return before < mark.silence && (before != 0 || (mark.hash != 0 && mark.hash != own.hash));
  });
  if (found != marks_.end()) *found = {};
  return found != marks_.end();
}

std::optional<int64_t> FixMarks::put_back_ms(const Fix& fix, Stamp received, int64_t seen_unix_ms) {
  // A fix that was overtaken falls into a silence too. Its mark goes, or the fix would seem new when it is sent again.
  const bool contradicts = drop_contradicted(fix);
  const int64_t step_ms = ms_since(std::exchange(last_ms_, static_cast<uint32_t>(fix.unix_ms)), fix.unix_ms);
  const bool has_news = ms_since(std::exchange(seen_ms_, static_cast<uint32_t>(seen_unix_ms)), seen_unix_ms) != 0;
  if (has_news || step_ms < 0 || step_ms > match::kLongestMoveMs) {
    first_ms_ = last_ms_;
    first_received_ms_ = static_cast<uint32_t>(to_ms(received));
    return std::nullopt;
  }
  const int64_t claimed_ms = ms_since(first_ms_, fix.unix_ms);
  const int64_t real_ms = ms_since(first_received_ms_, to_ms(received));
  const auto [less_ms, more_ms] = std::minmax(claimed_ms, real_ms);
  if (less_ms < kLeastRunMs || more_ms > 2 * less_ms || !contradicts) return std::nullopt;
  // An overtaken fix contradicts a mark too. So the run must have begun further back, and this fix must be part of it.
  const bool is_of_run = seen_unix_ms - fix.unix_ms > kOvertakenMs || more_ms - less_ms < kLeastRunMs / 2;
  if (ms_since(first_ms_, seen_unix_ms) <= kOvertakenMs || !is_of_run) return std::nullopt;
  // The first fix by the new clock was taken after the last by the old one.
  return ms_since(first_ms_, seen_unix_ms);
}

}  // namespace kestrel::traffic
