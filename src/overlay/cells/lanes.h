// The vectors that the kernels' files share. Highway includes those files, and so this one, once for each vector width.
#if defined(KESTREL_LANES_H) == defined(HWY_TARGET_TOGGLE)
#ifdef KESTREL_LANES_H
#undef KESTREL_LANES_H
#else
#define KESTREL_LANES_H
#endif

#include <hwy/highway.h>

#include <array>
#include <cstdint>

#include "overlay/cells/kernels.h"
#include "overlay/costs.h"

HWY_BEFORE_NAMESPACE();
namespace kestrel::overlay::kernels::HWY_NAMESPACE {

namespace hn = hwy::HWY_NAMESPACE;
using Tag = hn::CappedTag<uint32_t, kLineWords>;
using Vector = hn::Vec<Tag>;
constexpr Tag kTag;

constexpr hn::CappedTag<uint32_t, Fork::kWays> kWaysTag;

// Fork::time_of() for the ways from `first` on. Reads up to Fork::kWays weights past the leaf's.
HWY_INLINE auto times_of_ways(const Fork& fork, const uint32_t* weights, size_t first) {
  const auto no_path = hn::Set(kWaysTag, kNoPath);
  const auto below_wait = hn::Set(kWaysTag, map::Weight::kMaxMsWithWait | map::Weight::kClosedBit);
  const auto extra =
      hn::PromoteTo(kWaysTag, hn::LoadU(hn::Rebind<uint16_t, decltype(kWaysTag)>{}, &fork.extra_ms[first]));
  const auto bits = hn::LoadU(kWaysTag, weights + fork.first_to + first);
  const auto has_wait = hn::TestBit(bits, hn::Set(kWaysTag, map::Weight::kWaitBit));
  const auto time =
      extra + hn::Set(kWaysTag, fork.base * Fork::kBaseMs) + hn::IfThenElse(has_wait, hn::And(bits, below_wait), bits);
  return hn::IfThenElse(hn::Eq(extra, hn::Set(kWaysTag, Fork::kBanned)), no_path, hn::Min(time, no_path));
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

}  // namespace kestrel::overlay::kernels::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
