#include "map/detours.h"

#include <set>
#include <unordered_map>
#include <unordered_set>

#include "map/open_ground.h"

namespace kestrel::map {
namespace {

// These bound the work. Streets that would need more get no detour.
constexpr size_t kMostInSpread = 20'000;
constexpr size_t kMostSteps = 1'000'000;
// Of detours one after another.
constexpr int kMostInRow = 3;

using Segments = std::unordered_set<SegmentId>;
using Links = std::unordered_multimap<SegmentId, SegmentId>;

class Finder {
 public:
  Finder(OpenGround& ground, RegionId region, const Barriers& barriers, std::span<const TurnKey> liftable)
      : ground_(ground),
        map_(ground.map()),
        own_(map_.region(region).segments),
        barriers_(barriers),
        liftable_(liftable) {}

  std::vector<Detour> find(std::span<const SegmentId> affected) && {
    add_rounds(&Finder::turns_out, &Finder::way_out);
    add_last_resorts(lifts_out(), &Finder::way_out);
    if (!find_regained()) return {};
    add_rounds(&Finder::turns_in, &Finder::way_in);
    for (const TurnKey turn : barriers_.added) link(turn);
    std::vector<Detour> kept = take_with_passages();
    // None of those is opened after these, so their passages can do without them.
    add_last_resorts(other_turns_in(), &Finder::way_in);
    const size_t before = detours_.size();
    add_last_resorts(turns_within_zones(affected), &Finder::way_in);
    for (Detour& detour : std::span{detours_}.subspan(before)) detour.is_within_zone = true;
    std::ranges::move(take_with_passages(), std::back_inserter(kept));
    add_second_looks(kept);
    std::ranges::move(take_with_passages(), std::back_inserter(kept));
    return kept;
  }

 private:
  // Of the detours so far, and of the ways in that were passed over because a way out would bring back the usual one.
  void add_second_looks(std::span<const Detour> firsts) {
    if (firsts.empty()) return;
    const Segments entered = std::exchange(entered_, {}), regained = std::exchange(regained_, {});
    const std::vector<SegmentId> ends = wanted();
    entered_ = entered;
    regained_ = regained;
    std::set<TurnKey> outs, ins = turns_onto(ends);
    ins.merge(turns_onto_originals(ends));
    for (const Detour& first : firsts) {
      if (!first.is_within_zone) (first.leads_out ? outs : ins).insert(first.turn);
    }
    add_all(outs, &Finder::way_out);
    add_all(ins, &Finder::way_in);
    for (Detour& detour : detours_) detour.is_second_look = true;
  }

  std::vector<Detour> take_with_passages() {
    for (const Detour& detour : detours_) link(detour.turn);
    std::vector<Detour> kept;
    for (Detour& detour : std::exchange(detours_, {})) {
      if (list_passages(detour)) kept.push_back(std::move(detour));
    }
    // In and out at one junction is the least likely pair to make a short cut.
    std::ranges::stable_sort(kept, {}, [&](const Detour& detour) { return map_.segment(detour.turn.to).tail; });
    return kept;
  }

  bool is_copy(SegmentId id, Segment::Flag kind) const {
    return map_.segments().contains(id) && map_.segment(id).has(kind);
  }
  bool is_liftable(TurnKey turn) const { return may_lift_ && std::ranges::binary_search(liftable_, turn); }
  bool is_lawful_at_need(TurnKey turn) {
    return !ground_.is_closed(turn.to) && (!ground_.is_ruled_out(turn) || is_liftable(turn));
  }
  bool is_lawful(TurnKey turn) { return !ground_.is_closed(turn.from) && ground_.is_lawful(turn); }
  // These count the detours that have been found.
  bool is_stuck(SegmentId id) { return ground_.is_stuck(id) && !freed_.contains(id); }
  bool is_open(TurnKey turn) { return !is_stuck(turn.from) && ground_.is_lawful(turn) && !is_stuck(turn.to); }
  bool is_reached(SegmentId id) { return !is_stuck(id) && (is_served(id) || ground_.is_reached(id)); }
  bool is_served(SegmentId id) const { return entered_.contains(id) || regained_.contains(id); }

  // `starts`, and what steps lead to from them by way of those that `passes` accepts. Nothing if that is too much.
  std::optional<std::vector<SegmentId>> spread(std::vector<SegmentId> starts, const Reach::Steps& steps,
                                               const auto& passes) {
    Segments found{starts.begin(), starts.end()};
    std::vector<SegmentId> next;
    for (size_t at = 0; at < starts.size(); ++at) {
      if (at == kMostInSpread || ++steps_ > kMostSteps) return std::nullopt;
      next.clear();
      steps(starts[at], next);
      for (const SegmentId id : next) {
        if (!found.contains(id) && passes(id)) starts.push_back(*found.insert(id).first);
      }
    }
    std::ranges::sort(starts);
    return starts;
  }

