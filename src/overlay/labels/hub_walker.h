#pragma once

#include <optional>

#include "overlay/labels/block_end.h"

namespace kestrel::overlay {

// Follows one hub's column from block to block: by exits from the source, or by entries back from the target. Each step
// starts loading what the next reads, so two walkers in turn overlap their cache misses.
class HubWalker {
 public:
  HubWalker(const RegionLabels& labels, Boundary by, const BlockEnd& end, uint32_t hub, uint32_t time)
      : labels_(labels), by_(by), block_(end.block), hub_(hub), left_(time) {
    if (by == kEntries) locate_hub();
    is_lost_ = !pick(end.times);
  }
  // Starts a walk that goes on from an exit of a block.
  HubWalker(const RegionLabels& labels, const Block& block, uint32_t exit, uint32_t hub, uint32_t time)
      : labels_(labels), by_(kExits), block_(&block), hub_(hub), left_(time), place_(exit) {
    prefetch(&labels.blocks().links_of(block, kExits)[exit]);
  }
  // Back from one of the region's exits, whose block it has to cross first.
  HubWalker(const RegionLabels& labels, BlockLink exit, uint32_t hub, uint32_t time)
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

  const Block& block() const { return *block_; }

  // Calling this before the next method is optional.
  void find_next_block() const {
    if (is_done()) return;
    const Blocks& blocks = labels_.blocks();
    prefetch_exactly(&blocks.blocks[blocks.links_of(*block_, by_)[place_].block], sizeof(Block));
  }

  void enter_next_block() {
    if (is_done()) return;
    const BlockLink link = labels_.blocks().links_of(*block_, by_)[place_];
    block_ = &labels_.blocks().blocks[link.block];
    place_ = link.place;
    if (by_ == kEntries) renumber_hub();
    const kernels::HubColumns columns = labels_.columns(*block_, by_);
    prefetch(columns.refs + hub_ * kRefBytes);
    prefetch(labels_.through(*block_, by_, place_));
  }

  // Optional, between the other two.
  void load_column() const {
    if (is_done()) return;
    const kernels::HubColumns columns = labels_.columns(*block_, by_);
    prefetch(labels_.through(*block_, by_, place_), columns.height * sizeof(uint32_t));
    columns.prefetch(hub_);
  }
  // Starts loading the block's links. It spares a walker that is nearly alone the wait for the one link that it will
  // take.
  void load_links() const {
    if (!is_done())
      prefetch_exactly(labels_.blocks().links_of(*block_, by_), block_->boundary[by_] * sizeof(BlockLink));
  }

  // Nothing if it was done, or is now lost.
  std::optional<Hop> cross_block() {
    if (is_done()) return std::nullopt;
    const uint32_t from = place_, before = left_;
    is_lost_ = !pick(labels_.through(*block_, by_, from));
    if (is_lost_) return std::nullopt;
    return Hop{&labels_, block_, by_ == kExits ? from : place_, by_ == kExits ? place_ : from, before - left_};
  }

 private:
  bool pick(const uint32_t* times) {
    const kernels::HubColumns columns = labels_.columns(*block_, by_);
    const std::optional<uint32_t> place = kernels::find_only_sum(times, columns[hub_], columns.height, left_);
    if (!place) return false;
    place_ = *place;
    left_ -= times[place_];
    prefetch(&labels_.blocks().links_of(*block_, by_)[place_]);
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

}  // namespace kestrel::overlay
