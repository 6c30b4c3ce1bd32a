// `kestrel_bench traffic`: what one core spends on the simulated drivers of a whole map, from packed fixes to speeds.
// Times are the thread's own CPU time, and leave out the simulation.
#include <tbb/parallel_for.h>

#include <ctime>
#include <random>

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
};

// Adds the CPU time that `work` takes to `total_ns`.
template <typename Work>
void timed(double& total_ns, Work work) {
  const auto now_ns = [] {
    timespec time{};
    clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
    return static_cast<double>(time.tv_sec) * 1e9 + static_cast<double>(time.tv_nsec);
  };
  total_ns -= now_ns();
  work();
  total_ns += now_ns();
}

class TrafficBench {
 public:
  explicit TrafficBench(Options options)
      : options_(std::move(options)),
        map_(map::Map::open(options_.map)),
        places_(map_),
        world_(places_, options_.seed) {
    if (options_.population.drivers == 0) {
      options_.population.drivers = std::llround(sim::kMissionDriversPerSegment * map_.segments().size());
    }
    for (const auto& of_thread : sim::split_into_fleets(options_.population)) {
      for (const sim::FleetOptions& fleet : of_thread) fleets_.emplace_back(world_, fleet, kStartMs);
    }
  }

  void run() {
    const double segments = map_.segments().size();
    fmt::print("map {} segments {} drivers {} seed {}\n", map_.id(), segments, options_.population.drivers,
               options_.seed);
    double setup_ns = 0;
    timed(setup_ns, [&] {
      for (const RegionId region : map_.regions())
        regions_.emplace_back(map_, region, traffic::RegionTraffic::Options{});
    });
    fmt::print("setup_ns {:.0f} a segment\n", setup_ns / segments);

    drive(options_.warm_up_s);
    const Totals totals = drive(options_.seconds);
    const double total_ns = totals.match_ns + totals.estimate_ns;
    fmt::print("match_ns {:.0f} a fix\n", totals.match_ns / totals.fixes);
    fmt::print("estimate_ns {:.1f} a segment\n", totals.estimate_ns / totals.estimates / segments);
    fmt::print("fixes_per_s {:.0f} a core\n", totals.fixes / total_ns * 1e9);
    fmt::print("cores {:.2f} for {:.0f} fixes a second\n", total_ns / 1e9 / static_cast<double>(options_.seconds),
               totals.fixes / static_cast<double>(options_.seconds));
    print_matched_share();
  }

 private:
  struct Totals {
    // A fix that goes to two regions counts once.
    double fixes = 0;
    double match_ns = 0;
    double estimates = 0;
    double estimate_ns = 0;
  };
  struct Packed {
    IdVector<RegionId, std::string> parts;
    size_t fixes = 0;
  };

  Totals drive(int64_t seconds) {
    Totals totals;
    for (const int64_t end_ms = now_ms_ + 1000 * seconds; now_ms_ < end_ms;) {
      now_ms_ += kStepMs;
      std::vector<Packed> packed(fleets_.size());
      tbb::parallel_for(size_t{0}, fleets_.size(), [&](size_t fleet) { packed[fleet] = pack_uploads(fleets_[fleet]); });
      for (const Packed& of_fleet : packed) totals.fixes += static_cast<double>(of_fleet.fixes);
      timed(totals.match_ns, [&] { match(packed); });
      if (now_ms_ % kEstimateEveryMs != 0) continue;
      ++totals.estimates;
      timed(totals.estimate_ns, [&] { std::ranges::for_each(regions_, &traffic::RegionTraffic::estimate); });
    }
    return totals;
  }

  Packed pack_uploads(sim::Fleet& fleet) const {
    std::vector<sim::Upload> uploads;
    fleet.advance(now_ms_, uploads);
    Packed packed{IdVector<RegionId, std::string>(regions_.size())};
    for (const sim::Upload& upload : uploads) {
      const std::optional<traffic::Fix> fix = check::stored_fix(upload, now_ms_);
      if (!fix) continue;
      ++packed.fixes;
      for (const RegionId region : map_.region_grid().near(fix->place)) pack_fix(*fix, now_ms_, packed.parts[region]);
    }
    return packed;
  }

  void match(std::span<const Packed> packed) {
    for (const RegionId region : map_.regions()) {
      for (const Packed& of_fleet : packed) {
        if (of_fleet.parts[region].empty()) continue;
        const int64_t received_ms = value_or_fail(traffic::unpack_fixes(of_fleet.parts[region], unpacked_));
        regions_[region].add(unpacked_, received_ms);
      }
      regions_[region].advance(now_ms_);
    }
  }

  void print_matched_share() const {
    double matched = 0;
    double unmatched = 0;
    for (const traffic::RegionTraffic& region : regions_) {
      matched += static_cast<double>(region.counts().matched);
      unmatched += static_cast<double>(region.counts().unmatched);
    }
    fmt::print("matched_percent {:.1f}\n", 100 * matched / (matched + unmatched));
  }

  Options options_;
  map::Map map_;
  sim::Places places_;
  sim::World world_;
  std::vector<sim::Fleet> fleets_;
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
  app.add_option("--warm-up", options.warm_up_s, "Seconds of driving that are not timed")->capture_default_str();
  app.add_option("--seconds", options.seconds, "Seconds of driving that are timed")
      ->check(CLI::Range(5, 86400))
      ->capture_default_str();
}

const cli::Command kTraffic{"traffic", "Time map matching and speed estimation on one core", add_options, run};

}  // namespace
}  // namespace kestrel::bench
