#include "map/ways_out.h"

#include <queue>

namespace kestrel::map {
namespace {

// Ways out are sought among this many stuck segments beyond the region, which bounds the work for a closed country.
constexpr size_t kMostStuckBeyond = 1'000'000;

// Dijkstra's search, backwards from open ground.
class Search {
 public:
  explicit Search(OpenGround& ground) : ground_(ground), map_(ground.map()), ways_(map_), is_listed_(map_) {}

  SegmentTable<WayOut> run(std::span<const SegmentId> affected) && {
    for (const SegmentId id : affected) list(id);
    const size_t most = listed_.size() + kMostStuckBeyond;
    for (size_t at = 0; at < std::min(listed_.size(), most); ++at) look_ahead(listed_[at]);
    std::ranges::sort(among_stuck_, {}, &Link::turn);
    while (!queue_.empty()) {
      const auto [length_cm, id] = queue_.top();
      queue_.pop();
      if (length_cm == ways_[id].length_cm) look_back(id);
    }
    return std::move(ways_);
  }

 private:
  using Label = std::pair<uint64_t, SegmentId>;
  struct Link {
    TurnKey turn;
    uint32_t cost_ms = 0;
  };

  void list(SegmentId id) {
    if (ground_.is_stuck(id) && !std::exchange(is_listed_[id], true)) listed_.push_back(id);
  }

  // A way out may end in a dead end only for a road that never led anywhere else.
  void look_ahead(SegmentId from) {
    for (const Turn& turn : map_.turns(from)) {
      if (!ground_.is_stuck(turn.to) && (ground_.leaves(turn.to) || !ground_.usually_leaves(from))) {
        offer({{turn.to, from}, turn.cost_ms}, 0);
      }
    }
    if (ways_[from].length_cm == 0) return;
    for (const Turn& turn : map_.turns(from)) {
      if (ground_.is_stuck(turn.to) && (ground_.usually_leaves(turn.to) || !ground_.usually_leaves(from))) {
        list(turn.to);
        among_stuck_.push_back({{turn.to, from}, turn.cost_ms});
      }
    }
  }

  void look_back(SegmentId id) {
    const auto onto = [](const Link& link) { return link.turn.to; };
    for (const Link& link : std::ranges::equal_range(among_stuck_, id, {}, onto)) {
      offer(link, ways_[id].length_cm + length_on_way_out(map_, id));
    }
  }

  void offer(Link link, uint64_t length_cm) {
    WayOut& way = ways_[link.turn.from];
    length_cm += ground_.is_ruled_out(link.turn) ? kUnlawfulCm : 0;
    if (std::tie(length_cm, link.cost_ms, link.turn.to) >= std::tie(way.length_cm, way.turn_ms, way.next)) return;
    if (length_cm < way.length_cm) queue_.emplace(length_cm, link.turn.from);
    way = {length_cm, link.cost_ms, link.turn.to};
  }

  OpenGround& ground_;
  const Map& map_;
  SegmentTable<WayOut> ways_;
  SegmentTable<bool> is_listed_;
  std::vector<SegmentId> listed_;
  std::vector<Link> among_stuck_;
  std::priority_queue<Label, std::vector<Label>, std::greater<>> queue_;
};

}  // namespace

SegmentTable<WayOut> find_ways_out(OpenGround& ground, std::span<const SegmentId> affected) {
  return Search{ground}.run(affected);
}

}  // namespace kestrel::map
