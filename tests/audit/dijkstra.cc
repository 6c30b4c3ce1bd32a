// Recomputes travel times from the two CSV files of `kestrel snapshot export`, by the rule in docs/api.md.
// It uses nothing of Kestrel's, so that the two cannot share a mistake.
//
// usage: audit_dijkstra FOLDER < questions
//
// A place is a count and then that many pairs of segment and offset. Each question gets one line:
//   times TARGET N SOURCE...            the least time from each of N places to the place TARGET
//   path FROM TO N SEGMENT...           the time along the segments, between two places of one position
//   close N SEGMENT...                  with those closed: the size of the main network, and four lists. They have the
//                                       segments that no longer lead to it, that it no longer leads to, that have left
//                                       it or joined it, and that it may have besides (see `with_detours`)
// No way is -1, and a list is a count and then that many segments. The first line, before any answer, has a digest of
// the graph, the size of the main network, and the segments outside it.
#include <algorithm>
#include <array>
#include <cstdint>
#include <filesystem>
#include <fstream>
#include <iostream>
#include <limits>
#include <numeric>
#include <queue>
#include <ranges>
#include <span>
#include <stdexcept>
#include <string>
#include <utility>
#include <vector>

namespace {

using Segment = uint32_t;
using Ms = int64_t;
constexpr Ms kNoWay = std::numeric_limits<Ms>::max() / 2;
// A part of the map that is this large may be let out over a closed road.
constexpr size_t kTownSegments = 1000;

struct Position {
  Segment segment = 0;
  Ms offset = 0;
};
using Place = std::vector<Position>;

struct Turn {
  Segment from = 0;
  Segment to = 0;
  uint32_t cost_ms = 0;
};

// Calls `on_row` with the numbers of each row after the header. Signs are passed over: only OSM ids have any.
template <typename OnRow>
void read_rows(const std::filesystem::path& path, OnRow on_row) {
  std::ifstream file{path};
  std::string line;
  if (!std::getline(file, line)) throw std::runtime_error{"cannot read " + path.string()};
  std::vector<uint64_t> row;
  while (std::getline(file, line)) {
    row.assign(1, 0);
    for (const char letter : line) {
      if (letter == ',') row.push_back(0);
      if (letter >= '0' && letter <= '9') row.back() = row.back() * 10 + (letter - '0');
    }
    on_row(row);
  }
}

class Graph {
 public:
  explicit Graph(const std::filesystem::path& folder) {
    std::array<uint64_t, 3> last_road{};
    read_rows(folder / "segments.csv", [&](const std::vector<uint64_t>& row) {
      const std::array road{row.at(2), row.at(3), row.at(4)};
      is_copy_.push_back(std::exchange(last_road, road) == road);
      weight_ms_.resize(std::max<size_t>(weight_ms_.size(), row.at(0) + 1));
      weight_ms_[row[0]] = row.at(1);
      add_to_digest(row);
    });
    std::vector<Turn> turns;
    read_rows(folder / "turns.csv", [&](const std::vector<uint64_t>& row) {
      turns.push_back({Segment(row.at(0)), Segment(row.at(1)), uint32_t(row.at(2))});
      add_to_digest(row);
    });
    group_by_destination(turns);
    group_by_origin(turns);
  }

  uint64_t digest() const { return digest_; }
  size_t segments() const { return weight_ms_.size(); }
  std::span<const Segment> after(Segment segment) const {
    return {next_.data() + first_next_.at(segment), next_.data() + first_next_.at(segment + 1)};
  }
  Ms weight(Segment segment) const { return weight_ms_.at(segment); }
  Ms part(Position position) const { return weight(position.segment) * position.offset / 65535; }

  std::span<const Turn> turns_onto(Segment segment) const {
    return {turns_.data() + first_turn_.at(segment), turns_.data() + first_turn_.at(segment + 1)};
  }

  // The segments of the same stretch of road in the same direction, which are listed together.
  auto twins_of(Segment segment) const {
    Segment first = segment, end = segment + 1;
    while (is_copy_.at(first)) --first;
    while (end < segments() && is_copy_[end]) ++end;
    return std::views::iota(first, end);
  }

  void add(std::vector<Turn> turns) {
    turns.insert(turns.end(), turns_.begin(), turns_.end());
    group_by_destination(turns);
    group_by_origin(turns);
  }

 private:
  void add_to_digest(const std::vector<uint64_t>& row) {
    constexpr uint64_t kFnvPrime = 0x100000001b3;
    for (const uint64_t number : row) digest_ = (digest_ ^ number) * kFnvPrime;
  }

  void group_by_destination(const std::vector<Turn>& turns) {
    first_turn_.assign(segments() + 1, 0);
    for (const Turn& turn : turns) ++first_turn_.at(turn.to);
    std::partial_sum(first_turn_.begin(), first_turn_.end(), first_turn_.begin());
    turns_.resize(turns.size());
    for (const Turn& turn : turns) turns_[--first_turn_[turn.to]] = turn;
  }

