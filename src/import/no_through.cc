#include "import/no_through.h"

#include <algorithm>
#include <deque>
#include <map>
#include <set>

#include "import/large_components.h"
#include "import/turns.h"
#include "import/ways_round.h"

namespace kestrel::import {
namespace {

using map::RoadNetwork;
using map::Segment;
using map::Turn;
using Marks = IdVector<SegmentId, uint8_t>;

struct Link {
  SegmentId from;
  SegmentId to;
  Limit limit;
};

// A turn that through traffic may not take while `when` holds and `unless` does not.
struct Entrance {
  auto operator<=>(const Entrance&) const = default;

  Limit when;
  Limit unless = kNever;
};

// How each segment stands to the main network, which is the roads that through traffic can go round on.
class Standing {
 public:
  // A `steady` one also does without the roads and turns that are closed at times.
  Standing(const RoadNetwork& network, const Copies& copies, const Limits& limits, bool steady)
      : network_(network), copies_(copies), limits_(limits), steady_(steady), free_(main_network()), reached_(free_) {
    list_links();
    mark_reached();
    spread(free_, [](const Link& link) { return link.limit == kNever; });
  }

  bool is_present(SegmentId from, SegmentId to) const { return limits_.present(from, to); }

  // A restriction's copy leads nowhere that its original does not.
  bool is_reached(SegmentId id) const {
    return (models_reached_[copies_.model_of(id)] | models_reached_[copies_.original_of(id)]) != 0;
  }
  bool is_limited(SegmentId from, SegmentId to) const { return limit_of(from, to) != kNever; }

 private:
  friend class Survey;

  Limit limit_of(SegmentId from, SegmentId to) const {
    if (steady_ && !limits_.closings(from, to).empty()) return kAlways;
    if (const Limit limit = limits_.of_segment(to); limit != kNever) return limit;
    const Limit gate = limits_.of_gate_ahead(from);
    return gate != kNever && !turns_back(network_.segments[from], network_.segments[to]) ? gate
                                                                                         : limits_.of_segment(from);
  }

  // Of large components that only limited roads join, the largest is main and the others lie behind those roads.
  Marks main_network() const {
    const auto all = [](SegmentId) { return true; };
    map::StrongComponents open = map::strong_components(
        network_, all, [&](SegmentId from, SegmentId to) { return is_present(from, to) && !is_limited(from, to); });
    // Only public streets count, or the inside of a large estate could pass for a network.
    for (const SegmentId id : open.of.ids()) {
      const Segment& segment = network_.segments[id];
      if (segment.has(Segment::kZoneCopy) || is_local(segment)) --open.sizes[open.of[id]];
    }
    const std::vector<bool> large = large_components(network_, open, limits_.present);
    const map::StrongComponents joined = map::strong_components(network_, all, limits_.present);
    std::map<uint32_t, uint32_t> largest;
    for (const SegmentId id : open.of.ids()) {
      const uint32_t component = open.of[id];
      if (!large[component] || open.sizes[component] < 2) continue;
      uint32_t& best = largest.try_emplace(joined.of[id], component).first->second;
      if (open.sizes[component] > open.sizes[best]) best = component;
    }
    std::vector<bool> is_main(open.sizes.size());
    for (const auto& [whole, component] : largest) is_main[component] = true;
    Marks main;
    for (const uint32_t component : open.of) main.push_back(is_main[component] ? 1 : 0);
    return main;
  }

  void list_links() {
    for (const SegmentId from : free_.ids()) {
      for (const Turn& turn : network_.turns_of(from)) {
        if ((free_[from] != 0 && free_[turn.to] != 0) || !is_present(from, turn.to)) continue;
        links_.push_back({from, turn.to, limit_of(from, turn.to)});
      }
    }
    std::ranges::stable_sort(links_, {}, &Link::to);
  }

  void mark_reached() {
    std::vector<SegmentId> open;
    const auto take = [&](SegmentId from, SegmentId to) {
      if (reached_[to] != 0 || !is_present(from, to) || is_limited(from, to)) return;
      reached_[to] = 1;
      open.push_back(to);
    };
    for (const Link& link : links_) {
      if (reached_[link.from] != 0) take(link.from, link.to);
    }
    while (!open.empty()) {
      const SegmentId from = open.back();
      open.pop_back();
      for (const Turn& turn : network_.turns_of(from)) take(from, turn.to);
    }
    models_reached_.resize(reached_.size());
    for (const SegmentId id : reached_.ids()) models_reached_[copies_.model_of(id)] |= reached_[id];
  }

