#include "overlay/labels/fan_lengths.h"

#include <algorithm>

#include "overlay/labels/hub_walker.h"

#include "base/dispatch.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "overlay/labels/fan_lengths.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "overlay/labels/last_block.h"

HWY_BEFORE_NAMESPACE();
namespace kestrel::overlay::kernels::HWY_NAMESPACE {
namespace {

using Foot = LabelFan::Foot;
using Group = LabelFan::Group;

HWY_INLINE Vector labels_at(const uint8_t* first, Vector offsets) {
  const Vector words =
      hn::GatherOffset(kTag, reinterpret_cast<const uint32_t*>(first), hn::BitCast(kSignedTag, offsets));
  return hn::And(words, hn::Set(kTag, kFar));
}

// The lengths of the parts of paths that lie within blocks, where those are stored. The parts are added, then all are
// measured together, and then each has a length.
class StoredParts {
 public:
  // To a leaf's exit, and from there to its block's.
  using ToExit = std::array<const uint8_t*, 2>;
  using Through = const uint8_t*;

  StoredParts(const map::Map& map, LabelFan& fan) : map_(map), fan_(fan), labels_(*fan.labels), last_block_(map, fan) {
    expect_lengths();
  }

  // Calls use(ToExit) for each fastest way from a foot to that exit of its block.
  HWY_INLINE void for_each_way(const Group& group, const Foot& foot, uint32_t exit, const auto& use) const {
    const BlockLeaf& leaf = *foot.leaf;
    const Departure from{labels_, leaf, foot.position};
    const Columns table = labels_.table(leaf);
    const auto sums_from = [&](uint32_t first) HWY_ATTR {
      const Vector columns = hn::Min(hn::Iota(kTag, 0) + hn::Set(kTag, first), hn::Set(kTag, leaf.exits - 1));
      return hn::LoadU(kTag, from.row + first) +
             labels_at(table.first + kLabelBytes * exit, columns * hn::Set(kTag, table.bytes()));
    };
    for_each_equal(leaf.exits, foot.times[exit] - from.to_head, sums_from, [&](uint32_t k) HWY_ATTR {
      const BlockLengths lengths = labels_.lengths(*group.block);
      const LeafLengths& places = labels_.lengths_of(leaf);
      const uint32_t vertex = foot.position.segment.value - leaf.first_segment.value;
      const ToExit way{lengths.from_vertex(places, vertex, k), lengths.from_gate(places.first_gate + k, exit)};
      for (const uint8_t* const length : way) prefetch(length);
      use(way);
    });
  }
  Through add_hop(const Hop& hop) const {
    const uint8_t* const length = labels_.lengths(*hop.block).from_gate(hop.entry, hop.exit);
    prefetch(length);
    return length;
  }
  // Of the target's block. Returns what length_from_entry() takes.
  uint32_t add_entry(uint32_t place) {
    has_entries_ = true;
    return last_block_.add_entry(place);
  }
  // After the entries.
  void add_feet(std::span<const uint32_t> times) {
    if (has_entries_) last_block_.expect_entries();
    last_block_.add_feet(times);
  }
  void expect_block(const Block& block) const { prefetch(&labels_.inside_of(block)); }
  void work_meanwhile() { last_block_.walk(kGatesMeanwhile); }

  // Takes in the lengths of the paths that stay in the target's block.
  void measure(std::span<uint64_t> lengths_cm) {
    last_block_.walk();
    last_block_.measure_feet(lengths_cm);
  }
  static uint64_t length_of(const ToExit& way) { return add_lengths(length_at(way[0]), length_at(way[1])); }
  static uint64_t length_of(Through hop) { return length_at(hop); }
  uint64_t length_from_entry(uint32_t entry) { return last_block_.length_of(entry); }

 private:
  // The last block's gates that are walked while the trails wait for their lines.
  static constexpr size_t kGatesMeanwhile = 4;

  void expect_lengths() const {
    for (const Group& group : fan_.groups) {
      const LeafLengths* const leaves = labels_.lengths(*group.block).leaves();
      const BlockLeaf* const first = labels_.blocks().leaves + labels_.inside_of(*group.block).leaves.first;
      for (const Foot& foot : group.feet) prefetch(leaves + (foot.leaf - first));
    }
    for (const Group& group : fan_.groups) {
      for (const Foot& foot : group.feet) prefetch(&map_.segment(foot.position.segment).length_cm);
    }
  }

  const map::Map& map_;
  LabelFan& fan_;
  const RegionLabels& labels_;
  LastBlock last_block_;
  bool has_entries_ = false;
};

// `Parts` is StoredParts or WalkedParts.
template <typename Parts>
class FanMeter {
 public:
  FanMeter(const map::Map& map, LabelFan& fan, Parts& parts)
      : map_(map), fan_(fan), labels_(*fan.labels), target_(fan.targets[0]), parts_(parts) {}

