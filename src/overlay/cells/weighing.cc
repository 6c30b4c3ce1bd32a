#include "overlay/cells/weighing.h"

#include "base/dispatch.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "overlay/cells/weighing.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "overlay/cells/lanes.h"

HWY_BEFORE_NAMESPACE();
namespace kestrel::overlay::kernels::HWY_NAMESPACE {
namespace {

constexpr hn::RebindToSigned<Tag> kInts;
using Ints = hn::Vec<decltype(kInts)>;

HWY_INLINE Ints all(int32_t value) { return hn::Set(kInts, value); }

HWY_INLINE Ints load_bytes(const void* bytes) {
  return hn::PromoteTo(kInts, hn::LoadU(hn::Rebind<uint8_t, Tag>{}, static_cast<const uint8_t*>(bytes)));
}

// Weighs a vector of segments, unless one is closed, over 167 km long or takes over an hour. Within those bounds a
// float's quotient is off by at most one, and every wait fits.
HWY_INLINE bool try_lanes(uint32_t* out, const map::Segment* segments, const map::Speed* speeds,
                          const map::Wait* waits) {
  constexpr int kLengthBits = 24, kTimeBits = 22;
  static_assert((1 << kTimeBits) + 1000 * map::Wait::kMaxSeconds < map::Weight::kMaxMsWithWait);
  constexpr hn::RebindToFloat<Tag> kFloats;
  const Ints places = hn::Iota(kInts, 0) * all(sizeof(map::Segment));
  const Vector lengths = hn::GatherOffset(kTag, &segments->length_cm, places);
  const Ints codes = load_bytes(speeds);
  const Ints half_kmh = hn::Max(codes, codes + codes - all(120));
  if (!hn::AllTrue(kTag, hn::Eq(hn::ShiftRight<kLengthBits>(lengths), hn::Zero(kTag))) ||
      !hn::AllFalse(kInts, hn::Eq(codes, all(map::Speed::closed().code)))) {
    return false;
  }
  const Ints dividend = hn::BitCast(kInts, lengths) * all(72) + hn::ShiftRight<1>(half_kmh);
  const Ints guess = hn::ConvertTo(kInts, hn::ConvertTo(kFloats, dividend) / hn::ConvertTo(kFloats, half_kmh));
  if (!hn::AllTrue(kInts, hn::Lt(guess, all(1 << kTimeBits)))) return false;
  const Ints left = dividend - guess * half_kmh;
  Ints bits = hn::Max(guess + hn::ShiftRight<31>(left) + hn::IfThenZeroElse(hn::Lt(left, half_kmh), all(1)), all(1));
  if (waits != nullptr) {
    const Ints seconds = hn::Min(load_bytes(waits), all(map::Wait::kMaxSeconds));
    const Ints more = seconds * all((1 << map::Weight::kWaitShift) + 1000) + all(map::Weight::kWaitBit);
    bits = bits + hn::IfThenZeroElse(hn::Eq(seconds, all(0)), more);
  }
  hn::StoreU(hn::BitCast(kTag, bits), kTag, out);
  return true;
}

}  // namespace

void weigh(uint32_t* out, std::span<const map::Segment> segments, const map::Speed* speeds, const map::Wait* waits) {
  for (size_t first = 0; first < segments.size(); first += kLanes) {
    // The last vector may overlap the one before it.
    const size_t end = std::min(first + kLanes, segments.size()), at = end - kLanes;
    if (end >= kLanes && try_lanes(out + at, &segments[at], speeds + at, waits != nullptr ? waits + at : nullptr))
      continue;
    for (size_t i = first; i < end; ++i) {
      const map::Weight weight = map::weight_of(segments[i].length_cm, segments[i].free_flow, speeds[i]);
      out[i] = weight.with(waits != nullptr ? waits[i] : map::Wait{}).bits;
    }
  }
}

}  // namespace kestrel::overlay::kernels::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace kestrel::overlay::kernels {

HWY_EXPORT(weigh);
void weigh(uint32_t* out, std::span<const map::Segment> segments, const map::Speed* speeds, const map::Wait* waits) {
  KESTREL_DISPATCH(weigh)(out, segments, speeds, waits);
}

}  // namespace kestrel::overlay::kernels
#endif
