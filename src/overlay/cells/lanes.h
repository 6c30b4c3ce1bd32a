// The vectors that the kernels' files share. Highway includes those files, and so this one, once for each vector width.
#if defined(KESTREL_LANES_H) == defined(HWY_TARGET_TOGGLE)
#ifdef KESTREL_LANES_H
#undef KESTREL_LANES_H
#else
#define KESTREL_LANES_H
#endif

#include <hwy/highway.h>

#include <array>
#include <bit>
#include <cstdint>
#include <cstring>

#include "overlay/cells/kernels.h"
#include "overlay/costs.h"

HWY_BEFORE_NAMESPACE();
namespace kestrel::overlay::kernels::HWY_NAMESPACE {

namespace hn = hwy::HWY_NAMESPACE;
using Tag = hn::CappedTag<uint32_t, kLineWords>;
using Vector = hn::Vec<Tag>;
constexpr Tag kTag;
constexpr uint32_t kLanes = hn::MaxLanes(kTag);

constexpr hn::CappedTag<uint32_t, Fork::kWays> kWaysTag;

// time_to_enter() for a vector of weights.
template <typename D>
HWY_INLINE hn::Vec<D> times_to_enter(D tag, hn::Vec<D> bits) {
  const auto below_wait = hn::Set(tag, map::Weight::kMaxMsWithWait | map::Weight::kClosedBit);
  return hn::IfThenElse(hn::TestBit(bits, hn::Set(tag, map::Weight::kWaitBit)), hn::And(bits, below_wait), bits);
}

// Fork::time_of() for the ways from `first` on. Reads up to Fork::kWays weights past the leaf's.
HWY_INLINE auto times_of_ways(const Fork& fork, const uint32_t* weights, size_t first) {
  const auto no_path = hn::Set(kWaysTag, kNoPath);
  const auto extra =
      hn::PromoteTo(kWaysTag, hn::LoadU(hn::Rebind<uint16_t, decltype(kWaysTag)>{}, &fork.extra_ms[first]));
  const auto bits = hn::LoadU(kWaysTag, weights + fork.first_to + first);
  const auto time = extra + hn::Set(kWaysTag, fork.base * Fork::kBaseMs) + times_to_enter(kWaysTag, bits);
  return hn::IfThenElse(hn::Eq(extra, hn::Set(kWaysTag, Fork::kBanned)), no_path, hn::Min(time, no_path));
}

template <typename D>
HWY_INLINE uint64_t bits_of(D tag, decltype(hn::FirstN(tag, 0)) mask) {
  // Loading more bytes than were stored would stall.
  hwy::UnsignedFromSize<(hn::MaxLanes(D{}) + 7) / 8> bits = 0;
  std::array<uint8_t, 8> bytes;
  hn::StoreMaskBits(tag, mask, bytes.data());
  std::memcpy(&bits, bytes.data(), sizeof bits);
  return bits;
}

// For each byte, the places of its set bits.
inline constexpr auto kSetBits = [] {
  std::array<std::array<uint8_t, 8>, 256> table{};
  for (size_t byte = 0; byte < table.size(); ++byte) {
    for (uint8_t bit = 0, count = 0; bit < 8; ++bit) {
      if ((byte >> bit & 1) != 0) table[byte][count++] = bit;
    }
  }
  return table;
}();

// The numbers of a mask's true lanes, at the front of a vector. Below AVX-512, g++ compiles the Compress of Highway
// 1.0 to copy a table of 1 KB in every call.
template <typename D>
HWY_INLINE auto kept_lanes(D tag, decltype(hn::FirstN(tag, 0)) kept) {
  if constexpr (hn::MaxLanes(D{}) > 8) {
    return hn::Compress(hn::Iota(tag, 0), kept);
  } else {
    std::array<uint8_t, 8> bits{};
    hn::StoreMaskBits(tag, kept, bits.data());
    return hn::PromoteTo(tag, hn::LoadU(hn::Rebind<uint8_t, D>{}, kSetBits[bits[0]].data()));
  }
}

// Sorts a square's words into even and odd. Doing so once for each bit of its side transposes it.
template <uint32_t kRounds, typename V>
HWY_INLINE void unshuffle(V* square) {
  if constexpr (kRounds > 0) {
    V next[kLanes];
#pragma GCC unroll 8
    for (uint32_t i = 0; i < kLanes / 2; ++i) {
      next[i] = ConcatEven(kTag, square[2 * i + 1], square[2 * i]);
      next[i + kLanes / 2] = ConcatOdd(kTag, square[2 * i + 1], square[2 * i]);
    }
#pragma GCC unroll 16
    for (uint32_t i = 0; i < kLanes; ++i) square[i] = next[i];
    unshuffle<kRounds - 1>(square);
  }
}

#if HWY_TARGET == HWY_AVX2
// Swaps the rows and columns in each half of four vectors.
HWY_INLINE void transpose_fours(Vector* four) {
  constexpr hn::Repartition<uint64_t, Tag> kPairs;
  const auto low = [&](uint32_t k)
                       HWY_ATTR { return hn::BitCast(kPairs, hn::InterleaveLower(kTag, four[k], four[k + 1])); };
  const auto high = [&](uint32_t k)
                        HWY_ATTR { return hn::BitCast(kPairs, hn::InterleaveUpper(kTag, four[k], four[k + 1])); };
  const auto first_low = low(0), second_low = low(2), first_high = high(0), second_high = high(2);
  four[0] = hn::BitCast(kTag, hn::InterleaveLower(kPairs, first_low, second_low));
  four[1] = hn::BitCast(kTag, hn::InterleaveUpper(kPairs, first_low, second_low));
  four[2] = hn::BitCast(kTag, hn::InterleaveLower(kPairs, first_high, second_high));
  four[3] = hn::BitCast(kTag, hn::InterleaveUpper(kPairs, first_high, second_high));
}
#endif

// Swaps the rows and columns of kLanes vectors.
HWY_INLINE void transpose_square(Vector* square) {
#if HWY_TARGET == HWY_AVX2
  // There an unshuffle takes two instructions, and each of these steps one.
  transpose_fours(square);
  transpose_fours(square + 4);
#pragma GCC unroll 4
  for (uint32_t i = 0; i < 4; ++i) {
    const Vector first = square[i], second = square[i + 4];
    square[i] = hn::ConcatLowerLower(kTag, second, first);
    square[i + 4] = hn::ConcatUpperUpper(kTag, second, first);
  }
#else
  unshuffle<std::countr_zero(kLanes)>(square);
#endif
}

}  // namespace kestrel::overlay::kernels::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
