#include "overlay/cells/leaf_sweeps.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "overlay/cells/leaf_sweeps.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "overlay/cells/lanes.h"

HWY_BEFORE_NAMESPACE();
namespace kestrel::overlay::kernels::HWY_NAMESPACE {
namespace {

// Settles the segments' times by their first forks, a vector at a time. That takes more sweeps, but the times stay in
// registers, where a turn finds its next segment's by shuffles.
template <uint32_t kVectors>
void sweep_in_registers(const Cell& leaf, const ForkTimes* fork_ms, uint32_t* times) {
  alignas(kCacheLine) std::array<uint32_t, size_t{kVectors} * kLanes> first_to{};
  for (uint32_t i = 0; i < leaf.segments.size(); ++i) first_to[i] = leaf.forks[i].first_to;
  Vector best[kVectors], turns[kVectors][Fork::kWays];
#pragma GCC unroll 4
  for (size_t v = 0; v < kVectors; ++v) {
    best[v] = hn::Load(kTag, times + v * kLanes);
    hn::LoadInterleaved4(kTag, fork_ms[v * kLanes].data(), turns[v][0], turns[v][1], turns[v][2], turns[v][3]);
    const auto is_segment = hn::FirstN(kTag, sooner(leaf.segments.size() - v * kLanes, kLanes));
    for (Vector& ms : turns[v]) ms = hn::IfThenElse(is_segment, ms, hn::Set(kTag, kNoPath));
  }
  for (Vector changed = hn::Set(kTag, 1); !hn::AllTrue(kTag, hn::Eq(changed, hn::Zero(kTag)));) {
    changed = hn::Zero(kTag);
#pragma GCC unroll 4
    for (size_t v = 0; v < kVectors; ++v) {
      Vector least = best[v];
#pragma GCC unroll 4
      for (uint32_t way = 0; way < Fork::kWays; ++way) {
        const Vector to = hn::Load(kTag, &first_to[v * kLanes]) + hn::Set(kTag, way);
        const auto lanes = hn::IndicesFromVec(kTag, hn::And(to, hn::Set(kTag, kLanes - 1)));
        const auto among = [&](uint32_t first) HWY_ATTR {
          const Vector low = hn::TableLookupLanes(best[first], lanes);
          if (first + 1 == kVectors) return low;
          return hn::IfThenElse(hn::TestBit(to, hn::Set(kTag, kLanes)), hn::TableLookupLanes(best[first + 1], lanes),
                                low);
        };
        Vector onwards = among(0);
        if constexpr (kVectors > 2)
          onwards = hn::IfThenElse(hn::TestBit(to, hn::Set(kTag, 2 * kLanes)), among(2), onwards);
        least = hn::Min(least, onwards + turns[v][way]);
      }
      changed = hn::Or(changed, hn::Xor(least, best[v]));
      best[v] = least;
    }
  }
#pragma GCC unroll 4
  for (size_t v = 0; v < kVectors; ++v) hn::Store(best[v], kTag, times + v * kLanes);
}

}  // namespace

bool sweep_small_leaf(const Cell& leaf, const ForkTimes* fork_ms, uint32_t* times) {
  static constexpr std::array kBySize{&sweep_in_registers<1>, &sweep_in_registers<2>, &sweep_in_registers<3>,
                                      &sweep_in_registers<4>};
  if (leaf.segments.empty() || leaf.segments.size() > kBySize.size() * kLanes) return false;
  kBySize[(leaf.segments.size() - 1) / kLanes](leaf, fork_ms, times);
  return leaf.fork_count == leaf.vertices();
}

}  // namespace kestrel::overlay::kernels::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace kestrel::overlay::kernels {

HWY_EXPORT(sweep_small_leaf);
bool sweep_small_leaf(const Cell& leaf, const ForkTimes* fork_ms, uint32_t* times) {
  return HWY_DYNAMIC_DISPATCH(sweep_small_leaf)(leaf, fork_ms, times);
}

}  // namespace kestrel::overlay::kernels
#endif