  void group_by_origin(const std::vector<Turn>& turns) {
    first_next_.assign(segments() + 1, 0);
    for (const Turn& turn : turns) ++first_next_.at(turn.from);
    std::partial_sum(first_next_.begin(), first_next_.end(), first_next_.begin());
    next_.resize(turns.size());
    for (const Turn& turn : turns) next_[--first_next_[turn.from]] = turn.to;
  }

  std::vector<uint32_t> weight_ms_;
  std::vector<bool> is_copy_;
  std::vector<uint32_t> first_next_;
  std::vector<Segment> next_;
  std::vector<uint32_t> first_turn_;
  std::vector<Turn> turns_;
  uint64_t digest_ = 0;
};

// The segments that lead to one segment, and those that it leads to. Those in both lists are its network.
struct Network {
  bool has(Segment id) const { return leads_in[id] && is_reached[id]; }

  size_t size = 0;
  std::vector<bool> leads_in;
  std::vector<bool> is_reached;
};

std::vector<bool> flood(const Graph& graph, const std::vector<Segment>& starts, const std::vector<Segment>& closed,
                        bool forward) {
  std::vector<bool> seen(graph.segments());
  for (const Segment segment : closed) seen.at(segment) = true;
  std::vector<Segment> open;
  const auto visit = [&](Segment segment) {
    if (!seen[segment]) open.push_back(segment);
    seen[segment] = true;
  };
  for (std::ranges::for_each(starts, visit); !open.empty();) {
    const Segment segment = open.back();
    open.pop_back();
    if (forward) {
      std::ranges::for_each(graph.after(segment), visit);
    } else {
      std::ranges::for_each(graph.turns_onto(segment), visit, &Turn::from);
    }
  }
  for (const Segment segment : closed) seen[segment] = false;
  return seen;
}

// The largest network of a few segments. One that has half of the map needs no further tries.
Network main_network(const Graph& graph, const std::vector<Segment>& closed = {}) {
  constexpr size_t kTries = 16;
  Network main;
  for (size_t tried = 0; tried < kTries && main.size * 2 <= graph.segments(); ++tried) {
    const auto start = static_cast<Segment>(graph.segments() * tried / kTries);
    Network network{0, flood(graph, {start}, closed, false), flood(graph, {start}, closed, true)};
    for (Segment id = 0; id < graph.segments(); ++id) network.size += network.has(id);
    if (tried == 0 || network.size > main.size) main = std::move(network);
  }
  return main;
}

std::vector<Segment> segments_where(const Graph& graph, const auto& holds) {
  std::vector<Segment> found;
  std::ranges::copy_if(std::views::iota(Segment{0}, Segment(graph.segments())), std::back_inserter(found), holds);
  return found;
}

// Adds every turn that docs/overrides.md may open for streets that are shut in or cut off. A road that is not for
// through traffic is listed twice, and has no turn from where cars enter it to where they leave it. So such a turn is
// one that twins of its segments have. It starts on a street that is shut in, or is a way in for one that has none.
Graph with_detours(Graph graph, const std::vector<Segment>& closed, const Network& now,
                   const std::vector<Segment>& shut_in, const std::vector<Segment>& cut_off) {
  std::vector<Segment> barred = closed;
  barred.insert(barred.end(), shut_in.begin(), shut_in.end());
  const std::vector<bool> is_entered =
      flood(graph, segments_where(graph, [&](Segment id) { return now.has(id); }), barred, true);
  std::vector<Segment> lost = cut_off;
  for (const std::vector<Segment>& streets : {shut_in, cut_off}) {
    for (const Segment id : streets) {
      const auto twins = graph.twins_of(id);
      if (std::ranges::none_of(twins, [&](Segment twin) { return is_entered[twin]; })) {
        lost.insert(lost.end(), twins.begin(), twins.end());
      }
    }
  }
  barred = segments_where(graph, [&](Segment id) { return now.is_reached[id]; });
  barred.insert(barred.end(), closed.begin(), closed.end());
  const std::vector<bool> leads_to_lost = flood(graph, lost, barred, false);
  std::vector<Turn> turns;
  for (const Segment from : shut_in) {
    for (const Segment next : graph.after(from)) {
      for (const Segment to : graph.twins_of(next)) turns.push_back({from, to});
    }
  }
  for (const Segment to : segments_where(graph, [&](Segment id) { return leads_to_lost[id]; })) {
    for (const Segment twin : graph.twins_of(to)) {
      for (const Turn& turn : graph.turns_onto(twin)) {
        for (const Segment from : graph.twins_of(turn.from)) turns.push_back({from, to});
      }
    }
  }
  graph.add(std::move(turns));
  return graph;
}

bool is_just_ahead(Position from, Position to) { return from.segment == to.segment && from.offset <= to.offset; }

// Searches backwards from one target at a time, only as far as the sources asked about need.
class Search {
 public:
  explicit Search(const Graph& graph) : graph_{graph}, from_end_ms_(graph.segments(), kNoWay) {}

  void aim_at(const Place& target) {
    for (const Segment segment : reached_) from_end_ms_[segment] = kNoWay;
    reached_.clear();
    queue_ = {};
    target_ = target;
    for (const Position position : target) relax_turns_onto(position.segment, graph_.part(position));
  }

