#include "overlay/labels/label_fan.h"

#include <algorithm>
#include <bit>

#include "overlay/cells/scratch_times.h"

namespace kestrel::overlay {
namespace {

// The first round tries the hubs whose floors are within so many units of the least.
constexpr uint32_t kLikelyUnits = 6;
constexpr uint32_t kLeastGuessMs = 300'000;
constexpr uint32_t kUnknown = kNoPath;
// How far the loads run ahead of the sums. A core can wait for only so many cache lines at once.
constexpr size_t kFeetAhead = 6;
constexpr size_t kGroupsAhead = 2;

// Calls load(item) `ahead` items before use(item).
void pipeline(auto&& items, size_t ahead, const auto& load, const auto& use) {
  for (size_t i = 0; i < items.size() + ahead; ++i) {
    if (i < items.size()) load(items[i]);
    if (i >= ahead) use(items[i - ahead]);
  }
}

}  // namespace

bool LabelFan::run(const Costs& costs, std::span<const End> sources, const End& target, std::span<uint32_t> times) {
  labels_ = labels_at(costs, target);
  if (labels_ == nullptr) return false;
  arena_.clear();
  times_ = times;
  std::ranges::fill(times, kFar);
  from_border_ = kFar;
  labels_->blocks().prefetch_leaf_of(target.positions.front().segment);
  list_feet(sources);
  const std::span<BlockEnd> targets = split_by_block(labels_->blocks(), target.positions, true, arena_);
  group_feet();
  for (BlockEnd& end : targets) search(costs, end, &end == targets.data());
  doubt_near_border();
  std::ranges::replace(times, kFar, kNoPath);
  return true;
}

void LabelFan::list_feet(std::span<const End> sources) {
  const Blocks& blocks = labels_->blocks();
  size_t count = 0;
  for (const End& source : sources) count += source.positions.size();
  Foot* const feet = arena_.take<Foot>(count);
  count = 0;
  for (uint32_t source = 0; source < sources.size(); ++source) {
    for (const map::Position position : sources[source].positions) {
      if (!blocks.segments.contains(position.segment)) break;
      blocks.prefetch_leaf_of(position.segment);
      feet[count++] = {position, source};
    }
  }
  feet_ = {feet, count};
  for (Foot& foot : feet_) prefetch(foot.leaf = &blocks.leaf_of(foot.position.segment));
}

// By a hash table of the groups' numbers, from 1.
void LabelFan::group_feet() {
  const size_t size = std::bit_ceil(2 * feet_.size() + 1);
  auto* const slots = arena_.take<uint32_t>(size);
  std::fill_n(slots, size, 0);
  groups_.clear();
  for (Foot& foot : feet_) {
    const Block* const block = &labels_->blocks().blocks[foot.leaf->block];
    size_t slot = foot.leaf->block & (size - 1);
    while (slots[slot] != 0 && groups_[slots[slot] - 1].block != block) slot = (slot + 1) & (size - 1);
    if (slots[slot] == 0) {
      prefetch_exactly(block, sizeof(Block));
      groups_.push_back({block});
      slots[slot] = groups_.size();
    }
    foot.next_in_group = std::exchange(groups_[slots[slot] - 1].feet, &foot);
  }
}

void LabelFan::leave_blocks() {
  const auto load = [&](const Foot& foot) { prefetch_leaving(*labels_, *foot.leaf, foot.position.segment); };
  pipeline(feet_, kFeetAhead, load, [&](Foot& foot) {
    foot.times = arena_.take<uint32_t>(foot.leaf->block_exits);
    foot.least = leave_block(*labels_, *foot.leaf, foot.position, foot.times, false);
  });
}

// Keeps the hubs whose quarters leave them a chance, given the least that the way on from each can take.
void LabelFan::keep_hopeful(Group& group, const auto& time_onwards) {
  const Quarters* const quarters = labels_->quarters(*group.block, kExits);
  const auto offsets = std::bit_cast<std::array<uint8_t, kFloorGroups>>(group.offsets);
  uint32_t kept = 0;
  for (const uint32_t hub : std::span{group.list, group.listed}) {
    const auto floors = std::bit_cast<std::array<uint8_t, kFloorGroups>>(quarters[hub]);
    const uint32_t floor = sooner(sooner(floors[0] + offsets[0], floors[1] + offsets[1]),
                                  sooner(floors[2] + offsets[2], floors[3] + offsets[3]));
    group.list[kept] = hub;
    kept += (floor << kHubFloorShift) + time_onwards(group.hubs->in_label(hub)) < group.slack ? 1 : 0;
  }
  group.listed = kept;
}

void LabelFan::search(const Costs& costs, BlockEnd& target, bool is_first) {
  prefetch_exactly(labels_->quarters(*target.block, kEntries), target.block->hub_count(kEntries) * sizeof(Quarters));
  Step* const climb = start_climb(*labels_, target, kEntries, arena_);
  plan_climbs(costs, {&climb, 1}, UINT32_MAX, arena_);
  const Group* beside_target = nullptr;
  for (Group& group : groups_) {
    const SharedHubs& hubs = group.hubs.emplace(*group.block, *target.block);
    prefetch_exactly(labels_->floors(*group.block, kExits), hubs.common + hubs.parting);
    if (group.block != target.block) continue;
    beside_target = &group;
    for (const Foot* foot = group.feet; foot != nullptr; foot = foot->next_in_group)
      prefetch_cells(labels_->blocks(), *foot->leaf);
  }
  if (is_first) leave_blocks();
  start_target(target);

  for (Group& group : groups_) list_likely(group);
  if (beside_target != nullptr) search_inside(costs, *beside_target, *climb);
  learn_wanted(target);
  for (Group& group : groups_) try_listed(group);

  // A source that the likely hubs have not reached would let every hub in. Its group first tries as far as the others.
  uint32_t usual_slack = target_least_ + kLeastGuessMs;
  for (Group& group : groups_) {
    find_slack(group);
    if (group.is_reached) usual_slack = std::max(usual_slack, group.slack);
  }
  for (Group& group : groups_) {
    if (group.is_reached) continue;
    group.slack = usual_slack;
    group.offsets = 0;
  }
  try_rest(groups_, target);
  for (Group& group : groups_) {
    if (group.is_reached) continue;
    find_slack(group);
    if (group.slack > usual_slack) try_rest({&group, 1}, target);
  }
  from_border_ = sooner(from_border_, from_hubs_[kBorderHub]);
}

void LabelFan::try_rest(std::span<Group> groups, const BlockEnd& target) {
  for (Group& group : groups) list_rest(group);
  for (Group& group : groups) {
    keep_hopeful(group, [&](uint32_t hub) { return (uint32_t{in_floors_[hub]} << kHubFloorShift) + target_least_; });
    want_listed(group);
  }
  learn_wanted(target);
  for (Group& group : groups) keep_hopeful(group, [&](uint32_t hub) { return from_hubs_[hub]; });
  pipeline(
      groups, kGroupsAhead, [&](const Group& group) { prefetch_listed(group); },
      [&](Group& group) { try_listed(group); });
}

void LabelFan::start_target(BlockEnd& target) {
  finish_climb(target, arena_);
  const uint32_t hubs = target.block->hub_count(kEntries);
  in_columns_ = labels_->columns(*target.block, kEntries);
  in_floors_ = arena_.take<uint8_t>(hubs);
  kernels::raise_floors(in_floors_, labels_->quarters(*target.block, kEntries), hubs,
                        kernels::quarter_offsets(target.times, in_columns_.height, target.least));
  target_least_ = target.least;
  from_hubs_ = take_times(hubs, arena_);
  wanted_ = {arena_.take<uint32_t>(hubs + 1), 1};
  wanted_.front() = kBorderHub;
  from_hubs_[kBorderHub] = kFar;
}

void LabelFan::list_likely(Group& group) {
  const SharedHubs& hubs = *group.hubs;
  group.times = take_times(group.block->boundary[kExits], arena_);
  group.list = arena_.take<uint32_t>(hubs.common + hubs.parting);
  const uint8_t* const out = labels_->floors(*group.block, kExits) + hubs.common;
  const uint8_t* const in = in_floors_ + hubs.first_parting_in;
  group.likely = kernels::least_floor_sum(out, in, hubs.parting) + kLikelyUnits;
  group.listed =
      kernels::list_floor_sums(group.list, out, in, {hubs.common, hubs.parting}, 0, group.likely) - group.list;
  want_listed(group);
  prefetch_listed(group);
}

// The paths that stay in the target's block.
void LabelFan::search_inside(const Costs& costs, const Group& group, const Step& target) {
  auto* const feet = arena_.take<FanSearch::Foot>(feet_.size());
  size_t count = 0;
  for (const Foot* foot = group.feet; foot != nullptr; foot = foot->next_in_group)
    feet[count++] = {foot->position, foot->source};
  inside_.run_within(costs, target, {feet, count}, times_);
}

// A hub helps only if it is nearer to some exit than a source has time to spare on getting there.
void LabelFan::find_slack(Group& group) {
  const uint32_t exits = group.block->boundary[kExits];
  uint32_t* const lateness = take_times(exits, arena_);
  uint32_t least = kNoPath;
  group.is_reached = true;
  for (const Foot* foot = group.feet; foot != nullptr; foot = foot->next_in_group) {
    least = kernels::lower_by_lead(lateness, foot->times, exits, kFar - times_[foot->source]);
    group.is_reached &= times_[foot->source] < kFar;
  }
  group.slack = kFar - sooner(least, kFar);
  group.offsets = kernels::quarter_offsets(lateness, exits, least);
}

void LabelFan::list_rest(Group& group) {
  group.listed = 0;
  if (group.slack <= target_least_) return;
  const SharedHubs& hubs = *group.hubs;
  const uint32_t first = group.block->first_cut_hub(), high = (group.slack - target_least_) >> kHubFloorShift;
  const uint8_t* const out = labels_->floors(*group.block, kExits);
  uint32_t* end =
      kernels::list_floor_sums(group.list, out + first, in_floors_ + first, {first, hubs.common - first}, 0, high);
  end = kernels::list_floor_sums(end, out + hubs.common, in_floors_ + hubs.first_parting_in,
                                 {hubs.common, hubs.parting}, group.likely + 1, high);
  group.listed = end - group.list;
  const Quarters* const quarters = labels_->quarters(*group.block, kExits);
  for (const uint32_t hub : std::span{group.list, group.listed}) prefetch(quarters + hub);
}

void LabelFan::want_listed(const Group& group) {
  uint32_t* const wanted = wanted_.data();
  size_t count = wanted_.size();
  for (const uint32_t out_hub : std::span{group.list, group.listed}) {
    const uint32_t hub = wanted[count] = group.hubs->in_label(out_hub);
    count += from_hubs_[hub] == kUnknown ? 1 : 0;
    from_hubs_[hub] = sooner(from_hubs_[hub], kFar);
  }
  wanted_ = {wanted, count};
}

void LabelFan::learn_wanted(const BlockEnd& target) {
  for (const uint32_t hub : wanted_) prefetch_exactly(in_columns_[hub], in_columns_.bytes());
  auto* const found = arena_.take<uint32_t>(wanted_.size());
  kernels::join_columns(found, target.times, in_columns_, wanted_);
  for (size_t i = 0; i < wanted_.size(); ++i) from_hubs_[wanted_[i]] = found[i];
  wanted_ = wanted_.first(0);
}

void LabelFan::prefetch_listed(const Group& group) const {
  const kernels::Columns columns = labels_->columns(*group.block, kExits);
  for (const uint32_t hub : std::span{group.list, group.listed}) prefetch_exactly(columns[hub], columns.bytes());
}

void LabelFan::try_listed(Group& group) {
  if (group.listed == 0) return;
  auto* const onwards = arena_.take<uint32_t>(group.listed);
  for (uint32_t i = 0; i < group.listed; ++i) onwards[i] = from_hubs_[group.hubs->in_label(group.list[i])];
  const kernels::Columns columns = labels_->columns(*group.block, kExits);
  kernels::relax_by_columns(group.times, columns, {group.list, group.listed}, onwards);
  for (const Foot* foot = group.feet; foot != nullptr; foot = foot->next_in_group) {
    times_[foot->source] =
        sooner(times_[foot->source], kernels::least_padded_sum(foot->times, group.times, columns.height));
  }
}

void LabelFan::doubt_near_border() {
  for (const Group& group : groups_) {
    const uint32_t floor =
        (uint32_t{labels_->floors(*group.block, kExits)[kBorderHub]} << kHubFloorShift) + from_border_;
    for (const Foot* foot = group.feet; foot != nullptr; foot = foot->next_in_group) {
      uint32_t& time = times_[foot->source];
      if (floor + foot->least > time) continue;
      uint32_t to_border = 0;
      kernels::join_columns(&to_border, foot->times, labels_->columns(*group.block, kExits), {&kBorderHub, 1});
      if (to_border + from_border_ <= time) time = kFar;
    }
  }
}

}  // namespace kestrel::overlay