  // Offers `take` every link, and again those into the `from` of each link that it took, nearest first.
  template <typename Take>
  void go_backward(Take take) const {
    std::deque<SegmentId> open;
    const auto offer = [&](const Link& link) {
      if (take(link)) open.push_back(link.from);
    };
    std::ranges::for_each(links_, offer);
    for (; !open.empty(); open.pop_front()) {
      std::ranges::for_each(std::ranges::equal_range(links_, open.front(), {}, &Link::to), offer);
    }
  }

  template <typename Passes>
  void spread(Marks& marks, Passes passes) const {
    go_backward([&](const Link& link) {
      return marks[link.to] != 0 && passes(link) && std::exchange(marks[link.from], 1) == 0;
    });
  }

  const RoadNetwork& network_;
  const Copies& copies_;
  const Limits& limits_;
  const bool steady_;
  // Leads to the main network, and is reached from it, with no limited turn. A model is reached if a copy of it is.
  Marks free_;
  Marks reached_;
  Marks models_reached_;
  // The turns, by where they lead, except those within the main network.
  std::vector<Link> links_;
};

// Which turns through traffic may not take, and when.
class Survey : public Standing {
 public:
  Survey(const RoadNetwork& network, const Copies& copies, const Limits& limits)
      : Standing(network, copies, limits, /*steady=*/false) {
    if (limits_.any_of) find_ways_round();
    mark_leading_out();
    mark_schedules();
  }

  // Whether the turn ends a passage: it comes off limited roads, onto one that a car can reach without them.
  bool is_exit(SegmentId from, SegmentId to) const {
    return is_reached(to) && (!is_reached(from) || limit_of(from, to) != kNever);
  }
  bool leads_to_exit(SegmentId id) const { return leading_out_[id] != 0; }

  // A car that may pass through is only ever on a segment whose way out is open to it. So a turn is an entrance for
  // its own limit, and for each further one on the way out from where it leads.
  std::set<Entrance> entrances(SegmentId from, SegmentId to) const {
    if (!is_present(from, to)) return {};
    const Limit limit = limit_of(from, to);
    std::set<Limit> limits;
    if (limit != kNever && (is_reached(to) || leads_to_exit(to))) limits.insert(limit);
    if (leads_to_exit(to)) limits.merge(way_out(to));
    if (limits.empty() && free_[from] != 0 && ahead_[to] != kNever && leads_to_exit(to)) limits.insert(ahead_[to]);
    if (limits.empty()) return {};
    const std::set<Limit> own = way_out(from);
    if (own.empty() && free_[from] == 0) return {};
    std::set<Entrance> entrances;
    for (const Limit when : limits) {
      if (!own.contains(when)) entrances.insert({when, any_of(own)});
    }
    if (leads_to_exit(to) && free_[from] == 0) entrances.merge(bans(from, to, ways_out_.to(from), {{}}));
    return entrances;
  }

  // When the turn is shut, and open roads would take the car to the main network and from there to where it leads. A
  // car on a copy is known to have such a way out.
  std::set<Entrance> needless(SegmentId from, SegmentId to, bool on_copy) const {
    if (!is_limited(from, to) || !limits_.any_of) return {};
    const std::vector<Needs> nothing{{}};
    return bans(from, to, on_copy || free_[from] != 0 ? nothing : ways_out_.to(from),
                is_reached(to) ? nothing : ways_in_.to(copies_.model_of(to)));
  }

 private:
  using Needs = WaysRound::Needs;

  Limit any_of(const Needs& limits) const {
    return limits.empty() ? kNever : limits.size() == 1 ? *limits.begin() : limits_.any_of(limits);
  }

  // Adds all that must be open for the turn.
  Needs with_turn(Needs needs, SegmentId from, SegmentId to) const {
    needs.insert({limits_.of_segment(from), limits_.of_segment(to)});
    if (!turns_back(network_.segments[from], network_.segments[to])) needs.insert(limits_.of_gate_ahead(from));
    needs.erase(kNever);
    return needs;
  }

