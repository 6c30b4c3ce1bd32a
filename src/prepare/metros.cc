// Counts junctions in squares, lets each square drain to the peak of density above it, and joins the basins that are
// closely tied. The towns that come out large enough are the metros, and the rest go to the nearest.
#include "prepare/metros.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <unordered_map>

#include "map/tiles.h"

namespace kestrel::prepare {
namespace {

using map::Block;
using SquareId = Id<struct SquareTag>;

// Two towns are one if their built-up border is this long, as a share of the smaller's width.
constexpr double kJoiningContact = 0.3;
// Or if the segments between them, beyond those of a few main roads, number this many times the square root of the
// smaller's junctions. Such a border would make the top overlay, which every node customizes, expensive.
constexpr double kJoiningCrossings = 0.5;
constexpr double kMainRoadCrossings = 24;
// A metro has this many junctions, this share of the map's, and a square with this many.
constexpr double kMinMetroJunctions = 150;
constexpr double kMinMetroShare = 0.002;
constexpr uint32_t kMinPeakJunctions = 30;
// The share of a metro's junctions that are its core.
constexpr double kCoreShare = 0.85;

struct Square {
  Node end_node() const { return first_node + junctions; }

  Coordinate place;
  Node first_node = 0;
  uint32_t junctions = 0;
  std::vector<SquareId> neighbours;
  // Junctions here and in the neighbours.
  uint32_t density = 0;
};
using Squares = IdVector<SquareId, Square>;

uint32_t key_at(Coordinate place, int east = 0, int north = 0) {
  return Block::key_of((place.x >> Block::kBits) + east, (place.y >> Block::kBits) + north);
}

// The graph's order of nodes keeps those of a square together.
Squares squares_of(const CutGraph& graph) {
  Squares squares;
  std::unordered_map<uint32_t, SquareId> by_key;
  for (Node node = 0; node < graph.size(); ++node) {
    const Coordinate place = graph.places[node];
    if (squares.empty() || key_at(place) != key_at(squares.back().place)) {
      by_key[key_at(place)] = squares.add({.place = place, .first_node = node});
    }
    ++squares.back().junctions;
  }
  for (Square& square : squares) {
    for (int index = 0; index < 9; ++index) {
      const auto found = by_key.find(key_at(square.place, index % 3 - 1, index / 3 - 1));
      if (found == by_key.end()) continue;
      square.neighbours.push_back(found->second);
      square.density += squares[found->second].junctions;
    }
  }
  return squares;
}

// What lies between two squares or towns.
struct Border {
  // About how many junctions lie within a square of it, on its emptier side.
  double contact = 0;
  int64_t crossings = 0;
};
using Borders = std::map<std::pair<SquareId, SquareId>, Border>;

Borders borders_of(const CutGraph& graph, const Squares& squares) {
  std::vector<SquareId> square_of;
  for (const SquareId id : squares.ids()) square_of.resize(squares[id].end_node(), id);
  Borders borders;
  for (const SquareId id : squares.ids()) {
    for (const SquareId next : squares[id].neighbours) {
      // A straight border has three pairs of neighbours for each square of its length.
      if (id < next) borders[{id, next}].contact = std::min(squares[id].junctions, squares[next].junctions) / 3.0;
    }
    for (Node node = squares[id].first_node; node < squares[id].end_node(); ++node) {
      for (const CutGraph::Arc arc : graph.arcs_of(node)) {
        if (id < square_of[arc.head]) borders[{id, square_of[arc.head]}].crossings += arc.capacity;
      }
    }
  }
  return borders;
}

// Sets of squares, each named by one of them.
class Towns {
 public:
  explicit Towns(const Squares& squares) {
    for (const SquareId id : squares.ids()) {
      const double count = squares[id].junctions;
      towns_.add({id, count, count * count});
    }
  }

  SquareId town_of(SquareId id) {
    while (towns_[id].parent != id) id = towns_[id].parent = towns_[towns_[id].parent].parent;
    return id;
  }

  void join(SquareId one, SquareId other) {
    Town& from = towns_[town_of(one)];
    Town& into = towns_[town_of(other)];
    if (&from == &into) return;
    from.parent = into.parent;
    into.junctions += from.junctions;
    into.squared_counts += from.squared_counts;
  }

  void join_close_ones(Borders borders) {
    do {
      borders = between_towns(borders);
    } while (join_closest(borders));
  }

 private:
  struct Town {
    SquareId parent;
    double junctions = 0;
    // Its root is the junctions in a line of squares across the town.
    double squared_counts = 0;
  };

