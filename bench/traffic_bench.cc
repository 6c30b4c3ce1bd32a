// `kestrel_bench traffic`: what the simulated drivers of a whole map cost, from packed fixes to speeds. They are
// simulated first, so that the times leave that out.
#include <tbb/parallel_for.h>
#include <unistd.h>

#include <ctime>
#include <fstream>
#include <random>
#include <ranges>

#include "base/memory.h"
#include "cli/command.h"
#include "tools/check/score/local_engine.h"
#include "tools/sim/simulation.h"
#include "traffic/region_traffic.h"

namespace kestrel::bench {
namespace {

constexpr int64_t kStartMs = 1'800'000'000'000;
constexpr int64_t kStepMs = 500;
constexpr int64_t kEstimateEveryMs = 5000;

struct Options {
  std::filesystem::path map;
  uint64_t seed = std::random_device{}();
  sim::PopulationOptions population{.threads = 4};
  int64_t warm_up_s = 30;
  int64_t seconds = 20;
  int threads = 1;
  int64_t report_s = 600;
  std::pair<int64_t, int64_t> gap_s;
  std::filesystem::path recording;
};

// For each half second, the packed fixes of each region.
using Recording = std::vector<IdVector<RegionId, std::string>>;

Recording simulate(const map::Map& map, Options options) {
  if (options.population.drivers == 0)
    options.population.drivers = std::llround(sim::kMissionDriversPerSegment * map.segments().size());
  const sim::Places places{map};
  sim::World world{places, options.seed};
  std::vector<sim::Fleet> fleets;
  for (const auto& of_thread : sim::split_into_fleets(options.population)) {
    for (const sim::FleetOptions& fleet : of_thread) fleets.emplace_back(world, fleet, kStartMs);
  }
  Recording recording((options.warm_up_s + options.seconds) * 1000 / kStepMs);
  for (int64_t now_ms = kStartMs; auto& parts : recording) {
    now_ms += kStepMs;
    std::vector<std::vector<sim::Upload>> uploads(fleets.size());
    tbb::parallel_for(size_t{0}, fleets.size(), [&](size_t fleet) { fleets[fleet].advance(now_ms, uploads[fleet]); });
    parts.resize(map.regions().size());
    for (const sim::Upload& upload : uploads | std::views::join) {
      const std::optional<traffic::Fix> fix = check::stored_fix(upload, now_ms);
      if (!fix) continue;
      for (const RegionId region : map.region_grid().near(fix->place)) pack_fix(*fix, now_ms, parts[region]);
    }
  }
  return recording;
}

Recording load_or_simulate(const map::Map& map, const Options& options) {
  std::ifstream in{options.recording, std::ios::binary};
  if (!in) {
    Recording recording = simulate(map, options);
    std::ofstream out{options.recording, std::ios::binary};
    for (const std::string& part : recording | std::views::join) out << part.size() << ' ' << part << ' ';
    return recording;
  }
  Recording recording((options.warm_up_s + options.seconds) * 1000 / kStepMs,
                      IdVector<RegionId, std::string>(map.regions().size()));
  for (size_t size = 0; std::string & part : recording | std::views::join) {
    if (!(in >> size)) fail(Code::kInvalidArgument, "{} is too short", options.recording.string());
    part.resize(size);
    in.ignore().read(part.data(), std::ssize(part));
  }
  return recording;
}

// The CPU time of all threads, and the time that has passed.
struct Cost {
  void add(const auto& work) {
    const auto now_ns = [](clockid_t clock) {
      timespec time{};
      clock_gettime(clock, &time);
      return static_cast<double>(time.tv_sec) * 1e9 + static_cast<double>(time.tv_nsec);
    };
    const Cost start{now_ns(CLOCK_PROCESS_CPUTIME_ID), now_ns(CLOCK_MONOTONIC)};
    work();
    cpu_ns += now_ns(CLOCK_PROCESS_CPUTIME_ID) - start.cpu_ns;
    wall_ns += now_ns(CLOCK_MONOTONIC) - start.wall_ns;
  }

  double cpu_ns = 0;
  double wall_ns = 0;
};

double anonymous_bytes() {
  release_free_memory();
  double size = 0, resident = 0, shared = 0;
  std::ifstream{"/proc/self/statm"} >> size >> resident >> shared;
  return (resident - shared) * static_cast<double>(sysconf(_SC_PAGESIZE));
}

class TrafficBench {
 public:
  explicit TrafficBench(const Options& options) : options_(options), map_(map::Map::open(options.map)) {}

