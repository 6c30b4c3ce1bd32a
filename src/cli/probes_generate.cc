// `probes generate`: the simulator's past days as a file, for `history import` and `evaluate`.
#include <fstream>

#include "base/draft_file.h"
#include "cli/tool_options.h"
#include "probes/timestamp.h"

namespace kestrel::cli::probes_generate_command {
namespace {

struct Options {
  std::filesystem::path map;
  std::filesystem::path out;
  std::string profile;
  uint64_t drivers = 50;
  double fix_interval_s = 15;
  double days = 7;
  std::string until;
  uint64_t seed = 1;
};

std::string cell_of(std::optional<float> value) { return value ? fmt::format("{:.1f}", *value) : ""; }

int generate(const Options& options) {
  constexpr int64_t kStepMs = 10'000;
  const std::optional<int64_t> until_ms = options.until.empty() ? unix_now_ms() : probes::parse_unix_ms(options.until);
  if (!until_ms) fail(Code::kInvalidArgument, "--until {}", probes::kNotATime);
  const map::Map map = map::Map::open(options.map);
  const Profile profile =
      options.profile.empty() ? map.profiles().front() : value_or_fail(map.profile_named(options.profile));
  const sim::Places places{map.of(profile)};
  sim::World world{places, options.seed};
  world.follow_week();

  const DraftFile draft{options.out};
  std::ofstream out{draft.path(), std::ios::binary};
  out << "driver,unix_ms,lon,lat,heading,speed,accuracy,vehicle\n";
  int64_t now_ms = *until_ms - std::llround(options.days * 86'400'000);
  sim::Fleet fleet{
      world, {.drivers = options.drivers, .fix_interval_ms = std::llround(options.fix_interval_s * 1000)}, now_ms};
  uint64_t rows = 0;
  for (std::vector<sim::Upload> uploads; out && now_ms < *until_ms; uploads.clear()) {
    fleet.advance(now_ms = std::min(now_ms + kStepMs, *until_ms), uploads);
    // An import would report these as bad rows.
    std::erase_if(uploads, [](const sim::Upload& upload) { return upload.reading.place == Coordinate{}; });
    for (const auto& [driver, fix, truth] : uploads) {
      out << fmt::format("sim-{},{},{:.6f},{:.6f},{},{},{},{}\n", driver, fix.unix_ms, fix.place.lon(), fix.place.lat(),
                         cell_of(fix.heading), cell_of(fix.speed_mps), cell_of(fix.accuracy_m), name_of(profile));
    }
    rows += uploads.size();
  }
  if (!out.flush()) draft.fail_to_write();
  draft.put_in_place(DraftFile::kUnsynced);
  fmt::print("Wrote {} probes to {}\n", rows, options.out.string());
  return kExitOk;
}

void add_options(CLI::App& app, Options& options) {
  add_map_option(app, options.map);
  app.add_option("--out", options.out, "The CSV file to write")->required();
  app.add_option("--profile", options.profile, "What the drivers ride; by default the first that the map has");
  app.add_option("--drivers", options.drivers, "How many")->check(between(1, 1e6))->capture_default_str();
  app.add_option("--fix-seconds", options.fix_interval_s, "Time between fixes")
      ->check(between(1, 30))
      ->capture_default_str();
  app.add_option("--days", options.days, "How long they drive")->check(between(0.001, 366))->capture_default_str();
  app.add_option("--until", options.until, "When they stop, as a probe's time; by default now");
  app.add_option("--seed", options.seed, "As for `simulate --rush-hours`")->capture_default_str();
}

const Command kGenerate{"probes generate", "Write simulated drivers' past days, with rush hours and weekends",
                        add_options, generate};

}  // namespace
}  // namespace kestrel::cli::probes_generate_command
