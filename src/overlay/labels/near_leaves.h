#pragma once

#include <boost/container/static_vector.hpp>

#include "overlay/labels/region_labels.h"

namespace kestrel::overlay {

// Numbers the leaves of all the regions that one GateSearch comes to. Those of its *home* keep their own numbers, and
// the exits of all are numbered as its LeafExits says. Borrows its arguments.
class NearLeaves {
 public:
  struct Leaf {
    const BlockLeaf& shape() const { return labels->blocks().leaves[number]; }
    const LeafPart& part() const { return labels->blocks().leaf_parts[number]; }
    CellCosts cell() const { return {labels->blocks().cells + part().cell, labels->words()}; }

    const RegionLabels* labels = nullptr;
    // Within its region.
    uint32_t number = 0;
  };
  struct Exit {
    uint32_t leaf = 0;
    uint32_t exit = 0;
  };

  // With no costs it keeps to its home.
  NearLeaves(const RegionLabels& home, const Costs* costs)
      : home_(home), costs_(costs), numbers_(home.blocks().leaf_exits), count_(numbers_.outside + 1) {}

  // This stands for any leaf of a region that has no lengths here.
  uint32_t outside() const { return numbers_.outside; }
  bool is_at_home(uint32_t leaf) const { return leaf < outside(); }
  bool has_left_home() const { return !others_.empty(); }
  bool may_leave_home() const { return costs_ != nullptr; }
  // All numbers so far are below this.
  uint32_t count() const { return count_; }

  uint32_t leaf_of(SegmentId id) {
    return home_.blocks().segments.contains(id) ? home_.blocks().leaf_number(id) : leaf_abroad(id);
  }
  Leaf operator[](uint32_t leaf) const { return is_at_home(leaf) ? Leaf{&home_, leaf} : abroad(leaf); }

  // Says which leaf an entry's segment leaves, and by which exit. This is for the links that name the outside.
  Exit exit_behind(uint32_t leaf, uint32_t entry);
  // Writes the links of a leaf that is not at home, in these numbers.
  void renumber_links(uint32_t leaf, uint32_t* links) const;

 private:
  struct Other {
    const RegionLabels* labels = nullptr;
    uint32_t first_leaf = 0;
  };

  uint32_t leaf_abroad(SegmentId id);
  Leaf abroad(uint32_t leaf) const;

  const RegionLabels& home_;
  const Costs* const costs_;
  const LeafExits numbers_;
  uint32_t count_;
  boost::container::static_vector<Other, 7> others_;
};

}  // namespace kestrel::overlay
