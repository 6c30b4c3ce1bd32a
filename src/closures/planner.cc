#include "closures/planner.h"

#include "closures/short_cuts.h"
#include "closures/survey.h"
#include "closures/ways_off.h"
#include "map/geometry.h"

namespace kestrel::closures {
namespace {

using map::TurnKey;
using Stuck = map::Barriers::Stuck;

class Planner {
 public:
  Planner(const map::Map& map, RegionId region, Survey& survey)
      : map_(map),
        region_(region),
        own_(map.region(region).segments),
        roads_(survey.roads),
        usual_(survey.usual),
        now_(survey.now),
        out_(survey.out),
        in_(survey.in) {}

  Plan make() && {
    for (const SegmentId id : find_affected()) {
      if (map_.region(region_).junctions.contains(map_.segment(id).head)) {
        roads_.is_closed(id) ? list_turns_from_closed(id) : list_turns_from_open(id);
      }
      if (!own_.contains(id)) continue;
      list_approaches_onto(id);
      list_if_stuck(id);
      if (map_.original_of(id) == id && is_cut_off(id)) barriers_.cut_off.push_back(id);
    }
    for (auto* turns : {&barriers_.banned, &barriers_.added, &barriers_.approaches}) std::ranges::sort(*turns);
    return {std::move(barriers_), roads_.runs_read()};
  }

 private:
  bool is_let_out(SegmentId id) { return out_.serves(id); }
  bool is_let_in(SegmentId id) { return in_.serves(id); }
  // It is let out, or streets that are lead to it. So some of its ways in are banned.
  bool is_fenced(SegmentId id) { return !now_.is_joined(id, Way::kOut) && from_let_out_.is_joined(id); }
  bool is_approached(SegmentId id) { return !roads_.is_closed(id) && (is_let_in(id) || is_fenced(id)); }

  bool has_changed(SegmentId id) {
    const auto has_lost = [&](Way way) { return !now_.is_joined(id, way) && usual_.is_joined(id, way); };
    return roads_.is_barred(id) || has_lost(Way::kOut) || has_lost(Way::kIn) || is_fenced(id) ||
           short_cuts_.lead_to(id);
  }

  // Those of the region's segments and entries that have changed, with their neighbours and copies, ascending. A change
  // starts only where something is barred, or beyond the border.
  std::vector<SegmentId> find_affected() {
    std::vector<SegmentId> listed;
    map::SegmentTable<bool> is_listed{map_};
    const auto list = [&](SegmentId id) {
      if (is_listed[id]) return;
      for (const SegmentId member : family_of(map_, id)) {
        is_listed[member] = true;
        listed.push_back(member);
      }
    };
    for (const SegmentId id : own_) {
      if (roads_.is_barred(id) || short_cuts_.lead_to(id)) list(id);
    }
    std::ranges::for_each(map_.exits(region_), list);
    std::ranges::for_each(map_.entries(region_), list);
    // NOLINTNEXTLINE(modernize-loop-convert): the list grows.
    for (size_t at = 0; at < listed.size(); ++at) {
      const SegmentId id = listed[at];
      if (!has_changed(id)) continue;
      for (const Way way : {Way::kOut, Way::kIn}) {
        for (const TurnKey turn : roads_.turns(id, way)) {
          if (own_.contains(far_end(turn, way))) list(far_end(turn, way));
        }
      }
    }
    std::ranges::sort(listed);
    return listed;
  }

  void list_turns_from_open(SegmentId from) {
    list_turns(from, out_.taken_at(from), [&](TurnKey turn) { return roads_.is_open(turn) && !is_fence(turn); });
  }
  void list_turns_from_closed(SegmentId from) {
    const SegmentId next = ways_off_.next(from);
    list_turns(from, next.valid() ? Turns{{next, from}} : Turns{}, [&](TurnKey turn) {
      return !roads_.is_closed(turn.to) && !roads_.is_ruled_out(turn) &&
             !(roads_.is_only_avoided(from) && bars_through_traffic(turn));
    });
  }
  void list_turns(SegmentId from, const Turns& exceptions, const auto& is_allowed) {
    const Turns own = roads_.turns(from, Way::kOut);
    for (const TurnKey turn : own) {
      if (!is_allowed(turn) && std::ranges::count(exceptions, turn) == 0) barriers_.banned.push_back(turn);
    }
    for (const TurnKey turn : exceptions) {
      if (std::ranges::count(own, turn) == 0) barriers_.added.push_back(turn);
    }
  }
  // Whether an open turn would lead other cars to a detour out, or is a short cut.
  bool is_fence(TurnKey turn) { return (is_let_out(turn.to) && !is_let_out(turn.from)) || short_cuts_.has(turn); }
  bool bars_through_traffic(TurnKey turn) { return is_fence(turn) || roads_.is_shut_but_allowed(turn); }

