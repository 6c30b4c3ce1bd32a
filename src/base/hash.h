// Content hashes. They guard against accidents, not against forgery.
#pragma once

#include <xxhash.h>

#include <cstdint>
#include <string_view>

namespace kestrel {

inline uint64_t hash64(std::string_view bytes, uint64_t seed = 0) {
  return XXH3_64bits_withSeed(bytes.data(), bytes.size(), seed);
}

// Scrambles an integer, one to one (the SplitMix64 finalizer).
constexpr uint64_t mix64(uint64_t x) {
  x = (x ^ (x >> 30)) * 0xbf58476d1ce4e5b9;
  x = (x ^ (x >> 27)) * 0x94d049bb133111eb;
  return x ^ (x >> 31);
}

}  // namespace kestrel
