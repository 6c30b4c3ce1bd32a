// `kestrel_bench counts`: the work that bench/counts has Callgrind count. It is the same in every run.
#include <tbb/global_control.h>
#include <valgrind/callgrind.h>

#include <cstring>

#include <numeric>
#include <thread>

#include "base/slabs.h"
#include "bench/followed_fleet.h"
#include "bench/platform_calls.h"
#include "bench/staged.h"
#include "cli/command.h"
#include "map/map_file.h"
#include "net/asio/asio_loop.h"
#include "query/engine/engine.h"
#include "tools/check/score/local_engine.h"
#include "tools/sim/simulation.h"

namespace kestrel::bench {
namespace {

constexpr uint64_t kSeed = 1;

struct Options {
  std::filesystem::path map;
};

// The first call of `work` warms up. The second is counted, and returns how many things it did.
void count(std::string_view name, const std::function<size_t()>& work) {
  work();
  CALLGRIND_START_INSTRUMENTATION;
  const std::string label = fmt::format("{} {}", name, work());
  CALLGRIND_DUMP_STATS_AT(label.c_str());
  CALLGRIND_STOP_INSTRUMENTATION;
}

// From unpacked fixes to each snapshot's weights.
void count_probes(const map::Map& map) {
  constexpr int64_t kStartMs = 1'800'000'000'000;
  constexpr int kSeconds = 30;
  const sim::Places places{map};
  sim::World world{places, kSeed};
  sim::PopulationOptions population{.threads = 1};
  population.drivers = map.segments().size() / 30;
  std::vector<std::vector<traffic::Fix>> fixes(size_t{2} * kSeconds);
  const auto fleets = sim::split_into_fleets(population);
  for (const sim::FleetOptions& options : fleets.front()) {
    sim::Fleet fleet{world, options, kStartMs};
    for (int64_t now_ms = kStartMs; std::vector<traffic::Fix> & of_second : fixes) {
      std::vector<sim::Upload> uploads;
      fleet.advance(now_ms += 1000, uploads);
      for (const sim::Upload& upload : uploads) {
        if (const auto fix = check::stored_fix(upload, now_ms)) of_second.push_back(*fix);
      }
    }
  }
  traffic::MapTraffic traffic{map, [](RegionId, const auto&) {}};
  int64_t second = 0;
  count("probe", [&] {
    size_t probes = 0;
    for (const int64_t last = second + kSeconds; second < last;) {
      const std::vector<traffic::Fix>& batch = fixes[second++];
      probes += batch.size();
      traffic.advance(batch, kStartMs + 1000 * second);
      if (second % 5 == 0) KESTREL_CHECK(!traffic.weights().empty());
    }
    return probes;
  });
}

// From a request's protobuf bytes to its reply's.
template <typename Response>
void count_calls(std::string_view name, size_t calls, query::Engine& engine, const auto& draw) {
  std::vector<std::string> bodies(2 * calls);
  std::ranges::generate(bodies, [&] { return draw().SerializeAsString(); });
  auto body = bodies.begin();
  count(name, [&] {
    size_t answered = 0;
    for (const auto last = body + static_cast<ptrdiff_t>(calls); body != last; ++body) {
      decltype(draw()) request;
      KESTREL_CHECK(request.ParseFromString(*body));
      engine.answer(request, query::Context{{.deadline = BootClock::now() + 1h}},
                    query::Done<Response>{[&](const Result<Response>& reply) {
                      if (reply && !reply->SerializeAsString().empty()) ++answered;
                    }});
    }
    KESTREL_CHECK(answered > calls * 9 / 10);
    return calls;
  });
}

// Calls about drivers who are followed. Each driver is in one call of each kind.
void count_fleet_calls(query::Engine& engine, const overlay::Costs& costs, const sim::Places& places) {
  using enum FollowedFleet::Sends;
  constexpr size_t kCalls = 60, kTrailCalls = 10, kPlaceCalls = 20, kLastFix = FollowedFleet::kFixes - 1;
  FollowedFleet fleet{costs, places, 2 * kCalls, 8, test::Gps::Gives::kHeading, kSeed};
  fleet.place(kLastFix - 4, kLastFix);
  size_t pickup = 0;
  count_calls<v1::PlaceResponse>("place_50", kPlaceCalls, engine, [&] {
    std::array<size_t, FollowedFleet::kCallDrivers> drivers;
    std::iota(drivers.begin(), drivers.end(), pickup++ * drivers.size());
    return fleet.place_call(drivers, kLastFix);
  });
  fleet.place(kLastFix, kLastFix + 1);
  for (const auto& [name, calls, sends, with_distances] : {std::tuple{"hints", kCalls, kHints, false},
                                                           {"distances", kCalls, kPoints, true},
                                                           {"hints_distances", kCalls, kHints, true},
                                                           {"trails", kTrailCalls, kTrails, false}}) {
    pickup = 0;
    count_calls<v1::MatrixResponse>(name, calls, engine, [&, sends = sends, with_distances = with_distances] {
      v1::MatrixRequest call = fleet.matching_call(pickup++, sends);
      call.set_with_distances(with_distances);
      return call;
    });
  }
}

// A map's file is checked again by a thread that goes by the clock, whose work would be counted too. A copy is not.
map::Map open_unwatched(const std::filesystem::path& file) {
  constexpr size_t kPageBytes = 4096;
  const map::MapFile read = map::read_map_file(file);
  const size_t size = read.bytes.size();
  const std::shared_ptr<void> copy{std::aligned_alloc(kPageBytes, (size / kPageBytes + 1) * kPageBytes), std::free};
  std::memcpy(copy.get(), read.bytes.data(), size);
  return map::Map::open(map::view_map_file(copy, {static_cast<const char*>(copy.get()), size}, file));
}

int run(const Options& options) {
  const tbb::global_control one_thread{tbb::global_control::max_allowed_parallelism, 1};
  const map::Map map = open_unwatched(options.map);
  count_probes(map);

  query::Shelf shelf;
  const query::StagedPtr staged = stage(map, kSeed);
  shelf.put(staged);
  shelf.set_in_service(1);
  const sim::Places places{map};
  const sim::Demand demand{places};
  const cluster::ViewSource views;
  // A new thread has a heap of its own. The loop is never run, so no race with it changes that heap.
  open_slabs();
  std::thread{[&] {
    const SlabUser slab_user;
    net::AsioLoop loop{{}};
    query::Engine engine{loop, shelf, views, 10min};
    Random random{kSeed};
    count_calls<v1::MatrixResponse>("matching", 200, engine, [&] { return demand.matching(random); });
    count_calls<v1::MatrixResponse>("trip", 1500, engine, [&] { return demand.travel_time(random); });
    count_calls<v1::RouteResponse>("route", 1000, engine, [&] { return demand.route(random); });
    count_fleet_calls(engine, staged->costs, places);
    PlatformCalls platform{staged->costs, kSeed};
    for (int fix = 0; fix < 2; ++fix) platform.drive();
    count_calls<v1::MatrixResponse>("platform", 60, engine, [&] { return platform.matching_call(); });
    loop.close();
  }}.join();
  return cli::kExitOk;
}

void add_options(CLI::App& app, Options& options) {
  app.add_option("--map", options.map, "A map from `kestrel map build`")->required();
}

const cli::Command kCounts{"counts", "Do the work that bench/counts counts", add_options, run};

}  // namespace
}  // namespace kestrel::bench
