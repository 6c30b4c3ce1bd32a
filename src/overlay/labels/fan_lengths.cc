#include "overlay/labels/fan_lengths.h"

#include <algorithm>

#include "overlay/labels/hub_walker.h"

#include "base/dispatch.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "overlay/labels/fan_lengths.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "overlay/labels/gate_lengths.h"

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

// The paths within the target's block, from its entries and from the sources in it.
class LastBlock {
 public:
  // Takes a fan that has just run to one block.
  LastBlock(const map::Map& map, LabelFan& fan)
      : fan_(fan),
        end_(fan.targets[0]),
        leaves_(fan.labels->inside_of(*end_.block).leaves),
        search_(*fan.labels, leaves_, *fan.gate_room, fan.arena),
        paths_(map, search_, *fan.gate_room, fan.arena) {
    prefetch_exactly(fan.labels->lengths(*end_.block).bytes, end_.block->boundary[kEntries] * sizeof(Gate));
    prefetch_exactly(fan.labels->blocks().leaf_parts + leaves_.first, leaves_.size * sizeof(LeafPart));
    const std::span targets{fan.arena.take<LateTarget>(end_.positions.size()), end_.positions.size()};
    std::ranges::transform(end_.positions, targets.begin(), [](map::Position at) { return LateTarget{at}; });
    search_.start(targets);
    paths_.expect_last_leaves(targets);
  }

  // Returns what length_of() takes.
  uint32_t add_entry(uint32_t place) {
    longest_ = std::max(longest_, end_.times[place]);
    entries_.push_back(place);
    return entries_.size() - 1;
  }
  // Call this after all entries have been added. A source's time bounds that of its paths within the block.
  void add_feet(std::span<const uint32_t> times) {
    times_ = times;
    for (const Foot& foot : fan_.descent.feet) {
      if (times[foot.source] == kNoPath) continue;
      longest_ = std::max(longest_, times[foot.source]);
      search_.open(number_of(foot));
    }
  }

  // Returns false once the search has gone far enough.
  bool go_on() {
    if (search_.is_full() || search_.inner_horizon() > longest_) return false;
    search_.pass();
    search_.gather();
    return true;
  }

  // Takes in the lengths of the feet's paths.
  void measure(std::span<uint64_t> lengths_cm) {
    while (go_on()) continue;
    for (const Foot& foot : fan_.descent.feet) {
      if (times_[foot.source] == kNoPath) continue;
      if (search_.is_full()) {
        lengths_cm[foot.source] = PathTree::kUntold;
      } else {
        paths_.add_foot(number_of(foot), foot.position, foot.source, times_[foot.source]);
      }
    }
    if (search_.is_full()) return;
    for (uint32_t& entry : entries_) {
      const Gate onto = fan_.labels->lengths(*end_.block).behind_entry(entry);
      entry = paths_.add_entry(leaves_.first + onto.leaf, onto.entry);
    }
    paths_.walk();
    paths_.measure_feet(lengths_cm);
  }
  uint64_t length_of(uint32_t entry) {
    return search_.is_full() ? PathTree::kUntold : paths_.length_of(entries_[entry]);
  }

 private:
  uint32_t number_of(const Foot& foot) const { return foot.leaf - fan_.labels->blocks().leaves; }

  LabelFan& fan_;
  const BlockEnd& end_;
  const Run leaves_;
  GateSearch search_;
  GateLengths paths_;
  std::span<const uint32_t> times_;
  // This holds the entries' places at first, and later their nodes.
  List<uint32_t, 32> entries_;
  uint32_t longest_ = 0;
};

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
      const LeafPart& part = part_of(leaf);
      const uint32_t vertex = foot.position.segment.value - leaf.first_segment.value;
      const ToExit way{labels_.lengths(part).from_segment(vertex, k), lengths.from_gate(part.first_gate + k, exit)};
      for (const uint8_t* const length : way) prefetch(length);
      use(way);
    });
  }
  Through add_hop(const Hop& hop) const {
    const uint8_t* const length = labels_.lengths(*hop.block).from_gate(hop.entry, hop.exit);
    prefetch(length);
    return length;
  }
  // Adds an entry of the target's block. Returns what length_from_entry() takes.
  uint32_t add_entry(uint32_t place) { return last_block_.add_entry(place); }
  // Call this after all entries have been added.
  void add_feet(std::span<const uint32_t> times) { last_block_.add_feet(times); }
  void expect_block(const Block& block) const { prefetch(&labels_.inside_of(block)); }
  void work_meanwhile() { last_block_.go_on(); }

  // Takes in the lengths of the paths that stay in the target's block.
  void measure(std::span<uint64_t> lengths_cm) { last_block_.measure(lengths_cm); }
  static uint64_t length_of(const ToExit& way) { return add_lengths(length_at(way[0]), length_at(way[1])); }
  static uint64_t length_of(Through hop) { return length_at(hop); }
  uint64_t length_from_entry(uint32_t entry) { return last_block_.length_of(entry); }

 private:
  const LeafPart& part_of(const BlockLeaf& leaf) const {
    return labels_.blocks().leaf_parts[&leaf - labels_.blocks().leaves];
  }

  void expect_lengths() const {
    for (const Group& group : fan_.groups) {
      for (const Foot& foot : group.feet) {
        prefetch(&part_of(*foot.leaf));
        prefetch(&map_.segment(foot.position.segment).length_cm);
      }
    }
  }

  const map::Map& map_;
  LabelFan& fan_;
  const RegionLabels& labels_;
  LastBlock last_block_;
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
    // This is the length of its hops so far, and in the end that of the whole way on.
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
