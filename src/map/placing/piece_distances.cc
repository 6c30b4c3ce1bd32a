#include "map/placing/piece_distances.h"

#include <bit>
#include <limits>

#include "base/geo.h"
#include "base/prefetch.h"
#include "map/placing/snap_rule.h"
#include "map/placing/tile_search.h"

#include "base/dispatch.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "map/placing/piece_distances.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace kestrel::map::HWY_NAMESPACE {

namespace hn = hwy::HWY_NAMESPACE;

constexpr hn::CappedTag<float, 16> kFloats;
constexpr hn::RebindToSigned<decltype(kFloats)> kInts;
using Floats = hn::Vec<decltype(kFloats)>;

using Ints = hn::Vec<decltype(kInts)>;

// A Viewpoint for each lane.
struct Viewpoints {
  Ints x;
  Ints y;
  Floats metres_per_x;
  // All ones, or none.
  Ints is_either_way;
};

HWY_INLINE Ints load_words(const uint32_t* words) { return hn::LoadU(kInts, reinterpret_cast<const int32_t*>(words)); }
HWY_INLINE Ints x_of(Ints points) { return hn::ShiftRight<16>(hn::ShiftLeft<16>(points)); }
HWY_INLINE Ints y_of(Ints points) { return hn::ShiftRight<16>(points); }
HWY_INLINE Floats to_floats(Ints numbers) { return hn::ConvertTo(kFloats, numbers); }
HWY_INLINE Floats all(float number) { return hn::Set(kFloats, number); }

// Measures one vector of pieces, and calls use(square, share).
HWY_INLINE void measure_lanes(Ints drawn_from, Ints drawn_to, const Viewpoints& from, const auto& use) {
  const auto& [from_x, from_y, metres_per_x, compared] = from;
  const Floats metres_per_y = all(Vicinity::kMetresPerY);
  // With this bit flipped, words ascend northwards and then eastwards.
  const auto x_sign = hn::Set(kInts, 0x8000);
  const auto is_turned = ((drawn_from & compared) ^ x_sign) > ((drawn_to & compared) ^ x_sign);
  const auto start = hn::IfThenElse(is_turned, drawn_to, drawn_from);
  const auto end = hn::IfThenElse(is_turned, drawn_from, drawn_to);
  // Whole units stay exact as floats, so pieces that meet at their nearest place tie exactly.
  const auto x = to_floats(x_of(start) - from_x), y = to_floats(y_of(start) - from_y);
  const auto step_x = to_floats(x_of(end) - from_x) - x, step_y = to_floats(y_of(end) - from_y) - y;
  const auto step_east = step_x * metres_per_x;
  const auto step_north = step_y * metres_per_y;
  const auto step_m2 = hn::Max(step_east * step_east + step_north * step_north, hn::Set(kFloats, 1e-12F));
  const auto ahead = hn::Neg(x * metres_per_x * step_east + y * metres_per_y * step_north);
  const auto share = hn::Min(hn::Max(ahead / step_m2, hn::Zero(kFloats)), hn::Set(kFloats, 1.0F));
  const auto east = (x + share * step_x) * metres_per_x;
  const auto north = (y + share * step_y) * metres_per_y;
  const auto square = east * east + north * north;
  use(square, hn::IfThenElse(hn::RebindMask(kFloats, is_turned), hn::Set(kFloats, 1.0F) - share, share));
}

HWY_INLINE uint64_t bits_of(hn::Mask<decltype(kFloats)> mask) {
  std::array<uint8_t, 8> bytes{};
  hn::StoreMaskBits(kFloats, mask, bytes.data());
  return bytes[0] | bytes[1] << 8;
}

