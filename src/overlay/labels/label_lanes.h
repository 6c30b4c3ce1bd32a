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

HWY_INLINE std::array<uint32_t, 4> least_lanes(Vector a, Vector b, Vector c, Vector d) {
#if HWY_TARGET == HWY_SCALAR
  return {a.raw, b.raw, c.raw, d.raw};
#else
  const auto fold = [](Vector x, Vector y)
                        HWY_ATTR { return hn::Min(hn::InterleaveLower(kTag, x, y), hn::InterleaveUpper(kTag, x, y)); };
  const auto halve = []<typename V>(V some) HWY_ATTR {
    constexpr hn::Half<hn::DFromV<V> > kHalf;
    if constexpr (hn::MaxLanes(kHalf) >= 4) {
      return hn::Min(hn::LowerHalf(kHalf, some), hn::UpperHalf(kHalf, some));
    } else {
      return some;
    }
  };
  std::array<uint32_t, 4> least;
  hn::StoreU(halve(halve(fold(fold(a, c), fold(b, d)))), hn::FixedTag<uint32_t, 4>{}, least.data());
  return least;
#endif
}

// Loads the labels from `first` on, of any column of one height. A load waits for every cache line that it spans, even
// with those lanes masked off, so a column's last vector is loaded from further back.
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
    return spread(raw, words_);
  }

  // For a vector that is not the last of its column.
  HWY_INLINE static Vector inner(const uint8_t* labels, [[maybe_unused]] bool may_look_back) {
#if HWY_TARGET == HWY_AVX2
    // From four bytes back, each half has its own labels.
    const Vector bytes =
        hn::LoadDup128(kTag, kSpreadBytes) + hn::IfThenElseZero(hn::FirstN(kTag, 4), hn::Set(kTag, 0x040404));
    if (may_look_back)
      return hn::TableLookupBytesOr0(hn::LoadU(kTag, reinterpret_cast<const uint32_t*>(labels - 4)), bytes);
#endif
    return spread(hn::LoadU(kTag, reinterpret_cast<const uint32_t*>(labels)), hn::Load(kTag, kSpreadWords));
  }

 private:
  HWY_INLINE static Vector spread(Vector raw, Vector words) {
    return hn::TableLookupBytesOr0(hn::TableLookupLanes(raw, hn::IndicesFromVec(kTag, words)),
                                   hn::LoadDup128(kTag, kSpreadBytes));
  }

  // Bytes can be shuffled only within 16, so labels move in fours: first as three words, and then byte by byte.
  alignas(kCacheLine) static constexpr uint32_t kSpreadWords[]{0, 1, 2, 0, 3, 4, 5, 0, 6, 7, 8, 0, 9, 10, 11, 0};
  alignas(kCacheLine) static constexpr uint32_t kSpreadBytes[]{0x80020100, 0x80050403, 0x80080706, 0x800b0a09};

  Vector words_;
  size_t offset_;
};

// A few vectors of a column, which stay in registers while the columns pass by.
template <uint32_t kVectors>
struct Panel {
  HWY_INLINE Panel(uint32_t first, uint32_t height)
      : first(first), height(height), last(first + (kVectors - 1) * kLanes, height) {}

  // Where a vector starts in the column.
  size_t at(uint32_t vector) const { return first + size_t{vector} * kLanes; }

  HWY_INLINE Vector load(uint32_t vector, const uint8_t* column) const {
    return vector == kVectors - 1 ? last(column) : LabelLoader::inner(column + kLabelBytes * at(vector), vector > 0);
  }

  // Calls use(v, the least of kFar and of column(k) over k < count) for each vector v, padded.
  HWY_INLINE void relax(uint32_t count, const auto& column, const auto& use) const {
    Vector best[kVectors];
#pragma GCC unroll 8
    for (Vector& some : best) some = hn::Set(kTag, kFar);
    for (uint32_t k = 0; k < count; ++k) {
      const Column each = column(k);
      const Vector time = hn::Set(kTag, each.offset);
#pragma GCC unroll 8
      for (uint32_t v = 0; v < kVectors; ++v) best[v] = hn::Min(best[v], time + load(v, each.labels));
    }
    best[kVectors - 1] = padded(best[kVectors - 1], first + (kVectors - 1) * kLanes, height);
#pragma GCC unroll 8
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
#pragma GCC unroll 8
    for (uint32_t v = 0; v < kVectors; ++v)
      best = hn::Min(best, hn::Load(kTag, times + first + v * kLanes) + load(v, column));
    return least_lane(best);
  }

  uint32_t first;
  uint32_t height;
  LabelLoader last;
};

HWY_INLINE void for_each_panel(uint32_t height, const auto& use) {
  constexpr uint32_t kMost = HWY_TARGET == HWY_AVX2 ? 8 : 4;
  for (uint32_t first = 0; first < height; first += kMost * kLanes) {
    switch (sooner((height - first - 1) / kLanes + 1, kMost)) {
      case 1:
        return use(Panel<1>{first, height});
      case 2:
        return use(Panel<2>{first, height});
      case 3:
        return use(Panel<3>{first, height});
#if HWY_TARGET == HWY_AVX2
      case 4:
        return use(Panel<4>{first, height});
      case 5:
        return use(Panel<5>{first, height});
      case 6:
        return use(Panel<6>{first, height});
      case 7:
        return use(Panel<7>{first, height});
#endif
      default:
        use(Panel<kMost>{first, height});
    }
  }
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
