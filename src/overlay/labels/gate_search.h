// A search backwards from some targets, from leaf to leaf. Highway includes this file once for each vector width.
//
// Its vertices are the *gates*, the segments between leaves. Each has a *slot* as an entry of one leaf, and another as
// an exit of the leaf before. To *pass* a gate lowers the times of all that leaf's entries, by one row of the block's
// lengths. A heap would cost more than that, so each *wave* passes all the gates that are nearly next, in a loop with
// no branch. One whose time falls later is passed again.
#if defined(KESTREL_GATE_SEARCH_H) == defined(HWY_TARGET_TOGGLE)
#ifdef KESTREL_GATE_SEARCH_H
#undef KESTREL_GATE_SEARCH_H
#else
#define KESTREL_GATE_SEARCH_H
#endif

#include "overlay/cells/leaf_sweeps.h"
#include "overlay/cells/line_queue.h"
#include "overlay/labels/block_end.h"
#include "overlay/labels/gate_room.h"
#include "overlay/labels/label_lanes.h"
#include "overlay/labels/near_leaves.h"

HWY_BEFORE_NAMESPACE();
namespace kestrel::overlay::kernels::HWY_NAMESPACE {

// Borrows its arguments. The labels must have lengths. Leaves are numbered by its NearLeaves.
class GateSearch {
 public:
  using Visit = GateRoom::Visit;
  static constexpr uint32_t kWidth = GateRoom::kWidth;

  // What is known of a source's time.
  struct Estimate {
    bool is_exact() const { return best < least_unknown; }

    uint32_t best = kNoPath;
    // No path that has yet to be found is faster.
    uint32_t least_unknown = kNoPath;
  };

  // It keeps to some leaves of one region.
  GateSearch(const RegionLabels& labels, Run leaves, GateRoom& room, Arena& arena)
      : GateSearch(labels, leaves, nullptr, room, arena) {}
  // It goes on into any other region that has lengths.
  GateSearch(const RegionLabels& labels, const overlay::Costs& costs, GateRoom& room, Arena& arena)
      : GateSearch(labels, {0, labels.blocks().leaf_exits.outside}, &costs, room, arena) {}

  // Call it once. The targets must be sorted, and none may lie outside.
  void start(std::span<const LateTarget> targets) {
    for (const LateTarget& target : targets) {
      const uint32_t leaf = near_.leaf_of(target.segment);
      prefetch(&near_[leaf].shape());
      prefetch(near_[leaf].cell().cell);
      open(leaf);
    }
    for (size_t first = 0, end = 0; first < targets.size() && !is_full_; first = end) {
      const uint32_t leaf = near_.leaf_of(targets[first].segment);
      const CellCosts cell = near_[leaf].cell();
      prefetch_start(cell, kEntries, targets[first]);
      while (end < targets.size() && cell->segments.contains(targets[end].segment)) ++end;
      Visit& visit = room_.visits[room_.panel_of(leaf)];
      const std::span own = targets.subspan(first, end - first);
      visit.last = arena_.make<GateRoom::LastLeaf>(cell, own, kernels::times_to_targets(cell, own, arena_));
      const uint32_t* const times = visit.last->times + cell->segments.size();
      for (uint32_t i = 0; i < visit.lengths.entries; i += kLanes) {
        hn::Store(hn::Min(hn::LoadU(kTag, times + i), no_path()), kTag, room_.times + visit.first_slot + i);
        room_.has_news[(visit.first_slot + i) / kWidth] = 1;
      }
    }
  }

  // Starts loading what the search reads there. Returns the leaf's first panel, or 0 if there is no room.
  HWY_INLINE uint32_t open(uint32_t leaf) {
    if (HWY_UNLIKELY(!near_.is_at_home(leaf))) return open_abroad(leaf);
    const uint32_t panel = room_.panel_of(leaf);
    return panel != 0 ? panel : add(leaf, labels_.lengths(blocks_.leaf_parts[leaf]));
  }

