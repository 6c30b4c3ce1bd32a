// Recomputes travel times from the two CSV files of `kestrel snapshot export`, by the rule in docs/api.md.
// It uses nothing of Kestrel's, so that the two cannot share a mistake.
//
// usage: promises_dijkstra FOLDER [CAR_SEGMENTS] < questions
//
// In a map with several profiles the cars' segments come first, and `shut-in` and `cut-off` are of those alone.
// A list is a count and then that many numbers. A place is a count and then that many pairs of segment and offset.
// Each question gets one line, in which no way is -1:
//   times TARGET N SOURCE...   the least time from each of N places to the place TARGET
//   path FROM TO SEGMENTS      the time along a list of segments, between two places of one position
//   ways WAYS                  the segments of a list of OSM ways
//   entered SEGMENTS           those of the list onto which a turn leads from a segment that is not in it
//   shut-in SEGMENTS           the segments that do not lead to the main network if the list is closed
//   cut-off SEGMENTS           those that the main network then does not lead to
#include <algorithm>
#include <cstdint>
#include <filesystem>
#include <fstream>
#include <iostream>
#include <limits>
#include <numeric>
#include <queue>
#include <set>
#include <span>
#include <stdexcept>
#include <string>
#include <utility>
#include <vector>

namespace {

using Segment = uint32_t;
using Ms = int64_t;
constexpr Ms kNoWay = std::numeric_limits<Ms>::max() / 2;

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
  Graph(const std::filesystem::path& folder, size_t car_segments) : car_segments_{car_segments} {
    read_rows(folder / "segments.csv", [&](const std::vector<uint64_t>& row) {
      weight_ms_.resize(std::max<size_t>(weight_ms_.size(), row.at(0) + 1));
      way_.resize(weight_ms_.size());
      weight_ms_[row[0]] = row.at(1);
      way_[row[0]] = row.at(2);
    });
    std::vector<Turn> turns;
    read_rows(folder / "turns.csv", [&](const std::vector<uint64_t>& row) {
      turns.push_back({Segment(row.at(0)), Segment(row.at(1)), uint32_t(row.at(2))});
    });
    group_by_destination(turns);
    group_by_origin(turns);
  }

  uint64_t way(Segment segment) const { return way_.at(segment); }
  size_t segments() const { return weight_ms_.size(); }
  size_t car_segments() const { return std::min(car_segments_, segments()); }
  std::span<const Segment> after(Segment segment) const {
    return {next_.data() + first_next_.at(segment), next_.data() + first_next_.at(segment + 1)};
  }
  Ms weight(Segment segment) const { return weight_ms_.at(segment); }
  Ms part(Position position) const { return weight(position.segment) * position.offset / 65535; }

  std::span<const Turn> turns_onto(Segment segment) const {
    return {turns_.data() + first_turn_.at(segment), turns_.data() + first_turn_.at(segment + 1)};
  }

 private:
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

  size_t car_segments_;
  std::vector<uint32_t> weight_ms_;
  std::vector<uint64_t> way_;
  std::vector<uint32_t> first_next_;
  std::vector<Segment> next_;
  std::vector<uint32_t> first_turn_;
  std::vector<Turn> turns_;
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
Network main_network(const Graph& graph, const std::vector<Segment>& closed) {
  constexpr size_t kTries = 16;
  Network main;
  for (size_t tried = 0; tried < kTries && main.size * 2 <= graph.car_segments(); ++tried) {
    const auto start = static_cast<Segment>(graph.car_segments() * tried / kTries);
    Network network{0, flood(graph, {start}, closed, false), flood(graph, {start}, closed, true)};
    for (Segment id = 0; id < graph.segments(); ++id) network.size += network.has(id);
    if (tried == 0 || network.size > main.size) main = std::move(network);
  }
  return main;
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

template <typename Number>
std::vector<Number> read_list() {
  std::vector<Number> list(read_count());
  for (Number& number : list) std::cin >> number;
  return list;
}

void print_segments(const Graph& graph, const auto& holds) {
  for (Segment id = 0; id < graph.segments(); ++id) {
    if (holds(id)) print(id);
  }
}

void answer(const std::string& question, const Graph& graph, Search& search) {
  if (question == "times") {
    answer_times(search);
  } else if (question == "path") {
    const Position from = read_place().at(0);
    const Position to = read_place().at(0);
    print(time_along(graph, from, to, read_list<Segment>()));
  } else if (question == "ways") {
    auto ways = read_list<uint64_t>();
    std::ranges::sort(ways);
    print_segments(graph, [&](Segment id) { return std::ranges::binary_search(ways, graph.way(id)); });
  } else if (question == "entered") {
    const auto list = read_list<Segment>();
    const std::set<Segment> inside(list.begin(), list.end());
    for (const Segment id : list) {
      if (std::ranges::any_of(graph.turns_onto(id), [&](const Turn& turn) { return !inside.contains(turn.from); }))
        print(id);
    }
  } else {
    const Network main = main_network(graph, read_list<Segment>());
    const std::vector<bool>& joined = question == "shut-in" ? main.leads_in : main.is_reached;
    print_segments(graph, [&](Segment id) { return id < graph.car_segments() && !joined[id]; });
  }
}

}  // namespace

int main(int argc, char** argv) try {
  if (argc != 2 && argc != 3) throw std::runtime_error{"usage: promises_dijkstra FOLDER [CAR_SEGMENTS] < questions"};
  const Graph graph{argv[1], argc == 3 ? std::stoul(argv[2]) : SIZE_MAX};
  Search search{graph};
  for (std::string question; std::cin >> question; std::cout << '\n') answer(question, graph, search);
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 1;
}
