#include "cli/progress_bar.h"

#include <fmt/core.h>
#include <unistd.h>

#include <algorithm>

namespace kestrel::cli {
namespace {

constexpr int kBarWidth = 40;

void draw(std::string_view line) {
  if (isatty(STDERR_FILENO) != 0) fmt::print(stderr, "\r\033[K{}", line);
}

}  // namespace

ProgressBar::~ProgressBar() { draw(""); }

void ProgressBar::show(std::string_view step, double done) {
  if (step != step_) {
    finish();
    step_ = step;
    started_ = BootClock::now();
  }
  const int percent = std::clamp(static_cast<int>(done * 100), 0, 100);
  if (percent == percent_) return;
  percent_ = percent;
  draw(fmt::format("{:<14} [{:<{}}] {:>3}%", step_, std::string(percent * kBarWidth / 100, '#'), kBarWidth, percent));
}

void ProgressBar::finish() {
  draw("");
  if (!step_.empty()) fmt::print(stderr, "{:<14} {:6.1f} s\n", step_, to_seconds(BootClock::now() - started_));
  step_.clear();
  percent_ = -1;
}

}  // namespace kestrel::cli
