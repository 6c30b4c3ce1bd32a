// Where lone points have lately been placed, for callers that ask about one fix several times and send no hints.
// See journal/kept-placings.md.
#pragma once

#include <array>
#include <atomic>
#include <span>

#include "map/placing/snap.h"

namespace kestrel::query {

// Safe to share between threads, which take no lock. It changes no result.
class KeptPlacings {
 public:
  // How many of one thread's recent pins were found. While few are, only a sample is looked up and kept.
  struct Luck {
    bool is_good() const { return found_share > 0.25F; }

    float found_share = 0;
  };

  // It has two to the power of `bits` entries of 64 bytes. The sample writes only a sixteenth of them.
  explicit KeptPlacings(int bits = 20);
  KeptPlacings(const KeptPlacings&) = delete;
  KeptPlacings& operator=(const KeptPlacings&) = delete;
  ~KeptPlacings();

  // It is never destroyed, as threads may still be answering when the process exits.
  static KeptPlacings& of_process();

  // A node calls this now and then, on a thread that no call waits for. From the first time on, calls go beyond the
  // sample only once this has taken the table's pages, which it does when one has wanted to. The kernel can take a
  // fifth of a second over them. See journal/failures-in-calm.md.
  void take_pages_if_wanted();

  // Does the work of map::snap_each, and returns how many of the pins it found among those that it keeps.
  size_t snap_each(const map::Map& map, std::span<const map::Snapping> all, Luck& luck);

 private:
  // The last word is a hash of the others and of the pin. So an entry that is torn, never written or another
  // pin's fits no pin.
  using Entry = std::array<uint64_t, 8>;

  enum class Pages : uint8_t { kTakenByCalls, kUnwanted, kWanted, kTaken };

  bool may_go_beyond_sample();
  size_t snap_some(const map::Map& map, std::span<const map::Snapping> some, Luck& luck);
  Entry& entry_of(uint64_t key) const { return entries_[key >> (64 - bits_)]; }
  uint64_t check_of(uint64_t key, const Entry& words) const;
  bool take(uint64_t key, map::Snap& snap) const;
  void keep(uint64_t key, const map::Snap& snap) const;

  const int bits_;
  // No caller can know it, and so make two pins collide.
  const uint64_t seed_;
  Entry* const entries_;
  std::atomic<Pages> pages_ = Pages::kTakenByCalls;
};

}  // namespace kestrel::query
