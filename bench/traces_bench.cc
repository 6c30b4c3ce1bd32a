// `kestrel_bench traces`: how often Match gives a simulated trip its length, and how it does on real traces.
#include <fmt/os.h>

#include <ctime>
#include <fstream>

#include "base/text.h"
#include "bench/trips.h"
#include "cli/command.h"
#include "match/trip.h"

namespace kestrel::bench {
namespace {

struct Options {
  std::filesystem::path map;
  uint64_t seed = 1;
  int trips = 1000;
  std::vector<int> intervals_s{4, 15, 30};
  std::pair<double, double> error_m{4, 15};
  bool with_motion = false;
  std::string out = "/dev/null";
  std::filesystem::path porto;
};

enum Trouble : uint8_t { kNone, kStop, kUTurn, kOutliers, kTunnel, kTroubles };
constexpr std::array<std::string_view, kTroubles> kTroubleNames{"none", "stop", "u_turn", "outliers", "tunnel"};

struct Trace {
  std::vector<match::Fix> fixes;
  double length_m = 0;
};

// Two fastest routes, so that the whole is none.
std::vector<test::Moment> drive_somewhere(Trips& trips, bool turns_round, Random& random) {
  while (true) {
    const std::optional<Course> first = trips.course_from(trips.places.anywhere(random), 500, 2500, random);
    if (!first) continue;
    const map::Position halt = turns_round ? map::turned_round(trips.map, first->end) : first->end;
    if (!halt.segment.valid()) continue;
    const std::optional<Course> second = trips.course_from(halt, 500, 2500, random);
    const auto doubles_back = [&](const Course& course) {
      const auto road_of = [&](SegmentId id) { return trips.map.segment(id).road; };
      return std::ranges::adjacent_find(course.segments, {}, road_of) != course.segments.end();
    };
    if (second && !doubles_back(*first) && !doubles_back(*second))
      return test::drive(trips.map, std::array{first->path(), second->path()}, random);
  }
}

Trace simulate(Trips& trips, const Options& options, int interval_s, Trouble trouble, Random& random) {
  std::vector<test::Moment> moments = drive_somewhere(trips, trouble == kUTurn, random);
  if (trouble == kStop) {
    const auto halt = std::ranges::find(moments.begin() + 10, moments.end() - 1, 0, &test::Moment::speed_m_s);
    moments.insert(halt, 120 + random.below(480), test::Moment{*halt});
  }
  const size_t dark_s = trouble == kTunnel ? std::min(45 + random.below(75), moments.size() / 2) : 0;
  const size_t dark_from_s = 1 + random.below(moments.size() - dark_s - 1);
  using enum test::Gps::Gives;
  test::Gps gps{random.uniform(options.error_m.first, options.error_m.second), options.with_motion ? kHeading : kPlace,
                random};
  Trace trace;
  for (size_t second = 0; second < moments.size() + interval_s - 1; second += interval_s) {
    if (second >= dark_from_s && second < dark_from_s + dark_s) continue;
    const test::Moment& now = moments[std::min(second, moments.size() - 1)];
    trace.fixes.push_back(gps.read(map::pose_at(trips.map, now.position), now.speed_m_s, kTripStartMs + 1000 * second));
    trace.length_m = now.driven_m;
  }
  for (size_t left = trouble == kOutliers ? 1 + trace.fixes.size() / 40 : 0; left > 0; --left) {
    Coordinate& place = trace.fixes[random.below(trace.fixes.size())].place;
    place = sim::scatter(place, random.uniform(50, 300), random);
  }
  return trace;
}

std::string as_json(const Trace& trace, int interval_s, Trouble trouble) {
  std::vector<std::string> fixes;
  fixes.reserve(trace.fixes.size());
  for (const match::Fix& fix : trace.fixes)
    fixes.push_back(fmt::format("[{},{},{}]", fix.place.lon(), fix.place.lat(), fix.unix_ms / 1000));
  return fmt::format(R"({{"interval":{},"trouble":"{}","metres":{:.1f},"fixes":[{}]}})", interval_s,
                     kTroubleNames[trouble], trace.length_m, fmt::join(fixes, ","));
}

struct Share {
  void add(bool is_so) { ++all, so += is_so ? 1 : 0; }
  double percent() const { return 100.0 * so / std::max(all, 1); }

  int so = 0;
  int all = 0;
};

struct TimedMatcher {
  match::Trip match(const map::Map& map, std::span<const match::Fix> trace, bool keeps_to_roads = false) {
    const std::clock_t start = std::clock();
    match::Trip trip = value_or_fail(match::match_trip(map, trace, keeps_to_roads));
    ticks += std::clock() - start;
    fixes += trace.size();
    return trip;
  }
  double us_a_fix() const { return static_cast<double>(ticks) * 1e6 / CLOCKS_PER_SEC / static_cast<double>(fixes); }

