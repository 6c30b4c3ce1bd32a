#include "base/text_table.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <numeric>
#include <set>
#include <span>
#include <utility>

#include "base/text.h"

namespace kestrel {
namespace {

// So that one stray quote cannot swallow an endless stream.
constexpr size_t kMaxLinesInCell = 20;
constexpr size_t kMaxTitleLines = 10;
// That make a header, since one alone may be a value.
constexpr size_t kFewestNames = 2;
constexpr size_t kMaxBytesQuoted = 40;
constexpr std::string_view kSeparators = "\t;|,";

size_t count_outside_quotes(std::string_view line, char wanted) {
  bool quoted = false;
  return std::ranges::count_if(line, [&](char letter) {
    quoted ^= letter == '"';
    return !quoted && letter == wanted;
  });
}

std::string_view up_to_lone_quote(std::string_view text) {
  size_t quote = text.find('"');
  while (quote != std::string_view::npos && text.substr(quote).starts_with(R"("")")) quote = text.find('"', quote + 2);
  return text.substr(0, quote);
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

bool is_number(std::string_view cell) { return parse_decimal(std::string{trimmed(cell)}).has_value(); }

bool is_no_value(std::string_view cell) {
  constexpr std::array<std::string_view, 7> kNoValue{"", "na", "nan", "null", "none", "nil", "n"};
  // Other scripts' digits and words simplify to nothing too, and they do mean something.
  constexpr std::array<std::string_view, 4> kWideBlanks{"\u00a0", "\u2013", "\u2014", "\u2212"};
  if (std::ranges::any_of(cell, [](unsigned char byte) { return byte >= 0x80; }))
    return std::ranges::find(kWideBlanks, trimmed(cell)) != kWideBlanks.end();
  return std::ranges::find(kNoValue, simplified(cell)) != kNoValue.end();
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
  std::vector<size_t> titles;
  while (titles.size() <= kMaxTitleLines && (separator_ = 0, read_row())) {
    if (is_blank()) continue;
    if (cells_.empty()) throw Failure{fault(malformed_).value()};
    if (std::ranges::any_of(cells_, is_name) && std::ranges::none_of(cells_, is_number)) return take_header();
    // A driver's id may be "#17".
    const bool is_comment = cells_[0].starts_with('#') && !could_be_a_row({cells_.begin(), cells_.end()});
    holds_first_row_ = std::ranges::count_if(cells_, is_filled) > 1 && !is_comment;
    if (holds_first_row_) break;
    if (!is_comment) titles.push_back(line_number_);
  }
  if (titles.empty()) return;
  fail(Code::kInvalidArgument, "{} line {}: one cell only; separate the columns by commas, semicolons or tabs",
       lines_.name(), titles.front());
}

// The one that parts the first cells into the most numbers and names, since free text may follow them. Else the one
// that the line has most of. Commas then count half, as they may be decimal commas.
char TextTable::separator_of(std::string_view line) const {
  const auto merit = [&](char separator) {
    const size_t count = count_outside_quotes(line, separator);
    std::vector<std::string_view> cells = split(line, separator);
    cells.resize(count == 0 ? 0 : std::min(cells.size(), required_columns()));
    const auto is_known = [&](std::string_view cell) {
      if (cell.size() > 1 && cell.front() == '"' && cell.back() == '"') cell = cell.substr(1, cell.size() - 2);
      return is_number(cell) || column_named(cell) != kAbsent;
    };
    return std::pair{std::ranges::count_if(cells, is_known), count * (separator == ',' ? 1 : 2)};
  };
  const char best = std::ranges::max(kSeparators, {}, merit);
  return merit(best).second == 0 ? ',' : best;
}

size_t TextTable::required_columns() const { return std::ranges::count(columns_, true, &Column::required); }
size_t TextTable::headless_columns() const { return std::ranges::count(columns_, false, &Column::needs_header); }

size_t TextTable::column_named(std::string_view cell) const {
  const std::string wanted = simplified(cell);
  for (size_t column = 0; column < columns_.size(); ++column) {
    if (std::ranges::find(columns_[column].names, wanted, simplified) != columns_[column].names.end()) return column;
  }
  return kAbsent;
}

void TextTable::take_header() {
  header_ = cells_;
  cells_in_row_ = fewest_cells_before_ = header_.size();
  places_.assign(columns_.size(), kAbsent);
  for (size_t place = 0; place < header_.size(); ++place) {
    const size_t column = column_named(header_[place]);
    if (column == kAbsent) {
      if (!header_[place].empty() && std::ranges::count(ignored_, header_[place]) == 0)
        ignored_.push_back(header_[place]);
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
  if (std::exchange(holds_first_row_, false)) {
    cells_in_row_ = cells_.size();
    // Columns that are ignored may hold names, but hardly all. One name has run into the row's last cell.
    refuse_header_within_row(std::max(kFewestNames, required_columns() - 1));
    refuse_rows_run_together();
    return true;
  }
  while (read_row()) {
    if (is_blank()) continue;
    if (required_columns_named(/*skips_ignored=*/false) >= kFewestNames && std::ranges::none_of(cells_, is_number)) {
      take_header();
      continue;
    }
    if (!cells_.empty()) {
      fewest_cells_before_ = fewest_cells_before_ == 0 ? cells_in_row_ : std::min(fewest_cells_before_, cells_in_row_);
      cells_in_row_ = cells_.size();
    }
    refuse_header_within_row(kFewestNames);
    // A separator too many would shift the cells after it into other columns.
    while (cells_.size() > header_.size() && cells_.back().empty()) cells_.pop_back();
    if (!header_.empty() && cells_.size() > header_.size() && !is_rest_a_comment()) {
      malformed_ = fmt::format("{} cells, but the header has {}", cells_.size(), header_.size());
    }
    if (header_.empty()) refuse_rows_run_together();
    return true;
  }
  return false;
}

// As where files were joined, and one had no last line end. The first sound row stands in for a header.
void TextTable::refuse_rows_run_together() {
  const bool is_first = cells_in_first_row_ == 0;
  if (holds_second_row(headless_columns()) || (is_first && holds_second_row(cells_.size()) && is_next_row_narrower())) {
    malformed_ = "another row starts within this one; is a line end missing?";
  } else if (is_first) {
    cells_in_first_row_ = cells_.size();
  } else if (cells_.size() > std::max(headless_columns(), cells_in_first_row_) && !is_free_text(cells_.size() - 1)) {
    malformed_ = fmt::format("{} cells, but the first row has {}", cells_.size(), cells_in_first_row_);
  }
}

// Whether there is one whose telltale value comes before that place. Its first cell is joined to the first row's last.
bool TextTable::holds_second_row(size_t before_place) const {
  const auto telltale = std::ranges::find_if(columns_, &Column::is_telltale);
  if (telltale == columns_.end()) return false;
  const size_t own = telltale - columns_.begin();
  const size_t required = required_columns();
  for (size_t start = required - 1; start + required <= cells_.size() && start + own < before_place; ++start) {
    const auto second = std::span{cells_}.subspan(start, required);
    if (telltale->is_telltale(second[own]) && could_be_a_row({second.begin(), second.end()})) return true;
  }
  return false;
}

// True if there is none. It is left to be read.
bool TextTable::is_next_row_narrower() {
  std::vector<std::string> later_lines;
  while (const std::optional<std::string_view> line = lines_.next()) {
    if (!trimmed(later_lines.emplace_back(*line)).empty() || later_lines.size() == kMaxLinesInCell) break;
  }
  lines_.put_back(later_lines);
  return later_lines.empty() || count_outside_quotes(later_lines.back(), separator_) + 1 < cells_.size();
}

size_t TextTable::required_columns_named(bool skips_ignored) const {
  std::set<size_t> named;
  for (size_t place = 0; place < cells_.size(); ++place) {
    if (is_free_text(place) || is_number(cells_[place]) || (skips_ignored && is_ignored(place))) continue;
    const size_t column = column_named(cells_[place]);
    if (column != kAbsent && columns_[column].required) named.insert(column);
  }
  return named.size();
}

bool TextTable::is_ignored(size_t place) const {
  return place < (header_.empty() ? cells_in_first_row_ : header_.size()) && std::ranges::count(places_, place) == 0;
}

// Where a file with no last line end is joined to one with another header, the rows after it would be misread.
void TextTable::refuse_header_within_row(size_t fewest_names) const {
  if (required_columns_named(/*skips_ignored=*/true) < fewest_names) return;
  const bool is_same = !header_.empty() && cells_.size() > header_.size() &&
                       std::equal(header_.rbegin(), header_.rend() - 1, cells_.rbegin());
  if (!is_same) throw Failure{fault("a header follows a row on the same line; put a line end between them").value()};
}

// From the header's last column on. A number there may be a shifted cell, or part of another row.
bool TextTable::is_rest_a_comment() const {
  const size_t last = header_.size() - 1;
  return is_free_text(last) && std::ranges::none_of(std::span{cells_}.subspan(last), is_number);
}

bool TextTable::is_blank() const { return malformed_.empty() && std::ranges::all_of(cells_, &std::string::empty); }

bool TextTable::is_free_text(size_t place) const {
  const auto column = std::ranges::find(columns_, true, &Column::is_free_text);
  if (column == columns_.end()) return false;
  const size_t own = places_[column - columns_.begin()];
  return header_.empty() ? place >= own : place == own;
}

bool TextTable::could_be_a_row(const std::vector<std::string_view>& cells) const {
  for (size_t column = 0; column < columns_.size(); ++column) {
    if (columns_[column].is_numeric && places_[column] < cells.size() && !is_number(cells[places_[column]]))
      return false;
  }
  return cells.size() >= required_columns() && std::ranges::count_if(cells, is_number) >= 2;
}

// A damaged line has no cells.
bool TextTable::read_row() {
  const std::optional<std::string_view> line = lines_.next();
  if (!line) return false;
  line_number_ = lines_.line_number();
  cells_.clear();
  quoted_bytes_.clear();
  malformed_ = LineReader::damage_in(*line);
  if (!malformed_.empty()) return true;
  if (separator_ == 0) separator_ = separator_of(*line);
  for (std::string_view rest = *line;;) {
    std::string& cell = cells_.emplace_back();
    while (rest.starts_with(' ')) rest.remove_prefix(1);
    if (rest.starts_with('"') && !read_quoted(rest, cell) && !is_free_text(cells_.size() - 1)) {
      malformed_ = "a quote is never closed";
    }
    if (!cell.empty()) quoted_bytes_[cells_.size() - 1] = trimmed(cell).size();
    const size_t end = std::min(rest.find(separator_), rest.size());
    cell += rest.substr(0, end);
    if (const std::string_view bare = trimmed(cell); bare.size() < cell.size()) cell = std::string{bare};
    if (end == rest.size()) return true;
    rest.remove_prefix(end + 1);
  }
}

// Moves `rest` from an opening quote to behind the closing one, which may end a cell on a later line. If there is none,
// or the cell would swallow a row, the row ends here, and the lines that were searched are left to be rows of their
// own.
bool TextTable::read_quoted(std::string_view& rest, std::string& cell) {
  std::vector<std::string> later_lines;
  rest.remove_prefix(1);
  while (true) {
    const size_t quote = rest.find('"');
    const bool spans_lines = quote == std::string_view::npos || !later_lines.empty();
    if (spans_lines && could_be_a_row(split(up_to_lone_quote(rest), separator_))) break;
    cell += rest.substr(0, quote);
    if (quote == std::string_view::npos) {
      const auto line = later_lines.size() < kMaxLinesInCell ? lines_.next() : std::nullopt;
      if (!line) break;
      later_lines.emplace_back(rest = *line);
      if (!LineReader::damage_in(rest).empty()) break;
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
  const Result<std::string_view> cell = text(column);
  if (!cell) return error_of(cell);
  if (is_no_value(*cell)) return std::optional<double>{};
  return number(column).map([](double value) { return std::optional{value}; });
}

size_t TextTable::numbers_from(size_t column) const {
  if (!header_.empty() || column >= cells_.size()) return 0;
  const auto rest = std::span{cells_}.subspan(column);
  const auto is_text = [](const std::string& cell) { return !is_number(cell) && !is_no_value(cell); };
  return std::count_if(rest.begin(), std::ranges::find_if(rest, is_text), is_number);
}

std::vector<std::vector<std::string_view>> TextTable::readings_of_rest() const {
  const size_t first = std::ranges::max(std::span{places_}.first(required_columns())) + 1;
  if (first >= cells_.size()) return {};
  const auto rest = std::span{cells_}.subspan(first);
  std::vector<std::vector<std::string_view>> readings;
  readings.emplace_back(rest.begin(), rest.end());
  for (size_t place = first; place < cells_.size(); ++place) {
    const size_t quoted = quoted_bytes_.contains(place) ? quoted_bytes_.at(place) : 0;
    for (const char separator : kSeparators) {
      if (cells_[place].find(separator, quoted) != std::string::npos)
        readings.push_back(split(cells_[place], separator));
    }
  }
  return readings;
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
