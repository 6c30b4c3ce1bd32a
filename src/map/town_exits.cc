#include "map/town_exits.h"

#include <map>
#include <ranges>
#include <unordered_map>

namespace kestrel::map {
namespace {

// These bound the work of each seal. An exit that is not shown to be safe in so many steps stays shut.
constexpr size_t kMostStepsForTown = 400'000;
constexpr size_t kMostStepsForRegion = 1'000'000;
constexpr int64_t kNever = LazyTimes::kNever;
constexpr Speed kTopSpeed{UINT8_MAX};

// Compares the most that a trip by open roads can take with the least that it can take over an exit.
class Judge {
 public:
  Judge(const Map& map, RegionId region, const Barriers& barriers, const WeightOf& weight_of, const ShutInTown& town,
        size_t& steps_left)
      : map_(map),
        own_(map.region(region).segments),
        weight_of_(weight_of),
        town_(town),
        steps_left_(steps_left),
        surely_{{[this, &barriers](TurnKey turn) {
                   return own_.contains(turn.to) ? !barriers.bans(turn)
                                                 : std::ranges::binary_search(town_.open_beyond, turn);
                 },
                 [this](SegmentId id) { return own_.contains(id) ? least_ms(id) : kNever; }}},
        before_exit_{{[&barriers](TurnKey turn) { return !barriers.bans(turn); },
                      [this](SegmentId id) { return least_ms(id); }}},
        // Other towns may be let out too.
        after_exit_{{[](TurnKey) { return true; }, [this](SegmentId id) { return least_ms(id); }}} {}

  bool is_safe(const ShutInTown::Candidate& candidate) {
    const ShutInTown::Exit& exit = candidate.exit;
    const auto passes_by = [&](SegmentId approach) {
      return std::ranges::all_of(candidate.landings, [&](SegmentId landing) {
        int64_t over_exit_ms = least_ms_over(exit, approach);
        if (landing != exit.back()) {
          over_exit_ms += least_ms(exit.back()) + times_from(after_exit_, exit.back()).at_least(landing);
        }
        return times_from(surely_, approach).at_most(landing, over_exit_ms) < std::min(over_exit_ms, kNever);
      });
    };
    const auto stays_in = [&](ShutInTown::Trip trip) {
      const int64_t open_ms = times_from(surely_, trip.from).at_most(trip.to);
      if (open_ms >= kNever) return false;
      int64_t out_ms = least_ms_over(exit, trip.from, open_ms + 1);
      if (trip.to == exit.back()) return open_ms < out_ms;
      out_ms += least_ms(exit.back());
      return open_ms < out_ms + times_from(after_exit_, exit.back()).at_least(trip.to, open_ms - out_ms + 1);
    };
    return std::ranges::all_of(town_.approaches, passes_by) &&
           std::ranges::all_of(town_.entrances, [&](SegmentId id) { return stays_in({exit.front(), id}); }) &&
           std::ranges::all_of(town_.on_the_way_in, stays_in) &&
           std::ranges::all_of(candidate.before_landings, stays_in) &&
           std::ranges::all_of(candidate.beside, std::bind_front(&Judge::is_safe, this));
  }

 private:
  struct Searches {
    LazyTimes::Rule rule;
    std::map<SegmentId, LazyTimes> by_start;
  };

  LazyTimes& times_from(Searches& searches, SegmentId start) {
    return searches.by_start.try_emplace(start, map_, searches.rule, start, steps_left_).first->second;
  }

  int64_t least_ms(SegmentId id) const {
    return (own_.contains(id) ? weight_of_(id) : map_.weight(id, kTopSpeed)).ms();
  }

  // From the head of `start` to the tail of the exit's last segment. From `limit_ms` on it may be too low.
  int64_t least_ms_over(const ShutInTown::Exit& exit, SegmentId start, int64_t limit_ms = kNever) {
    const SegmentId first = exit.front();
    int64_t ms = start == first ? 0 : times_from(before_exit_, start).at_least(first, limit_ms) + least_ms(first);
    for (size_t at = 1; at < exit.size(); ++at) {
      ms += std::ranges::find(map_.turns(exit[at - 1]), exit[at], &Turn::to)->cost_ms;
      if (at + 1 < exit.size()) ms += least_ms(exit[at]);
    }
    return ms;
  }

