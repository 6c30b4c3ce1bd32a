// Half of the time would go on cache misses. So the feet's tables, which are read last, load behind all the other
// steps.
#include "overlay/labels/label_fan.h"

#include <algorithm>
#include <bit>

#include "base/dispatch.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "overlay/labels/label_fan.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "overlay/labels/block_descent.h"
#include "overlay/labels/fan_hubs.h"

HWY_BEFORE_NAMESPACE();
namespace kestrel::overlay::kernels::HWY_NAMESPACE {
namespace {

using Foot = LabelFan::Foot;
using Group = LabelFan::Group;

constexpr uint32_t kLeastGuessMs = 300'000;
// Fours of lines, from the start of the table that is being read.
constexpr uint32_t kFoursAhead = 36;

class Fan {
 public:
  Fan(LabelFan& fan, const overlay::Costs& costs, std::span<uint32_t> times)
      : fan_(fan), costs_(costs), labels_(*fan.labels), blocks_(labels_.blocks()), arena_(fan.arena), times_(times) {}

  void run(std::span<const End> sources, const End& target) {
    list_feet(sources);
    blocks_.prefetch_leaf_of(target.positions.front().segment);
    for (const Foot& foot : feet_) blocks_.prefetch_leaf_of(foot.position.segment);
    prefetch(&blocks_.leaf_of(target.positions.front().segment));
    for (Foot& foot : feet_) prefetch(foot.leaf = &blocks_.leaf_of(foot.position.segment));
    for (const Foot& foot : feet_) prefetch(labels_.words() + blocks_.segments.index_of(foot.position.segment));
    group_feet();
    touch_leaves(blocks_.leaf_of(target.positions.front().segment));
    fan_.targets = split_by_block(blocks_, target.positions, true, arena_);
    for (BlockEnd& end : fan_.targets) search(end);
    doubt_near_border();
  }

 private:
  void list_feet(std::span<const End> sources) {
    size_t count = 0;
    for (const End& source : sources) count += source.positions.size();
    Foot* const feet = arena_.take<Foot>(count);
    count = 0;
    for (uint32_t source = 0; source < sources.size(); ++source) {
      for (const map::Position position : sources[source].positions) {
        if (!blocks_.segments.contains(position.segment)) break;
        feet[count++] = {position, source};
      }
    }
    feet_ = {feet, count};
  }

  // Sorts the feet by group, with a hash table of the groups' numbers from 1.
  void group_feet() {
    const size_t size = std::bit_ceil(2 * feet_.size() + 1);
    auto* const slots = arena_.take<uint32_t>(size);
    std::fill_n(slots, size, 0);
    auto* const groups = arena_.take<Group>(feet_.size() + 1);
    auto* const numbers = arena_.take<uint32_t>(feet_.size());
    auto* const sizes = arena_.take<uint32_t>(feet_.size() + 1);
    std::fill_n(sizes, feet_.size() + 1, 0);
    uint32_t count = 0;
    for (size_t i = 0; i < feet_.size(); ++i) {
      const Block* const block = &blocks_.blocks[feet_[i].leaf->block];
      groups[0].block = block;
      size_t slot = feet_[i].leaf->block & (size - 1);
      while (groups[slots[slot]].block != block) slot = (slot + 1) & (size - 1);
      const uint32_t is_new = slots[slot] == 0 ? 1 : 0;
      count += is_new;
      const uint32_t number = numbers[i] = slots[slot] += count & -is_new;
      groups[number].block = block;
      ++sizes[number];
    }
    fan_.groups = {groups + 1, count};
    Foot* const sorted = arena_.take<Foot>(feet_.size());
    for (uint32_t number = 1, first = 0; number <= count; ++number) {
      groups[number].feet = {sorted + first, sizes[number]};
      first += sizes[number];
    }
    for (size_t i = 0; i < feet_.size(); ++i) groups[numbers[i]].feet[--sizes[numbers[i]]] = feet_[i];
    feet_ = {sorted, feet_.size()};
  }

  Bytes table_of(const BlockLeaf& leaf) const {
    const Columns table = labels_.table(leaf);
    return {table.first, leaf.exits * table.bytes() + kLineWords};
  }

  void touch_leaves(const BlockLeaf& target) const {
    prefetch(blocks_.cells + target.block_cell);
    prefetch(&blocks_.blocks[target.block]);
    for (const Foot& foot : feet_) {
      const BlockLeaf& leaf = *foot.leaf;
      touch(bytes_at(&blocks_.blocks[leaf.block], 1));
      touch(bytes_at(row_of(labels_, leaf, foot.position.segment), leaf.exits));
      touch(table_of(leaf));
    }
  }

  std::span<GroupHubs> list_hubs(const Block& target) {
    const std::span hubs{arena_.take<GroupHubs>(fan_.groups.size()), fan_.groups.size()};
    for (size_t i = 0; i < hubs.size(); ++i) new (&hubs[i]) GroupHubs{labels_, fan_.groups[i], target};
    return hubs;
  }

  static void for_each_bound(const Onwards& onwards, std::span<const GroupHubs> groups, const auto& use) {
    onwards.for_each_bound(use);
    for (const GroupHubs& group : groups) use(group.parting_quarters());
  }

  void queue_tables() {
    for (const BlockLeaf* last = nullptr; Foot & foot : feet_) {
      foot.first_four = lines_.size();
      const Bytes table = table_of(*foot.leaf);
      lines_.add(table.first(std::exchange(last, foot.leaf) == foot.leaf ? 1 : table.size()));
    }
    lines_.close();
  }

