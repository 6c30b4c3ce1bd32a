// What a device says counts only as far as its own positions bear it out. Nothing here knows any one fault, such as a
// speed in knots, nor any road. See journal/devices.md.
#pragma once

#include <cstdint>

#include "match/fix.h"
#include "match/vec.h"

namespace kestrel::match {

// All that has been learned of a device, and nothing of where it is. Receiver, Credit and Repeats explain the members.
struct Trust {
  float error_scale = 1;
  uint8_t speed_doubt = 0;
  uint8_t heading_doubt = 0;
  uint8_t old_for_s = 0;
};

// Whether to believe a device's speeds, and whether its headings. Each is believed at first. The metres by which the
// positions contradict it add up to a doubt, and those by which they agree wear that down.
class Credit {
 public:
  // Takes the next fix, and the straight line and the time to it from the one before, which are 0 if there is none.
  // GPS error lengthens steps on the whole, so it excuses no speed that is too high for them. But a wrong speed makes
  // the error seem large. So against such speeds it counts as at most `most_error_m`.
  void weigh(const Fix& fix, Vec step, float elapsed_s, float error_m, float most_error_m);

  void forget_way() { way_east_ = way_north_ = 0; }

  bool believes_speed() const { return speed_doubt_ < kDisbelief; }
  // The fix without what is not believed.
  Fix believed(Fix fix) const {
    if (!believes_speed()) fix.speed_m_s = Fix::kUnknown;
    // In a crawl a wrong heading does its harm before it shows, so there it must have been borne out.
    const bool crawls = fix.speed_m_s >= 0 && fix.speed_m_s < kCrawlSpeed;
    // Many devices give 0 for none, some only when slow. Leaving out the few that mean north costs nothing.
    if (heading_doubt_ >= (crawls ? kUntried : kDisbelief) || fix.heading == 0) fix.heading = Fix::kUnknown;
    return fix;
  }

 private:
  friend class Trace;

  // A doubt of kDisbelief is a contradiction of so many GPS errors.
  static constexpr uint8_t kDisbelief = 80;
  static constexpr float kDisbeliefErrors = 4;
  static constexpr uint8_t kUntried = kDisbelief / 2;
  // One step may be a jump of the GPS error, so it takes two. Those over this time count for less, as the car may have
  // done anything between their ends.
  static constexpr float kMostPerStep = kDisbelief / 2.F;
  static constexpr float kTellingStepS = 8;

  // A speed may be off by this ratio, and a heading by the angle with this cosine. Knots are 1.94 times too high.
  static constexpr float kSpeedRatio = 1.4F;
  static constexpr float kHeadingCosine = 0.7F;
  // Each second is also allowed this share of the GPS error.
  static constexpr float kSlackErrorsPerS = 0.06F;
  // A slower car has no heading to speak of.
  static constexpr float kHeadingSpeed = 1;
  static constexpr float kCrawlSpeed = 3;

  // The positions show a way once their steps, which fade more slowly under poor GPS, add up to so many errors.
  static constexpr float kWayMemoryS = 16;
  static constexpr float kWayMemoryPerErrorM = 1;
  static constexpr float kWayErrors = 4;

  static constexpr float kWayUnitM = 0.125F;
  static constexpr float kSpeedUnit = 0.5F;
  static constexpr float kHeadingUnit = 1.5F;
  static constexpr uint8_t kNone = UINT8_MAX;

  // Adds a step to the way, and returns how far it led along that. Mere GPS error leads nowhere.
  float extend_way(Vec step, float elapsed_s, float error_m);
  float speed_miss_m(float to_m_s, float onward_m, float step_m, float elapsed_s, float error_m,
                     float most_error_m) const;

  // All is small, as a region keeps one for each of its drivers.
  int16_t way_east_ = 0;
  int16_t way_north_ = 0;
  // As the fix before gave them.
  uint8_t speed_ = kNone;
  uint8_t heading_ = kNone;
  uint8_t speed_doubt_ = 0;
  uint8_t heading_doubt_ = kUntried;
};

// Whether to believe that a car stands when its device gives the very same place again. Some apps send their last
// reading until there is another. That shows when the next place is further off than a car can get from a standstill.
class Repeats {
 public:
  // Takes a fix at the place of the latest one that was believed, and the time since that.
  bool shows_standing(const Fix& fix, float elapsed_s);
  // Whether `moves_on` has anything to learn or to forget.
  bool is_in_doubt() const { return repeated_s_ != 0 || old_for_s_ != 0; }
  // Takes the same for a fix at another place, and the distance to it.
  void moves_on(float step_m, float elapsed_s);

