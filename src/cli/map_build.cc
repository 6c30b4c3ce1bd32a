#include <tbb/global_control.h>
#include <tbb/info.h>
#include <unistd.h>

#include <cstring>

#include "base/error.h"
#include "cli/command.h"
#include "cli/map_summary.h"
#include "cli/progress_bar.h"
#include "import/read_osm.h"
#include "overlay/layout.h"
#include "prepare/build_map.h"

namespace kestrel::cli {
namespace {

struct Options {
  std::filesystem::path osm;
  std::filesystem::path out;
  prepare::BuildOptions build;
  std::string driving_side;
  std::string time_zone;
  int threads = tbb::info::default_concurrency();
  bool json = false;
};

// A build can take minutes, so a bad destination should not wait for its end.
void check_destination(const Options& options) {
  const std::filesystem::path folder = std::filesystem::absolute(options.out).parent_path();
  if (access(folder.c_str(), W_OK) != 0) {
    fail(Code::kInvalidArgument, "cannot write into {}: {}", folder.string(), std::strerror(errno));
  }
  std::error_code missing;
  if (std::filesystem::equivalent(options.osm, options.out, missing) ||
      (std::filesystem::exists(options.out) && !std::filesystem::is_regular_file(options.out))) {
    fail(Code::kInvalidArgument, "--out {} is the input or not a plain file; name a new file", options.out.string());
  }
}

int build(const Options& options) {
  check_destination(options);
  const tbb::global_control threads{tbb::global_control::max_allowed_parallelism, static_cast<size_t>(options.threads)};
  ProgressBar bar;
  prepare::BuildOptions settings = options.build;
  settings.progress = [&bar](std::string_view step, double done) { bar.show(step, done); };
  settings.check = [](const std::filesystem::path& draft) { overlay::check_limits(map::Map::open(draft)); };
  const std::optional<bool> drives_on_left =
      options.driving_side.empty() ? std::nullopt : std::optional{options.driving_side == "left"};

  bar.show("reading", 0);
  import::Imported imported = import::read_osm(options.osm, [&bar](double done) { bar.show("reading", done); },
                                               {drives_on_left, options.time_zone});
  const bool zone_in_doubt = imported.network.time_zones.size() > 1;
  prepare::build_map(std::move(imported.network), settings, options.out);
  bar.finish();

  fmt::print(stderr, "{} turn restrictions obeyed.{}\n{}", imported.report.restrictions,
             imported.report.skipped.empty() ? "" : " Skipped:", imported.report.text());
  if (zone_in_doubt) {
    fmt::print(stderr,
               "The file does not tell its time zone, so each timed rule holds while it does in any zone that the map "
               "may be in. Name the right one with --time-zone.\n");
  }
  print_map_summary(options.out, {.json = options.json});
  return kExitOk;
}

void add_options(CLI::App& app, Options& options) {
  app.add_option("FILE", options.osm, "OSM PBF or XML")->required();
  app.add_option("--out", options.out, "Where to write the map")->required();
  app.add_option("--region-segments", options.build.region_segments, "The most segments in one region")
      ->check(CLI::Range(1U, 1U << 31))
      ->capture_default_str();
  app.add_option("--leaf-junctions", options.build.leaf_junctions, "The most junctions in one leaf cell")
      ->check(CLI::Range(1U, 64U))
      ->capture_default_str();
  app.add_option("--driving-side", options.driving_side, "By default, the map's roundabouts decide")
      ->check(CLI::IsMember({"left", "right"}));
  app.add_option("--time-zone", options.time_zone,
                 "For timed rules, such as Europe/Lisbon. By default, found from the map");
  app.add_option("--threads", options.threads, "By default, one a core. The map is the same on any number")
      ->check(CLI::Range(1, 1024));
  app.add_flag("--json", options.json, "Print the summary as JSON");
}

const Command kBuild{"map build", "Prepare a map from an OpenStreetMap file", add_options, build};

}  // namespace
}  // namespace kestrel::cli
