#include "map/placing/snap_junction.h"

#include <boost/container/small_vector.hpp>

#include "map/open_turns.h"

namespace kestrel::map {
namespace {

template <typename T>
using FewAtJunction = boost::container::small_vector<T, 32>;

// It looks at all, as the place of a find would be mispredicted.
bool has(const auto& list, SegmentId id) {
  bool found = false;
  for (const SegmentId one : list) found |= one == id;
  return found;
}

// One way into or out of a junction.
struct Arm {
  bool leaves() const { return position.offset == 0; }

  Position position;
  JunctionId junction;
  // The same road's other direction, if it has one.
  SegmentId opposite;
  float penalty_m = 0;
  float right_m = 0;
  // From the pin to the straight line along which it meets the junction, if the pin has no heading.
  float distance_m = 0;
  // This unit vector gives the direction of driving on that line.
  Metres direction;
};

// One direction of a piece.
struct Way {
  uint32_t word = 0;
  uint32_t opposite = 0;
  // These say whether it is the first or the last of its segment's pieces.
  bool is_first = false;
  bool is_last = false;
  float agreement = 0;
  float right_m = 0;
  // How far the junction lies ahead of the pin.
  float ahead_m = 0;
  Metres direction;
};

// The arms of a junction, and of those that count as one with it. The index finds them, as the map lists no ways in.
class Arms {
 public:
  Arms(const Map& map, const Pin& pin, const PinScores& scores, JunctionId junction)
      : map_(map), pin_(pin), scores_(scores), junctions_{{0, junction}} {
    // Nearest first, so that each has its least distance by the time it is opened.
    for (size_t next = 0; next < junctions_.size(); ++next) {
      std::iter_swap(junctions_.begin() + next, std::min_element(junctions_.begin() + next, junctions_.end()));
      add_arms_of(junctions_[next]);
    }
  }

  // The snap has the pin's positions on its road.
  void put_likely_ones_in(Snap& snap) const {
    FewAtJunction<Arm> kept;
    const auto is_likely_way = [&](SegmentId id) {
      return std::ranges::any_of(arms_, [&](const Arm& arm) { return arm.position.segment == id && is_likely(arm); });
    };
    for (const Arm& arm : arms_) {
      if (is_likely(arm) && !(pin_.curb && is_likely_way(arm.opposite) &&
                              !scores_.is_at_kerb(arm.position.segment, arm.opposite, arm.right_m)))
        kept.push_back(arm);
    }
    if (pin_.is_car()) {
      keep_those_in_reach(snap, kept);
      snap.asked_about = span_of_ways_out();
    }
    if (kept.empty()) return;
    if (kept.size() > Snap::kMaxPositions && is_bounded()) put_most_needed_first(snap, kept);
    snap.count = 0;
    for (const Arm& arm : kept) {
      const bool is_new = std::ranges::count(snap.positions(), arm.position.segment, &Position::segment) == 0;
      if (!is_new || snap.count < Snap::kMaxPositions || !is_bounded()) snap.add(arm.position);
    }
  }

 private:
  struct Member {
    auto operator<=>(const Member&) const = default;

    // Along short roads from the first.
    uint32_t away_cm = 0;
    JunctionId junction;
  };

  bool is_bounded() const { return pin_.rule->version >= 3; }
  bool is_likely(const Arm& arm) const { return arm.penalty_m <= least_penalty_m_ + kLikelyArmM; }
  bool is_short(const Segment& segment) const { return segment.length_cm < 100 * pin_.rule->junction_m; }
  auto member(JunctionId junction) const { return std::ranges::find(junctions_, junction, &Member::junction); }
  bool has_hairpin_ban(const Arm& arm) const { return map_.segment(arm.position.segment).has(Segment::kHairpinBan); }
  auto turns_from(SegmentId id) const { return open_turns(map_, *pin_.starts_under, id); }
  // Whether a segment lies within what counts as one junction.
  bool is_link(SegmentId id) const {
    const Segment& segment = map_.segment(id);
    return is_short(segment) && member(segment.tail) != junctions_.end() && member(segment.head) != junctions_.end();
  }

  IdRange<SegmentId> span_of_ways_out() const {
    IdRange<SegmentId> span = kNoWaysOut;
    for (const Arm& arm : arms_) {
      if (arm.leaves()) widen(span, arm.position.segment);
    }
    return with_last_copies(map_, span);
  }

