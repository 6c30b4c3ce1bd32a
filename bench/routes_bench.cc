// `kestrel_bench routes`: alternatives, steps and isochrones, between the ends of real trips.
#include <fstream>
#include <numeric>

#include "bench/trips.h"
#include "cli/command.h"
#include "overlay/labels.h"
#include "query/isochrone/isochrone_job.h"
#include "query/matrix/matrix_job.h"
#include "query/polygons.h"

namespace kestrel::bench {
namespace {

struct Options {
  std::filesystem::path map;
  std::filesystem::path porto;
  uint64_t seed = 1;
  std::pair<int, int> rows{0, INT_MAX};
  size_t isochrones = 40;
};

// In ms of CPU.
class Times {
 public:
  auto of(const auto& work) {
    const double start = now();
    auto result = work();
    all_.push_back(now() - start);
    return result;
  }
  std::string summary() {
    std::ranges::sort(all_);
    return fmt::format("mean {:.3f} ms, p99 {:.3f}", std::reduce(all_.begin(), all_.end()) / all_.size(),
                       all_[all_.size() * 99 / 100]);
  }

 private:
  static double now() { return 1e3 * static_cast<double>(std::clock()) / CLOCKS_PER_SEC; }

  std::vector<double> all_;
};

// Those whose fastest route is over 3 km long. A row ends in "[[lon,lat],...]".
std::vector<v1::RouteRequest> long_trips(Trips& trips, const Options& options) {
  std::vector<v1::RouteRequest> requests;
  std::ifstream rows{options.porto};
  std::string row;
  for (int number = 0; number < options.rows.second && std::getline(rows, row); ++number) {
    if (number < options.rows.first || row.find("[[") == std::string::npos) continue;
    v1::RouteRequest request;
    for (const size_t at : {row.find("[[") + 2, row.rfind('[') + 1})
      client::write_fix({0, value_or_fail(parse_place(row.substr(at, row.find(']', at) - at)))}, *request.add_points());
    const Result<v1::RouteResponse> route = trips.answer<query::RouteJob>(request);
    if (route && route->distance_m() > 3000) requests.push_back(request);
  }
  return requests;
}

void score_alternatives(Trips& trips, std::vector<v1::RouteRequest> requests, uint32_t wanted) {
  Times times;
  std::array<double, 3> percent{};
  for (v1::RouteRequest& request : requests) {
    request.set_alternatives(wanted);
    const int found = times.of([&] { return trips.answer<query::RouteJob>(request); })->alternatives_size();
    for (int i = 0; i < found; ++i) percent[i] += 100.0 / requests.size();
  }
  fmt::print("{} alternatives for {} trips: one, two and three for {:.1f}%; {}\n", wanted, requests.size(),
             fmt::join(percent, "%, "), times.summary());
}

void score_steps(Trips& trips, std::vector<v1::RouteRequest> requests) {
  Times times;
  double all = 0, unnamed = 0, silent = 0;
  for (v1::RouteRequest& request : requests) {
    request.set_with_steps(true);
    const Result<v1::RouteResponse> route = times.of([&] { return trips.answer<query::RouteJob>(request); });
    for (const v1::Step& step : route->legs(0).steps()) {
      if (!step.type().ends_with("ramp") && step.type() != "fork" && step.type() != "merge") continue;
      ++all;
      unnamed += int{step.name().empty()};
      silent += int{step.name().empty() && step.destinations().empty() && step.exits().empty()};
    }
  }
  fmt::print("{} ramps, forks and merges: {:.1f}% have no name, and {:.1f}% no exit or destination either; {}\n", all,
             100 * unnamed / all, 100 * silent / all, times.summary());
}

// Each metre of road is as likely.
v1::Point road_point(const Trips& trips, Random& random) {
  constexpr uint64_t kLongRoadCm = 200'000;
  while (true) {
    const SegmentId id{random.below(trips.map.segments().size())};
    const map::Segment& segment = trips.map.segment(id);
    if (random.below(kLongRoadCm) < segment.length_cm && !segment.has(map::Segment::kCopy) &&
        id < map::opposite_of(trips.map, id))
      return trips.point_at({id, static_cast<uint16_t>(random.below(65536))}, false);
  }
}

void score_isochrones(Trips& trips, std::span<const v1::RouteRequest> starts, int seconds, bool inbound,
                      Random& random) {
  constexpr int kPoints = 2000;
  Times times;
  double agreed = 0, either = 0, both = 0, bytes = 0;
  for (const v1::RouteRequest& start : starts) {
    v1::IsochroneRequest request;
    *request.mutable_point() = start.points(0);
    request.add_seconds(seconds);
    request.set_inbound(inbound);
    const std::string geojson = times.of([&] { return trips.answer<query::IsochroneJob>(request); })->geojson();
    const test::Polygons area{geojson};
    bytes += geojson.size();
    v1::MatrixRequest matrix;
    *(inbound ? matrix.add_targets() : matrix.add_sources()) = request.point();
    auto& others = inbound ? *matrix.mutable_sources() : *matrix.mutable_targets();
    while (others.size() < kPoints) *others.Add() = road_point(trips, random);
    const Result<v1::MatrixResponse> exact = trips.answer<query::MatrixJob>(matrix);
    for (int i = 0; i < kPoints; ++i) {
      const bool in_time = exact->durations_ms(i) >= 0 && exact->durations_ms(i) <= 1000 * seconds;
      const bool inside = area.contain(client::place_of(others[i]));
      agreed += int{in_time == inside};
      either += int{in_time || inside};
      both += int{in_time && inside};
    }
  }
  fmt::print(
      "{} s {}: {:.2f}% of road points agree, and {:.2f}% of the {:.0f}% that either puts inside; {:.0f} kB; {}\n",
      seconds, inbound ? "inbound" : "outbound", 100 * agreed / kPoints / starts.size(), 100 * both / either,
      100 * either / kPoints / starts.size(), bytes / 1000 / starts.size(), times.summary());
}

int run(const Options& options) {
  Trips trips{options.map, options.seed};
  if (options.seed == 0) trips.costs = test::all_costs(trips.map, test::free_flow_weights(trips.map));
  const std::vector<v1::RouteRequest> requests = long_trips(trips, options);
  if (requests.empty()) fail(Code::kInvalidArgument, "no trip in those rows is over 3 km long on this map");
  for (const bool with_labels : {false, true}) {
    fmt::print("{} labels:\n", with_labels ? "With" : "Without");
    for (const auto& costs : trips.costs.regions) {
      if (with_labels)
        trips.costs.labels.add(make_labels(std::make_shared<overlay::LabelLayout>(costs->shared_layout()), costs));
    }
    for (const uint32_t wanted : {0, 1, 3}) score_alternatives(trips, requests, wanted);
  }
  score_steps(trips, requests);
  Random random{options.seed};
  const auto starts = std::span{requests}.first(std::min(options.isochrones, requests.size()));
  for (const int seconds : {300, 900}) {
    for (const bool inbound : {false, true}) {
      if (!starts.empty()) score_isochrones(trips, starts, seconds, inbound, random);
    }
  }
  return cli::kExitOk;
}

void add_options(CLI::App& app, Options& options) {
  app.option_defaults()->always_capture_default();
  app.add_option("--map", options.map, "A map from `kestrel map build`")->required();
  app.add_option("--porto", options.porto, "Real traces, as in the ECML/PKDD 2015 taxi challenge")
      ->required()
      ->check(CLI::ExistingFile);
  app.add_option("--rows", options.rows, "The first row of those to use, and the one after the last");
  app.add_option("--seed", options.seed, "Picks the traffic; 0 is free flow");
  app.add_option("--isochrones", options.isochrones, "Points for each line");
}

const cli::Command kRoutes{"routes", "Score and time alternatives, steps and isochrones", add_options, run};

}  // namespace
}  // namespace kestrel::bench
