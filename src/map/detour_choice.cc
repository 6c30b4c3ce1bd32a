#include "map/detour_choice.h"

#include <map>
#include <set>

namespace kestrel::map {
namespace {

// These bound the work of each seal. A detour that is not shown to be safe in so many steps stays shut.
constexpr size_t kMostStepsForDetour = 100'000;
constexpr size_t kMostStepsForRegion = 1'000'000;
constexpr int64_t kNever = LazyTimes::kNever;

class Judge {
 public:
  Judge(const Map& map, RegionId region, const Barriers& barriers, std::span<const Detour> detours,
        const WeightOf& weight_of)
      : map_(map),
        own_(map.region(region).segments),
        barriers_(barriers),
        detours_(detours),
        weight_of_(weight_of),
        by_open_roads_{[this](TurnKey turn) { return own_.contains(turn.to) && !barriers_.bans(turn); },
                       [this](SegmentId id) { return weight_of_(id).ms(); }} {
    for (const auto [to, from] : barriers.added) by_open_roads_.also.emplace(from, to);
    by_passage_ = {[this](TurnKey turn) {
                     if (heeds_lapsed_ && lapsed_.contains(turn)) return false;
                     return reopened_.contains(turn) || (by_open_roads_.passes(turn) && !is_stuck(turn.to));
                   },
                   [this](SegmentId id) { return is_inner(id) ? weight_of_(id).ms() : kNever; }, by_open_roads_.also};
  }

  // Whether it leads from open ground to open ground, as far as detours have been opened.
  bool is_of_use(const Detour& detour) {
    if (is_stuck(detour.turn.to) || (!detour.leads_out && is_stuck(detour.turn.from))) return false;
    if (detour.is_second_look) return detour.leads_out ? is_stuck(detour.turn.from) : gains_a_pickup(detour);
    return (!detour.follows_another || entered_.contains(detour.turn.from)) &&
           (!detour.is_last_resort || is_needed(detour));
  }

  void heed_lapsed() { heeds_lapsed_ = true; }

  // It borrows the detour. A way out takes the place of the ways in that it spoils, except at a second look.
  bool open_if_safe(const Detour& detour) {
    if (steps_for_region_ == 0) return false;
    const std::vector<TurnKey> reopened = insert_new(detour.reopened, reopened_);
    const std::vector<TurnKey> lapsed = insert_new(detour.lapsed, lapsed_);
    const bool safe = is_safe_within(detour, steps_for_region_);
    const std::vector<const Detour*> spoilt = safe ? spoilt_by(detour) : std::vector<const Detour*>{};
    if (!safe || (detour.is_second_look && !spoilt.empty())) {
      for (const TurnKey turn : reopened) reopened_.erase(turn);
      for (const TurnKey turn : lapsed) lapsed_.erase(turn);
      return false;
    }
    if (!spoilt.empty()) shut(spoilt);
    open(detour);
    return true;
  }

  bool is_open(const Detour& detour) const { return open_.contains(&detour); }

 private:
  using Segments = std::set<SegmentId>;

  static std::vector<TurnKey> insert_new(std::span<const TurnKey> turns, std::set<TurnKey>& into) {
    std::vector<TurnKey> added;
    std::ranges::copy_if(turns, std::back_inserter(added), [&](TurnKey turn) { return into.insert(turn).second; });
    return added;
  }

  bool was_stuck(SegmentId id) const {
    return std::ranges::binary_search(barriers_.stuck, id, {}, &Barriers::Stuck::segment);
  }
  bool is_stuck(SegmentId id) const { return was_stuck(id) && !freed_.contains(id); }
  bool was_cut_off(SegmentId id) const { return std::ranges::binary_search(barriers_.cut_off, map_.original_of(id)); }
  bool is_inner(SegmentId id) const { return std::ranges::binary_search(inner_, id); }

