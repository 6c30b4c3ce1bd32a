// Spans from a date and time to another, among other rules.
#include <fmt/chrono.h>
#include <gtest/gtest.h>

#include <array>
#include <random>

#include "import/conditions.h"
#include "import/drawn_osm.h"
#include "map/hours/schedule.h"

namespace kestrel::import {
namespace {

// The hours of a restriction, which must be understood whole.
map::OpeningHours hours_of(const std::string& conditional) {
  Doubts doubts;
  const std::vector<Clause> clauses = clauses_of({.value = conditional}, doubts);
  EXPECT_FALSE(doubts.unreadable) << conditional;
  return map::OpeningHours::parse(clauses.at(0).hours).value();
}

TEST(DatedSpans, CancelNoOtherRuleAndOutliveNoOff) {
  for (const auto& [text, holds] : std::initializer_list<std::pair<std::string, bool>>{
           {"2027 Jan 03 08:00-2027 Jan 09 18:00; 2027 Jan 06 22:00-2027 Jan 11 05:00", true},
           {"2027 Jan 03-2027 Jan 06; 2027 Jan 06 22:00-2027 Jan 07 05:00", true},
           {"2027 Jan 06 09:00-15:00; 2027 Jan 06 22:00-2027 Jan 07 05:00", true},
           {"2027 Jan 05 22:00-2027 Jan 06 14:00; 2027 Jan 06 20:00-21:00", true},
           {"Jan 05 22:00-Jan 05 14:00", true},
           {"Jan 05 22:00-Jan 05 05:00", false},
           {"2027 Jan 05 22:00-2027 Jan 06 14:00; 2027 Jan 06 off; 2027 Jan 10 22:00-2027 Jan 11 05:00", false}}) {
    EXPECT_EQ(hours_of("no @ (" + text + ")").holds({seconds_at("2027-01-06 12:00")}), holds) << text;
  }
}

TEST(DatedSpans, AreRefusedUnlessBothEndsHaveADayAndATime) {
  for (const char* text : {"Jan 05 22:00-Feb 05:00", "Jan 22:00-Feb 05 05:00", "Jan 05 22:00-Jan 06",
                           "2027 Jan 05 22:00-2027 Jan 04 05:00", "Jan 05 22:00-2027 Jan 06 05:00"}) {
    EXPECT_FALSE(map::OpeningHours::parse(text)) << text;
  }
}

TEST(DatedSpans, ThatCouldBeTimesOrOtherDatesAreReported) {
  for (const std::string text : {"01.06-30.09", "1.1-1.3", "Mo-Fr 15.06-15.09", "2027-02", "Jun-15"}) {
    Doubts doubts;
    const std::string conditional = "no @ (" + text + ")";
    clauses_of({.value = conditional}, doubts);
    EXPECT_TRUE(doubts.unreadable) << text;
    EXPECT_TRUE(map::Schedule::parse("+" + text)) << "a stored map may hold " << text;
  }
  for (const std::string text : {"07.10-16.30", "8.00-13.05", "00.05-12.10", "07:05-12:10", "Jan 05-15", "2027-2028"}) {
    EXPECT_TRUE(hours_of("no @ (" + text + ")").holds({seconds_at("2027-01-06 12:00")})) << text;
  }
}

// Random rules for a few days, each of which is also painted onto a calendar hour by hour.
class PaintedRules {
 public:
  static constexpr int kDays = 8;
  static constexpr int kHours = 24 * (kDays + 2);

  PaintedRules(uint32_t seed, int64_t first_day_s) : random_(seed), first_day_s_(first_day_s) {
    for (int left = 1 + below(5); left > 0; --left) {
      const bool off = !text.empty() && below(4) == 0;
      const bool is_span = below(3) != 0;
      text += text.empty() ? "" : is_span && ends_in_time_ && below(3) == 0 ? ", " : "; ";
      is_span ? add_span(off) : add_days(off);
      text += off ? " off" : "";
    }
  }

  bool holds(int hour) const { return by_span_.at(hour) || by_days_.at(hour); }

  std::string text;

 private:
  int below(int bound) { return static_cast<int>(random_() % bound); }

  std::string date(int day, int style) const {
    constexpr std::array kFormats{"{:%Y %b %d}", "{:%b %d}", "{:%Y-%m-%d}"};
    return fmt::format(fmt::runtime(kFormats.at(style)), fmt::gmtime(first_day_s_ + int64_t{day} * 86400));
  }

  void paint(std::array<bool, kHours>& layer, int from, int to, bool off) {
    for (int hour = from; hour < to; ++hour) {
      layer.at(hour) = !off;
      if (off) by_span_.at(hour) = by_days_.at(hour) = false;
    }
  }

  void add_span(bool off) {
    const int from = below(24 * kDays);
    const int to = from + 1 + below(std::min(24 * kDays - from, below(2) == 0 ? 30 : kHours));
    const int last_day = (to - below(2)) / 24;
    const int style = below(3);
    const char* before_time = style == 2 && below(2) == 0 ? "T" : " ";
    const char* minutes = below(4) == 0 ? ":00:00" : ":00";
    text += fmt::format("{}{}{:02}{}", date(from / 24, style), before_time, from % 24, minutes);
    text += below(2) == 0 ? "-" : " - ";
    text += fmt::format("{}{}{:02}{}", date(last_day, style), before_time, to - 24 * last_day, minutes);
    paint(by_span_, from, to, off);
    ends_in_time_ = true;
  }

  // Such a rule replaces the earlier ones of its kind on its days.
  void add_days(bool off) {
    const int first = below(kDays);
    const int last = first + below(kDays - first);
    const int style = below(3);
    ends_in_time_ = below(2) == 0;
    const int from = ends_in_time_ ? below(24) : 0;
    const int to = ends_in_time_ ? from + 1 + below(24 - from) : 24;
    text += date(first, style) + (first == last ? "" : " - " + date(last, style));
    if (ends_in_time_) text += fmt::format(" {:02}:00-{:02}:00", from, to);
    for (int day = first; day <= last; ++day) {
      if (!off) std::fill_n(by_days_.begin() + ptrdiff_t{24} * day, 24, false);
      paint(by_days_, 24 * day + from, 24 * day + to, off);
    }
  }

  std::mt19937 random_;
  int64_t first_day_s_;
  std::array<bool, kHours> by_span_{};
  std::array<bool, kHours> by_days_{};
  bool ends_in_time_ = false;
};

TEST(DatedSpans, AgreeWithAPaintedCalendar) {
  constexpr std::array kFirstDays{"2027-01-03 00:00", "2026-12-28 00:00", "2027-02-25 00:00", "2028-02-25 00:00"};
  for (uint32_t seed = 0; seed < 2000; ++seed) {
    const int64_t first_day_s = seconds_at(kFirstDays.at(seed % kFirstDays.size()));
    const PaintedRules rules{seed, first_day_s};
    const map::OpeningHours hours = hours_of(seed % 3 == 0 ? "no @ " + rules.text : "no @ (" + rules.text + ")");
    for (int hour = -24; hour < PaintedRules::kHours; ++hour) {
      for (const int64_t second : {0, 3599}) {
        ASSERT_EQ(hours.holds({first_day_s + int64_t{hour} * 3600 + second}), hour >= 0 && rules.holds(hour))
            << "seed " << seed << ", hour " << hour << ": " << rules.text;
      }
    }
  }
}

}  // namespace
}  // namespace kestrel::import
