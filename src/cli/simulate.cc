#include <spdlog/spdlog.h>

#include "cli/tool_options.h"
#include "map/geometry.h"
#include "net/server.h"
#include "web/methods.h"

namespace kestrel::cli::simulate_command {
namespace {

constexpr const char* kOrderHelp = R"(Orders, by --at or as lines on standard input:
  jam [LON,LAT] [heading=DEGREES] [metres=600] [seconds=300] [share=0.15] [stand=20] [cars=0]
      Jam the road there, and time its way into answers. Cars stand for `stand` seconds between short rolls, and keep
      `share` of their speed in all. stand=0 is a steady creep, and share=0 a standstill. `cars` more drive there
  jams                                                    List the jams that are running
  clear [jam=NUMBER]                                      End one jam, or all
  burst [LON,LAT] [probes=5000000] [seconds=2]            A stadium's crowd uploads all at once
Exits with 1 if a batch failed or missed its snapshot, or if a jam never showed.)";

constexpr double kNoHeading = -1;

struct Options {
  std::string profile = "car";
  std::filesystem::path map;
  ClusterOptions cluster;
  sim::PopulationOptions population{.quirks = {.share = 0.06}};
  sim::SessionOptions session;
  uint64_t seed = 1;
  bool rush_hours = false;
  std::string listen;
};

sim::Grammar grammar() {
  const sim::JamOptions jam;
  const sim::BurstOptions burst;
  return {{"jam",
           {{"cars", 0, 0, 1000},
            {"heading", kNoHeading, kNoHeading, 360},
            {"metres", jam.length_m, 50, 20'000},
            {"seconds", to_seconds(jam.lasts), 1, 1e6},
            {"share", jam.speed_share, 0, 0.9},
            {"stand", jam.stand_s, 0, 300}}},
          {"jams", {}},
          {"clear", {{"jam", 0, 1, 1e9}}},
          {"burst",
           {{"probes", static_cast<double>(burst.probes), 1, 500e6}, {"seconds", to_seconds(burst.within), 0.1, 60}}}};
}

using Obey = std::function<Result<web::pb::OrderResponse>(const sim::Order&)>;

web::pb::OrderResponse list_jams(const sim::World& world) {
  const int64_t now_ms = unix_now_ms();
  web::pb::OrderResponse response;
  for (const auto& [number, jam] : world.running_jams(now_ms)) {
    web::pb::RunningJam& listed = *response.add_jams();
    listed.set_number(number);
    listed.set_age_s((now_ms - jam.from_ms) / 1000.0);
    listed.set_left_s((jam.until_ms - now_ms) / 1000.0);
    std::vector<Coordinate> line;
    map::append_path_points(world.map(), jam.stretch.segments, 0, map::Position::kEnd, line);
    for (const Coordinate point : line) *listed.add_line() = web::to_place(point);
  }
  return response;
}

Result<> clear(sim::World& world, double wanted) {
  const int64_t now_ms = unix_now_ms();
  bool found = wanted == 0;
  for (const auto& [number, jam] : world.running_jams(now_ms)) {
    if (wanted != 0 && wanted != static_cast<double>(number)) continue;
    world.end_jam(number, now_ms);
    found = true;
  }
  if (!found) return error(Code::kNotFound, "jam {} is not running", wanted);
  return {};
}

Result<web::pb::OrderResponse> carry_out(sim::World& world, sim::Simulation& simulation, const sim::Order& order) {
  const auto listing = [&] { return list_jams(world); };
  if (order.verb == "jams") return listing();
  if (order.verb == "clear") return clear(world, order.number("jam")).map(listing);
  const Duration lasts = from_seconds(order.number("seconds"));
  if (order.verb == "burst") {
    return simulation.burst({order.place, static_cast<uint64_t>(order.number("probes")), lasts}).map(listing);
  }
  sim::JamOptions jam{order.place, {}, order.number("metres"), lasts, order.number("share"), order.number("stand")};
  jam.cars = static_cast<uint64_t>(order.number("cars"));
  if (order.number("heading") >= 0) jam.heading = order.number("heading");
  return simulation.jam(jam).map([&](size_t number) {
    web::pb::OrderResponse response = listing();
    for (const web::pb::RunningJam& listed : response.jams()) {
      if (listed.number() == number) *response.mutable_line() = listed.line();
    }
    return response;
  });
}

void print_jams(const sim::Order& order, const web::pb::OrderResponse& response) {
  if (order.verb != "jams") return;
  if (response.jams().empty()) spdlog::info("no jam is running");
  for (const web::pb::RunningJam& jam : response.jams()) {
    spdlog::info("jam {} from {:.5f},{:.5f} on has {:.0f} s left", jam.number(), jam.line(0).lon(), jam.line(0).lat(),
                 jam.left_s());
  }
}

// Takes the live map's orders, which nodes pass on. It listens on loopback only, where no other site's page can call.
class OrderServer {
 public:
  OrderServer(const std::string& listen, const Obey& obey) : server_({.listen = listen}) {
    // Blocking is harmless here: the server has nothing else to do.
    router_.handle(web::kOrder, [obey](const auto& call) {
      call.reply(sim::parse_order(call.request().line(), grammar()).and_then(obey));
    });
    server_.start(router_);
  }

 private:
  net::Router router_;
  net::Server server_;
};

int simulate(const Options& options) {
  if (options.population.shard >= options.population.shards) {
    fail(Code::kInvalidArgument, "--shard {} must be below --shards {}", options.population.shard,
         options.population.shards);
  }
  sim::Session session{options.session, grammar(), "probes"};
  const map::Map whole = map::Map::open(options.map);
  const map::Map& map = whole.of(value_or_fail(whole.profile_named(options.profile)));
  value_or_fail(client::Client{options.cluster.for_client()}.connect(5s));
  const sim::Places places{map};
  sim::World world{places, options.seed};
  if (options.rush_hours) world.follow_week();
  const sim::PopulationOptions population = with_default_drivers(options.population, map);
  sim::Simulation simulation{world, options.cluster.for_client(), population};
  spdlog::info("{} drivers in {} metros; the largest downtown is at {:.5f},{:.5f}",
               population.drivers / population.shards, places.metros().size(), places.metros().front().centre.lon(),
               places.metros().front().centre.lat());

  const Obey obey = std::bind_front(carry_out, std::ref(world), std::ref(simulation));
  std::optional<OrderServer> orders;
  if (!options.listen.empty()) orders.emplace(options.listen, obey);
  const Duration ran = session.run(
      simulation.meter(), [&](const auto& order) { return obey(order).map(std::bind_front(print_jams, order)); });
  orders.reset();
  simulation.finish([&] { return session.interrupted(); });
  sim::pb::Report summary = simulation.meter().summary(ran);
  for (const sim::pb::JamTiming& jam : simulation.jam_timings()) *summary.add_jams() = jam;
  session.print(summary);
  return sim::has_failures(summary) ? kExitFailed : kExitOk;
}

void add_options(CLI::App& app, Options& options) {
  add_map_option(app, options.map);
  app.add_option("--profile", options.profile,
                 "What the drivers ride. Run one simulation for each, with its own --seed")
      ->capture_default_str();
  options.cluster.add_to(app)->required();
  options.cluster.add_zone_to(app);
  add_population_options(app, options.population);
  add_session_options(app, options.session);
  app.add_option("--seed", options.seed, "Decides the true speeds and the drivers")->capture_default_str();
  // Gives the cluster a week to learn. Off, as runs at different hours could then not be compared. Turn it on after
  // importing a file from `probes generate`, or to run for days. See journal/week.md.
  app.add_flag("--rush-hours", options.rush_hours, "Let speeds follow the local time and the day of the week");
  app.add_option("--shards", options.population.shards, "Processes that share the drivers")->check(between(1, 1000));
  app.add_option("--shard", options.population.shard, "Which of them this is, from 0");
  app.add_option("--threads", options.population.threads, "By default one for 500,000 fixes a second")
      ->check(between(1, 256));
  app.add_option("--listen", options.listen, "A loopback HOST:PORT for orders from the live map");
  app.footer(kOrderHelp);
}

const Command kSimulate{"simulate", "Send a cluster the GPS fixes of simulated drivers", add_options, simulate};

}  // namespace
}  // namespace kestrel::cli::simulate_command
