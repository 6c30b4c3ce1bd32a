#include <algorithm>
#include <array>

#include "overlay/costs.h"
#include "overlay/kernels.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "overlay/search_kernels.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace kestrel::overlay::kernels::HWY_NAMESPACE {

namespace hn = hwy::HWY_NAMESPACE;
using Tag = hn::CappedTag<uint32_t, kLineWords>;
using Vector = hn::Vec<Tag>;
constexpr Tag kTag;

// Rows or columns are picked in batches of this many, so that the lists fit on the stack.
constexpr uint32_t kBatch = 256;

// All ones in the lanes from `size` on.
HWY_INLINE Vector beyond(uint32_t size) {
  return hn::VecFromMask(kTag, hn::Not(hn::FirstN(kTag, std::min<size_t>(size, hn::Lanes(kTag)))));
}

HWY_INLINE uint32_t least_lane(Vector times) { return hn::GetLane(hn::MinOfLanes(kTag, times)); }

void relax_rows(uint32_t* out, const uint32_t* times, Costs costs, Shape shape, uint32_t limit) {
  const uint32_t lanes = hn::Lanes(kTag);
  if (shape.columns == 0) return;
  if (shape.columns <= lanes) {
    Vector best = hn::LoadU(kTag, out);
    for (uint32_t i = 0; i < shape.rows; ++i) best = hn::Min(best, hn::Set(kTag, times[i]) + hn::LoadU(kTag, costs[i]));
    hn::StoreU(best, kTag, out);
    return;
  }
  for (uint32_t first = 0; first < shape.rows; first += kBatch) {
    std::array<uint32_t, kBatch + 4> picked;
    uint32_t count = 0;
    for (uint32_t i = first; i < std::min(first + kBatch, shape.rows); ++i) {
      picked[count] = i;
      count += times[i] <= limit ? 1 : 0;
    }
    if (count == 0) continue;
    std::fill_n(&picked[count], 3, picked[count - 1]);
    for (const uint32_t* i = picked.data(); i < &picked[count]; i += 4) {
      const Vector t0 = hn::Set(kTag, times[i[0]]), t1 = hn::Set(kTag, times[i[1]]);
      const Vector t2 = hn::Set(kTag, times[i[2]]), t3 = hn::Set(kTag, times[i[3]]);
      const uint32_t *r0 = costs[i[0]], *r1 = costs[i[1]], *r2 = costs[i[2]], *r3 = costs[i[3]];
      for (uint32_t j = 0; j < shape.columns; j += lanes) {
        const Vector a = hn::Min(t0 + hn::LoadU(kTag, r0 + j), t1 + hn::LoadU(kTag, r1 + j));
        const Vector b = hn::Min(t2 + hn::LoadU(kTag, r2 + j), t3 + hn::LoadU(kTag, r3 + j));
        hn::StoreU(hn::Min(hn::Min(a, b), hn::LoadU(kTag, out + j)), kTag, out + j);
      }
    }
  }
}

void relax_columns(uint32_t* out, const uint32_t* times, Costs costs, Shape shape, uint32_t limit) {
  const uint32_t lanes = hn::Lanes(kTag);
  for (uint32_t first = 0; first < shape.columns; first += kBatch * lanes) {
    std::array<uint32_t, kBatch + 1> picked;
    uint32_t count = 0;
    for (uint32_t j = first; j < std::min(first + kBatch * lanes, shape.columns); j += lanes) {
      const Vector block = hn::Or(hn::LoadU(kTag, times + j), beyond(shape.columns - j));
      picked[count] = j;
      count += hn::AllFalse(kTag, hn::Lt(block, hn::Set(kTag, limit + 1))) ? 0 : 1;
    }
    if (count == 0) continue;
    const uint32_t last = picked[count - 1];
    const Vector last_times = hn::LoadU(kTag, times + last);
    const Vector past_end = beyond(shape.columns - last);
    for (uint32_t i = 0; i < shape.rows; ++i) {
      const uint32_t* row = costs[i];
      Vector best = hn::Or(hn::LoadU(kTag, row + last) + last_times, past_end);
      for (uint32_t k = 0; k + 1 < count; ++k) {
        best = hn::Min(best, hn::LoadU(kTag, row + picked[k]) + hn::LoadU(kTag, times + picked[k]));
      }
      out[i] = std::min(out[i], least_lane(best));
    }
  }
}

uint32_t least_sum(const uint32_t* a, const uint32_t* b, uint32_t size) {
  Vector best = hn::Set(kTag, kNoPath);
  for (uint32_t i = 0; i < size; i += hn::Lanes(kTag)) {
    best = hn::Min(best, hn::Or(hn::LoadU(kTag, a + i) + hn::LoadU(kTag, b + i), beyond(size - i)));
  }
  return least_lane(best);
}

uint32_t find_sum(const uint32_t* a, const uint32_t* b, uint32_t size, uint32_t sum) {
  for (uint32_t i = 0; i < size; i += hn::Lanes(kTag)) {
    const auto equal = hn::Eq(hn::LoadU(kTag, a + i) + hn::LoadU(kTag, b + i), hn::Set(kTag, sum));
    if (!hn::AllFalse(kTag, equal)) return std::min<uint32_t>(size, i + hn::FindFirstTrue(kTag, equal));
  }
  return size;
}

}  // namespace kestrel::overlay::kernels::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace kestrel::overlay::kernels {

HWY_EXPORT(relax_rows);
void relax_rows(uint32_t* out, const uint32_t* times, Costs costs, Shape shape, uint32_t limit) {
  HWY_DYNAMIC_DISPATCH(relax_rows)(out, times, costs, shape, limit);
}

HWY_EXPORT(relax_columns);
void relax_columns(uint32_t* out, const uint32_t* times, Costs costs, Shape shape, uint32_t limit) {
  HWY_DYNAMIC_DISPATCH(relax_columns)(out, times, costs, shape, limit);
}

HWY_EXPORT(least_sum);
uint32_t least_sum(const uint32_t* a, const uint32_t* b, uint32_t size) {
  return HWY_DYNAMIC_DISPATCH(least_sum)(a, b, size);
}

HWY_EXPORT(find_sum);
uint32_t find_sum(const uint32_t* a, const uint32_t* b, uint32_t size, uint32_t sum) {
  return HWY_DYNAMIC_DISPATCH(find_sum)(a, b, size, sum);
}

}  // namespace kestrel::overlay::kernels
#endif
