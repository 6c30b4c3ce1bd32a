#include "overlay/labels/label_kernels.h"

#include "base/dispatch.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "overlay/labels/label_kernels.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "overlay/labels/label_lanes.h"

HWY_BEFORE_NAMESPACE();
namespace kestrel::overlay::kernels::HWY_NAMESPACE {

uint32_t pad_times(uint32_t* times, uint32_t size) {
  Vector least = hn::Set(kTag, kNoPath);
  for (uint32_t i = 0; i < size; i += kLanes) {
    const Vector some = padded(hn::Load(kTag, times + i), i, size);
    hn::Store(some, kTag, times + i);
    least = hn::Min(least, some);
  }
  return least_lane(least);
}

[[gnu::flatten]] std::optional<uint32_t> find_only_sum(const uint32_t* times, Column column, uint32_t height,
                                                       uint32_t sum) {
  uint32_t count = 0, place = 0;
  for_each_panel(height, [&]<uint32_t kVectors>(const Panel<kVectors>& panel) HWY_ATTR {
    uint64_t equal = 0;
#pragma GCC unroll 8
    for (uint32_t v = 0; v < kVectors; ++v) {
      const Vector sums = hn::LoadU(kTag, times + panel.at(v)) + panel.load(v, column.labels);
      equal |= bits_of(kTag, hn::Eq(sums, hn::Set(kTag, sum - column.offset))) << v * kLanes;
    }
    equal &= UINT64_MAX >> (64 - sooner(height - panel.first, 64));
    count += std::popcount(equal);
    place += equal == 0 ? 0 : panel.first + std::countr_zero(equal);
  });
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

}  // namespace kestrel::overlay::kernels::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace kestrel::overlay::kernels {

HWY_EXPORT(pad_times);
uint32_t pad_times(uint32_t* times, uint32_t size) { return KESTREL_DISPATCH(pad_times)(times, size); }

HWY_EXPORT(join_columns);
void join_columns(uint32_t* out, const uint32_t* times, HubColumns columns, Hubs hubs) {
  KESTREL_DISPATCH(join_columns)(out, times, columns, hubs);
}

HWY_EXPORT(leave_by_table);
uint32_t leave_by_table(uint32_t* out, bool lowers, uint32_t start, const uint32_t* row, Columns table,
                        uint32_t count) {
  return KESTREL_DISPATCH(leave_by_table)(out, lowers, start, row, table, count);
}

HWY_EXPORT(find_only_sum);
std::optional<uint32_t> find_only_sum(const uint32_t* times, Column column, uint32_t height, uint32_t sum) {
  return KESTREL_DISPATCH(find_only_sum)(times, column, height, sum);
}

HWY_EXPORT(least_floor_sum);
uint32_t least_floor_sum(const uint8_t* a, const uint8_t* b, uint32_t size) {
  return KESTREL_DISPATCH(least_floor_sum)(a, b, size);
}

HWY_EXPORT(list_floor_sums);
uint32_t* list_floor_sums(uint32_t* out, const uint8_t* a, const uint8_t* b, Run part, uint32_t low, uint32_t high) {
  return KESTREL_DISPATCH(list_floor_sums)(out, a, b, part, low, high);
}

}  // namespace kestrel::overlay::kernels
#endif
