#include "map/piece_distances.h"

#include <bit>
#include <limits>

#include "base/geo.h"
#include "base/prefetch.h"
#include "map/tiles.h"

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

// Measures one vector of pieces from `first` on, and calls use(square, share, step_east, step_north). The step may
// point either way.
template <typename Use>
HWY_INLINE void measure_lanes(const uint32_t* starts, const uint32_t* ends, size_t first, const Viewpoint& from,
                              Use use) {
  const auto metres_per_x = hn::Set(kFloats, from.metres_per_x);
  const auto metres_per_y = hn::Set(kFloats, static_cast<float>(kMetresPerUnit));
  const auto from_x = hn::Set(kInts, from.x);
  const auto from_y = hn::Set(kInts, from.y);
  const auto drawn_from = hn::LoadU(kInts, reinterpret_cast<const int32_t*>(starts + first));
  const auto drawn_to = hn::LoadU(kInts, reinterpret_cast<const int32_t*>(ends + first));
  // With this bit flipped, words ascend northwards and then eastwards.
  const auto x_sign = hn::Set(kInts, 0x8000), compared = hn::Set(kInts, -int{from.is_either_way});
  const auto is_turned = ((drawn_from & compared) ^ x_sign) > ((drawn_to & compared) ^ x_sign);
  const auto start = hn::IfThenElse(is_turned, drawn_to, drawn_from);
  const auto end = hn::IfThenElse(is_turned, drawn_from, drawn_to);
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
  use(square, hn::IfThenElse(hn::RebindMask(kFloats, is_turned), hn::Set(kFloats, 1.0F) - share, share), step_east,
      step_north);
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
    measure_lanes(starts, ends, first, from, [&](Floats square, Floats share, Floats, Floats) HWY_ATTR {
      hn::Store(square, kFloats, &distances.square_m2[first]);
      hn::Store(share, kFloats, &distances.share[first]);
      within |= bits_of(square <= hn::Set(kFloats, limit_m2)) << first;
    });
  }
  return within & ~uint64_t{0} >> (PieceDistances::kMaxPieces - count);
}

uint64_t ending_at(const uint32_t* starts, const uint32_t* ends, size_t count, uint32_t word) {
  constexpr hn::RebindToUnsigned<decltype(kFloats)> kWords;
  const auto wanted = hn::Set(kWords, word);
  uint64_t found = 0;
  for (size_t first = 0; first < count; first += hn::Lanes(kWords)) {
    const auto is_end = hn::Or(hn::LoadU(kWords, starts + first) == wanted, hn::LoadU(kWords, ends + first) == wanted);
    found |= bits_of(hn::RebindMask(kFloats, is_end)) << first;
  }
  return found & ~uint64_t{0} >> (PieceDistances::kMaxPieces - count);
}

// The steps are those of PinScores, in its order, so that they round alike.
HWY_INLINE void search_tile(Likeliest& search) {
  const auto one = hn::Set(kFloats, 1.0F), none = hn::Set(kFloats, std::numeric_limits<float>::max());
  const Aim& aim = *search.aim;
  // Each lane keeps its best piece, and its second best score.
  auto least = none, second = none, squares = none, shares = none;
  auto firsts = hn::Zero(kInts);
  for (uint32_t first = 0; first < search.size; first += hn::Lanes(kFloats)) {
    const auto keep = [&](Floats square, Floats share, Floats east, Floats north) HWY_ATTR {
      const auto per_metre = one / hn::Max(hn::Sqrt(east * east + north * north), hn::Set(kFloats, 1e-6F));
      const auto along = (east * hn::Set(kFloats, aim.east) + north * hn::Set(kFloats, aim.north)) * per_metre;
      const auto score = hn::Sqrt(square) + hn::Set(kFloats, aim.crosswise_m) * (one - hn::Min(hn::Abs(along), one));
      const auto is_piece = hn::Iota(kInts, 0) < hn::Set(kInts, static_cast<int32_t>(search.size - first));
      const auto of_piece = hn::IfThenElse(hn::RebindMask(kFloats, is_piece), score, none);
      const auto is_better = of_piece < least;
      second = hn::Min(second, hn::Max(least, of_piece));
      least = hn::Min(least, of_piece);
      squares = hn::IfThenElse(is_better, square, squares);
      shares = hn::IfThenElse(is_better, share, shares);
      firsts = hn::IfThenElse(hn::RebindMask(kInts, is_better), hn::Set(kInts, static_cast<int32_t>(first)), firsts);
    };
    measure_lanes(search.words, search.words + search.size, first, search.from, keep);
  }
  const auto best = hn::MinOfLanes(kFloats, least);
  const uint64_t lanes = bits_of(least == best);
  const int lane = std::countr_zero(lanes);
  const auto in_lane = [lane](auto tag, auto values) HWY_ATTR {
    alignas(64) std::array<hn::TFromD<decltype(tag)>, 16> all;
    hn::Store(values, tag, all.data());
    return all[lane];
  };
  search.score_m = hn::GetLane(best);
  search.piece = in_lane(kInts, firsts) + lane;
  search.square_m2 = in_lane(kFloats, squares);
  search.share = in_lane(kFloats, shares);
  search.is_tied = ((lanes & (lanes - 1)) | bits_of(second == best)) != 0;
  for (const PieceRow row : {kForwardRow, kBackwardRow, kOffsetsRow})
    prefetch(search.words + size_t{row} * search.size + search.piece);
}

void search_tiles(std::span<Likeliest> searches) {
  // Enough for memory to answer while earlier tiles are measured.
  constexpr size_t kAhead = 8;
  constexpr size_t kLineWords = 16;
  // Their pages are looked up side by side.
  for (const Likeliest& search : searches) prefetch(search.words);
  for (size_t i = 0; i < searches.size() + kAhead; ++i) {
    if (i < searches.size()) {
      // Many searches are bound by the lines that they load, and a few by the wait for each. Loads are whole vectors.
      const size_t rows = searches.size() > kAhead ? kForwardRow : kPieceRows;
      const size_t end = rows * searches[i].size + (-searches[i].size % hn::Lanes(kFloats));
      for (size_t word = 0; word < end; word += kLineWords) prefetch(searches[i].words + word);
      if (end > 0) prefetch(searches[i].words + end - 1);
    }
    if (i >= kAhead) search_tile(searches[i - kAhead]);
  }
}

}  // namespace kestrel::map::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace kestrel::map {

HWY_EXPORT(ending_at);
HWY_EXPORT(measure);
HWY_EXPORT(search_tiles);

void find_likeliest(std::span<Likeliest> searches) { HWY_DYNAMIC_DISPATCH(search_tiles)(searches); }

uint64_t pieces_ending_at(const uint32_t* starts, const uint32_t* ends, size_t count, uint32_t word) {
  return HWY_DYNAMIC_DISPATCH(ending_at)(starts, ends, count, word);
}

uint64_t measure_pieces(const uint32_t* starts, const uint32_t* ends, size_t count, const Viewpoint& from,
                        float limit_m2, PieceDistances& distances) {
  return HWY_DYNAMIC_DISPATCH(measure)(starts, ends, count, from, limit_m2, distances);
}

}  // namespace kestrel::map
#endif
