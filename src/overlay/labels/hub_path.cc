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
    const kernels::Columns columns = labels_.columns(*block_, by_);
    prefetch_exactly(labels_.through(*block_, by_, place_), columns.height * sizeof(uint32_t));
    prefetch_exactly(columns[hub_], columns.bytes());
    prefetch_exactly(labels_.blocks().links_of(*block_, by_), columns.height * sizeof(BlockLink));
  }

  void cross_block(std::vector<Hop>& hops) {
    if (is_done()) return;
    const uint32_t from = place_, before = left_;
    is_lost_ = !pick(labels_.through(*block_, by_, from));
    if (is_lost_) return;
    hops.push_back({block_, by_ == kExits ? from : place_, by_ == kExits ? place_ : from, before - left_});
    labels_.prefetch_slot(hops.back());
  }

 private:
  bool pick(const uint32_t* times) {
    const kernels::Columns columns = labels_.columns(*block_, by_);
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
    const bool leaves = hub_ < block_->hubs.leaving;
    const auto first_at = [&](int depth) -> uint32_t {
      return leaves ? block_->above[depth].leaving : block_->hubs.leaving + block_->above[depth].entering;
    };
    while (first_at(depth_ + 1) <= hub_) ++depth_;
    index_on_cut_ = hub_ - first_at(depth_);
    leaves_right_ = is_on_right() == leaves;
  }
  void renumber_hub() {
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

}  // namespace kestrel::overlay
