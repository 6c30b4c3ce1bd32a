// The time goes on cache misses. So each step is taken for all groups, and starts loading what a later one reads.
#include "overlay/labels/label_fan.h"

#include <algorithm>
#include <bit>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "overlay/labels/label_fan.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "overlay/labels/label_lanes.h"

HWY_BEFORE_NAMESPACE();
namespace kestrel::overlay::kernels::HWY_NAMESPACE {
namespace {

using Foot = LabelFan::Foot;
using Group = LabelFan::Group;

// The first round tries the hubs whose bounds are within so much of their group's least.
constexpr uint32_t kLikelyMs = 30'000;
constexpr uint32_t kLeastGuessMs = 300'000;
// How far the loads of tables run ahead of the sums. A core can wait for only so many cache lines at once.
constexpr size_t kFeetAhead = 5;

// A time for each floor_group() of a block's exits or entries.
using QuarterTimes = std::array<uint32_t, kFloorGroups>;

// Of padded times. Each is capped at 2 * kFar.
HWY_INLINE QuarterTimes least_of_quarters(const uint32_t* times, uint32_t size) {
  Vector least[kFloorGroups];
#pragma GCC unroll 4
  for (Vector& some : least) some = hn::Set(kTag, 2 * kFar);
  for (uint32_t i = 0; i < size; i += kLanes) {
    const Vector some = hn::Load(kTag, times + i);
#pragma GCC unroll 4
    for (uint32_t q = 0; q < kFloorGroups; ++q) {
      const Run part = floor_group(size, q);
      least[q] =
          hn::IfThenElse(hn::AndNot(within(i, part.first), within(i, part.end())), hn::Min(least[q], some), least[q]);
    }
  }
  return {least_lane(least[0]), least_lane(least[1]), least_lane(least[2]), least_lane(least[3])};
}

// For a vector of hubs: no time plus its label in the hub's column is less.
HWY_INLINE Vector bounds_of(const Quarters* quarters, const QuarterTimes& times) {
  const Vector four = hn::LoadU(kTag, quarters), byte = hn::Set(kTag, UINT8_MAX << kHubFloorShift);
  return hn::Min(hn::Min(hn::And(hn::ShiftLeft<kHubFloorShift>(four), byte) + hn::Set(kTag, times[0]),
                         hn::And(hn::ShiftLeft<kHubFloorShift - 8>(four), byte) + hn::Set(kTag, times[1])),
                 hn::Min(hn::And(hn::ShiftRight<16 - kHubFloorShift>(four), byte) + hn::Set(kTag, times[2]),
                         hn::And(hn::ShiftRight<24 - kHubFloorShift>(four), byte) + hn::Set(kTag, times[3])));
}

// Appends first + i for each true lane i. Overwrites a whole vector.
HWY_INLINE uint32_t* append_lanes(uint32_t* out, uint32_t first, Mask lanes) {
  hn::StoreU(kept_lanes(kTag, lanes) + hn::Set(kTag, first), kTag, out);
  return out + hn::CountTrue(kTag, lanes);
}

// The times from the hubs of the target's block to the target. Each is only a lower bound until it has been learnt.
class Onwards {
 public:
  Onwards(const RegionLabels& labels, const BlockEnd& target, Arena& arena)
      : target_(target), columns_(labels.columns(*target.block, kEntries)) {
    const uint32_t hubs = target.block->hub_count(kEntries);
    times_ = arena.take<uint32_t>(hubs + kLanes);
    found_ = arena.take<uint32_t>(hubs);
    wanted_ = end_wanted_ = arena.take<uint32_t>(hubs + kLanes);
    nearest_ = arena.take<uint32_t>(hubs / kLanes + 1);
    const Quarters* const quarters = labels.quarters(*target.block, kEntries);
    const QuarterTimes least = least_of_quarters(target.times, columns_.height);
    for (uint32_t hub = 0; hub < hubs; hub += kLanes) {
      const Vector bounds = bounds_of(quarters + hub, least);
      hn::Store(hn::Or(bounds, hn::Set(kTag, kUnwanted)), kTag, times_ + hub);
      if (hub < target.block->hubs.leaving) nearest_[hub / kLanes] = least_lane(bounds);
    }
  }