  // A shut entrance is the last resort.
  void add_rounds(std::set<TurnKey> (Finder::*turns)(), std::optional<Detour> (Finder::*detour_by)(TurnKey)) {
    for (const bool may_lift : {false, true}) {
      may_lift_ = may_lift;
      for (int round = 0; round < kMostInRow; ++round) {
        if (!add_all((this->*turns)(), detour_by)) break;
      }
    }
  }

  bool add_all(const std::set<TurnKey>& turns, std::optional<Detour> (Finder::*detour_by)(TurnKey)) {
    const size_t before = detours_.size();
    for (const TurnKey turn : turns) {
      tried_.emplace(turn, detour_by == &Finder::way_out);
      std::optional<Detour> detour = (this->*detour_by)(turn);
      if (detour && own_.contains(turn.to) && is_regions_own(detour->streets)) detours_.push_back(std::move(*detour));
    }
    for (const Detour& detour : std::span{detours_}.subspan(before)) {
      (detour.leads_out ? freed_ : entered_).insert(detour.streets.begin(), detour.streets.end());
    }
    return detours_.size() > before;
  }

  // Those that were passed over for others, which may stay shut.
  void add_last_resorts(std::set<TurnKey> turns, std::optional<Detour> (Finder::*detour_by)(TurnKey)) {
    std::erase_if(turns, [&](TurnKey turn) { return tried_.contains({turn, detour_by == &Finder::way_out}); });
    const size_t before = detours_.size();
    add_all(turns, detour_by);
    for (Detour& detour : std::span{detours_}.subspan(before)) detour.is_last_resort = true;
  }

  // Whether no other region's plan would change if they were open.
  bool is_regions_own(const std::vector<SegmentId>& streets) {
    const auto is_own = [&](SegmentId id) { return own_.contains(id); };
    const auto leads_abroad = [&](SegmentId id) { return !std::ranges::all_of(map_.turns(id), is_own, &Turn::to); };
    const auto behind = spread(streets, ground_.backward([](TurnKey) { return true; }),
                               [&](SegmentId id) { return ground_.is_stuck(id); });
    return behind && std::ranges::all_of(*behind, is_own) && std::ranges::none_of(streets, leads_abroad);
  }

  std::set<TurnKey> turns_out() { return turns_out_of(freed_); }

  // The bans whose lifting lets streets out, as if no other detour did. One may lead to streets that another lets out.
  std::set<TurnKey> lifts_out() {
    std::set<TurnKey> turns = turns_out_of({});
    std::erase_if(turns, [&](TurnKey turn) { return !ground_.leaves(turn.to) && !ground_.is_ruled_out(turn); });
    return turns;
  }

  // From the stuck segments other than `done`.
  std::set<TurnKey> turns_out_of(const Segments& done) {
    std::set<TurnKey> turns;
    for (const auto [from, way_out] : barriers_.stuck) {
      if (ground_.is_closed(from) || done.contains(from) || is_copy(from, Segment::kZoneCopy)) continue;
      for (const Turn& turn : map_.turns(from)) {
        const SegmentId to = model_of(map_, turn.to);
        const bool is_spare = std::ranges::count(map_.turns(from), to, &Turn::to) == 0;
        if ((is_spare || to == turn.to) && is_lawful_at_need({turn.to, from}) &&
            (ground_.leaves(to) || freed_.contains(to))) {
          turns.insert({to, from});
        }
      }
    }
    return turns;
  }

  std::optional<Detour> way_out(TurnKey turn) {
    auto streets = spread({turn.from}, ground_.backward([this](TurnKey one) { return is_lawful(one); }),
                          [&](SegmentId id) { return ground_.is_trapped(id); });
    if (!streets) return std::nullopt;
    Detour detour{.turn = turn, .leads_out = true, .streets = std::move(*streets)};
    for (const SegmentId to : detour.streets) {
      for (const SegmentId from : ground_.predecessors(to)) {
        if (is_lawful({to, from})) detour.reopened.push_back({to, from});
      }
      if (is_entered_from_streets(to)) detour.entries.push_back(to);
      for (const Turn& off : map_.turns(to)) {
        if (ground_.is_ruled_out({off.to, to})) detour.lapsed.push_back({off.to, to});
      }
    }
    std::ranges::sort(detour.reopened);
    std::ranges::sort(detour.lapsed);
    return detour;
  }