 private:
  friend class Trace;

  static constexpr uint8_t kUntried = UINT8_MAX;

  // From the first fix at this place until the latest that was believed, and until the latest of all.
  uint8_t stood_s_ = 0;
  uint8_t repeated_s_ = 0;
  // For how long this device may repeat a place that its car has left, once it has given a second place.
  uint8_t old_for_s_ = kUntried;
};

inline float Credit::extend_way(Vec step, float elapsed_s, float error_m) {
  const Vec way = Vec{static_cast<float>(way_east_), static_cast<float>(way_north_)} * kWayUnitM;
  const float memory_s = kWayMemoryS + kWayMemoryPerErrorM * error_m;
  const Vec next = (way * (elapsed_s > 0 ? memory_s / (memory_s + elapsed_s) : 0) + step) * (1 / kWayUnitM);
  way_east_ = static_cast<int16_t>(std::clamp<float>(next.x, INT16_MIN, INT16_MAX));
  way_north_ = static_cast<int16_t>(std::clamp<float>(next.y, INT16_MIN, INT16_MAX));
  return way.dot(way) > square(kWayErrors * error_m) ? step.dot(way) / way.length() : 0;
}

inline float Credit::speed_miss_m(float to_m_s, float onward_m, float step_m, float elapsed_s, float error_m,
                                  float most_error_m) const {
  const float from_m_s = static_cast<float>(speed_) * kSpeedUnit;
  const float claimed_m = (from_m_s + to_m_s) / 2 * elapsed_s;
  const float unsure_m = elapsed_s > kTellingStepS ? std::abs(from_m_s - to_m_s) / 2 * elapsed_s : 0;
  const float too_low_m = onward_m - (claimed_m + unsure_m) * kSpeedRatio;
  const float least_m = (claimed_m - unsure_m) * (1 / kSpeedRatio);
  const float slack_m = kSlackErrorsPerS * error_m * std::min(elapsed_s, kTellingStepS);
  const float high_slack_m = kSlackErrorsPerS * std::min(error_m, most_error_m) * std::min(elapsed_s, kTellingStepS);
  if (believes_speed()) return std::max(too_low_m - slack_m, least_m - step_m - high_slack_m);
  // Any device is right about a car that stands, so that wins nothing back.
  return std::max(too_low_m, least_m - onward_m) - std::min(slack_m, least_m / 4);
}

inline void Credit::weigh(const Fix& fix, Vec step, float elapsed_s, float error_m, float most_error_m) {
  const float onward_m = extend_way(step, elapsed_s, error_m);
  const float per_m = (kDisbelief / kDisbeliefErrors) / error_m;
  const float most = elapsed_s > kTellingStepS ? kMostPerStep * kTellingStepS / elapsed_s : kMostPerStep;
  const auto add = [&](uint8_t& doubt, float miss_m) {
    const float sum = static_cast<float>(doubt) + std::clamp(miss_m * per_m, -most, most);
    doubt = static_cast<uint8_t>(std::clamp<float>(sum + 0.5F, 0, UINT8_MAX));
  };
  if (fix.speed_m_s >= 0 && speed_ != kNone)
    add(speed_doubt_, speed_miss_m(fix.speed_m_s, onward_m, step.length(), elapsed_s, error_m, most_error_m));
  const bool is_slow = believes_speed() && fix.speed_m_s >= 0 && fix.speed_m_s < kHeadingSpeed;
  if (fix.heading >= 0 && heading_ != kNone && onward_m != 0 && !is_slow) {
    // In a turn, the heading at one end of a step may be all that suits it.
    const float ahead_m = std::max(step.dot(heading_vector(fix.heading)),
                                   step.dot(heading_vector(static_cast<float>(heading_) * kHeadingUnit)));
    add(heading_doubt_, kHeadingCosine * onward_m - ahead_m);
  }
  const auto code = [](float units) { return units < 0 ? kNone : static_cast<uint8_t>(std::min(units, kNone - 1.F)); };
  speed_ = code(fix.speed_m_s * (1 / kSpeedUnit));
  heading_ = code(fix.heading * (1 / kHeadingUnit));
}

}  // namespace kestrel::match
