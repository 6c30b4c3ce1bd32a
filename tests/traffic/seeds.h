#pragma once

#include <cstdint>
#include <cstdlib>

namespace kestrel::traffic {

// How many random worlds a seeded test tries. KESTREL_SEEDS asks for another number.
inline uint64_t seed_count(uint64_t usual) {
  const char* const asked = std::getenv("KESTREL_SEEDS");
  return asked == nullptr ? usual : std::strtoull(asked, nullptr, 10);
}

}  // namespace kestrel::traffic
