#include "map/open_ground.h"

#include <algorithm>

#include "map/spare_turns.h"

namespace kestrel::map {
namespace {

constexpr auto kAnyTurn = [](TurnKey) { return true; };

Reach::Steps both(Reach::Steps first, Reach::Steps second) {
  return [first = std::move(first), second = std::move(second)](SegmentId id, std::vector<SegmentId>& next) {
    first(id, next);
    second(id, next);
  };
}

Reach::Rule to_large(Reach::Steps steps) { return {.steps = std::move(steps), .enough_size = kOwnNetworkSegments}; }

Reach::Rule to_goal(Reach::Steps steps, std::function<bool(SegmentId)> is_goal) {
  return {.steps = std::move(steps), .is_goal = std::move(is_goal)};
}

}  // namespace

OpenGround::OpenGround(const Map& map, std::span<const SegmentId> closed, std::span<const TurnKey> ruled_out,
                       std::span<const Detour> open_detours)
    : map_(map),
      ruled_out_(ruled_out),
      marks_(map),
      runs_read_(map.segments().size() / kRunSegments + 1),
      predecessors_(map),
      usually_to_large_(map, to_large(forward(kAnyTurn))),
      usually_from_large_(map, to_large(backward(kAnyTurn))),
      usually_to_large_streets_(map, to_large_with_street(forward(kAnyTurn))),
      beside_usual_large_(map, to_goal(with_copies(both(forward(kAnyTurn), backward(kAnyTurn))),
                                       [this](SegmentId id) { return usually_to_large_streets_.is_joined(id); })),
      usually_to_small_(map,
                        to_goal(forward(kAnyTurn), [this](SegmentId id) { return is_in_small_usual_network(id); })),
      usually_from_small_(map,
                          to_goal(backward(kAnyTurn), [this](SegmentId id) { return is_in_small_usual_network(id); })),
      usually_from_large_streets_(map, to_large_with_street(backward(kAnyTurn))),
      usually_from_streets_(map, to_goal(backward(kAnyTurn),
                                         [this](SegmentId id) {
                                           return usually_from_large_streets_.is_joined(id) ||
                                                  (!is_zoned(map_, id) && is_in_small_usual_network(id));
                                         })),
      to_large_(map, to_large(along_lawful_turns())),
      from_large_(map, to_large(against_lawful_turns())),
      to_large_streets_(map, to_large_with_street(along_lawful_turns())),
      from_large_streets_(map, to_large_with_street(against_lawful_turns())),
      anyhow_to_large_(map, to_goal(with_copies(forward(kAnyTurn)),
                                    [this](SegmentId id) { return to_large_streets_.is_joined(id); })),
      anyhow_from_large_(map, to_goal(with_copies(backward(kAnyTurn)),
                                      [this](SegmentId id) { return from_large_streets_.is_joined(id); })),
      to_small_(map, to_goal(along_lawful_turns(), [this](SegmentId id) { return is_in_small_network(id); })),
      zone_ways_(*this),
      to_zone_way_(
          map, to_goal(along_lawful_turns(), [this](SegmentId id) { return !zone_ways_.ways_on_from(id).empty(); })),
      entered_(map, to_goal(against_open_turns(),
                            [this](SegmentId id) {
                              return (leaves(id) && from_large_.is_joined(id)) || is_in_small_network(id);
                            })),
      from_streets_(map, to_goal(against_open_turns(),
                                 [this](SegmentId id) {
                                   return (leaves(id) && from_large_streets_.is_joined(id)) ||
                                          (!is_zoned(map_, id) && is_in_small_network(id));
                                 })),
      from_large_zones_(map, to_large(within_zones(against_lawful_turns()))),
      from_zones_(map, to_goal(within_zones(against_open_turns()), [this](SegmentId id) {
                    return (leaves(id) && from_large_zones_.is_joined(id)) || is_in_small_network(id);
                  })) {
  for (const SegmentId id : closed) marks_[id] |= kClosed;
  for (const TurnKey turn : ruled_out) marks_[turn.to] |= kEndsRuledTurn;
  for (const Detour& detour : open_detours) {
    detours_.push_back(detour.turn);
    for (const SegmentId id : detour.streets) marks_[id] |= detour.leads_out ? kFreed : 0;
  }
  std::ranges::sort(detours_);
}

bool OpenGround::is_ruled_out(TurnKey turn) {
  return has(turn.to, kEndsRuledTurn) && std::ranges::binary_search(ruled_out_, turn);
}

std::vector<SegmentId> OpenGround::added_onto(SegmentId id) {
  std::vector<SegmentId> sources = zone_ways_.ways_onto(id);
  // A detour was judged without the turns onto its streets.
  std::erase_if(sources, [&](SegmentId copy) { return was_stuck(id) || was_stuck(copy); });
  for (const TurnKey turn : std::ranges::equal_range(detours_, id, {}, &TurnKey::to)) sources.push_back(turn.from);
  for (const SegmentId copy : zone_copies_of(map_, id)) {
    std::ranges::copy_if(predecessors(copy), std::back_inserter(sources),
                         [&](SegmentId from) { return std::ranges::count(zone_ways_.ways_on_from(from), id) > 0; });
  }
  return sources;
}

bool OpenGround::usually_leaves(SegmentId id) {
  return usually_to_large_.is_joined(id) || usually_to_small_.is_joined(id);
}

// Nothing that leads to a segment which leaves is stuck, so most need no search of their own.
bool OpenGround::is_entered(SegmentId id) {
  return (to_large_.is_joined(id) && from_large_.is_joined(id)) || entered_.is_joined(id);
}

bool OpenGround::is_reached_from_streets(SegmentId id) {
  return (to_large_.is_joined(id) && from_large_streets_.is_joined(id)) || from_streets_.is_joined(id);
}

bool OpenGround::counts_zones_cars(TurnKey turn) {
  return !usually_from_streets_.is_joined(turn.to) ||
         (is_zoned(map_, turn.to) && usually_from_streets_.is_joined(turn.from));
}

bool OpenGround::has_lost_way_in(SegmentId id) {
  if (is_reached_from_streets(id)) return false;
  return usually_from_streets_.is_joined(id) || (!is_reached(id) && is_usually_reached(id));
}

bool OpenGround::is_usually_reached(SegmentId id) {
  return usually_from_large_.is_joined(id) || usually_from_small_.is_joined(id);
}

// No trip starts on a copy, and a rule may well mean a copy to lead nowhere. So a copy follows its original, unless a
// way out may need it.
bool OpenGround::is_stuck(SegmentId id) {
  if (is_closed(id)) return true;
  if (!has(id, kStuckKnown)) {
    const auto trapped = [&](SegmentId other) { return is_trapped(other); };
    const bool stuck = trapped(id) && (trapped(map_.original_of(id)) || std::ranges::any_of(predecessors(id), trapped));
    marks_[id] |= kStuckKnown | (stuck ? kStuck : 0);
  }
  return has(id, kStuck);
}

bool OpenGround::is_in_small_usual_network(SegmentId id) {
  if ((marks_[id] & kUsualPieceKnown) == 0 && !beside_usual_large_.is_joined(id)) {
    const std::vector<SegmentId> island = beside_usual_large_.members_of(beside_usual_large_.piece_of(id));
    mark_largest(island, usually_to_large_streets_, kLargestUsualPiece);
    for (const SegmentId member : island) marks_[member] |= kUsualPieceKnown;
  }
  return (marks_[id] & kLargestUsualPiece) != 0;
}

bool OpenGround::is_in_small_network(SegmentId id) {
  if (has(id, kPieceKnown)) return has(id, kLargestPiece);
  const bool has_none_ahead = !anyhow_to_large_.is_joined(id);
  if (!has_none_ahead && anyhow_from_large_.is_joined(id)) return false;
  Reach& wholes = has_none_ahead ? anyhow_to_large_ : anyhow_from_large_;
  const Reach::Piece whole = wholes.piece_of(id);
  std::vector<SegmentId> members = wholes.members_of(whole);
  for (const SegmentId member : members) marks_[member] |= kPieceKnown;
  if (whole.size >= kOwnNetworkSegments ||
      std::ranges::any_of(members, [&](SegmentId member) { return is_in_small_usual_network(member); })) {
    std::erase_if(members, [&](SegmentId member) {
      return is_closed(member) || !usually_leaves(member) || !is_usually_reached(member);
    });
    mark_largest(members, has_none_ahead ? to_large_streets_ : from_large_streets_, kLargestPiece);
  }
  return has(id, kLargestPiece);
}

// Of pieces that are equally large, all are marked.
void OpenGround::mark_largest(std::span<const SegmentId> candidates, Reach& pieces, Mark mark) {
  const auto rank_of = [&](SegmentId id) {
    const Reach::Piece piece = pieces.piece_of(id);
    return std::pair{piece.has_anchor && piece.size > 1, piece.size};
  };
  std::pair largest{false, 1U};
  for (const SegmentId id : candidates) largest = std::max(largest, rank_of(id));
  for (const SegmentId id : candidates) {
    if (rank_of(id) == largest) marks_[id] |= mark;
  }
}

Reach::Rule OpenGround::to_large_with_street(Reach::Steps steps) const {
  Reach::Rule rule = to_large(std::move(steps));
  rule.is_anchor = [this](SegmentId id) { return !is_zoned(map_, id); };
  return rule;
}

Reach::Steps OpenGround::within_zones(Reach::Steps steps) {
  return [this, steps = std::move(steps)](SegmentId id, std::vector<SegmentId>& next) {
    const auto first = std::ssize(next);
    steps(id, next);
    const auto is_left_out = [&](SegmentId from) { return !counts_zones_cars({id, from}); };
    next.erase(std::remove_if(next.begin() + first, next.end(), is_left_out), next.end());
  };
}

Reach::Steps OpenGround::along_lawful_turns() {
  return forward([this](TurnKey turn) { return !is_closed(turn.from) && is_lawful(turn); });
}

Reach::Steps OpenGround::against_lawful_turns() {
  return backward([this](TurnKey turn) { return !is_closed(turn.from) && is_lawful(turn); });
}

Reach::Steps OpenGround::against_open_turns() {
  return both(backward([this](TurnKey turn) { return is_open(turn) && !is_stuck(turn.from); }),
              [this](SegmentId id, std::vector<SegmentId>& next) {
                std::ranges::copy(added_onto(id), std::back_inserter(next));
              });
}

// Adds steps between a segment and its copies. A zone is entered on copies and left on originals, and only so does it
// hang together with the streets around it.
Reach::Steps OpenGround::with_copies(Reach::Steps steps) const {
  return both(std::move(steps), [this](SegmentId id, std::vector<SegmentId>& next) {
    if (map_.segment(id).has(Segment::kCopy)) next.emplace_back(id.value - 1);
    if (map_.segments().contains(id.next()) && map_.segment(id.next()).has(Segment::kCopy)) next.push_back(id.next());
  });
}

}  // namespace kestrel::map
