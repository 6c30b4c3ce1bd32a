// How many drivers a place usually has.
#pragma once

#include <compare>
#include <cstdint>
#include <optional>
#include <span>
#include <vector>

namespace kestrel::traffic {

// The drivers that were under way in a minute.
struct MinuteDrivers {
  uint32_t all = 0;
  // Those shown by the fixes that were not overdue, and by those that were not even late, as in SquareCensus.
  uint32_t timely = 0;
  uint32_t prompt = 0;
};

// Every feed has some phones that were out of reach for a while. So few hardly change a quorum.
constexpr bool is_much(int64_t late, int64_t all) { return 10 * late > all; }

// The median, over the last seven days, of a place's drivers in the same half hour. A day on which it had none then, or
// that is before its time, counts as the median of the last 60 minutes in which it had a quarter of the usual. So a
// burst must outlast half of those minutes to become usual, and a fall below a quarter must come on four days.
//
// Minutes are those of the cluster's time. Of two regions' records of one place, the greater knows more.
struct UsualDrivers {
  static constexpr size_t kHalfHoursInWeek = 7 * 48;
  auto operator<=>(const UsualDrivers&) const = default;

  uint32_t at(int64_t minute) const;
  // Takes each minute once, in order. `set` is the operator's number, if there is one.
  void learn(int64_t minute, uint32_t drivers, std::optional<uint32_t> set);
  // Learns the first of these minutes for good, once no fix can add to it. The rest are those that follow it.
  //
  // One upload looks like a sender that joined and failed. But what it brings cannot last for longer than it was late.
  // So such drivers are left out here, and the false mark that they may cause ends with the hour that they came in.
  void settle(int64_t minute, std::span<const MinuteDrivers> minutes, std::optional<uint32_t> set);
  // For how long overdue drivers had kept coming by that minute, which must be the first that is still open.
  int64_t overdue_minutes_before(int64_t minute) const;
  void serialize(auto& serializer) {
    serializer(minutes_learned, last_minute, hour, week, pending_drivers, pending_minutes, overdue_minutes,
               overdue_until, old_fixes);
  }

  uint32_t minutes_learned = 0;
  int64_t last_minute = 0;
  // This holds those 60 minutes, with the oldest first.
  std::vector<uint32_t> hour;
  // Empty, or the mean of each half hour's minutes with drivers, by its number modulo the size.
  std::vector<uint32_t> week;
  // Those of the last minute's half hour, which is not yet in `week`.
  uint64_t pending_drivers = 0;
  uint32_t pending_minutes = 0;
  // The length of the latest run of minutes with many overdue drivers, with its pauses, and the last of them.
  uint32_t overdue_minutes = 0;
  int64_t overdue_until = 0;
  // The usual fixes a minute of a place whose feed had failed under 0.8.0, until it is known how many one driver sends.
  uint32_t old_fixes = 0;
};

constexpr uint32_t quarter_of(uint32_t drivers) { return (drivers + 3) / 4; }

}  // namespace kestrel::traffic
