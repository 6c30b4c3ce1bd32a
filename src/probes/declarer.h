#pragma once

#include <functional>
#include <optional>
#include <string>

#include "base/clock.h"
#include "base/error.h"
#include "kestrel/v1/kestrel.pb.h"

namespace kestrel::probes {

// Waits for the reply, and gives nothing if that has not come in the time.
using Send = std::function<std::optional<Result<v1::PushProbesResponse>>(const v1::PushProbesRequest&, Duration)>;

// Names the sender of each request, and declares old probes as a backfill. Any thread may use it.
struct Declarer {
  // No older fix could make a place fresh.
  static constexpr Duration kOld = 10min;

  // Old and new probes go in two requests, whose replies are joined. If the second fails, the first may be stored.
  std::optional<Result<v1::PushProbesResponse>> send(v1::PushProbesRequest& request, Duration time,
                                                     const Send& by) const;

  std::string sender;
  // Whether all probes are a backfill, or none. If unset, those are that are over `kOld` old.
  std::optional<bool> backfill;
  // From then on, age alone makes no backfill. A stream that is still old once it has had time to catch up is a late
  // feed, which must mark its places.
  Instant caught_up = Instant::max();
};

}  // namespace kestrel::probes
