#pragma once

#include <algorithm>
#include <span>
#include <type_traits>
#include <vector>

#include "overlay/cells/pages.h"

namespace kestrel::overlay {

// Scratch memory that is handed out in order and taken back in bulk. What it hands out never moves, starts on a cache
// line, and owns the rest of its last line. The line after that may be read, so kernels can work in whole vectors.
class Arena {
 public:
  struct Mark {
    size_t chunks = 0;
    char* next = nullptr;
    char* end = nullptr;
  };

  // Not cleared.
  template <typename T>
  T* take(size_t count) {
    static_assert(std::is_trivially_destructible_v<T>);
    // NOLINTNEXTLINE(bugprone-sizeof-expression): T may well be a pointer.
    const size_t bytes = (count * sizeof(T) + kCacheLine - 1) & ~(kCacheLine - 1);
    if (bytes >= static_cast<size_t>(used_.end - used_.next)) open_chunk(bytes);
    used_.next += bytes;
    return reinterpret_cast<T*>(used_.next - bytes);
  }

  template <typename T>
  T* make(const auto&... members) {
    return new (take<T>(1)) T{members...};
  }

  Mark mark() const { return used_; }
  // Takes back all that was handed out since `mark`.
  void rewind(Mark mark) { used_ = mark; }
  // Takes back everything, and frees what only an unusually large job needed.
  void clear() {
    used_ = {};
    while (held_bytes_ > kKeptBytes) {
      held_bytes_ -= chunks_.back().bytes;
      chunks_.pop_back();
    }
  }

 private:
  static constexpr size_t kFirstChunkBytes = size_t{256} << 10;
  static constexpr size_t kKeptBytes = size_t{64} << 20;

  struct Chunk {
    Pages<char> memory;
    size_t bytes = 0;
  };

  void open_chunk(size_t bytes) {
    while (used_.chunks < chunks_.size() && chunks_[used_.chunks].bytes <= bytes) ++used_.chunks;
    if (used_.chunks == chunks_.size()) {
      const size_t size = std::max({bytes + kCacheLine, kFirstChunkBytes, held_bytes_ / 2});
      chunks_.push_back({allocate_pages<char>(size + kCacheLine), size});
      held_bytes_ += size;
    }
    const Chunk& chunk = chunks_[used_.chunks];
    used_ = {used_.chunks + 1, chunk.memory.get(), chunk.memory.get() + chunk.bytes};
  }

  std::vector<Chunk> chunks_;
  size_t held_bytes_ = 0;
  Mark used_;
};

}  // namespace kestrel::overlay
