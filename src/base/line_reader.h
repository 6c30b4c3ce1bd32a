#pragma once

#include <cstddef>
#include <cstdint>
#include <istream>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/error.h"

namespace kestrel {

constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";

// UTF-8 text, a line at a time, from a file or an endless pipe. Takes a byte order mark and any system's line ends.
// Never waits for more input than the line that it returns, unless that is empty.
class LineReader {
 public:
  static constexpr size_t kMaxLineBytes = 4 << 20;

  // "-" is standard input. Throws a Failure if the file cannot be read.
  static LineReader open(const std::string& path);
  static LineReader of_text(std::string text, std::string name = "input");

  // The next line, valid until the next call, or nothing at the end. Throws a Failure if the first line is
  // damaged, as the input is then no text. Callers check later lines with `damage_in`.
  std::optional<std::string_view> next();
  // Why a line that `next` gave is no text; empty if it is sound.
  static std::string_view damage_in(std::string_view line);
  // Makes `next` give the same line again.
  void put_back() { put_back({&line_, 1}); }
  // Likewise for the last few lines, in the order that they were given.
  void put_back(std::span<const std::string> lines);

  // Of the line last given and not put back, from 1. As for `tail -n`, a lone CR does not count if the first line ends
  // in LF.
  size_t line_number() const { return line_number_; }
  // Whether the input ended within that line.
  bool lacks_line_end() const { return lacks_line_end_ && put_back_.empty(); }
  const std::string& name() const { return name_; }

 private:
  LineReader(std::unique_ptr<std::istream> input, std::string name)
      : input_(std::move(input)), name_(std::move(name)) {}

  void count_line(bool is_numbered);

  std::unique_ptr<std::istream> input_;
  std::string name_;
  std::string line_;
  size_t line_number_ = 0;
  // The last comes next.
  std::vector<std::pair<std::string, bool>> put_back_;
  // For each of the latest lines, the last in the lowest bit: whether it has a number of its own.
  uint64_t numbered_ = 0;
  bool counts_returns_ = true;
  bool ended_in_return_ = false;
  bool lacks_line_end_ = false;
};

}  // namespace kestrel
