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
  Judge(const Map& map, RegionId region, const Barriers& barriers, const WeightOf& weight_of)
      : map_(map),
        own_(map.region(region).segments),
        barriers_(barriers),
        weight_of_(weight_of),
        by_open_roads_{[this](TurnKey turn) { return own_.contains(turn.to) && !barriers_.bans(turn); },
                       [this](SegmentId id) { return weight_of_(id).ms(); }} {
    for (const auto [to, from] : barriers.added) by_open_roads_.also.emplace(from, to);
    by_passage_ = {[this](TurnKey turn) {
                     return reopened_.contains(turn) || (by_open_roads_.passes(turn) && !is_stuck(turn.to));
                   },
                   [this](SegmentId id) { return is_inner(id) ? weight_of_(id).ms() : kNever; }, by_open_roads_.also};
  }

  // Whether it leads from open ground to open ground, as far as detours have been opened.
  bool is_of_use(const Detour& detour) const {
    return !is_stuck(detour.turn.to) && (detour.leads_out || !is_stuck(detour.turn.from)) &&
           (!detour.follows_another || entered_.contains(detour.turn.from)) &&
           (!detour.is_last_resort || is_needed(detour));
  }

  // Any passage that it adds makes its turn, so the others need no second look.
  bool open_if_safe(const Detour& detour) {
    if (steps_for_region_ == 0) return false;
    std::vector<TurnKey> reopened;
    std::ranges::copy_if(detour.reopened, std::back_inserter(reopened),
                         [&](TurnKey turn) { return reopened_.insert(turn).second; });
    steps_left_ = std::min(steps_for_region_, kMostStepsForDetour);
    steps_for_region_ -= steps_left_;
    const bool safe = is_safe(detour);
    steps_for_region_ += steps_left_;
    if (!safe) {
      for (const TurnKey turn : reopened) reopened_.erase(turn);
      return false;
    }
    by_passage_.also.emplace(detour.turn.from, detour.turn.to);
    (detour.leads_out ? freed_ : entered_).insert(detour.streets.begin(), detour.streets.end());
    return true;
  }

 private:
  bool is_stuck(SegmentId id) const {
    return std::ranges::binary_search(barriers_.stuck, id, {}, &Barriers::Stuck::segment) && !freed_.contains(id);
  }
  bool is_inner(SegmentId id) const { return std::ranges::binary_search(inner_, id); }

  // It or one of its copies, which follow it.
  bool is_entered(SegmentId original) const {
    const auto next = entered_.lower_bound(original);
    return next != entered_.end() && map_.original_of(*next) == original;
  }
  bool is_needed(const Detour& detour) const {
    if (detour.leads_out) return is_stuck(detour.turn.from);
    if (detour.is_within_zone) return !is_entered(detour.turn.to);
    return std::ranges::any_of(detour.streets, [&](SegmentId id) {
      const SegmentId original = map_.original_of(id);
      return !is_stuck(id) && std::ranges::binary_search(barriers_.cut_off, original) && !is_entered(original);
    });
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
  const WeightOf& weight_of_;
  LazyTimes::Rule by_open_roads_;
  LazyTimes::Rule by_passage_;
  std::map<SegmentId, LazyTimes> open_times_;
  // By the detours that are open.
  std::set<SegmentId> freed_;
  std::set<SegmentId> entered_;
  std::set<TurnKey> reopened_;
  // Of the detour in hand.
  std::span<const SegmentId> inner_;
  size_t steps_for_region_ = kMostStepsForRegion;
  size_t steps_left_ = 0;
};

}  // namespace

std::vector<Detour> choose_detours(const Map& map, RegionId region, const Barriers& barriers,
                                   std::span<const Detour> detours, const WeightOf& weight_of) {
  Judge judge{map, region, barriers, weight_of};
  std::vector<std::optional<bool>> verdicts(detours.size());
  const auto open_those = [&](const auto& fits) {
    bool has_opened = false;
    for (size_t at = 0; at < detours.size(); ++at) {
      if (verdicts[at] || !fits(detours[at]) || !judge.is_of_use(detours[at])) continue;
      verdicts[at] = judge.open_if_safe(detours[at]);
      has_opened = has_opened || *verdicts[at];
    }
    return has_opened;
  };
  // One may be of use only once a later one is open.
  while (open_those([](const Detour& one) { return !one.is_last_resort; }) ||
         open_those([](const Detour& one) { return one.leads_out; })) {
  }
  open_those([](const Detour& one) { return one.is_last_resort; });
  std::vector<Detour> chosen;
  for (size_t at = 0; at < detours.size(); ++at) {
    if (verdicts[at].value_or(false)) chosen.push_back(detours[at]);
  }
  return chosen;
}

}  // namespace kestrel::map
