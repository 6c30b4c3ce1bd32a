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

// A run of the cluster's time lasts until every ingest node has restarted. This number tells runs apart, in few enough
// bits for the header of a stored batch. Below feature level 3 it is 0.
using RunTag = uint16_t;
constexpr int kRunTagBits = 11;
constexpr RunTag tag_of_run(Stamp resumed) { return 1 + to_ms(resumed) % ((1 << kRunTagBits) - 1); }

// What the cluster's time and the calendar said at once.
struct Moment {
  constexpr Moment() = default;
  constexpr Moment(Stamp at, int64_t calendar_ms, RunTag tag = 0) : stamp(at), unix_ms(calendar_ms), run(tag) {}
  // The two are equal in a replay of files, and in all that was stored below feature level 3.
  // NOLINTNEXTLINE(google-explicit-constructor)
  constexpr Moment(int64_t calendar_ms) : Moment(stamp_from_ms(calendar_ms), calendar_ms) {}
  bool operator==(const Moment&) const = default;

  // How far the calendar is ahead of the cluster's time. It changes when the calendar steps.
  constexpr int64_t lead_ms() const { return unix_ms - to_ms(stamp); }
  // The date of what happened at that time, by a clock that agreed with the calendar at this moment.
  constexpr Stamp date_of(int64_t then_unix_ms) const { return stamp_from_ms(then_unix_ms - lead_ms()); }
  // Another moment, with no step of the calendar in between.
  constexpr Moment at(Stamp other) const { return {other, to_ms(other) + lead_ms(), run}; }

  Stamp stamp;
  int64_t unix_ms = 0;
  RunTag run = 0;
};

}  // namespace kestrel