  // For each limit of the turn that one of `ways_out` and one of `ways_in` both do without.
  std::set<Entrance> bans(SegmentId from, SegmentId to, const std::vector<Needs>& ways_out,
                          const std::vector<Needs>& ways_in) const {
    WaysRound round;
    for (const Needs& out : ways_out) {
      for (Needs needs : ways_in) {
        needs.insert(out.begin(), out.end());
        round.offer(to, needs);
      }
    }
    std::set<Entrance> bans;
    for (const Needs& needs : round.to(to)) {
      for (const Limit when : with_turn({}, from, to)) {
        if (!needs.contains(when)) bans.insert({when, any_of(needs)});
      }
    }
    return bans;
  }

  // A way round is of no use while it is closed, so those hours count among its needs.
  void find_ways_round() {
    const Standing steady{network_, copies_, limits_, /*steady=*/true};
    const auto with_step = [&](Needs needs, SegmentId from, SegmentId to) {
      needs.merge(limits_.closings(from, to));
      return with_turn(std::move(needs), from, to);
    };
    WaysRound driven;
    const auto go_in = [&](SegmentId from, SegmentId to, const Needs& needs) {
      if (!steady.is_reached(to)) driven.offer(to, with_step(needs, from, to));
    };
    const auto go_out = [&](const Link& link, const Needs& needs) {
      if (steady.free_[link.from] == 0) ways_out_.offer(link.from, with_step(needs, link.from, link.to));
    };
    for (const Link& link : steady.links_) {
      if (steady.reached_[link.from] != 0 && reached_[link.from] != 0) go_in(link.from, link.to, {});
      if (steady.free_[link.to] != 0 && free_[link.to] != 0) go_out(link, {});
    }
    driven.spread([&](SegmentId from, const Needs& needs) {
      ways_in_.offer(copies_.model_of(from), needs);
      for (const Turn& turn : network_.turns_of(from)) go_in(from, turn.to, needs);
    });
    ways_out_.spread([&](SegmentId to, const Needs& needs) {
      for (const Link& link : std::ranges::equal_range(steady.links_, to, {}, &Link::to)) go_out(link, needs);
    });
  }

  // The limits on one way from the segment to the main network.
  std::set<Limit> way_out(SegmentId id) const {
    if (way_out_[id] != kNever) return {way_out_[id]};
    const auto found = mixed_way_out_.find(id);
    return found == mixed_way_out_.end() ? std::set<Limit>{} : found->second;
  }

  void mark_leading_out() {
    leading_out_.resize(free_.size());
    const auto is_off_main = [&](const Link& link) { return free_[link.from] == 0 || !is_reached(link.from); };
    for (const Link& link : links_) {
      if (!is_off_main(link)) continue;
      if (is_exit(link.from, link.to) || !needless(link.from, link.to, true).empty()) leading_out_[link.from] = 1;
    }
    spread(leading_out_, is_off_main);
  }

  void mark_schedules() {
    const auto first_come = [&](IdVector<SegmentId, Limit>& limits, auto limit_by) {
      limits.assign(free_.size(), kNever);
      go_backward([&](const Link& link) {
        if (free_[link.from] != 0 || limits[link.from] != kNever) return false;
        limits[link.from] = limit_by(link);
        return limits[link.from] != kNever;
      });
    };
    first_come(ahead_, [&](const Link& link) { return link.limit != kNever ? link.limit : ahead_[link.to]; });
    first_come(way_out_, [&](const Link& link) {
      const Limit limit = free_[link.to] != 0 ? link.limit : way_out_[link.to];
      const auto fits = [&](Limit other) { return other == kNever || other == limit; };
      return fits(link.limit) && fits(limits_.of_segment(link.from)) ? limit : kNever;
    });
    go_backward([&](const Link& link) {
      if (free_[link.from] != 0 || way_out_[link.from] != kNever || mixed_way_out_.contains(link.from)) return false;
      std::set<Limit> limits = way_out(link.to);
      if (limits.empty() && free_[link.to] == 0) return false;
      limits.insert({link.limit, limits_.of_segment(link.from)});
      limits.erase(kNever);
      mixed_way_out_.emplace(link.from, std::move(limits));
      return true;
    });
  }

  Marks leading_out_;
  // For segments that are not free: the limit that lies ahead, and one limit that alone stands in the way out.
  IdVector<SegmentId, Limit> ahead_;
  IdVector<SegmentId, Limit> way_out_;
  // For those whose every way out has several limits.
  std::map<SegmentId, std::set<Limit>> mixed_way_out_;
  // For models that are not steadily reached, and for segments that are not steadily free.
  WaysRound ways_in_;
  WaysRound ways_out_;
};

// A segment's new turns, with the timed rules that ban them.
struct NewTurns {
  void add(Turn turn, const std::set<Entrance>& bans) {
    for (const auto [when, unless] : bans) rules.push_back({{}, static_cast<uint32_t>(turns.size()), when, unless});
    turns.push_back(turn);
  }
  void add_rules_to(RoadNetwork& network, SegmentId segment) const {
    for (map::TimedRule rule : rules) {
      rule.segment = segment;
      network.timed_rules.push_back(rule);
    }
  }

