// The times are known already, so the steps of the fastest ways are those that use up exactly their time. Lengths are
// carried back along these: first within each leaf, and then from leaf to leaf.
#include "overlay/labels/block_lengths.h"

#include <cstring>

#include "base/dispatch.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "overlay/labels/make_lengths.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "overlay/labels/making_lanes.h"

#ifndef KESTREL_MEASURED_BLOCK
#define KESTREL_MEASURED_BLOCK
namespace kestrel::overlay {

inline size_t words_of_part(const Cell& leaf) {
  const size_t entries = leaf.boundary[kEntries], exits = leaf.boundary[kExits];
  return entries + entries * exits + (kLabelBytes * leaf.vertices() * exits + 3) / sizeof(uint32_t);
}

// A block whose lengths are being made.
struct MeasuredBlock {
  BasicLeafLengths<uint32_t> lengths_of(size_t leaf) const {
    return {reinterpret_cast<uint32_t*>(inside) + parts[leaf].first_word, parts[leaf].entries, parts[leaf].exits};
  }

  bool is_as_before(CellCosts leaf) const {
    return earlier.inside != nullptr &&
           std::equal(leaf.weights(), leaf.weights() + leaf->segments.size(), earlier.words + leaf->first_weight);
  }

  // It has the leaves' tables already.
  uint8_t* inside = nullptr;
  uint8_t* lengths = nullptr;
  LengthsShape shape;
  // These two are the plan's.
  std::span<const BlockLeaf> leaves;
  const LeafPart* parts = nullptr;
  const Gate* gates = nullptr;
  // A row for each entry.
  kernels::Costs through;
  EarlierInside earlier;
};

}  // namespace kestrel::overlay
#endif

HWY_BEFORE_NAMESPACE();
namespace kestrel::overlay::kernels::HWY_NAMESPACE {
namespace {

// Sums of lengths also count, in their high bits, the steps that use up exactly the time.
constexpr uint32_t kUnknown = 1U << 25;
constexpr uint32_t kOneStep = 1U << 26;
static_assert(2 * kFar < kUnknown);

// Four steps onto consecutive vertices.
struct FourSteps {
  uint32_t first_to;
  const uint32_t* times;
  // Each is at most kFar, plus kOneStep.
  const uint32_t* lengths;
};

// The lengths from each vertex of a leaf to a vector of its exits.
class LengthCarrier {
 public:
  // Has Fork::kWays spare vertices, which no step reaches in time.
  HWY_INLINE LengthCarrier(uint32_t vertices, Arena& arena)
      : vertices_(arena.take<Vertex>(vertices + Fork::kWays)), count_(vertices) {
    std::fill_n(vertices_ + vertices, Fork::kWays, Vertex{hn::Set(kTag, kNoPath), hn::Zero(kTag)});
  }

  HWY_INLINE void start(uint32_t vertex, Vector times) {
    vertices_[vertex] = {times, hn::IfThenZeroElse(hn::Eq(times, hn::Zero(kTag)), hn::Set(kTag, kUnknown))};
  }

  // Takes the vertices that have steps, and calls list_steps(vertex, take) for take(FourSteps). Each sweep keeps those
  // that still wait for a length. Every step takes time, so none waits for ever.
  HWY_INLINE void settle(std::span<uint32_t> order, const auto& list_steps) {
    for (uint32_t sweep = 0; !order.empty(); ++sweep) {
      KESTREL_CHECK(sweep <= count_);
      uint32_t* kept = order.data();
      for (const uint32_t vertex : order) {
        *kept = vertex;
        kept += measure(vertex, list_steps) ? 0 : 1;
      }
      order = {order.data(), kept};
    }
  }

  // For a vertex that no step leads to, whose times are not known.
  HWY_INLINE Vector least_time(uint32_t vertex, const auto& list_steps) const {
    Vector least = hn::Set(kTag, kNoPath);
    list_steps(vertex, [&](FourSteps steps) HWY_ATTR {
#pragma GCC unroll 4
      for (uint32_t i = 0; i < Fork::kWays; ++i)
        least = hn::Min(least, vertices_[steps.first_to + i].times + hn::Set(kTag, steps.times[i]));
    });
    return least;
  }

