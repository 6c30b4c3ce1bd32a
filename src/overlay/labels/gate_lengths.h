// The lengths of the paths whose times a GateSearch has found. Highway includes this file once for each vector width.
//
// A path is followed from gate to gate, by every step that uses up exactly its time, and the blocks' lengths tell how
// long each step is. Only in a target's own leaf is it followed turn by turn.
#if defined(KESTREL_GATE_LENGTHS_H) == defined(HWY_TARGET_TOGGLE)
#ifdef KESTREL_GATE_LENGTHS_H
#undef KESTREL_GATE_LENGTHS_H
#else
#define KESTREL_GATE_LENGTHS_H
#endif

#include <boost/container/small_vector.hpp>

#include "overlay/labels/gate_search.h"
#include "overlay/labels/told_lengths.h"
#include "overlay/search/region_set.h"

HWY_BEFORE_NAMESPACE();
namespace kestrel::overlay::kernels::HWY_NAMESPACE {

template <typename T, size_t kUsual>
using List = boost::container::small_vector<T, kUsual>;

// The starts are added, then all are walked together, and then each has a length. Of the fastest paths from there,
// those count whose target has the least tag, and the length has that tag too. It is PathTree::kUntold if they may
// differ. The search cannot go on once a start has been added.
class GateLengths {
 public:
  GateLengths(const map::Map& map, GateSearch& search, GateRoom& room, Arena& arena)
      : map_(map), search_(search), room_(room), arena_(arena) {}

  // Starts loading what the last steps read.
  void expect_last_leaves(std::span<const LateTarget> targets) const {
    for (const LateTarget& target : targets) {
      const GateRoom::LastLeaf* const last = search_.visit_of(search_.leaves().leaf_of(target.segment)).last;
      if (last == nullptr || &target != last->targets.data()) continue;
      const IdRange<SegmentId> segments = last->cell->segments;
      prefetch_exactly(&map_.segment(segments.first), segments.size() * sizeof(map::Segment));
    }
  }

  // For a leaf's entry whose time is below the horizon. Returns its node.
  uint32_t add_entry(uint32_t leaf, uint32_t entry) { return node_at(search_.visit_of(leaf).first_slot + entry); }

  // Adds the paths from a position that take its source's time, if there are any. The search must have found them all.
  HWY_INLINE void add_foot(uint32_t leaf, map::Position at, uint32_t source, uint32_t time) {
    const Visit& visit = search_.visit_of(leaf);
    const NearLeaves::Leaf near = search_.leaves()[leaf];
    const BlockLeaf& own = near.shape();
    const Departure from{*near.labels, own, at};
    const uint32_t vertex = at.segment.value - own.first_segment.value;
    if (from.to_head <= time) {
      prefetch(&map_.segment(at.segment).length_cm);
      const auto to_exits = [&](uint32_t first) HWY_ATTR { return GateSearch::load(from.row, first, own.exits); };
      const Ways ways = leave(visit, visit.lengths.from_segment(vertex), vertex, to_exits, time - from.to_head);
      if (ways.strides.size > 0 || ways.length_cm != PathTree::kUnmeasured) starts_.push_back({at, source, ways});
    }
    if (HWY_LIKELY(visit.last == nullptr)) return;
    for (const LateTarget& to : visit.last->targets) {
      if (GateSearch::time_along(visit.last->cell, at, to) == time) short_starts_.push_back({at, source, &to});
    }
  }

  // Goes on from up to so many gates.
  [[gnu::flatten, gnu::noinline]] void walk(size_t most = SIZE_MAX) {
    for (; most > 0 && walked_ < nodes_.size(); --most) {
      const uint32_t node = walked_++, slot = nodes_[node].slot;
      const Visit& visit = room_.visits[room_.rows[slot / kWidth].first_slot / kWidth];
      const LeafLengths lengths = visit.lengths;
      const uint32_t entry = slot - visit.first_slot;
      const auto to_exits = [&](uint32_t first) HWY_ATTR {
        const Vector exits = hn::IfThenElseZero(GateSearch::is_among(first, lengths.exits), hn::Iota(kTag, first));
        return hn::GatherIndex(kTag, lengths.times().first + entry,
                               hn::BitCast(kSignedTag, exits * hn::Set(kTag, lengths.entries)));
      };
      const uint32_t vertex = visit.last == nullptr ? 0 : visit.last->cell->segments.size() + entry;
      const Ways ways = leave(visit, lengths.from_entry(entry), vertex, to_exits, room_.times[slot]);
      nodes_[node].ways = ways;
    }
  }

  HWY_INLINE uint64_t length_of(uint32_t node) {
    Ways& ways = nodes_[node].ways;
    return ways.strides.size == 0 ? ways.length_cm : measure(ways);
  }

  // After walk(): adds the regions that the paths enter.
  void add_regions_entered(std::vector<RegionId>& regions) const {
    for (const Node& node : nodes_)
      add_region(regions, search_.leaves()[room_.visits[node.slot / kWidth].leaf].labels->blocks().cells->region);
  }

  // Takes in the lengths of the feet's paths.
  void measure_feet(std::span<uint64_t> lengths_cm) {
    for (auto& [at, source, ways] : starts_)
      agree(lengths_cm[source], add_lengths(measure(ways), length_to_head(map_, at)));
    for (const auto& [at, source, to] : short_starts_)
      agree(lengths_cm[source], length_onto(*to) - map::part_cm(map_.segment(at.segment), at.offset));
  }

 private:
  using Visit = GateRoom::Visit;
  static constexpr uint32_t kWidth = GateRoom::kWidth;
  // Beside a node's index, in place of the time with which its gate was passed.
  static constexpr uint32_t kHasNode = 1U << 31;

