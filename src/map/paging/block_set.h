#pragma once

#include <array>
#include <atomic>
#include <cstdint>

#include "map/tiles.h"

namespace kestrel::map {

// Remembers blocks of the map, and may forget any. Each point of a call is looked up, so neighbours share a cache line,
// and a city takes a few dozen. Safe to share between threads, which take no lock.
class BlockSet {
 public:
  static constexpr uint32_t kKinds = 32;

  // A block is found only under the kind and the era with which it was added. Eras repeat after 2^18.
  class Key {
   public:
    // Takes Block::key_at, which has the row in its high half. A word has 4 rows of 4 blocks, and a line 2 by 4 words.
    Key(uint32_t block, uint32_t kind, uint32_t era) {
      const uint32_t row = block >> 16, column = block & 0xffff;
      const uint32_t line = (row >> 3 << 12 | column >> 4) * kKinds + kind;
      slot_ = Block::home_slot(line, kLines) * 8 + (row & 4) + (column >> 2 & 3);
      tag_ = (uint64_t{era} << 30 | line) << 16;
      bit_ = 1U << ((row & 3) * 4 + (column & 3));
    }

   private:
    friend class BlockSet;

    uint64_t tag_;
    uint32_t slot_;
    uint32_t bit_;
  };

  bool has(Key key) const { return (words_[key.slot_] & (kTagMask | key.bit_)) == (key.tag_ | key.bit_); }
  void add(Key key) {
    const uint64_t word = words_[key.slot_];
    words_[key.slot_].store(((word & kTagMask) == key.tag_ ? word : key.tag_) | key.bit_, std::memory_order_release);
  }

 private:
  static constexpr size_t kLines = 1 << 12;
  static constexpr uint64_t kTagMask = ~uint64_t{0xffff};

  alignas(64) std::array<std::atomic<uint64_t>, 8 * kLines> words_{};
};

}  // namespace kestrel::map