  // Returns whether all its lengths are now known.
  HWY_INLINE bool measure(uint32_t vertex, const auto& list_steps) {
    const Vector own = vertices_[vertex].times;
    Vector sums = hn::Zero(kTag);
    list_steps(vertex, [&](FourSteps steps) HWY_ATTR {
      const Vertex* const to = vertices_ + steps.first_to;
      Vector each[Fork::kWays];
#pragma GCC unroll 4
      for (uint32_t i = 0; i < Fork::kWays; ++i) {
        each[i] = hn::IfThenElseZero(hn::Eq(to[i].times + hn::Set(kTag, steps.times[i]), own),
                                     to[i].lengths + hn::Set(kTag, steps.lengths[i]));
      }
      sums = hn::Min(sums + (each[0] + each[1]) + (each[2] + each[3]), hn::Set(kTag, 2 * kOneStep));
    });
    const Mask waits = hn::And(hn::Eq(hn::ShiftRight<25>(sums), hn::Set(kTag, (kOneStep + kUnknown) >> 25)),
                               is_below(own, hn::Set(kTag, kFar)));
    vertices_[vertex].lengths =
        hn::IfThenElse(waits, hn::Set(kTag, kUnknown), hn::Min(sums - hn::Set(kTag, kOneStep), hn::Set(kTag, kFar)));
    return hn::AllFalse(kTag, waits);
  }

  HWY_INLINE void store(Scratch out) const {
    for (uint32_t i = 0; i < count_; ++i) hn::Store(hn::Min(vertices_[i].lengths, hn::Set(kTag, kFar)), kTag, out[i]);
  }

 private:
  struct Vertex {
    Vector times;
    Vector lengths;
  };

  Vertex* const vertices_;
  const uint32_t count_;
};

HWY_INLINE Scratch take_rows(Shape shape, Arena& arena) {
  return {arena.take<uint32_t>(shape.rows * whole_lines(shape.columns)), whole_lines(shape.columns)};
}

HWY_INLINE void store_columns(uint8_t* out, Costs lengths, Shape shape) {
  for (uint32_t row = 0; row < shape.rows; ++row) out = store_column(out, lengths[row], shape.columns);
}

HWY_INLINE void measure_leaf(BasicLeafLengths<uint32_t> out, CellCosts leaf, const map::Map& map, Arena& arena) {
  const uint32_t segments = leaf->segments.size(), vertices = leaf->vertices(), exits = out.exits;
  const Fork* const forks = leaf->forks;
  auto* const steps_cm = arena.take<uint32_t>(segments + Fork::kWays);
  const map::Segment* const own = &map.segment(leaf->segments.first);
  for (uint32_t i = 0; i < segments; ++i) steps_cm[i] = sooner(own[i].length_cm, kFar) + kOneStep;
  std::fill_n(steps_cm + segments, Fork::kWays, kOneStep);
  auto* const fork_ms = arena.take<ForkTimes>(leaf->fork_count);
  kernels::time_forks(fork_ms, *leaf.cell, leaf.weights());
  auto* const order = arena.take<uint32_t>(segments + 1);
  const auto list_steps = [=](uint32_t fork, const auto& take) HWY_ATTR {
    do {
      take({forks[fork].first_to, fork_ms[fork].data(), steps_cm + forks[fork].first_to});
    } while (HWY_UNLIKELY((fork = forks[fork].more) != 0));
  };

  const Scratch lengths = take_rows({vertices, exits}, arena), from_entries = take_rows({out.entries, exits}, arena);
  LengthCarrier carrier{vertices, arena};
  for (uint32_t first = 0; first < exits; first += kLanes) {
    const Costs to_exits = leaf.to_exits().from(0, first);
    for (uint32_t i = 0; i < segments; ++i) carrier.start(i, padded(hn::LoadU(kTag, to_exits[i]), first, exits));
    for (uint32_t i = segments; i < vertices; ++i) carrier.start(i, hn::Set(kTag, kNoPath));
    uint32_t* end = order;
    for (const uint16_t fork : leaf->sweep_order()) {
      *end = fork;
      end += fork < segments ? 1 : 0;
    }
    carrier.settle({order, end}, list_steps);
    for (uint32_t i = segments; i < vertices; ++i) {
      const Vector times = carrier.least_time(i, list_steps);
      hn::Store(times, kTag, from_entries[i - segments] + first);
      carrier.start(i, times);
      carrier.measure(i, list_steps);
    }
    carrier.store(lengths.from(0, first));
  }
  kernels::copy_transposed(out.times(), from_entries, {exits, out.entries});
  store_columns(out.from_entry(0), lengths.from(segments), {out.entries, exits});
  store_columns(out.from_segment(0), lengths, {segments, exits});
}

// The lengths from a block's gates. A way has many gates, whose order differs from exit to exit, so sweeps would take
// each gate over four times. Each gate's step is instead chosen once, and then the steps are joined by pointer jumping.
//
// A *stretch* is a word: a length, above the gate at which it ends. More gates leave fewer bits, so that a way is
// sooner too long to tell.
class GateMeter {
 public:
  HWY_INLINE GateMeter(const MeasuredBlock& block, Arena& arena)
      : block_(block),
        gates_(block.shape.gates),
        gate_bits_(std::max<int>(std::bit_width(gates_), 8 * (sizeof(uint32_t) - kLabelBytes))),
        leaves_(arena.take<LeafSteps>(block.leaves.size())),
        times_(arena.take<Vector>(gates_)),
        stretches_(arena.take<Vector>(gates_ + 1)),
        open_(arena.take<uint32_t>(gates_ + 1)) {
    for (size_t leaf = 0; leaf < block.leaves.size(); ++leaf) leaves_[leaf] = list_steps(leaf, arena);
    for (uint32_t gate = 0; gate < gates_; ++gate) {
      const Gate onto = block.gates[gate];
      if (onto.leaf != Gate::kNoLeaf) leaves_[onto.leaf].gates[onto.entry] = gate;
    }
  }

