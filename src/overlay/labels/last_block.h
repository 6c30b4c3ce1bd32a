// The lengths of the paths within a target's block, from its entries and from the sources in it. Highway includes this
// file once for each vector width.
//
// A fan knows the time to the target from the exits of every leaf that it has visited, and is extended to the others.
// So a path is followed from gate to gate, by every step that uses up exactly its time, and the block's lengths tell
// how long each step is. Only in the target's own leaf is it followed turn by turn.
#if defined(KESTREL_LAST_BLOCK_H) == defined(HWY_TARGET_TOGGLE)
#ifdef KESTREL_LAST_BLOCK_H
#undef KESTREL_LAST_BLOCK_H
#else
#define KESTREL_LAST_BLOCK_H
#endif

#include <boost/container/small_vector.hpp>

#include "overlay/labels/block_descent.h"
#include "overlay/labels/fan_lengths.h"
#include "overlay/labels/make_inside.h"

HWY_BEFORE_NAMESPACE();
namespace kestrel::overlay::kernels::HWY_NAMESPACE {

template <typename T, size_t kUsual>
using List = boost::container::small_vector<T, kUsual>;

// Calls use(i) for each i < `size` whose lane of sums_from(i / kLanes * kLanes) equals `sum`.
HWY_INLINE void for_each_equal(uint32_t size, uint32_t sum, const auto& sums_from, const auto& use) {
  for (uint32_t first = 0; first < size; first += 64) {
    const uint32_t count = sooner(size - first, 64);
    uint64_t equal = 0;
    for (uint32_t i = 0; i < count; i += kLanes)
      equal |= bits_of(kTag, hn::Eq(sums_from(first + i), hn::Set(kTag, sum))) << i;
    for (equal &= UINT64_MAX >> (64 - count); equal != 0; equal &= equal - 1) use(first + std::countr_zero(equal));
  }
}

// For each i with a[i] + b[i] == sum.
HWY_INLINE void for_each_sum(const uint32_t* a, const uint32_t* b, uint32_t size, uint32_t sum, const auto& use) {
  for_each_equal(size, sum, [=](uint32_t i) HWY_ATTR { return hn::LoadU(kTag, a + i) + hn::LoadU(kTag, b + i); }, use);
}

// The starts are added, then all are walked together, and then each has a length. That is PathTree::kUntold if the
// fastest paths from there differ in length, or if the block's lengths cannot tell.
class LastBlock {
 public:
  // Takes a fan that has just run to one block. Starts loading what the other steps read.
  LastBlock(const map::Map& map, LabelFan& fan)
      : map_(map),
        fan_(fan),
        descent_(fan),
        lengths_(fan.labels->lengths(*fan.targets[0].block)),
        leaves_(fan.labels->blocks().leaves + fan.labels->inside_of(*fan.targets[0].block).leaves.first),
        visits_(fan.arena.take<Visit*>(lengths_.shape.leaves)),
        nodes_of_gates_(take_times(lengths_.shape.gates, fan.arena)) {
    prefetch_exactly(fan.descent.root->cell, 2 * sizeof(Cell) * lengths_.shape.leaves);
    prefetch_exactly(lengths_.bytes, lengths_.shape.leaves * sizeof(LeafLengths) + lengths_.shape.gates * sizeof(Gate));
    std::fill_n(visits_, lengths_.shape.leaves, nullptr);
    for (const map::Position to : fan.targets[0].positions) {
      const BlockLeaf& leaf = fan.labels->blocks().leaf_of(to.segment);
      if (std::exchange(visits_[&leaf - leaves_], &descent_.reach(to.segment)) != nullptr) continue;
      prefetch_exactly(&map.segment(leaf.first_segment),
                       visits_[&leaf - leaves_]->cell->segments.size() * sizeof(map::Segment));
    }
  }

