#include "import/holiday_file.h"

#include <algorithm>
#include <boost/algorithm/string/case_conv.hpp>
#include <boost/locale/encoding_utf.hpp>
#include <chrono>
#include <cstring>
#include <fstream>
#include <map>
#include <regex>

#include "base/line_reader.h"
#include "base/text.h"

namespace kestrel::import {
namespace {

constexpr size_t kMostBytes = size_t{16} << 20;
// std::regex recurses on each character.
constexpr size_t kLongestLine = 2000;

// What a header says that a column holds. Kestrel knows no districts, and "CA" in such a column is not Canada.
enum class Column : uint8_t { kAnything, kName, kPlace, kDistrict, kIsHoliday };

// Spreadsheets and PowerShell save "Unicode text" as UTF-16.
std::string as_utf8(std::string bytes) {
  const bool is_big_endian = bytes.starts_with("\xFE\xFF");
  if (!is_big_endian && !bytes.starts_with("\xFF\xFE")) return bytes;
  std::u16string units(bytes.size() / 2, 0);
  for (size_t at = 0; is_big_endian && at + 1 < bytes.size(); at += 2) std::swap(bytes[at], bytes[at + 1]);
  std::memcpy(units.data(), bytes.data(), units.size() * 2);
  return boost::locale::conv::utf_to_utf<char>(units);
}

LineReader lines_of(const std::filesystem::path& file) {
  std::string bytes(kMostBytes, 0);
  std::ifstream in{file, std::ios::binary};
  if (in.read(bytes.data(), std::ssize(bytes))) {
    fail(Code::kInvalidArgument, "{} is too large for a list of holidays", file.string());
  }
  if (!in.eof()) fail(Code::kInvalidArgument, "cannot read {}: {}", file.string(), std::strerror(errno));
  bytes.resize(in.gcount());
  return LineReader::of_text(as_utf8(std::move(bytes)), file.string());
}

// "Bridge day #2" is a name, and a place may follow it.
std::string_view without_comment(std::string_view line) {
  for (size_t at = line.find('#'); at != std::string_view::npos; at = line.find('#', at + 1)) {
    const std::string_view before = line.substr(0, at);
    if (simplified(before).empty() || !parse_number<int>(line.substr(at + 1, 1))) return before;
  }
  return line;
}

std::vector<std::string> cells_of(std::string_view line) {
  std::vector<std::string> cells{1};
  bool is_quoted = false;
  for (const char letter : line) {
    if (letter == '"') {
      is_quoted = !is_quoted;
    } else if (!is_quoted && std::string_view{",;\t|"}.find(letter) != std::string_view::npos) {
      cells.emplace_back();
    } else {
      cells.back() += letter;
    }
  }
  for (std::string& cell : cells) cell = std::string{trimmed(cell)};
  return cells;
}

Column column_named(std::string_view cell) {
  static const std::regex kPlace{"(country|countries|place|where|zone|timezone|tz)(code|name|id)?"};
  static const std::regex kDistrict{
      "(state|province|region|subdiv|subdivision|location|county|counties|city|metro|market)(code|name|id)?"};
  static const std::regex kName{".*name|holiday|description|comment|note"};
  const std::string name = simplified(cell);
  if (name == "isholiday") return Column::kIsHoliday;
  if (std::regex_match(name, kPlace)) return Column::kPlace;
  if (std::regex_match(name, kDistrict)) return Column::kDistrict;
  return std::regex_match(name, kName) ? Column::kName : Column::kAnything;
}

class Reader {
 public:
  explicit Reader(LineReader lines) : lines_(std::move(lines)) {}

  std::vector<GivenHoliday> read() && {
    while (const std::optional<std::string_view> line = lines_.next()) {
      if (const std::string_view damage = LineReader::damage_in(*line); !damage.empty()) refuse(damage);
      const std::string_view text = without_comment(*line);
      if (text.size() > kLongestLine) refuse("it is too long; give one date to a line");
      if (!std::ranges::all_of(cells_of(text), &std::string::empty)) read_line(std::string{text});
    }
    if (holidays_.empty())
      fail(Code::kInvalidArgument, "{} has no dates; give one to a line, as 2026-12-25", lines_.name());
    return std::move(holidays_);
  }

