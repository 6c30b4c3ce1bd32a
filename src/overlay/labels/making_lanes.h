// What the loops that make labels share. Highway includes this file once for each vector width.
#if defined(KESTREL_MAKING_LANES_H) == defined(HWY_TARGET_TOGGLE)
#ifdef KESTREL_MAKING_LANES_H
#undef KESTREL_MAKING_LANES_H
#else
#define KESTREL_MAKING_LANES_H
#endif

#include "overlay/labels/label_lanes.h"

HWY_BEFORE_NAMESPACE();
namespace kestrel::overlay::kernels::HWY_NAMESPACE {

// Packs some times into labels, and returns their end. Overwrites up to a vector more.
HWY_INLINE uint8_t* store_column(uint8_t* out, const uint32_t* times, uint32_t height) {
  // Bytes can be shuffled only within 16, so labels move in fours: first byte by byte, and then as three words.
  alignas(kCacheLine) static constexpr uint32_t kPackBytes[]{0x04020100, 0x09080605, 0x0e0d0c0a, 0};
  alignas(kCacheLine) static constexpr uint32_t kPackWords[]{0, 1, 2, 4, 5, 6, 8, 9, 10, 12, 13, 14, 0, 0, 0, 0};
  const auto words = hn::IndicesFromVec(kTag, hn::And(hn::Load(kTag, kPackWords), hn::Set(kTag, kLanes - 1)));
  for (uint32_t i = 0; i < height; i += kLanes) {
    const Vector in_fours = hn::TableLookupBytes(hn::Load(kTag, times + i), hn::LoadDup128(kTag, kPackBytes));
    const Vector packed = hn::TableLookupLanes(in_fours, words);
#if HWY_TARGET == HWY_SCALAR
    std::memcpy(out + kLabelBytes * i, &packed, sizeof packed);
#else
    constexpr hn::Repartition<uint8_t, Tag> kBytes;
    hn::StoreU(hn::BitCast(kBytes, packed), kBytes, out + kLabelBytes * i);
#endif
  }
  return out + kLabelBytes * height;
}

}  // namespace kestrel::overlay::kernels::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
