#include "tools/check/score/score.h"

#include <tbb/task_arena.h>

#include "cli/tool_options.h"
#include "net/json.h"

namespace kestrel::cli::score_command {
namespace {

struct Options {
  std::filesystem::path map;
  ClusterOptions cluster;
  check::ScoreOptions score;
  unsigned warm_up_s = 60;
  unsigned threads = std::clamp(std::thread::hardware_concurrency(), 1U, 8U);
  bool cases = false;
  bool json = false;
};

int score(const Options& options) {
  const map::Map map = map::Map::open(options.map);
  check::ScoreOptions settings = options.score;
  settings.population = with_default_drivers(settings.population, map);
  settings.warm_up = std::chrono::seconds{options.warm_up_s};
  if (!options.cluster.urls.empty()) settings.cluster = options.cluster.for_client();
  check::pb::Score score = tbb::task_arena(options.threads).execute([&] { return check::score(map, settings); });
  if (!options.cases) score.clear_cases();
  fmt::print("{}", options.json ? net::to_json(score) + '\n' : check::to_text(score));
  return check::passed(score) ? kExitOk : kExitFailed;
}

void add_options(CLI::App& app, Options& options) {
  add_map_option(app, options.map);
  CLI::Option* url = options.cluster.add_to(app);
  CLI::Option* recording =
      app.add_option("--recording", options.score.recording, "Replay drives from bench/record_sumo")->excludes(url);
  app.add_option("--probe-share", options.score.probe_share, "The share of a recording's cars that have phones")
      ->check(between(0.001, 1))
      ->needs(recording)
      ->capture_default_str();
  // Shows what a change of owner costs: in one recorded run, false jams went from 0.1% to 1.5% where cars stand, and
  // from 3.4% to 5.1% elsewhere. Off, as owners seldom change. Turn it on after changing what a seal keeps. See
  // journal/queues.md.
  app.add_flag("--lose-nodes", options.score.lose_nodes, "Restart every region from its seal every 100 s")
      ->excludes(url);
  // Names the jams behind a score. Off, as the list is long. Turn it on to trace a miss. The gain is not measured. No
  // journal entry covers the switch itself; the nearest is journal/traffic-judge.md.
  app.add_flag("--cases", options.cases, "List every jam, every jam that is left out, and every false jam");
  add_population_options(app, options.score.population);
  app.add_option("--seed", options.score.seed, "Decides the world, the jams and the calls")->capture_default_str();
  app.add_option("--warm-up", options.warm_up_s, "Seconds of driving before the jams; 515 more follow")
      ->check(between(10, 7200))
      ->capture_default_str();
  app.add_option("--threads", options.threads, "The most to use")->check(between(1, 256))->capture_default_str();
  app.add_flag("--json", options.json, "Print the score as JSON");
  app.footer(
      "With --url it feeds that cluster, which should have no other feed, in real time. Without, it runs the\n"
      "matcher and the estimator in this process, as fast as it can. Exits with 1 if a target is missed.");
}

const Command kScore{"score", "Measure matching, travel times and jams against a simulated truth", add_options, score};

}  // namespace
}  // namespace kestrel::cli::score_command
