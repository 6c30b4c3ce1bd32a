#pragma once

#include <algorithm>
#include <vector>

#include "match/piece.h"

namespace kestrel::match {

// The first piece that leaves each of some junctions. A growing graph adds some for nearly every fix, and the standard
// library's table allocates for each.
class FirstPieces {
 public:
  // Not valid for any other junction.
  PieceId of(JunctionId junction) const { return slots_[slot_of(junction)].first; }

  // Takes one that it does not have.
  void add(JunctionId junction, PieceId first) {
    if (4 * ++count_ > slots_.size()) {
      for (const Slot& old : std::exchange(slots_, std::vector<Slot>(2 * slots_.size()))) {
        if (old.first.valid()) slots_[slot_of(old.junction)] = old;
      }
    }
    slots_[slot_of(junction)] = {junction, first};
  }
  void clear() {
    slots_.assign(kFewestSlots, Slot{});
    count_ = 0;
  }

 private:
  static constexpr size_t kFewestSlots = 64;

  struct Slot {
    JunctionId junction;
    PieceId first;
  };

  size_t slot_of(JunctionId junction) const {
    size_t slot = uint64_t{junction.value * 0x9e3779b1U} * slots_.size() >> 32;
    while (slots_[slot].junction != junction && slots_[slot].first.valid()) slot = (slot + 1) & (slots_.size() - 1);
    return slot;
  }

  // A power of two, of which at most a quarter are taken.
  std::vector<Slot> slots_ = std::vector<Slot>(kFewestSlots);
  size_t count_ = 0;
};

}  // namespace kestrel::match
