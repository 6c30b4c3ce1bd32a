#include <tbb/global_control.h>
#include <tbb/info.h>
#include <unistd.h>

#include <cstring>

#include "base/error.h"
#include "base/text.h"
#include "cli/command.h"
#include "cli/map_summary.h"
#include "cli/progress_bar.h"
#include "import/read_osm.h"
#include "ingest/owner/layouts.h"
#include "overlay/layout.h"
#include "prepare/build_map.h"

namespace kestrel::cli::map_build_command {
namespace {

// Layouts cut an owner's set-up to a fourteenth, and make the file three quarters larger. Above this size they are off,
// as four such files would crowd a disk of 50 GiB. Turn them on if it has room. See journal/stored-layouts.md.
constexpr size_t kMostSegmentsWithLayouts = 32'000'000;

struct Options {
  std::filesystem::path osm;
  std::filesystem::path out;
  prepare::BuildOptions build;
  std::vector<std::string> profiles{"car"};
  std::string driving_side;
  std::string time_zone;
  std::vector<std::filesystem::path> holidays;
  int threads = tbb::info::default_concurrency();
  std::optional<bool> stores_layouts;
  bool json = false;
};

// A build can take minutes, so a bad destination should not wait for its end.
void check_destination(const Options& options) {
  const std::filesystem::path folder = std::filesystem::absolute(options.out).parent_path();
  if (access(folder.c_str(), W_OK) != 0) {
    fail(Code::kInvalidArgument, "cannot write into {}: {}", folder.string(), std::strerror(errno));
  }
  std::error_code missing;
  const auto is_out = [&](const auto& input) { return std::filesystem::equivalent(input, options.out, missing); };
  if (is_out(options.osm) || std::ranges::any_of(options.holidays, is_out) ||
      (std::filesystem::exists(options.out) && !std::filesystem::is_regular_file(options.out))) {
    fail(Code::kInvalidArgument, "--out {} is the input or not a plain file; name a new file", options.out.string());
  }
}

import::LocalOptions local_options(const Options& options) {
  import::LocalOptions local{.time_zone = options.time_zone};
  if (!options.driving_side.empty()) local.drives_on_left = options.driving_side == "left";
  for (const std::filesystem::path& file : options.holidays) {
    std::ranges::move(import::read_holiday_file(file), std::back_inserter(local.holidays));
  }
  return local;
}

std::set<Profile> profiles_of(const Options& options) {
  std::set<Profile> profiles;
  for (const std::string& name : options.profiles) {
    const Result<Profile> profile = parse_profile(trimmed(name));
    if (!profile) fail(Code::kInvalidArgument, "--profiles has \"{}\", and that {}", name, profile.error().message);
    profiles.insert(*profile);
  }
  return profiles;
}

int build(const Options& options) {
  check_destination(options);
  const import::LocalOptions local = local_options(options);
  const std::set<Profile> profiles = profiles_of(options);
  const tbb::global_control threads{tbb::global_control::max_allowed_parallelism, static_cast<size_t>(options.threads)};
  ProgressBar bar;
  prepare::BuildOptions settings = options.build;
  settings.progress = [&bar](std::string_view step, double done) { bar.show(step, done); };
  settings.check = [](const std::filesystem::path& draft) { overlay::check_limits(map::Map::open(draft)); };

  bar.show("reading", 0);
  import::Imported imported =
      import::read_osm(options.osm, [&bar](double done) { bar.show("reading", done); }, local, profiles);
  if (options.stores_layouts.value_or(imported.network.segments.size() <= kMostSegmentsWithLayouts))
    settings.layouts = ingest::all_layouts();
  prepare::build_map(std::move(imported.network), settings, options.out);
  bar.finish();

  const auto print = [&](const import::Report& report) {
    fmt::print(stderr, "{} turn restrictions obeyed{}.{}\n{}", report.restrictions,
               profiles.size() > 1 ? fmt::format(" by {}", report.whom) : "",
               report.skipped.empty() ? "" : " Skipped:", report.text());
  };
  print(imported.report);
  std::ranges::for_each(imported.report.further, print);
  for (const std::string& warning : imported.report.warnings) fmt::print(stderr, "{}\n", warning);
  print_map_summary(options.out, {.json = options.json});
  return kExitOk;
}

void add_options(CLI::App& app, Options& options) {
  app.add_option("FILE", options.osm, "OSM PBF or XML")->required();
  app.add_option("--out", options.out, "Where to write the map")->required();
  app.add_option("--profiles", options.profiles,
                 "Any of car, taxi, motorbike and bicycle. Each is about as large as the car's")
      ->delimiter(',')
      ->allow_extra_args(false)
      ->capture_default_str();
  app.add_option("--region-segments", options.build.region_segments, "The most segments in one region")
      ->check(CLI::Range(1U, 1U << 31))
      ->capture_default_str();
  app.add_option("--leaf-junctions", options.build.leaf_junctions, "The most junctions in one leaf cell")
      ->check(CLI::Range(1U, 64U))
      ->capture_default_str();
  app.add_option("--driving-side", options.driving_side, "For the whole map. By default, each place has its own")
      ->check(CLI::IsMember({"left", "right"}));
  app.add_option("--time-zone", options.time_zone,
                 "For the whole map, such as Europe/Lisbon. By default, each place has its own");
  app.add_option(
         "--holidays", options.holidays,
         "More public holidays, a date to a line: 2026-12-24, or 2026-12-24,PT for one country. May be repeated")
      ->type_name("FILE")
      ->allow_extra_args(false);
  app.add_option("--threads", options.threads, "By default, one a core. The map is the same on any number")
      ->check(CLI::Range(1, 1024));
  // A variable that is bound to a flag is set to false at once, so it could not show that neither was given.
  app.add_flag_function(
      "--layouts,!--no-layouts", [&options](int64_t count) { options.stores_layouts = count > 0; },
      "Whether the file is 75% larger, and nodes start sooner. By default it is, up to 32 M segments");
  app.add_flag("--json", options.json, "Print the summary as JSON");
}

const Command kBuild{"map build", "Prepare a map from an OpenStreetMap file", add_options, build};

}  // namespace
}  // namespace kestrel::cli::map_build_command
