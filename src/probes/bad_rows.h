#pragma once

#include <cstdint>
#include <functional>
#include <mutex>
#include <string>
#include <string_view>

#include "base/tell.h"

namespace kestrel::probes {

// Names every bad row. After the first few, rows that follow one another and are bad alike are named as a range, so
// that a stream with a wrong setting cannot fill a log. Safe from any thread.
class BadRows {
 public:
  explicit BadRows(std::function<void(std::string_view)> print = tell) : print_(std::move(print)) {}
  ~BadRows() { flush(); }

  // A message begins with the row's place and number, as in "fixes.csv line 7: lat is missing".
  void add(std::string_view message);
  // Names the rows of a range that is still growing.
  void flush();
  uint64_t count() const;

 private:
  // The rows from `first` up to `end` are not named yet. The one before them is.
  struct Run {
    std::string place;
    std::string kind;
    uint64_t first = 0;
    uint64_t end = 0;
  };

  void name_run();

  std::function<void(std::string_view)> print_;
  mutable std::mutex mutex_;
  uint64_t count_ = 0;
  Run run_;
};

}  // namespace kestrel::probes
