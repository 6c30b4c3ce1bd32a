#pragma once

namespace kestrel {

// Starts loading a cache line. Use this and not the bare builtin: g++ takes a function that only prefetches for one
// with no effect, and deletes the calls to it.
inline void prefetch(const void* address) {
  __builtin_prefetch(address);
  asm volatile("");
}

}  // namespace kestrel
