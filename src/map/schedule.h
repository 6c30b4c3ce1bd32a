// When a timed rule holds, in the language of OpenStreetMap's `opening_hours`.
#pragma once

#include <cstdint>
#include <optional>
#include <string_view>
#include <vector>

namespace kestrel::map {

// What a clock on the wall shows, as seconds since 1970-01-01 00:00.
struct LocalTime {
  int64_t seconds = 0;
};

// Such as "Mo-Fr 07:00-09:30,16:00-19:00; Aug off" or "2027 Mar 01-2027 Jun 30 22:00-06:00". It knows years, dates,
// week numbers, weekdays (also as "Su[1]" or "Su[-1]") and times. No day is taken for a school holiday (`SH`).
class OpeningHours {
 public:
  // Nothing if any of it is not understood, as "sunset" or a comment.
  static std::optional<OpeningHours> parse(std::string_view text);

  // With `holidays`, the days that many countries keep count as public holidays (`PH`), and otherwise none does.
  bool holds(LocalTime time, bool holidays = false) const;
  bool names_holidays() const { return names_holidays_; }

 private:
  // Both ends are included. It wraps round if `last` is below `first`.
  struct Range {
    bool contains(int value) const {
      return first <= last ? first <= value && value <= last : first <= value || value <= last;
    }
    int first = 0;
    int last = 0;
  };
  struct Weekdays {
    Range days;   // Monday is 0.
    int nth = 0;  // In the month, from its end if negative; 0 for all.
    bool on_holidays = false;
  };
  struct Rule {
    bool has_day(int64_t day, bool holidays) const;
    bool has_minute(int minute) const;

    // An empty list stands for all.
    std::vector<Range> dates;  // As yyyymmdd, or as mmdd for every year.
    std::vector<Range> weeks;
    std::vector<Weekdays> weekdays;
    std::vector<Range> minutes;  // From the day's start, and past 1,440 into the next day.
    bool off = false;
    // It follows a comma, and so does not replace earlier rules for its days.
    bool adds = false;
  };
  class Parser;

  bool holds_from(int64_t day, int minute, bool holidays) const;

  std::vector<Rule> rules_;
  bool names_holidays_ = false;
};

// Lines that each start with '+' or '-', and go on with any number of opening hours, with '&' between them. The last
// line whose opening hours all hold says whether the schedule does. If there is no such line, it does not.
// Schedules are of restrictions, so on a day that may be a public holiday one holds if it does by either reading.
class Schedule {
 public:
  static std::optional<Schedule> parse(std::string_view text);

  bool holds(LocalTime time) const;

 private:
  struct Line {
    bool holds = false;
    std::vector<OpeningHours> hours;
  };

  std::vector<Line> lines_;
};

}  // namespace kestrel::map
