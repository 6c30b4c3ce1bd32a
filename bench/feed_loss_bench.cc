// How many pickups of a recorded feed are degraded: as it was, and with most of its drivers lost or late.
#include <fmt/format.h>

#include <deque>

#include "cli/command.h"
#include "ingest/intake/probes.h"
#include "ingest/owner/places_format.h"
#include "probes/probe_reader.h"
#include "snapshot/snapshot.h"
#include "traffic/match/shard.h"

namespace kestrel::bench {
namespace {

using traffic::Places;
using Regions = IdVector<RegionId, Places>;

struct Matched : traffic::Shard::Queued {
  RegionId region;
};

constexpr int64_t kRoundMs = 10'000;
constexpr int64_t kLateMs = to_ms(12min);
constexpr int64_t kDayMs = to_ms(24h);
// A fault begins this often, so at all times of day. It is judged from the time at which its answers are too old.
constexpr int64_t kFaultEveryMs = to_ms(97min);
constexpr int64_t kFaultLastsMs = to_ms(70min);

struct Options {
  std::string probes;
  std::string pickups;
  std::filesystem::path map;
  std::vector<int> left_percents{5, 15};
};

std::vector<traffic::Fix> read_fixes(const std::string& file) {
  probes::ProbeReader reader{LineReader::open(file)};
  std::vector<traffic::Fix> fixes;
  while (const auto row = reader.next()) {
    const v1::Probe probe = value_or_fail(*row);
    if (const Result<traffic::Fix> fix = ingest::to_fix(probe, probe.unix_ms())) fixes.push_back(*fix);
  }
  std::ranges::stable_sort(fixes, {}, &traffic::Fix::unix_ms);
  return fixes;
}

std::span<const traffic::Fix> take_until(std::span<const traffic::Fix>& rest, int64_t unix_ms) {
  const auto taken = rest.first(std::ranges::upper_bound(rest, unix_ms, {}, &traffic::Fix::unix_ms) - rest.begin());
  rest = rest.subspan(taken.size());
  return taken;
}

void play_round(std::span<const Matched> fixes, int64_t now_ms, Regions& regions) {
  for (Places& places : regions) places.pass_time(stamp_from_ms(now_ms));
  for (const Matched& one : fixes) regions[one.region].add(one.fix, now_ms, one.worth, one.under_way);
  for (Places& places : regions) places.close_round();
  for (const Places& places : regions) {
    for (const auto& [neighbour, news] : places.news()) regions[neighbour].add(news);
  }
}

struct Tally {
  // By the way that a seal takes to a query node.
  void ask(const Regions& regions, std::span<const Coordinate> pickups, int64_t now_ms) {
    snapshot::pb::Manifest manifest;
    std::vector<std::optional<Instant>> newest;
    for (const Places& places : regions) {
      const Places::Times times = places.times();
      snapshot::pb::Seal& seal = *manifest.add_seals();
      seal.set_made_unix_ms(now_ms);
      seal.set_fixes_stamp_ms(to_ms(times.newest));
      snapshot::set_places(times.entries, seal);
      newest.emplace_back(Instant{} - 1ms * (now_ms - to_ms(times.newest)));
    }
    const snapshot::PlaceIndex index{manifest, newest};
    ++rounds;
    alarms += index.famine().places != 0;
    for (const Coordinate& pickup : pickups) {
      const snapshot::PlaceIndex::Oldest oldest = index.oldest_of({&pickup, 1});
      ++asked;
      degraded += oldest.unknown || Instant{} - oldest.as_of > snapshot::kDegradedAfter;
    }
  }

  double asked = 0;
  double degraded = 0;
  double rounds = 0;
  double alarms = 0;
};

// A copy of the healthy places, from whose feed most drivers are missing or come late.
struct Fault {
  void play(std::span<const Matched> fixes, int64_t now_ms) {
    std::vector<Matched> sent;
    for (const Matched& one : fixes) {
      if (std::cmp_less(mix64(one.fix.driver + began_ms) % 100, left_percent)) {
        sent.push_back(one);
      } else if (is_late) {
        late.push_back(one);
      }
    }
    for (; !late.empty() && late.front().fix.unix_ms + kLateMs <= now_ms; late.pop_front())
      sent.push_back(late.front());
    play_round(sent, now_ms, regions);
  }

  std::string name() const { return fmt::format("{}% {}", 100 - left_percent, is_late ? "late" : "lost"); }

