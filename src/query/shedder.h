#pragma once

#include <optional>

#include "base/clock.h"
#include "base/error.h"
#include "client/methods.h"

namespace kestrel::query {

enum class Urgency { kBulk, kOrdinary, kMatching };

template <typename Request>
Urgency urgency_of(const Request& request) {
  if (client::is_bulk(request)) return Urgency::kBulk;
  if constexpr (std::is_same_v<Request, v1::MatrixRequest>) {
    if (request.sources_size() > 1 && request.targets_size() == 1) return Urgency::kMatching;
  }
  return Urgency::kOrdinary;
}

// Decides which calls one thread refuses when it has more than it can do. A queue that empties now and then is only a
// burst, and costs no call. One that stands is an overload, and the least urgent calls go first.
class Shedder {
 public:
  static constexpr Duration kShortWait = 5ms;
  static constexpr Duration kStandingAfter = 200ms;
  // The longest that each kind of call may have waited in an overload.
  static constexpr Duration kMaxOrdinaryWait = 15ms;
  static constexpr Duration kMaxMatchingWait = 100ms;

  // Fails with `deadline_exceeded`, or with `resource_exhausted` and a time to retry.
  Result<> admit(Urgency urgency, Instant arrived, Instant deadline, Instant now);

 private:
  // Since when every call has waited long, and the last time that one did.
  std::optional<Instant> slow_since_;
  Instant last_slow_;
};

}  // namespace kestrel::query