  void list_approaches_onto(SegmentId to) {
    for (const TurnKey turn : roads_.open_turns(to, Way::kIn)) {
      if (short_cuts_.need(turn) || (is_approached(to) && (is_fence(turn) || is_approached(turn.from))))
        barriers_.approaches.push_back(turn);
    }
    if (is_approached(to)) std::ranges::copy(in_.taken_at(to), std::back_inserter(barriers_.approaches));
  }

  // A car turns round if that gives a shorter way off. It must not do so from an open side of its road to a closed one.
  uint64_t way_off_cm(SegmentId closed) {
    const SegmentId opposite = map::opposite_of(map_, map_.original_of(closed));
    const bool has_open_side = opposite.valid() && roads_.is_only_avoided(opposite) && !roads_.is_only_avoided(closed);
    return has_open_side ? LeastCosts::kNone : ways_off_.length_cm(closed);
  }

  // No trip starts on a copy, and a rule may well mean one to lead nowhere.
  void list_if_stuck(SegmentId id) {
    if (roads_.is_closed(id)) return barriers_.stuck.push_back({id, Stuck::units_of(way_off_cm(id))});
    if (map_.original_of(id) != id || prospect_of(id) != WaysOff::Prospect::kShutIn) return;
    if (!now_.is_joined_to_town(id, Way::kOut)) return barriers_.stuck.push_back({id, Stuck::kShutIn});
    barriers_.stuck.push_back({id, Stuck::kShutInTown});
  }

  bool is_cut_off(SegmentId original) {
    if (roads_.is_closed(original)) return true;
    return in_.is_lost(original) && std::ranges::none_of(family_of(map_, original), [&](SegmentId member) {
             return is_let_in(member) || now_.is_joined_to_town(member, Way::kIn);
           });
  }

  WaysOff::Prospect prospect_of(SegmentId open) {
    if (now_.is_joined(open, Way::kOut) || is_let_out(open)) return WaysOff::Prospect::kGetsOut;
    return out_.is_lost(open) ? WaysOff::Prospect::kShutIn : WaysOff::Prospect::kLeadsNowhere;
  }

  void append_ways_in_with_no_way_out(SegmentId id, std::vector<SegmentId>& before) {
    for (const TurnKey turn : roads_.open_turns(id, Way::kIn)) {
      if (!now_.is_joined(turn.from, Way::kOut)) before.push_back(turn.from);
    }
  }

  const map::Map& map_;
  const RegionId region_;
  const IdRange<SegmentId> own_;
  // Each of these asks only those above it.
  OpenRoads& roads_;
  Networks& usual_;
  Networks& now_;
  Detours& out_;
  Detours& in_;
  map::Reach from_let_out_{map_,
                           {.steps = std::bind_front(&Planner::append_ways_in_with_no_way_out, this),
                            .is_goal = std::bind_front(&Planner::is_let_out, this)}};
  // A detour out may lead over shut roads, and one in must not lead on over them.
  ShortCuts short_cuts_{roads_, [this](SegmentId id) { return roads_.level() < 2 || is_let_out(id) || is_let_in(id); }};
  WaysOff ways_off_{roads_, std::bind_front(&Planner::prospect_of, this),
                    std::bind_front(&Planner::bars_through_traffic, this)};
  map::Barriers barriers_;
};

}  // namespace

bool Plan::depends_on(SegmentId id) const { return runs_read[id.value / OpenRoads::kRunSegments]; }

Plan plan_barriers(const map::Map& map, RegionId region, const Barred& barred) {
  Surveys surveys{map};
  return plan_barriers(surveys, region, barred);
}

Plan plan_barriers(Surveys& surveys, RegionId region, const Barred& barred) {
  return Planner{surveys.map(), region, surveys.under(barred, region)}.make();
}

}  // namespace kestrel::closures
