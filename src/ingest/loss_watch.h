#pragma once

#include <cstdint>
#include <optional>

#include "base/clock.h"

namespace kestrel::ingest {

// Notices when most of a stream of probes is lost, from running totals that it is shown every few seconds.
class LossWatch {
 public:
  explicit LossWatch(uint64_t most_percent = 50) : most_percent_(most_percent) {}

  // The percentage lost in the last whole window, if that is over the most.
  std::optional<uint64_t> look(uint64_t kept, uint64_t lost, Instant now) {
    if (!began_ || now - *began_ >= kWindow) {
      const uint64_t all = kept - kept_ + lost - lost_;
      percent_ = all < kLeastProbes ? 0 : 100 * (lost - lost_) / all;
      kept_ = kept;
      lost_ = lost;
      began_ = now;
    }
    return percent_ > most_percent_ ? std::optional{percent_} : std::nullopt;
  }

 private:
  static constexpr Duration kWindow = 30s;
  static constexpr uint64_t kLeastProbes = 30;

  uint64_t most_percent_;
  std::optional<Instant> began_;
  uint64_t kept_ = 0;
  uint64_t lost_ = 0;
  uint64_t percent_ = 0;
};

}  // namespace kestrel::ingest
