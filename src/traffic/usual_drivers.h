// How many drivers a place usually has.
#pragma once

#include <compare>
#include <cstdint>
#include <optional>
#include <vector>

namespace kestrel::traffic {

struct MinuteDrivers {
  // It may be an upload, or a late feed.
  bool is_history() const { return history > feed; }

  // The most that were under way throughout 60 s that began in the minute.
  uint32_t feed = 0;
  // The most at any of its ticks that only history shows.
  uint32_t history = 0;
  // As `feed`, with history too. It may be 0 if there is none.
  uint32_t all = 0;
};

// The median, over the last seven days, of a place's drivers in the same half hour. A day on which it had none then, or
// that is before its time, counts as the median of the last 60 minutes in which it had a quarter of the usual. So a
// burst must outlast half of those minutes to become usual, and a fall below a quarter must come on four days.
// History that outnumbers the feed counts only once it has gone on for an hour, so no upload and no short backfill puts
// a quorum beyond half of the feed.
//
// Minutes are those of the cluster's time. Of two regions' records of one place, the greater knows more.
struct UsualDrivers {
  static constexpr size_t kHalfHoursInWeek = 7 * 48;
  static constexpr int64_t kLongestPauseInHistory = 15;
  auto operator<=>(const UsualDrivers&) const = default;

  uint32_t at(int64_t minute) const;
  // Takes each minute once, in order. `set` is the operator's number, if there is one.
  void learn(int64_t minute, MinuteDrivers counted, std::optional<uint32_t> set);
  // Whether the latest history is as long as all else that is known. The place may then have had a late feed all along.
  bool began_with_history() const { return history_minutes >= minutes_learned; }
  void keep(auto& keeper) {
    keeper(minutes_learned, last_minute, hour, week, pending_drivers, pending_minutes, history_minutes, history_until);
  }

  uint32_t minutes_learned = 0;
  int64_t last_minute = 0;
  // Those 60 minutes, oldest first.
  std::vector<uint32_t> hour;
  // Empty, or the mean of each half hour's minutes with drivers, by its number modulo the size.
  std::vector<uint32_t> week;
  // Those of the last minute's half hour, which is not yet in `week`.
  uint64_t pending_drivers = 0;
  uint32_t pending_minutes = 0;
  // The length of the latest run of minutes that were mostly history, with its pauses, and the last of them.
  uint32_t history_minutes = 0;
  int64_t history_until = 0;
};

constexpr uint32_t quarter_of(uint32_t drivers) { return (drivers + 3) / 4; }

}  // namespace kestrel::traffic
