#include "base/text_table.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <numeric>
#include <utility>

#include "base/text.h"

namespace kestrel {
namespace {

// So that one stray quote cannot swallow an endless stream.
constexpr size_t kMaxLinesInCell = 20;
constexpr size_t kMaxTitleLines = 10;
constexpr size_t kMaxBytesQuoted = 40;

// The separator that a line has most of outside quotes. Commas count half, as they may be decimal commas.
char separator_of(std::string_view line) {
  constexpr std::string_view kSeparators = "\t;|,";
  std::array<int, kSeparators.size()> votes{};
  bool quoted = false;
  for (const char letter : line) {
    quoted ^= letter == '"';
    if (const size_t index = kSeparators.find(letter); !quoted && index != std::string_view::npos) {
      votes[index] += letter == ',' ? 1 : 2;
    }
  }
  return votes == decltype(votes){} ? ',' : kSeparators[std::ranges::max_element(votes) - votes.begin()];
}

template <typename T>
std::optional<T> parse(std::string_view text) {
  if (text.starts_with('+')) text.remove_prefix(1);
  return parse_number<T>(text);
}

std::optional<double> parse_decimal(std::string digits) {
  std::ranges::replace(digits, ',', '.');
  return parse<double>(digits);
}

// "1,200" beside "8.5", or "1.200" beside "8,5".
bool may_group_thousands(std::string_view number, const std::vector<std::string>& row) {
  const size_t mark = number.find_first_of(".,");
  if (mark == std::string_view::npos || number.size() - mark != 4) return false;
  return std::ranges::any_of(row, [other_mark = number[mark] == '.' ? ',' : '.'](const std::string& cell) {
    return cell.find(other_mark) != std::string::npos && parse_decimal(cell);
  });
}

}  // namespace

TextTable::TextTable(LineReader lines, std::vector<Column> columns)
    : lines_(std::move(lines)), columns_(std::move(columns)), places_(columns_.size()) {
  std::iota(places_.begin(), places_.end(), 0);
  read_start();
}

// A line with one cell is a title, provided that a header follows.
void TextTable::read_start() {
  const auto is_filled = [](const std::string& cell) { return !cell.empty(); };
  const auto is_name = [&](const std::string& cell) { return column_named(cell) != kAbsent; };
  const auto is_number = [](const std::string& cell) { return parse<double>(cell).has_value(); };
  std::vector<size_t> titles;
  while (titles.size() <= kMaxTitleLines && (separator_ = 0, read_row())) {
    if (is_blank()) continue;
    if (std::ranges::any_of(cells_, is_name) && std::ranges::none_of(cells_, is_number)) return take_header();
    holds_first_row_ = std::ranges::count_if(cells_, is_filled) > 1 && !cells_[0].starts_with('#');
    if (holds_first_row_) break;
    if (!cells_[0].starts_with('#')) titles.push_back(line_number_);
  }
  if (titles.empty()) return;
  fail(Code::kInvalidArgument, "{} line {}: one cell only; separate the columns by commas, semicolons or tabs",
       lines_.name(), titles.front());
}

size_t TextTable::column_named(std::string_view cell) const {
  const std::string wanted = simplified(cell);
  for (size_t column = 0; column < columns_.size(); ++column) {
    if (std::ranges::find(columns_[column].names, wanted, simplified) != columns_[column].names.end()) return column;
  }
  return kAbsent;
}

void TextTable::take_header() {
  header_ = cells_;
  places_.assign(columns_.size(), kAbsent);
  for (size_t place = 0; place < header_.size(); ++place) {
    const size_t column = column_named(header_[place]);
    if (column == kAbsent) {
      if (!header_[place].empty()) ignored_.push_back(header_[place]);
    } else if (const size_t earlier = std::exchange(places_[column], place); earlier != kAbsent) {
      throw Failure{fault(fmt::format(R"(both "{}" and "{}" name the column {}; remove one)", header_[earlier],
                                      header_[place], columns_[column].names[0]))
                        .value()};
    }
  }
  for (size_t column = 0; column < columns_.size(); ++column) {
    if (!columns_[column].required || places_[column] != kAbsent) continue;
    throw Failure{fault(fmt::format("the header has no column {}", columns_[column].names[0])).value()};
  }
}

bool TextTable::next() {
  if (std::exchange(holds_first_row_, false)) return true;
  while (read_row()) {
    if (is_blank() || cells_ == header_) continue;
    // A separator too many would shift the cells after it into other columns.
    while (cells_.size() > header_.size() && cells_.back().empty()) cells_.pop_back();
    if (!header_.empty() && cells_.size() > header_.size()) {
      malformed_ = fmt::format("{} cells, but the header has {}", cells_.size(), header_.size());
    }
    return true;
  }
  return false;
}

bool TextTable::is_blank() const { return malformed_.empty() && std::ranges::all_of(cells_, &std::string::empty); }

bool TextTable::read_row() {
  const std::optional<std::string_view> line = lines_.next();
  if (!line) return false;
  if (separator_ == 0) separator_ = separator_of(*line);
  line_number_ = lines_.line_number();
  cells_.clear();
  malformed_.clear();
  for (std::string_view rest = *line;;) {
    std::string& cell = cells_.emplace_back();
    while (rest.starts_with(' ')) rest.remove_prefix(1);
    if (rest.starts_with('"') && !read_quoted(rest, cell)) malformed_ = "a quote is never closed";
    const size_t end = std::min(rest.find(separator_), rest.size());
    cell += rest.substr(0, end);
    if (const std::string_view bare = trimmed(cell); bare.size() < cell.size()) cell = std::string{bare};
    if (end == rest.size()) return true;
    rest.remove_prefix(end + 1);
  }
}

// Moves `rest` from an opening quote to behind the closing one, which may end a cell on a later line. If there is none,
// the row ends here, and the lines that were searched are left to be rows of their own.
bool TextTable::read_quoted(std::string_view& rest, std::string& cell) {
  std::vector<std::string> later_lines;
  rest.remove_prefix(1);
  while (true) {
    const size_t quote = rest.find('"');
    cell += rest.substr(0, quote);
    if (quote == std::string_view::npos) {
      const auto line = later_lines.size() < kMaxLinesInCell ? lines_.next() : std::nullopt;
      if (!line) break;
      later_lines.emplace_back(rest = *line);
      cell += '\n';
      continue;
    }
    rest.remove_prefix(quote + 1);
    if (!rest.starts_with('"')) {
      if (later_lines.empty() || trimmed(rest.substr(0, rest.find(separator_))).empty()) return true;
      break;
    }
    cell += '"';
    rest.remove_prefix(1);
  }
  lines_.put_back(later_lines);
  rest = {};
  return false;
}

Result<std::string_view> TextTable::text(size_t column) const {
  if (!malformed_.empty()) return fault(malformed_);
  const std::string_view cell = places_[column] < cells_.size() ? std::string_view{cells_[places_[column]]} : "";
  if (cell.empty() && columns_[column].required) return fault(fmt::format("{} is missing", columns_[column].names[0]));
  return cell;
}

Result<double> TextTable::number(size_t column) const {
  const Result<std::string_view> cell = text(column);
  if (!cell) return error_of(cell);
  const std::optional<double> value = parse_decimal(std::string{*cell});
  if (!value || !std::isfinite(*value)) return fault(column, "is not a number");
  if (may_group_thousands(*cell, cells_)) {
    return fault(column, "is unclear, as the row's numbers have both points and commas; leave out thousands marks");
  }
  return *value;
}

Result<std::optional<double>> TextTable::optional_number(size_t column) const {
  constexpr std::array<std::string_view, 7> kNoValue{"", "na", "nan", "null", "none", "nil", "n"};
  const Result<std::string_view> cell = text(column);
  if (!cell) return error_of(cell);
  if (std::ranges::find(kNoValue, simplified(*cell)) != kNoValue.end()) return std::optional<double>{};
  return number(column).map([](double value) { return std::optional{value}; });
}

Result<int64_t> TextTable::integer(size_t column) const {
  Result<std::string_view> cell = text(column);
  if (!cell) return error_of(cell);
  if (cell->ends_with(".0") || cell->ends_with(",0")) cell->remove_suffix(2);
  const std::optional<int64_t> value = parse<int64_t>(*cell);
  if (!value) return fault(column, "is not a whole number written out in digits");
  return *value;
}

tl::unexpected<Error> TextTable::fault(std::string_view cause) const {
  return error(Code::kInvalidArgument, "{} line {}: {}", lines_.name(), line_number_, cause);
}

tl::unexpected<Error> TextTable::fault(size_t column, std::string_view cause) const {
  const std::string_view cell = text(column).value_or("");
  return fault(fmt::format(R"({} "{}{}" {})", columns_[column].names[0], cell.substr(0, kMaxBytesQuoted),
                           cell.size() > kMaxBytesQuoted ? "..." : "", cause));
}

}  // namespace kestrel
