#include "import/read_hours.h"

#include <fmt/ranges.h>

#include <regex>
#include <vector>

#include "import/values.h"
#include "map/hours/schedule.h"

namespace kestrel::import {
namespace {

// An OSM value has at most 255 characters, and std::regex recurses on each.
constexpr size_t kLongestText = 1024;

bool is_known(const std::string& hours) {
  const std::optional<map::OpeningHours> parsed = map::OpeningHours::parse(hours);
  return parsed && !parsed->is_ambiguous();
}

std::string without_seconds(const std::string& rule) {
  static const std::regex kSeconds{R"((\d:\d\d):\d\d)"};
  return is_known(rule) ? rule : std::regex_replace(rule, kSeconds, "$1");
}

// Only those spellings that can mean no other day.
std::string with_usual_days(std::string rule) {
  static const std::pair<std::regex, const char*> kSpellings[] = {
      {std::regex{R"(\bM\b)"}, "Mo"}, {std::regex{R"(\bW(eds)?\b)"}, "We"}, {std::regex{R"(\bF\b)"}, "Fr"}};
  if (is_known(rule)) return rule;
  for (const auto& [odd, usual] : kSpellings) rule = std::regex_replace(rule, odd, usual);
  return rule;
}

// The times of a rule whose days cannot be read, such as "Lun-Ven 07:00-09:00"; empty if it is of no such form. Other
// words before the times may mean "except", so the days must be a range, a list, or a word that is known to be days.
std::string times_on_unknown_days(const std::string& rule) {
  static const std::regex kDaysAndTimes{
      R"(([^\d ,/-]+( *[,/-] *[^\d ,/-]+)+|[a-z]{1,2}|daily|(week|work|school ?)days?|weekends?|spring|summer|autumn|winter) +(\d\d?:\d\d[\d:, -]*))",
      std::regex::icase};
  std::smatch parts;
  return std::regex_match(rule, parts, kDaysAndTimes) && is_known(parts.str(4)) ? parts.str(4) : "";
}

}  // namespace

bool names_dates(std::string_view text) {
  static const std::regex kMonth{R"(\b(jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec))", std::regex::icase};
  return std::regex_search(text.begin(), text.end(), kMonth);
}

ReadHours read_hours(std::string_view text) {
  if (is_known(std::string{text})) return {std::string{text}, std::string{text}, true};
  if (text.size() > kLongestText) return {};
  static const std::regex kComment{R"("[^"]*")"};
  static const std::regex kEmptyComment{R"( *"")"};
  static const std::regex kEndOrLater{R"((- *\d\d?:\d\d)\+)"};
  static const std::regex kOpenEnd{R"((\d:\d\d)( *- *\d\d?:\d\d)?\+)"};
  static const std::regex kOff{R"(\b(off|closed)$)", std::regex::icase};
  // An open end is taken to last until 06:00 on the next day at most.
  constexpr const char* kUntilMorning = "$1-30:00";

  const std::string blanked = std::regex_replace(std::string{text}, kComment, R"("")");
  std::vector<std::string> at_most;
  std::vector<std::string> at_least;
  bool is_whole = true;
  bool is_bounded = true;
  bool ever_sure = false;
  for (const std::string_view item : items_of(blanked)) {
    if (item.empty()) continue;
    const std::string rule = with_usual_days(without_seconds(std::string{item}));
    const std::string plain = std::regex_replace(rule, kEmptyComment, "");
    const bool is_off = std::regex_search(std::regex_replace(std::string{item}, kEmptyComment, ""), kOff);
    const std::string widest = std::regex_replace(plain, kOpenEnd, kUntilMorning);
    // A comment makes open hours unsure.
    const std::string narrowest = std::regex_replace(is_off ? plain : rule, kEndOrLater, "$1");
    is_whole = is_whole && is_known(rule);
    if (const std::string& most = is_off ? narrowest : widest; is_known(most)) {
      at_most.push_back(most);
    } else if (const std::string times = times_on_unknown_days(most); !is_off && !times.empty()) {
      // After a comma, a rule adds to the earlier ones. After a semicolon it would replace them on every day.
      if (at_most.empty()) at_most.emplace_back();
      at_most.back() += fmt::format("{}Mo-Su {}", at_most.back().empty() ? "" : ", ", times);
    } else if (!is_off) {
      is_bounded = false;
    }
    if (const std::string& least = is_off ? widest : narrowest; is_known(least)) {
      at_least.push_back(least);
      ever_sure = ever_sure || !is_off;
    }
  }
  ReadHours read{.is_whole = is_whole && !at_most.empty()};
  if (is_bounded) read.at_most = fmt::to_string(fmt::join(at_most, "; "));
  if (ever_sure || read.is_whole) read.at_least = fmt::to_string(fmt::join(at_least, "; "));
  return read;
}

}  // namespace kestrel::import
