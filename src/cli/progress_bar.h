#pragma once

#include <string>
#include <string_view>

#include "base/clock.h"

namespace kestrel::cli {

// Shows a job's steps on standard error: a bar on a terminal, and a line for each finished step anywhere.
class ProgressBar {
 public:
  ProgressBar() = default;
  ProgressBar(const ProgressBar&) = delete;
  ProgressBar& operator=(const ProgressBar&) = delete;
  // Wipes the bar, so that an error message starts on a clean line.
  ~ProgressBar();

  // `done` runs from 0 to 1. A new step finishes the one before.
  void show(std::string_view step, double done);
  void finish();

 private:
  std::string step_;
  Instant started_;
  int percent_ = -1;
};

}  // namespace kestrel::cli
