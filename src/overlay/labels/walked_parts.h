// The lengths of the parts of a fan's paths that lie within blocks, in a region that has labels but no stored lengths.
//
// The parts up to the target's block are legs, and a PathTree measures those within it. That takes about twice as long
// as reading them, and half as long as a tree of the whole paths. See journal/block-lengths.md.
#pragma once

#include <vector>

#include "overlay/labels/hub_walker.h"
#include "overlay/labels/label_fan.h"
#include "overlay/labels/legs.h"
#include "overlay/search/path_tree.h"

namespace kestrel::overlay {

// It has the steps of StoredParts in fan_lengths.cc. Borrows the fan, and holds scratch space.
class WalkedParts {
 public:
  // An index of a leg.
  using ToExit = uint32_t;
  struct Through {
    uint32_t hop = 0;
  };

  explicit WalkedParts(LabelFan& fan) : fan_(fan) {}

  // Call it first, once the fan has run to one block.
  void reset(const Costs& costs, std::vector<RegionId>& regions);

  void for_each_way(const LabelFan::Group& /*group*/, const LabelFan::Foot& foot, uint32_t exit, const auto& use) {
    const uint32_t from_head = foot.times[exit] - Departure{*fan_.labels, *foot.leaf, foot.position}.to_head;
    use(add_leg({foot.position.segment, foot.leaf, exit, from_head}));
  }
  Through add_hop(const Hop& hop) {
    fan_.labels->prefetch_slot(hop);
    hops_.push_back({hop});
    return {static_cast<uint32_t>(hops_.size() - 1)};
  }
  uint32_t add_entry(uint32_t place);
  void add_feet(std::span<const uint32_t> times) { times_ = times; }
  void expect_block(const Block& /*block*/) const {}
  void work_meanwhile() const {}

  // Takes in the lengths of the paths that stay in the target's block.
  void measure(std::span<uint64_t> lengths_cm);
  uint64_t length_of(ToExit leg) const { return legs_[leg].length_cm.value_or(PathTree::kUntold); }
  uint64_t length_of(Through through) const { return hops_[through.hop].length_cm; }
  uint64_t length_from_entry(uint32_t entry) const { return entries_[entry].length_cm; }

 private:
  struct WalkedHop {
    Hop hop;
    // Unless its length has been kept.
    std::optional<uint32_t> leg;
    uint64_t length_cm = 0;
  };

  uint32_t add_leg(const Leg& leg) {
    legs_.push_back(leg);
    return legs_.size() - 1;
  }
  void measure_hops_and_starts();
  void measure_last_block(std::span<uint64_t> lengths_cm);

  LabelFan& fan_;
  FanSearch last_block_{fan_.arena};
  PathTree tree_{last_block_, fan_.arena};
  const Costs* costs_ = nullptr;
  std::vector<RegionId>* regions_ = nullptr;
  std::span<const uint32_t> times_;
  std::vector<Leg> legs_;
  std::vector<WalkedHop> hops_;
  std::vector<PathTree::Entry> entries_;
};

}  // namespace kestrel::overlay
