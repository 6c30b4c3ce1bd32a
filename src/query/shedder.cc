#include "query/shedder.h"

namespace kestrel::query {

Result<> Shedder::admit(Urgency urgency, Instant arrived, Instant deadline, Instant now) {
  const Duration waited = now - arrived;
  if (waited < kShortWait) {
    slow_since_.reset();
  } else {
    // A call that arrived after the last slow one was taken up found the queue empty.
    if (!slow_since_ || arrived > last_slow_ + kShortWait) slow_since_ = now;
    last_slow_ = now;
  }
  if (now >= deadline) return error(Code::kDeadlineExceeded, "the call waited {} ms, past its deadline", to_ms(waited));
  if (!slow_since_ || now - *slow_since_ < kStandingAfter) return {};
  if (urgency == Urgency::kMatching && waited <= kMaxMatchingWait) return {};
  if (urgency == Urgency::kOrdinary && waited <= kMaxOrdinaryWait) return {};
  return tl::unexpected{Error{Code::kResourceExhausted, "this node is overloaded; slow down or add query nodes", 1s}};
}

}  // namespace kestrel::query
