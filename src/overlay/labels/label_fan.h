// Many sources to one target, as in a matching call, by labels.
//
// The sources are grouped by block. Each group gets the times from its block's exits to the target, by the hubs that
// may matter to any of its sources, and the times from those hubs to the target are found once for all groups.
#pragma once

#include <vector>

#include "overlay/labels/block_end.h"
#include "overlay/search/fan_search.h"

namespace kestrel::overlay {

// Borrows the arena, and clears it for each call.
class LabelFan {
 public:
  explicit LabelFan(Arena& arena) : arena_(arena) {}

  // Gives each source its time, or kNoPath where labels cannot tell: it is in another region, its time is kFar or more,
  // or a path that leaves the region might be as fast. False, and writes nothing, if the target's region has no labels.
  bool run(const Costs& costs, std::span<const End> sources, const End& target, std::span<uint32_t> times);

 private:
  // One position of a source.
  struct Foot {
    map::Position position;
    uint32_t source = 0;
    const BlockLeaf* leaf = nullptr;
    // Padded: to its block's exits.
    uint32_t* times = nullptr;
    uint32_t least = 0;
    Foot* next_in_group = nullptr;
  };

  struct Group {
    const Block* block = nullptr;
    Foot* feet = nullptr;
    // The rest is for one block of the target.
    std::optional<SharedHubs> hubs;
    // Padded: from the exits to the target, by the hubs tried so far.
    uint32_t* times = nullptr;
    // The hubs to try next.
    uint32_t* list = nullptr;
    uint32_t listed = 0;
    // The first round took the sums of floors up to `likely`. The second takes hubs that may be within `slack` of an
    // exit.
    uint32_t likely = 0;
    uint32_t slack = 0;
    // How much less slack the exits of each quarter have.
    Quarters offsets = 0;
    // Whether all its sources have a time.
    bool is_reached = false;
  };

  void list_feet(std::span<const End> sources);
  void group_feet();
  void leave_blocks();
  void search(const Costs& costs, BlockEnd& target, bool is_first);
  void start_target(BlockEnd& target);
  void list_likely(Group& group);
  void search_inside(const Costs& costs, const Group& group, const Step& target);
  void find_slack(Group& group);
  void try_rest(std::span<Group> groups, const BlockEnd& target);
  void list_rest(Group& group);
  void want_listed(const Group& group);
  void learn_wanted(const BlockEnd& target);
  void keep_hopeful(Group& group, const auto& time_onwards);
  void prefetch_listed(const Group& group) const;
  void try_listed(Group& group);
  void doubt_near_border();

  Arena& arena_;
  FanSearch inside_{arena_};
  const RegionLabels* labels_ = nullptr;
  std::span<uint32_t> times_;
  std::span<Foot> feet_;
  std::vector<Group> groups_;
  // For each in-label of the target's block: its floor, raised for the target's place in the block, and the time from
  // its hub to the target, or kUnknown.
  uint8_t* in_floors_ = nullptr;
  uint32_t* from_hubs_ = nullptr;
  kernels::Columns in_columns_;
  std::span<uint32_t> wanted_;
  uint32_t target_least_ = 0;
  // From the region's border to the target.
  uint32_t from_border_ = kFar;
};

}  // namespace kestrel::overlay