  // Whether an arm is where one of the snap's positions comes to the first junction.
  bool is_own(const Snap& snap, const Arm& arm) const {
    return arm.junction == junctions_.front().junction && std::ranges::any_of(snap.positions(), [&](Position at) {
             return at.segment == arm.position.segment && (at.offset <= Position::kEnd / 2) == arm.leaves();
           });
  }

  // A car is on one road, even where several tie, as they do on the junction itself. Those may lie on both sides of a
  // barrier, so it gets the likeliest, and has not passed the junction unless it must have.
  FewAtJunction<Arm> own_road_of(const Snap& snap) const {
    FewAtJunction<Arm> own;
    std::ranges::copy_if(arms_, std::back_inserter(own), [&](const Arm& arm) { return is_own(snap, arm); });
    if (own.empty()) return own;
    const Arm chosen = std::ranges::min(own, {}, [&](const Arm& arm) {
      return std::tuple{!is_likely(arm), arm.leaves(), !pin_.heading && has_hairpin_ban(arm), arm.position.segment};
    });
    const auto road_of = [&](const Arm& arm) { return map_.segment(arm.position.segment).road; };
    own.erase(std::remove_if(own.begin(), own.end(), [&](const Arm& arm) { return road_of(arm) != road_of(chosen); }),
              own.end());
    return own;
  }

  // The ways in whose turns a car may take. One that has just left a junction may still be on any way that led it
  // there, even if its road has since closed.
  FewAtJunction<SegmentId> ways_in_of(const FewAtJunction<Arm>& own) const {
    FewAtJunction<SegmentId> ways_in, just_entered;
    for (const Arm& arm : own) {
      if (!arm.leaves()) ways_in.push_back(arm.position.segment);
      const bool may_face_back = std::ranges::any_of(
          own, [&](const Arm& other) { return !other.leaves() && other.opposite == arm.position.segment; });
      if (arm.leaves() ? !may_face_back : is_link(arm.position.segment)) just_entered.push_back(arm.position.segment);
    }
    const size_t own_count = just_entered.size();
    for (size_t at = 0; at < just_entered.size(); ++at) {
      const SegmentId onto = just_entered[at];
      const bool is_inside = at < own_count && is_stuck(map_, *pin_.starts_under, onto);
      for (const Arm& arm : arms_) {
        const SegmentId in = arm.position.segment;
        const auto leads_there = [&](SegmentId to) { return map_.original_of(to) == onto; };
        if (arm.leaves() || arm.opposite == onto || has(ways_in, in)) continue;
        if (is_inside ? std::ranges::none_of(map_.turns(in), leads_there, &Turn::to)
                      : std::ranges::none_of(turns_from(in), leads_there))
          continue;
        ways_in.push_back(in);
        if (is_link(in)) just_entered.push_back(in);
      }
    }
    return ways_in;
  }

  // The segments that a car can get onto within the junction. A copy does not stand for its original, which is freer.
  FewAtJunction<SegmentId> ways_out_of(const FewAtJunction<Arm>& own, const FewAtJunction<SegmentId>& ways_in,
                                       const FewAtJunction<SegmentId>& banned = {}) const {
    FewAtJunction<SegmentId> ways_out;
    const auto add_turns_of = [&](SegmentId from) {
      for (const SegmentId to : turns_from(from)) {
        if (!has(ways_out, to) && !has(banned, to)) ways_out.push_back(to);
      }
    };
    for (const Arm& arm : own) {
      if (arm.leaves()) ways_out.push_back(arm.position.segment);
    }
    std::ranges::for_each(ways_in, add_turns_of);
    // NOLINTNEXTLINE(modernize-loop-convert): the list grows.
    for (size_t at = 0; at < ways_out.size(); ++at) {
      if (is_link(ways_out[at])) add_turns_of(ways_out[at]);
    }
    return ways_out;
  }

