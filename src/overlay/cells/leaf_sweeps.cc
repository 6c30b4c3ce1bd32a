#include "overlay/cells/leaf_sweeps.h"

#include "base/dispatch.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "overlay/cells/leaf_sweeps.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "overlay/cells/lanes.h"

HWY_BEFORE_NAMESPACE();
namespace kestrel::overlay::kernels::HWY_NAMESPACE {
namespace {

using Ways = std::array<Vector, Fork::kWays>;

// The first forks of a vector of vertices.
struct ForkLanes {
  Ways turn_ms;
  alignas(Vector) std::array<uint32_t, kLanes> first_to;
  // This applies only to the vertices that are segments.
  Vector enter_ms;
};

// It works on the times from the segments' tails, which a turn needs no weight to go on from.
class Sweeps {
 public:
  HWY_INLINE Sweeps(CellCosts leaf, Arena& arena)
      : leaf_(leaf),
        segments_(leaf->segments.size()),
        lanes_(arena.take<ForkLanes>(leaf->vertices() / kLanes + 1)),
        from_tails_(arena.take<uint32_t>(room())) {
    for (uint32_t i = 0; i < room(); i += kLanes) hn::Store(hn::Set(kTag, kNoPath), kTag, from_tails_ + i);
    for (uint32_t i = 0; i < leaf->vertices(); i += kLanes) read_forks(i, lanes_[i / kLanes]);
  }

  HWY_INLINE void add_target(map::Position target, uint32_t later_ms) {
    const uint32_t vertex = leaf_->segments.index_of(target.segment);
    const map::Weight weight = leaf_.weight(vertex);
    if (!weight.closed()) from_tails_[vertex] = sooner(from_tails_[vertex], weight.part_ms(target.offset) + later_ms);
  }

  HWY_INLINE void settle() {
    const uint32_t vectors = (segments_ + kLanes - 1) / kLanes;
    for (uint32_t v = 0, step = 1;; step = -step, v += step) {
      Vector changed = hn::Zero(kTag);
      for (; v < vectors; v += step) {
        uint32_t* const own = from_tails_ + size_t{v} * kLanes;
        const Vector before = hn::Load(kTag, own), after = hn::Min(before, from_heads(lanes_[v]) + lanes_[v].enter_ms);
        hn::Store(after, kTag, own);
        changed = hn::Or(changed, hn::Xor(before, after));
      }
      if (!relax_further_forks() && hn::AllTrue(kTag, hn::Eq(changed, hn::Zero(kTag)))) return;
    }
  }

  HWY_INLINE void write(uint32_t* times) const {
    for (uint32_t i = 0; i < leaf_->vertices(); i += kLanes) hn::Store(from_heads(lanes_[i / kLanes]), kTag, times + i);
    std::fill_n(times + leaf_->vertices(), Fork::kWays, kNoPath);
    for (const Fork& fork : further_forks()) times[fork.from] = sooner(times[fork.from], from_head(fork));
  }

 private:
  // So many times fit the registers that AVX-512 shuffles them from.
  static constexpr uint32_t kFewSegments = 64;

  uint32_t room() const { return std::max(segments_, kFewSegments) + Fork::kWays; }
  std::span<const Fork> further_forks() const {
    return {leaf_->forks + leaf_->vertices(), leaf_->forks + leaf_->fork_count};
  }

  HWY_INLINE void read_forks(uint32_t first, ForkLanes& out) const {
    static_assert(sizeof(Fork) == sizeof(uint32_t[4]) && offsetof(Fork, first_to) == sizeof(uint32_t[3]));
    const Vector no_path = hn::Set(kTag, kNoPath), half = hn::Set(kTag, UINT16_MAX);
    Vector low, high, base, to;
    hn::LoadInterleaved4(kTag, reinterpret_cast<const uint32_t*>(leaf_->forks + first), low, high, base, to);
    const Vector base_ms = hn::ShiftLeft<std::countr_zero(Fork::kBaseMs)>(hn::And(base, hn::Set(kTag, INT16_MAX)));
    const auto time_of = [&](Vector extra) HWY_ATTR {
      return hn::IfThenElse(hn::Eq(extra, hn::Set(kTag, Fork::kBanned)), no_path, extra + base_ms);
    };
    out.turn_ms[0] = time_of(hn::And(low, half));
    out.turn_ms[1] = time_of(hn::ShiftRight<16>(low));
    out.turn_ms[2] = time_of(hn::And(high, half));
    out.turn_ms[3] = time_of(hn::ShiftRight<16>(high));
    const auto is_vertex = hn::FirstN(kTag, sooner(leaf_->vertices() - first, kLanes));
    hn::Store(hn::IfThenElseZero(is_vertex, hn::And(to, half)), kTag, out.first_to.data());

    const uint32_t segment = sooner(first, segments_);
    const auto is_segment = hn::FirstN(kTag, sooner(segments_ - segment, kLanes));
    const Vector weights = hn::LoadU(kTag, leaf_.weights() + (segment == first ? first : 0));
    out.enter_ms = hn::IfThenElse(is_segment, hn::Min(times_to_enter(kTag, weights), no_path), no_path);
  }