  [[gnu::flatten]] void measure(std::span<const uint32_t> times, std::span<uint64_t> lengths_cm) {
    for (const Group& group : fan_.groups) {
      const size_t first_trail = to_hubs_.size();
      for (const Foot& foot : group.feet) {
        if (times[foot.source] == kNoPath) continue;
        lengths_cm[foot.source] = PathTree::kUnmeasured;
        for_each_sum(foot.times, group.times, group.block->boundary[kExits], times[foot.source],
                     [&](uint32_t exit) HWY_ATTR { start(group, foot, exit, first_trail); });
      }
    }
    parts_.add_feet(times);
    follow_trails();
    parts_.measure(lengths_cm);

    for (const auto& [trail, hop] : hops_) trail->length_cm = add_lengths(trail->length_cm, parts_.length_of(hop));
    for (Trail& trail : from_hubs_)
      finish(trail, [this](uint32_t entry) HWY_ATTR { return parts_.length_from_entry(entry); });
    for (Trail& trail : to_hubs_) finish(trail, [this](uint32_t onwards) { return from_hubs_[onwards].length_cm; });
    for (const auto& [foot, way, trail] : starts_) {
      const uint64_t from_head_cm = add_lengths(parts_.length_of(way), to_hubs_[trail].length_cm);
      PathTree::agree(lengths_cm[foot->source], add_lengths(length_to_head(map_, foot->position), from_head_cm));
    }
  }

 private:
  // From an exit of a source's block to a hub, or from a hub to an entry of the target's block.
  struct Trail {
    // Takes the walker's arguments, as copying a walker that has just been made would stall.
    explicit Trail(uint32_t key, const auto&... of_walker) : walker(of_walker...), key(key) {}

    HubWalker walker;
    // Its exit, or its hub among the target's in-labels.
    uint32_t key = 0;
    // The index of the trail from its hub, or its entry's node in the last block.
    uint32_t onwards = 0;
    // Of its hops, and in the end of the whole way on.
    uint64_t length_cm = 0;
  };
  struct Start {
    const Foot* foot = nullptr;
    Parts::ToExit way{};
    uint32_t trail = 0;
  };

  // For a fastest path that leaves the foot's block by that exit. The group's trails start at `first_trail`.
  HWY_INLINE void start(const Group& group, const Foot& foot, uint32_t exit, size_t first_trail) {
    uint32_t trail = to_hubs_.size();
    for (size_t i = first_trail; i < to_hubs_.size(); ++i) trail = to_hubs_[i].key == exit ? i : trail;
    if (trail == to_hubs_.size()) add_trail_to_hub(group, exit);
    parts_.for_each_way(group, foot, exit, [&](const auto& way) HWY_ATTR { starts_.push_back({&foot, way, trail}); });
  }

  HWY_INLINE void add_trail_to_hub(const Group& group, uint32_t exit) {
    const HubColumns columns = labels_.columns(*group.block, kExits);
    const uint32_t time = group.times[exit];
    // The least and the most of the hubs by which the way goes.
    uint32_t hub = UINT32_MAX, last_hub = 0, onwards = 0;
    for (const LabelFan::Tried* tried = group.tried; tried != nullptr; tried = tried->more) {
      const Hubs hubs = tried->hubs;
      const auto sums_from = [&](uint32_t first) HWY_ATTR {
        const Vector some =
            hn::IfThenElse(within(first, hubs.size()), hn::LoadU(kTag, hubs.data() + first), hn::Set(kTag, hubs[0]));
        const Vector refs = some * hn::Set(kTag, kRefBytes);
        return labels_at(columns.refs + kLabelBytes * exit, labels_at(columns.refs, refs)) +
               labels_at(columns.refs + kLabelBytes, refs) + hn::LoadU(kTag, tried->onwards + first);
      };
      for_each_equal(hubs.size(), time, sums_from, [&](uint32_t k) {
        hub = sooner(hub, hubs[k]);
        last_hub = std::max(last_hub, hubs[k]);
        onwards = tried->onwards[k];
      });
    }
    KESTREL_CHECK(hub <= last_hub);
    const bool is_only = hub == last_hub;
    Trail& trail = to_hubs_.emplace_back(exit, labels_, *group.block, exit, hub, is_only ? time - onwards : 0);
    if (is_only) {
      trail.onwards = trail_from_hub(SharedHubs{*group.block, *target_.block}.in_label(hub), onwards);
    } else {
      trail.length_cm = PathTree::kUntold;
    }
  }

  HWY_INLINE uint32_t trail_from_hub(uint32_t hub, uint32_t time) {
    uint32_t trail = from_hubs_.size();
    for (size_t i = 0; i < from_hubs_.size(); ++i) trail = from_hubs_[i].key == hub ? i : trail;
    if (trail < from_hubs_.size()) return trail;
    Trail& added = from_hubs_.emplace_back(hub, labels_, kEntries, target_, hub, time);
    if (!added.walker.is_lost()) added.onwards = parts_.add_entry(added.walker.place());
    return trail;
  }

