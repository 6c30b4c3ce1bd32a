#include "match/credit.h"

#include <algorithm>

namespace kestrel::match {
namespace {

// A device that gives no speed may be repeating an old or rounded reading for this long.
constexpr uint8_t kLeastOldForS = 40;
// Or for under a minute at its first place, where it cannot yet have shown that it does.
constexpr uint8_t kFirstOldForS = 59;
// In so many seconds t from a standstill, a car gets no further than the first plus the lesser of the others.
constexpr float kStartM = 10;
constexpr float kStartMPerS2 = 1.25F;
constexpr float kStartSpeed = 15;
// A car that is slower from one place to the next may as well have stood.
constexpr float kUnderWaySpeed = 3;
// Readings do not come evenly. What was learned fades with each one that is in order.
constexpr float kOldForMargin = 1.5F;
constexpr float kOldForKept = 0.9F;

uint8_t whole_seconds(float seconds) { return static_cast<uint8_t>(std::min(seconds, UINT8_MAX - 1.F)); }

}  // namespace

bool Repeats::shows_standing(const Fix& fix, float elapsed_s) {
  repeated_s_ = whole_seconds(static_cast<float>(stood_s_) + std::max(std::round(elapsed_s), 1.F));
  const bool is_untried = old_for_s_ == kUntried;
  if (!is_untried && repeated_s_ <= old_for_s_) return false;
  if (fix.speed_m_s < 0 && repeated_s_ <= (is_untried ? kFirstOldForS : kLeastOldForS)) return false;
  stood_s_ = repeated_s_;
  return true;
}

void Repeats::moves_on(float step_m, float elapsed_s) {
  if (old_for_s_ == kUntried) old_for_s_ = 0;
  const float between_places_s = static_cast<float>(stood_s_) + elapsed_s;
  const float since_repeat_s = std::max(between_places_s - static_cast<float>(repeated_s_), 0.F);
  if (step_m > kUnderWaySpeed * between_places_s) {
    const bool has_leapt = step_m > kStartM + since_repeat_s * std::min(kStartMPerS2 * since_repeat_s, kStartSpeed);
    old_for_s_ = whole_seconds(std::max(kOldForKept * static_cast<float>(old_for_s_),
                                        has_leapt ? kOldForMargin * static_cast<float>(repeated_s_) : 0));
  }
  stood_s_ = repeated_s_ = 0;
}

}  // namespace kestrel::match