  // With no heading, a car may as well be on another way in that is hardly further off, unless a barrier parts the two.
  void add_ways_as_near(float road_m, const FewAtJunction<SegmentId>& ways_out,
                        FewAtJunction<SegmentId>& ways_in) const {
    for (const Arm& arm : arms_) {
      const SegmentId in = arm.position.segment;
      if (arm.leaves() || arm.junction != junctions_.front().junction || arm.distance_m > road_m + kAsNearM ||
          has(ways_in, in))
        continue;
      if (std::ranges::any_of(turns_from(in), [&](SegmentId to) { return has(ways_out, to); })) ways_in.push_back(in);
    }
  }

  // The ways out that a car's own road leads towards and has no turn onto. A hairpin is mostly missing for want of
  // room, so it counts only where the map says that it is banned.
  FewAtJunction<SegmentId> banned_to(const FewAtJunction<Arm>& own, const FewAtJunction<SegmentId>& ways_out) const {
    FewAtJunction<SegmentId> banned;
    for (const Arm& in : own) {
      for (const Arm& out : arms_) {
        const auto leads_there = [&](SegmentId to) { return model_of(map_, to) == out.position.segment; };
        if (in.leaves() || !out.leaves() || out.junction != in.junction || std::ranges::any_of(ways_out, leads_there))
          continue;
        const double cosine = in.direction.east * out.direction.east + in.direction.north * out.direction.north;
        if (cosine > kHairpinCosine || has_hairpin_ban(in)) banned.push_back(out.position.segment);
      }
    }
    return banned;
  }

  // Drops the arms that would take a car past a barrier or a ban. It then keeps its own road, however unlikely, as does
  // one that heads for the junction.
  void keep_those_in_reach(const Snap& snap, FewAtJunction<Arm>& kept) const {
    const FewAtJunction<Arm> own = own_road_of(snap);
    FewAtJunction<SegmentId> ways_in = ways_in_of(own);
    FewAtJunction<SegmentId> ways_out = ways_out_of(own, ways_in);
    if (!pin_.heading) {
      const size_t own_ways = ways_in.size();
      add_ways_as_near(snap.distance_m, ways_out, ways_in);
      if (ways_in.size() > own_ways) ways_out = ways_out_of(own, ways_in, banned_to(own, ways_out));
    }
    const auto is_out_of_reach = [&](const Arm& arm) {
      const SegmentId id = arm.position.segment;
      if (arm.leaves()) return !has(ways_out, id);
      return std::ranges::any_of(turns_from(id), [&](SegmentId to) { return !has(ways_out, to); });
    };
    const auto drop = [&](const auto& is_dropped) {
      const size_t before = kept.size();
      kept.erase(std::remove_if(kept.begin(), kept.end(), is_dropped), kept.end());
      return kept.size() < before;
    };
    if (drop(is_out_of_reach)) kept.insert(kept.end(), own.begin(), own.end());
    for (const Arm& arm : own) {
      if (arm.leaves() || !pin_.heading) continue;
      // A snap has one position on a segment, and the start of a loop must not take the place of its end.
      drop([&](const Arm& other) {
        return other.position.segment == arm.position.segment && !is_link(other.position.segment);
      });
      kept.push_back(arm);
    }
  }

  // The pin's own road, then the nearest ways into and out of the whole junction, and last the links within it.
  void put_most_needed_first(const Snap& snap, FewAtJunction<Arm>& kept) const {
    std::ranges::sort(kept, {}, [&](const Arm& arm) {
      const SegmentId id = arm.position.segment;
      return std::tuple{!is_own(snap, arm), is_link(id), member(arm.junction)->away_cm, id};
    });
  }

  void add_arms_of(Member at) {
    const Coordinate place = map_.junction(at.junction);
    const Coordinate from_pin{wrap_x(int64_t{place.x} - pin_.place.x), place.y - pin_.place.y};
    for_each_piece_at(map_.arrays().tiles, place, [&](const NearPiece& piece, PieceRow) {
      const Step step = scores_.step_of(piece);
      const bool starts_road = piece.ends_road_at(kStartRow);
      const bool ends_road = piece.ends_road_at(kEndRow);
      const Way forward{piece.word(kForwardRow),
                        piece.word(kBackwardRow),
                        starts_road,
                        ends_road,
                        scores_.agreement(step),
                        scores_.right_m(step, from_pin),
                        scores_.ahead_m(step, from_pin),
                        {step.east * step.per_metre, step.north * step.per_metre}};
      add_arm(at, forward);
      add_arm(at, {forward.opposite,
                   forward.word,
                   ends_road,
                   starts_road,
                   -forward.agreement,
                   -forward.right_m,
                   -forward.ahead_m,
                   {-forward.direction.east, -forward.direction.north}});
    });
  }

