#include "overlay/labels/label_kernels.h"

#include <hwy/cache_control.h>

#include <boost/container/small_vector.hpp>
#include <cstring>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "overlay/labels/label_kernels.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "overlay/labels/label_lanes.h"

HWY_BEFORE_NAMESPACE();
namespace kestrel::overlay::kernels::HWY_NAMESPACE {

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

uint32_t pad_times(uint32_t* times, uint32_t size) {
  Vector least = hn::Set(kTag, kNoPath);
  for (uint32_t i = 0; i < size; i += kLanes) {
    const Vector some = padded(hn::Load(kTag, times + i), i, size);
    hn::Store(some, kTag, times + i);
    least = hn::Min(least, some);
  }
  return least_lane(least);
}

std::optional<uint32_t> find_only_sum(const uint32_t* times, const uint8_t* column, uint32_t height, uint32_t sum) {
  uint32_t count = 0, place = 0;
  for (uint32_t i = 0; i < height; i += kLanes) {
    const Vector sums = padded(hn::LoadU(kTag, times + i) + LabelLoader{i, height}(column), i, height);
    const uint64_t equal = bits_of(kTag, hn::Eq(sums, hn::Set(kTag, sum)));
    count += std::popcount(equal);
    place += equal == 0 ? 0 : i + std::countr_zero(equal);
  }
  return count == 1 ? std::optional{place} : std::nullopt;
}

uint32_t least_floor_sum(const uint8_t* a, const uint8_t* b, uint32_t size) {
  constexpr hn::Rebind<uint8_t, Tag> kBytes;
  Vector least = hn::Set(kTag, UINT8_MAX);
  for (uint32_t i = 0; i < size; i += kLanes) {
    const auto sums = hn::SaturatedAdd(hn::LoadU(kBytes, a + i), hn::LoadU(kBytes, b + i));
    least = hn::Min(least, padded(hn::PromoteTo(kTag, sums), i, size));
  }
  return least_lane(least);
}

uint32_t* list_floor_sums(uint32_t* out, const uint8_t* a, const uint8_t* b, Run part, uint32_t low, uint32_t high) {
  constexpr hn::CappedTag<uint8_t, kCacheLine> kBytes;
  constexpr uint32_t kByteLanes = hn::MaxLanes(kBytes);
  high = sooner(high, UINT8_MAX);
  if (low > high) return out;
  for (uint32_t i = 0; i < part.size; i += kByteLanes) {
    const auto sums = hn::SaturatedAdd(hn::LoadU(kBytes, a + i), hn::LoadU(kBytes, b + i));
    const auto clamped = hn::Min(hn::Max(sums, hn::Set(kBytes, low)), hn::Set(kBytes, high));
    uint64_t bits = bits_of(kBytes, hn::Eq(sums, clamped)) & (~uint64_t{0} >> (64 - sooner(part.size - i, 64)));
    for (; bits != 0; bits &= bits - 1) *out++ = part.first + i + std::countr_zero(bits);
  }
  return out;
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

void extend_rows(Scratch out, Shape shape, Costs costs, std::span<const LabelRow> rows) {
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

void store_columns(uint8_t* columns, std::span<const LabelRow> rows, uint32_t hubs, uint32_t* scratch) {
  const uint32_t height = rows.size();
  for (uint32_t j = 0; j < hubs; j += kLanes) {
    // The last rows go first, as their spare lanes spill into the next column's top.
    for (uint32_t group = (height + kLanes - 1) / kLanes; group-- > 0;) {
      Vector square[kLanes];
#pragma GCC unroll 16
      for (uint32_t k = 0; k < kLanes; ++k) {
        const LabelRow& row = rows[sooner(group * kLanes + k, height - 1)];
        square[k] = hn::Load(kTag, row.size > j ? row.times + j : kAllFar.data());
      }
      transpose<std::countr_zero(kLanes)>(square);
#pragma GCC unroll 16
      for (uint32_t k = 0; k < kLanes; ++k) hn::StoreU(square[k], kTag, scratch + k * height + group * kLanes);
    }
    const uint32_t count = sooner(kLanes, hubs - j) * height;
    uint8_t* const out = columns + kLabelBytes * j * height;
    for (uint32_t i = 0; i < count; i += kLanes) store_labels(out + kLabelBytes * i, hn::Load(kTag, scratch + i));
  }
}

// Caps them at 255.
HWY_INLINE void store_bytes(uint8_t* out, Vector values) {
  constexpr hn::Rebind<uint8_t, Tag> kBytes;
  hn::StoreU(hn::DemoteTo(kBytes, hn::BitCast(hn::RebindToSigned<Tag>{}, values)), kBytes, out);
}

void store_floors(uint8_t* floors, Quarters* quarters, std::span<const LabelRow> rows, uint32_t hubs) {
  const Vector most = hn::Set(kTag, UINT8_MAX);
  for (uint32_t j = 0; j < hubs; j += kLanes) {
    Vector floor = most, four = hn::Zero(kTag);
    for (uint32_t group = kFloorGroups; group-- > 0;) {
      const Run part = floor_group(rows.size(), group);
      Vector least = hn::Set(kTag, kFar);
      for (const LabelRow& row : rows.subspan(part.first, part.size)) {
        least = hn::Min(least, hn::Load(kTag, row.size > j ? row.times + j : kAllFar.data()));
      }
      const Vector units = hn::Min(hn::ShiftRight<kHubFloorShift>(least), most);
      floor = hn::Min(floor, units);
      four = hn::Or(hn::ShiftLeft<8>(four), units);
    }
    store_bytes(floors + j, floor);
    hn::Store(four, kTag, quarters + j);
  }
}

void store_table(uint8_t* out, std::span<const LabelRow> rows, uint32_t height) {
  for (const LabelRow& row : rows) {
    for (uint32_t i = 0; i < height; i += kLanes) store_labels(out + kLabelBytes * i, hn::Load(kTag, row.times + i));
    out += kLabelBytes * height;
  }
}

void stream(uint8_t* out, const uint8_t* in, size_t bytes) {
  for (size_t i = 0; i < bytes; i += sizeof(Vector)) {
    hn::Stream(hn::Load(kTag, reinterpret_cast<const uint32_t*>(in + i)), kTag, reinterpret_cast<uint32_t*>(out + i));
  }
}

}  // namespace kestrel::overlay::kernels::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace kestrel::overlay::kernels {

HWY_EXPORT(pad_times);
uint32_t pad_times(uint32_t* times, uint32_t size) { return HWY_DYNAMIC_DISPATCH(pad_times)(times, size); }

HWY_EXPORT(join_columns);
void join_columns(uint32_t* out, const uint32_t* times, Columns columns, Hubs hubs) {
  HWY_DYNAMIC_DISPATCH(join_columns)(out, times, columns, hubs);
}

HWY_EXPORT(leave_by_table);
uint32_t leave_by_table(uint32_t* out, bool lowers, uint32_t start, const uint32_t* row, Columns table,
                        uint32_t count) {
  return HWY_DYNAMIC_DISPATCH(leave_by_table)(out, lowers, start, row, table, count);
}

HWY_EXPORT(find_only_sum);
std::optional<uint32_t> find_only_sum(const uint32_t* times, const uint8_t* column, uint32_t height, uint32_t sum) {
  return HWY_DYNAMIC_DISPATCH(find_only_sum)(times, column, height, sum);
}

HWY_EXPORT(least_floor_sum);
uint32_t least_floor_sum(const uint8_t* a, const uint8_t* b, uint32_t size) {
  return HWY_DYNAMIC_DISPATCH(least_floor_sum)(a, b, size);
}

HWY_EXPORT(list_floor_sums);
uint32_t* list_floor_sums(uint32_t* out, const uint8_t* a, const uint8_t* b, Run part, uint32_t low, uint32_t high) {
  return HWY_DYNAMIC_DISPATCH(list_floor_sums)(out, a, b, part, low, high);
}

HWY_EXPORT(extend_rows);
void extend_rows(Scratch out, Shape shape, Costs costs, std::span<const LabelRow> rows) {
  HWY_DYNAMIC_DISPATCH(extend_rows)(out, shape, costs, rows);
}

HWY_EXPORT(store_columns);
void store_columns(uint8_t* columns, std::span<const LabelRow> rows, uint32_t hubs, uint32_t* scratch) {
  HWY_DYNAMIC_DISPATCH(store_columns)(columns, rows, hubs, scratch);
}

HWY_EXPORT(store_floors);
void store_floors(uint8_t* floors, Quarters* quarters, std::span<const LabelRow> rows, uint32_t hubs) {
  HWY_DYNAMIC_DISPATCH(store_floors)(floors, quarters, rows, hubs);
}

HWY_EXPORT(store_table);
void store_table(uint8_t* out, std::span<const LabelRow> rows, uint32_t height) {
  HWY_DYNAMIC_DISPATCH(store_table)(out, rows, height);
}

HWY_EXPORT(stream);
void stream(uint8_t* out, const uint8_t* in, size_t bytes) { HWY_DYNAMIC_DISPATCH(stream)(out, in, bytes); }

void finish_streaming() { hwy::FlushStream(); }

}  // namespace kestrel::overlay::kernels
#endif
