#include "import/restrictions.h"

#include <algorithm>

#include "import/angles.h"

namespace kestrel::import {
namespace {

using map::RoadNetwork;
using map::Segment;
using Shape = RestrictionRules::Shape;

// Real restrictions need a few dozen steps. Via ways that cross each other often could take for ever.
constexpr size_t kMaxSearchSteps = 2000;

template <typename T>
bool contains(const std::vector<T>& items, const T& item) {
  return std::ranges::find(items, item) != items.end();
}

IdRange<SegmentId> segments_of_way(const RoadNetwork& network, int64_t way) {
  const auto way_of = [&](const Segment& segment) { return network.roads[segment.road].osm_way; };
  const auto [first, last] = std::ranges::equal_range(network.segments, way, {}, way_of);
  return {SegmentId(first - network.segments.begin()), SegmentId(last - network.segments.begin())};
}

int64_t head_node(const RoadNetwork& network, const Segment& segment) {
  const std::span<const int64_t> nodes = network.of_road(network.point_nodes, segment.road);
  return segment.has(Segment::kReversed) ? nodes.front() : nodes.back();
}

bool has_shape(const RoadNetwork& network, const Path& path, Shape shape) {
  const double degrees = turn_degrees(arriving_heading(network, path.front()), leaving_heading(network, path.back()));
  const double sharpness = std::abs(degrees);
  switch (shape) {
    case Shape::kLeft:
      return degrees < 0 && sharpness > 20 && sharpness < 170;
    case Shape::kRight:
      return degrees > 0 && sharpness > 20 && sharpness < 170;
    case Shape::kStraight:
      return sharpness < 45;
    case Shape::kBack:
      return sharpness > 135;
    default:
      return true;
  }
}

// Whether the path goes quite another way than the named turn.
bool belies_shape(const RoadNetwork& network, const Path& path, Shape shape) {
  if (shape == Shape::kLeft) return has_shape(network, path, Shape::kRight);
  if (shape == Shape::kRight) return has_shape(network, path, Shape::kLeft);
  return shape == Shape::kBack && has_shape(network, path, Shape::kStraight);
}

// Whether the way of `member` has another road at `junction`, and so does not end there.
bool runs_through(const RoadNetwork& network, SegmentId member, JunctionId junction) {
  const RoadId road = network.segments[member].road;
  for (const SegmentId id : segments_of_way(network, network.roads[road].osm_way)) {
    const Segment& other = network.segments[id];
    if (other.road != road && (other.tail == junction || other.head == junction)) return true;
  }
  return false;
}

// Finds the ways to drive from one `from` way, over the relation's via, onto one `to` way.
class PathFinder {
 public:
  PathFinder(const RoadNetwork& network, const RestrictionRelation& relation, Shape shape, int64_t to_way)
      : network_(network), relation_(relation), shape_(shape), to_(segments_of_way(network, to_way)) {
    for (const int64_t way : relation.via_ways) via_.push_back(segments_of_way(network, way));
  }

  std::vector<Path> from(int64_t way) && {
    for (const SegmentId first : segments_of_way(network_, way)) {
      if (via_.empty() && head_node(network_, network_.segments[first]) != relation_.via_nodes.front()) continue;
      path_ = {first};
      extend();
    }
    // Ways ought to end at the via. Where one runs through it, the named turn tells which half is meant.
    if (found_.size() > 1) {
      std::erase_if(found_, [&](const Path& path) { return !has_shape(network_, path, shape_); });
    } else if (found_.size() == 1 && takes_other_half(found_.front())) {
      found_.clear();
    }
    return std::move(found_);
  }

 private:
  // Of a one-way street that runs through the via, only one half can be driven, and it may not be the one meant.
  bool takes_other_half(const Path& path) const {
    return belies_shape(network_, path, shape_) &&
           (runs_through(network_, path.front(), network_.segments[path.front()].head) ||
            runs_through(network_, path.back(), network_.segments[path.back()].tail));
  }

  void extend() {
    if (++steps_ > kMaxSearchSteps) return;
    const auto is_driven = [&](IdRange<SegmentId> way) {
      return std::any_of(path_.begin() + 1, path_.end(), [&](SegmentId segment) { return way.contains(segment); });
    };
    if (std::ranges::all_of(via_, is_driven)) finish();
    for (const IdRange<SegmentId> way : via_) {
      for (const SegmentId next : way) {
        if (!follows(next) || uses_road_of(next)) continue;
        path_.push_back(next);
        extend();
        path_.pop_back();
      }
    }
  }

