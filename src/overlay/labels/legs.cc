// The turns are the map's, with those that a snapshot bans among them. One of those may use up the right time by
// chance, but then so does an allowed one, which counts as a tie.
#include "overlay/labels/legs.h"

#include <algorithm>

#include "base/dispatch.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "overlay/labels/legs.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "overlay/labels/label_lanes.h"

HWY_BEFORE_NAMESPACE();
namespace kestrel::overlay::kernels::HWY_NAMESPACE {
namespace {

using Four [[gnu::vector_size(16)]] = uint32_t;

// Four turns of a segment. Few have more, and trying so many at each spares a branch that no predictor can guess.
struct FourTurns {
  // If there are fewer, the last comes again, at a cost that no leg has time for.
  HWY_INLINE static FourTurns of(const map::Turn* turns, uint32_t last) {
    using Two [[gnu::vector_size(16)]] = uint64_t;
    static_assert(offsetof(map::Turn, cost_ms) == sizeof(uint32_t));
    const auto turn = [=](uint32_t i) { return std::bit_cast<uint64_t>(turns[sooner(i, last)]); };
    const auto low = std::bit_cast<Four>(Two{turn(0), turn(1)}), high = std::bit_cast<Four>(Two{turn(2), turn(3)});
    const auto is_repeat = std::bit_cast<Four>(Four{0, 1, 2, 3} > last);
    return {__builtin_shufflevector(low, high, 0, 2, 4, 6),
            __builtin_shufflevector(low, high, 1, 3, 5, 7) | (is_repeat & (kFar + 1))};
  }

  Four to;
  Four cost_ms;
};

// A leg that has come to the head of a segment.
struct Walker {
  FourTurns first_turns{};
  // Up to the segment's tail, from the first one's. It wraps around if it is less than the part of `joins` that came
  // before the join.
  uint64_t length_cm = 0;
  const Walker* joins = nullptr;
  const BlockLeaf* leaf = nullptr;
  const map::Turn* turns = nullptr;
  // The column for its leaf's exit in the leaf's matrix, by segment id.
  Rows<const uint32_t> to_exit;
  uint32_t last_turn = 0;
  SegmentId at;
  uint32_t block_exit = 0;
  // The times to the leaf's exit, and from there to the block's.
  uint32_t in_leaf = 0;
  uint32_t beyond = 0;
  bool is_tied = false;
};

// The walkers that take one step next.
class Queue {
 public:
  Queue(size_t walkers, Arena& arena) : first_(arena.take<Walker*>(walkers + 1)), end_(first_) {}

  bool empty() const { return first_ == end_; }
  void add(Walker& walker, bool is_wanted = true) {
    *end_ = &walker;
    end_ += static_cast<size_t>(is_wanted);
  }
  HWY_INLINE void drain(const auto& step) {
    for (Walker* const walker : std::span{first_, std::exchange(end_, first_)}) step(*walker);
  }

 private:
  Walker** const first_;
  Walker** end_;
};

// Each step starts loading what the walker's next one reads.
class Walk {
 public:
  Walk(const map::Map& map, const RegionLabels& labels, size_t walkers, Arena& arena)
      : segments_(map.arrays().segments.data()),
        first_turn_(map.arrays().first_turn.data()),
        turns_(map.arrays().turns.data()),
        weights_(labels.words() - labels.blocks().segments.first.value),
        labels_(labels),
        blocks_(labels.blocks()),
        traces_(arena.take<Trace>(kTraces)),
        leaving_(walkers, arena),
        finding_(walkers, arena),
        loading_(walkers, arena),
        entering_(walkers, arena),
        aiming_(walkers, arena),
        turning_(walkers, arena) {
    std::fill_n(traces_, kTraces, Trace{});
  }

  void start(const Leg& leg, Walker& walker) {
    walker = {.leaf = leg.leaf, .at = leg.first, .block_exit = leg.exit, .beyond = leg.time};
    if (leg.leaf == nullptr) {
      look_at_turns(walker);
      return leaving_.add(walker, !walker.is_tied);
    }
    const map::Turn stay{leg.first};
    walker.first_turns = FourTurns::of(&stay, 0);
    pick_leaf_exit<1>(walker, [](const FourTurns&) { return Four{}; });
  }

  void run() {
    while (!leaving_.empty() || !loading_.empty() || !aiming_.empty()) {
      aiming_.drain([this](Walker& walker) HWY_ATTR { aim_in_leaf(walker); });
      loading_.drain([this](Walker& walker) HWY_ATTR { load_table(walker); });
      leaving_.drain([this](Walker& walker) HWY_ATTR { join_or_go_on(walker); });
      finding_.drain([this](Walker& walker) HWY_ATTR { find_leaf(walker); });
      turning_.drain([this](Walker& walker) HWY_ATTR { turn_in_leaf(walker); });
      entering_.drain([this](Walker& walker) HWY_ATTR {
        pick_leaf_exit<4>(walker, [this](const FourTurns& turns) HWY_ATTR { return times_onto(turns); });
      });
    }
  }