  // Fills one vector of each gate's row, for the block's exits from `first` on.
  HWY_INLINE void measure(Scratch out, uint32_t first) const {
    read_times(first);
    for (uint32_t gate = 0; gate < gates_; ++gate)
      stretches_[gate] = hn::IfThenElse(hn::Eq(times_[gate], hn::Zero(kTag)), arrived(), untold());
    stretches_[gates_] = arrived();
    uint32_t* end = open_;
    for (size_t leaf = 0; leaf < block_.leaves.size(); ++leaf) {
      choose_steps(leaf);
      end = std::copy_n(leaves_[leaf].gates, block_.parts[leaf].entries, end);
    }
    // Every step takes time, so no stretch comes back to its gate, and each round at least doubles it.
    for (int round = 0; end != open_; ++round) {
      KESTREL_CHECK(round <= gate_bits_);
      uint32_t* kept = open_;
      for (const uint32_t gate : std::span{open_, end}) {
        *kept = gate;
        kept += jump(stretches_[gate]) ? 0 : 1;
      }
      end = kept;
    }
    for (uint32_t gate = 0; gate < gates_; ++gate) {
      const Vector stretch = stretches_[gate];
      hn::Store(hn::IfThenElse(hn::Eq(stretch, untold()), hn::Set(kTag, kFar), hn::ShiftRightSame(stretch, gate_bits_)),
                kTag, out[gate] + first);
    }
  }

 private:
  struct LeafSteps {
    // For each entry: the gate that it is, and a row of stretches to the leaf's exits.
    uint32_t* gates;
    Scratch stretches;
  };

  // A stretch that is whole ends at a spare gate, which leads to itself.
  HWY_INLINE Vector arrived() const { return hn::Set(kTag, gates_); }
  HWY_INLINE Vector length_bits() const { return hn::Set(kTag, ~0U << gate_bits_); }
  HWY_INLINE Vector untold() const { return hn::Or(length_bits(), arrived()); }