  // Whether they have its original or any copy of that. Copies follow their original.
  bool has_road(const Segments& segments, SegmentId id) const {
    const auto next = segments.lower_bound(map_.original_of(id));
    return next != segments.end() && map_.original_of(*next) == map_.original_of(id);
  }
  bool is_needed(const Detour& detour) const {
    if (detour.leads_out) return is_stuck(detour.turn.from);
    if (detour.is_within_zone) return !has_road(entered_, detour.turn.to);
    return std::ranges::any_of(
        detour.streets, [&](SegmentId id) { return !is_stuck(id) && was_cut_off(id) && !has_road(entered_, id); });
  }

  // `found`, and where cars can now drive from there, up to the ordinary streets. It uses up the region's steps.
  Segments ahead_of(Segments found) {
    std::vector<SegmentId> open{found.begin(), found.end()};
    const auto add = [&](SegmentId id) {
      if ((is_zoned(map_, id) || was_stuck(id) || was_cut_off(id)) && found.insert(id).second) open.push_back(id);
    };
    for (; !open.empty() && steps_for_region_ > 0; --steps_for_region_) {
      const SegmentId from = open.back();
      open.pop_back();
      for (const Turn& turn : map_.turns(from)) {
        if (by_passage_.passes({turn.to, from})) add(turn.to);
      }
      for (auto [next, end] = by_passage_.also.equal_range(from); next != end; ++next) add(next->second);
    }
    return found;
  }

  // What the open detours let cars get to.
  const Segments& got_to() {
    if (!got_to_) got_to_ = ahead_of(entries_);
    return *got_to_;
  }

  bool gains_a_pickup(const Detour& detour) {
    const auto is_lost = [&](SegmentId id) { return was_cut_off(id) && !has_road(got_to(), id); };
    return (!detour.entries.empty() || got_to().contains(detour.turn.from)) &&
           std::ranges::any_of(detour.inner, is_lost) && std::ranges::any_of(ahead_of({detour.turn.to}), is_lost);
  }

  void open(const Detour& detour) {
    open_.insert(&detour);
    by_passage_.also.emplace(detour.turn.from, detour.turn.to);
    (detour.leads_out ? freed_ : entered_).insert(detour.streets.begin(), detour.streets.end());
    entries_.insert(detour.entries.begin(), detour.entries.end());
    got_to_.reset();
  }

  void shut(std::span<const Detour* const> ways_in) {
    for (const Detour* way_in : ways_in) open_.erase(way_in);
    by_passage_.also = by_open_roads_.also;
    entered_.clear();
    entries_.clear();
    for (const Detour* other : std::exchange(open_, {})) open(*other);
  }

  // Where the streets that a way out would free lead besides, as onto a zone's copies.
  std::vector<SegmentId> side_roads_of(const Detour& way_out) const {
    std::vector<SegmentId> roads;
    for (const SegmentId from : way_out.streets) {
      for (const Turn& turn : map_.turns(from)) {
        if (is_stuck(from) && !is_stuck(turn.to) && by_passage_.passes({turn.to, from})) roads.push_back(turn.to);
      }
    }
    return roads;
  }

  // A passage that a detour adds makes its turn, or else leads over its streets and by a detour that is open already.
  std::vector<const Detour*> spoilt_by(const Detour& detour) {
    std::vector<const Detour*> spoilt;
    if (!detour.leads_out) return spoilt;
    const bool heeded = std::exchange(heeds_lapsed_, true);
    const std::vector<SegmentId> side_roads = side_roads_of(detour);
    for (const Detour* other : open_) {
      // To shut one of two ways out would send its drivers over the closed road.
      if (other->leads_out && !detour.is_second_look) continue;
      const auto is_on_passage = [&](SegmentId id) {
        return std::ranges::binary_search(other->inner, id) || std::ranges::binary_search(other->landings, id);
      };
      if (std::ranges::any_of(side_roads, is_on_passage) && std::ranges::any_of(detour.streets, is_on_passage) &&
          !is_safe_within(second_look_at(*other), steps_for_spoilt_)) {
        spoilt.push_back(other);
      }
    }
    heeds_lapsed_ = heeded;
    return spoilt;
  }

  // Or itself, if it has none.
  const Detour& second_look_at(const Detour& detour) const {
    const auto found = std::ranges::find_if(detours_, [&](const Detour& one) {
      return one.is_second_look && one.turn == detour.turn && one.leads_out == detour.leads_out;
    });
    return found == detours_.end() ? detour : *found;
  }

