// Both ends descend into the largest cells that a short enough trip can pass. Vertices at which their times have the
// same sum lie on one plateau.
#include <queue>

#include "overlay/search/crossing.h"
#include "overlay/search/descent.h"

namespace kestrel::overlay {
namespace {

// In the region. More find the ends of plateaus more exactly.
constexpr int kMostCells = 24;
// Vertices at which a trip is as fast as the fastest may lie on that one, or on one that ties with it.
constexpr size_t kMostTies = 8;

struct Via {
  SegmentId segment(const map::Map& map) const {
    const Cell* at = cell;
    uint32_t place = vertex;
    if (at->kind == Cell::kLeaf) return SegmentId{at->segments.first.value + place};
    while (at->kind == Cell::kInner) {
      const ChildPlace below = in_child(*at, kExits, at == cell ? place : at->cut_size() + place);
      at = &at->child(below.side);
      place = *below.place;
    }
    return at->kind == Cell::kLeaf ? SegmentId{at->segments.first.value + at->exit_vertices()[place]}
                                   : map.exits(at->region)[place];
  }

  const Cell* cell = nullptr;
  // On its cut, or among a leaf's segments.
  uint32_t vertex = 0;
  uint32_t to_ms = 0;
};

// The first and the last vertex that give a trip one time.
struct Group {
  Plateau times() const { return {time_ms, first.to_ms, last.to_ms}; }

  uint32_t time_ms = 0;
  Via first;
  Via last;
};

class PlateauSearch {
 public:
  PlateauSearch(const Costs& costs, const Detours& wanted) : costs_(costs), wanted_(wanted) {}

  void descend(const Descent& source, const Descent& target) {
    offer(source, target);
    for (int cells = 0; !open_.empty();) {
      const auto [from, to] = open_.top();
      open_.pop();
      const bool is_in_region = from.cell().region.valid();
      if (is_in_region && cells == kMostCells) continue;
      cells += visit(from, to) && is_in_region ? 1 : 0;
    }
  }

  Plateaus best() {
    const auto rest = groups_.begin() + std::min<ptrdiff_t>(std::ssize(groups_), Detours::kMostPlateaus);
    std::ranges::partial_sort(groups_, rest, {}, [](const Group& group) { return group.times().rank(); });
    groups_.erase(rest, groups_.end());
    for (const Via& tie : ties_) groups_.push_back({wanted_.fastest_ms, tie, tie});
    std::vector<Plateau> plateaus;
    for (const Group& group : groups_) {
      Plateau& plateau = plateaus.emplace_back(group.times());
      plateau.first = group.first.segment(costs_.map());
      plateau.last = group.last.segment(costs_.map());
    }
    return {std::move(plateaus), std::move(regions_)};
  }

 private:
  struct Open {
    bool operator<(const Open& other) const { return from.cell().segments.size() < other.from.cell().segments.size(); }

    Descent from;
    Descent to;
  };

  void offer(const Descent& from, const Descent& to) {
    if (!from.is_reached() || !to.is_reached()) return;
    if (from.cell().kind != Cell::kRegion) return open_.push({from, to});
    regions_.push_back(from.cell().region);
    if (from.cell().region == wanted_.region) open_.push({from.entered(costs_), to.entered(costs_)});
  }

  // Returns whether a trip can pass any of the cell's own vertices.
  bool visit(const Descent& from, const Descent& to) {
    const Cell& cell = from.cell();
    bool has_any = false;
    if (cell.kind == Cell::kLeaf) {
      const uint32_t *const there = from.leaf_times().heads, *const onward = to.leaf_times().heads;
      for (uint32_t i = 0; i < cell.segments.size(); ++i) has_any |= add({&cell, i, there[i]}, there[i] + onward[i]);
      return has_any;
    }
    uint32_t *const there = from.cut_times(), *const onward = to.cut_times();
    for (uint32_t i = 0; i < cell.cut_size(); ++i) {
      if (add({&cell, i, there[i]}, there[i] + onward[i])) {
        has_any = true;
      } else {
        there[i] = onward[i] = kNoPath;
      }
    }
    for (const Side side : kSides) offer(from.child(side, there), to.child(side, onward));
    return has_any;
  }

  bool add(const Via& via, uint32_t time_ms) {
    if (time_ms > wanted_.limit_ms) return false;
    if (time_ms == wanted_.fastest_ms) {
      if (ties_.size() < kMostTies) ties_.push_back(via);
      return true;
    }
    size_t slot = time_ms * size_t{0x9e3779b1} >> 16;
    while (slots_[slot %= slots_.size()] != 0 && groups_[slots_[slot] - 1].time_ms != time_ms) ++slot;
    if (slots_[slot] != 0) {
      Group& group = groups_[slots_[slot] - 1];
      if (via.to_ms < group.first.to_ms) group.first = via;
      if (via.to_ms > group.last.to_ms) group.last = via;
    } else if (2 * groups_.size() < slots_.size()) {
      groups_.push_back({time_ms, via, via});
      slots_[slot] = groups_.size();
    }
    return true;
  }

  const Costs& costs_;
  const Detours& wanted_;
  std::priority_queue<Open> open_;
  std::vector<Group> groups_;
  // A hash table of the groups, counted from 1. A long plateau shows in the large cells, before it is full.
  std::array<uint16_t, 8192> slots_{};
  std::vector<Via> ties_;
  std::vector<RegionId> regions_;
};

}  // namespace

Plateaus find_plateaus(const Costs& costs, const End& source, const End& target, const Detours& wanted, Arena& arena) {
  PlateauSearch search{costs, wanted};
  search.descend({costs, source, kExits, wanted.limit_ms, arena}, {costs, target, kEntries, wanted.limit_ms, arena});
  return search.best();
}

std::pair<int64_t, uint32_t> Plateau::rank() const {
  constexpr int kLengthWeight = 4;
  return {time_ms - kLengthWeight * int64_t{to_last_ms - to_first_ms}, time_ms};
}

}  // namespace kestrel::overlay
