#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>
#include <span>
#include <utility>
#include <vector>

#include "base/huge_pages.h"
#include "traffic/prefetch_all.h"

namespace kestrel::traffic {

constexpr uint32_t kBlockItems = 64;

// Calls `take` with the number of each bit that is set, in ascending order.
void for_each_bit(uint64_t bits, auto take) {
  for (; bits != 0; bits &= bits - 1) take(static_cast<uint32_t>(std::countr_zero(bits)));
}

// An array that takes memory only for the items that have been edited. The rest read as T{}. The items of a block lie
// end to end. The first edit of an item may move all others, so threads may share it only while there is no such edit.
template <typename T>
class SparseArray {
 public:
  // A run covers some indexes in one block. It has a bit for each index that has an item, and those items.
  struct Run {
    uint64_t present = 0;
    std::span<T> items;
  };

  explicit SparseArray(size_t size) : blocks_(size / kBlockItems + 1) {}
  SparseArray(SparseArray&&) noexcept = default;

  bool has(uint32_t index) const { return (block_of(index).present & bit_of(index)) != 0; }
  const T& operator[](uint32_t index) const { return has(index) ? *place_of(index) : kBlank; }
  T& edit(uint32_t index) {
    // Only a caller's own code counts bits with one instruction, if it is a hot path.
    const size_t place = place_of(index) - block_of(index).items;
    if (!has(index)) insert(index, place, block_of(index).size());
    return block_of(index).items[place];
  }
  Run run(uint32_t first, uint32_t count) {
    const uint64_t present = block_of(first).present >> first % kBlockItems & UINT64_MAX >> (kBlockItems - count);
    return {present, {place_of(first), static_cast<size_t>(std::popcount(present))}};
  }
  // Calls visit(index, item) for the edited items, in order.
  void for_each(auto visit) const {
    for (uint32_t first = 0; first < blocks_.size() * kBlockItems; first += kBlockItems) {
      const T* item = block_of(first).items;
      for_each_bit(block_of(first).present, [&](uint32_t at) { visit(first + at, *item++); });
    }
  }
  void clear() {
    std::ranges::fill(blocks_, Block{});
    room_ = {};
  }

  // An item can be loaded only once its block has been.
  void load_block_ahead(uint32_t index) const { prefetch(&block_of(index)); }
  void load_ahead(uint32_t index) const { prefetch_all((*this)[index]); }
  // The items that the first edit of this one would move too.
  void load_rest_ahead(uint32_t index) const {
    const int count = std::popcount(block_of(index).present >> index % kBlockItems);
    if (count != 0) prefetch_all(*place_of(index), count);
  }

  // Calls visit(observation, its segment's index) for the observations on `segments`, loading their items ahead.
  void for_each_on(const auto& segments, const auto& observations, auto visit) const {
    constexpr size_t kAhead = 12;
    const auto with_index = [&](size_t at, auto take) {
      if (at < observations.size() && segments.contains(observations[at].segment))
        take(segments.index_of(observations[at].segment));
    };
    for (size_t at = 0; at < observations.size(); ++at) {
      with_index(at + 2 * kAhead, [&](uint32_t index) { load_block_ahead(index); });
      with_index(at + kAhead, [&](uint32_t index) { has(index) ? load_ahead(index) : load_rest_ahead(index); });
      with_index(at, [&](uint32_t index) { visit(observations[at], index); });
    }
  }

  // Calls redact(index, item) with a copy of each item that is to be saved.
  void serialize(auto& serializer, auto redact) {
    for (uint32_t first = 0; first < blocks_.size() * kBlockItems; first += kBlockItems) {
      uint64_t used = block_of(first).present;
      if (serializer.redacts())
        for_each_bit(used, [&](uint32_t at) { used &= (*this)[first + at] == T{} ? ~bit_of(at) : used; });
      serializer(used);
      for_each_bit(used, [&](uint32_t at) {
        serializer.redacted(edit(first + at), [&](T& item) { redact(first + at, item); });
      });
    }
  }

 private:
  // A block has room for a multiple of so many items.
  static constexpr size_t kStep = 4;
  static constexpr T kBlank{};

  struct Block {
    size_t size() const { return std::popcount(present); }
    size_t steps() const { return (size() + kStep - 1) / kStep; }

    uint64_t present = 0;
    T* items = nullptr;
  };

  // A room counts its sizes in steps of kStep items.
  struct Room {
    T* take(size_t steps) {
      taken += steps;
      if (!holes[steps].empty()) {
        T* const items = holes[steps].back();
        holes[steps].pop_back();
        return items;
      }
      constexpr size_t kMostChunkItems = (size_t{4} << 20) / sizeof(T) + 1;
      if (chunks.empty() || chunks.back().size() + steps * kStep > chunks.back().capacity())
        chunks.emplace_back().reserve(std::min(all * kStep + kBlockItems, kMostChunkItems));
      all += steps;
      return &*chunks.back().insert(chunks.back().end(), steps * kStep, T{});
    }
    void give_back(T* items, size_t steps) {
      taken -= steps;
      if (steps != 0) holes[steps].push_back(items);
    }

    std::vector<HugeVector<T>> chunks;
    // The index is the holes' size in steps.
    std::array<std::vector<T*>, kBlockItems / kStep + 1> holes;
    size_t taken = 0;
    size_t all = 0;
  };

  static uint64_t bit_of(uint32_t index) { return uint64_t{1} << index % kBlockItems; }
  const Block& block_of(uint32_t index) const { return blocks_[index / kBlockItems]; }
  T* place_of(uint32_t index) const {
    return block_of(index).items + std::popcount(block_of(index).present & (bit_of(index) - 1));
  }

  [[gnu::noinline]] void insert(uint32_t index, size_t place, size_t size) {
    // All blocks grow together, so small holes find no takers in the end.
    if (room_.all > room_.taken + room_.taken / 8 + kBlockItems) close_holes();
    Block& block = blocks_[index / kBlockItems];
    const std::span old{block.items, size};
    const auto before = old.first(place);
    if (old.size() % kStep == 0) {
      std::ranges::copy(before, block.items = room_.take(old.size() / kStep + 1));
      room_.give_back(old.data(), old.size() / kStep);
    }
    std::ranges::copy_backward(old.subspan(before.size()), block.items + old.size() + 1);
    block.items[before.size()] = {};
    block.present |= bit_of(index);
  }

  void close_holes() {
    Room packed;
    for (Block& block : blocks_) {
      if (block.present == 0) continue;
      const T* const old = std::exchange(block.items, packed.take(block.steps()));
      std::copy_n(old, block.size(), block.items);
    }
    room_ = std::move(packed);
  }

  std::vector<Block> blocks_;
  Room room_;
};

}  // namespace kestrel::traffic
