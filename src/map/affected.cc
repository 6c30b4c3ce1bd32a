#include "map/affected.h"

#include <algorithm>

namespace kestrel::map {
namespace {

constexpr auto kAnyTurn = [](TurnKey) { return true; };

class Finder {
 public:
  Finder(OpenGround& ground, RegionId region)
      : ground_(ground), map_(ground.map()), region_(region), own_(map_.region(region).segments), is_listed_(map_) {}

  // A way is lost only where something is barred, or beyond the border.
  std::vector<SegmentId> find() && {
    for (const SegmentId id : own_) {
      if (ground_.is_barred(id)) list(id);
    }
    for (const SegmentId id : map_.exits(region_)) list(id);
    for (const SegmentId id : map_.entries(region_)) list(id);
    for (const TurnKey turn : ground_.detours()) list(turn.to);
    spread(ground_.backward(kAnyTurn),
           [&](SegmentId id) { return !ground_.leaves_by_map(id) && ground_.usually_leaves(id); });
    spread(ground_.forward(kAnyTurn), [&](SegmentId id) { return ground_.has_lost_way_in(id); });
    add_copies();
    std::ranges::sort(listed_);
    return std::move(listed_);
  }

 private:
  bool list(SegmentId id) {
    if (std::exchange(is_listed_[id], true)) return false;
    listed_.push_back(id);
    return true;
  }

  // Lists all that is one step from what is listed, and goes on from those that are lost.
  void spread(const Reach::Steps& steps, const auto& is_lost) {
    std::vector<SegmentId> open = listed_, next;
    while (!open.empty()) {
      const SegmentId id = open.back();
      open.pop_back();
      next.clear();
      steps(id, next);
      // The entries are listed already, and nothing else beyond the border is this region's concern.
      for (const SegmentId other : next) {
        if (own_.contains(other) && list(other) && is_lost(other)) open.push_back(other);
      }
    }
  }

  void add_copies() {
    for (const SegmentId id : std::vector{listed_}) {
      if (!own_.contains(id)) continue;
      SegmentId member = map_.original_of(id);
      do {
        list(member);
        member = member.next();
      } while (own_.contains(member) && map_.segment(member).has(Segment::kCopy));
    }
  }

  OpenGround& ground_;
  const Map& map_;
  const RegionId region_;
  const IdRange<SegmentId> own_;
  SegmentTable<bool> is_listed_;
  std::vector<SegmentId> listed_;
};

}  // namespace

std::vector<SegmentId> find_affected(OpenGround& ground, RegionId region) { return Finder{ground, region}.find(); }

}  // namespace kestrel::map