  HWY_INLINE LeafSteps list_steps(size_t leaf, Arena& arena) const {
    const BasicLeafLengths<uint32_t> own = block_.lengths_of(leaf);
    const LeafSteps steps{arena.take<uint32_t>(own.entries), take_rows({own.entries, own.exits}, arena)};
    for (uint32_t first = 0; first < own.exits; first += kLanes) {
      const Vector ends = hn::Iota(kTag, 0) + hn::Set(kTag, block_.parts[leaf].first_gate + first);
      for (uint32_t entry = 0; entry < own.entries; ++entry) {
        const Vector lengths =
            hn::Min(LabelLoader::inner(own.from_entry(entry, first), false), hn::Set(kTag, ~0U >> gate_bits_));
        hn::Store(hn::Or(hn::ShiftLeftSame(lengths, gate_bits_), ends), kTag, steps.stretches[entry] + first);
      }
    }
    return steps;
  }

  HWY_INLINE void read_times(uint32_t first) const {
    const uint32_t exits = block_.shape.exits, entries = block_.leaves.empty() ? gates_ : block_.parts->first_gate;
    Vector* next = times_;
    for (uint32_t entry = 0; entry < entries; ++entry)
      *next++ = padded(hn::LoadU(kTag, block_.through[entry] + first), first, exits);
    for (const BlockLeaf& leaf : block_.leaves) {
      const Columns table{block_.inside + leaf.table * sizeof(uint32_t) + kLabelBytes * first, exits};
      for (uint32_t k = 0; k < leaf.exits; ++k) *next++ = padded(LabelLoader::inner(table[k], false), first, exits);
    }
  }

  // No step ends at the spare gate, so none is taken for untold().
  HWY_INLINE void choose_steps(size_t leaf) const {
    const BasicLeafLengths<uint32_t> lengths = block_.lengths_of(leaf);
    const LeafSteps steps = leaves_[leaf];
    const Vector* const onward = times_ + block_.parts[leaf].first_gate;
    for (uint32_t entry = 0; entry < lengths.entries; ++entry) {
      const Vector own = times_[steps.gates[entry]];
      Vector last = untold(), other = untold();
      for (uint32_t k = 0; k < lengths.exits; ++k) {
        const Mask is_in_time = hn::Eq(onward[k] + hn::Set(kTag, lengths.times()[k][entry]), own);
        other = hn::IfThenElse(is_in_time, last, other);
        last = hn::IfThenElse(is_in_time, hn::Set(kTag, steps.stretches[entry][k]), last);
      }
      const Mask is_told = hn::And(hn::Eq(other, untold()), is_below(own, hn::Set(kTag, kFar)));
      stretches_[steps.gates[entry]] = hn::IfThenElse(is_told, last, untold());
    }
  }

  // Adds the stretch that follows, and returns whether it is whole now.
  HWY_INLINE bool jump(Vector& stretch) const {
    const Vector places =
        hn::ShiftLeft<std::countr_zero(kLanes)>(hn::AndNot(length_bits(), stretch)) + hn::Iota(kTag, 0);
    const Vector next =
        hn::GatherIndex(kTag, reinterpret_cast<const uint32_t*>(stretches_), hn::BitCast(kSignedTag, places));
    const Vector sum = hn::And(stretch, length_bits()) + next;
    stretch = hn::IfThenElse(hn::Lt(sum, next), untold(), sum);
    return hn::AllTrue(kTag, hn::Eq(hn::AndNot(length_bits(), stretch), arrived()));
  }

