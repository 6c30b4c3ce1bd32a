#include <fstream>

#include "base/draft_file.h"
#include "cli/cluster_options.h"
#include "cli/output.h"
#include "cli/probe_files.h"
#include "cli/progress_bar.h"
#include "tools/evaluate/evaluation.h"
#include "tools/evaluate/questions.h"

namespace kestrel::cli::evaluate_command {
namespace {

struct Options {
  OldProbeOptions probes;
  std::string questions;
  std::filesystem::path answers;
  bool with_range = false;
  std::filesystem::path map;
  double polyline_step_s = 15;
  evaluate::EvaluationOptions evaluation;
  bool json = false;
};

void print_errors(std::string_view name, const evaluate::pb::Errors& errors) {
  fmt::print("{:<16}{:>11.1f}%{:>10.0f} s{:>11.1f}%{:>+11.1f}%\n", name, 100 * errors.median_absolute(),
             errors.median_absolute_s(), 100 * errors.p90_absolute(), 100 * errors.median_signed());
}

void print(const evaluate::pb::Evaluation& result) {
  fmt::print("Replayed {} trips with {} fixes: {:.1f}% matched, a median of {:.1f} m from the fix.\n",
             result.trips_replayed(), result.fixes_replayed(),
             100.0 * static_cast<double>(result.fixes_matched()) / std::max<double>(1, result.fixes_replayed()),
             result.median_match_distance_m());
  fmt::print("Held out {} trips, and compared the {} that last a minute, go 300 m and have a route.\n",
             result.trips_held_out(), result.trips_compared());
  if (result.trips_compared() == 0) return;
  fmt::print("\n{:<16}{:>12}{:>12}{:>12}{:>12}\n", "", "median error", "median", "90th pct.", "bias");
  print_errors("Live traffic", result.live());
  print_errors("  on its route", result.same_route());
  print_errors("No live traffic", result.free_flow());
}

[[noreturn]] void fail_as_off_map(const Options& options) {
  fail(Code::kInvalidArgument, "no fix of {} is near a road of {}; check the map, and that lon comes before lat",
       options.probes.files.front(), options.map.string());
}

int ask(const Options& options, const map::Map& map) {
  std::vector<evaluate::DatedQuestion> questions = evaluate::read_questions(LineReader::open(options.questions));
  const DraftFile draft{options.answers};
  std::ofstream out{draft.path(), std::ios::binary};
  if (!out) draft.fail_to_write();
  BadRows bad_rows;
  const std::vector<traffic::Fix> fixes = std::move(options.probes.read(map, {Profile::kCar}, bad_rows)[Profile::kCar]);
  const auto is_off_map = [&](const traffic::Fix& fix) { return map.region_grid().near(fix.place).empty(); };
  if (!fixes.empty() && std::ranges::all_of(fixes, is_off_map)) fail_as_off_map(options);

  ProgressBar bar;
  evaluate::answer_questions(map, fixes, questions, std::bind_front(&ProgressBar::show, &bar));
  bar.finish();
  if (!(out << evaluate::format_answers(questions, options.with_range) << std::flush)) draft.fail_to_write();
  draft.put_in_place(DraftFile::kUnsynced);
  const auto answered = std::ranges::count_if(questions, [](const auto& one) { return one.answer_ms.has_value(); });
  if (options.json) {
    fmt::print(R"({{"probes":{},"questions":{},"answered":{}}}{})", fixes.size(), questions.size(), answered, '\n');
  } else {
    fmt::print("Read {} probes. {} of {} questions have a route; any others have -1.\n", fixes.size(), answered,
               questions.size());
  }
  return bad_rows.count() == 0 ? kExitOk : kExitBadInput;
}

std::vector<evaluate::Trip> read_trips(const Options& options) {
  const ingest::CarLabels cars{options.probes.car_labels};
  std::vector<evaluate::Trip> all;
  for (const std::string& file : options.probes.files) {
    std::vector<evaluate::Trip> trips = evaluate::read_trips(LineReader::open(file), options.polyline_step_s, cars);
    if (trips.empty()) fail(Code::kInvalidArgument, "{} holds no trips", file);
    std::ranges::move(trips, std::back_inserter(all));
  }
  std::ranges::stable_sort(all, {}, [](const evaluate::Trip& trip) { return trip.front().unix_ms; });
  return all;
}

int evaluate(const Options& options) {
  const map::Map map = map::Map::open(options.map);
  if (!options.questions.empty()) return ask(options, map);
  ProgressBar bar;
  evaluate::EvaluationOptions evaluation = options.evaluation;
  evaluation.progress = std::bind_front(&ProgressBar::show, &bar);
  const evaluate::pb::Evaluation result = evaluate::evaluate(map, read_trips(options), evaluation);
  bar.finish();
  if (result.fixes_replayed() > 0 && result.fixes_matched() == 0) fail_as_off_map(options);
  if (options.json) {
    print_json(result);
  } else {
    print(result);
  }
  return kExitOk;
}

void add_options(CLI::App& app, Options& options) {
  options.probes.add_to(
      app, "Probes as for `probes push`, or without --ask, CSV with a row a trip and columns timestamp and polyline");
  add_map_option(app, options.map);
  app.add_option("--held-out", options.evaluation.held_out_share, "The share of trips that is not replayed")
      ->check(between(0, 1))
      ->capture_default_str();
  app.add_option("--fold", options.evaluation.fold_s,
                 "Shift all trips into a window of so many seconds; 86400 lays days on top of each other")
      ->check(between(1, 1e9));
  app.add_option("--polyline-step", options.polyline_step_s, "Seconds between the points of a polyline")
      ->check(between(0.1, 600))
      ->capture_default_str();
  app.add_option("--seed", options.evaluation.seed, "Decides which trips are held out")->capture_default_str();
  app.add_flag("--json", options.json, "Print the result as JSON");

  CLI::Option* const ask = app.add_option("--ask", options.questions,
                                          "Hold out nothing, and answer these rows of id, ask_ms, depart_ms, from_lon, "
                                          "from_lat, to_lon, to_lat and optionally from_heading, to_heading");
  ask->excludes("--held-out", "--fold", "--polyline-step", "--seed");
  ask->needs(app.add_option("--out", options.answers, "Where to write their rows of id, seconds")->needs(ask));
  // Lets users check how many trips fall within the range. Off, as scripts expect two columns. See journal/week.md.
  app.add_flag("--with-range", options.with_range, "Add low_seconds and high_seconds")->needs(ask);
  app.get_option("--field")->needs(ask);
}

const Command kEvaluate{"evaluate", "Replay recorded trips, and compare travel times with those of trips held out",
                        add_options, evaluate};

}  // namespace
}  // namespace kestrel::cli::evaluate_command
