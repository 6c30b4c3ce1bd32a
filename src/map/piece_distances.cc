#include "map/piece_distances.h"

#include "base/geo.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "map/piece_distances.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace kestrel::map::HWY_NAMESPACE {

namespace hn = hwy::HWY_NAMESPACE;

uint64_t measure(const uint32_t* starts, const uint32_t* ends, size_t count, const Viewpoint& from, float limit_m2,
                 PieceDistances& distances) {
  const hn::CappedTag<float, 16> floats;
  const hn::RebindToSigned<decltype(floats)> ints;
  const auto metres_per_x = hn::Set(floats, from.metres_per_x);
  const auto metres_per_y = hn::Set(floats, static_cast<float>(kMetresPerUnit));
  const auto from_x = hn::Set(ints, from.x);
  const auto from_y = hn::Set(ints, from.y);
  uint64_t within = 0;
  for (size_t first = 0; first < count; first += hn::Lanes(floats)) {
    const auto start = hn::LoadU(ints, reinterpret_cast<const int32_t*>(starts + first));
    const auto end = hn::LoadU(ints, reinterpret_cast<const int32_t*>(ends + first));
    // Whole units stay exact as floats, so pieces that meet at their nearest place tie exactly.
    const auto x = hn::ConvertTo(floats, hn::ShiftRight<16>(hn::ShiftLeft<16>(start)) - from_x);
    const auto y = hn::ConvertTo(floats, hn::ShiftRight<16>(start) - from_y);
    const auto step_x = hn::ConvertTo(floats, hn::ShiftRight<16>(hn::ShiftLeft<16>(end)) - from_x) - x;
    const auto step_y = hn::ConvertTo(floats, hn::ShiftRight<16>(end) - from_y) - y;
    const auto step_east = step_x * metres_per_x;
    const auto step_north = step_y * metres_per_y;
    const auto step_m2 = hn::Max(step_east * step_east + step_north * step_north, hn::Set(floats, 1e-12F));
    const auto ahead = hn::Neg(x * metres_per_x * step_east + y * metres_per_y * step_north);
    const auto share = hn::Min(hn::Max(ahead / step_m2, hn::Zero(floats)), hn::Set(floats, 1.0F));
    const auto east = (x + share * step_x) * metres_per_x;
    const auto north = (y + share * step_y) * metres_per_y;
    const auto square = east * east + north * north;
    hn::Store(square, floats, &distances.square_m2[first]);
    hn::Store(share, floats, &distances.share[first]);
    std::array<uint8_t, 8> bytes{};
    hn::StoreMaskBits(floats, square <= hn::Set(floats, limit_m2), bytes.data());
    within |= static_cast<uint64_t>(bytes[0] | bytes[1] << 8) << first;
  }
  return within & ~uint64_t{0} >> (PieceDistances::kMaxPieces - count);
}

}  // namespace kestrel::map::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace kestrel::map {

HWY_EXPORT(measure);

uint64_t measure_pieces(const uint32_t* starts, const uint32_t* ends, size_t count, const Viewpoint& from,
                        float limit_m2, PieceDistances& distances) {
  return HWY_DYNAMIC_DISPATCH(measure)(starts, ends, count, from, limit_m2, distances);
}

}  // namespace kestrel::map
#endif