  Regions regions;
  int64_t began_ms = 0;
  int left_percent = 0;
  bool is_late = false;
  std::deque<Matched> late;
};

class Matchers {
 public:
  explicit Matchers(const map::Map& map) : map_(map) {
    for (const RegionId region : map.regions()) shards_.emplace_back(graphs_.emplace_back(map, region), false);
  }

  std::vector<Matched> match(std::span<const traffic::Fix> fixes, int64_t now_ms) {
    std::vector<Matched> matched;
    for (const RegionId region : map_.regions()) {
      traffic::Shard& shard = shards_[region.value];
      size_t queued = 0;
      for (const traffic::Fix& fix : fixes) {
        if (std::ranges::count(map_.region_grid().near(fix.place), region) == 0) continue;
        shard.add(fix, fix.unix_ms, traffic::Use::kEvidence);
        ++queued;
      }
      shard.advance(stamp_from_ms(now_ms));
      for (size_t i = 0; i < queued; ++i) matched.push_back({shard.queue()[i], region});
      shard.clear_queue();
      shard.output().observations.clear();
    }
    return matched;
  }

 private:
  const map::Map& map_;
  std::deque<traffic::PieceGraph> graphs_;
  std::deque<traffic::Shard> shards_;
};

int run(const Options& options) {
  const map::Map map = map::Map::open(options.map);
  const std::vector<traffic::Fix> all_fixes = read_fixes(options.probes);
  const std::vector<traffic::Fix> all_pickups = read_fixes(options.pickups);
  if (all_fixes.empty()) fail(Code::kInvalidArgument, "{} holds no probes", options.probes);
  std::span fixes{all_fixes};
  std::span pickups{all_pickups};

  Matchers matchers{map};
  Regions healthy;
  for (const RegionId region : map.regions()) healthy.emplace_back(map, region);
  std::vector<Fault> faults;
  std::map<std::string, Tally> tallies;
  const int64_t start_ms = fixes.front().unix_ms;
  for (int64_t now_ms = start_ms + kRoundMs; !fixes.empty(); now_ms += kRoundMs) {
    const int64_t phase_ms = (now_ms - start_ms) % kFaultEveryMs;
    if (phase_ms == 0) {
      faults = {{healthy, now_ms, options.left_percents.front(), true}};
      for (const int left_percent : options.left_percents) faults.push_back({healthy, now_ms, left_percent, false});
    }
    if (phase_ms == kFaultLastsMs) faults.clear();
    std::vector<Coordinate> asked;
    for (const traffic::Fix& pickup : take_until(pickups, now_ms)) {
      if (map.region_grid().at(pickup.place).valid()) asked.push_back(pickup.place);
    }
    const std::string when = now_ms - start_ms < 7 * kDayMs ? "first week, " : "later, ";

    const std::vector<Matched> matched = matchers.match(take_until(fixes, now_ms), now_ms);
    play_round(matched, now_ms, healthy);
    tallies[when + "healthy"].ask(healthy, asked, now_ms);
    for (Fault& fault : faults) {
      fault.play(matched, now_ms);
      if (phase_ms >= to_ms(snapshot::kDegradedAfter)) tallies[when + fault.name()].ask(fault.regions, asked, now_ms);
    }
  }
  for (const auto& [name, tally] : tallies) {
    fmt::print("{:<22} {:7.3f}% of {:.0f} pickups degraded, an alarm {:.2f}% of the time\n", name,
               100 * tally.degraded / tally.asked, tally.asked, 100 * tally.alarms / tally.rounds);
  }
  for (const Places& places : healthy) {
    fmt::print("{} places take {} bytes of a seal\n", places.times().entries.size(),
               ingest::encode_places(places.memory()).size());
  }
  return cli::kExitOk;
}

void add_options(CLI::App& app, Options& options) {
  app.add_option("PROBES", options.probes, "The feed, as for `probes push`")->required();
  app.add_option("--pickups", options.pickups, "Where and when to ask, in the same form")->required();
  app.add_option("--map", options.map)->required();
  app.add_option("--left", options.left_percents,
                 "The percentages of drivers that a loss spares. A delay has the first");
}

const cli::Command kFeedLoss{"feed-loss", "Count the degraded pickups of a recorded feed, healthy and with faults",
                             add_options, run};

}  // namespace
}  // namespace kestrel::bench