  // Starts loading what the descent has yet to read.
  void expect_entries() const {
    prefetch_exactly(leaves_, lengths_.shape.leaves * sizeof(BlockLeaf));
    prefetch_inside({fan_.descent.root->cell, fan_.labels->words()});
  }

  // Returns its node.
  uint32_t add_entry(uint32_t place) { return node_at(place, fan_.descent.root->step->boundary[place]); }

  // Adds the fan's feet that have a path within the block, of their source's time.
  void add_feet(std::span<const uint32_t> times) {
    for (const LabelFan::Foot& foot : fan_.descent.feet) {
      if (times[foot.source] != kNoPath) add_foot(foot, times[foot.source]);
    }
  }

  // Goes on from up to so many gates.
  [[gnu::flatten, gnu::noinline]] void walk(size_t most = SIZE_MAX) {
    for (; most > 0 && walked_ < nodes_.size(); --most) {
      const uint32_t node = walked_++;
      const Gate gate = nodes_[node].gate;
      const LeafLengths& leaf = lengths_.leaves()[gate.leaf];
      Visit*& visit = visits_[gate.leaf];
      if (visit == nullptr) visit = &descent_.reach(leaves_[gate.leaf].first_segment);
      const Ways ways = leave(*visit, leaf, leaf.segments + gate.entry, lengths_.times_from_entry(leaf, gate.entry),
                              nodes_[node].time);
      nodes_[node].ways = ways;
    }
  }

  HWY_INLINE uint64_t length_of(uint32_t node) {
    Ways& ways = nodes_[node].ways;
    return ways.strides.size == 0 ? ways.length_cm : measure(ways);
  }

  // Takes in the lengths of the feet's paths.
  void measure_feet(std::span<uint64_t> lengths_cm) {
    for (auto& [foot, ways] : starts_)
      PathTree::agree(lengths_cm[foot->source], add_lengths(measure(ways), length_to_head(map_, foot->position)));
    for (const auto& [foot, last_offset] : short_starts_) {
      const map::Segment& segment = map_.segment(foot->position.segment);
      PathTree::agree(lengths_cm[foot->source],
                      map::part_cm(segment, last_offset) - map::part_cm(segment, foot->position.offset));
    }
  }

 private:
  using Visit = LabelFan::Visit;

  // Through one leaf.
  struct Stride {
    uint32_t node = 0;
    const uint8_t* length = nullptr;
  };
  // The fastest ways on from a vertex of a leaf.
  struct Ways {
    // Those that are still to be measured.
    Run strides;
    // Of the others.
    uint64_t length_cm = PathTree::kUnmeasured;
  };
  struct Node {
    Gate gate;
    // To the target.
    uint32_t time = 0;
    Ways ways;
  };

  HWY_INLINE uint32_t node_at(uint32_t gate, uint32_t time) {
    uint32_t& node = nodes_of_gates_[gate];
    if (node != kNoPath) return node;
    node = nodes_.size();
    const Gate onto = nodes_.emplace_back(Node{lengths_.gates()[gate], time}).gate;
    const LeafLengths& leaf = lengths_.leaves()[onto.leaf];
    touch(bytes_at(lengths_.times_from_entry(leaf, onto.entry), kLanes));
    return node;
  }

  HWY_INLINE void add_foot(const LabelFan::Foot& foot, uint32_t time) {
    const map::Position at = foot.position;
    Visit& visit = *(visits_[foot.leaf - leaves_] = &descent_.visit_of(foot));
    const Departure from{*fan_.labels, *foot.leaf, at};
    const uint32_t vertex = at.segment.value - foot.leaf->first_segment.value;
    if (from.to_head <= time) {
      const Ways ways = leave(visit, lengths_.leaves()[foot.leaf - leaves_], vertex, from.row, time - from.to_head);
      if (ways.strides.size > 0 || ways.length_cm != PathTree::kUnmeasured) starts_.emplace_back(&foot, ways);
    }
    if (visit.step == nullptr) return;
    const map::Weight weight = visit.step->cell.weight(vertex);
    for (const map::Position to : visit.step->positions) {
      if (to.segment == at.segment && to.offset >= at.offset &&
          weight.part_ms(to.offset) - weight.part_ms(at.offset) == time)
        short_starts_.emplace_back(&foot, to.offset);
    }
  }

