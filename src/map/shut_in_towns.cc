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
        networks_(map_, {.steps = open_ahead_, .enough_size = kMostInTown + 1}) {}

  std::vector<ShutInTown> find(std::span<const SegmentId> affected, std::span<const Detour> detours) && {
    std::vector<ShutInTown> towns;
    for (const auto& [first_member, barred] : barred_turns_by_town(affected)) {
      most_steps_ = std::min(steps_ + kMostStepsForTown, kMostStepsForRegion);
      const Reach::Piece piece = networks_.piece_of(barred.front().from);
      ShutInTown town;
      opened_up_.clear();
      for (const ShutInTown::Exit& exit : exits_from(barred, piece.size)) {
        town.candidates.push_back({exit, landings_from(exit.back()), exits_beside(exit)});
      }
      if (town.candidates.empty() || !survey(piece, town)) continue;
      if (std::ranges::any_of(detours, [&](const Detour& detour) { return joins_both_sides(detour, piece); })) continue;
      town.clashing_detours = clashing_with(piece, town, detours);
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

  std::vector<SegmentId> landings_from(SegmentId start) {
    if (ground_.is_entered(start)) return {start};
    opened_up_.insert(start);
    std::set<SegmentId> landings;
    spread({start}, open_ahead_, [&](SegmentId id) {
      if (ground_.is_entered(id)) {
        landings.insert(id);
        return false;
      }
      opened_up_.insert(id);
      return true;
    });
    return {landings.begin(), landings.end()};
  }

  std::vector<ShutInTown::Candidate> exits_beside(ShutInTown::Exit exit) {
    std::vector<ShutInTown::Candidate> beside;
    const SegmentId from = exit.rbegin()[1], last = exit.back();
    if (own_.contains(last)) return beside;
    for (const Turn& turn : map_.turns(from)) {
      if (turn.to == last || !ground_.is_open({turn.to, from})) continue;
      exit.back() = turn.to;
      beside.push_back({exit, landings_from(turn.to)});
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
  // joined only to the town or only to the roads outside.
  std::vector<TurnKey> clashing_with(Reach::Piece piece, const ShutInTown& town, std::span<const Detour> detours) {
    Segments on_exits = opened_up_;
    for (const ShutInTown::Candidate& one : town.candidates) on_exits.insert(one.exit.begin() + 1, one.exit.end() - 1);
    const auto is_outside = [&](SegmentId id) { return leads_to_larger(id, piece.size); };
    const auto is_inside = [&](SegmentId id) { return is_in_town(id, piece); };
    const auto touches = [](const Detour& detour, const Segments& some) {
      const auto is_one = [&](SegmentId id) { return some.contains(id); };
      return std::ranges::any_of(detour.streets, is_one) || std::ranges::any_of(detour.inner, is_one);
    };
    Segments used_outside;
    for (const Detour& detour : detours) {
      if (!ends_all(detour, is_outside)) continue;
      used_outside.insert(detour.streets.begin(), detour.streets.end());
      used_outside.insert(detour.inner.begin(), detour.inner.end());
    }
    std::vector<TurnKey> clashing;
    for (const Detour& detour : detours) {
      const bool keeps_to_one_side =
          ends_all(detour, is_outside) || (ends_all(detour, is_inside) && !touches(detour, used_outside));
      if (!keeps_to_one_side || touches(detour, on_exits)) clashing.push_back(detour.turn);
    }
    std::ranges::sort(clashing);
    return clashing;
  }

  OpenGround& ground_;
  const Map& map_;
  const IdRange<SegmentId> own_;
  SegmentTable<WayOut>& ways_out_;
  const Reach::Steps open_ahead_;
  const Reach::Steps open_behind_;
  Reach networks_;
  // What only the exits of the town in hand would let cars get to.
  Segments opened_up_;
  size_t steps_ = 0;
  size_t most_steps_ = 0;
};

}  // namespace

std::vector<ShutInTown> find_shut_in_towns(OpenGround& ground, RegionId region, std::span<const SegmentId> affected,
                                           SegmentTable<WayOut>& ways_out, std::span<const Detour> detours) {
  return Finder{ground, region, ways_out}.find(affected, detours);
}

}  // namespace kestrel::map
