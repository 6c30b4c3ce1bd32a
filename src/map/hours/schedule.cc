#include "map/hours/schedule.h"

#include <algorithm>
#include <array>
#include <cctype>
#include <chrono>
#include <ranges>
#include <span>
#include <string>
#include <tuple>

#include "base/text.h"

namespace kestrel::map {
namespace {

namespace chrono = std::chrono;

constexpr int kDayMinutes = 24 * 60;
// A date is the number yyyymmdd.
constexpr int kYear = 10'000;
constexpr int kMonth = 100;
constexpr int kLastYear = 9999;
constexpr int kNoWeekday = 7;

constexpr std::array<std::string_view, 12> kMonths{"january",   "february", "march",    "april",
                                                   "may",       "june",     "july",     "august",
                                                   "september", "october",  "november", "december"};
constexpr std::array<std::string_view, 7> kWeekdays{"monday", "tuesday",  "wednesday", "thursday",
                                                    "friday", "saturday", "sunday"};

// Runs of letters in lower case, runs of digits, and single other characters.
std::vector<std::string> tokens_of(std::string_view text) {
  const auto kind = [](unsigned char c) { return std::isalpha(c) != 0 ? 1 : std::isdigit(c) != 0 ? 2 : 0; };
  std::vector<std::string> tokens;
  for (size_t at = 0; at < text.size(); ++at) {
    if (text[at] == ' ') continue;
    if (at == 0 || kind(text[at]) == 0 || kind(text[at]) != kind(text[at - 1])) tokens.emplace_back();
    tokens.back() += static_cast<char>(std::tolower(static_cast<unsigned char>(text[at])));
  }
  return tokens;
}

// As yyyymmdd, or as mmdd if `like` has no year.
int date_number(int64_t day, int like) {
  const chrono::year_month_day civil{chrono::sys_days{chrono::days{day}}};
  const auto of_year = static_cast<int>(unsigned{civil.month()} * kMonth + unsigned{civil.day()});
  return like < kYear ? of_year : int{civil.year()} * kYear + of_year;
}

int iso_week(chrono::sys_days day) {
  const chrono::sys_days thursday = day + chrono::days{4 - static_cast<int>(chrono::weekday{day}.iso_encoding())};
  const chrono::sys_days new_year{chrono::year_month_day{thursday}.year() / 1 / 1};
  return static_cast<int>((thursday - new_year).count() / 7 + 1);
}

constexpr std::array<std::pair<std::string_view, int SunTimes::*>, 4> kSunEvents{{{"dawn", &SunTimes::dawn},
                                                                                  {"sunrise", &SunTimes::sunrise},
                                                                                  {"sunset", &SunTimes::sunset},
                                                                                  {"dusk", &SunTimes::dusk}}};

int SunTimes::* sun_event_named(std::string_view word) {
  const auto* const found = std::ranges::find(kSunEvents, word, [](const auto& event) { return event.first; });
  return found == kSunEvents.end() ? nullptr : found->second;
}

}  // namespace

// Goes on after an error, but always forward, and `sound_` remembers it.
class OpeningHours::Parser {
 public:
  explicit Parser(std::string_view text) : tokens_(tokens_of(text)) {}

  std::optional<OpeningHours> run() && {
    for (bool adds = false;; adds = tokens_[at_ - 1] == ",") {
      hours_.rules_.push_back(rule());
      hours_.rules_.back().adds = adds;
      if (!(take(";") || take(",")) || peek().empty()) break;
    }
    return sound_ && peek().empty() ? std::optional{std::move(hours_)} : std::nullopt;
  }

 private:
  struct Date {
    int year = 0;
    int month = 0;
    int day = 0;
  };
  using Starts = bool (Parser::*)(size_t) const;

  Rule rule() {
    const size_t start = at_;
    Rule rule = starts_period() ? period() : days_and_times();
    rule.off = take("off") || take("closed");
    if (!rule.off) take("open");
    require(at_ > start);
    return rule;
  }

  bool starts_period() {
    const std::pair before{at_, sound_};
    const bool has_day = date().day != 0;
    take("t");
    const bool found = has_day && starts_number(0) && starts_time(0) && peek(3) == "-" && starts_date(4);
    std::tie(at_, sound_) = before;
    return found;
  }

  // One that ends on its first day, at an earlier hour, passes midnight as any span does.
  Rule period() {
    const auto [first, start] = date_and_time();
    require(take("-"));
    const auto [last, end] = date_and_time();
    const Range days = range_of(first, last);
    const bool passes_midnight = days.first == days.last && end < start;
    return {.dates = {days}, .times = {{{start}, {end + (passes_midnight ? kDayMinutes : 0)}}}, .is_period = true};
  }

