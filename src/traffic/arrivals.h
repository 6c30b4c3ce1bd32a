// When a place's feeds came. By the fixes' own times alone, a backfill looks like a feed that was there first.
#pragma once

#include <compare>
#include <cstdint>
#include <span>

#include "traffic/usual_drivers.h"

namespace kestrel::traffic {

// Times are seconds of the cluster's time. Of two regions' records of one place, the greater doubts more.
struct Arrivals {
  auto operator<=>(const Arrivals&) const = default;

  void note_quorum(int64_t now);
  // Call it in each round, with the minutes to which fixes can still add.
  void note_history(int64_t first_minute, std::span<const MinuteDrivers> minutes, int64_t now);

  bool had_feed_before(int64_t second) const { return first_quorum != 0 && first_quorum < second; }
  // Whether the latest history began to come over a minute after the place's first quorum.
  bool history_joined_a_feed() const { return had_feed_before(history_began - 60); }
  // Whether it has kept coming for nearly as long as a late feed may stay unmarked.
  bool history_keeps_coming() const;

  // For how long the latest history has come. A pause counts only as far as the next batch covers it.
  int64_t history_came_s = 0;
  int64_t first_quorum = 0;
  int64_t history_began = 0;
  // Its newest minute, and when that came.
  int64_t newest_minute = 0;
  int64_t history_grew = 0;
};

}  // namespace kestrel::traffic