  void run() {
    const double segments = map_.segments().size();
    fmt::print("map {} segments {} seed {}\n", map_.id(), segments, options_.seed);
    const Recording recording = load_or_simulate(map_, options_);
    const double bytes_before = anonymous_bytes();
    for (const RegionId region : map_.regions())
      regions_.emplace_back(map_, region, traffic::RegionTraffic::Options{options_.threads});

    const size_t untimed = options_.warm_up_s * 1000 / kStepMs;
    // A long warm-up is a soak.
    const size_t steps_to_report = options_.report_s * 1000 / kStepMs;
    for (size_t done = 0; done < untimed; done += steps_to_report) {
      replay(std::span{recording}.subspan(done, std::min(steps_to_report, untimed - done)));
      fmt::print("second {} bytes {:.0f} a segment\n", (now_ms_ - kStartMs) / 1000,
                 (anonymous_bytes() - bytes_before) / segments);
    }
    const auto [fixes, matching, estimating] = replay(std::span{recording}.subspan(untimed));
    const auto seconds = static_cast<double>(options_.seconds);
    const double cpu_s = (matching.cpu_ns + estimating.cpu_ns) / 1e9;
    fmt::print("match_ns {:.0f} a fix\n", matching.cpu_ns / fixes);
    fmt::print("estimate_ns {:.0f} a fix\n", estimating.cpu_ns / fixes);
    fmt::print("fixes_per_s {:.0f} a core\n", fixes / cpu_s);
    fmt::print("cores {:.2f} for {:.0f} fixes a second\n", cpu_s / seconds, fixes / seconds);
    fmt::print("busy_percent {:.1f} matching, {:.1f} estimating\n", matching.wall_ns / 1e7 / seconds,
               estimating.wall_ns / 1e7 / seconds);
    fmt::print("bytes {:.0f} a segment\n", (anonymous_bytes() - bytes_before) / segments);
    print_results();
  }

 private:
  struct Totals {
    // A fix that goes to two regions counts twice.
    double fixes = 0;
    Cost matching;
    Cost estimating;
  };

  Totals replay(std::span<const IdVector<RegionId, std::string>> steps) {
    Totals totals;
    for (const auto& parts : steps) {
      now_ms_ += kStepMs;
      const int64_t second = (now_ms_ - kStartMs) / 1000;
      const bool is_lost = second >= options_.gap_s.first && second < options_.gap_s.second;
      totals.matching.add([&] {
        for (const RegionId region : map_.regions())
          totals.fixes += match(is_lost ? std::string_view{} : parts[region], regions_[region]);
      });
      if (now_ms_ % kEstimateEveryMs == 0)
        totals.estimating.add([&] { std::ranges::for_each(regions_, &traffic::RegionTraffic::estimate_speeds); });
    }
    return totals;
  }

  double match(std::string_view part, traffic::RegionTraffic& region) {
    unpacked_.clear();
    if (!part.empty()) value_or_fail(traffic::unpack_fixes(part, unpacked_));
    region.add(unpacked_, now_ms_);
    region.advance(now_ms_);
    return static_cast<double>(unpacked_.size());
  }

  void print_results() {
    double matched = 0;
    double unmatched = 0;
    std::string speeds;
    for (traffic::RegionTraffic& region : regions_) {
      matched += static_cast<double>(region.counts().matched);
      unmatched += static_cast<double>(region.counts().unmatched);
      for (const map::Speed speed : region.estimate().speeds) speeds += static_cast<char>(speed.half_kmh());
    }
    fmt::print("matched_percent {:.1f}\n", 100 * matched / (matched + unmatched));
    fmt::print("hash of the speeds {:016x}\n", hash64(speeds));
  }

  Options options_;
  map::Map map_;
  IdVector<RegionId, traffic::RegionTraffic> regions_;
  std::vector<traffic::Fix> unpacked_;
  int64_t now_ms_ = kStartMs;
};

int run(const Options& options) {
  TrafficBench{options}.run();
  return cli::kExitOk;
}

void add_options(CLI::App& app, Options& options) {
  app.add_option("--map", options.map, "A map from `kestrel map build`")->required();
  app.add_option("--seed", options.seed, "Decides the world and the drivers; fresh by default");
  app.add_option("--drivers", options.population.drivers, "By default 3 for every 10 segments, as in the mission");
  app.add_option("--fix-seconds", options.population.fix_intervals_s, "Time between fixes")->delimiter(',');
  app.add_option("--threads", options.threads, "That each region may use")->capture_default_str();
  app.add_option("--recording", options.recording, "A file that keeps the fixes for later runs on the same map");
  app.add_option("--warm-up", options.warm_up_s, "Seconds of driving that are not timed")->capture_default_str();
  app.add_option("--report-every", options.report_s, "Seconds of the warm-up between two reports of the memory")
      ->check(CLI::PositiveNumber)
      ->capture_default_str();
  app.add_option("--gap", options.gap_s, "Two seconds between which all fixes are lost");
  app.add_option("--seconds", options.seconds, "Seconds of driving that are timed")
      ->check(CLI::Range(5, 86400))
      ->capture_default_str();
}

const cli::Command kTraffic{"traffic", "Time map matching and speed estimation", add_options, run};

}  // namespace
}  // namespace kestrel::bench