  bool is_entered_from_streets(SegmentId to) {
    return std::ranges::any_of(ground_.predecessors(to), [&](SegmentId from) {
      return !is_stuck(from) && ground_.is_lawful({to, from}) && ground_.is_reached_from_streets(from);
    });
  }

  // Streets that lacked only a way out are then entered as usual. Returns whether all are known.
  bool find_regained() {
    std::vector<SegmentId> open;
    std::ranges::copy_if(freed_, std::back_inserter(open), std::bind_front(&Finder::is_entered_from_streets, this));
    const auto found = spread(open, ground_.forward([this](TurnKey one) { return is_open(one); }),
                              [&](SegmentId id) { return !ground_.is_reached(id); });
    if (found) regained_ = {found->begin(), found->end()};
    return found.has_value();
  }

  // The segments of the roads that are still cut off, and those that no car gets to and that lead to them.
  std::vector<SegmentId> wanted() {
    std::vector<SegmentId> wanted;
    for (const SegmentId original : barriers_.cut_off) {
      std::vector<SegmentId> group{original};
      while (is_copy(group.back().next(), Segment::kCopy)) group.push_back(group.back().next());
      if (std::ranges::any_of(group, [&](SegmentId id) { return is_served(id); })) continue;
      std::ranges::copy_if(group, std::back_inserter(wanted), [&](SegmentId id) { return !is_stuck(id); });
    }
    Segments found{wanted.begin(), wanted.end()};
    // NOLINTNEXTLINE(modernize-loop-convert): the list grows.
    for (size_t at = 0; at < wanted.size(); ++at) {
      const SegmentId to = wanted[at];
      for (const SegmentId from : ground_.predecessors(to)) {
        if (!own_.contains(from) || is_stuck(from) || is_reached(from) || !is_lawful_at_need({to, from})) continue;
        if (found.insert(from).second) wanted.push_back(from);
      }
    }
    return wanted;
  }

  std::set<TurnKey> turns_in() { return turns_onto(wanted()); }

  std::set<TurnKey> turns_onto(std::span<const SegmentId> ends) {
    std::set<TurnKey> turns;
    for (const SegmentId to : ends) {
      const auto is_alike = [&](const Turn& turn) { return model_of(map_, turn.to) == model_of(map_, to); };
      for (const SegmentId from : ground_.predecessors(to)) {
        if (!is_lawful_at_need({to, from})) continue;
        // A copy does not lead out again, so it is the better way in.
        const auto is_better = [&](const Turn& turn) { return is_alike(turn) && turn.to > to; };
        if (is_liftable({to, from}) && is_reached(from) && std::ranges::none_of(map_.turns(from), is_better)) {
          turns.insert({to, from});
        }
        if (is_copy(to, Segment::kZoneCopy)) continue;
        for (const SegmentId copy : zone_copies_of(map_, from)) {
          if (is_reached(copy) && std::ranges::none_of(map_.turns(copy), is_alike)) turns.insert({to, copy});
        }
      }
    }
    return turns;
  }

  // The turns that lead to cut-off streets, as if no other detour did. They include spare turns onto zones' originals.
  std::set<TurnKey> other_turns_in() {
    const Segments entered = std::exchange(entered_, {});
    const std::vector<SegmentId> ends = wanted();
    std::set<TurnKey> turns = turns_onto(ends);
    entered_ = entered;
    turns.merge(turns_onto_originals(ends));
    return turns;
  }

  std::set<TurnKey> turns_onto_originals(std::span<const SegmentId> ends) {
    std::set<TurnKey> turns;
    for (const SegmentId to : ends) {
      const auto offer = [&](SegmentId from, SegmentId had) {
        const auto stands_for_it = [&](const Turn& turn) { return turn.to == to || turn.to == had; };
        if (is_reached(from) && std::ranges::none_of(map_.turns(from), stands_for_it)) turns.insert({to, from});
      };
      for (const SegmentId copy : zone_copies_of(map_, to)) {
        for (const SegmentId from : ground_.predecessors(copy)) {
          if (is_copy(from, Segment::kZoneCopy) || !is_lawful_at_need({copy, from})) continue;
          offer(from, to);
          for (const SegmentId its_copy : zone_copies_of(map_, from)) offer(its_copy, copy);
        }
      }
    }
    return turns;
  }