  std::vector<Turn> turns;
  std::vector<map::TimedRule> rules;
};

// Numbers copies as they are first asked for.
class Layer {
 public:
  Layer(const RoadNetwork& network, const Survey& survey) : network_(network), survey_(survey) {}

  // The turn as a car takes it that has entered.
  Turn inward(Turn turn) {
    if (!survey_.leads_to_exit(turn.to)) return turn;
    const auto [entry, is_new] = copy_of_.try_emplace(turn.to, network_.segments.size() + copied_.size());
    if (is_new) copied_.push_back(turn.to);
    return {entry->second, turn.cost_ms};
  }

  // What each copy copies, and its turns.
  std::vector<std::pair<SegmentId, NewTurns>> finish() && {
    std::vector<std::pair<SegmentId, NewTurns>> copies;
    while (copies.size() < copied_.size()) {
      const SegmentId from = copied_[copies.size()];
      NewTurns turns;
      for (const Turn& turn : network_.turns_of(from)) {
        if (!survey_.is_present(from, turn.to)) {
          turns.add(turn, {});
        } else if (!survey_.is_exit(from, turn.to)) {
          turns.add(inward(turn), survey_.needless(from, turn.to, /*on_copy=*/true));
        }
      }
      copies.emplace_back(from, std::move(turns));
    }
    return copies;
  }

 private:
  const RoadNetwork& network_;
  const Survey& survey_;
  std::map<SegmentId, SegmentId> copy_of_;
  std::vector<SegmentId> copied_;
};

bool has_any(const RoadNetwork& network, const Limits& limits) {
  for (const SegmentId id : network.segments.ids()) {
    if (limits.of_segment(id) != kNever || limits.of_gate_ahead(id) != kNever) return true;
  }
  return false;
}

}  // namespace

Limits destination_limits(const RoadNetwork& network) {
  return {.of_segment =
              [&](SegmentId id) {
                const Segment& segment = network.segments[id];
                return segment.has(Segment::kDestinationOnly) && !segment.has(Segment::kPrivate) ? kAlways : kNever;
              },
          .present = [&](SegmentId from,
                         SegmentId to) { return !is_private_turn(network.segments[from], network.segments[to]); }};
}

Limits private_limits(const RoadNetwork& network) {
  const auto always_if = [&](Segment::Flag flag) {
    return [&network, flag](SegmentId id) { return network.segments[id].has(flag) ? kAlways : kNever; };
  };
  return {.of_segment = always_if(Segment::kPrivate), .of_gate_ahead = always_if(Segment::kGateAhead)};
}

void keep_out_through_traffic(RoadNetwork& network, Copies& copies, const Limits& limits) {
  if (!has_any(network, limits)) return;
  const Survey survey{network, copies, limits};
  Layer layer{network, survey};
  std::vector<uint32_t> first_turn{0};
  std::vector<Turn> turns;
  turns.reserve(network.turns.capacity());
  for (const SegmentId from : network.segments.ids()) {
    NewTurns own;
    for (const Turn& turn : network.turns_of(from)) {
      std::set<Entrance> bans = survey.entrances(from, turn.to);
      const bool is_entrance = !bans.empty();
      const std::set<Entrance> needless = survey.needless(from, turn.to, /*on_copy=*/false);
      bans.insert(needless.begin(), needless.end());
      if (!bans.contains({kAlways})) own.add(turn, bans);
      if (is_entrance && !(survey.is_limited(from, turn.to) && survey.is_reached(turn.to))) {
        own.add(layer.inward(turn), needless);
      }
    }
    own.add_rules_to(network, from);
    turns.insert(turns.end(), own.turns.begin(), own.turns.end());
    first_turn.push_back(turns.size());
  }
  const auto inside = std::move(layer).finish();
  network.first_turn = std::move(first_turn);
  network.turns = std::move(turns);
  for (const auto& [of, its] : inside) its.add_rules_to(network, copies.add_for_zone(of, its.turns));
}

}  // namespace kestrel::import