  const Map& map_;
  const IdRange<SegmentId> own_;
  const WeightOf& weight_of_;
  const ShutInTown& town_;
  size_t& steps_left_;
  Searches surely_;
  Searches before_exit_;
  Searches after_exit_;
};

std::span<const SegmentId> stuck_on(const ShutInTown::Exit& exit) {
  return std::span{exit}.subspan(1, exit.size() - 2);
}

}  // namespace

std::vector<ShutInTown::Exit> choose_exits(const Map& map, RegionId region, const BarrierPlan& plan,
                                           const WeightOf& weight_of) {
  std::vector<ShutInTown::Exit> chosen;
  std::unordered_map<SegmentId, SegmentId> next_on_chosen;
  const auto fits_the_others = [&](const ShutInTown::Exit& exit) {
    for (size_t at = 1; at + 1 < exit.size(); ++at) {
      if (next_on_chosen.contains(exit[at]) && next_on_chosen.at(exit[at]) != exit[at + 1]) return false;
    }
    return true;
  };
  size_t steps_for_region = kMostStepsForRegion;
  for (const ShutInTown& town : plan.towns) {
    size_t steps_left = std::min(steps_for_region, kMostStepsForTown);
    steps_for_region -= steps_left;
    Judge judge{map, region, plan.barriers, weight_of, town, steps_left};
    const auto safe = std::ranges::find_if(town.candidates, [&](const ShutInTown::Candidate& one) {
      return fits_the_others(one.exit) && judge.is_safe(one);
    });
    steps_for_region += steps_left;
    if (safe == town.candidates.end()) continue;
    const ShutInTown::Exit& exit = chosen.emplace_back(safe->exit);
    for (size_t at = 1; at + 1 < exit.size(); ++at) next_on_chosen[exit[at]] = exit[at + 1];
  }
  return chosen;
}

std::vector<Detour> detours_beside(const BarrierPlan& plan, std::span<const ShutInTown::Exit> exits) {
  const auto is_chosen = [&](const ShutInTown::Candidate& one) { return std::ranges::count(exits, one.exit) > 0; };
  std::vector<Detour> detours = plan.detours;
  for (const ShutInTown& town : plan.towns) {
    if (std::ranges::none_of(town.candidates, is_chosen)) continue;
    std::erase_if(detours, [&](const Detour& one) {
      return std::ranges::binary_search(one.is_second_look ? town.clashing_second_looks : town.clashing_detours,
                                        one.turn);
    });
  }
  return detours;
}

Barriers with_exits(const Map& map, RegionId region, Barriers barriers, std::span<const ShutInTown::Exit> exits) {
  std::vector<TurnKey> opened;
  for (const ShutInTown::Exit& exit : exits) {
    for (size_t at = 1; at < exit.size(); ++at) opened.push_back({exit[at], exit[at - 1]});
    uint64_t length_cm = 0;
    for (const SegmentId id : stuck_on(exit) | std::views::reverse) {
      for (const Turn& turn : map.turns(id)) {
        if (map.region(region).segments.contains(turn.to)) barriers.banned.push_back({turn.to, id});
      }
      std::ranges::lower_bound(barriers.stuck, id, {}, &Barriers::Stuck::segment)->way_out =
          Barriers::Stuck::units_of(length_cm);
      length_cm += length_on_way_out(map, id);
    }
  }
  std::ranges::sort(opened);
  std::erase_if(barriers.banned, [&](TurnKey turn) { return std::ranges::binary_search(opened, turn); });
  std::ranges::sort(barriers.banned);
  barriers.banned.erase(std::ranges::unique(barriers.banned).begin(), barriers.banned.end());
  return barriers;
}

}  // namespace kestrel::map
