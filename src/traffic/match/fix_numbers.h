#pragma once

#include <bit>

#include "base/hash.h"
#include "traffic/fix.h"

namespace kestrel::traffic {

// It is never 0.
inline uint16_t hash_place(DriverHash driver, Coordinate place) {
  return static_cast<uint16_t>(1 + mix64(driver + std::bit_cast<uint64_t>(place)) % UINT16_MAX);
}

// What a driver's sequences say about a fix, where its time says otherwise. A counter may begin again at any time, and
// a column of that name may mean something else, so only two plain cases are believed.
class FixNumbers {
 public:
  // Call it for each numbered fix with a new time. Returns whether it is an earlier fix again, stamped anew.
  bool is_restamped(const Fix& fix) {
    const int step = step_to(fix);
    const bool has_same_number = fix.sequence == last_;
    const uint16_t place = hash_place(fix.driver, fix.place);
    // A gateway may repeat an old fix once more while newer ones are on their way.
    if (!has_same_number && fix.sequence == repeated_ && place == repeated_place_ && doubts_ == 0) return true;
    if (has_same_number && place_ != 0 && place != place_) doubts_ = kRisesToTrust;
    if (doubts_ != 0 && step >= 1 && step <= kLongestStep) --doubts_;
    if (last_ == 0 || step > kLongestStep || risen_ + step >= kSequences - kLongestStep) {
      rising_since_unix_s_ = static_cast<uint32_t>(fix.unix_ms / 1000);
      risen_ = 0;
    } else {
      risen_ = static_cast<uint16_t>(risen_ + step);
    }
    last_ = fix.sequence;
    place_ = place;
    if (!has_same_number || doubts_ != 0) return false;
    repeated_ = last_;
    repeated_place_ = place;
    return true;
  }
  // Call it for a numbered fix that only repeats have overtaken.
  void note_late(const Fix& fix) {
    if (const int step = step_to(fix); step >= 1 && step <= kLongestStep) is_restamped(fix);
  }
  bool is_last_number(const Fix& fix) const { return fix.sequence != 0 && fix.sequence == last_ && doubts_ == 0; }
  // Whether a fix with an old time was taken just after the newest one, so that it cannot be a repeat. That is known
  // only if the counter has done nothing but rise since that time, as a fix from before may have had any number.
  bool comes_next(const Fix& fix) const {
    const int step = step_to(fix);
    return last_ != 0 && doubts_ == 0 && step >= 1 && step <= kLongestStep && fix.unix_ms / 1000 > rising_since_unix_s_;
  }
  // A hash would bear out a guess at where the driver was, so a checkpoint has none.
  void forget_place() { place_ = repeated_place_ = 0; }

 private:
  // A phone may number its fixes each second, and send one a minute.
  static constexpr int kLongestStep = 75;
  static constexpr uint8_t kRisesToTrust = 2;

  int step_to(const Fix& fix) const { return (fix.sequence - last_ + kSequences) % kSequences; }

  // Since then the counter has risen by `risen_` in short steps, and has not come round to any number again.
  uint32_t rising_since_unix_s_ = 0;
  uint16_t risen_ = 0;
  uint16_t last_ = 0;
  // A hash of the last fix's place, or 0 if it has been forgotten. The track has no place if no road fitted that fix.
  uint16_t place_ = 0;
  // These are the number and the hash of the last fix that was stamped anew.
  uint16_t repeated_ = 0;
  uint16_t repeated_place_ = 0;
  // After two different places have had the same number, the counter must rise so many more times to be believed.
  uint8_t doubts_ = 0;
};

}  // namespace kestrel::traffic
