#include "prepare/islands.h"

#include <algorithm>
#include <span>

namespace kestrel::prepare {
namespace {

using map::RoadNetwork;
using map::Segment;

constexpr uint32_t kLargePiece = 1000;

std::span<const map::Turn> turns_of(const RoadNetwork& network, SegmentId id) {
  return {network.turns.data() + network.first_turn[id.value], network.turns.data() + network.first_turn[id.value + 1]};
}

// The strongly connected pieces. Turns lead only within a piece or to an earlier one.
struct Pieces {
  std::span<const SegmentId> operator[](size_t index) const {
    return {members.data() + starts[index], members.data() + starts[index + 1]};
  }
  size_t size() const { return starts.size() - 1; }

  std::vector<SegmentId> members;
  std::vector<uint32_t> starts{0};
};

// Tarjan's algorithm, without recursion.
class PieceFinder {
 public:
  explicit PieceFinder(const RoadNetwork& network) : network_(network), low_(network.segments.size(), kUnseen) {}

  Pieces run() && {
    for (const SegmentId root : network_.segments.ids()) {
      if (low_[root] == kUnseen) enter(root);
      while (!calls_.empty()) step();
    }
    return std::move(pieces_);
  }

 private:
  static constexpr uint32_t kUnseen = 0;
  static constexpr uint32_t kDone = SegmentId::kNone;

  struct Call {
    SegmentId segment;
    uint32_t next_turn = 0;
    // On the stack, counted from 1.
    uint32_t height = 0;
  };

  void enter(SegmentId segment) {
    stack_.push_back(segment);
    low_[segment] = stack_.size();
    calls_.push_back({segment, network_.first_turn[segment.value], low_[segment]});
  }

  void step() {
    Call& call = calls_.back();
    for (; call.next_turn < network_.first_turn[call.segment.value + 1]; ++call.next_turn) {
      const SegmentId next = network_.turns[call.next_turn].to;
      if (low_[next] == kUnseen) return enter(next);
      low_[call.segment] = std::min(low_[call.segment], low_[next]);
    }
    if (low_[call.segment] == call.height) {
      for (; stack_.size() >= call.height; stack_.pop_back()) {
        low_[stack_.back()] = kDone;
        pieces_.members.push_back(stack_.back());
      }
      pieces_.starts.push_back(pieces_.members.size());
    }
    calls_.pop_back();
  }

  const RoadNetwork& network_;
  IdVector<SegmentId, uint32_t> low_;
  std::vector<SegmentId> stack_;
  std::vector<Call> calls_;
  Pieces pieces_;
};

enum Link : uint8_t { kLeadsToLarge = 1, kComesFromLarge = 2, kBoth = 3 };

IdVector<SegmentId, uint8_t> links_to_large_pieces(const RoadNetwork& network, const Pieces& pieces) {
  size_t largest = 0;
  for (size_t index = 0; index < pieces.size(); ++index) largest = std::max(largest, pieces[index].size());
  const size_t large = std::min<size_t>(kLargePiece, (largest + 1) / 2);

  IdVector<SegmentId, uint8_t> links(network.segments.size());
  for (size_t index = 0; index < pieces.size(); ++index) {
    uint8_t link = pieces[index].size() >= large ? kBoth : 0;
    for (const SegmentId id : pieces[index]) {
      if (link != 0) break;
      for (const map::Turn turn : turns_of(network, id)) link |= links[turn.to] & kLeadsToLarge;
    }
    for (const SegmentId id : pieces[index]) links[id] = link;
  }
  for (size_t index = pieces.size(); index-- > 0;) {
    if (std::ranges::none_of(pieces[index], [&](SegmentId id) { return (links[id] & kComesFromLarge) != 0; })) continue;
    for (const SegmentId id : pieces[index]) {
      links[id] |= kComesFromLarge;
      for (const map::Turn turn : turns_of(network, id)) links[turn.to] |= kComesFromLarge;
    }
  }
  return links;
}

}  // namespace

void mark_islands(RoadNetwork& network) {
  const IdVector<SegmentId, uint8_t> links = links_to_large_pieces(network, PieceFinder{network}.run());
  for (SegmentId original{0}, next{0}; original.value < links.size(); original = next) {
    // A trip starts on the original, but may end on any copy.
    uint8_t link = links[original];
    for (next = original.next(); next.value < links.size() && network.segments[next].has(Segment::kCopy);
         next = next.next()) {
      link |= links[next] & kComesFromLarge;
    }
    for (const SegmentId id : IdRange<SegmentId>{original, next}) {
      uint16_t& flags = network.segments[id].flags;
      flags = link == kBoth ? flags & ~Segment::kIsland : flags | Segment::kIsland;
    }
  }
}

}  // namespace kestrel::prepare
