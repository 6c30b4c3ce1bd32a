#include "overlay/labels/hub_search.h"

namespace kestrel::overlay {
namespace {

// The first round tries the hubs whose floors are within so many units of the least.
constexpr uint32_t kLikelyUnits = 4;

// The search between one block of the source and one of the target. The first round gives a good time, and the second
// tries every hub whose floors leave it a chance.
class BlockPair {
 public:
  BlockPair(const RegionLabels& labels, const BlockEnd& source, const BlockEnd& target, Arena& arena)
      : labels_(labels),
        source_(source),
        target_(target),
        hubs_(*source.block, *target.block),
        out_floors_(labels.floors(*source.block, kExits)),
        in_floors_(labels.floors(*target.block, kEntries)),
        out_(labels.columns(*source.block, kExits)),
        in_(labels.columns(*target.block, kEntries)),
        list_(arena.take<uint32_t>(hubs_.common + hubs_.parting)) {
    prefetch_exactly(out_floors_, hubs_.common + hubs_.parting);
    prefetch_exactly(in_floors_, hubs_.common);
    prefetch_exactly(in_floors_ + hubs_.first_parting_in, hubs_.parting);
    out_.prefetch_refs({hubs_.common, hubs_.parting});
    in_.prefetch_refs({hubs_.first_parting_in, hubs_.parting});
  }

  // Needs no times of the ends yet, so the columns load while those are found.
  void list_likely() {
    likely_ = kernels::least_floor_sum(out_floors_ + hubs_.common, in_floors_ + hubs_.first_parting_in, hubs_.parting) +
              kLikelyUnits;
    load(list_parting(list_, 0, likely_));
  }

  void search(HubMeeting& best, Arena& arena) {
    try_listed(best, arena);
    if (uint64_t{source_.least} + target_.least > best.time()) return;
    const uint32_t slack = (best.time() - source_.least - target_.least) >> kHubFloorShift;
    const uint32_t first = source_.block->first_cut_hub();
    uint32_t* end = kernels::list_floor_sums(list_, out_floors_, in_floors_, {kBorderHub, 1}, 0, slack);
    end =
        kernels::list_floor_sums(end, out_floors_ + first, in_floors_ + first, {first, hubs_.common - first}, 0, slack);
    load(list_parting(end, likely_ + 1, slack));
    try_listed(best, arena);
  }

 private:
  uint32_t* list_parting(uint32_t* out, uint32_t low, uint32_t high) const {
    return kernels::list_floor_sums(out, out_floors_ + hubs_.common, in_floors_ + hubs_.first_parting_in,
                                    {hubs_.common, hubs_.parting}, low, high);
  }

  void load(const uint32_t* end) {
    listed_ = {list_, end};
    for (const uint32_t hub : listed_) {
      out_.prefetch(hub);
      in_.prefetch(hubs_.in_label(hub));
    }
  }

  void try_listed(HubMeeting& best, Arena& arena) const {
    const size_t count = listed_.size();
    auto* const in_hubs = arena.take<uint32_t>(3 * count);
    uint32_t *const to_hubs = in_hubs + count, *const from_hubs = to_hubs + count;
    for (size_t i = 0; i < count; ++i) in_hubs[i] = hubs_.in_label(listed_[i]);
    kernels::join_columns(to_hubs, source_.times, out_, listed_);
    kernels::join_columns(from_hubs, target_.times, in_, {in_hubs, count});
    for (size_t i = 0; i < count; ++i) {
      const uint32_t time = to_hubs[i] + from_hubs[i];
      if (time > best.time()) continue;
      const bool is_only = time < best.time();
      // The border's time is only a lower bound, so it must win its ties to be noticed.
      if (is_only || listed_[i] == kBorderHub) {
        best = {&labels_, &source_, &target_, listed_[i], in_hubs[i], to_hubs[i], from_hubs[i]};
      }
      best.is_only = is_only;
    }
  }

