#include <fmt/core.h>

#include "base/error.h"
#include "cli/command.h"
#include "tools/generate/revise.h"

namespace kestrel::cli::map_revise_command {
namespace {

struct Options {
  std::filesystem::path osm;
  std::filesystem::path out;
  generate::ReviseOptions edits;
  bool json = false;
};

int run(const Options& options) {
  if (std::error_code missing; std::filesystem::equivalent(options.osm, options.out, missing)) {
    fail(Code::kInvalidArgument, "--out {} is the input; name a new file", options.out.string());
  }
  const generate::Revisions ways = generate::revise_map(options.osm, options.edits, options.out);
  if (options.json) {
    fmt::print("{{\"removed\":{},\"reversed\":{},\"split\":{},\"branched\":{},\"moved\":{}}}\n", ways.removed,
               ways.reversed, ways.split, ways.branched, ways.moved);
  } else {
    fmt::print("Wrote {}: {} ways removed, {} reversed, {} split, {} with a new side road, {} with a node moved\n",
               options.out.string(), ways.removed, ways.reversed, ways.split, ways.branched, ways.moved);
  }
  return kExitOk;
}

void add_options(CLI::App& app, Options& options) {
  app.add_option("FILE", options.osm, "OSM PBF or XML, real or generated")->required();
  app.add_option("--out", options.out, "Where to write it: FILE.osm.pbf, or FILE.osm for XML")->required();
  app.add_option("--share", options.edits.share, "The share of ways to edit, from 0 to 1")->capture_default_str();
  app.add_option("--seed", options.edits.seed, "The same seed gives the same edits")->capture_default_str();
  app.add_flag("--json", options.json, "Print the summary as JSON");
}

const Command kRevise{"map revise", "Make up next week's version of an OpenStreetMap file, to try a map update",
                      add_options, run};

}  // namespace
}  // namespace kestrel::cli::map_revise_command
