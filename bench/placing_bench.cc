// `kestrel_bench placing`: the CPU time of placing a fleet's drivers in each way, from a request's bytes on.
#include <ctime>
#include <numeric>

#include "base/hash.h"
#include "bench/followed_fleet.h"
#include "cli/command.h"
#include "overlay/all_costs.h"

namespace kestrel::bench {
namespace {

struct Options {
  std::filesystem::path map;
  uint64_t seed = 1;
  size_t pickups = 1000;
  double error_m = 8;
  bool is_blind = false;
  size_t other_mib = 0;
};

// A node does other work between two calls, which empties its caches.
void do_other_work(const Options& options) {
  constexpr size_t kLineBytes = 64;
  static std::vector<char> memory(options.other_mib << 20);
  for (size_t at = 0; at < memory.size(); at += kLineBytes) ++memory[at];
}

// Adds up the time of some steps, and a digest of where they put their points.
class Tally {
 public:
  auto time(const auto& step) {
    const double start_us = now_us();
    auto result = step();
    us_ += now_us() - start_us;
    return result;
  }
  void add(uint32_t segment, uint32_t offset) { digest_ = mix64(digest_ ^ (uint64_t{segment} << 16 | offset)); }
  void print(std::string_view name, size_t count, size_t bytes) const {
    fmt::print("{} {:.2f} request_bytes {} digest {:016x}\n", name, us_ / count, bytes / count, digest_);
  }

 private:
  static double now_us() {
    timespec now{};
    clock_gettime(CLOCK_THREAD_CPUTIME_ID, &now);
    return now.tv_sec * 1e6 + now.tv_nsec / 1e3;
  }

  double us_ = 0;
  uint64_t digest_ = 0;
};

// Fixes come in no order of place, and in calls of 100.
[[gnu::noinline]] void time_place(const overlay::Costs& costs, FollowedFleet& fleet, const Options& options) {
  constexpr size_t kCallFixes = 100, kFirstTimed = 4;
  std::vector<size_t> drivers(options.pickups * FollowedFleet::kCallDrivers);
  std::iota(drivers.begin(), drivers.end(), 0);
  std::ranges::shuffle(drivers, Random{options.seed});
  fleet.place(0, kFirstTimed);
  Tally tally;
  size_t bytes = 0;
  for (size_t fix = kFirstTimed; fix < FollowedFleet::kFixes; ++fix) {
    for (size_t first = 0; first < drivers.size(); first += kCallFixes) {
      const auto some = std::span{drivers}.subspan(first, std::min(kCallFixes, drivers.size() - first));
      const std::string body = fleet.place_call(some, fix).SerializeAsString();
      bytes += body.size();
      do_other_work(options);
      v1::PlaceResponse reply;
      KESTREL_CHECK(reply.ParseFromString(tally.time([&] {
        v1::PlaceRequest call;
        KESTREL_CHECK(call.ParseFromString(body));
        return value_or_fail(query::PlaceJob{costs, call}.reply()).SerializeAsString();
      })));
      fleet.take_hints(some, reply);
      for (const v1::Placement& placement : reply.placements()) {
        for (const v1::Position& at : placement.positions()) tally.add(at.segment(), at.offset());
      }
    }
  }
  tally.print("place_us_a_fix", drivers.size() * (FollowedFleet::kFixes - kFirstTimed), bytes);
}

[[gnu::noinline]] void time_calls(std::string_view name, const overlay::Costs& costs, const FollowedFleet& fleet,
                                  FollowedFleet::Sends sends, const Options& options) {
  const size_t pickups = options.pickups;
  Tally parsing, placing;
  size_t bytes = 0;
  for (size_t pickup = 0; pickup < pickups; ++pickup) {
    const std::string body = fleet.matching_call(pickup, sends).SerializeAsString();
    bytes += body.size();
    do_other_work(options);
    v1::MatrixRequest call;
    KESTREL_CHECK(parsing.time([&] { return call.ParseFromString(body); }));
    const query::Snapped snapped = placing.time([&] { return query::Placer{costs, map::kSnapRule}.snap_all(call); });
    for (const map::Snap& snap : snapped.snaps) {
      for (const map::Position at : snap.positions()) placing.add(at.segment.value, at.offset);
    }
  }
  parsing.print(fmt::format("{}_parsing_us", name), pickups, bytes);
  placing.print(fmt::format("{}_placing_us", name), pickups, bytes);
}

int run(const Options& options) {
  using enum FollowedFleet::Sends;
  const map::Map map = map::Map::open(options.map);
  const overlay::Costs costs = test::all_costs(map, test::free_flow_weights(map));
  const sim::Places places{map};
  const auto gives = options.is_blind ? test::Gps::Gives::kPlace : test::Gps::Gives::kHeading;
  FollowedFleet fleet{costs, places, options.pickups, options.error_m, gives, options.seed};
  time_place(costs, fleet, options);
  for (const auto& [name, sends] : {std::pair{"hints", kHints}, {"trails", kTrails}, {"plain", kPoints}})
    time_calls(name, costs, fleet, sends, options);
  return cli::kExitOk;
}

void add_options(CLI::App& app, Options& options) {
  app.option_defaults()->always_capture_default();
  app.add_option("--map", options.map, "A map from `kestrel map build`")->required();
  app.add_option("--seed", options.seed, "Picks the drivers and their GPS errors");
  app.add_option("--pickups", options.pickups, "Each has 50 drivers of its own")->check(CLI::PositiveNumber);
  app.add_option("--error", options.error_m, "Metres of GPS error, on each axis");
  app.add_option("--other-mib", options.other_mib, "Memory that is written before each call, to empty the caches");
  app.add_flag("--blind", options.is_blind, "Fixes have only a time and a place");
}

const cli::Command kPlacing{"placing", "Time Place, and placing by hints, by trails and alone", add_options, run};

}  // namespace
}  // namespace kestrel::bench