  uint32_t operator[](uint32_t hub) const { return times_[hub] & ~kUnwanted; }
  HWY_INLINE Vector from(uint32_t first) const {
    return hn::And(hn::LoadU(kTag, times_ + first), hn::Set(kTag, ~kUnwanted));
  }
  // For each whole vector of the hubs that leave the target's side, a bound of all its times.
  const uint32_t* nearest() const { return nearest_; }

  HWY_INLINE void want(uint32_t first, Mask hubs) {
    const Vector times = hn::LoadU(kTag, times_ + first);
    end_wanted_ = append_lanes(end_wanted_, first, hn::And(hubs, is_below(times, hn::Zero(kTag))));
    hn::StoreU(hn::IfThenElse(hubs, hn::And(times, hn::Set(kTag, ~kUnwanted)), times), kTag, times_ + first);
  }
  void prefetch_wanted() const {
    for (const uint32_t hub : wanted()) columns_.prefetch(hub);
  }
  void learn_wanted() {
    HWY_NAMESPACE::join_columns(found_, target_.times, columns_, wanted());
    for (size_t i = 0; i < wanted().size(); ++i) times_[wanted_[i]] = found_[i];
    end_wanted_ = wanted_;
  }

 private:
  static constexpr uint32_t kUnwanted = 1U << 31;

  Hubs wanted() const { return {wanted_, end_wanted_}; }

  const BlockEnd& target_;
  const HubColumns columns_;
  uint32_t* times_;
  uint32_t* nearest_;
  uint32_t* wanted_;
  uint32_t* end_wanted_;
  uint32_t* found_;
};

// One group's search for the hubs that lead to one block of the target.
class GroupSearch {
 public:
  GroupSearch(const RegionLabels& labels, Group& group, const Block& target, Arena& arena)
      : group_(group),
        hubs_(*group.block, target),
        quarters_(labels.quarters(*group.block, kExits)),
        columns_(labels.columns(*group.block, kExits)),
        parting_chunks_((hubs_.parting + kLanes - 1) / kLanes) {
    prefetch_exactly(quarters_ + hubs_.common, std::max(parting_chunks_, 1U) * sizeof(Vector));
    columns_.prefetch_refs({hubs_.common, hubs_.parting});
    const uint32_t most_chunks = parting_chunks_ + hubs_.common / kLanes + 2;
    chunks_ = arena.take<Chunk>(most_chunks);
    group.times = arena.take<uint32_t>(columns_.height);
    group.tried = nullptr;
    for (uint32_t i = 0; i < columns_.height; i += kLanes) hn::Store(hn::Set(kTag, kNoPath), kTag, group.times + i);
    for (uint32_t i = 0; i < parting_chunks_; ++i) chunks_[i].first = hubs_.common + i * kLanes;
    chunk_count_ = parting_chunks_;
  }

  // The first round takes the hubs of the parting cut that seem best for the block as a whole.
  void pick_likely(Onwards& onwards) {
    Vector least = hn::Set(kTag, kNoPath);
    for (Chunk& chunk : chunks()) {
      chunk.bounds = padded(bounds_of(quarters_ + chunk.first, lateness_), chunk.first, hubs_.common + hubs_.parting);
      least = hn::Min(least, chunk.bounds + onwards.from(hubs_.in_label(chunk.first)));
    }
    limit_ = sooner(least_lane(least), kFar) + kLikelyMs;
    want(onwards);
  }

