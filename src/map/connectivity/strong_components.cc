#include "map/connectivity/strong_components.h"

#include <algorithm>

namespace kestrel::map {
namespace {

// Tarjan's algorithm, with a stack of its own, as a depth of millions is usual.
class Tarjan {
 public:
  Tarjan(const RoadNetwork& network, const std::function<bool(SegmentId)>& included, const TurnFilter& open)
      : network_(network), is_open_(open), rank_(std::max<size_t>(network.first_turn.size(), 1) - 1) {
    for (const SegmentId id : rank_.ids()) rank_[id] = included(id) ? kUnseen : kFinished;
    components_.of.resize(rank_.size(), StrongComponents::kNone);
  }

  StrongComponents run() && {
    for (const SegmentId root : rank_.ids()) {
      if (rank_[root] == kUnseen) enter(root);
      while (!path_.empty()) step();
    }
    return std::move(components_);
  }

 private:
  static constexpr uint32_t kUnseen = 0;
  static constexpr uint32_t kFinished = SegmentId::kNone;

  struct Visit {
    SegmentId segment;
    uint32_t next_turn;
    uint32_t lowest_rank;
  };

  void enter(SegmentId id) {
    open_.push_back(id);
    rank_[id] = open_.size();
    path_.push_back({id, network_.first_turn[id.value], rank_[id]});
  }

  void step() {
    Visit& visit = path_.back();
    while (visit.next_turn < network_.first_turn[visit.segment.value + 1]) {
      const SegmentId to = network_.turns[visit.next_turn++].to;
      if (is_open_ && !is_open_(visit.segment, to)) continue;
      if (rank_[to] == kUnseen) return enter(to);
      visit.lowest_rank = std::min(visit.lowest_rank, rank_[to]);
    }
    const Visit done = visit;
    path_.pop_back();
    if (done.lowest_rank == rank_[done.segment]) return close_component(done.lowest_rank);
    path_.back().lowest_rank = std::min(path_.back().lowest_rank, done.lowest_rank);
  }

  void close_component(uint32_t first_rank) {
    const std::span<const SegmentId> members = std::span{open_}.subspan(first_rank - 1);
    for (const SegmentId id : members) {
      components_.of[id] = components_.sizes.size();
      rank_[id] = kFinished;
    }
    components_.sizes.push_back(members.size());
    open_.resize(first_rank - 1);
  }

  const RoadNetwork& network_;
  const TurnFilter& is_open_;
  // A segment's place in `open_`, from 1.
  IdVector<SegmentId, uint32_t> rank_;
  std::vector<SegmentId> open_;
  std::vector<Visit> path_;
  StrongComponents components_;
};

}  // namespace

StrongComponents strong_components(const RoadNetwork& network, const std::function<bool(SegmentId)>& included,
                                   const TurnFilter& open) {
  return Tarjan{network, included, open}.run();
}

}  // namespace kestrel::map
