#pragma once

#include <deque>

#include "base/clock.h"

namespace kestrel {

// The highest of the values that were noted within some time before the last.
class RecentPeak {
 public:
  explicit RecentPeak(Duration held_for) : held_for_(held_for) {}

  uint64_t value() const { return peaks_.empty() ? 0 : peaks_.front().value; }
  // Records a value, and returns the peak that then holds.
  uint64_t note(uint64_t value, Instant now) {
    std::erase_if(peaks_, [&](const Peak& peak) { return peak.value <= value || now - peak.at > held_for_; });
    peaks_.push_back({now, value});
    return peaks_.front().value;
  }

 private:
  struct Peak {
    Instant at;
    uint64_t value = 0;
  };

  Duration held_for_;
  // Each is later and lower than the one before it.
  std::deque<Peak> peaks_;
};

}  // namespace kestrel
