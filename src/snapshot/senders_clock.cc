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

void SendersClock::note(std::span<const int64_t> unix_ms, int64_t calendar_ms, Instant now) {
  if (unix_ms.empty()) return;
  const std::lock_guard lock{mutex_};
  if (now >= window_began_ + kSendersWindow) {
    both_ = std::exchange(present_, {});
    window_began_ = now;
  }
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
    if (4 * reached >= all) return Reading{offset_ms, heard_};
  }
  return std::nullopt;
}

std::optional<int64_t> senders_offset_ms(std::span<const SendersClock::Reading> readings) {
  if (readings.empty()) return std::nullopt;
  const Instant last_heard = std::ranges::max(readings, {}, &SendersClock::Reading::heard).heard;
  int64_t greatest_ms = INT64_MIN;
  for (const auto& [offset_ms, heard] : readings) {
    if (heard + kOutdatedAfter >= last_heard) greatest_ms = std::max(greatest_ms, offset_ms);
  }
  return greatest_ms;
}

}  // namespace kestrel::snapshot
