#pragma once

#include <cstdint>
#include <cstdlib>

namespace kestrel::test {

// Adds $KESTREL_SEED_SHIFT, so that tests with fixed seeds can be tried on others.
inline uint64_t shifted_seed(uint64_t seed) {
  const char* const shift = std::getenv("KESTREL_SEED_SHIFT");  // NOLINT(concurrency-mt-unsafe)
  return shift == nullptr ? seed : seed + std::strtoull(shift, nullptr, 10);
}

}  // namespace kestrel::test
