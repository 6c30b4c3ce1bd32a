#include "probes/timestamp.h"

#include <algorithm>
#include <charconv>
#include <cmath>
#include <cstring>
#include <ctime>
#include <string>

namespace kestrel::probes {
namespace {

constexpr double kEarliestMs = 1e11;
constexpr double kLatestMs = 1e14;

// Takes digits with an optional fraction off the front. An exponent is left, as a spreadsheet has rounded such a time.
std::optional<double> take_decimal(std::string_view& text) {
  double value = 0;
  const auto [end, failure] = std::from_chars(text.data(), text.data() + text.size(), value, std::chars_format::fixed);
  if (failure != std::errc{}) return std::nullopt;
  text.remove_prefix(end - text.data());
  return value;
}

std::optional<int64_t> parse_count(std::string_view text) {
  const std::optional<double> count = take_decimal(text);
  return count && text.empty() ? unix_ms_of_count(*count) : std::nullopt;
}

// Gives what follows the first of the formats that fits, or null.
const char* take_any(const char* text, std::initializer_list<const char*> formats, std::tm& time) {
  for (const char* format : formats) {
    std::tm tried = time;
    const char* rest = strptime(text, format, &tried);
    if (rest == nullptr) continue;
    time = tried;
    return rest;
  }
  return nullptr;
}

std::optional<int64_t> parse_calendar(const std::string& text) {
  std::tm time{};
  const char* after_date = take_any(text.c_str(), {"%Y-%m-%d", "%Y%m%d"}, time);
  if (after_date == nullptr || (*after_date != 'T' && *after_date != ' ')) return std::nullopt;
  // Without colons, only the count of digits tells which fields there are.
  const char* clock = after_date + 1;
  const size_t digits = std::strspn(clock, "0123456789");
  const char* after_seconds = take_any(clock, {digits == 6 ? "%H%M%S" : "%H:%M:%S"}, time);
  const char* after_time = after_seconds ? after_seconds : take_any(clock, {digits == 4 ? "%H%M" : "%H:%M"}, time);
  if (after_time == nullptr) return std::nullopt;

  std::string_view rest{after_time};
  const double fraction_s = after_seconds && rest.starts_with('.') ? take_decimal(rest).value_or(0) : 0;
  std::tm zone{};
  const char* end = rest == " UTC" ? "" : strptime(text.c_str() + text.size() - rest.size(), "%z", &zone);
  const int day = time.tm_mday;
  const int64_t unix_s = timegm(&time) - zone.tm_gmtoff;
  if (end == nullptr || *end != 0 || time.tm_mday != day) return std::nullopt;
  return unix_s * 1000 + std::llround(fraction_s * 1000);
}

}  // namespace

std::optional<int64_t> unix_ms_of_count(double count) {
  const bool is_in_range = count >= kEarliestMs / 1000 && count < kLatestMs;
  if (!is_in_range) return std::nullopt;
  return std::llround(count < kEarliestMs ? count * 1000 : count);
}

std::optional<int64_t> parse_unix_ms(std::string_view text) {
  std::string pointed{text};
  std::ranges::replace(pointed, ',', '.');
  return text.find_first_of(":T") == std::string_view::npos ? parse_count(pointed) : parse_calendar(pointed);
}

}  // namespace kestrel::probes