  Borders between_towns(const Borders& borders) {
    Borders merged;
    for (const auto& [pair, border] : borders) {
      const SquareId one = town_of(pair.first);
      const SquareId other = town_of(pair.second);
      if (one == other) continue;
      Border& sum = merged[std::minmax(one, other)];
      sum.contact += border.contact;
      sum.crossings += border.crossings;
    }
    return merged;
  }

  // Joins each town to the larger one that it is most tied to, unless either has changed in a way that voids the sums.
  bool join_closest(const Borders& borders) {
    std::vector<std::tuple<double, SquareId, SquareId>> ties;
    for (const auto& [pair, border] : borders) {
      auto [small, large] = pair;
      if (towns_[small].junctions > towns_[large].junctions) std::swap(small, large);
      const double contact = border.contact / std::sqrt(towns_[small].squared_counts);
      const double crossings = (border.crossings - kMainRoadCrossings) / std::sqrt(towns_[small].junctions);
      const double tie = std::max(contact / kJoiningContact, crossings / kJoiningCrossings);
      if (tie >= 1) ties.emplace_back(tie, small, large);
    }
    std::ranges::sort(ties, std::greater{});
    IdVector<SquareId, uint8_t> changed(towns_.size());
    for (const auto& [tie, small, large] : ties) {
      if (changed[small] != 0) continue;
      changed[small] = 1;
      if (town_of(large) != large) continue;
      changed[large] = 1;
      join(small, large);
    }
    return !ties.empty();
  }

  IdVector<SquareId, Town> towns_;
};

// Each town's squares, the densest first.
std::vector<std::vector<SquareId>> find_towns(const Squares& squares, const Borders& borders) {
  const auto height = [&](SquareId id) { return std::pair{squares[id].density, id}; };
  Towns towns{squares};
  for (const SquareId id : squares.ids()) towns.join(id, std::ranges::max(squares[id].neighbours, {}, height));
  towns.join_close_ones(borders);

  IdVector<SquareId, std::vector<SquareId>> members(squares.size());
  for (const SquareId id : squares.ids()) members[towns.town_of(id)].push_back(id);
  std::erase(members, std::vector<SquareId>{});
  for (std::vector<SquareId>& town : members) std::ranges::sort(town, std::greater{}, height);
  return members;
}

double junctions_in(const Squares& squares, const std::vector<SquareId>& town) {
  return std::accumulate(town.begin(), town.end(), 0.0,
                         [&](double sum, SquareId id) { return sum + squares[id].junctions; });
}

bool is_metro(const Squares& squares, const std::vector<SquareId>& town) {
  const double map_junctions = squares.back().end_node();
  return junctions_in(squares, town) >= std::max(kMinMetroJunctions, kMinMetroShare * map_junctions) &&
         std::ranges::any_of(town, [&](SquareId id) { return squares[id].junctions >= kMinPeakJunctions; });
}

MetroId nearest(const IdVector<MetroId, Coordinate>& centres, Coordinate place) {
  const auto away_m = [place](Coordinate centre) { return distance_m(centre, place); };
  return MetroId(std::ranges::min_element(centres, {}, away_m) - centres.begin());
}

}  // namespace

Metros find_metros(const CutGraph& whole_map) {
  const Squares squares = squares_of(whole_map);
  const Borders borders = borders_of(whole_map, squares);
  Metros metros;
  IdVector<SquareId, Metros::Membership> memberships(squares.size());
  for (const std::vector<SquareId>& town : find_towns(squares, borders)) {
    if (!is_metro(squares, town)) continue;
    const MetroId metro = metros.centres.add(squares[town.front()].place);
    double core_left = kCoreShare * junctions_in(squares, town);
    for (const SquareId id : town) {
      memberships[id] = {metro, core_left > 0};
      core_left -= squares[id].junctions;
    }
  }
  if (metros.centres.empty()) metros.centres.add(squares.front().place);

  metros.of.resize(std::ranges::max(whole_map.junctions).value + 1);
  for (const SquareId id : squares.ids()) {
    if (!memberships[id].metro.valid()) memberships[id].metro = nearest(metros.centres, squares[id].place);
    for (Node node = squares[id].first_node; node < squares[id].end_node(); ++node)
      metros.of[whole_map.junctions[node]] = memberships[id];
  }
  for (const auto& [pair, border] : borders) {
    const MetroId one = memberships[pair.first].metro;
    const MetroId other = memberships[pair.second].metro;
    if (one != other) metros.crossings[std::minmax(one, other)] += border.crossings;
  }
  return metros;
}

}  // namespace kestrel::prepare