  const RegionLabels& labels_;
  const BlockEnd& source_;
  const BlockEnd& target_;
  const SharedHubs hubs_;
  const uint8_t* const out_floors_;
  const uint8_t* const in_floors_;
  const kernels::HubColumns out_;
  const kernels::HubColumns in_;
  uint32_t* const list_;
  kernels::Hubs listed_;
  uint32_t likely_ = 0;
};

// A prefetch that misses the TLB holds up all that follows it, so such misses overlap only if they come one right after
// another. These functions ask for one line of each array that the next steps read.
void touch_blocks(const RegionLabels& labels, const BlockLeaf& source, const BlockLeaf& target, bool for_path) {
  const Blocks& blocks = labels.blocks();
  for (const BlockLeaf* leaf : {&source, &target}) {
    prefetch(&blocks.blocks[leaf->block]);
    prefetch(labels.words() + blocks.segments.index_of(leaf->first_segment));
  }
  prefetch(labels.words() + source.first_word);
  prefetch(blocks.cells + target.block_cell);
  prefetch(for_path ? static_cast<const void*>(blocks.cells + source.block_cell) : labels.table(source).first);
}

void touch_insides(const RegionLabels& labels, const BlockLeaf& source, const BlockLeaf& target, bool for_path) {
  const Blocks& blocks = labels.blocks();
  const Block &from = blocks.blocks[source.block], &to = blocks.blocks[target.block];
  prefetch(labels.floors(from, kExits));
  prefetch(labels.floors(to, kEntries));
  touch_climb(labels, target);
  if (!for_path) return;
  touch_climb(labels, source);
  prefetch_exactly(blocks.links_of(from, kExits), from.boundary[kExits] * sizeof(BlockLink));
  prefetch_exactly(blocks.links_of(to, kEntries), to.boundary[kEntries] * sizeof(BlockLink));
}

}  // namespace

std::optional<HubMeeting> meet_at_hub(const Costs& costs, const End& source, const End& target, bool for_path,
                                      Arena& arena) {
  const RegionLabels* const labels = labels_at(costs, source);
  if (labels == nullptr || target.label != nullptr || target.positions.empty()) return std::nullopt;
  const Blocks& blocks = labels->blocks();
  if (!blocks.segments.contains(target.positions.front().segment)) return std::nullopt;

  for (const End* end : {&target, &source}) blocks.prefetch_leaf_of(end->positions.front().segment);
  const BlockLeaf& source_leaf = blocks.leaf_of(source.positions.front().segment);
  const BlockLeaf& target_leaf = blocks.leaf_of(target.positions.front().segment);
  touch_blocks(*labels, source_leaf, target_leaf, for_path);
  const std::span<BlockEnd> targets = split_by_block(blocks, target.positions, true, arena);
  const std::span<BlockEnd> sources = split_by_block(blocks, source.positions, for_path, arena);
  for (const map::Position position : for_path ? std::span<const map::Position>{} : source.positions) {
    prefetch_leaving(*labels, blocks.leaf_of(position.segment), position.segment);
  }
  touch_insides(*labels, source_leaf, target_leaf, for_path);

  const std::span pairs{arena.take<BlockPair>(sources.size() * targets.size()), sources.size() * targets.size()};
  for (size_t i = 0; i < pairs.size(); ++i) {
    const BlockEnd &from = sources[i / targets.size()], &to = targets[i % targets.size()];
    if (from.block == to.block) return std::nullopt;
    new (&pairs[i]) BlockPair{*labels, from, to, arena};
  }
  Step** const climbs = arena.take<Step*>(sources.size() + targets.size());
  size_t count = 0;
  for (BlockEnd& end : targets) climbs[count++] = start_climb(*labels, end, kEntries, arena);
  for (BlockEnd& end : for_path ? sources : std::span<BlockEnd>{})
    climbs[count++] = start_climb(*labels, end, kExits, arena);
  plan_climbs(costs, {climbs, count}, UINT32_MAX, arena);

  for (BlockPair& pair : pairs) pair.list_likely();
  for (BlockEnd& end : sources) for_path ? finish_climb(end, arena) : leave_by_tables(*labels, end, arena);
  for (BlockEnd& end : targets) finish_climb(end, arena);
  HubMeeting best;
  for (BlockPair& pair : pairs) pair.search(best, arena);
  if (best.time() >= kFar || best.out_hub == kBorderHub) return std::nullopt;
  return best;
}

// Each loop takes one of meet_at_hub's first dependent steps for all the trips. Its later ones overlap well already.
void expect_at_hubs(const Costs& costs, std::span<const ComingTrip> trips, Arena& arena) {
  struct Expected : ComingTrip {
    const RegionLabels* labels;
    const BlockLeaf* source_leaf;
    const BlockLeaf* target_leaf;
  };
  if (costs.labels.empty()) return;
  std::span all{arena.take<Expected>(trips.size()), 0};
  for (const ComingTrip& trip : trips) {
    const RegionLabels* const labels = costs.labels[costs.map().region_of(trip.source)].get();
    if (labels == nullptr || !labels->blocks().segments.contains(trip.target)) continue;
    for (const SegmentId end : {trip.source, trip.target}) labels->blocks().prefetch_leaf_of(end);
    all = {all.data(), all.size() + 1};
    all.back() = {trip, labels};
  }
  for (Expected& trip : all) {
    prefetch(trip.source_leaf = &trip.labels->blocks().leaf_of(trip.source));
    prefetch(trip.target_leaf = &trip.labels->blocks().leaf_of(trip.target));
  }
  for (const Expected& trip : all) {
    const Blocks& blocks = trip.labels->blocks();
    touch_blocks(*trip.labels, *trip.source_leaf, *trip.target_leaf, trip.needs_path);
    prefetch_exactly(&blocks.blocks[trip.source_leaf->block], sizeof(Block));
    prefetch_exactly(&blocks.blocks[trip.target_leaf->block], sizeof(Block));
    prefetch_cells(blocks, *trip.target_leaf);
    trip.needs_path ? prefetch_cells(blocks, *trip.source_leaf)
                    : prefetch_leaving(*trip.labels, *trip.source_leaf, trip.source);
  }
}

}  // namespace kestrel::overlay