  // Lists the gates of the next wave, and raises the horizon.
  [[gnu::flatten, gnu::noinline]] void gather() {
    GateRoom& room = room_;
    const Vector limit = hn::Set(kTag, limit_);
    Vector least = hn::Set(kTag, kNoPath);
    uint32_t* end = room.wave;
    for (uint32_t first = 0; first < room.panels; first += 64) {
      for (uint64_t news = news_from(first); news != 0; news &= news - 1) {
        const uint32_t panel = first + std::countr_zero(news);
        uint64_t waiting = 0;
#pragma GCC unroll 4
        for (uint32_t i = 0; i < kWidth; i += kLanes) {
          const uint32_t slot = panel * kWidth + i;
          const Vector times = hn::Load(kTag, room.times + slot);
          const Mask is_new = is_below(times, hn::Load(kTag, room.passed + slot));
          const Mask is_near = hn::And(is_new, is_below(times, limit));
          least = hn::IfThenElse(is_new, hn::Min(least, times), least);
          hn::StoreU(kept_lanes(kTag, is_near) + hn::Set(kTag, slot), kTag, end);
          end += hn::CountTrue(kTag, is_near);
          waiting |= bits_of(kTag, hn::AndNot(is_near, is_new));
        }
        room.has_news[panel] = waiting != 0 ? 1 : 0;
      }
    }
    wave_ = {room.wave, end};
    next_ = least_lane(least);
    limit_ = sooner(std::max(limit_, next_) + kWaveMs, kNoPath);
  }

  // Passes the gates that gather() has listed.
  [[gnu::flatten, gnu::noinline]] void pass() {
    GateRoom& room = room_;
    const LeafExits numbers = blocks_.leaf_exits;
    if (HWY_UNLIKELY(near_.has_left_home())) renumber_links();
    for (uint32_t* exit = room.exits; const uint32_t slot : wave_) {
      const uint32_t link = room.links[slot / kWidth][slot % kWidth];
      const uint32_t panel = room.panel_of(numbers.leaf_of(link));
      *exit++ = HWY_LIKELY(panel != 0) ? panel * kWidth + numbers.exit_of(link) : cross(link, slot);
    }
    for (const uint32_t* next = room.exits; const uint32_t slot : wave_) {
      const uint32_t exit = *next++, time = room.passed[slot] = room.times[slot];
      const auto [rows, entries, first] = room.rows[exit / kWidth];
      const uint32_t* const row = rows + exit % kWidth * entries;
      room.from_exits[exit] = sooner(room.from_exits[exit], time);
      room.entry_slots[exit] = slot;
      for_each_vector(entries, [&, first = first, entries = entries](uint32_t i) HWY_ATTR {
        uint32_t* const out = room.times + first + i;
        hn::Store(hn::Min(hn::Load(kTag, out), load(row, i, entries) + hn::Set(kTag, time)), kTag, out);
        if (i % kWidth == 0) room.has_news[(first + i) / kWidth] = 1;
      });
    }
    passes_ += wave_.size();
  }

  // After gather(), every gate whose time within those leaves is below this has been passed with it.
  uint32_t inner_horizon() const { return is_full_ ? 0 : next_; }
  // This is the same bound for times by any path, including those that leave the leaves.
  uint32_t horizon() const { return sooner(inner_horizon(), room_.from_exits[0]); }
  // Whether further waves may raise that.
  bool can_go_on() const { return !is_full_ && next_ < room_.from_exits[0]; }
  bool is_full() const { return is_full_; }
  size_t passes() const { return passes_; }

