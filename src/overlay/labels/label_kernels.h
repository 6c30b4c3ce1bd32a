// The loops over labels, each written once and compiled for every vector width.
//
// As in cells/kernels.h, an input may be read up to a cache line past its end. *Padded* times lie in scratch memory,
// and have kNoPath from their end to the end of their last vector.
#pragma once

#include <algorithm>
#include <cstring>
#include <optional>

#include "overlay/cells/kernels.h"
#include "overlay/labels/blocks.h"

namespace kestrel::overlay::kernels {

// Columns of labels, end to end.
struct Columns {
  size_t bytes() const { return kLabelBytes * height; }
  const uint8_t* operator[](size_t column) const { return first + column * bytes(); }
  // All that the kernels read of the first columns. A vector takes a third more than its labels.
  std::span<const uint8_t> bytes_of(size_t count) const {
    const size_t in_whole_vectors = std::max<size_t>(height / kLineWords, 1) * kLineWords * kLabelBytes + kLineWords;
    return {first, count * bytes() + std::max(bytes() + 3, in_whole_vectors) - bytes()};
  }
  void prefetch(size_t count) const { prefetch_exactly(first, bytes_of(count).size()); }

  const uint8_t* first = nullptr;
  uint32_t height = 0;
};

inline uint32_t label_at(const uint8_t* column, uint32_t place) {
  uint32_t word = 0;
  std::memcpy(&word, column + kLabelBytes * place, sizeof word);
  return word & kFar;
}

// A hub's times are its labels plus the offset. A sum of kFar or more stands for any such time.
struct Column {
  uint32_t operator[](uint32_t place) const { return label_at(labels, place) + offset; }

  const uint8_t* labels = nullptr;
  uint32_t offset = 0;
};

// The columns of a block's hubs. Finding one reads its ref.
struct HubColumns {
  Column operator[](size_t hub) const {
    uint64_t ref = 0;
    std::memcpy(&ref, refs + hub * kRefBytes, sizeof ref);
    return {refs + (ref & kFar), static_cast<uint32_t>(ref >> 8 * kLabelBytes) & kFar};
  }
  std::span<const uint8_t> refs_of(Run hubs) const {
    return {refs + hubs.first * kRefBytes, hubs.size * kRefBytes + 2};
  }
  // Of those that the kernels read of a column.
  uint32_t last_byte() const { return Columns{refs, height}.bytes_of(1).size() - 1; }
  void prefetch_refs(Run hubs) const { prefetch_exactly(refs_of(hubs).data(), refs_of(hubs).size()); }
  void prefetch(size_t hub) const { Columns{(*this)[hub].labels, height}.prefetch(1); }

  const uint8_t* refs = nullptr;
  uint32_t height = 0;
};

using Hubs = std::span<const uint32_t>;

// Pads some times, and returns the least.
uint32_t pad_times(uint32_t* times, uint32_t size);

// out[k] = the least of times[i] + columns[hubs[k]][i], capped at kFar. `times` are padded.
void join_columns(uint32_t* out, const uint32_t* times, HubColumns columns, Hubs hubs);

// out[i] = start + the least of row[k] + table[k][i] over k < `count`, each part capped at kFar. If `lowers`, only
// where that is less. Pads `out`, and returns its least.
uint32_t leave_by_table(uint32_t* out, bool lowers, uint32_t start, const uint32_t* row, Columns table, uint32_t count);

// The i with times[i] + column[i] == sum, unless there are several.
std::optional<uint32_t> find_only_sum(const uint32_t* times, Column column, uint32_t height, uint32_t sum);

// Both take sums of floors, which are capped at 255. The second writes first + i for each i whose sum is from `low` to
// `high`, and returns the end of what it wrote.
uint32_t least_floor_sum(const uint8_t* a, const uint8_t* b, uint32_t size);
uint32_t* list_floor_sums(uint32_t* out, const uint8_t* a, const uint8_t* b, Run part, uint32_t low, uint32_t high);

}  // namespace kestrel::overlay::kernels