  std::pair<Date, int> date_and_time() {
    const Date day = date();
    require(day.day != 0);
    take("t");
    return {day, time(24)};
  }

  Rule days_and_times() {
    const size_t start = at_;
    Rule rule;
    if (peek() == "24" && peek(1) == "/" && peek(2) == "7") at_ += 3;
    list(&Parser::starts_date, [&] { rule.dates.push_back(dates(rule.dates.empty() ? 0 : rule.dates.back().last)); });
    if (peek() == "week" && starts_number(1) && take("week"))
      list(&Parser::starts_number, [&] { rule.weeks.push_back(weeks()); });
    if (at_ > start) take(":");
    list(&Parser::starts_weekday, [&] { add_weekdays(rule.weekdays); });
    if (at_ > start) take(":");
    list(&Parser::starts_time, [&] { rule.times.push_back(span()); });
    return rule;
  }

  template <typename Read>
  void list(Starts starts, Read read) {
    if (!(this->*starts)(0)) return;
    do {
      read();
    } while (sound_ && peek() == "," && (this->*starts)(1) && take(","));
  }

  // A date with no year comes after the one `before` it in its list, if that has a year.
  Range dates(int before) {
    Date first = date();
    if (first.year == 0 && before >= kYear && before < kLastYear * kYear) {
      first.year = before / kYear + (first.month < before % kYear / kMonth ? 1 : 0);
    }
    Date last = first;
    if (take("+")) {
      require(first.year != 0);
      last = {.year = kLastYear};
    } else if (take("-")) {
      if (first.day == 0 && !starts_date(0)) hours_.is_ambiguous_ = true;
      last = starts_date(0) ? date() : day_after(first, number(1, 31));
    }
    return range_of(first, last);
  }

  Range range_of(Date first, Date last) {
    const int from = first.month * kMonth + first.day;
    const int to = (last.month != 0 ? last.month : 12) * kMonth + (last.day != 0 ? last.day : 31);
    if (first.year != 0 && last.year == 0) last.year = first.year + (to < from ? 1 : 0);
    const Range range{first.year * kYear + from, last.year * kYear + to};
    require(first.year == 0 ? last.year == 0 : range.first <= range.last);
    return range;
  }

  // "Dec 28-03" ends in January.
  static Date day_after(Date first, int day) {
    return {.month = day < first.day ? first.month % 12 + 1 : first.month, .day = day};
  }

  Date date() {
    Date date;
    if (starts_year(0)) date.year = number(1900, kLastYear);
    if (date.year != 0 && peek() == "-" && peek(1).size() == 2 && peek(2) == "-") {
      take("-");
      date.month = number(1, 12);
      take("-");
      date.day = number(1, 31);
    } else if (const int month = index_in(kMonths, peek(), 3); month >= 0) {
      ++at_;
      date.month = month + 1;
      if (starts_number(0) && !starts_year(0) && !starts_time(0)) date.day = number(1, 31);
    }
    return date;
  }

  Range weeks() {
    const int first = number(1, 53);
    return {first, take("-") ? number(1, 53) : first};
  }

  void add_weekdays(std::vector<Weekdays>& weekdays) {
    if (const bool is_public = take("ph"); is_public || take("sh")) {
      hours_.names_holidays_ = true;
      // "SH Mo-Fr" means those weekdays within the holidays.
      const Range within = starts_weekday(0) ? days() : Range{0, 6};
      return weekdays.push_back({.days = is_public ? within : Range{kNoWeekday, kNoWeekday}, .on_holidays = true});
    }
    const Range range = days();
    if (!take("[")) return weekdays.push_back({range});
    do {
      const int sign = take("-") ? -1 : 1;
      const int first = number(1, 5);
      const int last = take("-") ? number(first, 5) : first;
      for (int nth = first; nth <= last; ++nth) weekdays.push_back({range, sign * nth});
    } while (take(","));
    require(take("]"));
  }

  Range days() {
    const int first = weekday();
    return {first, take("-") ? weekday() : first};
  }

  int weekday() {
    const int day = index_in(kWeekdays, peek(), 2);
    require(day >= 0);
    ++at_;
    return day;
  }

