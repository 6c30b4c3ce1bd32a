// Loads that go on behind other work. Highway includes this file once for each vector width.
//
// A prefetch holds the core up if its page is not in the TLB, and is dropped if some 64 lines are on their way already.
// So a search first touches all its pages in one tight loop, where their look-ups overlap, and then asks for a few
// lines at a time between its steps (journal/served-call.md).
#if defined(KESTREL_LINE_QUEUE_H) == defined(HWY_TARGET_TOGGLE)
#ifdef KESTREL_LINE_QUEUE_H
#undef KESTREL_LINE_QUEUE_H
#else
#define KESTREL_LINE_QUEUE_H
#endif

#include "overlay/cells/arena.h"
#include "overlay/cells/lanes.h"

HWY_BEFORE_NAMESPACE();
namespace kestrel::overlay::kernels::HWY_NAMESPACE {

using Bytes = std::span<const uint8_t>;

// Covers the pages of up to 4 KB.
HWY_INLINE void touch(Bytes bytes) {
  prefetch(bytes.data());
  prefetch(bytes.data() + bytes.size() - 1);
}

// Cache lines of one Heap, in the order in which they will be read.
class LineQueue {
 public:
  // For so many ranges, of so many bytes in all.
  LineQueue(const uint8_t* heap, size_t ranges, size_t bytes, Arena& arena)
      : heap_(reinterpret_cast<const uint32_t*>(heap)),
        words_(arena.take<uint32_t>(2 * ranges + bytes / kCacheLine + kStored)) {}

  size_t size() const { return end_; }

  HWY_INLINE void add(Bytes bytes) {
    const size_t start = bytes.data() - reinterpret_cast<const uint8_t*>(heap_);
    uint32_t* out = words_ + end_;
    const uint32_t* const end = words_ + (end_ += (start % kCacheLine + bytes.size() + kCacheLine - 1) / kCacheLine);
    Vector words = hn::Set(kTag, start / sizeof(uint32_t)) + hn::Iota(kTag, 0) * hn::Set(kTag, kLineWords);
    for (; out < end; out += kStored) {
#pragma GCC unroll 4
      for (size_t i = 0; i < kStored; i += kLanes) hn::StoreU(words + hn::Set(kTag, i * kLineWords), kTag, out + i);
      words += hn::Set(kTag, kStored * kLineWords);
    }
  }

  // As many as memory gives in about 300 ns.
  void load_some() { load_up_to(next_ + 3 * kBurst); }
  HWY_INLINE void load_up_to(size_t end) {
    if (end_ < kBurst) return;
    for (end = std::min(end, end_); next_ < end; next_ += kBurst) {
      const uint32_t *const heap = heap_, *const words = words_ + std::min(next_, end_ - kBurst);
#pragma GCC unroll 16
      for (size_t i = 0; i < kBurst; ++i) prefetch(heap + words[i]);
    }
  }
  // To ask once more, just ahead of their use, for those that were dropped.
  void go_back_to(size_t line) { next_ = line; }

 private:
  static constexpr size_t kBurst = 16;
  // Few ranges have more lines, so storing so many at a time spares a mispredicted branch.
  static constexpr size_t kStored = 32;

  const uint32_t* const heap_;
  // Where each line is.
  uint32_t* const words_;
  size_t next_ = 0;
  size_t end_ = 0;
};

}  // namespace kestrel::overlay::kernels::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
