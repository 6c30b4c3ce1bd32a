#include "overlay/labels/making_kernels.h"

#include <hwy/cache_control.h>

#include <boost/container/small_vector.hpp>
#include <cstring>

#include "base/dispatch.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "overlay/labels/making_kernels.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "overlay/labels/making_lanes.h"

HWY_BEFORE_NAMESPACE();
namespace kestrel::overlay::kernels::HWY_NAMESPACE {

alignas(kCacheLine) constexpr auto kAllFar = [] {
  std::array<uint32_t, kLanes> far{};
  far.fill(kFar);
  return far;
}();

// A row, and its costs for every row of the result.
struct Term {
  const uint32_t* times;
  const uint32_t* costs;
};

template <size_t kRows, size_t kVectors>
HWY_INLINE void extend_tile(Scratch out, std::span<const Term> terms, uint32_t i, uint32_t j) {
  Vector best[kRows * kVectors];
#pragma GCC unroll 24
  for (Vector& some : best) some = hn::Set(kTag, kFar);
  for (const Term& term : terms) {
#pragma GCC unroll 24
    for (size_t t = 0; t < kRows * kVectors; ++t) {
      const Vector times = hn::Load(kTag, term.times + j + t % kVectors * kLanes);
      best[t] = hn::Min(best[t], hn::Set(kTag, term.costs[i + t / kVectors]) + times);
    }
  }
#pragma GCC unroll 24
  for (size_t t = 0; t < kRows * kVectors; ++t)
    hn::Store(best[t], kTag, out[i + t / kVectors] + j + t % kVectors * kLanes);
}

template <size_t kVectors>
HWY_INLINE void extend_panel(Scratch out, std::span<const Term> terms, uint32_t rows, uint32_t j) {
  // A tile of few rows waits for its loads, so the rows are shared out evenly.
  constexpr uint32_t kMostRows = 6;
  for (uint32_t i = 0, tiles = (rows + kMostRows - 1) / kMostRows; tiles > 0; --tiles) {
    const uint32_t some = tiles == 1 ? rows - i : sooner((rows - i + 1) / 2, kMostRows);
    if (some == 6) extend_tile<6, kVectors>(out, terms, i, j);
    if (some == 5) extend_tile<5, kVectors>(out, terms, i, j);
    if (some == 4) extend_tile<4, kVectors>(out, terms, i, j);
    if (some == 3) extend_tile<3, kVectors>(out, terms, i, j);
    if (some == 2) extend_tile<2, kVectors>(out, terms, i, j);
    if (some == 1) extend_tile<1, kVectors>(out, terms, i, j);
    i += some;
  }
}

void extend_rows(Scratch out, Shape shape, Costs costs, LabelRows rows) {
  // AVX-512 has twice the registers.
  constexpr uint32_t kMostVectors = kLanes == 16 ? 4 : 2;
  boost::container::small_vector<Term, 256> terms(rows.size(), boost::container::default_init);
  // The terms stay the same up to the end of the shortest row among them.
  for (uint32_t j = 0; j < shape.columns;) {
    size_t count = 0;
    uint32_t end = shape.columns;
    for (size_t k = 0; k < rows.size(); ++k) {
      terms[count] = {rows[k].times, costs[k]};
      count += rows[k].size > j ? 1 : 0;
      end = sooner(end, rows[k].size > j ? rows[k].size : end);
    }
    const std::span<const Term> some{terms.data(), count};
    for (end = whole_lines(end); j < end;) {
      const uint32_t vectors = sooner((end - j) / kLanes, kMostVectors);
      if (vectors == 4) extend_panel<4>(out, some, shape.rows, j);
      if (vectors == 3) extend_panel<3>(out, some, shape.rows, j);
      if (vectors == 2) extend_panel<2>(out, some, shape.rows, j);
      if (vectors == 1) extend_panel<1>(out, some, shape.rows, j);
      j += vectors * kLanes;
    }
  }
}

// Takes kLanes columns at a time out of the rows.
class ColumnReader {
 public:
  ColumnReader(LabelRows rows, Arena& arena) : rows_(rows), times_(arena.take<const uint32_t*>(rows.size() + kLanes)) {}

