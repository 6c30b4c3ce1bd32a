#include "tools/sim/load.h"

#include <thread>

#include "base/slabs.h"
#include "cli/arguments.h"
#include "cli/tool_options.h"

namespace kestrel::cli::load_command {
namespace {

constexpr const char* kOrderHelp = R"(Orders, by --at or as lines on standard input:
  hot [LON,LAT] [metro=N] [share=0.3]   Set the hot spot's share, and move it to a place or to the Nth largest metro
  rate [times=1]                        Multiply the rates that the run started with
  jam [LON,LAT]                         With --platform: jam a road for five minutes, and time its way into answers
  place [share=1]                       With --placing hints: place only this share of the drivers
Exits with 1 if any call failed.)";

constexpr double kCallsPerThread = 30'000;
// Their calls share no system call, and cost over twice as much.
constexpr double kStockCallsPerThread = 18'000;
// Such a thread is busy for a third of the time, and so is seldom late.
constexpr double kMatchingCallsPerThread = 7'000;
// So that a tick's calls are sent within about 50 ms.
constexpr double kBurstCallsPerThread = 5'000;
constexpr double kBatchedTripsPerThread = 100'000;
constexpr double kMatrixPairsPerThread = 1'000'000;
// Their searches touch far more memory than a cache holds.
constexpr double kMostHintedCalls = 20'000;
constexpr int kContinentMovesEveryS = 60;
constexpr double kMostCallsPerSecond = 1e8;
constexpr double kUsualScale = 0.1;
// The continent's, whose drivers send 2 M probes a second.
constexpr double kPlatformSegments = 120e6;
constexpr double kPlatformDrivers = 8e6;
constexpr double kLeastPlatformDrivers = 1000;
constexpr double kMostPlatformDrivers = 200e6;
// They have about 100,000 fixes a second to place.
constexpr double kDriversPerPlacingThread = 1e6;
// Three tries in all.
constexpr unsigned kPlatformRetries = 2;

const std::map<std::string, sim::Placing> kPlacings{
    {"plain", sim::Placing::kPlain}, {"trails", sim::Placing::kTrails}, {"hints", sim::Placing::kHints}};
const std::map<std::string, sim::Protocol> kProtocols{
    {"http", sim::Protocol::kHttp}, {"grpc", sim::Protocol::kGrpc}, {"mixed", sim::Protocol::kMixed}};

struct Options {
  std::vector<std::string> profiles;
  std::filesystem::path map;
  ClusterOptions cluster;
  sim::SessionOptions session;
  sim::LoadOptions load;
  std::optional<double> scale;
  bool continent = false;
  bool platform = false;
  std::optional<uint64_t> drivers;
  std::string placing = "plain";
  std::optional<double> rounds;
  uint32_t shard = 0;
  uint32_t shards = 1;
  std::string only;
  bool without_via = false;
  double start_unix_s = 0;
  std::filesystem::path phases;
  std::optional<unsigned> retries;
  bool hints = false;
  std::optional<double> matching;
  std::optional<double> travel_times;
  std::optional<double> routes;
  double hot_share = sim::Demand::kMissionHotShare;
  std::string hot_place;
  double deadline_ms = 300;
  std::filesystem::path record;
  std::optional<unsigned> threads;
  std::optional<unsigned> matching_threads;
  std::string via = "library";
  sim::OrdinaryClients clients;
  bool send_json = false;
  bool osrm = false;
};

// Fills in the options whose defaults depend on --platform.
Options with_defaults(Options options, const map::Map& map) {
  if (!options.platform) {
    if (options.profiles.empty()) options.profiles = {"car"};
    options.scale = options.scale.value_or(kUsualScale);
    options.clients.retries = options.retries.value_or(0);
    return options;
  }
  if (options.profiles.empty()) {
    for (const Profile profile : map.profiles()) options.profiles.emplace_back(name_of(profile));
  }
  const double scale = options.scale.value_or(map.segments_of(map.profiles().front()).size() / kPlatformSegments);
  options.scale = scale;
  options.continent = true;
  options.drivers = options.drivers.value_or(
      std::llround(std::clamp(scale * kPlatformDrivers, kLeastPlatformDrivers, kMostPlatformDrivers)));
  options.clients.retries = options.retries.value_or(kPlatformRetries);
  return options;
}

sim::Rates rates_of(const Options& options) {
  sim::Rates rates = (options.continent ? sim::Rates::continent() : sim::Rates{}).times(options.scale.value_or(0));
  rates.burst_matching = options.rounds.value_or(rates.burst_matching);
  rates.matching = options.matching.value_or(rates.matching);
  rates.travel_times = options.travel_times.value_or(rates.travel_times);
  rates.routes = options.routes.value_or(rates.routes);
  const sim::Rates others = rates.times(options.only == "matching" ? 0 : 1.0 / options.shards);
  const sim::Rates matching = rates.times(options.only == "others" ? 0 : 1);
  rates = others;
  rates.matching = matching.matching;
  rates.burst_matching = matching.burst_matching;
  const bool has_ticks = options.load.dispatch || rates.burst_matching > 0;
  if (rates.singles() < 0.01 && (!has_ticks || options.load.in_flight > 0 || rates.singles() > 0)) {
    fail(Code::kInvalidArgument, "the rates come to {} calls a second; raise --scale or a stream's rate",
         rates.singles());
  }
  return rates;
}

// The most that one shard sends. That with the hot spot and the busiest venue has about a third of the others' pickups.
sim::Rates busiest_rates(const Options& options) {
  sim::Rates rates = rates_of(options);
  const double share = (1 + 2.0 / options.shards) / 3;
  rates.matching *= share;
  rates.burst_matching *= share;
  return rates;
}

unsigned threads_for(double busy) { return static_cast<unsigned>(std::min(std::ceil(busy), 64.0)); }

unsigned threads_for_singles(const Options& options, const sim::Rates& rates) {
  const double per_thread = options.via == "library" ? kCallsPerThread : kStockCallsPerThread;
  return options.threads.value_or(std::max(threads_for(rates.singles() / per_thread), 1U));
}

unsigned threads_for_matching(const Options& options, const sim::Rates& rates) {
  const bool is_apart = !options.threads && options.load.in_flight == 0 && threads_for_singles(options, rates) > 1;
  return options.matching_threads.value_or(is_apart ? threads_for(rates.matching / kMatchingCallsPerThread) : 0);
}

sim::LoadOptions settings_of(const Options& options) {
  sim::LoadOptions settings = options.load;
  settings.rates = rates_of(options);
  settings.seed += uint64_t{options.shard} << 32;
  const sim::Rates rates = busiest_rates(options);
  const double busy =
      std::max({rates.burst_matching / kBurstCallsPerThread, rates.batched_trips / kBatchedTripsPerThread,
                rates.matrix_pairs / kMatrixPairsPerThread, settings.dispatch ? 1.0 : 0.0});
  settings.bulk_threads = threads_for(busy);
  settings.matching_threads = threads_for_matching(options, rates);
  const double in_10_s = settings.in_flight > 0 ? kMostHintedCalls : 10 * (rates.matching + rates.burst_matching);
  if (options.hints) settings.hinted_calls = static_cast<size_t>(std::min(std::ceil(in_10_s), kMostHintedCalls));
  return settings;
}

// The continent's hot spot goes round the largest metros, for a day at most.
sim::SessionOptions with_moves(sim::SessionOptions session, const sim::Places& places) {
  const size_t metros = std::min<size_t>(places.metros().size(), 4);
  for (int move = 1; move * kContinentMovesEveryS < 86'400; ++move)
    session.timed_orders.push_back(fmt::format("{} hot metro={}", move * kContinentMovesEveryS, 1 + move % metros));
  return session;
}

std::unique_ptr<sim::Service> connect(const Options& options, unsigned threads) {
  client::Options cluster = options.cluster.for_client();
  cluster.json = options.send_json;
  cluster.query_deadline = from_seconds(options.deadline_ms / 1000);
  cluster.threads = threads;
  if (options.osrm) return sim::connect_to_osrm(cluster);
  if (options.via == "library") return sim::connect_to_kestrel(cluster);
  if (options.via != "http" && options.send_json) fail(Code::kInvalidArgument, "--send-json does not go with gRPC");
  sim::OrdinaryClients clients = options.clients;
  clients.protocol = kProtocols.at(options.via);
  return sim::connect_ordinary_clients(cluster, clients);
}

Result<> obey(const sim::Order& order, const sim::Places& places, sim::Demand& demand, sim::Load& load,
              sim::Platform* platform) {
  if ((order.verb == "jam" || order.verb == "place") && platform == nullptr)
    return error(Code::kInvalidArgument, "'{}' needs the fleet of --platform", order.verb);
  if (order.verb == "jam") return platform->jam({.near = order.place}).map([](size_t /*number*/) {});
  if (order.verb == "place") {
    platform->set_placed_share(order.number("share"));
    return {};
  }
  if (order.verb == "rate") {
    load.set_factor(order.number("times"));
    return {};
  }
  const auto metro = static_cast<size_t>(order.number("metro"));
  if (metro > places.metros().size())
    return error(Code::kInvalidArgument, "the map has {} metros", places.metros().size());
  if (order.number("share") >= 0) demand.set_hot_share(order.number("share"));
  if (metro > 0) return demand.move_hot_spot(places.metros()[metro - 1].centre);
  return order.place ? demand.move_hot_spot(*order.place) : Result<>{};
}

int run_load(const Options& given) {
  // What an order leaves out stays as it is.
  const sim::Grammar grammar{{"hot", {{"metro", 0, 1, 1000}, {"share", -1, 0, 1}}},
                             {"rate", {{"times", 1, 0.01, 100}}},
                             {"jam", {}},
                             {"place", {{"share", 1, 0, 1}}}};
  if (given.shard >= given.shards)
    fail(Code::kInvalidArgument, "--shard {} must be below --shards {}", given.shard, given.shards);
  if (!given.phases.empty() && given.via == "library")
    fail(Code::kInvalidArgument, "--phases needs stock clients; give --via");
  open_slabs();
  const map::Map map = map::Map::open(given.map);
  const Options options = with_defaults(given, map);
  sim::LoadOptions settings = settings_of(options);
  std::vector<Profile> fleet(options.profiles.size());
  std::ranges::transform(options.profiles, fleet.begin(),
                         [&](const auto& name) { return value_or_fail(map.profile_named(name)); });
  const sim::Places places{map.of(fleet.front())};
  sim::Session session{options.continent ? with_moves(options.session, places) : options.session, grammar,
                       "travel times"};
  std::optional<sim::RecordWriter> record;
  if (!options.record.empty()) settings.record = &record.emplace(options.record);
  std::optional<sim::PhaseLog> phases;
  if (!options.phases.empty()) settings.phases = &phases.emplace(options.phases);
  sim::Demand demand{places};
  demand.set_hot_share(options.hot_share);
  demand.set_fleet(fleet);
  if (!options.hot_place.empty()) value_or_fail(demand.move_hot_spot(value_or_fail(parse_place(options.hot_place))));

  std::unique_ptr<sim::Service> service = connect(options, threads_for_singles(options, busiest_rates(options)) +
                                                               settings.matching_threads + settings.bulk_threads);
  std::optional<sim::Platform> platform;
  if (options.platform && options.only != "others") {
    demand.add_venues(options.load.seed);
    const sim::PlatformOptions fleet_options{options.drivers.value_or(0),
                                             fleet,
                                             kPlacings.at(options.placing),
                                             options.load.seed,
                                             options.shard,
                                             options.shards,
                                             options.without_via ? sim::Finishing::kFromDropOff : sim::Finishing::kVia};
    std::unique_ptr<sim::Service> placing;
    if (fleet_options.placing == sim::Placing::kHints)
      placing = connect(options, threads_for(fleet_options.drivers / kDriversPerPlacingThread / options.shards));
    settings.platform = &platform.emplace(map, demand, options.cluster.for_client(), fleet_options, std::move(placing));
  }
  while (unix_now_ms() < options.start_unix_s * 1000 && !session.interrupted()) std::this_thread::sleep_for(5ms);
  // What the fleet did before the start belongs in no window.
  if (sim::pb::Report unused; platform) platform->add_to(unused);
  sim::Load load{demand, std::move(service), settings};
  const Duration ran = session.run(
      load.meter(), [&](const auto& order) { return obey(order, places, demand, load, settings.platform); });
  load.finish();
  if (platform) platform->finish([&] { return session.interrupted(); });
  const sim::pb::Report summary = load.meter().summary(ran);
  session.print(summary);
  if (record) value_or_fail(record->close());
  return sim::has_failures(summary) ? kExitFailed : kExitOk;
}

void add_mix_options(CLI::App& app, Options& options) {
  const CLI::Validator rate = between(0, kMostCallsPerSecond);
  app.add_option("--scale", options.scale,
                 "Share of the mission's 145,200 calls a second, or of the continent's. By default 0.1, or with "
                 "--platform the map's share of 120 M segments")
      ->check(between(0, 1000));
  // Measures ten times the mission's travel times. Off, as that takes a large cluster. Turn it on to size one. See
  // journal/batches.md, also for the next three.
  app.add_flag("--continent", options.continent,
               "4 M travel times a second, with bursts and matrices every 2 s, batches, and a hot spot that moves");
  app.add_option("--bulk-batch", options.load.bulk_batch, "Calls in each Batch of bursts, rounds and batched trips")
      ->check(between(1, 2'000))
      ->capture_default_str();
  app.add_option("--batch", options.load.batch, "Send the single calls in batches of this many")
      ->check(between(1, 2'000));
  // Saves the node placing the drivers. Off, as calls are then drawn from at most 20,000. Turn it on if your callers
  // send hints.
  app.add_flag("--hints", options.hints, "The drivers of matching calls have hints, which are fetched first");
  // Measures the matching call as dispatch is advised to send it, which costs a node about ten times as much. Off, as
  // the mission load has none. Turn it on if your callers send trails. See journal/one-door.md.
  app.add_flag("--trails{50}", options.load.calls_with_trails,
               "Matching calls are drawn from so many, whose drivers have a minute's trail")
      ->excludes("--hints");
  app.add_option("--matching", options.matching, "Matching calls a second, whatever the scale")->check(rate);
  app.add_option("--travel-times", options.travel_times, "Single travel times a second, likewise")->check(rate);
  app.add_option("--routes", options.routes, "Routes a second, likewise")->check(rate);
  // Shows whether large matrices delay matching calls. At 20 M segments they did not: p99 stayed at 5.1 ms. Off, as
  // the mission load has none. Turn it on if your dispatch sends them. See journal/scale-out.md.
  app.add_flag("--dispatch", options.load.dispatch, "Add matrices of 25x25, 100x100, 500x200 and 1x2000 every 2 s");
  // Measures the dearer matching call: 172 to 180 µs of a node's CPU, against 73 to 83. Off, as the mission load asks
  // for times only. Turn it on if your callers ask for distances. See journal/matching-call.md.
  app.add_flag("--with-distances", options.load.with_distances, "Matching calls ask for distances too");
  // Finds a cluster's capacity. Off, as callers that wait for answers hide latency. Turn it on to size a cluster. The
  // gain is not measured. No journal entry covers the switch itself; the nearest is journal/load-and-verify.md.
  app.add_option("--saturate", options.load.in_flight,
                 "Keep this many calls in flight; the rates then only set the mix")
      ->check(between(1, 100'000));
  app.add_option("--hot-share", options.hot_share, "Share of calls that start in the hot spot")
      ->check(between(0, 1))
      ->capture_default_str();
  app.add_option("--hot-place", options.hot_place, "LON,LAT; by default the largest downtown");
  app.add_option("--seed", options.load.seed, "Decides the calls")->capture_default_str();
}

void add_platform_options(CLI::App& app, Options& options) {
  // Measures the matching call as dispatch sends it. Off, as it also feeds the cluster probes, which one with real
  // traffic must not get. Turn it on to size a test cluster for dispatch. See journal/platform-load.md.
  CLI::Option* platform =
      app.add_flag("--platform", options.platform,
                   "The continent's load, with a fleet that pushes its probes. Matching calls have its 50 nearest "
                   "drivers, and ask for distances")
          ->excludes("--hints", "--trails");
  app.add_option("--drivers", options.drivers, "In its fleet; by default 8 M times the scale, and at least 1,000")
      ->check(between(100, kMostPlatformDrivers))
      ->needs(platform);
  app.add_option("--placing", options.placing,
                 "Its drivers are sent as lone fixes, with a minute's trail, or with hints from Place")
      ->check(CLI::IsMember(kPlacings))
      ->capture_default_str()
      ->needs(platform);
  app.add_option("--rounds", options.rounds, "Matching calls a second in its rounds, whatever the scale")
      ->check(between(0, kMostCallsPerSecond))
      ->needs(platform);
  // Lets the load run against 0.10.0, which has no `via`. Off, as dispatch would send it. Turn it on for an upgrade.
  // See journal/platform-load.md.
  app.add_flag("--without-via", options.without_via, "Its drivers who are finishing are timed from their drop-offs")
      ->needs(platform);
  app.add_option("--shards", options.shards, "Processes that share its drivers and calls, each in a strip of the map")
      ->check(between(1, 1000))
      ->needs(platform)
      ->excludes("--saturate", "--batch");
  app.add_option("--shard", options.shard, "Which of them this is, from 0")->needs(platform);
  app.add_option("--only", options.only, "Send only its fleet's probes and matching calls, or only its other calls")
      ->check(CLI::IsMember({"matching", "others"}))
      ->needs(platform);
}

CLI::Option* add_client_options(CLI::App& app, Options& options) {
  CLI::Option* via =
      app.add_option(
             "--via", options.via,
             "The C++ library, or stock clients that each keep to one --url. With mixed, half speak each protocol")
          ->check(CLI::IsMember({"library", "http", "grpc", "mixed"}))
          ->capture_default_str();
  app.add_option("--clients", options.clients.count, "How many stock clients")
      ->check(between(1, 100'000))
      ->capture_default_str()
      ->needs(via);
  app.add_option("--connections", options.clients.connections, "The most that one HTTP/1.1 client opens")
      ->check(between(1, 10'000))
      ->capture_default_str()
      ->needs(via);
  // Shows what retries do to an overload: they multiply it. Off, as stock clients do not retry unless told to. Turn it
  // on if yours are. See journal/overload.md.
  app.add_option(
         "--retries", options.retries,
         "How often a stock client sends a refused or unavailable call again. By default 0, or 2 with --platform")
      ->check(between(0, 10))
      ->needs(via);
  // Lets stock clients outlive a node, as they would behind a balancer. Off, as it hides which node failed. Turn it on
  // to fail nodes with no real balancer. See journal/platform-load.md.
  app.add_flag(
         "--balanced", options.clients.balanced,
         "Stock clients avoid URLs that are not ready, and retry at any other after 80 ms, within HAProxy's budget")
      ->needs(via);
  // Shows where the time of a call goes. Off, as it writes a file. Turn it on to find out why calls are slow. See
  // journal/where-the-time-goes.md.
  app.add_option("--phases", options.phases, "Write the phases of some of the stock clients' calls to this CSV file");
  return via;
}

void add_options(CLI::App& app, Options& options) {
  add_map_option(app, options.map);
  app.add_option("--avoid", options.load.metric.avoid, "Any of toll, motorway and ferry")->delimiter(',');
  app.add_option_function<std::string>(
      "--depart", [&options](const std::string& text) { options.load.metric.depart_unix_ms = parse_time(text); },
      "When the trips start, such as 2027-01-09T08:00:00+01:00; by default now");
  app.add_option("--profile", options.profiles,
                 "Of the calls. With a list such as car,bicycle, a matrix's drivers have each in turn. By default car, "
                 "or with --platform all of the map's")
      ->delimiter(',');
  options.cluster.add_to(app)->required();
  options.cluster.add_zone_to(app);
  add_mix_options(app, options);
  add_platform_options(app, options);
  CLI::Option* via = add_client_options(app, options);
  add_session_options(app, options.session);
  app.add_option("--start", options.start_unix_s,
                 "The Unix time of the first call. A platform's fleet drives until then");
  // Lets `verify` check the answers. Off, as it writes a file. Turn it on when a run must show exactness too. The gain
  // is not measured. No journal entry covers the switch itself; the nearest is journal/load-and-verify.md.
  CLI::Option* record = app.add_option("--record", options.record, "Write a sample of calls and answers for `verify`");
  app.add_option("--record-rate", options.load.recorded_per_second, "Calls recorded a second")
      ->check(between(0.001, kMostCallsPerSecond))
      ->capture_default_str();
  // Measures what JSON costs: 14.5 µs of a server's CPU for a matching call's transport, against 4.8. Off, as the
  // library sends protobuf. Turn it on if your callers send JSON. See journal/transport.md.
  app.add_flag("--send-json", options.send_json, "Send JSON in place of protobuf");
  // Sends the same load to OSRM's API. Off, as such answers cannot be recorded for `verify`. Turn it on to compare
  // with OSRM. The gain is not measured. See journal/load-and-verify.md.
  app.add_flag("--osrm", options.osrm, "The URL serves OSRM's /table and /route")
      ->excludes(record, via, "--continent", "--platform", "--batch", "--hints", "--trails", "--avoid", "--depart");
  app.add_option("--deadline-ms", options.deadline_ms, "After which a call has failed")
      ->check(between(1, 600'000))
      ->capture_default_str();
  app.add_option("--threads", options.threads,
                 "For the single calls. By default one for 30,000 a second, or 18,000 of stock clients")
      ->check(between(1, 256));
  app.add_option("--matching-threads", options.matching_threads,
                 "Further threads, with connections of their own, for single matching calls. By default one for 7,000 "
                 "a second, if the tool chooses several --threads")
      ->check(between(0, 256))
      ->excludes("--saturate");
  app.footer(kOrderHelp);
}

const Command kLoad{"load", "Call a cluster with the mission's mix, and time the answers", add_options, run_load};

}  // namespace
}  // namespace kestrel::cli::load_command
