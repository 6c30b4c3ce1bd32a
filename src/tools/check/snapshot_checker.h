#pragma once

#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <string>

#include "snapshot/spreading/reader.h"
#include "tools/check/answers.h"

namespace kestrel::check {

// The Arrivals of each map, for as long as a checker uses them. Safe to share between threads.
class SharedArrivals {
 public:
  // Keeps a copy of the map.
  std::shared_ptr<const Arrivals> of(const map::Map& map);

 private:
  std::mutex mutex_;
  std::map<std::string, std::weak_ptr<const Arrivals>> by_map_;
};

// Checks answers under snapshots of any maps. Holds scratch space, so use one per thread. Borrows `arrivals`.
class SnapshotChecker {
 public:
  explicit SnapshotChecker(SharedArrivals& arrivals) : shared_(arrivals) {}

  // Gives the call's snapshot under a metric. It may throw.
  using Under = std::function<std::shared_ptr<const snapshot::WholeSnapshot>(const MetricId&)>;

  // As check_answer. The answer must also name the map of its snapshot, and for each trip the metric that follows from
  // the request.
  Result<Coverage> check(const Under& under, const sim::pb::RecordLine& call);

 private:
  // A route with dwells.
  Result<Coverage> check_tour(const Under& under, const sim::pb::RecordLine& call);
  // Under version 6 of the rule, each leg must be right as a trip that leaves after the stop before it.
  Result<Coverage> check_lone_legs(const Under& under, const sim::pb::RecordLine& call);
  void use(const map::Map& map);

  SharedArrivals& shared_;
  // For the map of the last call.
  std::string map_id_;
  std::shared_ptr<const Arrivals> arrivals_;
  std::optional<Dijkstra> dijkstra_;
};

}  // namespace kestrel::check
