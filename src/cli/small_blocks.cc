// The program's `new` and `delete`. Each thread keeps some small blocks that it has freed, and hands them out again.
//
// A batch frees hundreds of strings and messages at once. The C library keeps seven of each size, which only the
// environment can change, and merges the rest just to split them again (journal/call-bookkeeping.md). This is in no
// library, so that programs which link ours keep their own `new`. Sanitizers keep theirs too.
#include <hwy/base.h>
#include <malloc.h>

#include <algorithm>
#include <array>
#include <cstdlib>
#include <new>
#include <utility>

#include "base/large_blocks.h"
#include "base/prefetch.h"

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

// A call also takes a dozen lists of a few kilobytes, of the same sizes as the call before. So a thread keeps one block
// of each size that comes twice in a row to its place here.
struct Spare {
  void* memory = nullptr;
  size_t bytes = 0;
};
constexpr size_t kMostSpareBytes = 8 << 10;
constinit thread_local std::array<Spare, 61> spares;
constinit thread_local bool keeps_spares = false;

struct BlockKeeper {
  BlockKeeper() {
    kept.fill({.room_bytes = kKeptBytesOfClass});
    keeps_spares = true;
  }
  ~BlockKeeper() {
    keeps_spares = false;
    for (Spare& spare : spares) std::free(std::exchange(spare, {}).memory);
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
  if (bytes > bytes_of(kClasses - 1)) {
    Spare& spare = spares[bytes % spares.size()];
    return spare.bytes == bytes && spare.memory != nullptr ? std::exchange(spare.memory, nullptr) : take_new(bytes);
  }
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

void keep_sized(void* memory, size_t bytes) {
  if (class_for(bytes) < kClasses || bytes > kMostSpareBytes || memory == nullptr || !keeps_spares)
    return keep(memory, class_for(bytes));
  Spare& spare = spares[bytes % spares.size()];
  if (spare.memory != nullptr) std::free(spare.memory);
  spare = {spare.bytes == bytes ? memory : nullptr, bytes};
  if (spare.memory == nullptr) std::free(memory);
}

}  // namespace
}  // namespace kestrel

// The forms for arrays and without exceptions call these. The aligned ones go straight to the C library.
void* operator new(size_t bytes) { return kestrel::take(bytes); }
void operator delete(void* memory) noexcept {
  kestrel::keep(memory, kestrel::class_within(malloc_usable_size(memory)));
}
void operator delete(void* memory, size_t bytes) noexcept { kestrel::keep_sized(memory, bytes); }

#endif