  // For a position in a leaf that is open.
  HWY_INLINE Estimate estimate(uint32_t leaf, map::Position source) const {
    const Visit& visit = visit_of(leaf);
    const NearLeaves::Leaf own = near_[leaf];
    const Departure from{*own.labels, own.shape(), source};
    const Vector known = hn::Set(kTag, horizon());
    Vector best = hn::Set(kTag, kNoPath), unknown = best;
    for_each_vector(visit.lengths.exits, [&](uint32_t i) HWY_ATTR {
      const Vector row =
          hn::IfThenElse(is_among(i, visit.lengths.exits), load(from.row, i, visit.lengths.exits), no_path());
      const Vector onwards = hn::Load(kTag, room_.from_exits + visit.first_slot + i);
      best = hn::Min(best, row + onwards);
      unknown = hn::IfThenElse(is_below(onwards, known), unknown, hn::Min(unknown, row + known));
    });
    const std::array<uint32_t, 4> least = least_lanes(best, unknown, best, unknown);
    Estimate found{add_times(from.to_head, least[0]), add_times(from.to_head, least[1])};
    if (HWY_UNLIKELY(visit.last != nullptr)) found.best = sooner(found.best, time_in_leaf(*visit.last, source));
    return found;
  }

  const Visit& visit_of(uint32_t leaf) const { return room_.visits[room_.panel_of(leaf)]; }
  NearLeaves& leaves() { return near_; }

  // Calls use(i) for the vectors of whole panels, so that their number is nearly always the same.
  HWY_INLINE static void for_each_vector(uint32_t size, const auto& use) {
#pragma GCC unroll 4
    for (uint32_t i = 0; i < kWidth; i += kLanes) use(i);
    if (HWY_LIKELY(size <= kWidth)) return;
    for (uint32_t i = kWidth; i < (size + kWidth - 1) / kWidth * kWidth; i += kLanes) use(i);
  }
  // A vector of a row. One that lies wholly beyond its end is loaded from there, which touches no further line.
  HWY_INLINE static Vector load(const uint32_t* row, uint32_t first, uint32_t size) {
    return hn::LoadU(kTag, row + sooner(first, size));
  }
  // Unlike within(), it also takes a vector that lies wholly beyond.
  HWY_INLINE static Mask is_among(uint32_t first, uint32_t size) {
    return is_below(hn::Iota(kTag, 0) + hn::Set(kTag, first), hn::Set(kTag, size));
  }

  // Returns the time to the target without leaving the source's segment. It may exceed kNoPath.
  static uint32_t time_along(CellCosts leaf, map::Position source, const LateTarget& target) {
    if (target.segment != source.segment || target.offset < source.offset) return kNoPath;
    const map::Weight weight = leaf.weight(leaf->segments.index_of(source.segment));
    return weight.part_ms(target.offset) - weight.part_ms(source.offset) + target.later_ms;
  }

 private:
  // Longer waves pass more gates twice, and shorter ones take more looks at each leaf.
  static constexpr uint32_t kWaveMs = 16'000;

  GateSearch(const RegionLabels& labels, Run leaves, const overlay::Costs* costs, GateRoom& room, Arena& arena)
      : labels_(labels), blocks_(labels.blocks()), leaves_(leaves), near_(labels, costs), room_(room), arena_(arena) {
    room.clear(near_.count());
  }

  HWY_INLINE static Vector no_path() { return hn::Set(kTag, kNoPath); }

  static uint32_t time_in_leaf(const GateRoom::LastLeaf& leaf, map::Position source) {
    uint32_t time = time_to_head(leaf.cell, source) + leaf.times[leaf.cell->segments.index_of(source.segment)];
    for (const LateTarget& target : leaf.targets) time = sooner(time, time_along(leaf.cell, source, target));
    return time;
  }

  // A bit for each of 64 panels.
  HWY_INLINE uint64_t news_from(uint32_t first) const {
    constexpr hn::CappedTag<uint8_t, 64> kBytes;
    uint64_t bits = 0;
    for (uint32_t i = 0; i < 64; i += hn::MaxLanes(kBytes))
      bits |= bits_of(kBytes, hn::Eq(hn::Load(kBytes, room_.has_news + first + i), hn::Set(kBytes, 1))) << i;
    return bits;
  }