  // Returns each column's least time.
  HWY_INLINE Vector start(uint32_t first_column, uint32_t* quarters) {
    Vector least[kFloorGroups];
#pragma GCC unroll 4
    for (uint32_t group = 0; group < kFloorGroups; ++group) {
      const Run part = floor_group(rows_.size(), group);
      least[group] = hn::Set(kTag, kFar);
      for (uint32_t i = part.first; i < part.end(); ++i) {
        times_[i] = rows_[i].size > first_column ? rows_[i].times + first_column : kAllFar.data();
        least[group] = hn::Min(least[group], hn::Load(kTag, times_[i]));
      }
    }
    std::fill_n(times_ + rows_.size(), kLanes, kAllFar.data());
    hn::StoreInterleaved4(least[0], least[1], least[2], least[3], kTag, quarters);
    return hn::Min(hn::Min(least[0], least[1]), hn::Min(least[2], least[3]));
  }

  // Writes the columns less their least times, padded with kFar, and returns their hashes.
  HWY_INLINE Vector read(Scratch out, Vector least) const {
    const Vector far = hn::Set(kTag, kFar), odd = hn::Set(kTag, 0x9e3779b1);
    Vector hash = hn::Zero(kTag);
    for (uint32_t first = 0; first < rows_.size(); first += kLanes) {
      Vector square[kLanes];
#pragma GCC unroll 16
      for (uint32_t k = 0; k < kLanes; ++k) {
        const Vector times = hn::Load(kTag, times_[first + k]);
        square[k] = hn::IfThenElse(hn::Eq(times, far), far, times - least);
        hash = hash + square[k];
        if (k % 2 == 1 || kLanes == 1) hash = hash * odd;
      }
      transpose_square(square);
#pragma GCC unroll 16
      for (uint32_t k = 0; k < kLanes; ++k) hn::Store(square[k], kTag, out[k] + first);
    }
    return hash;
  }

 private:
  LabelRows rows_;
  const uint32_t** times_;
};

HWY_INLINE bool are_equal(const uint32_t* a, const uint32_t* b, uint32_t size) {
  Vector differences = hn::Zero(kTag);
  for (uint32_t i = 0; i < size; i += kLanes)
    differences = hn::Or(differences, hn::Xor(hn::Load(kTag, a + i), hn::Load(kTag, b + i)));
  return hn::AllTrue(kTag, hn::Eq(differences, hn::Zero(kTag)));
}

// Replaces each hash by the last column before it with that hash, or by its own. In the table a column takes the place
// of any other, so that no branch is needed.
HWY_INLINE void find_twins(std::span<uint32_t> hashes, Arena& arena) {
  const int bits = std::bit_width(4 * hashes.size() | 1);
  auto* const slots = arena.take<uint32_t>(size_t{1} << bits);
  std::memset(slots, 0xff, sizeof(uint32_t) << bits);
  for (uint32_t j = 0; j < hashes.size(); ++j) {
    // A slot has 15 bits of the hash above a column, so an empty one matches nothing.
    const uint32_t tag = (hashes[j] >> 4 & 0x7fff) << 16;
    hashes[j] = sooner(std::exchange(slots[hashes[j] >> (32 - bits)], tag | j) ^ tag, j);
  }
}

DistinctColumns find_distinct(LabelRows rows, uint32_t columns, Arena& arena) {
  const uint32_t height = rows.size();
  auto* const kept_as = arena.take<uint32_t>(columns);
  auto* const least = arena.take<uint32_t>(columns);
  auto* const quarters = arena.take<uint32_t>(kFloorGroups * whole_lines(columns));
  const Scratch all{arena.take<uint32_t>(whole_lines(columns) * whole_lines(height)), whole_lines(height)};
  ColumnReader reader{rows, arena};
  for (uint32_t j = 0; j < columns; j += kLanes) {
    const Vector offsets = reader.start(j, quarters + size_t{kFloorGroups} * j);
    hn::Store(offsets, kTag, least + j);
    hn::Store(reader.read(all.from(j), offsets), kTag, kept_as + j);
  }
  find_twins({kept_as, columns}, arena);

  const auto** const kept = arena.take<const uint32_t*>(columns);
  uint32_t count = 0;
  for (uint32_t j = 0; j < columns; ++j) {
    uint32_t twin = kept_as[j];
    if (HWY_UNLIKELY(!are_equal(all[j], all[twin], height))) twin = j;
    kept[count] = all[j];
    kept_as[j] = count;
    kept_as[j] = kept_as[twin];
    count += twin == j ? 1 : 0;
  }
  return {kept, count, height, kept_as, least, quarters};
}

void fill_far(Scratch rows, uint32_t count, uint32_t first_column, uint32_t columns) {
  const uint32_t first = first_column / kLanes * kLanes, end = whole_lines(columns);
  if (first == end) return;
  const Mask kept = within(first, first_column);
  for (uint32_t i = 0; i < count; ++i) {
    hn::Store(hn::IfThenElse(kept, hn::Load(kTag, rows[i] + first), hn::Set(kTag, kFar)), kTag, rows[i] + first);
    for (uint32_t j = first + kLanes; j < end; j += kLanes) hn::Store(hn::Set(kTag, kFar), kTag, rows[i] + j);
  }
}

void store_rows(Scratch out, const DistinctColumns& columns) {
  for (uint32_t j = 0; j < whole_lines(columns.count); j += kLanes) {
    for (uint32_t first = 0; first < columns.height; first += kLanes) {
      Vector square[kLanes];
#pragma GCC unroll 16
      for (uint32_t k = 0; k < kLanes; ++k)
        square[k] = hn::Load(kTag, j + k < columns.count ? columns.kept[j + k] + first : kAllFar.data());
      transpose_square(square);
#pragma GCC unroll 16
      for (uint32_t k = 0; k < kLanes; ++k) {
        if (first + k < columns.height) hn::Store(square[k], kTag, out[first + k] + j);
      }
    }
  }
}

void store_columns(uint8_t* out, const DistinctColumns& columns) {
  const DistinctColumns own = columns;  // Which the stores cannot alias.
  for (uint32_t j = 0; j < own.count; ++j) out = store_column(out, own.kept[j], own.height);
}

void store_hubs(HubArrays out, std::span<const HubRef> hubs, const DistinctColumns& columns) {
  constexpr hn::CappedTag<uint32_t, kFloorGroups> kFour;
  constexpr hn::Rebind<uint8_t, decltype(kFour)> kBytes;
  const DistinctColumns own = columns;  // Which the stores cannot alias.
  const uint32_t column_bytes = kLabelBytes * own.height;
  for (size_t i = 0; i < hubs.size(); ++i) {
    const HubRef hub = hubs[i];
    const uint32_t offset = sooner(hub.offset + own.least[hub.column], kFar);
    const uint64_t ref =
        uint64_t{offset} << 8 * kLabelBytes | (out.bytes_to_columns + own.kept_as[hub.column] * column_bytes);
    std::memcpy(out.refs + i * kRefBytes, &ref, sizeof ref);
    out.floors[i] = sooner(offset >> kHubFloorShift, UINT8_MAX);
    for (size_t group = 0; group < kFloorGroups; group += hn::Lanes(kFour)) {
      const auto times =
          hn::LoadU(kFour, own.quarters + size_t{kFloorGroups} * hub.column + group) + hn::Set(kFour, hub.offset);
      const auto units = hn::BitCast(hn::RebindToSigned<decltype(kFour)>{}, hn::ShiftRight<kQuarterShift>(times));
      hn::StoreU(hn::DemoteTo(kBytes, units), kBytes, out.quarters + i * sizeof(Quarters) + group);
    }
  }
}

void stream(std::byte* out, const uint8_t* in, size_t bytes) {
  for (size_t i = 0; i < bytes; i += sizeof(Vector)) {
    hn::Stream(hn::Load(kTag, reinterpret_cast<const uint32_t*>(in + i)), kTag, reinterpret_cast<uint32_t*>(out + i));
  }
}

}  // namespace kestrel::overlay::kernels::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace kestrel::overlay::kernels {

