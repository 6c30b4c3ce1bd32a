// Options that `simulate`, `load`, `verify` and `score` have in common.
#pragma once

#include <filesystem>

#include "cli/security_options.h"
#include "client/client.h"
#include "sim/session.h"
#include "sim/simulation.h"

namespace kestrel::cli {

struct ClusterOptions {
  // Returns --url.
  CLI::Option* add_to(CLI::App& app);
  client::Options for_client() const;

  std::vector<std::string> urls;
  CredentialOptions credentials;
};

void add_map_option(CLI::App& app, std::filesystem::path& map);
void add_population_options(CLI::App& app, sim::PopulationOptions& population);
void add_session_options(CLI::App& app, sim::SessionOptions& session);

// Unlike CLI::Range, this refuses NaN.
CLI::Validator between(double least, double most);

// Without --drivers, there are as many for each segment as in the mission.
sim::PopulationOptions with_default_drivers(sim::PopulationOptions population, const map::Map& map);

}  // namespace kestrel::cli
