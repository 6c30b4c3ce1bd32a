// The program's `new` and `delete`. Threads that make or answer calls take from base/slabs.h. Any other thread takes
// from the C library, but keeps some small blocks that it has freed, and hands them out again. That library keeps only
// seven of each size, and merges the rest just to split them again (journal/slabs.md).
//
// This is in no library, so that programs which link ours keep their own `new`. Sanitizers keep theirs too.
#include <hwy/base.h>
#include <malloc.h>

#include <algorithm>
#include <array>
#include <cstdlib>
#include <new>
#include <utility>

#include "base/large_blocks.h"
#include "base/prefetch.h"
#include "base/slabs.h"

#if !HWY_IS_ASAN && !HWY_IS_TSAN

namespace kestrel {
namespace {

// The C library's blocks hold 24, 40, 56 bytes and so on.
constexpr size_t bytes_of(size_t size_class) { return 16 * size_class + 8; }
constexpr size_t class_for(size_t bytes) { return std::max<size_t>((bytes + 7) / 16, 1); }
constexpr size_t class_within(size_t bytes) { return (bytes - 8) / 16; }

constexpr size_t kClasses = 18;
constexpr size_t kKeptBytesOfClass = size_t{24} << 10;

struct Block {
  Block* next;
};
struct Kept {
  Block* first = nullptr;
  // None before the thread's first `delete`, and after its end.
  size_t room_bytes = 0;
};
constinit thread_local std::array<Kept, kClasses> kept;

struct BlockKeeper {
  BlockKeeper() { kept.fill({.room_bytes = kKeptBytesOfClass}); }
  ~BlockKeeper() {
    for (Kept& some : kept) {
      while (some.first != nullptr) std::free(std::exchange(some.first, some.first->next));
      some.room_bytes = 0;
    }
  }
};

[[gnu::noinline]] void* take_new(size_t bytes) {
  void* memory = bytes >= kLeastLargeBlock ? take_large_block(bytes) : nullptr;
  if (memory == nullptr) memory = std::malloc(bytes);
  if (memory == nullptr) throw std::bad_alloc{};
  return memory;
}

[[gnu::noinline]] void give_back(void* memory, size_t size_class) {
  constinit thread_local bool has_had_keeper = false;
  if (!std::exchange(has_had_keeper, true)) {
    thread_local BlockKeeper keeper;
  }
  size_class >= class_for(kLeastLargeBlock) ? give_large_block(memory) : std::free(memory);
}

void* take(size_t bytes) {
  if (void* const block = take_from_slabs(bytes)) return block;
  if (bytes > bytes_of(kClasses - 1)) return take_new(bytes);
  const size_t size_class = class_for(bytes);
  Kept& some = kept[size_class];
  if (some.first == nullptr) return take_new(bytes_of(size_class));
  some.room_bytes += bytes_of(size_class);
  // It may have been freed long ago.
  prefetch(some.first->next);
  return std::exchange(some.first, some.first->next);
}

void keep(void* memory, size_t size_class) {
  if (memory == nullptr) return;
  if (size_class >= kClasses || kept[size_class].room_bytes < bytes_of(size_class))
    return give_back(memory, size_class);
  Kept& some = kept[size_class];
  some.room_bytes -= bytes_of(size_class);
  some.first = new (memory) Block{some.first};
}

}  // namespace
}  // namespace kestrel

// The forms for arrays and without exceptions call these. The aligned ones go straight to the C library.
void* operator new(size_t bytes) { return kestrel::take(bytes); }
void operator delete(void* memory) noexcept {
  if (!kestrel::give_to_slabs(memory)) kestrel::keep(memory, kestrel::class_within(malloc_usable_size(memory)));
}
void operator delete(void* memory, size_t bytes) noexcept {
  if (!kestrel::give_to_slabs(memory)) kestrel::keep(memory, kestrel::class_for(bytes));
}

#endif