  const MeasuredBlock& block_;
  const uint32_t gates_;
  const int gate_bits_;
  LeafSteps* const leaves_;
  Vector* const times_;
  Vector* const stretches_;
  // The gates whose stretches are not whole yet.
  uint32_t* const open_;
};

}  // namespace

[[gnu::flatten]] void measure_block(const MeasuredBlock& block, const RegionCosts& costs, Arena& arena) {
  const map::Map& map = costs.layout().map();
  const auto cell_of = [&](size_t leaf) { return CellCosts{costs.cells() + block.parts[leaf].cell, costs.words()}; };
  auto* const changed = arena.take<uint32_t>(block.leaves.size());
  uint32_t* end = changed;
  for (uint32_t i = 0; i < block.leaves.size(); ++i) {
    if (!block.is_as_before(cell_of(i))) *end++ = i;
  }
  // In order, as a leaf that is measured spills into the next.
  const uint32_t* next = changed;
  for (uint32_t i = 0; i < block.leaves.size(); ++i) {
    if (next == end || *next != i) {
      const size_t first = block.parts[i].first_word * sizeof(uint32_t);
      std::memcpy(block.inside + first, block.earlier.inside + first,
                  words_of_part(*cell_of(i).cell) * sizeof(uint32_t));
      continue;
    }
    if (++next != end) {
      const CellCosts ahead = cell_of(*next);
      prefetch_exactly(ahead->forks, ahead->fork_count * sizeof(Fork));
      prefetch_exactly(ahead.matrices(), matrix_words(*ahead.cell) * sizeof(uint32_t));
      prefetch_exactly(&map.segment(ahead->segments.first), ahead->segments.size() * sizeof(map::Segment));
    }
    const Arena::Mark mark = arena.mark();
    measure_leaf(block.lengths_of(i), cell_of(i), map, arena);
    arena.rewind(mark);
  }

  const Shape shape{block.shape.gates, block.shape.exits};
  const Scratch lengths = take_rows(shape, arena);
  const GateMeter meter{block, arena};
  for (uint32_t first = 0; first < shape.columns; first += kLanes) meter.measure(lengths, first);
  store_columns(block.lengths + block.shape.table, lengths, shape);
}

}  // namespace kestrel::overlay::kernels::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace kestrel::overlay {
namespace kernels {

HWY_EXPORT(measure_block);
static void measure_block(auto&&... arguments) { KESTREL_DISPATCH(measure_block)(arguments...); }

}  // namespace kernels

namespace {

// Those that have segments, in order.
void for_each_leaf_of(const Cell& block, const auto& use) {
  const Cell* last = &block;
  while (last->kind == Cell::kInner) last = &last->child(kRight);
  for (const Cell& cell : std::span{&block, last + 1}) {
    if (cell.kind != Cell::kInner && !cell.segments.empty()) use(cell);
  }
}

// Finds where each gate leads.
class GateJoiner {
 public:
  GateJoiner(Gate* gates, const Cell& block, Arena& arena)
      : gates_(gates), next_gate_(block.boundary[kEntries]), arena_(arena) {
    join(block, arena.take<uint32_t>(block.boundary[kExits]), gates);
  }

 private:
  // Lists the gates that are a cell's exits, and where its entries lead.
  void join(const Cell& cell, uint32_t* exits, Gate* entries) {
    if (cell.kind != Cell::kInner) {
      const uint16_t leaf = cell.segments.empty() ? Gate::kNoLeaf : next_leaf_++;
      for (uint32_t i = 0; i < cell.boundary[kExits]; ++i) gates_[exits[i] = next_gate_++] = {};
      for (uint16_t i = 0; i < cell.boundary[kEntries]; ++i) entries[i] = {leaf, i};
      return;
    }
    auto* const cut_exits = arena_.take<uint32_t>(cell.cut_size());
    auto* const cut_entries = arena_.take<Gate>(cell.cut_size());
    for (const Side side : kSides) {
      const Cell& child = cell.child(side);
      auto* const own_exits = arena_.take<uint32_t>(child.boundary[kExits]);
      auto* const own_entries = arena_.take<Gate>(child.boundary[kEntries]);
      join(child, own_exits, own_entries);
      hand_up(cell, kExits, side, own_exits, cut_exits, exits);
      hand_up(cell, kEntries, side, own_entries, cut_entries, entries);
    }
    for (uint32_t i = 0; i < cell.cut_size(); ++i) gates_[cut_exits[i]] = cut_entries[i];
  }

  template <typename T>
  static void hand_up(const Cell& cell, Boundary by, Side side, const T* below, T* on_cut, T* on_boundary) {
    const Run cut = cell.cut(by, side), passed = cell.passed(by, side);
    const uint16_t* const places = cell.child_places(by, side);
    for (uint32_t i = 0; i < cut.size; ++i) on_cut[cut.first + i] = below[places[i]];
    for (uint32_t i = 0; i < passed.size; ++i) on_boundary[passed.first + i] = below[places[cut.size + i]];
  }