  // Spare turns onto roads that cars from the streets have lost, but a large zone's own have not.
  std::set<TurnKey> turns_within_zones(std::span<const SegmentId> affected) {
    std::set<TurnKey> turns;
    for (const SegmentId to : affected) {
      if (!own_.contains(to) || is_copy(to, Segment::kCopy) || is_stuck(to) || !ground_.is_reached(to)) continue;
      std::vector<SegmentId> group{to};
      while (is_copy(group.back().next(), Segment::kCopy)) group.push_back(group.back().next());
      const auto is_from_streets = std::bind_front(&OpenGround::is_reached_from_streets, &ground_);
      if (std::ranges::any_of(group, is_from_streets) ||
          std::ranges::none_of(group, std::bind_front(&OpenGround::has_lost_way_in, &ground_))) {
        continue;
      }
      const auto is_alike = [&](const Turn& turn) { return model_of(map_, turn.to) == to; };
      for (const SegmentId from : ground_.predecessors(to)) {
        for (const SegmentId copy : zone_copies_of(map_, from)) {
          if (is_lawful({to, from}) && is_from_streets(copy) && std::ranges::none_of(map_.turns(copy), is_alike)) {
            turns.insert({to, copy});
          }
        }
      }
    }
    return turns;
  }

  std::optional<Detour> way_in(TurnKey turn) {
    auto streets = spread({turn.to}, ground_.forward([this](TurnKey one) { return is_open(one); }),
                          [&](SegmentId id) { return !ground_.is_reached(id); });
    if (!streets) return std::nullopt;
    const bool is_got_to = ground_.is_reached(turn.from);
    return Detour{.turn = turn,
                  .streets = std::move(*streets),
                  .follows_another = !is_got_to && !regained_.contains(turn.from),
                  .entries = is_got_to ? std::vector{turn.to} : std::vector<SegmentId>{}};
  }

  void link(TurnKey turn) {
    if (!linked_.insert(turn).second) return;
    ahead_.emplace(turn.from, turn.to);
    behind_.emplace(turn.to, turn.from);
  }

  // The ordinary streets at which a search from `start` ends. Nothing if it cannot be made within the region.
  // It adds the segments on the way to `inner`.
  std::optional<std::vector<SegmentId>> ends_from(SegmentId start, const Reach::Steps& steps, const Links& links,
                                                  bool passes_unreached, std::vector<SegmentId>& inner) {
    const auto is_inner = [&](SegmentId id) {
      return is_zoned(map_, id) || freed_.contains(id) || entered_.contains(id) ||
             (passes_unreached && !ground_.is_reached(id));
    };
    const auto inner_steps = [&](SegmentId id, std::vector<SegmentId>& next) {
      if (!is_inner(id)) return;
      steps(id, next);
      for (auto [link, end] = links.equal_range(id); link != end; ++link) next.push_back(link->second);
    };
    auto found = spread({start}, inner_steps, [](SegmentId) { return true; });
    if (!found || std::ranges::any_of(*found, [&](SegmentId id) { return is_inner(id) && !own_.contains(id); })) {
      return std::nullopt;
    }
    std::ranges::copy_if(*found, std::back_inserter(inner), is_inner);
    std::erase_if(*found, is_inner);
    return found;
  }

  bool list_passages(Detour& detour) {
    const auto open = [this](TurnKey turn) { return is_open(turn); };
    auto landings = ends_from(detour.turn.to, ground_.forward(open), ahead_, detour.is_second_look, detour.inner);
    if (!detour.leads_out) {
      std::ranges::copy_if(detour.inner, std::back_inserter(detour.regained),
                           [&](SegmentId id) { return regained_.contains(id); });
      // Whether it leads to them is known once the ways out are chosen.
      detour.is_last_resort = detour.is_last_resort || !detour.regained.empty();
    }
    auto approaches = ends_from(detour.turn.from, ground_.backward(open), behind_, false, detour.inner);
    if (!approaches || !landings) return false;
    std::ranges::sort(detour.inner);
    detour.approaches = std::move(*approaches);
    detour.landings = std::move(*landings);
    return std::ranges::all_of(detour.landings, [&](SegmentId id) { return own_.contains(id); });
  }

  OpenGround& ground_;
  const Map& map_;
  const IdRange<SegmentId> own_;
  const Barriers& barriers_;
  const std::span<const TurnKey> liftable_;
  std::vector<Detour> detours_;
  // The streets of those that lead out, and of those that lead in.
  Segments freed_;
  Segments entered_;
  Segments regained_;
  // Each turn, and whether as a way out.
  std::set<std::pair<TurnKey, bool>> tried_;
  bool may_lift_ = false;
  // All detours and spare turns, along them and against them.
  std::set<TurnKey> linked_;
  Links ahead_;
  Links behind_;
  size_t steps_ = 0;
};

}  // namespace

std::vector<Detour> find_detours(OpenGround& ground, RegionId region, std::span<const SegmentId> affected,
                                 const Barriers& barriers, std::span<const TurnKey> liftable) {
  return Finder{ground, region, barriers, liftable}.find(affected);
}

}  // namespace kestrel::map
