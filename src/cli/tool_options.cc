#include "cli/tool_options.h"

namespace kestrel::cli {

void add_population_options(CLI::App& app, sim::PopulationOptions& population) {
  app.add_option("--drivers", population.drivers, "How many; by default 3 for every 10 segments, as in the mission")
      ->check(between(1, 200e6));
  app.add_option("--fix-seconds", population.fix_intervals_s, "Time between fixes; a list such as 1,4,30 mixes phones")
      ->delimiter(',')
      ->check(between(1, 30))
      ->capture_default_str();
  app.add_option("--quirk-share", population.quirks.share, "The share of phones that have one of the quirks")
      ->check(between(0, 1))
      ->capture_default_str();
  app.add_option_function<std::vector<std::string>>(
         "--quirks",
         [&population](const std::vector<std::string>& names) {
           for (const std::string& name : names) population.quirks.only.push_back(sim::kQuirkNames.at(name));
         },
         "Which quirks those are; by default all")
      ->delimiter(',')
      ->check(CLI::IsMember(sim::kQuirkNames));
}

void add_session_options(CLI::App& app, sim::SessionOptions& session) {
  app.add_option("--seconds", session.seconds, "How long to run; by default until Ctrl-C")->check(between(0, 1e9));
  app.add_option("--window", session.window_s, "Seconds for each report")
      ->check(between(0.1, 1e6))
      ->capture_default_str();
  app.add_option("--at", session.timed_orders, "'SECOND ORDER': give an order at that second; may be repeated");
  app.add_flag("--json", session.json, "Print each report as one line of JSON");
}

sim::PopulationOptions with_default_drivers(sim::PopulationOptions population, const map::Map& map) {
  if (population.drivers == 0)
    population.drivers = std::ceil(sim::kMissionDriversPerSegment * map.segments_of(map.profile()).size());
  return population;
}

}  // namespace kestrel::cli