 private:
  void read_line(std::string line) {
    GivenHoliday given{.source = fmt::format("{} line {}", lines_.name(), lines_.line_number())};
    while (const std::optional<Circle> circle = take_circle(line)) given.circles.push_back(*circle);
    const std::optional<map::Holiday> holiday = take_date(line);
    if (!holiday) return read_header(line);
    if (take_date(line)) refuse("it has two dates; give each day a line of its own");
    given.holiday = *holiday;
    const std::vector<std::string> cells = cells_of(line);
    for (size_t i = 0; i < cells.size(); ++i) {
      if (!cells[i].empty()) read_cell(cells[i], i < columns_.size() ? columns_[i] : Column::kAnything, given);
    }
    holidays_.push_back(std::move(given));
  }

  void read_header(const std::string& line) {
    static const std::regex kHeader{R"(\D*(date|day|data|datum|fecha|\bds\b)\D*(\d{4}\W*)?)", std::regex::icase};
    if (!std::regex_match(line, kHeader) ||
        (!holidays_.empty() && simplified(line).find("date") == std::string::npos)) {
      refuse(fmt::format(R"("{:.40}" has no date such as 2026-12-25, with the year first)", trimmed(line)));
    }
    columns_.clear();
    std::ranges::transform(cells_of(line), std::back_inserter(columns_), column_named);
  }

  // These two remove what they find from the line.
  std::optional<map::Holiday> take_date(std::string& line) const {
    static const std::regex kDate{
        R"((\bnot[ \t]+)?(?:(\d{4})[-/.](\d\d?)[-/.](\d+)|(\d+)\.(\d\d?)\.(\d{4,}))(?:[T ]00:00[:.0]*Z?)?)",
        std::regex::icase};
    static const std::regex kGoesOn{R"(^( *(-|\.\.|/|to|–) *\d+\b|[T ]\d\d:\d\d))"};
    std::smatch found;
    if (!std::regex_search(line, found, kDate)) return std::nullopt;
    const auto part = [&](int year_first, int day_first) {
      return found.str(found[2].matched ? year_first : day_first);
    };
    const std::chrono::year year{parse_number<int16_t>(part(2, 7)).value_or(0)};
    const std::chrono::year_month_day date =
        year / parse_number<uint8_t>(part(3, 6)).value_or(0) / parse_number<uint8_t>(part(4, 5)).value_or(0);
    if (!date.ok() || part(4, 5).size() > 2 || int{year} < 1970 || int{year} > 2199)
      refuse(fmt::format(R"("{:.40}" is no date)", found.str()));
    if (std::regex_search(found.suffix().str(), kGoesOn))
      refuse("a holiday is one whole day; give each a line of its own");
    const map::Holiday holiday{static_cast<int32_t>(std::chrono::sys_days{date}.time_since_epoch().count()),
                               found[1].matched ? map::IsHoliday::kNo : map::IsHoliday::kYes};
    line.erase(found.position(), found.length());
    return holiday;
  }

  std::optional<Circle> take_circle(std::string& line) const {
    static const std::regex kCircle{R"(within +([\d.]+) *km +of +([-\d.]+ *, *[-\d.]+))", std::regex::icase};
    static const std::regex kAttempt{R"(\bwithin\b|\d *km\b|\d\.\d+ *[,; ] *-?\d+\.\d)", std::regex::icase};
    std::smatch found;
    if (!std::regex_search(line, found, kCircle) && !std::regex_search(line, kAttempt)) return std::nullopt;
    const double km = parse_number<double>(found.str(1)).value_or(0);
    const Result<Coordinate> centre = parse_place(found.str(2));
    if (km <= 0 || !centre) refuse(R"(write a circle as "within 15 km of LON,LAT")");
    line.erase(found.position(), found.length());
    return Circle{*centre, km * 1000};
  }