  // "sunset-22:00" is empty when the sun sets later, so a span by the sun passes midnight only from evening to morning,
  // or from an event to the small hours.
  Span span() {
    if (starts_dotted_date(0) && starts_dotted_date(4)) hours_.is_ambiguous_ = true;
    const Moment start = moment(24);
    require(take("-"));
    Moment end = moment(48);
    const auto is_morning = [](Moment one) { return one.on({}) < kDayMinutes / 2; };
    const bool by_sun = start.event != nullptr || end.event != nullptr;
    const bool to_small_hours = start.event != nullptr && end.event == nullptr && end.minutes <= 3 * 60;
    if (by_sun ? to_small_hours || (!is_morning(start) && is_morning(end)) : end.minutes <= start.minutes) {
      end.minutes += kDayMinutes;
    }
    return {start, end};
  }

  // Such as "07:30", "sunset" or "(sunset-01:00)".
  Moment moment(int last_hour) {
    const bool has_offset = take("(");
    Moment moment{.event = sun_event_named(peek())};
    if (moment.event == nullptr && !has_offset) return {time(last_hour)};
    require(moment.event != nullptr);
    hours_.names_sun_ = true;
    ++at_;
    if (!has_offset) return moment;
    const bool is_before = take("-");
    require(is_before || take("+"));
    moment.minutes = time(5) * (is_before ? -1 : 1);
    require(take(")"));
    return moment;
  }

  int time(int last_hour) {
    const int hour = number(0, last_hour);
    require(take(":") || take("."));
    return hour * 60 + number(0, 59);
  }

  int number(int lowest, int highest) {
    const int value = parse_number<int>(peek()).value_or(-1);
    require(lowest <= value && value <= highest);
    ++at_;
    return std::clamp(value, lowest, highest);
  }

  static int index_in(std::span<const std::string_view> names, std::string_view word, size_t shortest) {
    const auto found = std::ranges::find_if(names, [&](std::string_view name) { return name.starts_with(word); });
    return word.size() < shortest || found == names.end() ? -1 : static_cast<int>(found - names.begin());
  }

  bool starts_number(size_t ahead) const { return parse_number<int>(peek(ahead)).has_value(); }
  bool starts_year(size_t ahead) const { return starts_number(ahead) && peek(ahead).size() == 4; }
  bool starts_date(size_t ahead) const { return starts_year(ahead) || index_in(kMonths, peek(ahead), 3) >= 0; }
  bool starts_dotted_date(size_t ahead) const {
    const int month = parse_number<int>(peek(ahead + 2)).value_or(0);
    return parse_number<int>(peek(ahead)).value_or(0) >= 1 && peek(ahead + 1) == "." && 1 <= month && month <= 12;
  }
  bool starts_weekday(size_t ahead) const {
    return peek(ahead) == "ph" || peek(ahead) == "sh" || index_in(kWeekdays, peek(ahead), 2) >= 0;
  }
  // In "Dec 24: 08:00-12:00", the 24 is a day.
  bool starts_time(size_t ahead) const {
    if (sun_event_named(peek(ahead + (peek(ahead) == "(" ? 1 : 0))) != nullptr) return true;
    return starts_number(ahead) && (peek(ahead + 1) == ":" || peek(ahead + 1) == ".") && starts_number(ahead + 2) &&
           peek(ahead + 3) != ":";
  }

  std::string_view peek(size_t ahead = 0) const {
    return at_ + ahead < tokens_.size() ? tokens_[at_ + ahead] : std::string_view{};
  }
  bool take(std::string_view token) {
    const bool found = peek() == token;
    at_ += found ? 1 : 0;
    return found;
  }
  void require(bool condition) { sound_ = sound_ && condition; }

