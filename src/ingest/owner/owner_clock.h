#pragma once

#include <optional>
#include <utility>

#include "base/clock.h"

namespace kestrel::ingest {

// The cluster's calendar, as an owner learns it from requests for seals.
//
// A request that was held up, as by a pause, looks like a step back of the calendar, and the next like a step forward.
// So a step back counts only once a later request bears it out, and no rise is a step until one has been borne out.
class OwnerClock {
 public:
  void hear(int64_t unix_ms, Instant arrived, bool may_be_behind = false) {
    const int64_t offset_ms = unix_ms - to_ms(arrived.time_since_epoch());
    if (!streak_ || std::abs(offset_ms - streak_->offset_ms) > to_ms(kUsualDelay)) streak_ = {offset_ms, arrived};
    const bool is_borne_out = arrived - streak_->since >= kUsualDelay;
    if (is_settled_ && offset_ms - offset_ms_ > to_ms(kUsualDelay)) step_ms_ += offset_ms - offset_ms_;
    if (is_borne_out && offset_ms_ > offset_ms + to_ms(kUsualDelay)) set_back_ms_ += offset_ms_ - offset_ms;
    if (is_borne_out || offset_ms > offset_ms_) offset_ms_ = offset_ms;
    is_settled_ |= is_borne_out && !may_be_behind;
  }

  // Call hear() first.
  int64_t unix_ms(Instant now) const { return to_ms(now.time_since_epoch()) + offset_ms_; }
  // How far the calendar has stepped forward since the last call.
  int64_t take_step_ms() { return std::exchange(step_ms_, 0); }
  // Likewise, how far back.
  int64_t take_set_back_ms() { return std::exchange(set_back_ms_, 0); }

 private:
  static constexpr Duration kUsualDelay = 1s;

  // The first of the latest requests that agree.
  struct Streak {
    int64_t offset_ms;
    Instant since;
  };

  std::optional<Streak> streak_;
  bool is_settled_ = false;
  int64_t offset_ms_ = INT64_MIN;
  int64_t step_ms_ = 0;
  int64_t set_back_ms_ = 0;
};

}  // namespace kestrel::ingest
