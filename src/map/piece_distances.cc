#include "map/piece_distances.h"

#include <limits>

#include "base/geo.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "map/piece_distances.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace kestrel::map::HWY_NAMESPACE {

namespace hn = hwy::HWY_NAMESPACE;

constexpr hn::CappedTag<float, 16> kFloats;
constexpr hn::RebindToSigned<decltype(kFloats)> kInts;
using Floats = hn::Vec<decltype(kFloats)>;

// Measures one vector of pieces from `first` on, and calls use(square, step_east, step_north).
template <typename Use>
HWY_INLINE void measure_lanes(const uint32_t* starts, const uint32_t* ends, size_t first, const Viewpoint from,
                              PieceDistances& distances, Use use) {
  const auto metres_per_x = hn::Set(kFloats, from.metres_per_x);
  const auto metres_per_y = hn::Set(kFloats, static_cast<float>(kMetresPerUnit));
  const auto from_x = hn::Set(kInts, from.x);
  const auto from_y = hn::Set(kInts, from.y);
  const auto start = hn::LoadU(kInts, reinterpret_cast<const int32_t*>(starts + first));
  const auto end = hn::LoadU(kInts, reinterpret_cast<const int32_t*>(ends + first));
  // Whole units stay exact as floats, so pieces that meet at their nearest place tie exactly.
  const auto x = hn::ConvertTo(kFloats, hn::ShiftRight<16>(hn::ShiftLeft<16>(start)) - from_x);
  const auto y = hn::ConvertTo(kFloats, hn::ShiftRight<16>(start) - from_y);
  const auto step_x = hn::ConvertTo(kFloats, hn::ShiftRight<16>(hn::ShiftLeft<16>(end)) - from_x) - x;
  const auto step_y = hn::ConvertTo(kFloats, hn::ShiftRight<16>(end) - from_y) - y;
  const auto step_east = step_x * metres_per_x;
  const auto step_north = step_y * metres_per_y;
  const auto step_m2 = hn::Max(step_east * step_east + step_north * step_north, hn::Set(kFloats, 1e-12F));
  const auto ahead = hn::Neg(x * metres_per_x * step_east + y * metres_per_y * step_north);
  const auto share = hn::Min(hn::Max(ahead / step_m2, hn::Zero(kFloats)), hn::Set(kFloats, 1.0F));
  const auto east = (x + share * step_x) * metres_per_x;
  const auto north = (y + share * step_y) * metres_per_y;
  const auto square = east * east + north * north;
  hn::Store(square, kFloats, &distances.square_m2[first]);
  hn::Store(share, kFloats, &distances.share[first]);
  use(square, step_east, step_north);
}

HWY_INLINE uint64_t bits_of(hn::Mask<decltype(kFloats)> mask) {
  std::array<uint8_t, 8> bytes{};
  hn::StoreMaskBits(kFloats, mask, bytes.data());
  return bytes[0] | bytes[1] << 8;
}

uint64_t measure(const uint32_t* starts, const uint32_t* ends, size_t count, const Viewpoint& from, float limit_m2,
                 PieceDistances& distances) {
  uint64_t within = 0;
  for (size_t first = 0; first < count; first += hn::Lanes(kFloats)) {
    measure_lanes(starts, ends, first, from, distances, [&](Floats square, Floats, Floats) HWY_ATTR {
      within |= bits_of(square <= hn::Set(kFloats, limit_m2)) << first;
    });
  }
  return within & ~uint64_t{0} >> (PieceDistances::kMaxPieces - count);
}

// The steps are those of PinScores, in its order, so that they round alike.
Likeliest likeliest(const uint32_t* starts, const uint32_t* ends, size_t count, const Viewpoint& from, const Aim& aim,
                    PieceDistances& distances) {
  alignas(64) std::array<float, PieceDistances::kMaxPieces> scores;
  const auto one = hn::Set(kFloats, 1.0F);
  const auto none = hn::Set(kFloats, std::numeric_limits<float>::max());
  auto least = none;
  for (size_t first = 0; first < count; first += hn::Lanes(kFloats)) {
    measure_lanes(starts, ends, first, from, distances, [&](Floats square, Floats east, Floats north) HWY_ATTR {
      const auto per_metre = one / hn::Max(hn::Sqrt(east * east + north * north), hn::Set(kFloats, 1e-6F));
      const auto along = (east * hn::Set(kFloats, aim.east) + north * hn::Set(kFloats, aim.north)) * per_metre;
      const auto score = hn::Sqrt(square) + hn::Set(kFloats, aim.crosswise_m) * (one - hn::Min(hn::Abs(along), one));
      const auto of_piece = hn::IfThenElse(hn::FirstN(kFloats, count - first), score, none);
      hn::Store(of_piece, kFloats, &scores[first]);
      least = hn::Min(least, of_piece);
    });
  }
  least = hn::MinOfLanes(kFloats, least);
  uint64_t pieces = 0;
  for (size_t first = 0; first < count; first += hn::Lanes(kFloats)) {
    pieces |= bits_of(hn::Load(kFloats, &scores[first]) == least) << first;
  }
  return {hn::GetLane(least), pieces};
}

}  // namespace kestrel::map::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace kestrel::map {

HWY_EXPORT(measure);
HWY_EXPORT(likeliest);

Likeliest likeliest_pieces(const uint32_t* starts, const uint32_t* ends, size_t count, const Viewpoint& from,
                           const Aim& aim, PieceDistances& distances) {
  return HWY_DYNAMIC_DISPATCH(likeliest)(starts, ends, count, from, aim, distances);
}

uint64_t measure_pieces(const uint32_t* starts, const uint32_t* ends, size_t count, const Viewpoint& from,
                        float limit_m2, PieceDistances& distances) {
  return HWY_DYNAMIC_DISPATCH(measure)(starts, ends, count, from, limit_m2, distances);
}

}  // namespace kestrel::map
#endif
