// What a cluster began with, as its id says.
#pragma once

#include <cstdint>

namespace kestrel::store {

enum class Origin : uint8_t { kBackup, kNothing };
constexpr Origin origin_of(uint64_t cluster) { return static_cast<Origin>(cluster % 2); }

// The id with its lowest bits set to name one backup.
constexpr uint64_t made_for_backup(uint64_t cluster, uint64_t backup_hash) {
  constexpr uint64_t kMark = (uint64_t{1} << 28) - 1;
  return (cluster & ~kMark) | (backup_hash << 2 & kMark) | 2;
}

}  // namespace kestrel::store
