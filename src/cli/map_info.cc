#include "cli/command.h"
#include "cli/map_summary.h"

namespace kestrel::cli::map_info_command {
namespace {

struct Options {
  std::filesystem::path map;
  bool json = false;
};

int show(const Options& options) {
  print_map_summary(options.map, {.json = options.json, .list_regions = true});
  return kExitOk;
}

void add_options(CLI::App& app, Options& options) {
  app.add_option("MAP", options.map, "A file made by `kestrel map build`")->required();
  app.add_flag("--json", options.json, "Print JSON");
}

const Command kInfo{"map info", "Check a map's checksums and list its regions", add_options, show};

}  // namespace
}  // namespace kestrel::cli::map_info_command