  void finish() {
    for (const SegmentId last : to_) {
      if (follows(last)) found_.emplace_back(path_).push_back(last);
    }
  }

  bool follows(SegmentId next) const { return network_.segments[path_.back()].head == network_.segments[next].tail; }
  bool uses_road_of(SegmentId segment) const {
    const auto road_of = [&](SegmentId id) { return network_.segments[id].road; };
    return std::ranges::find(path_, road_of(segment), road_of) != path_.end();
  }

  const RoadNetwork& network_;
  const RestrictionRelation& relation_;
  Shape shape_;
  IdRange<SegmentId> to_;
  std::vector<IdRange<SegmentId>> via_;
  Path path_;
  std::vector<Path> found_;
  size_t steps_ = 0;
};

OrSkipped<std::vector<Path>> paths_of(const RoadNetwork& network, const RestrictionRelation& relation, Shape shape) {
  std::vector<Path> paths;
  for (const int64_t from : relation.from_ways) {
    for (const int64_t to : relation.to_ways) {
      for (Path& path : PathFinder{network, relation, shape, to}.from(from)) paths.push_back(std::move(path));
    }
  }
  if (!paths.empty()) return paths;
  const auto absent = [&](int64_t way) { return segments_of_way(network, way).empty(); };
  const auto any_absent = [&](const std::vector<int64_t>& ways) { return std::ranges::any_of(ways, absent); };
  if (any_absent(relation.from_ways) || any_absent(relation.via_ways) || any_absent(relation.to_ways)) {
    return skipped("restrictions on a way that is missing or closed to {}");
  }
  return skipped("restrictions whose members cannot be driven in turn");
}

}  // namespace

Restrictions::Restrictions(const RoadNetwork& network, std::span<const RestrictionRelation> relations, Report& report)
    : ends_a_path_(network.segments.size()) {
  for (const RestrictionRelation& relation : relations) {
    for (const RestrictionRules& rules : relation.rules) {
      const OrSkipped<std::vector<Path>> paths = paths_of(network, relation, rules.shape);
      if (!paths) {
        report.skip(paths.error(), relation.id);
        continue;
      }
      for (const Path& path : *paths) add(path, rules);
      ++report.restrictions;
    }
  }
}

// A ban holds at the path's last step. An "only" holds at every step.
void Restrictions::add(const Path& path, const RestrictionRules& rules) {
  for (auto next = path.begin() + 1; next != path.end(); ++next) {
    Choices& choices = choices_after_[Path{path.begin(), next}][rules.when];
    ends_a_path_[next[-1].value] = true;
    if (rules.only) choices.only.push_back(*next);
    if (!rules.only && next + 1 == path.end()) choices.banned.push_back(*next);
  }
}

std::vector<std::string> Restrictions::bans(std::span<const SegmentId> driven, SegmentId next) const {
  std::vector<std::string> schedules;
  if (!ends_a_path_[driven.back().value]) return schedules;
  for (; !driven.empty(); driven = driven.subspan(1)) {
    const auto found = choices_after_.find(Path{driven.begin(), driven.end()});
    if (found == choices_after_.end()) continue;
    for (const auto& [when, choices] : found->second) {
      if (contains(choices.banned, next) || !(choices.only.empty() || contains(choices.only, next))) {
        schedules.push_back(when);
      }
    }
  }
  return schedules;
}

bool Restrictions::allow(std::span<const SegmentId> driven, SegmentId next) const {
  return !contains(bans(driven, next), std::string{});
}

std::vector<SegmentId> Restrictions::starts() const {
  std::vector<SegmentId> starts;
  starts.reserve(choices_after_.size());
  for (const auto& [path, choices] : choices_after_) starts.push_back(path.front());
  return starts;
}

std::vector<Path> Restrictions::approaches() const {
  std::vector<Path> paths;
  for (const auto& [path, choices] : choices_after_) {
    if (path.size() >= 2) paths.push_back(path);
  }
  return paths;
}

}  // namespace kestrel::import
