// The half of the recorder that calls through the client library. record.py starts it.
#include <CLI/App.hpp>
#include <CLI/Config.hpp>
#include <CLI/Formatter.hpp>

#include "base/process.h"
#include "faults/recorder/asker.h"
#include "faults/recorder/planter.h"
#include "net/json.h"

namespace kestrel::faults {
namespace {

constexpr Duration kPlantPeriod = 1s;
constexpr Duration kLongestFollowUp = 130s;

struct Options {
  std::filesystem::path map;
  std::filesystem::path next_map;
  std::filesystem::path out;
  std::filesystem::path secret_file;
  std::vector<std::string> urls;
  double rate = 100;
  double audited_share = 0.1;
  double deadline_s = 0.3;
  uint64_t seed = 1;
};

void write_questions(const std::vector<v1::MatrixRequest>& questions, const std::filesystem::path& folder) {
  std::ofstream out{folder / "questions.new"};
  for (const v1::MatrixRequest& question : questions) out << net::to_json(question) << '\n';
  out.close();
  std::filesystem::rename(folder / "questions.new", folder / "questions.json");
}

void record(const Options& options) {
  StopSignals stop;
  const map::Map map = map::Map::open(options.map);
  const sim::Places places{map};
  const std::string secret = net::read_token(options.secret_file);
  History history{options.out / "library.jsonl"};
  const map::Map next_map = options.next_map.empty() ? map : map::Map::open(options.next_map);
  Auditor auditor{{map, next_map}, options.urls, {.token = secret}, history};
  Asker asker{places, history, auditor, options.seed};
  Planter planter{map, next_map, history, options.seed};
  const Duration deadline = from_seconds(options.deadline_s);
  client::Client client{{.urls = options.urls, .token = secret, .query_deadline = deadline, .threads = 2}};
  value_or_fail(client.connect(60s));
  write_questions(asker.fixed_questions(), options.out);

  Random random{options.seed, 1};
  Instant next_plant = BootClock::now();
  for (Instant next = next_plant; !stop.wait(std::max<Duration>(next - BootClock::now(), 0s));
       next += from_seconds(1 / options.rate)) {
    asker.ask(client, random.chance(options.audited_share));
    if (BootClock::now() < next_plant) continue;
    next_plant = BootClock::now() + kPlantPeriod;
    planter.plant(client);
    planter.follow_up(client);
  }
  for (const Instant give_up = BootClock::now() + kLongestFollowUp; planter.is_waiting() && BootClock::now() < give_up;
       std::this_thread::sleep_for(kPlantPeriod)) {
    planter.follow_up(client);
  }
}

}  // namespace
}  // namespace kestrel::faults

int main(int argc, char** argv) try {
  kestrel::faults::Options options;
  CLI::App app{"Record calls through the client library, until SIGTERM"};
  app.add_option("--map", options.map, "The cluster's map")->required();
  app.add_option("--next-map", options.next_map, "A map that the cluster may switch to");
  app.add_option("--out", options.out, "The history's folder")->required();
  app.add_option("--secret-file", options.secret_file, "The cluster's secret")->required();
  app.add_option("--url", options.urls, "Every node")->delimiter(',')->required();
  app.add_option("--rate", options.rate, "Queries a second");
  app.add_option("--audited-share", options.audited_share, "The share of answers that are recomputed");
  app.add_option("--deadline", options.deadline_s, "A query's deadline in seconds");
  app.add_option("--seed", options.seed, "Decides the calls");
  CLI11_PARSE(app, argc, argv);
  kestrel::faults::record(options);
} catch (const std::exception& problem) {
  fmt::print(stderr, "error: {}\n", problem.what());
  return 1;
}
