// `kestrel_bench platform`: the CPU time of a platform's calls on one thread, from a request's bytes to its reply's.
// Each kind has a digest of its answers, so that two versions can be seen to agree.
#include <ctime>
#include <thread>

#include "base/hash.h"
#include "bench/platform_calls.h"
#include "bench/staged.h"
#include "cli/command.h"
#include "net/asio/asio_loop.h"
#include "support/map_in_parts.h"

namespace kestrel::bench {
namespace {

struct Options {
  std::filesystem::path map;
  uint64_t seed = 1;
  size_t calls = 10'000;
  int turns = 3;
  bool is_in_parts = false;
  bool lacks_labels = false;
  size_t sorted = 1;
  std::vector<std::string> only;
};

using Bodies = std::vector<std::string>;

double thread_us() {
  timespec now{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &now);
  return now.tv_sec * 1e6 + now.tv_nsec / 1e3;
}

uint64_t digest_of(v1::MatrixResponse reply) {
  reply.clear_snapshot();
  return hash64(reply.SerializeAsString());
}
// A hint's seal differs from process to process.
uint64_t digest_of(v1::PlaceResponse reply) {
  for (v1::Placement& placement : *reply.mutable_placements()) placement.clear_hint();
  return hash64(reply.SerializeAsString());
}

template <typename Request, typename Response>
[[gnu::noinline]] void time_calls(std::string_view name, const Bodies& bodies, size_t items, query::Engine& engine) {
  Bodies replies;
  replies.reserve(bodies.size());
  const double start_us = thread_us();
  for (const std::string& body : bodies) {
    Request request;
    KESTREL_CHECK(request.ParseFromString(body));
    engine.answer(request, query::Context{{.deadline = BootClock::now() + 1h}},
                  query::Done<Response>{[&](const Result<Response>& reply) {
                    if (reply) replies.push_back(reply->SerializeAsString());
                  }});
  }
  const double us = thread_us() - start_us;
  KESTREL_CHECK(replies.size() > bodies.size() / 2);
  uint64_t digest = 0;
  for (const std::string& bytes : replies) {
    Response reply;
    KESTREL_CHECK(reply.ParseFromString(bytes));
    digest = mix64(digest ^ digest_of(reply));
  }
  fmt::print("{} {:.2f} answered {} digest {:016x}\n", name, us / items, replies.size(), digest);
  std::fflush(stdout);
}

// Each kind lacks one more thing than the one before.
std::vector<std::pair<std::string, Bodies>> draw_matching_calls(PlatformCalls& platform, const Options& options) {
  std::vector<std::pair<std::string, Bodies>> kinds{
      {"via_us", {}}, {"distances_us", {}}, {"hints_us", {}}, {"plain_us", {}}};
  size_t finishing = 0;
  std::vector<v1::MatrixRequest> calls(options.calls);
  std::ranges::generate(calls, [&] { return platform.matching_call(); });
  const auto square_of = [](const v1::MatrixRequest& call) {
    constexpr double kSquaresADegree = 50;
    return std::pair{std::floor(call.targets(0).lat() * kSquaresADegree), call.targets(0).lon()};
  };
  for (size_t first = 0; first < calls.size(); first += options.sorted)
    std::ranges::sort(std::span{calls}.subspan(first, std::min(options.sorted, calls.size() - first)), {}, square_of);
  for (v1::MatrixRequest& call : calls) {
    auto kind = kinds.begin();
    const auto add = [&] { kind++->second.push_back(call.SerializeAsString()); };
    add();
    for (v1::Point& source : *call.mutable_sources()) {
      finishing += source.via_size();
      source.clear_via();
    }
    add();
    call.set_with_distances(false);
    add();
    for (v1::Point& source : *call.mutable_sources()) source.clear_hint();
    add();
  }
  fmt::print("finishing_drivers_a_call {:.1f}\n", static_cast<double>(finishing) / calls.size());
  return kinds;
}

// As a node has it that lacks one region. The few calls that would wait for its roads stay unanswered.
map::Map nearly_all_of(const map::Map& whole) {
  const map::Map map = test::in_parts(whole);
  std::vector<RegionId> held;
  for (const RegionId region : map.regions()) {
    map.pager()->load(map, region);
    held.push_back(region);
  }
  const auto size_of = [&](RegionId region) { return map.region(region).segments.size(); };
  held.erase(std::ranges::min_element(held, {}, size_of));
  map.pager()->hold_only(map, held);
  return map;
}

int run(const Options& options) {
  constexpr int kFixesBefore = 2;
  const map::Map whole = map::Map::open(options.map);
  const map::Map map = options.is_in_parts ? nearly_all_of(whole) : whole;
  query::Shelf shelf;
  const query::StagedPtr staged = stage(map, options.seed, !options.lacks_labels);
  shelf.put(staged);
  shelf.set_in_service(1);

  PlatformCalls platform{staged->costs, options.seed};
  for (int fix = 0; fix < kFixesBefore; ++fix) platform.drive();
  Bodies placings;
  size_t fixes = 0;
  for (const v1::PlaceRequest& call : platform.drive()) {
    placings.push_back(call.SerializeAsString());
    fixes += call.points_size();
  }
  const auto kinds = draw_matching_calls(platform, options);

  const auto is_wanted = [&](const std::string& name) {
    return options.only.empty() || std::ranges::count(options.only, name) > 0;
  };
  const cluster::ViewSource views;
  std::thread{[&] {
    pthread_setname_np(pthread_self(), "timed");
    net::AsioLoop loop{{}};
    query::Engine engine{loop, shelf, views, 1h};
    for (int turn = 0; turn < options.turns; ++turn) {
      for (const auto& [name, bodies] : kinds) {
        if (is_wanted(name)) time_calls<v1::MatrixRequest, v1::MatrixResponse>(name, bodies, bodies.size(), engine);
      }
      if (is_wanted("fix_us")) time_calls<v1::PlaceRequest, v1::PlaceResponse>("fix_us", placings, fixes, engine);
    }
    loop.close();
  }}.join();
  return cli::kExitOk;
}

void add_options(CLI::App& app, Options& options) {
  app.option_defaults()->always_capture_default();
  app.add_option("--map", options.map, "A map from `kestrel map build`")->required();
  app.add_option("--seed", options.seed, "Picks the speeds, the fleet and the pickups");
  app.add_option("--calls", options.calls, "Matching calls of each kind")->check(CLI::PositiveNumber);
  app.add_option("--turns", options.turns, "How often each kind is timed");
  app.add_option("--sorted", options.sorted, "Sort so many calls at a time by their pickups")
      ->check(CLI::PositiveNumber);
  app.add_flag("--in-parts", options.is_in_parts, "Read the map as a node does that lacks a region");
  app.add_flag("--no-labels", options.lacks_labels, "Search as a node does that has just started");
  app.add_option("--only", options.only, "Any of via_us, distances_us, hints_us, plain_us and fix_us");
}

const cli::Command kPlatform{"platform", "Time a platform's matching calls and Place", add_options, run};

}  // namespace
}  // namespace kestrel::bench
