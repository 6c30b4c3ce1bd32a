// When a timed rule holds, in the language of OpenStreetMap's `opening_hours`.
#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <string_view>
#include <vector>

#include "map/hours/common_holidays.h"
#include "map/hours/local_time.h"
#include "map/hours/sun.h"

namespace kestrel::map {

// Such as "Mo-Fr 07:00-09:30,16:00-19:00; Aug off" or "2027 Mar 01-2027 Jun 30 22:00-06:00". It knows years, dates,
// week numbers, weekdays (also as "Su[1]" or "Su[-1]") and times, also by the sun. No day is taken for a school holiday
// (`SH`). A rule may also be one period, such as "2027 Mar 01 22:00-2027 Mar 04 06:00". That replaces no other rule,
// and only a later `off` takes from it.
class OpeningHours {
 public:
  // Nothing if any of it is not understood, as "winter" or a comment.
  static std::optional<OpeningHours> parse(std::string_view text);

  // A day counts as a public holiday (`PH`) if it is at least as sure as `least`.
  bool holds(LocalTime time, const SunTimes& sun = {}, IsHoliday least = IsHoliday::kYes) const;
  bool names_sun() const { return names_sun_; }
  bool names_holidays() const { return names_holidays_; }
  // Whether it may well mean other dates than it is read as, like "01.06-30.09" or "2027-02". Older maps hold such
  // texts.
  bool is_ambiguous() const { return is_ambiguous_; }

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
  // Minutes from the day's start or from an event of the sun, and past 1,440 into the next day.
  struct Moment {
    int on(const SunTimes& sun) const { return minutes + (event != nullptr ? sun.*event : 0); }
    int minutes = 0;
    int SunTimes::* event = nullptr;
  };
  struct Span {
    Moment start;
    Moment end;
  };
  struct Rule {
    bool has_day(int64_t day, bool is_holiday) const;
    bool has_minute(int64_t day, int minute, const SunTimes& sun) const;

    // An empty list stands for all.
    std::vector<Range> dates;  // As yyyymmdd, or as mmdd for every year.
    std::vector<Range> weeks;
    std::vector<Weekdays> weekdays;
    std::vector<Span> times;
    // It has one range of dates and one span, which starts on the first date and ends on the last.
    bool is_period = false;
    bool off = false;
    // It follows a comma, and so does not replace earlier rules for its days.
    bool adds = false;
  };
  class Parser;

  std::vector<Rule> rules_;
  bool names_sun_ = false;
  bool names_holidays_ = false;
  bool is_ambiguous_ = false;
};

// Lines that each start with '+' or '-', and go on with any number of opening hours, with '&' between them. The last
// line whose opening hours all hold says whether the schedule does. If there is no such line, it does not.
// Schedules are of restrictions, so on a day that may be a public holiday one holds if it does by either reading.
// A line of '|' parts two schedules, of which either may hold.
// A line of '@' gives the Site of its part: a locale, and the coordinate too if the sun matters, with commas between.
// Files before version 4 have none. There a line of '=' and a number gives the CommonHolidays that leave no doubt.
class Schedule {
 public:
  // Where the sign stands that the hours are from.
  struct Site {
    LocaleId locale;
    Coordinate place;
  };
  using Clock = std::function<std::pair<LocalTime, SunTimes>(const Site&)>;

  static std::optional<Schedule> parse(std::string_view text);

  bool holds(const Clock& now_at) const;
  bool has_sites() const { return parts_.front().site.locale.valid(); }
  bool names_sun() const;
  CommonHolidays sure_holidays() const { return sure_holidays_; }

 private:
  struct Line {
    bool holds = false;
    std::vector<OpeningHours> hours;
  };
  // Between the lines of '|'.
  struct Part {
    std::vector<Line> lines;
    Site site;
  };

  std::vector<Part> parts_{1};
  CommonHolidays sure_holidays_;
};

}  // namespace kestrel::map
