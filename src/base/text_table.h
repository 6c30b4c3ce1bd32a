// CSV as people really save it: with commas, semicolons, tabs or bars, quotes, blank rows, a title, a header or none.
//
//   enum { kFrom, kTo, kKmh };
//   TextTable table{LineReader::open(path), {{{"from", "from_osm_node"}}, {{"to"}}, {{"kmh", "speed"}}}};
//   while (table.next()) use(value_or_fail(table.integer(kFrom)), value_or_fail(table.number(kKmh)));
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/error.h"
#include "base/line_reader.h"

namespace kestrel {

class TextTable {
 public:
  struct Column {
    // What a header may call it, the usual name first. Letter case, spaces and punctuation do not matter.
    std::vector<std::string_view> names;
    bool required = true;
    // A comment, in which a stray quote is only text. Without a header it runs to the end of the line.
    bool is_free_text = false;
    // Text that has no number here is not taken for a row, where it might be a comment.
    bool is_numeric = false;
    // Knows a value that other columns hardly have. Further along a line, it gives away a second row.
    bool (*is_telltale)(std::string_view cell) = nullptr;
    // Only a header can give it. Such columns come last.
    bool needs_header = false;
  };

  // Without a header, `columns` are taken to come in this order, so the required ones must be first. Reads up to the
  // first row, and throws a Failure if the header lacks a required column or has one twice.
  TextTable(LineReader lines, std::vector<Column> columns);

  // Moves to the next row that is neither blank nor a header. False at the end. Files get joined end to end, so a later
  // header holds for the rows after it. Throws a Failure if that one cannot be used.
  bool next();
  // Whether the input ends within the row, which has fewer cells than the header and than every row before it.
  bool seems_cut_short() const { return lines_.lacks_line_end() && cells_in_row_ < fewest_cells_before_; }
  // Whether the input ends within that column's cell, and no quote closes it.
  bool ends_within(size_t column) const {
    return lines_.lacks_line_end() && places_[column] + 1 == cells_in_row_ && !quoted_bytes_.contains(places_[column]);
  }

  // These take an index into `columns`, and fail on any cell of a row that is malformed. An error names the file, the
  // line, the column and the value.
  //
  // Without the spaces around it. Empty only in a column that is not required.
  Result<std::string_view> text(size_t column) const;
  // Finite. A decimal comma will do, but "1,200" is refused in a row that has decimal points.
  Result<double> number(size_t column) const;
  // Nothing for an empty cell, or for NA, NaN, null and the like.
  Result<std::optional<double>> optional_number(size_t column) const;
  Result<int64_t> integer(size_t column) const;

  // Whether the header names a column. False without a header.
  bool names(size_t column) const { return !header_.empty() && places_[column] != kAbsent; }
  // Without a header: how many cells from a column's on are numbers, before the first that is any other text.
  size_t numbers_from(size_t column) const;
  // The row's cells after the last required one, and then each that has another separator outside quotes, as that one
  // divides it.
  std::vector<std::vector<std::string_view>> readings_of_rest() const;
  // The headers' cells that name no column.
  const std::vector<std::string>& ignored() const { return ignored_; }
  // Where the row starts.
  size_t line_number() const { return line_number_; }
  // For what the caller finds wrong with the row: "trips.csv line 7: CAUSE".
  tl::unexpected<Error> fault(std::string_view cause) const;
  tl::unexpected<Error> fault(size_t column, std::string_view cause) const;

 private:
  static constexpr size_t kAbsent = SIZE_MAX;

  void read_start();
  bool read_row();
  bool read_quoted(std::string_view& rest, std::string& cell);
  char separator_of(std::string_view line) const;
  bool is_free_text(size_t place) const;
  bool is_ignored(size_t place) const;
  bool could_be_a_row(const std::vector<std::string_view>& cells) const;
  bool is_rest_a_comment() const;
  bool is_blank() const;
  size_t required_columns() const;
  size_t headless_columns() const;
  size_t required_columns_named(bool skips_ignored) const;
  void refuse_header_within_row(size_t fewest_names) const;
  void refuse_rows_run_together();
  bool holds_second_row(size_t before_place) const;
  bool is_next_row_narrower();
  size_t column_named(std::string_view cell) const;
  void take_header();

  LineReader lines_;
  std::vector<Column> columns_;
  // Which cell holds each column.
  std::vector<size_t> places_;
  std::vector<std::string> header_;
  std::vector<std::string> ignored_;
  char separator_ = 0;

  std::vector<std::string> cells_;
  // By place, for the cells that start with a quote: how many of their bytes were within it.
  std::map<size_t, size_t> quoted_bytes_;
  size_t cells_in_row_ = 0;
  size_t cells_in_first_row_ = 0;
  size_t fewest_cells_before_ = 0;
  size_t line_number_ = 0;
  std::string malformed_;
  bool holds_first_row_ = false;
};

}  // namespace kestrel
