#include "map/identity/common_stretch.h"

#include <algorithm>
#include <cmath>
#include <optional>

namespace kestrel::map {
namespace {

// How far apart the lines of two different ways may be. An editor puts a new node right on the line that it cuts.
constexpr double kOnTheLineM = 0.5;
// Nor may they part by more than this share of their length, as roads do that fork.
constexpr double kMaxSlant = 0.03;
// The limit between two nodes that both have, where the line may have been drawn more finely.
constexpr double kRedrawnM = 3;
// Within one way the limit is a share of the stretch's length. The two halves of a ring are 0.64 of it apart.
constexpr double kMaxBulge = 0.25;
// Roads that only meet have no more than this in common.
constexpr double kTouchM = 0.5;

double distance(Metres a, Metres b) { return std::hypot(a.east - b.east, a.north - b.north); }

Metres part_way(Metres from, Metres to, double share) {
  return {std::lerp(from.east, to.east, share), std::lerp(from.north, to.north, share)};
}

// A road's points on a flat map, with the metres along it to each.
class Line {
 public:
  Line(const Plane& plane, std::span<const Coordinate> points) {
    // Keeps nodes that lie on each other in order.
    constexpr double kShortestStepM = 0.001;
    for (const Coordinate point : points) {
      const Metres place = plane.to_metres(point);
      along_.push_back(places_.empty() ? 0 : along_.back() + std::max(distance(places_.back(), place), kShortestStepM));
      places_.push_back(place);
    }
  }

  double length() const { return along_.back(); }
  double along(size_t point) const { return along_[point]; }
  // `along` for the points between two places, which may come in either order.
  std::span<const double> points_between(double one, double other) const {
    const auto first = std::ranges::upper_bound(along_, std::min(one, other));
    return {first, std::lower_bound(first, along_.end(), std::max(one, other))};
  }

  Metres at(double along) const {
    const size_t next = std::upper_bound(along_.begin() + 1, along_.end() - 1, along) - along_.begin();
    return part_way(places_[next - 1], places_[next], (along - along_[next - 1]) / (along_[next] - along_[next - 1]));
  }

  // How far along the line its nearest place lies, unless that is too far off.
  std::optional<double> project(Metres place) const {
    std::optional<double> nearest;
    double least_m = kMaxMoveM;
    for (size_t next = 1; next < places_.size(); ++next) {
      const Metres from = places_[next - 1];
      const Metres to = places_[next];
      const double step = along_[next] - along_[next - 1];
      const double dot =
          (place.east - from.east) * (to.east - from.east) + (place.north - from.north) * (to.north - from.north);
      const double share = std::clamp(dot / (step * step), 0.0, 1.0);
      const double off_m = distance(place, part_way(from, to, share));
      if (off_m >= least_m) continue;
      least_m = off_m;
      nearest = along_[next - 1] + share * step;
    }
    return nearest;
  }

 private:
  std::vector<Metres> places_;
  std::vector<double> along_;
};

// A point that was added beside a toll booth repeats its neighbour's node, so neither says where that node is.
bool is_repeated(std::span<const int64_t> nodes, size_t at) {
  return (at > 0 && nodes[at - 1] == nodes[at]) || (at + 1 < nodes.size() && nodes[at + 1] == nodes[at]);
}

// A place where a common stretch may begin or end: a node of both roads, or one road's end that lies by the other.
struct Anchor {
  double along = 0;
  double other_along = 0;
  bool is_common_node = false;
};

class Comparison {
 public:
  Comparison(const OsmRoad& road, const OsmRoad& other)
      : road_(road),
        other_(other),
        line_(Plane{road.points.front()}, road.points),
        other_line_(Plane{road.points.front()}, other.points) {}

  std::vector<CommonStretch> stretches() const {
    std::vector<Anchor> anchors = common_nodes();
    add_loose_ends(anchors);
    std::ranges::sort(anchors, {}, &Anchor::along);

    std::vector<CommonStretch> found;
    for (auto start = anchors.begin(); start != anchors.end(); ++start) {
      // No stretch runs past a common node.
      double limit = line_.length();
      for (auto end = start + 1; end != anchors.end() && end->along <= limit; ++end) {
        if (end->along == start->along) continue;
        if (end->is_common_node) limit = end->along;
        if (const std::optional<CommonStretch> stretch = between(*start, *end)) found.push_back(*stretch);
      }
    }
    return found;
  }

