#include "experiments/cch/order.h"

#include <tbb/parallel_invoke.h>

#include <bitset>

namespace kestrel::experiments::cch {
namespace {

// Contracts a leaf's vertices greedily, always the one with the fewest pairs of an arc in and an arc out. An outsized
// leaf keeps its order.
class LeafContraction {
 public:
  LeafContraction(const map::Map& map, IdRange<SegmentId> segments, std::span<const SegmentId> entries)
      : segments_(segments), out_(segments.size()), in_(segments.size()), from_outside_(segments.size()) {
    if (segments.size() > kMostVertices) return;
    for (const SegmentId from : segments) {
      for (const map::Turn& turn : map.turns(from)) {
        if (segments.contains(turn.to) && turn.to != from) add_arc(segments.index_of(from), segments.index_of(turn.to));
      }
    }
    for (size_t i = 0; i < entries.size(); ++i) {
      for (const map::Turn& turn : map.turns(entries[i])) from_outside_[segments.index_of(turn.to)].set(i % 64);
    }
  }

  void order(std::span<SegmentId> inner) {
    std::ranges::sort(inner);
    if (segments_.size() > kMostVertices) return;
    fill_.resize(segments_.size());
    for (const SegmentId id : inner) update_fill(segments_.index_of(id));
    for (; !inner.empty(); inner = inner.subspan(1)) {
      const auto fill_of = [this](SegmentId id) { return fill_[segments_.index_of(id)]; };
      std::swap(inner.front(), *std::ranges::min_element(inner, {}, fill_of));
      contract(segments_.index_of(inner.front()));
    }
  }

 private:
  static constexpr size_t kMostVertices = 256;
  using Set = std::bitset<kMostVertices>;

  void add_arc(uint32_t from, uint32_t to) {
    out_[from].set(to);
    in_[to].set(from);
  }
  void update_fill(uint32_t v) { fill_[v] = (in_[v].count() + from_outside_[v].count()) * out_[v].count(); }

  void contract(uint32_t v) {
    for (uint32_t other = 0; other < segments_.size(); ++other) {
      if (in_[v][other]) (out_[other] |= out_[v]).reset(v).reset(other);
      if (out_[v][other]) {
        (in_[other] |= in_[v]).reset(v).reset(other);
        from_outside_[other] |= from_outside_[v];
      }
      if (in_[v][other] || out_[v][other]) update_fill(other);
    }
  }

  IdRange<SegmentId> segments_;
  std::vector<Set> out_;
  std::vector<Set> in_;
  std::vector<std::bitset<64>> from_outside_;
  std::vector<size_t> fill_;
};

// `inner` holds the segments with both ends in the cell, and is put in order.
void dissect(const map::Map& map, const map::Cell& cell, std::span<SegmentId> inner, std::vector<SegmentId> entries) {
  std::erase_if(entries, [&](SegmentId id) { return !cell.junctions.contains(map.segment(id).head); });
  if (cell.is_leaf()) return LeafContraction{map, map.leaving(cell.junctions), entries}.order(inner);

  const auto within = [&map](CellId child) {
    return [&map, junctions = map.cell(child).junctions](SegmentId id) {
      return junctions.contains(map.segment(id).tail) && junctions.contains(map.segment(id).head);
    };
  };
  const auto right = std::partition(inner.begin(), inner.end(), within(cell.left));
  const auto cut = std::partition(right, inner.end(), within(cell.right));
  std::sort(cut, inner.end());
  entries.insert(entries.end(), cut, inner.end());
  tbb::parallel_invoke([&] { dissect(map, map.cell(cell.left), {inner.begin(), right}, entries); },
                       [&] { dissect(map, map.cell(cell.right), {right, cut}, entries); });
}

}  // namespace

std::vector<SegmentId> dissection_order(const map::Map& map) {
  std::vector<SegmentId> order;
  for (const SegmentId id : map.segments()) order.push_back(id);
  dissect(map, map.cell(CellId{0}), order, {});
  return order;
}

}  // namespace kestrel::experiments::cch
