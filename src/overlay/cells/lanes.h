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
