#pragma once

#include <deque>

#include "base/clock.h"
#include "store/coverage.h"

namespace kestrel::store {

// Says whether a log may grow: its unconfirmed bytes must be fewer than were confirmed in the last second, and a few
// more. As in TCP, the room doubles with each round trip.
class WriteWindow {
 public:
  bool is_empty() const { return unconfirmed_.empty(); }
  uint64_t unconfirmed_bytes() const { return unconfirmed_bytes_; }
  bool has_room(Instant now) {
    for (; !confirmed_.empty() && confirmed_.front().first < now - kPeriod; confirmed_.pop_front())
      confirmed_bytes_ -= confirmed_.front().second;
    return unconfirmed_bytes_ < kSpareBytes + confirmed_bytes_;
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
  static constexpr Duration kPeriod = 1s;
  static constexpr uint64_t kSpareBytes = uint64_t{128} << 10;

  std::deque<std::pair<Position, size_t>> unconfirmed_;
  uint64_t unconfirmed_bytes_ = 0;
  std::deque<std::pair<Instant, size_t>> confirmed_;
  uint64_t confirmed_bytes_ = 0;
};

}  // namespace kestrel::store
