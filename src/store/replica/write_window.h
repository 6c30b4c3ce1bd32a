#pragma once

#include <algorithm>
#include <deque>

#include "base/clock.h"
#include "store/coverage.h"

namespace kestrel::store {

// Says whether a log may grow: its unconfirmed bytes must be fewer than were confirmed in the last period, and a few
// more. As in TCP, the room doubles with each round trip. But at that pace they must all be confirmed before
// their senders are told of a time-out.
class WriteWindow {
 public:
  WriteWindow(Duration period, uint64_t spare_bytes) : period_(period), spare_bytes_(spare_bytes) {}

  bool is_empty() const { return unconfirmed_.empty(); }
  uint64_t unconfirmed_bytes() const { return unconfirmed_bytes_; }
  bool has_room(Instant now) {
    for (; !confirmed_.empty() && confirmed_.front().first < now - period_; confirmed_.pop_front()) {
      confirmed_bytes_ -= confirmed_.front().second;
      confirmed_since_ = confirmed_.front().first;
    }
    if (confirmed_.empty()) return unconfirmed_bytes_ < spare_bytes_;
    const Duration took = confirmed_.back().first - std::max(confirmed_since_, now - 2 * period_);
    const double share = to_seconds(kLongestQueue) / to_seconds(std::max(took, kLongestQueue));
    return unconfirmed_bytes_ < spare_bytes_ + static_cast<uint64_t>(share * static_cast<double>(confirmed_bytes_));
  }

  void note_written(Position position, size_t bytes) {
    unconfirmed_.emplace_back(position, bytes);
    unconfirmed_bytes_ += bytes;
  }
  void note_confirmed(Position through, Instant now) {
    for (; !unconfirmed_.empty() && unconfirmed_.front().first <= through; unconfirmed_.pop_front()) {
      const size_t bytes = unconfirmed_.front().second;
      unconfirmed_bytes_ -= bytes;
      confirmed_.emplace_back(now, bytes);
      confirmed_bytes_ += bytes;
    }
  }

 private:
  static constexpr Duration kLongestQueue = 2500ms;

  Duration period_;
  uint64_t spare_bytes_;
  std::deque<std::pair<Position, size_t>> unconfirmed_;
  uint64_t unconfirmed_bytes_ = 0;
  std::deque<std::pair<Instant, size_t>> confirmed_;
  uint64_t confirmed_bytes_ = 0;
  Instant confirmed_since_ = Instant::min();
};

}  // namespace kestrel::store
