// `kestrel_bench trails`: what a driver's last fixes gain in matching calls and in Navigate, and what they cost.
#include <ctime>
#include <set>

#include "bench/trips.h"
#include "cli/command.h"
#include "query/matrix/matrix_job.h"
#include "query/navigate/navigate_job.h"
#include "tools/sim/car.h"

namespace kestrel::bench {
namespace {

using Gives = test::Gps::Gives;

constexpr int kDrivers = 50;
constexpr int kWarmUpS = 120;
constexpr int64_t kMuchWorseMs = 30'000;

struct Options {
  std::filesystem::path map;
  uint64_t seed = 1;
  int pickups = 2000;
  int trips = 200;
  int interval_s = 4;
  size_t trail = 15;
  double within_m = 1000;
};

struct Phones {
  std::string name() const {
    constexpr std::array kNames{"place only", "accuracy", "no heading", "heading", "wild heading"};
    return fmt::format("{:2} m, {:12}", error_m, kNames[static_cast<size_t>(gives)]);
  }

  double error_m;
  Gives gives;
};
constexpr Phones kPhones[] = {{4, Gives::kHeading},  {8, Gives::kHeading},     {15, Gives::kHeading},
                              {30, Gives::kHeading}, {4, Gives::kPlace},       {15, Gives::kSpeed},
                              {15, Gives::kPlace},   {30, Gives::kSpeed},      {30, Gives::kAccuracy},
                              {30, Gives::kPlace},   {15, Gives::kWildHeading}};

// The last of some fixes, with up to `trail` of those before it.
v1::Point point_of(std::span<const match::Fix> fixes, size_t trail) {
  v1::Point point;
  client::write_fix(fixes.back(), point);
  for (const match::Fix& fix : fixes.first(fixes.size() - 1).last(std::min(trail, fixes.size() - 1)))
    client::write_fix(fix, *point.add_trail());
  return point;
}

class Pickups {
 public:
  Pickups(Trips& trips, const Options& options) : trips_(trips), options_(options) {}

  void run(Phones phones) {
    Random random{options_.seed};
    Tally alone, followed, again;
    for (int pickup = 0; pickup < options_.pickups; ++pickup) {
      v1::MatrixRequest call;
      *call.add_targets() = trips_.point_at(trips_.places.anywhere(random), false);
      std::vector<map::Snap> drivers;
      while (drivers.size() < kDrivers) add_driver(phones, random, call, drivers);
      const std::vector<int64_t> true_ms = true_times(drivers, call.targets(0));
      choose(call, true_ms, followed);
      choose(call, true_ms, again);
      for (v1::Point& source : *call.mutable_sources()) source.clear_trail();
      choose(call, true_ms, alone);
    }
    const double calls = options_.pickups;
    fmt::print(
        "pickups, {}: winner over 30 s worse {:4.1f}% alone, {:4.1f}% with trails; times over 30 s off {:5.2f}% and "
        "{:5.2f}%; {:.0f} and {:.0f} µs, then {:.0f}\n",
        phones.name(), 100 * alone.much_worse / calls, 100 * followed.much_worse / calls,
        100 * alone.far_off / (calls * kDrivers), 100 * followed.far_off / (calls * kDrivers), alone.us / calls,
        followed.us / calls, again.us / calls);
  }

 private:
  struct Tally {
    int much_worse = 0;
    int far_off = 0;
    double us = 0;
  };

