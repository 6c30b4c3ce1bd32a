#include "import/through_roads.h"

#include <algorithm>
#include <queue>

#include "import/turns.h"

namespace kestrel::import {
namespace {

using map::RoadNetwork;
using map::Turn;

// A smaller saving is taken for a rat run.
constexpr uint32_t kLongDetourMs = 180'000;
// Bounds the search in a port or a large estate.
constexpr uint32_t kLongestPassageMs = 600'000;
constexpr uint32_t kUnreached = UINT32_MAX;

// Dijkstra's algorithm at free flow, from the head of one segment to the heads of others.
class Search {
 public:
  explicit Search(const RoadNetwork& network) : network_(network), labels_(network.segments.size()) {}

  void start(SegmentId from) {
    for (const SegmentId id : reached_) labels_[id] = {};
    reached_.clear();
    queue_ = {};
    reach(from, {0, {}});
  }

  // The next nearest segment, or none if that is beyond `limit_ms`.
  SegmentId settle(uint32_t limit_ms) {
    while (!queue_.empty() && queue_.top().first <= limit_ms) {
      const auto [ms, id] = queue_.top();
      queue_.pop();
      if (ms == time_ms(id)) return id;
    }
    return {};
  }

  void take(SegmentId from, const Turn& turn) {
    const map::Segment& onto = network_.segments[turn.to];
    if (!is_public_turn(network_.segments[from], onto)) return;
    const uint32_t ms = time_ms(from) + turn.cost_ms + weight_of(onto.length_cm, onto.free_flow, onto.free_flow).ms();
    if (ms < time_ms(turn.to)) reach(turn.to, {ms, from});
  }

  uint32_t time_ms(SegmentId id) const { return labels_[id].time_ms; }
  SegmentId before(SegmentId id) const { return labels_[id].before; }

 private:
  struct Label {
    uint32_t time_ms = kUnreached;
    SegmentId before;
  };
  using Entry = std::pair<uint32_t, SegmentId>;

  void reach(SegmentId id, Label label) {
    labels_[id] = label;
    reached_.push_back(id);
    queue_.emplace(label.time_ms, id);
  }

  const RoadNetwork& network_;
  IdVector<SegmentId, Label> labels_;
  std::vector<SegmentId> reached_;
  std::priority_queue<Entry, std::vector<Entry>, std::greater<>> queue_;
};

class Finder {
 public:
  Finder(const RoadNetwork& network, IdVector<SegmentId, Passage> passages)
      : network_(network), passages_(std::move(passages)), through_(network), round_(network) {}

  std::vector<SegmentId> find() && {
    for (const SegmentId gate : network_.segments.ids()) {
      const auto enters = [this](const Turn& turn) { return passages_[turn.to] == Passage::kService; };
      if (passages_[gate] != Passage::kMain || std::ranges::none_of(network_.turns_of(gate), enters)) continue;
      while (open_way_to(first_far_exit(gate))) continue;
    }
    std::ranges::sort(opened_);
    return std::move(opened_);
  }

 private:
  // The main roads that service roads lead to from `gate`, the nearest first.
  std::vector<SegmentId> exits_from(SegmentId gate) {
    std::vector<SegmentId> exits;
    through_.start(gate);
    for (SegmentId id; (id = through_.settle(kLongestPassageMs)).valid();) {
      if (id != gate && passages_[id] == Passage::kMain) {
        exits.push_back(id);
        continue;
      }
      for (const Turn& turn : network_.turns_of(id)) {
        if (passages_[turn.to] == Passage::kService || (passages_[turn.to] == Passage::kMain && id != gate)) {
          through_.take(id, turn);
        }
      }
    }
    return exits;
  }

  // The nearest exit that is a long way round by main roads, if any is.
  SegmentId first_far_exit(SegmentId gate) {
    round_.start(gate);
    for (const SegmentId exit : exits_from(gate)) {
      const uint32_t limit_ms = through_.time_ms(exit) + kLongDetourMs;
      while (round_.time_ms(exit) > limit_ms) {
        const SegmentId id = round_.settle(limit_ms);
        if (!id.valid()) return exit;
        for (const Turn& turn : network_.turns_of(id)) {
          if (passages_[turn.to] == Passage::kMain) round_.take(id, turn);
        }
      }
    }
    return {};
  }

  bool open_way_to(SegmentId exit) {
    if (!exit.valid()) return false;
    for (SegmentId id = through_.before(exit); passages_[id] == Passage::kService; id = through_.before(id)) {
      passages_[id] = Passage::kMain;
      opened_.push_back(id);
    }
    return true;
  }

  const RoadNetwork& network_;
  IdVector<SegmentId, Passage> passages_;
  Search through_;
  Search round_;
  std::vector<SegmentId> opened_;
};

}  // namespace

std::vector<SegmentId> find_through_roads(const RoadNetwork& network, IdVector<SegmentId, Passage> passages) {
  return Finder{network, std::move(passages)}.find();
}

}  // namespace kestrel::import
