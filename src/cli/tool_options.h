// Options that `simulate`, `load` and `score` have in common.
#pragma once

#include "cli/cluster_options.h"
#include "tools/sim/session.h"
#include "tools/sim/simulation.h"

namespace kestrel::cli {

void add_population_options(CLI::App& app, sim::PopulationOptions& population);
void add_session_options(CLI::App& app, sim::SessionOptions& session);

// Without --drivers, there are as many for each segment as in the mission.
sim::PopulationOptions with_default_drivers(sim::PopulationOptions population, const map::Map& map);

}  // namespace kestrel::cli