  void add_driver(Phones phones, Random& random, v1::MatrixRequest& call, std::vector<map::Snap>& drivers) const {
    const map::Map& map = trips_.map;
    const auto start = trips_.places.around(client::place_of(call.targets(0)), 0, options_.within_m, random);
    sim::Car car{map, start.value_or(trips_.places.anywhere(random)), sim::Habit::kDriving, 5000, random};
    test::Gps gps{phones.error_m, phones.gives, random};
    std::vector<match::Fix> fixes;
    for (int second = 0; second < kWarmUpS; second += options_.interval_s) {
      const int64_t unix_ms = kTripStartMs + 1000 * second;
      car.end_trip_if_due(map, options_.interval_s, random);
      if (!car.drive(world_, unix_ms, options_.interval_s, random)) return;
      fixes.push_back(gps.read(map::pose_at(map, car.position(map)), car.speed_mps(), unix_ms));
    }
    *call.add_sources() = point_of(fixes, options_.trail);
    const map::Position position{map.original_of(car.segment()), car.position(map).offset};
    drivers.push_back({.place = map::pose_at(map, position).place, .count = 1, .slots = {position}});
  }

  std::vector<int64_t> true_times(std::span<const map::Snap> drivers, const v1::Point& pickup) {
    const map::Snap placed = map::snap(trips_.map, client::pin_of(pickup));
    const query::Side sources{trips_.map, drivers, overlay::Direction::kFromSource};
    const query::Side target{trips_.map, {&placed, 1}, overlay::Direction::kToTarget};
    const overlay::Matrix matrix =
        trips_.search.matrix(trips_.costs, query::span_of(sources.ends()), query::span_of(target.ends()), false);
    std::vector<int64_t> times_ms(drivers.size(), overlay::kNoPath);
    for (size_t pair = 0; pair < matrix.times_ms.size(); ++pair) {
      int64_t& least_ms = times_ms[pair / target.parts().size()];
      least_ms = std::min<int64_t>(least_ms, matrix.times_ms[pair]);
    }
    return times_ms;
  }

  void choose(const v1::MatrixRequest& call, const std::vector<int64_t>& true_ms, Tally& tally) {
    const std::clock_t start = std::clock();
    const v1::MatrixResponse reply = value_or_fail(trips_.answer<query::MatrixJob>(call));
    tally.us += static_cast<double>(std::clock() - start) * 1e6 / CLOCKS_PER_SEC;
    const auto& times = reply.durations_ms();
    const auto winner = std::min_element(times.begin(), times.end(), std::less<uint32_t>{}) - times.begin();
    for (int i = 0; i < kDrivers; ++i) tally.far_off += std::abs(times[i] - true_ms[i]) > kMuchWorseMs ? 1 : 0;
    tally.much_worse += true_ms[winner] > std::ranges::min(true_ms) + kMuchWorseMs ? 1 : 0;
  }

  Trips& trips_;
  const Options& options_;
  const sim::World world_{trips_.places, options_.seed};
};

class Navigation {
 public:
  enum class Sends : uint8_t { kPoint, kAccuracy, kTrail };

  Navigation(Trips& trips, const Options& options) : trips_(trips), options_(options) {}

  void run(Phones phones, Sends sends) {
    Random random{options_.seed};
    int falsely_off = 0, falsely_changed = 0;
    std::vector<int> delays_s;
    while (std::ssize(delays_s) < options_.trips) {
      const map::Position start = trips_.places.anywhere(random);
      const std::optional<Course> route = trips_.course_from(start, 2000, 6000, random);
      if (!route) continue;
      const size_t fork = random.below(route->segments.size());
      const std::optional<Course> other = leave_after(*route, fork, random);
      if (!other) continue;
      const Advice kept = drive(*route, *route, phones, sends, random);
      falsely_off += kept.is_falsely_off ? 1 : 0;
      falsely_changed += kept.is_falsely_changed ? 1 : 0;
      delays_s.push_back(drive(*route, *other, phones, sends, random).delay_s);
    }
    std::ranges::sort(delays_s);
    constexpr std::array kNames{"the point", "its accuracy", "its trail"};
    fmt::print(
        "navigate, {}, {:12}: of {} trips {} falsely off route, {} told to change; a departure shows in {} s, "
        "nine in ten in {} s\n",
        phones.name(), kNames[static_cast<size_t>(sends)], options_.trips, falsely_off, falsely_changed,
        delays_s[delays_s.size() / 2], delays_s[delays_s.size() * 9 / 10]);
  }