  std::vector<std::string> tokens_;
  size_t at_ = 0;
  bool sound_ = true;
  OpeningHours hours_;
};

std::optional<OpeningHours> OpeningHours::parse(std::string_view text) { return Parser{text}.run(); }

bool OpeningHours::Rule::has_day(int64_t day, bool is_holiday) const {
  const chrono::sys_days date{chrono::days{day}};
  const chrono::year_month_day civil{date};
  const auto of_month = static_cast<int>(unsigned{civil.day()});
  const auto days_left = static_cast<int>(unsigned{(civil.year() / civil.month() / chrono::last).day()}) - of_month;
  const auto is_date = [&](Range range) { return range.contains(date_number(day, range.first)); };
  const auto is_week = [&](Range range) { return range.contains(iso_week(date)); };
  const auto is_weekday = [&](Weekdays some) {
    if (some.on_holidays && !is_holiday) return false;
    return some.days.contains(static_cast<int>(chrono::weekday{date}.iso_encoding()) - 1) &&
           (some.nth == 0 || some.nth == (of_month + 6) / 7 || -some.nth == days_left / 7 + 1);
  };
  const auto selects = [](const auto& list, auto test) { return list.empty() || std::ranges::any_of(list, test); };
  return selects(dates, is_date) && selects(weeks, is_week) && selects(weekdays, is_weekday);
}

bool OpeningHours::Rule::has_minute(int64_t day, int minute, const SunTimes& sun) const {
  if (is_period) {
    const int date = date_number(day, dates[0].first);
    return minute >= (date == dates[0].first ? times[0].start.minutes : 0) &&
           minute < (date == dates[0].last ? times[0].end.minutes : kDayMinutes);
  }
  const auto has_it = [&](Span span) { return span.start.on(sun) <= minute && minute < span.end.on(sun); };
  return times.empty() ? minute < kDayMinutes : std::ranges::any_of(times, has_it);
}

// Mappers write "07:00-09:00; 16:00-18:00" and mean both, so only a rule that names days replaces earlier ones.
bool OpeningHours::holds(LocalTime time, const SunTimes& sun, IsHoliday least) const {
  const int64_t day = time.date().time_since_epoch().count();
  const int minute = time.minute_of_day();
  // By the hours of today, and by those of yesterday that run past midnight.
  std::array<bool, 2> holds_by{std::ranges::all_of(rules_, &Rule::off), false};
  bool is_in_period = false;
  for (const Rule& rule : rules_) {
    const bool replaces = !rule.adds && !(rule.dates.empty() && rule.weeks.empty() && rule.weekdays.empty());
    for (const int days_ago : {0, 1}) {
      if (!rule.has_day(day - days_ago, (days_ago == 0 ? time.today : time.yesterday) >= least)) continue;
      const bool has_now = rule.has_minute(day - days_ago, minute + days_ago * kDayMinutes, sun);
      if (!rule.off && rule.is_period) {
        is_in_period = is_in_period || has_now;
      } else if (!rule.off) {
        holds_by[days_ago] = has_now || (holds_by[days_ago] && !replaces);
      } else if (has_now) {
        holds_by = {false, false};
        is_in_period = false;
      } else if (rule.times.empty()) {
        holds_by[days_ago] = false;
      }
    }
  }
  return holds_by[0] || holds_by[1] || is_in_period;
}

std::optional<Schedule> Schedule::parse(std::string_view text) {
  Schedule schedule;
  for (const std::string_view line : split(text, '\n')) {
    if (const auto days = line.starts_with('=') ? parse_number<uint16_t>(line.substr(1)) : std::nullopt) {
      schedule.sure_holidays_ = *days;
      continue;
    }
    if (line.starts_with('@')) {
      const std::vector<int32_t> numbers = parse_numbers<int32_t>(line.substr(1));
      if (numbers.size() != 1 && numbers.size() != 3) return std::nullopt;
      schedule.parts_.back().site = {LocaleId(numbers[0]),
                                     numbers.size() == 3 ? Coordinate{numbers[1], numbers[2]} : Coordinate{}};
      continue;
    }
    if (line == "|") {
      schedule.parts_.emplace_back();
      continue;
    }
    if (!line.starts_with('+') && !line.starts_with('-')) return std::nullopt;
    Line& parsed = schedule.parts_.back().lines.emplace_back(Line{.holds = line.front() == '+'});
    if (line.size() == 1) continue;
    for (const std::string_view part : split(line.substr(1), '&')) {
      std::optional<OpeningHours> hours = OpeningHours::parse(part);
      if (!hours) return std::nullopt;
      parsed.hours.push_back(std::move(*hours));
    }
  }
  return schedule;
}

bool Schedule::holds(const Clock& now_at) const {
  return std::ranges::any_of(parts_, [&](const Part& part) {
    const std::pair<LocalTime, SunTimes> now = now_at(part.site);
    const auto holds_with = [&](IsHoliday least) {
      const auto hold = [&](const OpeningHours& hours) { return hours.holds(now.first, now.second, least); };
      bool holds = false;
      for (const Line& line : part.lines) {
        if (std::ranges::all_of(line.hours, hold)) holds = line.holds;
      }
      return holds;
    };
    return holds_with(IsHoliday::kYes) || holds_with(IsHoliday::kMaybe);
  });
}

bool Schedule::names_sun() const {
  const auto names_it = [](const Line& line) { return std::ranges::any_of(line.hours, &OpeningHours::names_sun); };
  return std::ranges::any_of(parts_, [&](const Part& part) { return std::ranges::any_of(part.lines, names_it); });
}

}  // namespace kestrel::map