  // A later round takes every hub by which a source might take no longer than `time_of` it.
  void list_chunks(const Onwards& onwards, uint32_t* scratch, const auto& time_of) {
    find_lateness(scratch, time_of);
    limit_ = kFar;
    const uint32_t least = sooner(sooner(lateness_[0], lateness_[1]), sooner(lateness_[2], lateness_[3]));
    chunk_count_ = least > kFar ? 0 : parting_chunks_;
    if (least > kFar) return;
    const uint32_t end = (hubs_.common + kLanes - 1) / kLanes;
    for (uint32_t i = group_.block->first_cut_hub() / kLanes; i < end; i += kLanes) {
      const Mask near =
          hn::And(within(i, end), is_below(hn::LoadU(kTag, onwards.nearest() + i), hn::Set(kTag, kFar - least + 1)));
      for (uint64_t lanes = bits_of(kTag, near); lanes != 0; lanes &= lanes - 1) {
        const uint32_t first = chunks_[chunk_count_++].first = (i + std::countr_zero(lanes)) * kLanes;
        prefetch(quarters_ + first);
        columns_.prefetch_refs({first, kLanes});
      }
    }
  }
  void pick_hopeful(Onwards& onwards) {
    for (Chunk& chunk : chunks()) {
      const bool is_parting = chunk.first >= hubs_.common;
      const Mask open = is_parting ? is_below(chunk.bounds, hn::Set(kTag, kNoPath))
                                   : hn::AndNot(within(chunk.first, group_.block->first_cut_hub()),
                                                within(chunk.first, hubs_.common));
      chunk.bounds = hn::IfThenElse(open, bounds_of(quarters_ + chunk.first, lateness_), hn::Set(kTag, kNoPath));
    }
    want(onwards);
  }

  // Lists the hubs that are within the limit by what is now known of their way onwards.
  void list_picked(const Onwards& onwards, Arena& arena) {
    uint32_t* const list = arena.take<uint32_t>((chunk_count_ + 1) * kLanes);
    uint32_t* end = list;
    for (Chunk& chunk : chunks()) {
      const Mask picked = is_within_limit(chunk, onwards);
      end = append_lanes(end, chunk.first, picked);
      chunk.bounds = hn::IfThenElse(picked, hn::Set(kTag, kNoPath), chunk.bounds);
    }
    listed_ = {list, end};
    for (const uint32_t hub : listed_) columns_.prefetch(hub);
  }

  void try_listed(const Onwards& onwards, std::span<uint32_t> times, Arena& arena) {
    if (listed_.empty()) return;
    auto* const from_hubs = arena.take<uint32_t>(listed_.size());
    for (size_t k = 0; k < listed_.size(); ++k) from_hubs[k] = onwards[hubs_.in_label(listed_[k])];
    group_.tried = arena.make<LabelFan::Tried>(listed_, from_hubs, group_.tried);
    uint32_t* const from_exits = group_.times;
    for_each_panel(columns_.height, [&](const auto& panel) HWY_ATTR {
      panel.relax(
          listed_.size(), [&](uint32_t k) { return columns_[listed_[k]] + from_hubs[k]; },
          [from_exits](uint32_t i, Vector best)
              HWY_ATTR { hn::Store(hn::Min(best, hn::Load(kTag, from_exits + i)), kTag, from_exits + i); });
    });
    for (const Foot& foot : group_.feet) {
      Vector best = hn::Set(kTag, times[foot.source]);
      for (uint32_t i = 0; i < columns_.height; i += kLanes)
        best = hn::Min(best, hn::Load(kTag, foot.times + i) + hn::Load(kTag, from_exits + i));
      times[foot.source] = least_lane(best);
    }
  }

 private:
  // A vector of hubs. The parting cut's come first, and stay from round to round.
  struct Chunk {
    // Of the lateness at each hub. kNoPath for one that has been tried, or is not shared with the target.
    Vector bounds;
    uint32_t first;
  };

  std::span<Chunk> chunks() const { return {chunks_, chunk_count_}; }

