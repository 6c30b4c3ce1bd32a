#include "snapshot/senders_clock.h"

#include <algorithm>
#include <numeric>
#include <ranges>
#include <utility>

namespace kestrel::snapshot {
namespace {

constexpr Duration kSendersWindow = 15s;
constexpr Duration kOutdatedAfter = 1min;
constexpr int64_t kOffsetStepMs = 250;
// This bounds the number of counts. By then, all that a clock could date is old.
constexpr int64_t kFarthestClockMs = to_ms(20min);
// A later time than this, in the year 2286, is in some other unit.
constexpr int64_t kLatestInMs = 10'000'000'000'000;

}  // namespace

void SendersClock::note(std::span<const int64_t> unix_ms, int64_t fixes, int64_t calendar_ms, Instant now) {
  if (unix_ms.empty()) return;
  const std::lock_guard lock{mutex_};
  if (now >= window_began_ + kSendersWindow) {
    both_ = std::exchange(present_, {});
    fixes_in_both_ = std::exchange(fixes_in_present_, 0);
    window_began_ = now;
  }
  fixes_in_both_ += fixes;
  fixes_in_present_ += fixes;
  for (const int64_t sample : unix_ms) {
    if (sample < calendar_ms - kFarthestClockMs || sample > kLatestInMs) continue;
    const int64_t bounded = std::min(sample, calendar_ms + kFarthestClockMs);
    const int64_t offset_ms = (bounded - to_ms(now.time_since_epoch())) / kOffsetStepMs * kOffsetStepMs;
    ++both_[offset_ms];
    ++present_[offset_ms];
    heard_ = now;
  }
}

std::optional<SendersClock::Reading> SendersClock::reading() const {
  const std::lock_guard lock{mutex_};
  const auto counts = both_ | std::views::values;
  const int64_t all = std::accumulate(counts.begin(), counts.end(), int64_t{0});
  int64_t reached = 0;
  for (const auto& [offset_ms, count] : both_) {
    reached += count;
    if (4 * reached >= all) return Reading{offset_ms, heard_, fixes_in_both_ < kManyFixes};
  }
  return std::nullopt;
}

std::optional<int64_t> senders_offset_ms(std::span<const SendersClock::Reading> readings, int64_t most_of_few_ms) {
  if (readings.empty()) return std::nullopt;
  const Instant last_heard = std::ranges::max(readings, {}, &SendersClock::Reading::heard).heard;
  std::optional<int64_t> of_few_ms;
  std::optional<int64_t> of_many_ms;
  for (const auto& [offset_ms, heard, is_of_few] : readings) {
    std::optional<int64_t>& greatest_ms = is_of_few ? of_few_ms : of_many_ms;
    if (heard + kOutdatedAfter >= last_heard) greatest_ms = std::max(greatest_ms, std::optional{offset_ms});
  }
  if (of_few_ms && of_many_ms) of_few_ms = std::min(*of_few_ms, most_of_few_ms);
  return std::max(of_few_ms, of_many_ms);
}

}  // namespace kestrel::snapshot
