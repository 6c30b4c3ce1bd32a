#include "map/shut_in_towns.h"

#include <map>
#include <queue>
#include <set>
#include <unordered_map>
#include <unordered_set>

namespace kestrel::map {
namespace {

// A larger network is taken for the main one.
constexpr uint32_t kMostInTown = 200'000;
// These bound the work. A town that would need more is not let out.
constexpr size_t kMostExits = 64;
constexpr size_t kMostStepsForTown = 4'000'000;
constexpr size_t kMostStepsForRegion = 8'000'000;
// Going through so many of a sorted list takes about as long as a step of a search.
constexpr size_t kComparedInStep = 16;

using Segments = std::unordered_set<SegmentId>;

class Finder {
 public:
  Finder(OpenGround& ground, RegionId region, SegmentTable<WayOut>& ways_out)
      : ground_(ground),
        map_(ground.map()),
        own_(map_.region(region).segments),
        ways_out_(ways_out),
        open_ahead_(ground.forward([this](TurnKey turn) { return ground_.is_open(turn); })),
        open_behind_(ground.backward([this](TurnKey turn) { return is_open_from_open(turn); })),
        networks_(map_, {.steps = open_ahead_, .enough_size = kMostInTown + 1}),
        unentered_(map_, {.steps = ground.forward([this](TurnKey turn) {
                     return ground_.is_open(turn) && !ground_.is_entered(turn.to);
                   })}) {}

  std::vector<ShutInTown> find(std::span<const SegmentId> affected, std::span<const Detour> detours) && {
    std::vector<ShutInTown> towns;
    for (const auto& [first_member, barred] : barred_turns_by_town(affected)) {
      most_steps_ = std::min(steps_ + kMostStepsForTown, kMostStepsForRegion);
      const Reach::Piece piece = networks_.piece_of(barred.front().from);
      ShutInTown town;
      opened_up_.clear();
      leading_to_.clear();
      for (const ShutInTown::Exit& exit : exits_from(barred, piece.size)) {
        town.candidates.push_back(candidate_for(exit));
        town.candidates.back().beside = exits_beside(exit);
      }
      if (town.candidates.empty() || !survey(piece, town)) continue;
      const auto keeps_it_in = [&](const Detour& one) { return !one.is_second_look && joins_both_sides(one, piece); };
      if (std::ranges::any_of(detours, keeps_it_in)) continue;
      list_clashing(piece, detours, town);
      towns.push_back(std::move(town));
    }
    return towns;
  }

 private:
  bool is_open_from_open(TurnKey turn) { return !ground_.is_stuck(turn.from) && ground_.is_open(turn); }
  bool leads_to_larger(SegmentId id, uint32_t size) {
    return networks_.is_joined(id) || networks_.piece_of(id).largest_ahead > size;
  }
  bool may_go_on() { return ++steps_ <= most_steps_; }

  std::map<uint32_t, std::vector<TurnKey>> barred_turns_by_town(std::span<const SegmentId> affected) {
    std::map<uint32_t, std::vector<TurnKey>> towns;
    const auto add_from = [&](SegmentId from) {
      if (ground_.is_stuck(from)) return;
      for (const Turn& turn : map_.turns(from)) {
        if (!own_.contains(turn.to) || ground_.is_open({turn.to, from}) || networks_.is_joined(from)) continue;
        const Reach::Piece piece = networks_.piece_of(from);
        if (piece.size >= kOwnNetworkSegments && piece.largest_ahead == piece.size) {
          towns[piece.first_member].push_back({turn.to, from});
        }
      }
    };
    for (const SegmentId id : affected) add_from(id);
    return towns;
  }