  // An exit's lateness is kFar, less the most time that a source has to spare on getting there.
  HWY_INLINE void find_lateness(uint32_t* scratch, const auto& time_of) {
    for (uint32_t i = 0; i < columns_.height; i += kLanes) {
      Vector least = hn::Set(kTag, kNoPath);
      for (const Foot& foot : group_.feet)
        least = hn::Min(least, hn::Load(kTag, foot.times + i) + hn::Set(kTag, kFar - time_of(foot)));
      hn::Store(least, kTag, scratch + i);
    }
    lateness_ = least_of_quarters(scratch, columns_.height);
  }

  HWY_INLINE Mask is_within_limit(const Chunk& chunk, const Onwards& onwards) const {
    return is_below(chunk.bounds, hn::Set(kTag, limit_ + 1) -
                                      hn::Min(onwards.from(hubs_.in_label(chunk.first)), hn::Set(kTag, kFar)));
  }
  void want(Onwards& onwards) const {
    for (const Chunk& chunk : chunks()) onwards.want(hubs_.in_label(chunk.first), is_within_limit(chunk, onwards));
  }

  Group& group_;
  const SharedHubs hubs_;
  const Quarters* const quarters_;
  const HubColumns columns_;
  const uint32_t parting_chunks_;
  uint32_t chunk_count_ = 0;
  Chunk* chunks_;
  QuarterTimes lateness_{};
  // A round takes the hubs whose lateness and way onwards add up to no more.
  uint32_t limit_ = 0;
  Hubs listed_;
};

class Fan {
 public:
  Fan(LabelFan& fan, const overlay::Costs& costs, std::span<uint32_t> times)
      : fan_(fan), costs_(costs), labels_(*fan.labels), blocks_(labels_.blocks()), arena_(fan.arena), times_(times) {}

