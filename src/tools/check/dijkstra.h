// Travel times by plain Dijkstra, straight from the definition of an answer. It shares no code with the overlay.
#pragma once

#include <algorithm>
#include <cstdint>
#include <functional>
#include <optional>
#include <span>
#include <vector>

#include "closures/arrival_copies.h"
#include "snapshot/conditions.h"

namespace kestrel::check {

// What a search needs to know of a snapshot. Borrows what it is made from.
class Weights {
 public:
  template <std::invocable<SegmentId> WeightOf>
  Weights(WeightOf weight_of) : weight_of_(std::move(weight_of)) {}
  Weights(const snapshot::Conditions& conditions)
      : weight_of_([&conditions](SegmentId id) { return conditions.weight(closures::on_map(conditions.map, id)); }),
        barriers_(conditions.barriers) {}

  map::Weight operator()(SegmentId id) const { return weight_of_(id); }
  // These know only the turns that are allowed, those of arrival copies included.
  void for_each_turn(const map::Map& map, SegmentId from, const auto& visit) const {
    closures::for_each_allowed_turn(map, barriers_, weight_of_, from, visit);
  }
  std::optional<uint32_t> turn_ms(const map::Map& map, SegmentId from, SegmentId to) const;
  const map::MapBarriers& barriers() const { return barriers_; }

 private:
  std::function<map::Weight(SegmentId)> weight_of_;
  map::MapBarriers barriers_;
};

// Everywhere that one point may be. Empty for a point off the map.
using Positions = std::vector<map::Position>;

constexpr int64_t kNoAnswer = -1;

// The lengths of the shortest and the longest of some paths. It starts with none.
struct Lengths {
  void add(Lengths others) { *this = {std::min(least_cm, others.least_cm), std::max(most_cm, others.most_cm)}; }
  // Neither may be empty.
  Lengths then(Lengths rest) const { return {least_cm + rest.least_cm, most_cm + rest.most_cm}; }
  Lengths then(int64_t rest_cm) const { return then(Lengths{rest_cm, rest_cm}); }

  int64_t least_cm = INT64_MAX;
  int64_t most_cm = INT64_MIN;
};

// All the fastest paths between two points.
struct Fastest {
  int64_t time_ms = kNoAnswer;
  Lengths lengths;
};

// The segments that end at each junction. Immutable. Borrows the map.
class Arrivals {
 public:
  explicit Arrivals(const map::Map& map);

  const map::Map& map() const { return map_; }
  std::span<const SegmentId> at(JunctionId id) const {
    return {segments_.data() + first_[id.value], segments_.data() + first_[id.value + 1]};
  }

 private:
  const map::Map& map_;
  std::vector<uint32_t> first_;
  std::vector<SegmentId> segments_;
};

// One fastest way between two points.
struct Path {
  map::Position start;
  map::Position end;
  // From the start's segment to the end's. One alone if the trip stays on it.
  std::vector<SegmentId> segments;
};

// Holds 4 or 8 bytes of scratch space a segment, so use one per thread. Borrows the arrivals.
class Dijkstra {
 public:
  explicit Dijkstra(const Arrivals& arrivals);

  // Milliseconds row by row, with a row a source. It searches once from each point of the shorter side.
  std::vector<int64_t> matrix(const Weights& weights, std::span<const Positions> sources,
                              std::span<const Positions> targets);
  int64_t time_ms(const Weights& weights, const Positions& source, const Positions& target) {
    return matrix(weights, {&source, 1}, {&target, 1}).front();
  }

  // Likewise, with the lengths.
  std::vector<Fastest> fastest(const Weights& weights, std::span<const Positions> sources,
                               std::span<const Positions> targets);

  // Nothing if there is no answer.
  std::optional<Path> path(const Weights& weights, const Positions& source, const Positions& target);

 private:
  // A forward search labels each segment with the time to its tail, and a backward one with the time from its head.
  enum class Direction { kForward, kBackward };
  class Goal;

  std::vector<Fastest> search_all(const Weights& weights, std::span<const Positions> sources,
                                  std::span<const Positions> targets, bool measures);
  std::vector<Fastest> search(const Weights& weights, Direction direction, const Positions& start,
                              std::span<const Positions> ends, bool measures);
  // Measures all the paths to which the labels give that time.
  Lengths measure(const Weights& weights, Direction direction, const Positions& start, const Positions& end,
                  uint64_t time_ms) const;
  // Leaves the labels in place.
  void label(const Weights& weights, Direction direction, const Positions& start, std::span<const Goal> goals);
  // Whether a short search from the end shows that no turns join it to the start.
  bool is_cut_off(const Weights& weights, Direction direction, const Positions& start, const Goal& goal) const;
  void walk_back(const Weights& weights, const Positions& source, Path& path) const;
  // Visits each segment that ends where this one starts.
  void for_each_before(SegmentId id, const auto& visit) const;
  // Calls visit(a segment, the turn's time) for each turn from this one, or backwards for each turn onto it.
  void for_each_next(const Weights& weights, SegmentId id, Direction direction, const auto& visit) const;
  void go_on_from(const Weights& weights, SegmentId id, uint64_t time_ms, Direction direction);
  void offer(SegmentId id, uint64_t time_ms);
  void clear();

  const Arrivals& arrivals_;
  const map::Map& map_;
  IdVector<SegmentId, uint32_t> time_ms_;
  std::vector<SegmentId> reached_;
  // A binary heap of times above segments.
  std::vector<uint64_t> queue_;
};

}  // namespace kestrel::check
