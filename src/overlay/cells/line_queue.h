// Loads that go on behind other work.
//
// A prefetch holds the core up if its page is not in the TLB, and is dropped if some 64 lines are on their way already.
// So a search first touches all its pages in one tight loop, where their look-ups overlap, and then asks for a few
// lines at a time between its steps (journal/served-call.md).
#pragma once

#include <algorithm>
#include <span>
#include <utility>
#include <vector>

#include "overlay/cells/pages.h"

namespace kestrel::overlay {

using Bytes = std::span<const uint8_t>;

template <typename T>
Bytes bytes_at(const T* first, size_t count) {
  return {reinterpret_cast<const uint8_t*>(first), count * sizeof(T)};
}

// Covers the pages of up to 4 KB.
inline void touch(Bytes bytes) {
  prefetch(bytes.data());
  prefetch(bytes.data() + bytes.size() - 1);
}

// Cache lines in the order in which they will be read. It counts them in *fours*.
class LineQueue {
 public:
  void clear() { next_ = end_ = 0; }
  size_t size() const { return end_; }

  [[gnu::always_inline]] void add(Bytes bytes) {
    const size_t skipped = reinterpret_cast<uintptr_t>(bytes.data()) % kCacheLine, size = skipped + bytes.size();
    const size_t count = (size + kFourLines - 1) / kFourLines;
    if (end_ + count + kStored >= fours_.size()) [[unlikely]]
      grow(count);
    const uint8_t** const out = &fours_[end_];
    const uint8_t* const first = bytes.data() - skipped;
    end_ += count;
    // The last four end with the range, and so the first two overlap.
    const uint8_t* next = first + (size - 1) / kCacheLine % 4 * kCacheLine + kCacheLine;
    out[0] = first;
    for (size_t at = 1; at < std::max<size_t>(count, 2); at += kStored) {
#pragma GCC unroll 8
      for (size_t i = 0; i < kStored; ++i, next += kFourLines) out[at + i] = next;
    }
  }

  // Between the last add() and the first load.
  void close() {
    if (end_ > 0) std::fill_n(&fours_[end_], kStored, fours_[end_ - 1]);
  }

  template <size_t kFours>
  [[gnu::always_inline]] void load() {
    static_assert(kFours <= kStored);
    if (next_ >= end_) return;
    const uint8_t* const* const fours = &fours_[std::exchange(next_, next_ + kFours)];
#pragma GCC unroll 32
    for (size_t line = 0; line < 4 * kFours; ++line) prefetch(fours[line / 4] + line % 4 * kCacheLine);
  }
  [[gnu::always_inline]] void load_up_to(size_t end) {
    while (next_ < std::min(end, end_)) load<4>();
  }
  // To ask once more, just ahead of their use, for those that were dropped.
  void go_back_to(size_t four) { next_ = four; }

 private:
  static constexpr size_t kFourLines = 4 * kCacheLine;
  // Few ranges have more, so storing so many at a time spares a mispredicted branch.
  static constexpr size_t kStored = 8;

  [[gnu::noinline]] void grow(size_t count) { fours_.resize(2 * (end_ + count + kStored)); }

  std::vector<const uint8_t*> fours_;
  size_t next_ = 0;
  size_t end_ = 0;
};

}  // namespace kestrel::overlay