  // Dijkstra's search over stuck segments. Each turn off them onto a larger network ends an exit.
  std::vector<ShutInTown::Exit> exits_from(std::span<const TurnKey> barred, uint32_t town_size) {
    using Label = std::tuple<uint64_t, uint32_t, TurnKey>;
    std::priority_queue<Label, std::vector<Label>, std::greater<>> queue;
    const auto offer = [&](TurnKey turn, uint64_t length_cm) {
      const uint32_t cost_ms = std::ranges::find(map_.turns(turn.from), turn.to, &Turn::to)->cost_ms;
      queue.emplace(length_cm + (ground_.is_ruled_out(turn) ? kUnlawfulCm : 0), cost_ms, turn);
    };
    for (const TurnKey turn : barred) offer(turn, 0);
    std::unordered_map<SegmentId, SegmentId> came_from;
    std::vector<ShutInTown::Exit> exits;
    while (!queue.empty() && exits.size() < kMostExits && may_go_on()) {
      const auto [length_cm, cost_ms, turn] = queue.top();
      queue.pop();
      if (!ground_.is_stuck(turn.to)) {
        if (!leads_to_larger(turn.to, town_size)) continue;
        ShutInTown::Exit& exit = exits.emplace_back(ShutInTown::Exit{turn.to, turn.from});
        while (came_from.contains(exit.back())) exit.push_back(came_from.at(exit.back()));
        std::ranges::reverse(exit);
      } else if (own_.contains(turn.to) && came_from.emplace(turn.to, turn.from).second) {
        const WayOut& way = ways_out_[turn.to];
        for (const Turn& next : map_.turns(turn.to)) {
          if (own_.contains(next.to) || (next.to == way.next && way.length_cm == 0)) {
            offer({next.to, turn.to}, length_cm + length_on_way_out(map_, turn.to));
          }
        }
      }
    }
    return exits;
  }

  // The segments that are one or more steps from `starts`, by way of those that `passes` accepts, ascending.
  std::vector<SegmentId> spread(std::vector<SegmentId> starts, const Reach::Steps& steps, const auto& passes) {
    Segments found;
    std::vector<SegmentId> next;
    for (size_t at = 0; at < starts.size() && may_go_on(); ++at) {
      next.clear();
      steps(starts[at], next);
      for (const SegmentId id : next) {
        if (!found.contains(id) && passes(id)) starts.push_back(*found.insert(id).first);
      }
    }
    std::vector<SegmentId> sorted{found.begin(), found.end()};
    std::ranges::sort(sorted);
    return sorted;
  }

  ShutInTown::Candidate candidate_for(const ShutInTown::Exit& exit) {
    const SegmentId start = exit.back();
    if (ground_.is_entered(start)) return {exit, {start}};
    std::set<SegmentId> landings, opened_up{start};
    spread({start}, open_ahead_, [&](SegmentId id) {
      if (ground_.is_entered(id)) {
        landings.insert(id);
        return false;
      }
      opened_up.insert(id);
      return true;
    });
    opened_up_.insert(opened_up.begin(), opened_up.end());
    ShutInTown::Candidate candidate{exit, {landings.begin(), landings.end()}};
    // Such a trip is judged up to the first road on the exit's way that its driver could get to without the exit. That
    // is the way's first, or one where it enters another piece.
    add_trips_to(start, {}, candidate.before_landings);
    for (const SegmentId to : opened_up) {
      std::vector<SegmentId> sources;
      open_behind_(to, sources);
      for (const SegmentId from : sources) {
        if (sources.size() > 1 && opened_up.contains(from) &&
            unentered_.piece_of(from).first_member != unentered_.piece_of(to).first_member) {
          add_trips_to(to, leading_to(from), candidate.before_landings);
        }
      }
    }
    return candidate;
  }

  // With `to` itself, ascending.
  std::span<const SegmentId> leading_to(SegmentId to) {
    const auto [found, is_new] = leading_to_.try_emplace(to);
    std::vector<SegmentId>& behind = found->second;
    if (is_new) {
      behind = spread({to}, open_behind_, [&](SegmentId id) { return id != to; });
      behind.insert(std::ranges::lower_bound(behind, to), to);
    }
    return behind;
  }

