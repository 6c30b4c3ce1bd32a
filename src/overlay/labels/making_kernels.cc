#include "overlay/labels/making_kernels.h"

#include <hwy/cache_control.h>

#include <boost/container/small_vector.hpp>
#include <cstring>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "overlay/labels/making_kernels.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "overlay/labels/label_lanes.h"

HWY_BEFORE_NAMESPACE();
namespace kestrel::overlay::kernels::HWY_NAMESPACE {

// Bytes can be shuffled only within 16, so labels move in fours: first byte by byte, and then as three words.
alignas(kCacheLine) constexpr uint32_t kPackBytes[]{0x04020100, 0x09080605, 0x0e0d0c0a, 0};
alignas(kCacheLine) constexpr uint32_t kPackWords[]{0, 1, 2, 4, 5, 6, 8, 9, 10, 12, 13, 14, 0, 0, 0, 0};

alignas(kCacheLine) constexpr auto kAllFar = [] {
  std::array<uint32_t, kLanes> far{};
  far.fill(kFar);
  return far;
}();

// Overwrites a quarter of a vector more.
HWY_INLINE void store_labels(uint8_t* bytes, Vector times) {
  const Vector in_fours = hn::TableLookupBytes(times, hn::LoadDup128(kTag, kPackBytes));
  const Vector packed = hn::TableLookupLanes(
      in_fours, hn::IndicesFromVec(kTag, hn::And(hn::Load(kTag, kPackWords), hn::Set(kTag, kLanes - 1))));
  std::memcpy(bytes, &packed, sizeof packed);
}

// A row, and its costs for every row of the result.
struct Term {
  const uint32_t* times;
  const uint32_t* costs;
};

template <size_t kRows, size_t kVectors>
HWY_INLINE void extend_tile(Scratch out, std::span<const Term> terms, uint32_t i, uint32_t j) {
  Vector best[kRows * kVectors];
#pragma GCC unroll 16
  for (Vector& some : best) some = hn::Set(kTag, kFar);
  for (const Term& term : terms) {
#pragma GCC unroll 16
    for (size_t t = 0; t < kRows * kVectors; ++t) {
      const Vector times = hn::Load(kTag, term.times + j + t % kVectors * kLanes);
      best[t] = hn::Min(best[t], hn::Set(kTag, term.costs[i + t / kVectors]) + times);
    }
  }
#pragma GCC unroll 16
  for (size_t t = 0; t < kRows * kVectors; ++t)
    hn::Store(best[t], kTag, out[i + t / kVectors] + j + t % kVectors * kLanes);
}

template <size_t kVectors>
HWY_INLINE void extend_panel(Scratch out, std::span<const Term> terms, uint32_t rows, uint32_t j) {
  uint32_t i = 0;
  for (; i + 4 <= rows; i += 4) extend_tile<4, kVectors>(out, terms, i, j);
  if (rows - i == 3) extend_tile<3, kVectors>(out, terms, i, j);
  if (rows - i == 2) extend_tile<2, kVectors>(out, terms, i, j);
  if (rows - i == 1) extend_tile<1, kVectors>(out, terms, i, j);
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

// Unshuffling a square once for each bit of its side swaps its rows and columns.
template <uint32_t kRounds, typename V>
HWY_INLINE void transpose(V* square) {
  if constexpr (kRounds > 0) {
    V next[kLanes];
#pragma GCC unroll 8
    for (uint32_t i = 0; i < kLanes / 2; ++i) {
      next[i] = ConcatEven(kTag, square[2 * i + 1], square[2 * i]);
      next[i + kLanes / 2] = ConcatOdd(kTag, square[2 * i + 1], square[2 * i]);
    }
#pragma GCC unroll 16
    for (uint32_t i = 0; i < kLanes; ++i) square[i] = next[i];
    transpose<kRounds - 1>(square);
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
      transpose<std::countr_zero(kLanes)>(square);
#pragma GCC unroll 16
      for (uint32_t k = 0; k < kLanes; ++k) hn::Store(square[k], kTag, out[k] + first);
    }
    return hash;
  }

 private:
  LabelRows rows_;
  const uint32_t** times_;
};

// A hash table of columns, in which a new one takes the place of any other. It has no branch that is hard to predict.
class ColumnSet {
 public:
  ColumnSet(uint32_t most, uint32_t height, Arena& arena)
      : kept_{arena.take<uint32_t>(most * whole_lines(height)), whole_lines(height)},
        height_(height),
        shift_(32 - std::bit_width(4 * most | 1)),
        slots_(arena.take<uint32_t>(size_t{1} << (32 - shift_))) {
    std::memset(slots_, 0xff, sizeof(uint32_t) << (32 - shift_));
  }