  // Gives the feet their times.
  [[gnu::flatten, gnu::noinline]] void leave_blocks() {
    if (!feet_.empty()) lines_.go_back_to(feet_.front().first_four);
    for (const Group& group : fan_.groups) {
      const uint32_t exits = group.block->boundary[kExits];
      auto* const times = arena_.take<uint32_t>(group.feet.size() * whole_lines(exits));
      for_each_panel(exits, [&](const auto& panel) HWY_ATTR {
        for (uint32_t* out = times; Foot & foot : group.feet) {
          lines_.load_up_to(foot.first_four + kFoursAhead);
          const Departure from{labels_, *foot.leaf, foot.position};
          panel.leave(from.to_head, {from.row, foot.leaf->exits}, labels_.table(*foot.leaf),
                      [&](uint32_t v, Vector some) HWY_ATTR { hn::Store(some, kTag, out + panel.at(v)); });
          foot.times = std::exchange(out, out + whole_lines(exits));
        }
      });
    }
  }

  void search(BlockEnd& target) {
    const auto beside = std::ranges::find(fan_.groups, target.block, &Group::block);
    const std::span<Foot> inside = beside == fan_.groups.end() ? std::span<Foot>{} : beside->feet;
    for (const Foot& foot : inside) prefetch_cells(blocks_, *foot.leaf);
    const std::span<GroupHubs> hubs = list_hubs(*target.block);
    Onwards onwards{labels_, target, hubs};
    for_each_bound(onwards, hubs, touch);
    touch_climb(labels_, blocks_.leaf_of(target.positions.front().segment));
    Step* const climb = start_climb(labels_, target, kEntries, arena_);
    plan_climbs(costs_, {&climb, 1}, UINT32_MAX, arena_);
    lines_.clear();
    for_each_bound(onwards, hubs, [&](Bytes some) HWY_ATTR { lines_.add(some); });
    BlockDescent descent{fan_};
    descent.plan(*climb, inside);
    queue_tables();
    finish_climb(target, arena_, [this] { lines_.load<5>(), lines_.load<5>(); });

    onwards.bound(arena_, lines_);
    HubRounds rounds{hubs, onwards, arena_};
    rounds.bound_likely(lines_);
    rounds.pick();
    onwards.prefetch_wanted();
    descent.run(times_);
    onwards.learn_wanted();
    rounds.read_onwards_again();
    if (&target == fan_.targets.data()) leave_blocks();
    rounds.try_picked(times_);
    try_rest(rounds, onwards, sooner(target.least, kFar));
    note_border(onwards);
  }

  // A source that the likely hubs have not reached would let every hub in. It first tries as far as the others.
  void try_rest(HubRounds& rounds, Onwards& onwards, uint32_t target_least) {
    const auto try_hopeful = [&](const auto& time_of) HWY_ATTR {
      rounds.bound_hopeful(time_of);
      onwards.prefetch_wanted();
      onwards.learn_wanted();
      rounds.pick();
      rounds.try_picked(times_);
    };
    uint32_t guess = sooner(target_least + kLeastGuessMs, kFar);
    for (const uint32_t time : times_) guess = std::max(guess, time == kFar ? 0 : time);
    try_hopeful([&](const Foot& foot) { return sooner(times_[foot.source], guess); });
    if (std::ranges::all_of(feet_, [&](const Foot& foot) { return times_[foot.source] <= guess; })) return;
    try_hopeful([&](const Foot& foot) { return times_[foot.source] > guess ? times_[foot.source] : 0; });
  }

  void note_border(Onwards& onwards) {
    if (onwards[kBorderHub] <= std::ranges::max(times_)) {
      onwards.want(kBorderHub, within(0, 1));
      onwards.prefetch_wanted();
      onwards.learn_wanted();
    }
    from_border_ = sooner(from_border_, onwards[kBorderHub]);
  }

  void doubt_near_border() {
    if (from_border_ > std::ranges::max(times_)) return;
    for (const Group& group : fan_.groups) {
      for (const Foot& foot : group.feet) {
        uint32_t& time = times_[foot.source];
        if (from_border_ > time || from_border_ + kernels::least(foot.times, foot.leaf->block_exits) > time) continue;
        uint32_t to_border = 0;
        HWY_NAMESPACE::join_columns(&to_border, foot.times, labels_.columns(*group.block, kExits), {&kBorderHub, 1});
        if (to_border + from_border_ <= time) time = kFar;
      }
    }
  }

  LabelFan& fan_;
  const overlay::Costs& costs_;
  const RegionLabels& labels_;
  const Blocks& blocks_;
  Arena& arena_;
  const std::span<uint32_t> times_;
  LineQueue& lines_ = fan_.lines;
  std::span<Foot> feet_;
  // From the region's border to the target.
  uint32_t from_border_ = kFar;
};

}  // namespace

void run_fan(LabelFan& fan, const overlay::Costs& costs, std::span<const End> sources, const End& target,
             std::span<uint32_t> times) {
  Fan{fan, costs, times}.run(sources, target);
}

}  // namespace kestrel::overlay::kernels::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace kestrel::overlay {
namespace kernels {

HWY_EXPORT(run_fan);
static void run_fan(auto&&... arguments) { KESTREL_DISPATCH(run_fan)(arguments...); }

}  // namespace kernels

bool LabelFan::run(const Costs& costs, std::span<const End> sources, const End& target, std::span<uint32_t> times) {
  labels = labels_at(costs, target);
  if (labels == nullptr) return false;
  arena.clear();
  std::ranges::fill(times, kFar);
  kernels::run_fan(*this, costs, sources, target, times);
  std::ranges::replace(times, kFar, kNoPath);
  return true;
}

}  // namespace kestrel::overlay
#endif