  Ms time_from(const Place& source) {
    Ms least = kNoWay;
    for (const Position from : source) {
      size_t ahead = 0;
      for (const Position to : target_) {
        if (!is_just_ahead(from, to)) continue;
        least = std::min(least, graph_.part(to) - graph_.part(from));
        ++ahead;
      }
      if (ahead == target_.size()) continue;
      const Ms to_end = graph_.weight(from.segment) - graph_.part(from);
      least = std::min(least, to_end + settle(from.segment, least));
    }
    return least;
  }

 private:
  // The time from the end of `segment` to the target. It is exact if it is below `enough`.
  Ms settle(Segment segment, Ms enough) {
    while (!queue_.empty() && queue_.top().first < std::min(enough, from_end_ms_.at(segment))) {
      const auto [ms, next] = queue_.top();
      queue_.pop();
      if (ms == from_end_ms_[next]) relax_turns_onto(next, ms + graph_.weight(next));
    }
    return from_end_ms_.at(segment);
  }

  void relax_turns_onto(Segment segment, Ms from_start_ms) {
    for (const Turn& turn : graph_.turns_onto(segment)) {
      Ms& best = from_end_ms_.at(turn.from);
      if (from_start_ms + turn.cost_ms >= best) continue;
      if (best == kNoWay) reached_.push_back(turn.from);
      best = from_start_ms + turn.cost_ms;
      queue_.emplace(best, turn.from);
    }
  }

  using Entry = std::pair<Ms, Segment>;
  const Graph& graph_;
  Place target_;
  std::vector<Ms> from_end_ms_;
  std::vector<Segment> reached_;
  std::priority_queue<Entry, std::vector<Entry>, std::greater<>> queue_;
};

Ms time_along(const Graph& graph, Position from, Position to, const std::vector<Segment>& path) {
  if (path.empty() || path.front() != from.segment || path.back() != to.segment) return kNoWay;
  if (path.size() == 1 && !is_just_ahead(from, to)) return kNoWay;
  Ms total = graph.part(to) - graph.part(from);
  for (size_t step = 1; step < path.size(); ++step) {
    const auto turns = graph.turns_onto(path[step]);
    const auto turn = std::ranges::find(turns, path[step - 1], &Turn::from);
    if (turn == turns.end()) return kNoWay;
    total += graph.weight(turn->from) + turn->cost_ms;
  }
  return total;
}

size_t read_count() {
  size_t count = 0;
  if (!(std::cin >> count)) throw std::runtime_error{"a question lacks a count"};
  return count;
}

Place read_place() {
  Place place(read_count());
  for (Position& position : place) std::cin >> position.segment >> position.offset;
  return place;
}

void print(Ms ms) { std::cout << (ms >= kNoWay ? -1 : ms) << ' '; }

void answer_times(Search& search) {
  search.aim_at(read_place());
  for (size_t left = read_count(); left > 0; --left) print(search.time_from(read_place()));
}

void answer_path(const Graph& graph) {
  const Position from = read_place().at(0);
  const Position to = read_place().at(0);
  std::vector<Segment> path(read_count());
  for (Segment& segment : path) std::cin >> segment;
  print(time_along(graph, from, to, path));
}

void answer_close(const Graph& graph, const Network& usual) {
  std::vector<Segment> closed(read_count());
  for (Segment& segment : closed) std::cin >> segment;
  const Network now = main_network(graph, closed);
  const auto shut_in = segments_where(graph, [&](Segment id) { return usual.leads_in[id] && !now.leads_in[id]; });
  const auto cut_off = segments_where(graph, [&](Segment id) { return usual.is_reached[id] && !now.is_reached[id]; });
  const auto changed = segments_where(graph, [&](Segment id) { return usual.has(id) != now.has(id); });
  const Network most = main_network(with_detours(graph, closed, now, shut_in, cut_off), closed);
  const bool has_exit = shut_in.size() >= kTownSegments;
  const auto may_keep =
      segments_where(graph, [&](Segment id) { return !now.has(id) && (most.has(id) || (has_exit && usual.has(id))); });
  std::cout << now.size << ' ';
  for (const std::vector<Segment>& list : {shut_in, cut_off, changed, may_keep}) {
    std::cout << list.size() << ' ';
    std::ranges::for_each(list, print);
  }
}

}  // namespace

int main(int argc, char** argv) try {
  if (argc != 2) throw std::runtime_error{"usage: audit_dijkstra FOLDER < questions"};
  const Graph graph{argv[1]};
  Search search{graph};
  const Network usual = main_network(graph);
  std::cout << graph.digest() << ' ' << usual.size << ' ';
  std::ranges::for_each(segments_where(graph, [&](Segment id) { return !usual.has(id); }), print);
  std::cout << '\n';
  for (std::string question; std::cin >> question; std::cout << '\n') {
    if (question == "times") {
      answer_times(search);
    } else if (question == "close") {
      answer_close(graph, usual);
    } else {
      answer_path(graph);
    }
  }
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 1;
}
