#pragma once

#include <cstddef>
#include <istream>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/error.h"

namespace kestrel {

// UTF-8 text, a line at a time, from a file or an endless pipe. Takes a byte order mark and any system's line ends.
// Never waits for more input than the line that it returns.
class LineReader {
 public:
  static constexpr size_t kMaxLineBytes = 4 << 20;

  // "-" is standard input. Throws a Failure if the file cannot be read.
  static LineReader open(const std::string& path);
  static LineReader of_text(std::string text, std::string name = "input");

  // The next line, valid until the next call, or nothing at the end. Throws a Failure if the input is not text.
  std::optional<std::string_view> next();
  // Makes `next` give the same line again.
  void put_back() { put_back({&line_, 1}); }
  // Likewise for the last few lines, in the order that they were given.
  void put_back(std::span<const std::string> lines);

  // Of the line last given and not put back, from 1.
  size_t line_number() const { return line_number_; }
  const std::string& name() const { return name_; }

 private:
  LineReader(std::unique_ptr<std::istream> input, std::string name)
      : input_(std::move(input)), name_(std::move(name)) {}

  std::unique_ptr<std::istream> input_;
  std::string name_;
  std::string line_;
  size_t line_number_ = 0;
  // The last comes next.
  std::vector<std::string> put_back_;
  bool ended_in_return_ = false;
};

}  // namespace kestrel