  HWY_INLINE void look_up(const uint32_t* first_to, Ways& times) const {
#if HWY_TARGET == HWY_AVX2
    // A fork's four times are neighbours, and loading them so is faster than gathering.
    constexpr hn::Half<Tag> kFour;
#pragma GCC unroll 4
    for (uint32_t i = 0; i < Fork::kWays; ++i)
      times[i] = hn::Combine(kTag, hn::LoadU(kFour, from_tails_ + first_to[i + 4]),
                             hn::LoadU(kFour, from_tails_ + first_to[i]));
    transpose_fours(times.data());
#else
#pragma GCC unroll 4
    for (uint32_t way = 0; way < Fork::kWays; ++way)
      times[way] = look_up(hn::Load(kTag, first_to) + hn::Set(kTag, way));
#endif
  }
  HWY_INLINE Vector look_up(Vector to) const {
#if HWY_TARGET <= HWY_AVX3
    const auto among = [&](size_t first) HWY_ATTR {
      return Vector{_mm512_permutex2var_epi32(hn::Load(kTag, from_tails_ + first).raw, to.raw,
                                              hn::Load(kTag, from_tails_ + first + kLanes).raw)};
    };
    if (HWY_LIKELY(segments_ <= kFewSegments))
      return hn::IfThenElse(hn::TestBit(to, hn::Set(kTag, kFewSegments / 2)), among(kFewSegments / 2), among(0));
#endif
    return hn::GatherIndex(kTag, from_tails_, hn::BitCast(hn::RebindToSigned<Tag>{}, to));
  }

  HWY_INLINE Vector from_heads(const ForkLanes& forks) const {
    Ways times;
    look_up(forks.first_to.data(), times);
    const Vector least = hn::Min(hn::Min(times[0] + forks.turn_ms[0], times[1] + forks.turn_ms[1]),
                                 hn::Min(times[2] + forks.turn_ms[2], times[3] + forks.turn_ms[3]));
    return hn::Min(least, hn::Set(kTag, kNoPath));
  }
  uint32_t from_head(const Fork& fork) const {
    uint32_t least = kNoPath;
#pragma GCC unroll 4
    for (uint32_t way = 0; way < Fork::kWays; ++way)
      least = sooner(least, fork.time_of(way, from_tails_[fork.first_to + way]));
    return least;
  }

  // Returns whether a time has changed.
  bool relax_further_forks() {
    uint32_t changed = 0;
    for (const Fork& fork : further_forks()) {
      if (fork.from >= segments_) break;
      const uint32_t time = from_head(fork) + sooner(time_to_enter(leaf_.weight(fork.from)), kNoPath);
      uint32_t& own = from_tails_[fork.from];
      changed |= uint32_t{time < own};
      own = sooner(own, time);
    }
    return changed != 0;
  }

  const CellCosts leaf_;
  const uint32_t segments_;
  ForkLanes* const lanes_;
  uint32_t* const from_tails_;
};

}  // namespace

[[gnu::flatten]] uint32_t* times_to_targets(CellCosts leaf, std::span<const map::Position> targets,
                                            std::span<const LateTarget> late_targets, Arena& arena) {
  auto* const times = arena.take<uint32_t>(leaf->vertices() + Fork::kWays);
  const Arena::Mark mark = arena.mark();
  Sweeps sweeps{leaf, arena};
  for (const map::Position target : targets) sweeps.add_target(target, 0);
  for (const LateTarget& target : late_targets) sweeps.add_target(target, target.later_ms);
  sweeps.settle();
  sweeps.write(times);
  arena.rewind(mark);
  return times;
}

}  // namespace kestrel::overlay::kernels::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace kestrel::overlay::kernels {

HWY_EXPORT(times_to_targets);
uint32_t* times_to_targets(CellCosts leaf, std::span<const map::Position> targets, Arena& arena) {
  return KESTREL_DISPATCH(times_to_targets)(leaf, targets, {}, arena);
}
uint32_t* times_to_targets(CellCosts leaf, std::span<const LateTarget> targets, Arena& arena) {
  return KESTREL_DISPATCH(times_to_targets)(leaf, {}, targets, arena);
}

}  // namespace kestrel::overlay::kernels
#endif
