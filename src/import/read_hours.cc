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

}  // namespace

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
    const std::string rule = without_seconds(std::string{item});
    const std::string plain = std::regex_replace(rule, kEmptyComment, "");
    const bool is_off = std::regex_search(std::regex_replace(std::string{item}, kEmptyComment, ""), kOff);
    const std::string widest = std::regex_replace(plain, kOpenEnd, kUntilMorning);
    // A comment makes open hours unsure.
    const std::string narrowest = std::regex_replace(is_off ? plain : rule, kEndOrLater, "$1");
    is_whole = is_whole && is_known(rule);
    if (const std::string& most = is_off ? narrowest : widest; is_known(most)) {
      at_most.push_back(most);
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