 private:
  // The walker that last left a leaf by a segment for a block's exit, and its length until then.
  struct Trace {
    SegmentId segment;
    uint32_t block_exit = 0;
    const Walker* walker = nullptr;
    uint64_t length_cm = 0;
  };
  static constexpr size_t kTraces = 512;

  Rows<const uint32_t> rows_of(const BlockLeaf& leaf) const {
    return {labels_.words() + leaf.first_word - size_t{leaf.first_segment.value} * leaf.exits, leaf.exits};
  }
  HWY_INLINE Four times_onto(const FourTurns& turns) const {
    const Four bits{weights_[turns.to[0]], weights_[turns.to[1]], weights_[turns.to[2]], weights_[turns.to[3]]};
    std::array<uint32_t, 4> times = std::bit_cast<decltype(times)>(bits);
    for (size_t i = 0; i < times.size(); i += hn::Lanes(kWaysTag))
      hn::StoreU(hn::Min(times_to_enter(kWaysTag, hn::LoadU(kWaysTag, &times[i])), hn::Set(kWaysTag, kFar)), kWaysTag,
                 &times[i]);
    return turns.cost_ms + std::bit_cast<Four>(times);
  }

  HWY_INLINE static void for_each_four(const Walker& walker, const auto& use) {
    use(walker.first_turns);
    for (uint32_t first = 4; HWY_UNLIKELY(first <= walker.last_turn); first += 4)
      use(FourTurns::of(walker.turns + first, walker.last_turn - first));
  }

  HWY_INLINE void look_at_turns(Walker& walker) const {
    const uint32_t* const first = first_turn_ + walker.at.value;
    walker.turns = turns_ + first[0];
    walker.last_turn = first[1] - first[0] - 1;
    // Walkers know only the map's turns. A leg that takes one that barriers add is given up, like a tie.
    walker.is_tied = first[1] == first[0];
    prefetch(walker.turns);
    prefetch(turns_ + first[1] - 1);
    prefetch(&segments_[walker.at.value].length_cm);
  }

  HWY_INLINE void go_on(Walker& walker, uint32_t ways) {
    walker.is_tied = ways != 1;
    if (walker.is_tied) return;
    look_at_turns(walker);
    if (walker.is_tied) return;
    aiming_.add(walker, walker.in_leaf != 0);
    leaving_.add(walker, static_cast<int>(walker.in_leaf == 0) & static_cast<int>(walker.beyond != 0));
  }

  // What any turn needs, and the step after it.
  HWY_INLINE void pass_segment(Walker& walker) const {
    walker.length_cm += segments_[walker.at.value].length_cm;
    walker.first_turns = FourTurns::of(walker.turns, walker.last_turn);
    const size_t first = walker.turns[0].to.value, last = walker.turns[walker.last_turn].to.value;
    prefetch(weights_ + first);
    prefetch(first_turn_ + first);
    prefetch(weights_ + last);
    prefetch(first_turn_ + last + 1);
  }

  HWY_INLINE void aim_in_leaf(Walker& walker) {
    pass_segment(walker);
#pragma GCC unroll 4
    for (int i = 0; i < 4; ++i) prefetch(walker.to_exit[walker.first_turns.to[i]]);
    turning_.add(walker);
  }

  HWY_INLINE void turn_in_leaf(Walker& walker) {
    Four counts{}, onto{};
    for_each_four(walker, [&, column = walker.to_exit](const FourTurns& turns) HWY_ATTR {
      const Four onwards{*column[turns.to[0]], *column[turns.to[1]], *column[turns.to[2]], *column[turns.to[3]]};
      const auto attains = std::bit_cast<Four>(times_onto(turns) + onwards == walker.in_leaf);
      counts -= attains;
      onto += turns.to & attains;
    });
    Four sums = __builtin_shufflevector(counts, onto, 0, 4, 1, 5) + __builtin_shufflevector(counts, onto, 2, 6, 3, 7);
    sums += __builtin_shufflevector(sums, sums, 2, 3, 0, 1);
    const uint32_t ways = sums[0], to = sums[1];
    walker.at = SegmentId{to};
    if (ways == 1) walker.in_leaf = *walker.to_exit[to];
    go_on(walker, ways);
  }

  HWY_INLINE void join_or_go_on(Walker& walker) {
    Trace& trace = traces_[(walker.at.value + 67 * walker.block_exit) % kTraces];
    if (trace.segment == walker.at && trace.block_exit == walker.block_exit) {
      walker.length_cm -= trace.length_cm;
      walker.joins = trace.walker;
      return;
    }
    trace = {walker.at, walker.block_exit, &walker, walker.length_cm};
    blocks_.prefetch_leaf_of(walker.turns[0].to);
    finding_.add(walker);
  }