uint64_t measure(const uint32_t* starts, const uint32_t* ends, size_t count, const Viewpoint& from, float limit_m2,
                 PieceDistances& distances) {
  uint64_t within = 0;
  const Viewpoints same{hn::Set(kInts, from.x), hn::Set(kInts, from.y), all(from.metres_per_x),
                        hn::Set(kInts, -int{from.is_either_way})};
  for (size_t first = 0; first < count; first += hn::Lanes(kFloats)) {
    measure_lanes(load_words(starts + first), load_words(ends + first), same,
                  [&](Floats square, Floats share) HWY_ATTR {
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

// About the plain scores of a vector of pieces.
HWY_INLINE Floats estimate_scores(Ints start, Ints end, const Viewpoint& from, const Aim& aim) {
  const Floats per_x = all(from.metres_per_x), per_y = all(Vicinity::kMetresPerY);
  const Floats east = to_floats(hn::Set(kInts, from.x) - x_of(start)) * per_x;
  const Floats north = to_floats(hn::Set(kInts, from.y) - y_of(start)) * per_y;
  const Floats step_east = to_floats(x_of(end) - x_of(start)) * per_x;
  // A piece with no length gets a little.
  const Floats step_north = hn::MulAdd(to_floats(y_of(end) - y_of(start)), per_y, all(1e-9F));
  const Floats step_m2 = hn::MulAdd(step_east, step_east, step_north * step_north);
  // These four are multiples of the step's length.
  const Floats ahead = hn::MulAdd(east, step_east, north * step_north);
  const Floats aside = hn::MulSub(east, step_north, north * step_east);
  const Floats beyond = ahead - hn::Min(hn::Max(ahead, hn::Zero(kFloats)), step_m2);
  const Floats agreed =
      hn::MulAdd(step_east, all(aim.east * aim.crosswise_m), step_north * all(aim.north * aim.crosswise_m));
  const Floats away = hn::Sqrt(hn::MulAdd(aside, aside, beyond * beyond));
  return (away - hn::Abs(agreed)) / hn::Sqrt(step_m2) + all(aim.crosswise_m);
}

// A *key* is an estimate whose last bits are its piece's index. One that rounding has put below 0 loses its sign.
HWY_INLINE void search_tile(Likeliest& search) {
  constexpr int32_t kNone = std::bit_cast<int32_t>(1e30F);
  const uint32_t* const words = search.words;
  const uint32_t size = search.size, index_bits = UINT32_MAX >> std::countl_zero(size | UINT8_MAX);
  const Viewpoint from = search.from;
  const Aim aim = search.aim;
  Ints least = hn::Set(kInts, kNone), second = least, indices = hn::Iota(kInts, 0);
  for (uint32_t first = 0; first < size; first += hn::Lanes(kInts), indices += hn::Set(kInts, hn::Lanes(kInts))) {
    const Floats scores = estimate_scores(load_words(words + first), load_words(words + size + first), from, aim);
    const Ints keys = hn::IfThenElse(
        indices < hn::Set(kInts, static_cast<int32_t>(size)),
        hn::OrAnd(indices, hn::BitCast(kInts, scores), hn::Set(kInts, static_cast<int32_t>(INT32_MAX - index_bits))),
        hn::Set(kInts, kNone));
    second = hn::Min(second, hn::Max(least, keys));
    least = hn::Min(least, keys);
  }
  // Several times what rounding can take, in estimates and scores together.
  const auto bound_m = [=](Ints keys) HWY_ATTR {
    return std::bit_cast<float>(hn::GetLane(keys) & ~index_bits) * 0.9999F - 0.002F;
  };
  const Ints best = hn::MinOfLanes(kInts, least);
  const uint32_t piece = search.piece = size == 0 ? 0 : hn::GetLane(best) & index_bits;
  search.least_m = bound_m(best);
  search.others_m = bound_m(hn::MinOfLanes(kInts, hn::IfThenElse(least == best, second, least)));
  prefetch(words + size_t{kForwardRow} * size + piece);
  prefetch(words + size_t{kBackwardRow} * size + piece);
  prefetch(words + size_t{kOffsetsRow} * size + piece);
}

void search_tiles(std::span<Likeliest> searches) {
  // Enough for memory to answer while earlier tiles are measured.
  constexpr size_t kAhead = 8;
  // Their pages are looked up side by side.
  for (const Likeliest& search : searches) prefetch(search.words);
  for (size_t i = 0; i < searches.size() + kAhead; ++i) {
    if (i < searches.size()) {
      // Many searches are bound by the lines that they load, and a few by the wait for each. Loads are whole vectors.
      const size_t rows = searches.size() > kAhead ? kForwardRow : kPieceRows;
      const size_t end = rows * searches[i].size + (-searches[i].size % hn::Lanes(kFloats));
      TilePieces::prefetch_words(searches[i].words, end);
    }
    if (i >= kAhead) search_tile(searches[i - kAhead]);
  }
}

// The compiler turns the inner loop into vectors.
[[gnu::flatten]] void aim_rows(PinRows& rows, size_t pins) {
  constexpr size_t kLanes = hn::MaxLanes(kFloats);
  for (size_t first = 0; first < pins; first += kLanes) {
    for (size_t lane = 0; lane < kLanes; ++lane) {
      const size_t i = first + lane;
      rows.metres_per_x[i] = Vicinity::metres_per_x_at(rows.y[i]);
      rows.east[i] = static_cast<float>(cos_within_turn(rows.degrees_from_east[i]));
      rows.north[i] = static_cast<float>(cos_within_turn(rows.degrees_from_north[i]));
    }
    const auto has_none = hn::Load(kFloats, &rows.crosswise_m[first]) == hn::Zero(kFloats);
    for (float* const part : {&rows.east[first], &rows.north[first]})
      hn::Store(hn::IfThenZeroElse(has_none, hn::Load(kFloats, part)), kFloats, part);
  }
}

// The steps are those of a search for one pin, in its order, so that they round alike.
void place_rows(PinRows& rows, size_t pins) {
  for (size_t i = 0; i < pins; i += hn::Lanes(kFloats)) {
    const auto floats = [i](const PinRows::Row<float>& row) HWY_ATTR { return hn::Load(kFloats, &row[i]); };
    const auto ints = [i](const PinRows::Row<int32_t>& row) HWY_ATTR { return hn::Load(kInts, &row[i]); };
    const Viewpoints from{ints(rows.from_x), ints(rows.from_y), floats(rows.metres_per_x),
                          hn::Neg(ints(rows.is_either_way))};
    const Ints start = load_words(&rows.start[i]), end = load_words(&rows.end[i]),
               offsets = load_words(&rows.offsets[i]);
    measure_lanes(start, end, from, [&](Floats square, Floats share) HWY_ATTR {
      hn::Store(square, kFloats, &rows.square_m2[i]);
      hn::Store(share, kFloats, &rows.share[i]);
    });
    const Floats distance = hn::Sqrt(floats(rows.square_m2)), share = floats(rows.share), one = all(1);
    const Floats step_x = to_floats(x_of(end) - x_of(start)), step_y = to_floats(y_of(end) - y_of(start));
    const Floats east = step_x * from.metres_per_x, north = step_y * all(Vicinity::kMetresPerY);
    const Floats per_metre = one / hn::Max(hn::Sqrt(east * east + north * north), all(1e-6F));
    const Floats along = (east * floats(rows.east) + north * floats(rows.north)) * per_metre;
    const Floats agreement = hn::Min(hn::Max(along, all(-1)), one);
    const Floats forward = distance + (floats(rows.forward_m) + floats(rows.crosswise_m) * (one - agreement));
    const Floats backward = distance + (floats(rows.backward_m) + floats(rows.crosswise_m) * (one + agreement));
    const Floats score = hn::Min(forward, backward);
    const auto if_kept = [&](Floats own, int32_t way) HWY_ATTR {
      return hn::IfThenElseZero(hn::RebindMask(kInts, own <= score + all(kBothWaysM)), hn::Set(kInts, way));
    };
    hn::Store(distance, kFloats, &rows.distance_m[i]);
    hn::Store(score, kFloats, &rows.score_m[i]);
    hn::Store(if_kept(forward, 1) + if_kept(backward, 2), kInts, &rows.ways[i]);

    const auto round = [](Floats units)
                           HWY_ATTR { return hn::ConvertTo(kInts, units + units) - hn::ConvertTo(kInts, units); };
    hn::Store(x_of(start) - from.x + round(share * step_x), kInts, &rows.to_x[i]);
    hn::Store(y_of(start) - from.y + round(share * step_y), kInts, &rows.to_y[i]);
    const Ints whole = hn::Set(kInts, Position::kEnd);
    const Floats first = to_floats(offsets & whole), span = to_floats(y_of(offsets) & whole) - first;
    const Ints offset = hn::ConvertTo(kInts, first + share * span + all(0.5F));
    hn::Store(offset, kInts, &rows.offset[i]);
    hn::Store(all(0.9F) * to_floats(hn::Min(offset, whole - offset)) / ((span + one) * per_metre), kFloats,
              &rows.to_end_m[i]);
  }
}

}  // namespace kestrel::map::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace kestrel::map {

HWY_EXPORT(aim_rows);
HWY_EXPORT(place_rows);
HWY_EXPORT(ending_at);
HWY_EXPORT(measure);
HWY_EXPORT(search_tiles);

void PinRows::find_aims(size_t pins) { KESTREL_DISPATCH(aim_rows)(*this, pins); }
void PinRows::place_on_pieces(size_t pins) { KESTREL_DISPATCH(place_rows)(*this, pins); }

void find_likeliest(std::span<Likeliest> searches) { KESTREL_DISPATCH(search_tiles)(searches); }

uint64_t pieces_ending_at(const uint32_t* starts, const uint32_t* ends, size_t count, uint32_t word) {
  return KESTREL_DISPATCH(ending_at)(starts, ends, count, word);
}

uint64_t measure_pieces(const uint32_t* starts, const uint32_t* ends, size_t count, const Viewpoint& from,
                        float limit_m2, PieceDistances& distances) {
  return KESTREL_DISPATCH(measure)(starts, ends, count, from, limit_m2, distances);
}

}  // namespace kestrel::map
#endif