  std::clock_t ticks = 0;
  size_t fixes = 0;
};

double length_m(const match::Trip& trip) { return static_cast<double>(trip.length_cm()) / 100; }

void score(Trips& trips, const Options& options, int interval_s, fmt::ostream& out) {
  constexpr float kSure = 0.8F;
  Random random{options.seed};
  Share fair, sure, unsure, far_off, far_off_by_stop;
  std::array<Share, kTroubles> by_trouble;
  TimedMatcher matcher;
  for (int count = 0; count < options.trips; ++count) {
    const auto trouble = static_cast<Trouble>(count % kTroubles);
    const Trace trace = simulate(trips, options, interval_s, trouble, random);
    out.print("{}\n", as_json(trace, interval_s, trouble));
    const match::Trip trip = matcher.match(trips.map, trace.fixes);
    const bool is_fair = std::abs(length_m(trip) - trace.length_m) <= std::max(50.0, 0.02 * trace.length_m);
    for (Share* share : {&fair, &by_trouble[trouble], trip.confidence >= kSure ? &sure : &unsure}) share->add(is_fair);
    if (trouble <= kStop)
      (trouble == kStop ? far_off_by_stop : far_off).add(std::abs(length_m(trip) / trace.length_m - 1) > 0.1);
  }
  fmt::print("every {:2} s: {:.1f}% fair;", interval_s, fair.percent());
  for (size_t trouble = 0; trouble < kTroubles; ++trouble)
    fmt::print(" {} {:.0f}%,", kTroubleNames[trouble], by_trouble[trouble].percent());
  fmt::print(" over 10% off {:.1f}%, with a stop {:.1f}%;", far_off.percent(), far_off_by_stop.percent());
  fmt::print(" of {} sure {:.0f}%, of the others {:.0f}%; {:.1f} µs a fix\n", sure.all, sure.percent(),
             unsure.percent(), matcher.us_a_fix());
}

// A row ends in "[[lon,lat],...]", with a fix every 15 s.
std::vector<match::Fix> fixes_in(std::string_view row) {
  std::vector<match::Fix> fixes;
  for (const std::string_view item : split(row, '[')) {
    if (const Result<Coordinate> place = parse_place(item.substr(0, item.find(']'))))
      fixes.push_back({kTripStartMs + 15'000 * std::ssize(fixes), *place});
  }
  return fixes;
}

void match_porto(const map::Map& map, const std::filesystem::path& file, bool keeps_to_roads) {
  Share whole, too_long, used;
  TimedMatcher matcher;
  std::ifstream rows{file};
  for (std::string row; std::getline(rows, row);) {
    const std::vector<match::Fix> fixes = fixes_in(row);
    if (fixes.size() < 2) continue;
    const match::Trip trip = matcher.match(map, fixes, keeps_to_roads);
    whole.add(!trip.marks.empty() && std::ranges::count(trip.marks, match::Mark::Way::kNoRoad, &match::Mark::way) == 0);
    double line_m = 0;
    for (size_t at = 1; at < fixes.size(); ++at) line_m += distance_m(fixes[at - 1].place, fixes[at].place);
    too_long.add(length_m(trip) > 1.1 * line_m + 300);
    used.so += trip.marks.size();
    used.all += fixes.size();
  }
  fmt::print(
      "{} real traces{}: {:.1f}% in one piece, {:.1f}% far longer than their line, "
      "{:.1f}% of fixes used; {:.1f} µs a fix\n",
      whole.all, keeps_to_roads ? ", kept to roads" : "", whole.percent(), too_long.percent(), used.percent(),
      matcher.us_a_fix());
}

int run(const Options& options) {
  Trips trips{options.map, options.seed};
  fmt::ostream out = fmt::output_file(options.out);
  for (const int interval_s : options.intervals_s) {
    if (options.trips > 0) score(trips, options, interval_s, out);
  }
  for (const bool keeps_to_roads : {false, true}) {
    if (!options.porto.empty()) match_porto(trips.map, options.porto, keeps_to_roads);
  }
  return cli::kExitOk;
}

void add_options(CLI::App& app, Options& options) {
  app.option_defaults()->always_capture_default();
  app.add_option("--map", options.map, "A map from `kestrel map build`")->required();
  app.add_option("--seed", options.seed, "Picks the traffic, the trips and their GPS errors");
  app.add_option("--trips", options.trips, "Simulated trips for each line");
  app.add_option("--intervals", options.intervals_s, "Seconds between fixes")->check(CLI::PositiveNumber);
  app.add_option("--error", options.error_m, "The least and the most GPS error of a trip, in metres on each axis");
  // Off, so that other matchers get the same evidence. Turn it on to see what that gains: journal/trips-from-traces.md.
  app.add_flag("--with-motion", options.with_motion, "Fixes have a heading, a speed and an accuracy");
  app.add_option("--out", options.out, "Gets the simulated trips, for bench/valhalla.cjs");
  app.add_option("--porto", options.porto, "Real traces, as in the ECML/PKDD 2015 taxi challenge")
      ->check(CLI::ExistingFile);
}

const cli::Command kTraces{"traces", "Score and time matching whole traces", add_options, run};

}  // namespace
}  // namespace kestrel::bench
