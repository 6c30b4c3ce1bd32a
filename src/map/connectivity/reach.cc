#include "map/connectivity/reach.h"

#include <algorithm>

namespace kestrel::map {
namespace {

// In degrees. A way that is much longer would cost as much as a large component, and might lead off the node's roads.
constexpr double kFurthestToHeadFor = 0.5;
constexpr double kCloseTogether = 0.03;

double squared_degrees(Coordinate a, Coordinate b) {
  const double x = static_cast<double>(a.x) - b.x, y = static_cast<double>(a.y) - b.y;
  return (x * x + y * y) * (1 / (kUnitsPerDegree * kUnitsPerDegree));
}

}  // namespace

Reach::Piece Reach::piece_of(SegmentId id) {
  KESTREL_CHECK(!is_joined(id));
  return pieces_[states_[id] - kFirstPiece];
}

std::vector<SegmentId> Reach::members_of(Piece piece) const {
  return {members_.begin() + piece.first_member, members_.begin() + piece.end_member};
}

// Gabow's search for strong components, cut short. Every open segment leads to the one that is being visited.
void Reach::search(SegmentId start) {
  const Coordinate place = rule_.heads_for_joined ? map_.junction(map_.segment(start).head) : Coordinate{};
  const auto distance_to = std::bind_front(squared_degrees, place);
  const auto nearest = std::ranges::min_element(joined_places_, {}, distance_to);
  const auto is_within = [&](double degrees) {
    return nearest != joined_places_.end() && distance_to(*nearest) < degrees * degrees;
  };
  heading_for_ = is_within(kFurthestToHeadFor) ? std::optional{*nearest} : std::nullopt;
  bool is_joined = enter(start);
  while (!is_joined && !path_.empty()) {
    if (steps_.size() == path_.back().first_step) {
      leave();
      continue;
    }
    const SegmentId next = steps_.back();
    steps_.pop_back();
    is_joined = step_to(next);
  }
  if (is_joined && rule_.heads_for_joined)
    (is_within(kCloseTogether) ? *nearest : joined_places_.emplace_back()) = place;
  for (const SegmentId id : open_) states_[id] = kJoined;
  path_.clear();
  steps_.clear();
  open_.clear();
  groups_.clear();
}

bool Reach::enter(SegmentId id) {
  const auto place = static_cast<uint32_t>(open_.size());
  const size_t first_step = steps_.size();
  states_[id] = kOpenBit | place;
  open_.push_back(id);
  path_.push_back({place, first_step});
  groups_.push_back({.first_place = place,
                     .size = map_.segment(id).has(Segment::kCopy) ? 0U : 1U,
                     .has_anchor = !rule_.is_anchor || rule_.is_anchor(id)});
  if (rule_.is_goal(id)) return true;
  rule_.steps(id, steps_);
  const std::span<SegmentId> steps = std::span{steps_}.subspan(first_step);
  if (std::ranges::any_of(steps, [&](SegmentId next) { return states_[next] == kJoined; })) return true;
  // Steps are taken from the back. Those that close a circle come first, and then those that stay close by, or
  // come closest to where the search is heading.
  std::ranges::sort(steps, std::greater{}, [&](SegmentId next) -> double {
    if (states_[next] != kUnseen) return -1;
    if (!heading_for_) return std::max(next.value, open_[0].value) - std::min(next.value, open_[0].value);
    const Segment& segment = map_.segment(next);
    return squared_degrees(map_.junction(segment.tail), *heading_for_) +
           squared_degrees(map_.junction(segment.head), *heading_for_);
  });
  return false;
}

bool Reach::step_to(SegmentId id) {
  const uint32_t state = states_[id];
  if (state == kUnseen) return enter(id);
  if ((state & kOpenBit) == 0) {
    groups_.back().largest_ahead = std::max(groups_.back().largest_ahead, pieces_[state - kFirstPiece].largest_ahead);
    return false;
  }
  while (groups_.back().first_place > (state & ~kOpenBit)) {
    const Group merged = groups_.back();
    groups_.pop_back();
    groups_.back().size += merged.size;
    groups_.back().has_anchor |= merged.has_anchor;
    groups_.back().largest_ahead = std::max(groups_.back().largest_ahead, merged.largest_ahead);
  }
  return groups_.back().has_anchor && groups_.back().size >= rule_.enough_size;
}

void Reach::leave() {
  const uint32_t place = path_.back().place;
  path_.pop_back();
  const Group group = groups_.back();
  if (group.first_place != place) return;
  groups_.pop_back();
  Piece piece{group.size, std::max(group.has_anchor ? group.size : 0, group.largest_ahead),
              static_cast<uint32_t>(members_.size())};
  for (const SegmentId id : std::span{open_}.subspan(place)) {
    states_[id] = kFirstPiece + pieces_.size();
    members_.push_back(id);
  }
  piece.end_member = members_.size();
  piece.has_anchor = group.has_anchor;
  pieces_.push_back(piece);
  open_.resize(place);
  if (!groups_.empty()) groups_.back().largest_ahead = std::max(groups_.back().largest_ahead, piece.largest_ahead);
}

}  // namespace kestrel::map
