#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <utility>

#include "base/clock.h"

namespace kestrel::ingest {

// How many fixes a second a node can match. Only a backlog shows that; without one, what it does match is a lower
// bound.
class Throughput {
 public:
  explicit Throughput(int threads) : fixes_per_s_(kFirstGuessPerThread * std::min(threads, kThreadsTrusted)) {}

  void count(uint64_t fixes) { fixes_ += fixes; }
  // Call it about once a second. `flat_out` says that there was a backlog all the time since the last call.
  void end_window(Instant now, bool flat_out) {
    const double fixes = static_cast<double>(std::exchange(fixes_, 0));
    const std::optional<Instant> start = std::exchange(window_start_, now);
    if (!start || now <= *start) return;
    const double measured = fixes / to_seconds(now - *start);
    if (flat_out || measured > fixes_per_s_) fixes_per_s_ += (measured - fixes_per_s_) * kBlend;
  }

  uint32_t fixes_per_s() const { return static_cast<uint32_t>(std::max(fixes_per_s_, 1.0)); }

 private:
  static constexpr double kFirstGuessPerThread = 200'000;
  // A node's threads may be sharing their cores with other nodes.
  static constexpr int kThreadsTrusted = 6;
  static constexpr double kBlend = 0.25;

  double fixes_per_s_;
  uint64_t fixes_ = 0;
  std::optional<Instant> window_start_;
};

}  // namespace kestrel::ingest