  bool is_safe_within(const Detour& detour, size_t& steps) {
    steps_left_ = std::min(steps, kMostStepsForDetour);
    steps -= steps_left_;
    const bool safe = is_safe(detour);
    steps += steps_left_;
    return safe;
  }

  bool is_safe(const Detour& detour) {
    const SegmentId from = detour.turn.from, to = detour.turn.to;
    inner_ = detour.inner;
    LazyTimes after{map_, by_passage_, to, steps_left_};
    const auto may_lead_to = [&](SegmentId id) { return id == to || after.at_least(id) < kNever; };
    if (std::ranges::any_of(detour.regained, may_lead_to)) return false;
    return std::ranges::all_of(detour.approaches, [&](SegmentId approach) {
      int64_t before_ms = turn_cost_ms(map_, from, to).value();
      if (approach != from) {
        before_ms += LazyTimes{map_, by_passage_, approach, steps_left_}.at_least(from) + weight_of_(from).ms();
      }
      return before_ms >= kNever || std::ranges::all_of(detour.landings, [&](SegmentId landing) {
               const int64_t ms = before_ms + (landing == to ? 0 : weight_of_(to).ms() + after.at_least(landing));
               return ms >= kNever || open_times_from(approach).at_most(landing, ms) < ms;
             });
    });
  }

  LazyTimes& open_times_from(SegmentId start) {
    return open_times_.try_emplace(start, map_, by_open_roads_, start, steps_left_).first->second;
  }

  const Map& map_;
  const IdRange<SegmentId> own_;
  const Barriers& barriers_;
  const std::span<const Detour> detours_;
  const WeightOf& weight_of_;
  LazyTimes::Rule by_open_roads_;
  LazyTimes::Rule by_passage_;
  std::map<SegmentId, LazyTimes> open_times_;
  std::set<const Detour*> open_;
  // By the detours that are open.
  Segments freed_;
  Segments entered_;
  Segments entries_;
  std::optional<Segments> got_to_;
  std::set<TurnKey> reopened_;
  std::set<TurnKey> lapsed_;
  // A first look counts passages over lapsed turns too. Without them it would open others, which could displace some.
  bool heeds_lapsed_ = false;
  // Of the detour in hand.
  std::span<const SegmentId> inner_;
  size_t steps_for_region_ = kMostStepsForRegion;
  // For judging open detours again, which must not starve those that are yet to be judged.
  size_t steps_for_spoilt_ = kMostStepsForRegion;
  size_t steps_left_ = 0;
};

}  // namespace

std::vector<Detour> choose_detours(const Map& map, RegionId region, const Barriers& barriers,
                                   std::span<const Detour> detours, const WeightOf& weight_of) {
  Judge judge{map, region, barriers, detours, weight_of};
  std::vector<bool> is_judged(detours.size());
  size_t first = 0, end = std::ranges::find_if(detours, &Detour::is_second_look) - detours.begin();
  const auto open_those = [&](const auto& fits) {
    bool has_opened = false;
    for (size_t at = first; at < end; ++at) {
      if (is_judged[at] || !fits(detours[at]) || !judge.is_of_use(detours[at])) continue;
      is_judged[at] = true;
      has_opened = judge.open_if_safe(detours[at]) || has_opened;
    }
    return has_opened;
  };
  // One may be of use only once a later one is open.
  while (open_those([](const Detour& one) { return !one.is_last_resort; }) ||
         open_those([](const Detour& one) { return one.leads_out; })) {
  }
  open_those([](const Detour& one) { return one.is_last_resort; });
  judge.heed_lapsed();
  first = std::exchange(end, detours.size());
  for (const bool leads_out : {true, false}) {
    while (open_those([&](const Detour& one) { return one.leads_out == leads_out; })) {
    }
  }
  std::vector<Detour> chosen;
  std::ranges::copy_if(detours, std::back_inserter(chosen), std::bind_front(&Judge::is_open, &judge));
  return chosen;
}

}  // namespace kestrel::map
