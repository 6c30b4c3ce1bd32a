#include "import/restricted_paths.h"

#include <algorithm>
#include <set>

#include "import/angles.h"

namespace kestrel::import {

using map::RoadNetwork;
using map::Turn;

namespace {

// On a via way that is shorter than this, a U-turn only serves to get round the restriction.
constexpr uint32_t kWidestMedianCm = 10'000;

void remove_turns_to_nowhere(RoadNetwork& network) {
  uint32_t kept = 0;
  for (const SegmentId id : network.segments.ids()) {
    const std::span<const Turn> turns = network.turns_of(id);
    network.first_turn[id.value] = kept;
    for (const Turn& turn : turns) {
      if (turn.to.valid()) network.turns[kept++] = turn;
    }
  }
  network.first_turn.back() = kept;
  network.turns.resize(kept);
}

// Leaves an original only the turns that some of these copies have. The others then lead to no segment.
void keep_turns_of(RoadNetwork& network, const Copies& copies, std::span<const SegmentId> models, SegmentId original) {
  for (Turn& turn : network.turns_of(original)) {
    std::set<SegmentId> onto;
    for (const SegmentId copy : models) {
      for (const Turn& like : network.turns_of(copy)) {
        if (copies.original_of(like.to) == copies.original_of(turn.to)) onto.insert(like.to);
      }
    }
    if (onto.size() <= 1) turn.to = onto.empty() ? SegmentId{} : *onto.begin();
  }
}

// Each keeps the turns that its original had, for a car whose lawful ways are closed. Only such a start gets onto them.
void add_unbound_copies(const RoadNetwork& network, std::map<SegmentId, std::vector<Turn>> originals, Copies& copies) {
  std::map<SegmentId, SegmentId> copy_of;
  for (const auto& [original, turns] : originals)
    copy_of.emplace(original, SegmentId{network.segments.size() + copy_of.size()});
  for (auto& [original, turns] : originals) {
    for (Turn& turn : turns) {
      if (copy_of.contains(turn.to)) turn.to = copy_of[turn.to];
    }
    copies.add(original, turns);
  }
}

// A trip starts on an original. If cars get onto a one-way road only by its copies, that car came by one too.
void bind_starts(RoadNetwork& network, Copies& copies) {
  const auto is_one_way = [&](SegmentId id) {
    return std::ranges::none_of(std::array{SegmentId{id.value - 1}, id.next()}, [&](SegmentId other) {
      return other < copies.first() && network.segments[other].road == network.segments[id].road;
    });
  };
  std::map<SegmentId, std::vector<Turn>> bound;
  // Binding one via way can take the last turn onto the next.
  while (true) {
    std::vector<bool> is_entered(network.segments.size());
    for (const Turn& turn : network.turns) {
      if (turn.to.valid()) is_entered[turn.to.value] = true;
    }
    std::map<SegmentId, std::vector<SegmentId>> ways_in;
    for (const SegmentId copy : IdRange<SegmentId>{copies.first(), network.segments.ids().last}) {
      const SegmentId original = copies.original_of(copy);
      if (is_entered[copy.value] && !is_entered[original.value] && is_one_way(original) && !bound.contains(original) &&
          !network.turns_of(copy).empty())
        ways_in[original].push_back(copy);
    }
    if (ways_in.empty()) break;
    for (const auto& [original, models] : ways_in) {
      std::ranges::copy(network.turns_of(original), std::back_inserter(bound[original]));
      keep_turns_of(network, copies, models, original);
      copies.set_only_ways_in(original, models);
    }
  }
  remove_turns_to_nowhere(network);
  add_unbound_copies(network, std::move(bound), copies);
}

}  // namespace

// The copies are the states of an Aho-Corasick automaton: a car is on the copy for the longest approach that its path
// ends with. That keeps restrictions right where they overlap.
void copy_restricted_paths(RoadNetwork& network, const Restrictions& restrictions, Copies& copies) {
  const std::vector<Path> approaches = restrictions.approaches();
  const size_t first_copy = network.segments.size();
  const auto state_after = [&](Path driven, SegmentId next) {
    for (driven.push_back(next); driven.size() >= 2; driven.erase(driven.begin())) {
      const auto found = std::ranges::lower_bound(approaches, driven);
      if (found != approaches.end() && *found == driven) return SegmentId{first_copy + (found - approaches.begin())};
    }
    return next;
  };

  const auto original_of = [&](SegmentId id) {
    return id.value < first_copy ? id : approaches[id.value - first_copy].back();
  };

  for (const Path& driven : approaches) {
    std::vector<Turn> turns;
    for (const Turn& turn : network.turns_of(driven.back())) {
      if (restrictions.allow(driven, turn.to)) turns.push_back({state_after(driven, turn.to), turn.cost_ms});
    }
    const map::Segment& via = network.segments[driven.back()];
    const auto goes_back = [&](const Turn& turn) { return turns_back(via, network.segments[original_of(turn.to)]); };
    if (via.length_cm < kWidestMedianCm && turns.size() > 1) std::erase_if(turns, goes_back);
    copies.add(driven.back(), turns);
  }
  for (const Path& driven : approaches) {
    if (driven.size() != 2) continue;
    for (Turn& turn : network.turns_of(driven.front())) {
      if (turn.to == driven.back()) turn.to = state_after({driven.front()}, turn.to);
    }
  }
  bind_starts(network, copies);
}

TimedBans timed_bans_of(const Restrictions& restrictions, const Copies& copies) {
  return [&, approaches = restrictions.approaches()](SegmentId from, SegmentId to) {
    const auto bans_on = [&](SegmentId model) {
      const SegmentId original = copies.original_of(model);
      std::span<const SegmentId> driven{&original, 1};
      // The approaches' copies were the first to be made.
      if (model >= copies.first() && model.value - copies.first().value < approaches.size())
        driven = approaches[model.value - copies.first().value];
      return restrictions.bans(driven, copies.original_of(to));
    };
    const std::span<const SegmentId> ways_in = copies.only_ways_in(copies.model_of(from));
    if (ways_in.empty()) return bans_on(copies.model_of(from));
    // A trip that starts on this original came by one of those copies, so it has the bans that they all have.
    auto common = bans_on(ways_in.front());
    for (const SegmentId other : ways_in.subspan(1)) {
      const auto own = bans_on(other);
      std::erase_if(common, [&](const auto& when) { return std::ranges::count(own, when) == 0; });
    }
    return common;
  };
}

void add_timed_bans(RoadNetwork& network, const TimedBans& bans, Schedules& schedules) {
  for (const SegmentId from : network.segments.ids()) {
    const std::span<const Turn> turns = network.turns_of(from);
    for (uint32_t turn = 0; turn < turns.size(); ++turn) {
      for (const std::string& when : bans(from, turns[turn].to)) {
        network.timed_rules.push_back(
            {.segment = from, .turn = turn, .when = schedules.index_at(network.segments[from].head, when)});
      }
    }
  }
}

}  // namespace kestrel::import