  // A cell may have places, and then a name.
  void read_cell(const std::string& cell, Column column, GivenHoliday& given) const {
    static const std::regex kPlace{
        R"(^([A-Z]{2}(-[A-Z0-9]+)?|(A(frica|merica|ntarctica|rctic|sia|tlantic|ustralia)|Europe|Indian|Pacific|Etc|US)/[^ ,]+)([ ,]+|$))"};
    if (column == Column::kName) return;
    if (column == Column::kDistrict) refuse_place(cell);
    static const std::regex kDenial{R"(\bnot\b)", std::regex::icase};
    static const std::regex kFalse{"false|no|0", std::regex::icase};
    if (std::regex_search(cell, kDenial) || (column == Column::kIsHoliday && std::regex_match(cell, kFalse)))
      refuse(R"(write a day that is no holiday as "not 2026-12-26")");
    // In "US,CA" the second is a state, and not Canada.
    static const std::regex kCode{"[A-Z]{2}"};
    if (!given.countries.empty() && std::regex_match(cell, kCode))
      refuse(R"(write several countries in one cell, as "PT ES"; no states are known)");
    // "Fr" is a weekday, and "no" an answer.
    static const std::regex kNoCode{"[A-Z][a-z]|no"};
    if ((column == Column::kPlace || !std::regex_match(cell, kNoCode)) && add_country(cell, given)) return;
    std::vector<std::string> places;
    std::string name = cell;
    for (std::smatch found; std::regex_search(name, found, kPlace); name = found.suffix())
      places.push_back(found.str(1));
    static const std::regex kMeantAsPlace{R"([A-Z]{3}|\w+/\w+|[a-z]{2}( [a-z]{2})+)"};
    if (!name.empty() && (column == Column::kPlace || std::regex_match(name, kMeantAsPlace))) refuse_place(name);
    if (!name.empty()) given.guessed_name = cell;
    // Such as "ST PATRICK'S DAY".
    if (!name.empty() && std::ranges::none_of(cell, [](char letter) { return 'a' <= letter && letter <= 'z'; })) return;
    for (const std::string& place : places) {
      if (add_country(place, given)) continue;
      if (!given.zones.emplace_back(world().zone_named(place)).valid()) refuse_place(place);
    }
  }

  static bool add_country(std::string_view text, GivenHoliday& given) {
    static const std::map<std::string, std::string_view> kCodes = [] {
      std::map<std::string, std::string_view> codes{
          {"uk", "GB"}, {"united kingdom", "GB"}, {"usa", "US"}, {"south korea", "KR"}};
      for (const World::Country& one : world().countries) {
        for (const std::string_view name : {one.code, one.name})
          codes[boost::to_lower_copy(std::string{name})] = one.code;
      }
      return codes;
    }();
    const auto found = kCodes.find(boost::to_lower_copy(std::string{text}));
    if (found != kCodes.end()) given.countries.push_back(found->second);
    return found != kCodes.end();
  }

  [[noreturn]] void refuse_place(std::string_view place) const {
    refuse(fmt::format(R"("{:.40}" is no known place; give a country as PT, a time zone as America/Chicago, )"
                       R"(or a circle as "within 15 km of LON,LAT", and put other text after a #)",
                       place));
  }

  [[noreturn]] void refuse(std::string_view cause) const {
    fail(Code::kInvalidArgument, "{} line {}: {}", lines_.name(), lines_.line_number(), cause);
  }

  LineReader lines_;
  std::vector<Column> columns_;
  std::vector<GivenHoliday> holidays_;
};

}  // namespace

std::vector<GivenHoliday> read_holiday_file(const std::filesystem::path& file) { return Reader{lines_of(file)}.read(); }

}  // namespace kestrel::import
