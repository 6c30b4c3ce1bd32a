// `kestrel_bench jam-families`: scores an estimator of jams on every family of random worlds.
#include <tbb/parallel_for.h>

#include <cmath>

#include "bench/jam_estimator_option.h"
#include "bench/jam_families.h"
#include "bench/jam_trial.h"

namespace kestrel::bench {
namespace {

struct FamilyOptions {
  EstimatorOption estimator;
  std::vector<std::string> only;
  uint64_t seed = 1'000'000;
  size_t worlds = 300;
  bool lists_worlds = false;
  bool loses_owners = false;
};

constexpr std::array kMarks{&JamMarks::shown, &JamMarks::missed, &JamMarks::overstated, &JamMarks::error};

// The pooled share in percent, with its standard error over the worlds.
std::string pooled(std::span<const JamMarks> worlds, std::pair<double, double> JamMarks::* mark) {
  double hits = 0;
  double all = 0;
  for (const JamMarks& world : worlds) {
    hits += (world.*mark).first;
    all += (world.*mark).second;
  }
  if (all == 0) return "-";
  double variance = 0;
  for (const JamMarks& world : worlds) variance += std::pow((world.*mark).first - hits / all * (world.*mark).second, 2);
  return fmt::format("{:.1f} ±{:.1f}", 100 * hits / all, 100 * std::sqrt(variance) / all);
}

JamMarks try_world(const JamFamily& family, uint64_t seed, const traffic::MakeJamEstimator& estimator,
                   bool loses_owners) {
  const JamWorld world = family.world(seed);
  check::Solver solver{world.map()};
  check::LocalEngine engine{world.map(), solver, nullptr, estimator};
  if (family.loses_owners || loses_owners) engine.keep_losing_owners();
  return mark_answers(label_world(world), play_world(world, engine));
}

void list_worlds(const JamFamily& family, uint64_t seed, std::span<const JamMarks> worlds) {
  for (const JamMarks& world : worlds) {
    fmt::print("{} {}", family.name, seed++);
    for (const auto mark : kMarks) fmt::print(" {:g} {:g}", (world.*mark).first, (world.*mark).second);
    fmt::print("\n");
  }
}

int score_families(const FamilyOptions& options) {
  constexpr std::string_view kRow = "{:<20}{:>14}{:>14}{:>14}{:>14}\n";
  for (const std::string& name : options.only) {
    if (std::ranges::count(jam_families(), name, &JamFamily::name) == 0)
      fail(Code::kInvalidArgument, "there is no family called {}", name);
  }
  const traffic::MakeJamEstimator estimator = options.estimator.maker();
  if (!options.lists_worlds) fmt::print(kRow, "Percent", "Shown", "Missed", "Overstated", "Error");
  for (const JamFamily& family : jam_families()) {
    if (!options.only.empty() && std::ranges::count(options.only, family.name) == 0) continue;
    std::vector<JamMarks> worlds(options.worlds);
    tbb::parallel_for(size_t{0}, worlds.size(), [&](size_t at) {
      worlds[at] = try_world(family, options.seed + at, estimator, options.loses_owners);
    });
    if (options.lists_worlds) {
      list_worlds(family, options.seed, worlds);
    } else {
      fmt::print(kRow, family.name, pooled(worlds, kMarks[0]), pooled(worlds, kMarks[1]), pooled(worlds, kMarks[2]),
                 pooled(worlds, kMarks[3]));
    }
  }
  return cli::kExitOk;
}

void add_family_options(CLI::App& app, FamilyOptions& options) {
  options.estimator.add_to(app);
  app.add_option("--family", options.only, "Score only these");
  app.add_option("--seed", options.seed, "Of the first world. Fits use those below the default")->capture_default_str();
  app.add_option("--worlds", options.worlds, "How many of each family")
      ->check(CLI::PositiveNumber)
      ->capture_default_str();
  app.add_flag("--lose-owners", options.loses_owners, "Give every world a new owner, from a summary, every 100 s");
  // Gives each world's counts, by which two estimators are compared in pairs. Off, as the list is long. Turn it on in a
  // script, or to find a wrong world's seed. See journal/jam-families.md.
  app.add_flag("--list", options.lists_worlds, "Print each world's family, seed, and both counts of each column");
  app.footer(
      "Shown: jams that show within 120 s of their third probe. Missed: later answers in a jam with under half of its\n"
      "delay and under 60 s. Overstated: answers with 30 s more than twice the true delay. Error: |log(answer / "
      "truth)|.");
}

const cli::Command kJamFamilies{"jam-families", "Score an estimator of jams on random worlds of each hard kind",
                                add_family_options, score_families};

}  // namespace
}  // namespace kestrel::bench
