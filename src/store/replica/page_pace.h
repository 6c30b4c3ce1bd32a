#pragma once

#include <algorithm>
#include <cstddef>

#include "base/clock.h"

namespace kestrel::store {

// Sizes the pages of a log to what one link carries in about a second. A page that times out has taken its share of the
// link for nothing, so on a full link pages of a fixed size would keep it full for good.
class PagePace {
 public:
  static constexpr size_t kMostBytes = size_t{2} << 20;
  static constexpr size_t kLeastBytes = size_t{32} << 10;
  static constexpr Duration kPrompt = 100ms;

  size_t bytes() const { return bytes_; }
  bool is_slow() const { return bytes_ < kMostBytes; }
  // Of the last call that was answered.
  Duration round_trip() const { return round_trip_; }

  // For a heartbeat, `page_bytes` is 0.
  void note_answer(size_t page_bytes, Duration took) {
    round_trip_ = took;
    if (took < kPrompt) return resize(2 * bytes_);
    if (page_bytes > 0) resize(std::clamp(static_cast<size_t>(page_bytes / to_seconds(took)), bytes_ / 2, 2 * bytes_));
  }
  void note_failure() { resize(bytes_ / 8); }

 private:
  void resize(size_t bytes) { bytes_ = std::clamp(bytes, kLeastBytes, kMostBytes); }

  size_t bytes_ = kMostBytes;
  Duration round_trip_{};
};

}  // namespace kestrel::store