  // Lists their hops.
  void follow_trails() {
    std::span<Trail*> unfinished{fan_.arena.take<Trail*>(to_hubs_.size() + from_hubs_.size() + 1), 0};
    const auto keep_unless_done = [&](Trail& trail) {
      *std::to_address(unfinished.end()) = &trail;
      unfinished = {unfinished.data(), unfinished.size() + (trail.walker.is_done() ? 0 : 1)};
    };
    for (Trail& trail : to_hubs_) keep_unless_done(trail);
    for (Trail& trail : from_hubs_) keep_unless_done(trail);
    while (!unfinished.empty()) {
      for (Trail* trail : unfinished) trail->walker.find_next_block();
      parts_.work_meanwhile();
      for (Trail* trail : unfinished) {
        trail->walker.enter_next_block();
        parts_.expect_block(trail->walker.block());
      }
      parts_.work_meanwhile();
      for (const Trail* trail : unfinished) trail->walker.load_column();
      parts_.work_meanwhile();
      for (Trail* trail : std::exchange(unfinished, unfinished.first(0))) {
        if (const std::optional<Hop> hop = trail->walker.cross_block()) hops_.emplace_back(trail, parts_.add_hop(*hop));
        keep_unless_done(*trail);
      }
      parts_.work_meanwhile();
    }
  }

  static void finish(Trail& trail, const auto& length_onwards) {
    const bool is_told = !trail.walker.is_lost() && trail.length_cm != PathTree::kUntold;
    trail.length_cm = is_told ? add_lengths(trail.length_cm, length_onwards(trail.onwards)) : PathTree::kUntold;
  }

  const map::Map& map_;
  LabelFan& fan_;
  const RegionLabels& labels_;
  const BlockEnd& target_;
  Parts& parts_;
  List<Start, 64> starts_;
  List<Trail, 64> to_hubs_;
  List<Trail, 32> from_hubs_;
  List<std::pair<Trail*, typename Parts::Through>, 128> hops_;
};

}  // namespace

// Takes the times that the fan has just given, and lengths that are all PathTree::kUntold. Sets those that it can.
void measure_fan(const map::Map& map, LabelFan& fan, std::span<const uint32_t> times, std::span<uint64_t> lengths_cm) {
  prefetch(&fan.labels->inside_of(*fan.targets[0].block));
  for (const Group& group : fan.groups) prefetch(&fan.labels->inside_of(*group.block));
  StoredParts parts{map, fan};
  FanMeter{map, fan, parts}.measure(times, lengths_cm);
}

// Likewise where the region has no lengths.
void walk_fan(const map::Map& map, LabelFan& fan, WalkedParts& parts, std::span<const uint32_t> times,
              std::span<uint64_t> lengths_cm) {
  FanMeter{map, fan, parts}.measure(times, lengths_cm);
}

}  // namespace kestrel::overlay::kernels::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace kestrel::overlay {
namespace kernels {

HWY_EXPORT(measure_fan);
static void measure_fan(auto&&... arguments) { KESTREL_DISPATCH(measure_fan)(arguments...); }
HWY_EXPORT(walk_fan);
static void walk_fan(auto&&... arguments) { KESTREL_DISPATCH(walk_fan)(arguments...); }

}  // namespace kernels

void FanLengths::run(const Costs& costs, std::span<const End> sources, const End& target, Matrix& matrix) {
  std::ranges::fill(matrix.lengths_cm, PathTree::kUntold);
  const RegionLabels* const labels = labels_at(costs, target);
  if (labels == nullptr) return;
  const auto block_of = [labels](map::Position at) { return labels->blocks().leaf_of(at.segment).block; };
  positions_.assign(target.positions.begin(), target.positions.end());
  for (std::span left{positions_}; !left.empty();) {
    const uint32_t block = block_of(left.front());
    const std::span others{std::ranges::partition(left, [&](map::Position at) { return block_of(at) == block; })};
    const bool is_first = left.size() == positions_.size();
    times_.resize(sources.size());
    lengths_cm_.assign(sources.size(), PathTree::kUntold);
    fan_.run(costs, sources, {left.first(left.size() - others.size())}, times_);
    if (fan_.targets.size() == 1 && has_lengths(*labels)) {
      kernels::measure_fan(costs.map(), fan_, times_, lengths_cm_);
    } else if (fan_.targets.size() == 1) {
      walked_.reset(costs, matrix.regions);
      kernels::walk_fan(costs.map(), fan_, walked_, times_, lengths_cm_);
    }
    for (size_t i = 0; i < sources.size(); ++i) {
      uint32_t& time = matrix.times_ms[i];
      // A time that labels cannot tell might be the least.
      if (is_first || times_[i] == kNoPath || (time != kNoPath && times_[i] < time)) {
        time = times_[i];
        matrix.lengths_cm[i] = lengths_cm_[i];
      } else if (times_[i] == time) {
        PathTree::agree(matrix.lengths_cm[i], lengths_cm_[i]);
      }
    }
    left = others;
  }
}

}  // namespace kestrel::overlay
#endif
