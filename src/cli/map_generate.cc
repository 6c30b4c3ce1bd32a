#include <fmt/core.h>

#include "cli/command.h"
#include "cli/progress_bar.h"
#include "tools/generate/generate.h"

namespace kestrel::cli::map_generate_command {
namespace {

struct Options {
  generate::Options map;
  std::string out;
  bool json = false;
};

int run(const Options& options) {
  ProgressBar bar;
  const generate::Summary summary =
      generate::generate_map(options.map, options.out, [&](double done) { bar.show("Drawing roads", done); });
  bar.finish();
  if (options.json) {
    fmt::print("{{\"metros\":{},\"nodes\":{},\"ways\":{},\"restrictions\":{}}}\n", summary.metros, summary.nodes,
               summary.ways, summary.restrictions);
  } else {
    fmt::print("Wrote {}: {} metros, {} nodes, {} ways, {} turn restrictions\n", options.out, summary.metros,
               summary.nodes, summary.ways, summary.restrictions);
  }
  return kExitOk;
}

void add_options(CLI::App& app, Options& options) {
  app.add_option("--segments", options.map.segments, "About how many directed segments the built map will have")
      ->required();
  app.add_option("--out", options.out, "Where to write it: FILE.osm.pbf, or FILE.osm for XML")->required();
  CLI::Option* metros = app.add_option("--metros", options.map.metros, "How many metros [40, or fewer in a small map]")
                            ->check(CLI::Range(1U, generate::kMaxMetros));
  app.add_option("--seed", options.map.seed, "The same seed gives the same map")->capture_default_str();
  // Gives the search its worst case: a climb of 2,081 KB, against 156 KB on the map of 20 M segments. Off, as no
  // country is like that. Turn it on to bound a change's cost. See journal/cells.md.
  CLI::Option* grid =
      app.add_flag("--grid", options.map.grid, "Make one unbroken grid, the hardest kind of map")->excludes(metros);
  // Gives regions wide borders: 100 entries or more, against about 10. Off, so that benchmarks keep their maps. Turn it
  // on to measure work across regions. See journal/continent-map.md.
  app.add_flag("--continent", options.map.continent,
               "Make touching towns, with villages and country roads between them")
      ->excludes(metros)
      ->excludes(grid);
  // Gives taxis and bicycles ways of their own. Off, so that a seed still gives the same file, and so the same
  // revisions. Turn it on for a map with profiles. See journal/profiles.md.
  app.add_flag("--lanes", options.map.lanes, "Add cycleways, bus lanes and contraflows")->excludes(grid);
  app.add_flag("--json", options.json, "Print the summary as JSON");
}

const Command kGenerate{"map generate", "Make up a country of cities, as an OpenStreetMap file", add_options, run};

}  // namespace
}  // namespace kestrel::cli::map_generate_command