  Gate* const gates_;
  uint32_t next_gate_;
  uint16_t next_leaf_ = 0;
  Arena& arena_;
};

// Tells each entry of each leaf which exit it is.
void link_leaves(const MeasuredBlock& block, const BlockPlan& plan, uint32_t index, IdRange<SegmentId> region) {
  const LeafExits numbers = plan.leaf_exits;
  const auto link = [&](uint32_t gate, uint32_t leaf, uint32_t exit) {
    const Gate onto = block.gates[gate];
    if (onto.leaf != Gate::kNoLeaf) block.lengths_of(onto.leaf).links[onto.entry] = numbers.number_of(leaf, exit);
  };
  const Block& own = plan.blocks[index];
  for (uint32_t place = 0; place < own.boundary[kEntries]; ++place) {
    const BlockLink from = plan.links[own.first_link + own.boundary[kExits] + place];
    const uint32_t at = region.index_of(from.segment);
    link(place, from.segment.valid() ? plan.leaf_starts[at / 32].leaf_at(at) : numbers.outside, from.leaf_exit);
  }
  for (uint32_t i = 0; i < block.leaves.size(); ++i) {
    for (uint32_t exit = 0; exit < block.parts[i].exits; ++exit)
      link(block.parts[i].first_gate + exit, plan.insides[index].leaves.first + i, exit);
  }
}

}  // namespace

std::optional<LengthsShape> shape_of_lengths(const Cell& root, const Cell& block, size_t first_length,
                                             std::vector<LeafPart>& parts) {
  size_t leaves = 0, gates = block.boundary[kEntries], table = gates * sizeof(Gate);
  for_each_leaf_of(block, [&](const Cell& leaf) {
    parts.push_back({static_cast<uint32_t>((first_length + table) / sizeof(uint32_t)),
                     static_cast<uint32_t>(&leaf - &root), static_cast<uint32_t>(gates), leaf.boundary[kEntries],
                     leaf.boundary[kExits]});
    ++leaves;
    gates += leaf.boundary[kExits];
    table += words_of_part(leaf) * sizeof(uint32_t);
  });
  if (leaves >= Gate::kNoLeaf || table + kLabelBytes * gates * block.boundary[kExits] > UINT32_MAX) return std::nullopt;
  return LengthsShape{static_cast<uint32_t>(gates), static_cast<uint32_t>(table), block.boundary[kExits]};
}

std::vector<Gate> join_gates(const BlockPlan& plan) {
  std::vector<Gate> gates(plan.insides.back().first_gate + plan.insides.back().lengths.gates);
  Arena arena;
  for (size_t block = 0; block < plan.blocks.size(); ++block) {
    GateJoiner{gates.data() + plan.insides[block].first_gate, *plan.blocks[block].cell, arena};
    arena.clear();
  }
  return gates;
}

void make_lengths(uint8_t* inside, const BlockPlan& plan, uint32_t block, const RegionCosts& costs,
                  EarlierInside earlier, Arena& arena) {
  const BlockPlan::Inside& own = plan.insides[block];
  const Cell& cell = costs.cells()[costs.layout().tree().units[own.units.first].cells.first];
  const Gate* const gates = plan.gates.data() + own.first_gate;
  const MeasuredBlock measured{inside,
                               inside + own.first_length(),
                               own.lengths,
                               std::span{plan.leaves}.subspan(own.leaves.first, own.leaves.size),
                               plan.leaf_parts.data() + own.leaves.first,
                               gates,
                               {times_through(costs, own.units.first), own.lengths.exits},
                               earlier};
  std::uninitialized_copy_n(gates, cell.boundary[kEntries], reinterpret_cast<Gate*>(measured.lengths));
  kernels::measure_block(measured, costs, arena);
  link_leaves(measured, plan, block, costs.layout().segments());
}

}  // namespace kestrel::overlay
#endif
