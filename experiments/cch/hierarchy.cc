#include "experiments/cch/hierarchy.h"

#include <bit>
#include <numeric>

#include "experiments/cch/order.h"

namespace kestrel::experiments::cch {
namespace {

constexpr uint32_t kNone = Hierarchy::kNone;

// Calls visit(turn's index, lower rank, upper rank, direction seen from the lower one).
void for_each_turn(const map::Map& map, const HugeVector<Rank>& ranks, const auto& visit) {
  for (const SegmentId id : map.segments()) {
    for (const map::Turn& turn : map.turns(id)) {
      const Rank from = ranks[id.value], to = ranks[turn.to.value];
      if (from == to) continue;
      visit(&turn - map.arrays().turns.data(), std::min(from, to), std::max(from, to),
            from < to ? Hierarchy::kOut : Hierarchy::kIn);
    }
  }
}

// Lists of numbers, in one array. `emit` is called twice, with a function that adds a number to a list.
class Lists {
 public:
  Lists(size_t count, const auto& emit) : first_(count + 1) {
    emit([this](size_t list, uint32_t /*item*/) { ++first_[list]; });
    std::partial_sum(first_.begin(), first_.end(), first_.begin());
    items_.resize(first_.back());
    emit([this](size_t list, uint32_t item) { items_[--first_[list]] = item; });
  }

  std::span<const uint32_t> operator[](size_t list) const {
    return std::span{items_}.subspan(first_[list], first_[list + 1] - first_[list]);
  }

 private:
  std::vector<uint32_t> first_;
  std::vector<uint32_t> items_;
};

// Liu's algorithm, which needs no shortcuts.
std::vector<Rank> elimination_tree(const map::Map& map, const HugeVector<Rank>& ranks) {
  const Lists below(ranks.size(), [&](const auto& add) {
    for_each_turn(map, ranks, [&](size_t, Rank lower, Rank upper, auto) { add(upper, lower); });
  });
  std::vector<Rank> parents(ranks.size(), kNone), ancestors(ranks.size(), kNone);
  for (Rank rank = 0; rank < ranks.size(); ++rank) {
    for (Rank at : below[rank]) {
      while (at < rank) {
        if (ancestors[at] == kNone) parents[at] = rank;
        at = std::exchange(ancestors[at], rank);
      }
    }
  }
  return parents;
}

// Each vertex's place in a postorder that keeps siblings in order.
std::vector<Rank> postorder(const std::vector<Rank>& parents) {
  std::vector<uint32_t> sizes(parents.size(), 1);
  for (Rank rank = 0; rank < parents.size(); ++rank) {
    if (parents[rank] != kNone) sizes[parents[rank]] += sizes[rank];
  }
  std::vector<Rank> places(parents.size()), free_ends(parents.size());
  Rank roots_end = parents.size();
  for (Rank rank = parents.size(); rank-- > 0;) {
    Rank& end = parents[rank] == kNone ? roots_end : free_ends[parents[rank]];
    places[rank] = free_ends[rank] = end - 1;
    end -= sizes[rank];
  }
  return places;
}

void rank_vertices(const map::Map& map, Hierarchy& out) {
  Rank next = 0;
  for (const SegmentId id : dissection_order(map)) out.ranks[id.value] = next++;
  const std::vector<Rank> parents = elimination_tree(map, out.ranks);
  const std::vector<Rank> places = postorder(parents);
  for (Rank& rank : out.ranks) rank = places[rank];
  for (Rank rank = out.size(); rank-- > 0;) {
    Vertex& vertex = out.vertices[places[rank]];
    vertex.parent = parents[rank] == kNone ? kNone : places[parents[rank]];
    const uint32_t depth = vertex.parent == kNone ? 0 : out.vertices[vertex.parent].depth + 1;
    if (depth >= UINT16_MAX) fail(Code::kInvalidArgument, "the elimination tree is deeper than {}", UINT16_MAX);
    vertex.depth = depth;
    out.height = std::max(out.height, depth + 1);
  }
}

// The shortcuts found so far among the ancestors of the vertex being contracted: for each direction and depth, a set
// of lesser depths.
class Shortcuts {
 public:
  explicit Shortcuts(uint32_t height) : words_(height / 64 + 1), bits_(size_t{2} * height * words_) {}

  void add(Depth lower, int direction, Depth upper) { row(lower, direction)[upper / 64] |= uint64_t{1} << upper % 64; }

  // Gives every vertex with an arc to this one the arcs from this one, and the other way round.
  void bypass(Depth vertex) {
    for (const int direction : {0, 1}) {
      const uint64_t* onward = row(vertex, direction);
      for_each(vertex, 1 - direction, [&](Depth neighbour) {
        uint64_t* its = row(neighbour, direction);
        for (uint32_t word = 0; word < neighbour / 64U; ++word) its[word] |= onward[word];
        its[neighbour / 64] |= onward[neighbour / 64] & ((uint64_t{1} << neighbour % 64) - 1);
      });
    }
  }

  void move_to(HugeVector<Depth>& out, Depth vertex, int direction) {
    for_each(vertex, direction, [&](Depth neighbour) { out.push_back(neighbour); });
    std::fill_n(row(vertex, direction), vertex / 64 + 1, 0);
  }

 private:
  uint64_t* row(Depth depth, int direction) { return &bits_[(size_t{2} * depth + direction) * words_]; }

  void for_each(Depth vertex, int direction, const auto& visit) {
    for (uint32_t word = 0; word <= vertex / 64U; ++word) {
      for (uint64_t bits = row(vertex, direction)[word]; bits != 0; bits &= bits - 1) {
        visit(word * 64 + std::countr_zero(bits));
      }
    }
  }

  size_t words_;
  std::vector<uint64_t> bits_;
};

void contract(const map::Map& map, Hierarchy& out) {
  const Lists turns_up(size_t{2} * out.size(), [&](const auto& add) {
    for_each_turn(map, out.ranks, [&](size_t, Rank lower, Rank upper, auto direction) {
      add(size_t{2} * lower + direction, out.vertices[upper].depth);
    });
  });
  Shortcuts shortcuts{out.height};
  for (Rank rank = 0; rank < out.size(); ++rank) {
    Vertex& vertex = out.vertices[rank];
    for (const int direction : {Hierarchy::kOut, Hierarchy::kIn}) {
      for (const Depth upper : turns_up[size_t{2} * rank + direction]) shortcuts.add(vertex.depth, direction, upper);
    }
    shortcuts.bypass(vertex.depth);
    vertex.first_arc = out.upper_ends.size();
    shortcuts.move_to(out.upper_ends, vertex.depth, Hierarchy::kOut);
    vertex.arcs_out = out.upper_ends.size() - vertex.first_arc;
    shortcuts.move_to(out.upper_ends, vertex.depth, Hierarchy::kIn);
  }
  out.vertices.back().first_arc = out.upper_ends.size();
}

}  // namespace

Hierarchy::Hierarchy(const map::Map& map)
    : ranks(map.segments().size()), vertices(ranks.size() + 1), arc_of_turn(map.arrays().turns.size(), kNone) {
  rank_vertices(map, *this);
  contract(map, *this);
  for_each_turn(map, ranks, [this](size_t turn, Rank lower, Rank upper, Direction direction) {
    const auto [first, end] = arcs(lower, direction);
    const Depth* const all = upper_ends.data();
    arc_of_turn[turn] = std::lower_bound(all + first, all + end, vertices[upper].depth) - all;
  });
}

}  // namespace kestrel::experiments::cch
