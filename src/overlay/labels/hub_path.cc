#include "overlay/labels/hub_path.h"

namespace kestrel::overlay {
namespace {

// Follows one hub's column from block to block: by exits from the source, or by entries back from the target. Each step
// starts loading what the next reads, so two walkers in turn overlap their cache misses.
class Walker {
 public:
  Walker(const RegionLabels& labels, Boundary by, const BlockEnd& end, uint32_t hub, uint32_t time)
      : labels_(labels), by_(by), block_(end.block), hub_(hub), left_(time) {
    if (by == kEntries) locate_hub();
    is_lost_ = !pick(end.times);
  }
  // Back from one of the region's exits, whose block it has to cross first.
  Walker(const RegionLabels& labels, BlockLink exit, uint32_t hub, uint32_t time)
      : labels_(labels),
        by_(kEntries),
        block_(&labels.blocks().blocks[exit.block]),
        hub_(hub),
        left_(time),
        place_(exit.place) {}

  bool is_lost() const { return is_lost_; }
  bool is_done() const { return is_lost_ || left_ == 0; }
  // On the boundary of the block that it is in.
  uint32_t place() const { return place_; }

  void enter_next_block() {
    if (is_done()) return;
    const BlockLink link = labels_.blocks().links_of(*block_, by_)[place_];
    block_ = &labels_.blocks().blocks[link.block];
    place_ = link.place;
    if (by_ == kEntries) renumber_hub();
    const kernels::HubColumns columns = labels_.columns(*block_, by_);
    prefetch_exactly(labels_.through(*block_, by_, place_), columns.height * sizeof(uint32_t));
    columns.prefetch_refs({hub_, 1});
    prefetch_exactly(labels_.blocks().links_of(*block_, by_), columns.height * sizeof(BlockLink));
  }

  void cross_block(std::vector<Hop>& hops) {
    if (is_done()) return;
    const uint32_t from = place_, before = left_;
    is_lost_ = !pick(labels_.through(*block_, by_, from));
    if (is_lost_) return;
    hops.push_back({&labels_, block_, by_ == kExits ? from : place_, by_ == kExits ? place_ : from, before - left_});
    labels_.prefetch_slot(hops.back());
  }

 private:
  bool pick(const uint32_t* times) {
    const kernels::HubColumns columns = labels_.columns(*block_, by_);
    const std::optional<uint32_t> place = kernels::find_only_sum(times, columns[hub_], columns.height, left_);
    if (!place) return false;
    place_ = *place;
    left_ -= times[place_];
    const Blocks& blocks = labels_.blocks();
    if (left_ != 0) prefetch_exactly(&blocks.blocks[blocks.links_of(*block_, by_)[place_].block], sizeof(Block));
    return true;
  }

  // The way to the hub stays on one side of its cut, where it has one number. The way from it may cross that cut.
  void locate_hub() {
    if (hub_ < block_->first_cut_hub()) return;
    const bool leaves = hub_ < block_->hubs.leaving;
    const auto first_at = [&](int depth) -> uint32_t {
      return leaves ? block_->above[depth].leaving : block_->hubs.leaving + block_->above[depth].entering;
    };
    while (first_at(depth_ + 1) <= hub_) ++depth_;
    index_on_cut_ = hub_ - first_at(depth_);
    leaves_right_ = is_on_right() == leaves;
  }
  void renumber_hub() {
    if (hub_ < block_->first_cut_hub()) return;
    const Block::Hubs above = block_->above[depth_];
    hub_ = index_on_cut_ + (is_on_right() == leaves_right_ ? above.leaving : block_->hubs.leaving + above.entering);
  }
  bool is_on_right() const { return (block_->path >> (31 - depth_) & 1) != 0; }

  const RegionLabels& labels_;
  const Boundary by_;
  const Block* block_;
  uint32_t hub_;
  // The time between the place and the hub.
  uint32_t left_;
  uint32_t place_ = 0;
  bool is_lost_ = false;
  int depth_ = 0;
  uint32_t index_on_cut_ = 0;
  bool leaves_right_ = false;
};

void walk_on(Walker& walker, std::vector<Hop>& hops) {
  while (!walker.is_done()) {
    walker.enter_next_block();
    walker.cross_block(hops);
  }
}

}  // namespace

bool HubPath::trace(const HubMeeting& meeting) {
  if (!meeting.is_only) return false;
  prefetch(meeting.labels->blocks().links_of(*meeting.target->block, kEntries));
  Walker forwards{*meeting.labels, kExits, *meeting.source, meeting.out_hub, meeting.to_hub};
  Walker backwards{*meeting.labels, kEntries, *meeting.target, meeting.in_hub, meeting.from_hub};
  source_ = {meeting.source->step, forwards.place()};
  target_ = {meeting.target->step, backwards.place()};
  hops_.clear();
  backwards_.clear();
  while (!forwards.is_done() || !backwards.is_done()) {
    forwards.enter_next_block();
    backwards.enter_next_block();
    forwards.cross_block(hops_);
    backwards.cross_block(backwards_);
  }
  hops_.insert(hops_.end(), backwards_.rbegin(), backwards_.rend());
  return !forwards.is_lost() && !backwards.is_lost();
}

bool HubPath::trace(const Costs& costs, const BorderSearch& search, std::span<const Passage> passages) {
  const BorderEnd &from = search.end(kExits), &to = search.end(kEntries);
  const BlockEnd* const source = from.only_block_for(passages.front().exit_place);
  const BlockEnd* const target = to.only_block_for(passages.back().entry_place);
  if (source == nullptr || target == nullptr) return false;

  hops_.clear();
  const uint32_t exit = passages.front().exit_place, entry = passages.back().entry_place;
  Walker forwards{*from.labels, kExits, *source, kFirstBorderHub + exit, from.label.times_ms[exit]};
  source_ = {source->step, forwards.place()};
  walk_on(forwards, hops_);
  for (const Passage& passage : passages.subspan(1, passages.size() - 2)) {
    if (!trace_through(costs, passage)) return false;
  }
  Walker backwards{*to.labels, kEntries, *target, kFirstBorderHub + entry, to.label.times_ms[entry]};
  target_ = {target->step, backwards.place()};
  const size_t first = hops_.size();
  walk_on(backwards, hops_);
  std::reverse(hops_.begin() + first, hops_.end());
  return !forwards.is_lost() && !backwards.is_lost();
}

bool HubPath::trace_through(const Costs& costs, const Passage& passage) {
  const RegionLabels* const labels = costs.labels[passage.region].get();
  if (labels == nullptr) return false;
  const std::vector<BlockLink>& exits = labels->blocks().exits;
  const uint32_t time =
      costs.top->border(passage.region).times_ms[passage.entry_place * exits.size() + passage.exit_place];
  if (time >= kFar) return false;
  const size_t first = hops_.size();
  Walker backwards{*labels, exits[passage.exit_place], kFirstBorderHub + passage.entry_place, time};
  backwards.cross_block(hops_);
  walk_on(backwards, hops_);
  std::reverse(hops_.begin() + first, hops_.end());
  return !backwards.is_lost();
}

}  // namespace kestrel::overlay