  void run(std::span<const End> sources, const End& target) {
    blocks_.prefetch_leaf_of(target.positions.front().segment);
    list_feet(sources);
    prefetch_leaves(blocks_, target.positions);
    for (Foot& foot : feet_) prefetch(foot.leaf = &blocks_.leaf_of(foot.position.segment));
    fan_.targets = split_by_block(blocks_, target.positions, true, arena_);
    group_feet();
    touch_pages();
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
        blocks_.prefetch_leaf_of(position.segment);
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
      prefetch_exactly(block, sizeof(Block));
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

  // The processor looks pages up side by side only if they are asked for within a few hundred instructions.
  void touch_pages() const {
    for (const Foot& foot : feet_) {
      prefetch(labels_.words() + blocks_.segments.index_of(foot.position.segment));
      prefetch(row_of(labels_, *foot.leaf, foot.position.segment));
      prefetch(labels_.table(*foot.leaf)[0]);
      prefetch(labels_.table(*foot.leaf)[foot.leaf->exits]);
    }
  }

  // Gives the feet up to `end` their times.
  [[gnu::flatten, gnu::noinline]] void leave_blocks(size_t end) {
    for (; left_ < end; ++left_) {
      for (; loaded_ < std::min(left_ + kFeetAhead, feet_.size()); ++loaded_)
        prefetch_leaving(labels_, *feet_[loaded_].leaf, feet_[loaded_].position.segment);
      Foot& foot = feet_[left_];
      foot.times = arena_.take<uint32_t>(foot.leaf->block_exits);
      const Departure from{labels_, *foot.leaf, foot.position};
      foot.least = HWY_NAMESPACE::leave_by_table(foot.times, false, from.to_head, from.row, labels_.table(*foot.leaf),
                                                 foot.leaf->exits);
    }
  }

  void search(BlockEnd& target) {
    const auto beside = std::ranges::find(fan_.groups, target.block, &Group::block);
    const std::span<Foot> inside = beside == fan_.groups.end() ? std::span<Foot>{} : beside->feet;
    for (const Foot& foot : inside) prefetch_cells(blocks_, *foot.leaf);
    // The tables take long to load, so the waits for all else are hidden among them.
    leave_blocks(feet_.size() / 4);
    Step* const climb = start_climb(labels_, target, kEntries, arena_);
    plan_climbs(costs_, {&climb, 1}, UINT32_MAX, arena_);
    leave_blocks(feet_.size() / 2);
    prefetch_exactly(labels_.quarters(*target.block, kEntries), target.block->hub_count(kEntries) * sizeof(Quarters));
    searches_ = {arena_.take<GroupSearch>(fan_.groups.size()), fan_.groups.size()};
    uint32_t most_exits = 0;
    for (size_t i = 0; i < searches_.size(); ++i) {
      new (&searches_[i]) GroupSearch{labels_, fan_.groups[i], *target.block, arena_};
      most_exits = std::max<uint32_t>(most_exits, fan_.groups[i].block->boundary[kExits]);
    }
    scratch_ = arena_.take<uint32_t>(most_exits);
    leave_blocks(feet_.size());
    finish_climb(target, arena_);

    Onwards onwards{labels_, target, arena_};
    for (GroupSearch& group : searches_) {
      group.pick_likely(onwards);
      group.list_picked(onwards, arena_);
    }
    onwards.prefetch_wanted();
    search_inside(inside, *climb);
    onwards.learn_wanted();
    for (GroupSearch& group : searches_) group.try_listed(onwards, times_, arena_);
    try_rest(onwards, sooner(target.least, kFar));
    note_border(onwards);
  }

  // The paths that stay in the target's block.
  void search_inside(std::span<const Foot> inside, const Step& target) {
    const std::span feet{arena_.take<FanSearch::Foot>(inside.size()), inside.size()};
    for (size_t i = 0; i < feet.size(); ++i) feet[i] = {inside[i].position, inside[i].source};
    fan_.inside.run_within(costs_, target, feet, times_);
  }

  // A source that the likely hubs have not reached would let every hub in. It first tries as far as the others.
  void try_rest(Onwards& onwards, uint32_t target_least) {
    uint32_t guess = sooner(target_least + kLeastGuessMs, kFar);
    for (const uint32_t time : times_) guess = std::max(guess, time == kFar ? 0 : time);
    try_hopeful(onwards, [&](const Foot& foot) { return sooner(times_[foot.source], guess); });
    if (std::ranges::all_of(feet_, [&](const Foot& foot) { return times_[foot.source] <= guess; })) return;
    try_hopeful(onwards, [&](const Foot& foot) { return times_[foot.source] > guess ? times_[foot.source] : 0; });
  }

  void try_hopeful(Onwards& onwards, const auto& time_of) {
    for (GroupSearch& group : searches_) group.list_chunks(onwards, scratch_, time_of);
    for (GroupSearch& group : searches_) group.pick_hopeful(onwards);
    onwards.prefetch_wanted();
    onwards.learn_wanted();
    for (GroupSearch& group : searches_) group.list_picked(onwards, arena_);
    for (GroupSearch& group : searches_) group.try_listed(onwards, times_, arena_);
  }

  void note_border(Onwards& onwards) {
    if (onwards[kBorderHub] <= std::ranges::max(times_)) {
      onwards.want(kBorderHub, within(0, 1));
      onwards.learn_wanted();
    }
    from_border_ = sooner(from_border_, onwards[kBorderHub]);
  }

  void doubt_near_border() {
    for (const Group& group : fan_.groups) {
      for (const Foot& foot : group.feet) {
        uint32_t& time = times_[foot.source];
        if (from_border_ + foot.least > time) continue;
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
  std::span<Foot> feet_;
  // How many feet have had their tables asked for, and read.
  size_t loaded_ = 0;
  size_t left_ = 0;
  std::span<GroupSearch> searches_;
  uint32_t* scratch_ = nullptr;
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
static void run_fan(auto&&... arguments) { HWY_DYNAMIC_DISPATCH(run_fan)(arguments...); }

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
