#include "query/shedder.h"

namespace kestrel::query {

void Shedder::start_turn(Instant now) {
  turn_start_ = now;
  had_calls_ = false;
}

bool Shedder::end_turn(Instant now) {
  if (now - *turn_start_ >= kLongTurn) {
    pressure_ = std::min(pressure_at(now), 2 * kOverloadAfter);
    last_long_turn_end_ = now;
  }
  turn_start_.reset();
  return had_calls_;
}

Duration Shedder::pressure_at(Instant now) const {
  return std::max<Duration>(0ms, pressure_ - (*turn_start_ - last_long_turn_end_)) + (now - *turn_start_);
}

Result<> Shedder::admit(Urgency urgency, Instant deadline, Instant now) {
  had_calls_ = true;
  if (now >= deadline) return error(Code::kDeadlineExceeded, "the call waited on this node until its deadline");
  if (pressure_at(now) < kOverloadAfter) return {};
  if (urgency == Urgency::kMatching && now - *turn_start_ <= kMatchingUntil) return {};
  if (urgency == Urgency::kOrdinary && now - *turn_start_ <= kOrdinaryUntil) return {};
  return tl::unexpected{Error{Code::kResourceExhausted, "this node is overloaded; slow down or add query nodes", 1s}};
}

}  // namespace kestrel::query
