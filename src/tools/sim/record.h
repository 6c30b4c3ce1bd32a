// A file of calls and their answers. It can be read while it is written.
#pragma once

#include <filesystem>
#include <fstream>
#include <mutex>
#include <optional>

#include "base/error.h"
#include "tools/sim/record.pb.h"

namespace kestrel::sim {

// Safe to share between threads.
class RecordWriter {
 public:
  // Replaces the file. Throws a Failure if it cannot.
  explicit RecordWriter(std::filesystem::path file);

  void write(const pb::RecordLine& line);
  // Marks the end. Fails if any write did.
  Result<> close();

 private:
  std::filesystem::path file_;
  std::mutex mutex_;
  std::ofstream out_;
};

class RecordReader {
 public:
  // Throws a Failure if the file cannot be opened.
  explicit RecordReader(std::filesystem::path file);

  // The next call, or nothing if no whole one has been written yet. Throws a Failure that names a malformed line.
  std::optional<pb::RecordLine> next();

  bool ended() const { return ended_; }
  // Of the call that `next` returned last.
  size_t line_number() const { return line_number_; }

 private:
  std::optional<std::string> next_whole_line();

  std::filesystem::path file_;
  std::ifstream in_;
  std::string unfinished_line_;
  size_t line_number_ = 0;
  uint32_t version_ = 0;
  bool ended_ = false;
};

}  // namespace kestrel::sim