  // From each other road that leads to `to`, and from which a car can also turn off for good.
  void add_trips_to(SegmentId to, std::span<const SegmentId> except, std::vector<ShutInTown::Trip>& trips) {
    if (!may_go_on()) return;
    const std::span<const SegmentId> behind = leading_to(to);
    steps_ += (behind.size() + except.size()) / kComparedInStep;
    std::vector<SegmentId> starts;
    std::ranges::set_difference(behind, except, std::back_inserter(starts));
    for (const SegmentId from : starts) {
      const auto turns_off = [&](const Turn& turn) {
        return !std::ranges::binary_search(behind, turn.to) && ground_.is_open({turn.to, from}) &&
               ground_.leaves(turn.to);
      };
      if (from != to && may_go_on() && std::ranges::any_of(map_.turns(from), turns_off)) trips.push_back({from, to});
    }
  }

  std::vector<ShutInTown::Candidate> exits_beside(ShutInTown::Exit exit) {
    std::vector<ShutInTown::Candidate> beside;
    const SegmentId from = exit.rbegin()[1], last = exit.back();
    if (own_.contains(last)) return beside;
    for (const Turn& turn : map_.turns(from)) {
      if (turn.to == last || !ground_.is_open({turn.to, from})) continue;
      exit.back() = turn.to;
      beside.push_back(candidate_for(exit));
    }
    return beside;
  }

  // Those of `ahead` that a car can also come to from elsewhere than `start` and `ahead`.
  std::vector<SegmentId> entrances_of(std::span<const SegmentId> ahead, SegmentId start) {
    std::vector<SegmentId> entrances;
    std::ranges::copy_if(ahead, std::back_inserter(entrances), [&](SegmentId id) {
      return std::ranges::any_of(ground_.predecessors(id), [&](SegmentId from) {
        return from != start && !std::ranges::binary_search(ahead, from) && is_open_from_open({id, from}) &&
               (ground_.is_entered(from) || opened_up_.contains(from));
      });
    });
    return entrances;
  }

  // Whether a car from outside can get to it as a zone, which is on copies.
  bool is_entered_on_copies(std::span<const SegmentId> members, std::span<const SegmentId> ahead) {
    return std::ranges::any_of(members, [&](SegmentId member) {
      for (SegmentId id = member.next(); map_.segments().contains(id) && map_.segment(id).has(Segment::kCopy);
           id = id.next()) {
        if (!std::ranges::binary_search(ahead, id) && ground_.is_entered(id)) return true;
      }
      return false;
    });
  }

  // Fills in all but the candidates. Returns whether cars can enter the town, and the survey is complete.
  bool survey(Reach::Piece piece, ShutInTown& town) {
    const std::vector<SegmentId> members = networks_.members_of(piece);
    const std::vector<SegmentId> ahead = spread({members.front()}, open_ahead_, [](SegmentId) { return true; });
    const auto is_outside = [&](SegmentId id) { return !std::ranges::binary_search(ahead, id); };
    Segments approaches;
    const std::vector<SegmentId> behind = spread(members, open_behind_, [&](SegmentId id) {
      if (!leads_to_larger(id, piece.size)) return is_outside(id);
      approaches.insert(id);
      return false;
    });
    town.approaches.assign(approaches.begin(), approaches.end());
    std::ranges::sort(town.approaches);
    if (std::ranges::none_of(town.approaches, [&](SegmentId id) { return ground_.is_entered(id); }) &&
        !is_entered_on_copies(members, ahead)) {
      return false;
    }
    for (const SegmentId from : town.approaches) {
      for (const Turn& turn : map_.turns(from)) {
        if (!own_.contains(turn.to) && ground_.is_open({turn.to, from})) town.open_beyond.push_back({turn.to, from});
      }
    }
    std::ranges::sort(town.open_beyond);
    town.entrances = entrances_of(ahead, members.front());
    for (const SegmentId from : behind) {
      for (const SegmentId to : entrances_of(spread({from}, open_ahead_, is_outside), from)) {
        town.on_the_way_in.push_back({from, to});
      }
    }
    return may_go_on();
  }