  void add_arm(Member at, const Way& way) {
    const SegmentId id = WayWord::segment(way.word);
    if (!id.valid()) return;
    const Segment& segment = map_.segment(id);
    const bool leaves = way.is_first && segment.tail == at.junction;
    if (!leaves && !(way.is_last && segment.head == at.junction)) return;
    const float penalty_m =
        scores_.penalty_m(way.word, way.agreement) + (segment.has(Segment::kDestinationOnly) ? kPrivateArmM : 0);
    const float beyond_m = std::max(0.0F, leaves ? way.ahead_m : -way.ahead_m);
    arms_.push_back({{id, leaves ? uint16_t{0} : Position::kEnd},
                     at.junction,
                     WayWord::segment(way.opposite),
                     penalty_m,
                     way.right_m,
                     pin_.heading ? 0 : std::hypot(way.right_m, beyond_m),
                     way.direction});
    least_penalty_m_ = std::min(least_penalty_m_, penalty_m);
    if (is_short(segment)) join({at.away_cm + segment.length_cm, leaves ? segment.head : segment.tail});
  }

  void join(Member other) {
    if (const auto known = std::ranges::find(junctions_, other.junction, &Member::junction);
        known != junctions_.end()) {
      *known = std::min(*known, other);
    } else if (!is_bounded() ||
               (other.away_cm < kOneJunctionCm && scores_.distance_m(map_.junction(other.junction)) <= pin_.radius_m)) {
      junctions_.push_back(other);
    }
  }

  const Map& map_;
  const Pin& pin_;
  const PinScores& scores_;
  float least_penalty_m_ = std::numeric_limits<float>::max();
  boost::container::small_vector<Member, 8> junctions_;
  FewAtJunction<Arm> arms_;
};

}  // namespace

void JunctionLoads::for_each_segment(const auto& visit) const {
  for (uint64_t arms = arms_; arms != 0; arms &= arms - 1) {
    for (const PieceRow row : {kForwardRow, kBackwardRow}) {
      // The id of a one-way road's missing direction would lead to a page that nobody has asked for.
      if (const SegmentId id = WayWord::segment(pieces_.row(row)[std::countr_zero(arms)]); id.valid()) visit(id);
    }
  }
}

void JunctionLoads::load_segments(const Map& map, const NearPiece& best, Loads& loads) {
  pieces_ = best.pieces;
  const uint32_t end = best.word(best.offset() <= Position::kEnd / 2 ? kStartRow : kEndRow);
  arms_ = pieces_ending_at(pieces_.row(kStartRow), pieces_.row(kEndRow),
                           std::min(pieces_.size(), PieceDistances::kMaxPieces), end);
  for_each_segment([&](SegmentId id) {
    loads.add_segment(map, id);
    loads.add_place_of_turns(map, id);
  });
}

void JunctionLoads::load_turns(const Map& map, Loads& loads) const {
  for_each_segment([&](SegmentId id) { loads.add_turns(map, id); });
}

void move_to_junction(const Map& map, const Pin& pin, const PinScores& scores, Snap& snap) {
  const Position first = snap.slots[0];
  if (!is_near_junction(map, pin, first)) return;
  const JunctionId junction = nearer_end(map, first);
  const Coordinate place = map.junction(junction);
  const float away_m = scores.distance_m(place);
  if (away_m > pin.radius_m) return;
  Arms{map, pin, scores, junction}.put_likely_ones_in(snap);
  snap.place = place;
  snap.distance_m = away_m;
}

std::vector<SegmentId> ways_into(const Map& map, JunctionId junction) {
  std::vector<SegmentId> ways;
  for_each_piece_at(map.arrays().tiles, map.junction(junction), [&](const NearPiece& piece, PieceRow) {
    for (const PieceRow row : {kForwardRow, kBackwardRow}) {
      const SegmentId id = WayWord::segment(piece.word(row));
      if (id.valid() && map.segment(id).head == junction && !has(ways, id)) ways.push_back(id);
    }
  });
  return ways;
}

}  // namespace kestrel::map