  // Returns the column's number.
  HWY_INLINE uint32_t add(const uint32_t* column, uint32_t hash) {
    uint32_t& slot = slots_[hash >> shift_];
    // A slot has 15 bits of the hash above a number, so an empty one matches nothing.
    const uint32_t tag = (hash >> 4 & 0x7fff) << 16, known = slot ^ tag;
    uint32_t number = sooner(known, count_);
    Vector differences = hn::Zero(kTag);
    for (uint32_t i = 0; i < height_; i += kLanes) {
      const Vector times = hn::Load(kTag, column + i);
      hn::Store(times, kTag, kept_[count_] + i);
      differences = hn::Or(differences, hn::Xor(times, hn::Load(kTag, kept_[number] + i)));
    }
    if (HWY_UNLIKELY(!hn::AllTrue(kTag, hn::Eq(differences, hn::Zero(kTag))))) number = count_;
    slot = tag | number;
    count_ += number == count_ ? 1 : 0;
    return number;
  }

  Costs kept() const { return kept_; }
  uint32_t count() const { return count_; }

 private:
  Scratch kept_;
  uint32_t height_;
  int shift_;
  uint32_t* slots_;
  uint32_t count_ = 0;
};

DistinctColumns find_distinct(LabelRows rows, uint32_t columns, Arena& arena) {
  const uint32_t height = rows.size();
  auto* const kept_as = arena.take<uint32_t>(columns);
  auto* const least = arena.take<uint32_t>(columns);
  auto* const quarters = arena.take<uint32_t>(kFloorGroups * whole_lines(columns));
  const Scratch some{arena.take<uint32_t>(kLanes * whole_lines(height)), whole_lines(height)};
  ColumnReader reader{rows, arena};
  ColumnSet set{columns, height, arena};
  for (uint32_t j = 0; j < columns; j += kLanes) {
    const Vector offsets = reader.start(j, quarters + size_t{kFloorGroups} * j);
    hn::Store(offsets, kTag, least + j);
    hn::Store(reader.read(some, offsets), kTag, kept_as + j);
    for (uint32_t k = j, end = sooner(j + kLanes, columns); k < end; ++k) kept_as[k] = set.add(some[k - j], kept_as[k]);
  }
  return {set.kept(), set.count(), height, kept_as, least, quarters};
}

void store_rows(Scratch out, const DistinctColumns& columns) {
  for (uint32_t j = 0; j < whole_lines(columns.count); j += kLanes) {
    for (uint32_t first = 0; first < columns.height; first += kLanes) {
      Vector square[kLanes];
#pragma GCC unroll 16
      for (uint32_t k = 0; k < kLanes; ++k)
        square[k] = hn::Load(kTag, j + k < columns.count ? columns.kept[j + k] + first : kAllFar.data());
      transpose<std::countr_zero(kLanes)>(square);
#pragma GCC unroll 16
      for (uint32_t k = 0; k < kLanes; ++k) {
        if (first + k < columns.height) hn::Store(square[k], kTag, out[first + k] + j);
      }
    }
  }
}

HWY_INLINE uint8_t* store_column(uint8_t* out, const uint32_t* times, uint32_t height) {
  for (uint32_t i = 0; i < height; i += kLanes) store_labels(out + kLabelBytes * i, hn::Load(kTag, times + i));
  return out + kLabelBytes * height;
}

void store_columns(uint8_t* out, const DistinctColumns& columns) {
  const DistinctColumns own = columns;  // Which the stores cannot alias.
  for (uint32_t j = 0; j < own.count; ++j) out = store_column(out, own.kept[j], own.height);
}

void store_table(uint8_t* out, LabelRows rows, uint32_t height) {
  for (const LabelRow row : rows) out = store_column(out, row.times, height);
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
      const auto units = hn::BitCast(hn::RebindToSigned<decltype(kFour)>{}, hn::ShiftRight<kHubFloorShift>(times));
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
  HWY_DYNAMIC_DISPATCH(extend_rows)(out, shape, costs, rows);
}

HWY_EXPORT(find_distinct);
DistinctColumns find_distinct(LabelRows rows, uint32_t columns, Arena& arena) {
  return HWY_DYNAMIC_DISPATCH(find_distinct)(rows, columns, arena);
}

HWY_EXPORT(store_rows);
void store_rows(Scratch out, const DistinctColumns& columns) { HWY_DYNAMIC_DISPATCH(store_rows)(out, columns); }

HWY_EXPORT(store_columns);
void store_columns(uint8_t* out, const DistinctColumns& columns) { HWY_DYNAMIC_DISPATCH(store_columns)(out, columns); }

HWY_EXPORT(store_table);
void store_table(uint8_t* out, LabelRows rows, uint32_t height) {
  HWY_DYNAMIC_DISPATCH(store_table)(out, rows, height);
}

HWY_EXPORT(store_hubs);
void store_hubs(HubArrays out, std::span<const HubRef> hubs, const DistinctColumns& columns) {
  HWY_DYNAMIC_DISPATCH(store_hubs)(out, hubs, columns);
}

HWY_EXPORT(stream);
void stream(std::byte* out, const uint8_t* in, size_t bytes) { HWY_DYNAMIC_DISPATCH(stream)(out, in, bytes); }

void finish_streaming() { hwy::FlushStream(); }

}  // namespace kestrel::overlay::kernels
#endif
