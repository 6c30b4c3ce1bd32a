#pragma once

#include <optional>
#include <string_view>
#include <vector>

#include "base/clock.h"
#include "cluster/view.h"
#include "snapshot/snapshot.h"

namespace kestrel::node {

// Tells when a query node that has started carries its share. The controller gives it regions a few at a time, and a
// rolling restart that went on meanwhile would take several nodes' capacity away at once. In a cluster that is
// starting, it also waits until every region has a replica. A region that loses its last one later makes no node
// unready, as every node lacks it alike.
class Arrival {
 public:
  // Longer than the controller's pause between two moves.
  static constexpr Duration kQuiet = 1500ms;
  // After this time it waits only for those of its own regions that nobody else serves.
  static constexpr Duration kLongest = 30s;

  // A node that serves the regions which it had before a restart need wait for no more.
  explicit Arrival(cluster::pb::Share last_share = {}) : last_share_(std::move(last_share)) {}

  void observe(const cluster::ClusterView& view, std::string_view name, Instant now);
  // Stays true once it is.
  bool is_over() const { return over_; }

 private:
  cluster::pb::Share last_share_;
  std::optional<Instant> began_;
  Instant changed_;
  std::vector<RegionId> regions_;
  bool over_ = false;
};

// Tells when a traffic node that has started carries its share, and the others have recovered from carrying it. Only
// then can the next node be spared.
class OwnersArrival {
 public:
  // A smaller map's regions change hands within a round.
  static constexpr uint64_t kLeastSegments = 2'000'000;
  // Longer than the controller's pause between two moves.
  static constexpr Duration kQuiet = 5s;
  // The runbook waits for two minutes.
  static constexpr Duration kLongest = 100s;
  // This is twice the longest period.
  static constexpr Duration kPunctualWithin = 30s;

  explicit OwnersArrival(uint64_t map_segments = 0) : over_(map_segments < kLeastSegments) {}

  // `newest` may be null.
  void observe(const cluster::ClusterView& view, std::string_view name, const cluster::pb::Report& own,
               const snapshot::Snapshot* newest, Instant now);
  // Stays true once it is.
  bool is_over() const { return over_; }

 private:
  std::optional<Instant> began_;
  Instant changed_;
  bool over_;
};

}  // namespace kestrel::node
