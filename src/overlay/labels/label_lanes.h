// The loops over columns of labels, for code that is compiled for every vector width and wants them inlined.
// label_kernels.h gives their contracts. Highway includes this file once for each width.
#if defined(KESTREL_LABEL_LANES_H) == defined(HWY_TARGET_TOGGLE)
#ifdef KESTREL_LABEL_LANES_H
#undef KESTREL_LABEL_LANES_H
#else
#define KESTREL_LABEL_LANES_H
#endif

#include <bit>

#include "overlay/cells/lanes.h"
#include "overlay/labels/label_kernels.h"

HWY_BEFORE_NAMESPACE();
namespace kestrel::overlay::kernels::HWY_NAMESPACE {

constexpr hn::RebindToSigned<Tag> kSignedTag;
using Mask = hn::Mask<Tag>;

// For numbers below 2^31, which AVX2 compares in one instruction.
HWY_INLINE Mask is_below(Vector a, Vector b) {
  return hn::RebindMask(kTag, hn::Lt(hn::BitCast(kSignedTag, a), hn::BitCast(kSignedTag, b)));
}

// The lanes of the vector at `first` that lie within `size`.
HWY_INLINE Mask within(uint32_t first, uint32_t size) {
  return is_below(hn::Iota(kTag, 0), hn::Set(kTag, size - first));
}

HWY_INLINE Vector padded(Vector times, uint32_t first, uint32_t size) {
  return hn::IfThenElse(within(first, size), times, hn::Set(kTag, kNoPath));
}

HWY_INLINE uint32_t least_lane(Vector times) { return hn::GetLane(hn::MinOfLanes(kTag, times)); }

// Loads the labels from `first` on, of any column of one height. A load waits for every cache line that it spans, even
// with those lanes masked off, so a column's last vectors are loaded from further back.
class LabelLoader {
 public:
  LabelLoader() = default;
  HWY_INLINE LabelLoader(uint32_t first, uint32_t height) {
    const size_t start = kLabelBytes * first, end = start + sizeof(Vector);
    const size_t words_back = (end - std::min(end, std::max(kLabelBytes * height, sizeof(Vector)))) / 4;
    offset_ = start - 4 * words_back;
    words_ = hn::And(hn::Load(kTag, kSpreadWords) + hn::Set(kTag, words_back), hn::Set(kTag, kLanes - 1));
  }

  HWY_INLINE Vector operator()(const uint8_t* column) const {
    // Not by memcpy, which g++ turns into two halves that pass through the stack on AVX2.
    const Vector raw = hn::LoadU(kTag, reinterpret_cast<const uint32_t*>(column + offset_));
    const Vector spread = hn::TableLookupLanes(raw, hn::IndicesFromVec(kTag, words_));
    return hn::TableLookupBytesOr0(spread, hn::LoadDup128(kTag, kSpreadBytes));
  }

 private:
  // Bytes can be shuffled only within 16, so labels move in fours: first as three words, and then byte by byte.
  alignas(kCacheLine) static constexpr uint32_t kSpreadWords[]{0, 1, 2, 0, 3, 4, 5, 0, 6, 7, 8, 0, 9, 10, 11, 0};
  alignas(kCacheLine) static constexpr uint32_t kSpreadBytes[]{0x80020100, 0x80050403, 0x80080706, 0x800b0a09};

  Vector words_;
  size_t offset_;
};

// A few vectors of a column, which stay in registers while the columns pass by.
template <uint32_t kVectors>
struct Panel {
  HWY_INLINE Panel(uint32_t first, uint32_t height) : first(first), height(height) {
#pragma GCC unroll 4
    for (uint32_t v = 0; v < kVectors; ++v) loaders[v] = {first + v * kLanes, height};
  }

  // Where a vector starts in the column.
  size_t at(uint32_t vector) const { return first + size_t{vector} * kLanes; }

  // Calls use(v, the least of kFar and of column(k) over k < count) for each vector v, padded.
  HWY_INLINE void relax(uint32_t count, const auto& column, const auto& use) const {
    Vector best[kVectors];
#pragma GCC unroll 4
    for (Vector& some : best) some = hn::Set(kTag, kFar);
    for (uint32_t k = 0; k < count; ++k) {
      const Column each = column(k);
      const Vector time = hn::Set(kTag, each.offset);
#pragma GCC unroll 4
      for (uint32_t v = 0; v < kVectors; ++v) best[v] = hn::Min(best[v], time + loaders[v](each.labels));
    }
    best[kVectors - 1] = padded(best[kVectors - 1], first + (kVectors - 1) * kLanes, height);
#pragma GCC unroll 4
    for (uint32_t v = 0; v < kVectors; ++v) use(v, best[v]);
  }

  // Likewise for leave_by_table().
  HWY_INLINE void leave(uint32_t start, std::span<const uint32_t> row, Columns table, const auto& use) const {
    const Vector to_head = hn::Set(kTag, sooner(start, kFar));
    relax(
        row.size(), [=](uint32_t k) { return Column{table[k], row[k]}; },
        [&](uint32_t v, Vector best) HWY_ATTR { use(v, hn::Min(best + to_head, hn::Set(kTag, kNoPath))); });
  }

  HWY_INLINE uint32_t join(const uint32_t* times, const uint8_t* column) const {
    Vector best = hn::Set(kTag, kFar);
#pragma GCC unroll 4
    for (uint32_t v = 0; v < kVectors; ++v)
      best = hn::Min(best, hn::Load(kTag, times + first + v * kLanes) + loaders[v](column));
    return least_lane(best);
  }

  uint32_t first;
  uint32_t height;
  LabelLoader loaders[kVectors];
};

HWY_INLINE void for_each_panel(uint32_t height, const auto& use) {
  uint32_t first = 0;
  for (; first + 3 * kLanes < height; first += 4 * kLanes) use(Panel<4>{first, height});
  if (first + 2 * kLanes < height) return use(Panel<3>{first, height});
  if (first + kLanes < height) return use(Panel<2>{first, height});
  if (first < height) use(Panel<1>{first, height});
}

inline void join_columns(uint32_t* out, const uint32_t* times, HubColumns columns, Hubs hubs) {
  if (columns.height == 0) std::fill_n(out, hubs.size(), kFar);
  for_each_panel(columns.height, [=](const auto& panel) HWY_ATTR {
    for (size_t k = 0; k < hubs.size(); ++k) {
      const Column column = columns[hubs[k]];
      const uint32_t time = sooner(panel.join(times, column.labels) + column.offset, kFar);
      out[k] = panel.first == 0 ? time : sooner(time, out[k]);
    }
  });
}

inline uint32_t leave_by_table(uint32_t* out, bool lowers, uint32_t start, const uint32_t* row, Columns table,
                               uint32_t count) {
  Vector least = hn::Set(kTag, kNoPath);
  for_each_panel(table.height, [&](const auto& panel) HWY_ATTR {
    panel.leave(start, {row, count}, table, [&](uint32_t v, Vector some) HWY_ATTR {
      if (lowers) some = hn::Min(some, hn::Load(kTag, out + panel.at(v)));
      hn::Store(some, kTag, out + panel.at(v));
      least = hn::Min(least, some);
    });
  });
  return least_lane(least);
}

}  // namespace kestrel::overlay::kernels::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