 private:
  std::vector<Anchor> common_nodes() const {
    std::vector<Anchor> anchors;
    for (size_t point = 0; point < road_.nodes.size(); ++point) {
      for (size_t other_point = 0; other_point < other_.nodes.size(); ++other_point) {
        if (road_.nodes[point] != other_.nodes[other_point]) continue;
        if (is_repeated(road_.nodes, point) || is_repeated(other_.nodes, other_point)) continue;
        anchors.push_back({line_.along(point), other_line_.along(other_point), true});
      }
    }
    return anchors;
  }

  void add_loose_ends(std::vector<Anchor>& anchors) const {
    const auto is_common_node = [&anchors](double Anchor::* side, double along) {
      return std::ranges::any_of(anchors, [&](const Anchor& at) { return at.is_common_node && at.*side == along; });
    };
    for (const double end : {0.0, line_.length()}) {
      if (is_common_node(&Anchor::along, end)) continue;
      if (const std::optional<double> along = other_line_.project(line_.at(end))) anchors.push_back({end, *along});
    }
    for (const double end : {0.0, other_line_.length()}) {
      if (is_common_node(&Anchor::other_along, end)) continue;
      if (const std::optional<double> along = line_.project(other_line_.at(end))) anchors.push_back({*along, end});
    }
  }

  std::optional<CommonStretch> between(const Anchor& start, const Anchor& end) const {
    const int common_nodes = int{start.is_common_node} + int{end.is_common_node};
    const double shorter_m = std::min(end.along - start.along, std::abs(end.other_along - start.other_along));
    if (shorter_m <= (common_nodes == 2 ? 0 : kTouchM)) return std::nullopt;

    const bool same_way = road_.way == other_.way;
    const double gap_m = widest_gap_m(start, end);
    if (gap_m > leeway_m(start, end, shorter_m)) return std::nullopt;

    // The way outweighs the nodes, and the nodes outweigh the gap.
    const double doubt = (same_way ? 0 : 3) + (2 - common_nodes) + gap_m / (gap_m + 1);
    return CommonStretch{.from = start.along / line_.length(),
                         .to = end.along / line_.length(),
                         .other_from = start.other_along / other_line_.length(),
                         .other_to = end.other_along / other_line_.length(),
                         .doubt = doubt,
                         .has_identity = same_way || common_nodes > 0};
  }

  double leeway_m(const Anchor& start, const Anchor& end, double length_m) const {
    const double moved = std::max(moved_m(start), moved_m(end));
    if (road_.way == other_.way) return std::min(kMaxBulge * length_m, kMaxMoveM) + moved;
    if (!start.is_common_node || !end.is_common_node) return std::min(kMaxSlant * length_m, kOnTheLineM);
    const bool are_neighbours = line_.points_between(start.along, end.along).empty() &&
                                other_line_.points_between(start.other_along, end.other_along).empty();
    return kRedrawnM + (are_neighbours ? moved : 0);
  }

  double moved_m(const Anchor& anchor) const {
    return anchor.is_common_node ? distance(line_.at(anchor.along), other_line_.at(anchor.other_along)) : 0;
  }

  // Between two cars that leave `start` together and reach `end` together, one on each road.
  double widest_gap_m(const Anchor& start, const Anchor& end) const {
    const auto gap_at = [&](double share) {
      return distance(line_.at(std::lerp(start.along, end.along, share)),
                      other_line_.at(std::lerp(start.other_along, end.other_along, share)));
    };
    double widest = std::max(gap_at(0), gap_at(1));
    for (const double along : line_.points_between(start.along, end.along)) {
      widest = std::max(widest, gap_at((along - start.along) / (end.along - start.along)));
    }
    for (const double along : other_line_.points_between(start.other_along, end.other_along)) {
      widest = std::max(widest, gap_at((along - start.other_along) / (end.other_along - start.other_along)));
    }
    return widest;
  }

  const OsmRoad& road_;
  const OsmRoad& other_;
  Line line_;
  Line other_line_;
};

}  // namespace

std::vector<CommonStretch> common_stretches(const OsmRoad& road, const OsmRoad& other) {
  return Comparison{road, other}.stretches();
}

}  // namespace kestrel::map