  // A stride is one step through a leaf.
  struct Stride {
    uint32_t node = 0;
    const uint8_t* length = nullptr;
  };
  // The fastest ways on from a vertex of a leaf.
  struct Ways {
    // Those that are still to be measured.
    Run strides;
    // This is the length of the ways that have been measured.
    uint64_t length_cm = PathTree::kUnmeasured;
  };
  struct Node {
    // This is the slot that the node has as an entry.
    uint32_t slot = 0;
    Ways ways;
  };
  struct Start {
    map::Position at;
    uint32_t source = 0;
    Ways ways;
  };
  // One whose path ends on its own segment.
  struct ShortStart {
    map::Position at;
    uint32_t source = 0;
    const LateTarget* to = nullptr;
  };

  // Takes in one more fastest path.
  HWY_INLINE static void agree(uint64_t& known_cm, uint64_t length_cm) {
    if (HWY_LIKELY(known_cm == PathTree::kUnmeasured)) {
      known_cm = length_cm;
    } else if ((known_cm ^ length_cm) >> kTagShift == 0 || std::max(known_cm, length_cm) == PathTree::kUntold) {
      PathTree::agree(known_cm, length_cm);
    } else {
      known_cm = std::min(known_cm, length_cm);
    }
  }

  HWY_INLINE uint32_t node_at(uint32_t slot) {
    uint32_t& node = room_.passed[slot];
    if (node < kHasNode) {
      node = kHasNode | nodes_.size();
      nodes_.push_back({slot});
    }
    return node - kHasNode;
  }

  // `lengths` and to_exits(first) are those from the vertex to the leaf's exits.
  HWY_INLINE Ways leave(const Visit& visit, const uint8_t* lengths, uint32_t vertex, const auto& to_exits,
                        uint32_t time) {
    const uint32_t first = strides_.size(), exits = visit.lengths.exits;
    for (uint32_t done = 0; done < exits; done += kWidth) {
      uint64_t equal = 0;
#pragma GCC unroll 4
      for (uint32_t i = 0; i < kWidth; i += kLanes) {
        const Vector sums = to_exits(done + i) + hn::Load(kTag, room_.from_exits + visit.first_slot + done + i);
        equal |= bits_of(kTag, hn::Eq(sums, hn::Set(kTag, time))) << i;
      }
      for (equal &= UINT64_MAX >> (64 - sooner(exits - done, kWidth)); equal != 0; equal &= equal - 1) {
        const uint32_t exit = done + std::countr_zero(equal);
        prefetch(lengths + kLabelBytes * exit);
        strides_.push_back({node_at(room_.entry_slots[visit.first_slot + exit]), lengths + kLabelBytes * exit});
      }
    }
    const bool stays = visit.last != nullptr && visit.last->times[vertex] == time;
    return {{first, static_cast<uint32_t>(strides_.size() - first)},
            stays ? length_in_last_leaf(*visit.last, vertex) : PathTree::kUnmeasured};
  }

  // The length counts from the tail of the target's segment.
  uint64_t length_onto(const LateTarget& to) const {
    return uint64_t{to.tag} << kTagShift | map::part_cm(map_.segment(to.segment), to.offset);
  }

  // Returns the length of the fastest paths that stay in a leaf of the targets.
  [[gnu::noinline]] uint64_t length_in_last_leaf(GateRoom::LastLeaf& last, uint32_t vertex) {
    const CellCosts leaf = last.cell;
    const uint32_t* const times = last.times;
    const map::Segment* const own = &map_.segment(leaf->segments.first);
    if (last.lengths_cm == nullptr)
      std::fill_n(last.lengths_cm = arena_.take<uint64_t>(leaf->vertices()), leaf->vertices(), PathTree::kUnmeasured);
    uint64_t length_cm = last.lengths_cm[vertex];
    if (length_cm != PathTree::kUnmeasured) return length_cm;
    for (const Fork* fork = &leaf->forks[vertex];; fork = &leaf->forks[fork->more]) {
      uint32_t ways = 0;
      for (uint32_t i = 0; i < Fork::kWays; i += hn::Lanes(kWaysTag)) {
        const auto sums = times_of_ways(*fork, leaf.weights(), i) + hn::LoadU(kWaysTag, times + fork->first_to + i);
        ways |= bits_of(kWaysTag, hn::Eq(sums, hn::Set(kWaysTag, times[vertex]))) << i;
      }
      for (const LateTarget& to : last.targets) {
        if (time_onto(leaf, *fork, to) + to.later_ms == times[vertex]) agree(length_cm, length_onto(to));
      }
      for (; ways != 0; ways &= ways - 1) {
        const uint32_t to = fork->first_to + std::countr_zero(ways);
        agree(length_cm, add_lengths(length_in_last_leaf(last, to), own[to].length_cm));
      }
      if (fork->more == 0) break;
    }
    return last.lengths_cm[vertex] = length_cm;
  }

  [[gnu::noinline]] uint64_t measure(Ways& ways) {
    const Run strides = std::exchange(ways.strides, {});
    for (const auto [node, length] : std::span{strides_.data() + strides.first, strides.size})
      agree(ways.length_cm, add_lengths(length_at(length), length_of(node)));
    return ways.length_cm;
  }

  const map::Map& map_;
  GateSearch& search_;
  GateRoom& room_;
  Arena& arena_;
  List<Node, 192> nodes_;
  size_t walked_ = 0;
  List<Stride, 256> strides_;
  List<Start, 80> starts_;
  List<ShortStart, 8> short_starts_;
};

}  // namespace kestrel::overlay::kernels::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
