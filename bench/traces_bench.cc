// `kestrel_bench traces`: how often Match gives a simulated trip its length, and how it does on real traces.
#include <fmt/os.h>

#include <ctime>
#include <fstream>

#include "base/text.h"
#include "bench/trips.h"
#include "cli/command.h"
#include "match/trip.h"
#include "support/phone_faults.h"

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
  bool with_faults = false;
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

constexpr float kSure = 0.8F;

bool is_fair(const match::Trip& trip, const Trace& trace) {
  return std::abs(length_m(trip) - trace.length_m) <= std::max(50.0, 0.02 * trace.length_m);
}

bool has_gap(const match::Trip& trip) {
  const auto is_gap = [](const match::Mark& mark) { return mark.way != match::Mark::Way::kFollowed; };
  return trip.lacks_start || trip.lacks_end || std::ranges::any_of(trip.marks, is_gap);
}

// Returns the trips that have no trouble.
std::vector<Trace> score(Trips& trips, const Options& options, int interval_s, fmt::ostream& out) {
  std::vector<Trace> plain;
  Random random{options.seed};
  Share fair, sure, unsure, far_off, far_off_by_stop, needless_gaps;
  std::array<Share, kTroubles> by_trouble;
  TimedMatcher matcher;
  for (int count = 0; count < options.trips; ++count) {
    const auto trouble = static_cast<Trouble>(count % kTroubles);
    const Trace trace = simulate(trips, options, interval_s, trouble, random);
    out.print("{}\n", as_json(trace, interval_s, trouble));
    const match::Trip trip = matcher.match(trips.map, trace.fixes);
    if (trouble == kNone) plain.push_back(trace);
    for (Share* share : {&fair, &by_trouble[trouble], trip.confidence >= kSure ? &sure : &unsure})
      share->add(is_fair(trip, trace));
    if (trouble <= kUTurn) needless_gaps.add(has_gap(trip));
    if (trouble <= kStop)
      (trouble == kStop ? far_off_by_stop : far_off).add(std::abs(length_m(trip) / trace.length_m - 1) > 0.1);
  }
  fmt::print("every {:2} s: {:.1f}% fair;", interval_s, fair.percent());
  for (size_t trouble = 0; trouble < kTroubles; ++trouble)
    fmt::print(" {} {:.0f}%,", kTroubleNames[trouble], by_trouble[trouble].percent());
  fmt::print(" over 10% off {:.1f}%, with a stop {:.1f}%;", far_off.percent(), far_off_by_stop.percent());
  fmt::print(" gaps with no fault {:.1f}%;", needless_gaps.percent());
  fmt::print(" of {} sure {:.0f}%, of the others {:.0f}%; {:.1f} µs a fix\n", sure.all, sure.percent(),
             unsure.percent(), matcher.us_a_fix());
  return plain;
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

using RealTraces = std::vector<std::vector<match::Fix>>;

RealTraces read_porto(const std::filesystem::path& file) {
  RealTraces traces;
  std::ifstream rows{file};
  for (std::string row; std::getline(rows, row);) {
    if (std::vector<match::Fix> fixes = fixes_in(row); fixes.size() >= 2) traces.push_back(std::move(fixes));
  }
  return traces;
}

// A real trace has no true length. Those that seem sound get the length that they are matched to with no fault.
std::vector<Trace> sound_traces(const map::Map& map, const RealTraces& traces) {
  const auto leaps = [](const match::Fix& from, const match::Fix& to) {
    return distance_m(from.place, to.place) > 600;
  };
  std::vector<Trace> sound;
  for (const std::vector<match::Fix>& fixes : traces) {
    const match::Trip trip = value_or_fail(match::match_trip(map, fixes));
    if (std::ranges::adjacent_find(fixes, leaps) == fixes.end() && !has_gap(trip) && length_m(trip) >= 1000)
      sound.push_back({fixes, length_m(trip)});
  }
  return sound;
}

void score_faults(const map::Map& map, std::span<const Trace> traces, uint64_t seed) {
  for (const auto& [name, spoil] : test::PhoneFaults::kKinds) {
    Share over, under, unmarked, fair, sure, gaps;
    TimedMatcher matcher;
    for (Trace trace : traces) {
      if (trace.fixes.size() < test::PhoneFaults::kLeastFixes) continue;
      Random random{seed, std::bit_cast<uint64_t>(trace.fixes.front().place)};
      spoil(trace.fixes, random);
      const match::Trip trip = matcher.match(map, trace.fixes);
      const double off_m = length_m(trip) - trace.length_m;
      over.add(off_m > 500);
      under.add(off_m < -500);
      unmarked.add(std::abs(off_m) > 500 && !has_gap(trip) && trip.confidence >= 0.5F);
      gaps.add(has_gap(trip));
      fair.add(is_fair(trip, trace));
      if (trip.confidence >= kSure) sure.add(is_fair(trip, trace));
    }
    fmt::print(
        "{:30} of {}, over 500 m long {:4.1f}%, short {:4.1f}%, unmarked {:4.1f}%; gaps {:3.0f}%; fair {:4.1f}%, "
        "of {:4} sure {:3.0f}%; {:.1f} µs a fix\n",
        name, over.all, over.percent(), under.percent(), unmarked.percent(), gaps.percent(), fair.percent(), sure.all,
        sure.percent(), matcher.us_a_fix());
  }
}

void match_porto(const map::Map& map, const RealTraces& traces, bool keeps_to_roads, fmt::ostream& out) {
  Share whole, too_long, too_short, used;
  TimedMatcher matcher;
  for (const std::vector<match::Fix>& fixes : traces) {
    const match::Trip trip = matcher.match(map, fixes, keeps_to_roads);
    whole.add(!trip.marks.empty() && std::ranges::count(trip.marks, match::Mark::Way::kNoRoad, &match::Mark::way) == 0);
    double line_m = 0;
    for (size_t at = 1; at < fixes.size(); ++at) line_m += distance_m(fixes[at - 1].place, fixes[at].place);
    too_long.add(length_m(trip) > 1.1 * line_m + 300);
    too_short.add(length_m(trip) < 0.9 * line_m - 300);
    if (!keeps_to_roads)
      out.print(R"({{"line":{:.0f},"metres":{:.0f},"confidence":{:.3f}}})"
                "\n",
                line_m, length_m(trip), trip.confidence);
    used.so += trip.marks.size();
    used.all += fixes.size();
  }
  fmt::print(
      "{} real traces{}: {:.1f}% in one piece, {:.1f}% far longer than their line, {:.1f}% far shorter, "
      "{:.1f}% of fixes used; {:.1f} µs a fix\n",
      whole.all, keeps_to_roads ? ", kept to roads" : "", whole.percent(), too_long.percent(), too_short.percent(),
      used.percent(), matcher.us_a_fix());
}

int run(const Options& options) {
  Trips trips{options.map, options.seed};
  fmt::ostream out = fmt::output_file(options.out);
  for (const int interval_s : options.intervals_s) {
    if (options.trips == 0) break;
    const std::vector<Trace> plain = score(trips, options, interval_s, out);
    if (options.with_faults) score_faults(trips.map, plain, options.seed);
  }
  if (options.porto.empty()) return cli::kExitOk;
  const RealTraces real = read_porto(options.porto);
  for (const bool keeps_to_roads : {false, true}) match_porto(trips.map, real, keeps_to_roads, out);
  if (options.with_faults) score_faults(trips.map, sound_traces(trips.map, real), options.seed);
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
  app.add_flag("--with-faults", options.with_faults, "Also scores the trips with each fault of a phone added");
  app.add_option("--out", options.out, "Gets the simulated trips, for bench/valhalla.cjs, and the real ones' lengths");
  app.add_option("--porto", options.porto, "Real traces, as in the ECML/PKDD 2015 taxi challenge")
      ->check(CLI::ExistingFile);
}

const cli::Command kTraces{"traces", "Score and time matching whole traces", add_options, run};

}  // namespace
}  // namespace kestrel::bench