  // For a gate from a leaf that is not open. Returns its slot as an exit, or 0 if the search does not go there.
  HWY_INLINE uint32_t cross(uint32_t link, uint32_t slot) {
    const uint32_t leaf = blocks_.leaf_exits.leaf_of(link);
    if (HWY_UNLIKELY(leaf - leaves_.first >= leaves_.size))
      return near_.may_leave_home() ? cross_abroad(link, slot) : 0;
    const uint32_t panel = add(leaf, labels_.lengths(blocks_.leaf_parts[leaf]));
    return panel == 0 ? 0 : panel * kWidth + blocks_.leaf_exits.exit_of(link);
  }

  [[gnu::noinline]] uint32_t cross_abroad(uint32_t link, uint32_t slot) {
    NearLeaves::Exit before{blocks_.leaf_exits.leaf_of(link), blocks_.leaf_exits.exit_of(link)};
    if (before.leaf == near_.outside()) {
      const Visit& visit = room_.visits[slot / kWidth];
      before = near_.exit_behind(visit.leaf, slot - visit.first_slot);
    }
    const uint32_t panel = before.leaf == near_.outside() ? 0 : open(before.leaf);
    return panel == 0 ? 0 : panel * kWidth + before.exit;
  }

  [[gnu::noinline]] uint32_t open_abroad(uint32_t leaf) {
    room_.make_room_for(near_.count());
    if (const uint32_t known = room_.panel_of(leaf)) return known;
    const NearLeaves::Leaf own = near_[leaf];
    return add(leaf, own.labels->lengths(own.part()));
  }

  // This waits until a wave needs them, by when they have been loaded.
  [[gnu::noinline]] void renumber_links() {
    for (; renumbered_ < room_.panels; ++renumbered_) {
      const Visit& visit = room_.visits[renumbered_];
      if (near_.is_at_home(visit.leaf) || visit.first_slot != renumbered_ * kWidth) continue;
      auto* const links = arena_.take<uint32_t>(visit.lengths.entries);
      near_.renumber_links(visit.leaf, links);
      for (uint32_t i = 0; i < visit.lengths.entries; i += kWidth) room_.links[renumbered_ + i / kWidth] = links + i;
    }
  }

  HWY_INLINE uint32_t add(uint32_t leaf, const LeafLengths lengths) {
    GateRoom& room = room_;
    const uint32_t first = room.panels, width = std::max(lengths.entries, lengths.exits);
    if (HWY_UNLIKELY(first + width / kWidth >= GateRoom::kMostPanels)) {
      is_full_ = true;
      return 0;
    }
    // So many steps cover all but the widest leaves, and a loop of each one's own length would be mispredicted.
    constexpr size_t kSteps = 11;
    const auto* const start = reinterpret_cast<const uint8_t*>(lengths.links);
    const size_t step = (lengths.lengths() - start + kCacheLine) / kSteps;
#pragma GCC unroll 12
    for (size_t i = 0; i <= kSteps; ++i) prefetch(start + i * step);
    for_each_vector(width, [&](uint32_t i) HWY_ATTR {
      if (i % kWidth == 0) {
        const uint32_t panel = room.panels++;
        room.visits[panel] = {lengths, first * kWidth, leaf};
        room.links[panel] = lengths.links + i;
        room.rows[panel] = {lengths.times()[i], lengths.entries, first * kWidth};
      }
      const uint32_t slot = first * kWidth + i;
      hn::Store(no_path(), kTag, room.times + slot);
      hn::Store(hn::IfThenElseZero(is_among(i, lengths.entries), no_path()), kTag, room.passed + slot);
      hn::Store(no_path(), kTag, room.from_exits + slot);
    });
    return room.panels_of_leaves[leaf] = first;
  }

  const RegionLabels& labels_;
  const Blocks& blocks_;
  const Run leaves_;
  NearLeaves near_;
  GateRoom& room_;
  Arena& arena_;
  std::span<const uint32_t> wave_;
  // The next wave takes the gates whose times are below this.
  uint32_t limit_ = 2 * kWaveMs;
  // The least time of a gate that is still to be passed.
  uint32_t next_ = 0;
  // The panels before this have links in the home's numbers.
  uint32_t renumbered_ = 1;
  bool is_full_ = false;
  size_t passes_ = 0;
};

}  // namespace kestrel::overlay::kernels::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
