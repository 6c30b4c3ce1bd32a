// The cluster's time, by which all traffic is dated.
#pragma once

#include <chrono>
#include <cstdint>

namespace kestrel {

// The cluster's time runs at the rate of real time and never steps back, whatever any calendar does, so a stored date
// is never shifted. It starts equal to the calendar, which is why dates from before feature level 3 read as stamps.
// It has no now(), as no machine knows it alone.
struct ClusterClock {
  using duration = std::chrono::milliseconds;
  using rep = duration::rep;
  using period = duration::period;
  using time_point = std::chrono::time_point<ClusterClock>;
  static constexpr bool is_steady = true;
};

// A moment in the cluster's time. The difference of two is an age. A stamp says nothing about the local hour, which
// only a calendar's `unix_ms` gives.
using Stamp = ClusterClock::time_point;

// Stored forms and messages hold a stamp as a count of milliseconds.
constexpr Stamp stamp_from_ms(int64_t ms) { return Stamp{std::chrono::milliseconds{ms}}; }
constexpr int64_t to_ms(Stamp stamp) { return stamp.time_since_epoch().count(); }

}  // namespace kestrel