  HWY_INLINE Ways leave(Visit& visit, const LeafLengths& leaf, uint32_t vertex, const uint32_t* to_exits,
                        uint32_t time) {
    const uint32_t first = strides_.size();
    for_each_sum(to_exits, visit.times, leaf.exits, time, [&](uint32_t exit) HWY_ATTR {
      const uint8_t* const length = lengths_.from_vertex(leaf, vertex, exit);
      prefetch(length);
      strides_.push_back({node_at(leaf.first_gate + exit, visit.times[exit]), length});
    });
    const bool stays = visit.step != nullptr && visit.step->inner[vertex] == time;
    return {{first, static_cast<uint32_t>(strides_.size() - first)},
            stays ? length_in_last_leaf(visit, vertex) : PathTree::kUnmeasured};
  }

  // Of the fastest paths that stay in a leaf of the target.
  [[gnu::noinline]] uint64_t length_in_last_leaf(Visit& visit, uint32_t vertex) {
    const CellCosts leaf = visit.step->cell;
    const uint32_t* const times = visit.step->inner;
    const map::Segment* const own = &map_.segment(leaf->segments.first);
    if (visit.lengths_cm == nullptr) visit.lengths_cm = take_times(leaf->vertices(), fan_.arena);
    uint32_t& known_cm = visit.lengths_cm[vertex];
    if (known_cm != kNoPath) return told(known_cm);
    uint64_t length_cm = PathTree::kUnmeasured;
    for (const Fork* fork = &leaf->forks[vertex];; fork = &leaf->forks[fork->more]) {
      uint32_t ways = 0;
      for (uint32_t i = 0; i < Fork::kWays; i += hn::Lanes(kWaysTag)) {
        const auto sums = times_of_ways(*fork, leaf.weights(), i) + hn::LoadU(kWaysTag, times + fork->first_to + i);
        ways |= bits_of(kWaysTag, hn::Eq(sums, hn::Set(kWaysTag, times[vertex]))) << i;
      }
      for (const map::Position to : visit.step->positions) {
        if (time_onto(leaf, *fork, to) == times[vertex])
          PathTree::agree(length_cm, map::part_cm(map_.segment(to.segment), to.offset));
      }
      for (; ways != 0; ways &= ways - 1) {
        const uint32_t to = fork->first_to + std::countr_zero(ways);
        PathTree::agree(length_cm, add_lengths(length_in_last_leaf(visit, to), own[to].length_cm));
      }
      if (fork->more == 0) break;
    }
    return told(known_cm = std::min<uint64_t>(length_cm, kFar));
  }

  [[gnu::noinline]] uint64_t measure(Ways& ways) {
    const Run strides = std::exchange(ways.strides, {});
    for (const auto [node, length] : std::span{strides_.data() + strides.first, strides.size})
      PathTree::agree(ways.length_cm, add_lengths(length_at(length), length_of(node)));
    return ways.length_cm;
  }

  const map::Map& map_;
  LabelFan& fan_;
  BlockDescent descent_;
  const BlockLengths lengths_;
  // The block's.
  const BlockLeaf* const leaves_;
  // For each leaf and for each gate. They are null and kNoPath until a path comes there.
  Visit** const visits_;
  uint32_t* const nodes_of_gates_;
  List<Node, 128> nodes_;
  size_t walked_ = 0;
  List<Stride, 192> strides_;
  List<std::pair<const LabelFan::Foot*, Ways>, 64> starts_;
  // Those whose paths end on their own segments, at these offsets.
  List<std::pair<const LabelFan::Foot*, uint16_t>, 8> short_starts_;
};

}  // namespace kestrel::overlay::kernels::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