 private:
  struct Advice {
    bool is_falsely_off = false;
    bool is_falsely_changed = false;
    int delay_s = 0;
  };

  std::optional<Course> leave_after(const Course& route, size_t fork, Random& random) {
    std::optional<Course> other = trips_.course_from({route.segments[fork], map::Position::kEnd}, 1000, 2000, random);
    if (!other || other->segments.size() < 2 || fork + 1 == route.segments.size() ||
        other->segments[1] == route.segments[fork + 1]) {
      return std::nullopt;
    }
    other->segments.insert(other->segments.begin(), route.segments.begin(), route.segments.begin() + fork);
    other->start = route.start;
    return other;
  }

  Advice drive(const Course& route, const Course& driven, Phones phones, Sends sends, Random& random) {
    v1::NavigateRequest call;
    *call.mutable_destination() = trips_.point_at(route.end, true);
    for (const SegmentId id : route.segments) call.add_segments(id.value);
    call.set_map(trips_.map.id());
    const std::vector<test::Moment> moments = test::drive(trips_.map, std::array{driven.path()}, random);
    const std::set<SegmentId> on_route(route.segments.begin(), route.segments.end());
    const auto is_on_route = [&](const test::Moment& at) { return on_route.contains(at.position.segment); };
    const auto leaves_s = std::ranges::find_if_not(moments, is_on_route) - moments.begin();
    test::Gps gps{phones.error_m, phones.gives, random};
    std::vector<match::Fix> fixes;
    Advice advice;
    for (int second = 0; second < std::ssize(moments); second += options_.interval_s) {
      const test::Moment& now = moments[second];
      fixes.push_back(gps.read(map::pose_at(trips_.map, now.position), now.speed_m_s, kTripStartMs + 1000 * second));
      *call.mutable_position() = point_of(fixes, sends == Sends::kTrail ? options_.trail : 0);
      if (sends == Sends::kPoint) call.mutable_position()->clear_accuracy();
      const Result<v1::NavigateResponse> reply = trips_.answer<query::NavigateJob>(call);
      const bool is_off = !reply || reply->current().problem() == "off_route";
      advice.delay_s = second - leaves_s;
      if (is_off && second >= leaves_s) break;
      advice.is_falsely_off |= is_off;
      advice.is_falsely_changed |= is_off || reply->change_route();
      if (is_off) continue;
      call.mutable_segments()->erase(call.segments().begin(),
                                     call.segments().begin() + reply->current().segments_passed());
    }
    return advice;
  }

  Trips& trips_;
  const Options& options_;
};

int run(const Options& options) {
  Trips trips{options.map, options.seed};
  for (const Phones phones : kPhones) {
    if (options.pickups > 0) Pickups{trips, options}.run(phones);
  }
  using enum Navigation::Sends;
  for (const Phones phones : kPhones) {
    for (const auto sends : {kPoint, kAccuracy, kTrail}) {
      if (options.trips > 0 && (sends != kAccuracy || phones.gives != Gives::kPlace))
        Navigation{trips, options}.run(phones, sends);
    }
  }
  return cli::kExitOk;
}

void add_options(CLI::App& app, Options& options) {
  app.option_defaults()->always_capture_default();
  app.add_option("--map", options.map, "A map from `kestrel map build`")->required();
  app.add_option("--seed", options.seed, "Picks the traffic, the drivers and their GPS errors");
  app.add_option("--pickups", options.pickups, "Matching calls for each line");
  app.add_option("--trips", options.trips, "Navigated trips for each line");
  app.add_option("--interval", options.interval_s, "Seconds between fixes")->check(CLI::PositiveNumber);
  app.add_option("--trail", options.trail, "The fixes in a trail");
  app.add_option("--within", options.within_m, "Metres from a pickup to the furthest of its 50 drivers");
}

const cli::Command kTrails{"trails", "Score and time placing drivers by their trails", add_options, run};

}  // namespace
}  // namespace kestrel::bench
