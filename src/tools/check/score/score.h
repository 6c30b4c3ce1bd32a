// Measures Kestrel's traffic against the simulated world's truth. measures.md defines each measure.
#pragma once

#include <optional>
#include <string>

#include "client/client.h"
#include "map/map.h"
#include "tools/check/results.pb.h"
#include "tools/sim/simulation.h"
#include "traffic/region_traffic.h"

namespace kestrel::check {

struct ScoreOptions {
  uint64_t seed = 1;
  // Only its drivers and fix intervals are used.
  sim::PopulationOptions population;
  // How long the drivers drive before the jams start. The run then lasts 515 s more.
  Duration warm_up = 60s;
  // The cluster to score, which should have no other feed. Without one, the run is in this process and does not wait.
  std::optional<client::Options> cluster;
  // In this process only: see LocalEngine::keep_losing_owners.
  bool lose_nodes = false;
  // If set, these drives replace the simulator's, in this process, and only the watched roads are scored.
  std::filesystem::path recording;
  // This share of a recording's cars sends probes.
  double probe_share = 0.1;
  // For a recording only: as in RegionTraffic::Options.
  traffic::MakeJamEstimator jam_estimator;
};

pb::Score score(const map::Map& map, const ScoreOptions& options);

// Every target is met.
bool passed(const pb::Score& score);

std::string to_text(const pb::Score& score);

}  // namespace kestrel::check
