#pragma once

#include <algorithm>
#include <array>
#include <bitset>
#include <cstdint>
#include <span>
#include <vector>

#include "base/huge_pages.h"
#include "traffic/prefetch_all.h"

namespace kestrel::traffic {

constexpr uint32_t kBlockItems = 64;

// An array that takes memory only for the blocks in which an item has been edited. The rest read as T{}. Items never
// move. Threads may edit different items at once only in blocks that it has.
template <typename T>
class SparseArray {
 public:
  explicit SparseArray(size_t size) : blocks_(size / kBlockItems + 1, &blank_) {}
  SparseArray(SparseArray&&) noexcept = default;

  const T& operator[](uint32_t index) const { return (*blocks_[index / kBlockItems])[index % kBlockItems]; }
  bool has_block_of(uint32_t index) const { return blocks_[index / kBlockItems] != &blank_; }
  T& edit(uint32_t index) {
    if (!has_block_of(index)) blocks_[index / kBlockItems] = new_block();
    return (*blocks_[index / kBlockItems])[index % kBlockItems];
  }

  // Calls visit(observation, its segment's index) for the observations on `segments`, loading their items ahead.
  void for_each_on(const auto& segments, const auto& observations, auto visit) const {
    constexpr size_t kAhead = 16;
    for (size_t at = 0; at < observations.size(); ++at) {
      const auto& later = observations[std::min(at + kAhead, observations.size() - 1)];
      if (segments.contains(later.segment)) prefetch_all((*this)[segments.index_of(later.segment)]);
      const auto& one = observations[at];
      if (segments.contains(one.segment)) visit(one, segments.index_of(one.segment));
    }
  }

  // Calls redact(index, item) with a copy of each item that is to be saved.
  void keep(auto& keeper, auto redact) {
    for (uint32_t first = 0; first < blocks_.size() * kBlockItems; first += kBlockItems) {
      std::bitset<kBlockItems> used;
      for (uint32_t at = 0; at < kBlockItems && has_block_of(first); ++at) used[at] = (*this)[first + at] != T{};
      keeper(used);
      for (uint32_t at = 0; at < kBlockItems && used.any(); ++at) {
        if (used[at]) keeper.redacted(edit(first + at), [&](T& item) { redact(first + at, item); });
      }
    }
  }

 private:
  using Block = std::array<T, kBlockItems>;

  [[gnu::noinline]] Block* new_block() {
    constexpr size_t kMostChunkBytes = size_t{8} << 20;
    if (chunks_.empty() || chunks_.back().size() == chunks_.back().capacity())
      chunks_.emplace_back().reserve(std::min(blocks_.size(), kMostChunkBytes / sizeof(Block) + 1));
    return &chunks_.back().emplace_back();
  }

  static inline Block blank_{};
  std::vector<Block*> blocks_;
  std::vector<HugeVector<Block>> chunks_;
};

}  // namespace kestrel::traffic