  HWY_INLINE void find_leaf(Walker& walker) {
    pass_segment(walker);
    prefetch(walker.leaf = &blocks_.leaf_of(walker.turns[0].to));
    loading_.add(walker);
  }

  HWY_INLINE void load_table(Walker& walker) {
    const BlockLeaf& leaf = *walker.leaf;
    const Columns table = labels_.table(leaf);
    const Rows<const uint32_t> rows = rows_of(leaf);
    for (uint32_t k = 0; k < leaf.exits; ++k) prefetch(table[k] + kLabelBytes * walker.block_exit);
#pragma GCC unroll 4
    for (int i = 0; i < 4; ++i) {
      const uint32_t* const row = rows[walker.first_turns.to[i]];
      prefetch(row);
      prefetch(row + kLineWords - 1);
    }
    entering_.add(walker);
  }

  template <int kTurns>
  HWY_INLINE void pick_leaf_exit(Walker& walker, const auto& times_onto) {
    const BlockLeaf& leaf = *walker.leaf;
    const Columns table = labels_.table(leaf);
    const Rows<const uint32_t> rows = rows_of(leaf);
    const uint8_t* const to_exit = table.first + kLabelBytes * walker.block_exit;
    uint32_t ways = 0, to = 0, exit = 0;
    for_each_four(walker, [&](const FourTurns& turns) HWY_ATTR {
      const Four onto = times_onto(turns);
      for (uint32_t first = 0; first < leaf.exits; first += kLanes) {
        const Vector places = hn::Min(hn::Iota(kTag, 0) + hn::Set(kTag, first), hn::Set(kTag, leaf.exits - 1));
        const Vector words = hn::GatherOffset(kTag, reinterpret_cast<const uint32_t*>(to_exit),
                                              hn::BitCast(kSignedTag, places * hn::Set(kTag, table.bytes())));
        const Vector left = hn::Set(kTag, walker.beyond) - hn::And(words, hn::Set(kTag, kFar));
        const Mask in_time = hn::AndNot(is_below(left, hn::Zero(kTag)), within(first, leaf.exits));
        uint64_t found = 0;
#pragma GCC unroll 4
        for (int i = 0; i < kTurns; ++i)
          found |= bits_of(kTag, hn::Eq(hn::LoadU(kTag, rows[turns.to[i]] + first) + hn::Set(kTag, onto[i]), left))
                   << i * kLanes;
        found &= bits_of(kTag, in_time) * (1 + (uint64_t{1} << kLanes)) * (1 + (uint64_t{1} << 2 * kLanes));
        const uint32_t lane = std::countr_zero(found), if_any = -static_cast<uint32_t>(found != 0);
        ways += std::popcount(found);
        to |= turns.to[lane / kLanes % 4] & if_any;
        exit |= (first + lane % kLanes) & if_any;
      }
    });
    if (ways == 1) {
      walker.at = SegmentId{to};
      walker.to_exit = rows.from(0, exit);
      walker.in_leaf = rows[to][exit];
      walker.beyond = label_at(table[exit], walker.block_exit);
    }
    go_on(walker, ways);
  }

  const map::Segment* const segments_;
  const uint32_t* const first_turn_;
  const map::Turn* const turns_;
  // By segment id.
  const uint32_t* const weights_;
  const RegionLabels& labels_;
  const Blocks& blocks_;
  Trace* const traces_;
  Queue leaving_;
  Queue finding_;
  Queue loading_;
  Queue entering_;
  Queue aiming_;
  Queue turning_;
};

std::optional<uint64_t> length_of(const map::Map& map, const Leg& leg, const Walker* walker) {
  uint64_t length_cm = walker->length_cm;
  while (walker->joins != nullptr) length_cm += (walker = walker->joins)->length_cm;
  if (walker->is_tied) return std::nullopt;
  return length_cm + map.segment(walker->at).length_cm - map.segment(leg.first).length_cm;
}

}  // namespace

[[gnu::flatten]] void walk_legs(const map::Map& map, const RegionLabels& labels, std::span<Leg> legs, Arena& arena) {
  for (const Leg& leg : legs) prefetch(&map.arrays().first_turn[leg.first.value]);
  Walk walk{map, labels, legs.size(), arena};
  auto* const walkers = arena.take<Walker>(legs.size());
  for (size_t i = 0; i < legs.size(); ++i) walk.start(legs[i], walkers[i]);
  walk.run();
  for (size_t i = 0; i < legs.size(); ++i) legs[i].length_cm = length_of(map, legs[i], &walkers[i]);
}

}  // namespace kestrel::overlay::kernels::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace kestrel::overlay {
namespace kernels {

HWY_EXPORT(walk_legs);
static void walk_legs(auto&&... arguments) { KESTREL_DISPATCH(walk_legs)(arguments...); }

}  // namespace kernels

void measure_legs(const map::Map& map, const RegionLabels& labels, std::span<Leg> legs, Arena& arena) {
  kernels::walk_legs(map, labels, legs, arena);
}

}  // namespace kestrel::overlay
#endif
