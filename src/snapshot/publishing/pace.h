// Lets the leader of a large cluster rest between rounds, as every snapshot must be staged by every copy of the map.
// See journal/snapshot-period.md.
#pragma once

#include <map>
#include <string_view>

#include "snapshot/snapshot.h"

namespace kestrel::snapshot {

// A leader of 0.10.0 would take over from one that rests.
constexpr uint32_t kRestLevel = 3;

// A rest comes on top of the period, and only in calm. So every timer for a failure counts in periods with no rest.
class Pace {
 public:
  // The period that the leader wants while all is calm.
  void aim_at(Duration calm_period, Duration period) { wanted_ = std::max<Duration>(calm_period - period, 0s); }
  // Ends the rest, and allows no other for a while. The log says why, if a rest is wanted.
  void note_trouble(std::string_view why, Instant now);
  // Ends the rest, as there may be something to publish. The log says why, if there was one.
  void note_news(std::string_view why, Instant now);

  // Enters the rest that may follow a new manifest, so that the other ingest nodes wait for that long too.
  void begin_round(pb::Manifest& manifest, Instant now);
  Duration rest() const { return rest_; }

 private:
  // Recovery is over by then.
  static constexpr Duration kCalmFor = timers::kRecoveredWithin;

  // Each reason is logged at most once a minute.
  bool may_tell(std::string_view why, Instant now);

  Duration wanted_{0};
  Duration rest_{0};
  Instant calm_from_ = Instant::max();
  // When the log last gave each reason.
  std::map<std::string, Instant, std::less<>> told_at_;
};

// Why the snapshot may degrade answers, or has left work for the next. Empty if it does neither.
std::string_view trouble_in(const Snapshot& snapshot);

}  // namespace kestrel::snapshot