HWY_EXPORT(extend_rows);
void extend_rows(Scratch out, Shape shape, Costs costs, LabelRows rows) {
  KESTREL_DISPATCH(extend_rows)(out, shape, costs, rows);
}

HWY_EXPORT(find_distinct);
DistinctColumns find_distinct(LabelRows rows, uint32_t columns, Arena& arena) {
  return KESTREL_DISPATCH(find_distinct)(rows, columns, arena);
}

HWY_EXPORT(fill_far);
void fill_far(Scratch rows, uint32_t count, uint32_t first_column, uint32_t columns) {
  KESTREL_DISPATCH(fill_far)(rows, count, first_column, columns);
}

HWY_EXPORT(store_rows);
void store_rows(Scratch out, const DistinctColumns& columns) { KESTREL_DISPATCH(store_rows)(out, columns); }

HWY_EXPORT(store_columns);
void store_columns(uint8_t* out, const DistinctColumns& columns) { KESTREL_DISPATCH(store_columns)(out, columns); }

HWY_EXPORT(store_hubs);
void store_hubs(HubArrays out, std::span<const HubRef> hubs, const DistinctColumns& columns) {
  KESTREL_DISPATCH(store_hubs)(out, hubs, columns);
}

HWY_EXPORT(stream);
void stream(std::byte* out, const uint8_t* in, size_t bytes) { KESTREL_DISPATCH(stream)(out, in, bytes); }

void finish_streaming() { hwy::FlushStream(); }

}  // namespace kestrel::overlay::kernels
#endif
