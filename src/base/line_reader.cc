#include "base/line_reader.h"

#include <unistd.h>
#include <ext/stdio_filebuf.h>

#include <cerrno>
#include <filesystem>
#include <fstream>
#include <sstream>
#include <system_error>
#include <utility>

namespace kestrel {

LineReader LineReader::open(const std::string& path) {
  if (path == "-") {
    // std::cin reads a byte at a time, through C's stdio.
    static __gnu_cxx::stdio_filebuf<char> standard_input{STDIN_FILENO, std::ios::in};
    return {std::make_unique<std::istream>(&standard_input), "standard input"};
  }
  if (std::filesystem::is_directory(path)) fail(Code::kInvalidArgument, "{} is a folder, not a file", path);
  auto file = std::make_unique<std::ifstream>(path, std::ios::binary);
  if (!*file) fail(Code::kInvalidArgument, "cannot read {}: {}", path, std::generic_category().message(errno));
  return {std::move(file), path};
}

LineReader LineReader::of_text(std::string text, std::string name) {
  return {std::make_unique<std::istringstream>(std::move(text)), std::move(name)};
}

std::string_view LineReader::damage_in(std::string_view line) {
  static_assert(kMaxLineBytes == 4 << 20);
  if (line.size() > kMaxLineBytes) return "longer than 4 MiB";
  return line.find('\0') == std::string_view::npos ? "" : "not UTF-8 text; save it as UTF-8";
}

void LineReader::put_back(std::span<const std::string> lines) {
  for (auto line = lines.rbegin(); line != lines.rend(); ++line, numbered_ >>= 1) {
    put_back_.emplace_back(*line, numbered_ & 1);
    line_number_ -= numbered_ & 1;
  }
}

void LineReader::count_line(bool is_numbered) {
  numbered_ = numbered_ << 1 | (is_numbered ? 1 : 0);
  line_number_ += numbered_ & 1;
}

std::optional<std::string_view> LineReader::next() {
  if (!put_back_.empty()) {
    line_ = std::move(put_back_.back().first);
    count_line(put_back_.back().second);
    put_back_.pop_back();
    return line_;
  }
  constexpr int kEnd = std::char_traits<char>::eof();
  std::streambuf& bytes = *input_->rdbuf();
  int byte = bytes.sbumpc();
  // Windows turns a CRLF that is written as text into CR CR LF, which other tools count as one line end.
  if (ended_in_return_ && byte == '\r' && bytes.sgetc() == '\n') byte = bytes.sbumpc();
  const bool follows_lone_return = ended_in_return_ && byte != '\n';
  if (ended_in_return_ && byte == '\n') byte = bytes.sbumpc();
  if (byte == kEnd) return std::nullopt;

  if (line_number_ == 1) counts_returns_ = follows_lone_return;
  count_line(!follows_lone_return || counts_returns_);
  line_.clear();
  for (; byte != kEnd && byte != '\n' && byte != '\r'; byte = bytes.sbumpc()) {
    if (line_.size() <= kMaxLineBytes) line_.push_back(static_cast<char>(byte));
    if (line_number_ == 1 && (byte == 0 || line_.size() > kMaxLineBytes)) {
      fail(Code::kInvalidArgument, "{} line 1: {}", name_, damage_in(line_));
    }
  }
  ended_in_return_ = byte == '\r';
  lacks_line_end_ = byte == kEnd;
  // On any line, as files get joined end to end.
  if (line_.starts_with(kByteOrderMark) && line_.size() <= kMaxLineBytes) line_.erase(0, kByteOrderMark.size());
  return line_;
}

}  // namespace kestrel