  bool is_in_town(SegmentId id, Reach::Piece town) {
    return !networks_.is_joined(id) && networks_.piece_of(id).first_member == town.first_member;
  }

  static bool ends_all(const Detour& detour, const auto& holds) {
    return std::ranges::all_of(detour.approaches, holds) && std::ranges::all_of(detour.landings, holds);
  }

  // A large zone may be the town, or the network outside, and a detour may then lead from one to the other. With it
  // open an exit could draw trips, and with it shut the drivers on its streets would have no way out.
  bool joins_both_sides(const Detour& detour, Reach::Piece piece) {
    const auto is_outside = [&](SegmentId id) { return leads_to_larger(id, piece.size); };
    const auto is_inside = [&](SegmentId id) { return is_in_town(id, piece); };
    return (ends_all(detour, is_outside) && std::ranges::any_of(detour.inner, is_inside)) ||
           (ends_all(detour, is_inside) && std::ranges::any_of(detour.inner, is_outside));
  }

  // A detour is no short cut. So it draws no trip over an exit if it keeps off the exits, and its streets are then
  // joined only to the town or only to the roads outside. Of two that would join both, the one outside goes first,
  // unless it is a second look.
  void list_clashing(Reach::Piece piece, std::span<const Detour> detours, ShutInTown& town) {
    Segments on_exits = opened_up_;
    for (const ShutInTown::Candidate& one : town.candidates) on_exits.insert(one.exit.begin() + 1, one.exit.end() - 1);
    const auto is_outside = [&](SegmentId id) { return leads_to_larger(id, piece.size); };
    const auto is_inside = [&](SegmentId id) { return is_in_town(id, piece); };
    const auto touches = [](const Detour& detour, const Segments& some) {
      const auto is_one = [&](SegmentId id) { return some.contains(id); };
      return std::ranges::any_of(detour.streets, is_one) || std::ranges::any_of(detour.inner, is_one);
    };
    Segments used_outside, used_inside;
    const auto use = [](const Detour& detour, Segments& used) {
      used.insert(detour.streets.begin(), detour.streets.end());
      used.insert(detour.inner.begin(), detour.inner.end());
    };
    for (const Detour& detour : detours) {
      if (!detour.is_second_look && ends_all(detour, is_outside)) use(detour, used_outside);
    }
    for (const Detour& detour : detours) {
      const bool lies_outside = ends_all(detour, is_outside);
      const bool keeps_to_one_side = lies_outside ? !detour.is_second_look || !touches(detour, used_inside)
                                                  : ends_all(detour, is_inside) && !touches(detour, used_outside);
      if (keeps_to_one_side && !touches(detour, on_exits) && !joins_both_sides(detour, piece)) {
        use(detour, lies_outside ? used_outside : used_inside);
      } else {
        (detour.is_second_look ? town.clashing_second_looks : town.clashing_detours).push_back(detour.turn);
      }
    }
    std::ranges::sort(town.clashing_detours);
    std::ranges::sort(town.clashing_second_looks);
  }

  OpenGround& ground_;
  const Map& map_;
  const IdRange<SegmentId> own_;
  SegmentTable<WayOut>& ways_out_;
  const Reach::Steps open_ahead_;
  const Reach::Steps open_behind_;
  Reach networks_;
  // Its pieces are the strong components of the roads that no car gets to.
  Reach unentered_;
  // What only the exits of the town in hand would let cars get to.
  Segments opened_up_;
  std::map<SegmentId, std::vector<SegmentId>> leading_to_;
  size_t steps_ = 0;
  size_t most_steps_ = 0;
};

}  // namespace

std::vector<ShutInTown> find_shut_in_towns(OpenGround& ground, RegionId region, std::span<const SegmentId> affected,
                                           SegmentTable<WayOut>& ways_out, std::span<const Detour> detours) {
  return Finder{ground, region, ways_out}.find(affected, detours);
}

}  // namespace kestrel::map
