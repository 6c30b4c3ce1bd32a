// `kestrel_bench takeovers`: compares an owner that goes on with one that starts from its summary, on a simulated
// fleet. journal/summary-takeovers.md has the figures.
#include <tbb/parallel_for.h>
#include <tbb/task_group.h>

#include <atomic>
#include <cmath>
#include <ranges>

#include "cli/command.h"
#include "ingest/owner/checkpoint_format.h"
#include "ingest/owner/evidence_format.h"
#include "snapshot/format.h"
#include "tools/check/score/local_engine.h"
#include "tools/check/score/planted_sites.h"
#include "tools/sim/demand.h"
#include "tools/sim/simulation.h"

namespace kestrel::bench {
namespace {

constexpr int64_t kFirstUnixMs = 1'800'000'000'000;
constexpr int kRoundS = 5;
// Planted jams last from 300 to 630 s, so an owner changes as they form, while they last, and just before they clear.
constexpr int kJamsFromS = 300;
constexpr std::array kTakeoversS{340, 450, 600};
constexpr std::array kAfterS{5, 15, 30, 60, 90, 150};
constexpr int kFixEveryS = 4;
constexpr size_t kTrips = 1000;

struct TakeoverOptions {
  std::filesystem::path map;
  uint64_t seed = 1;
  int worlds = 1;
  double drivers_per_segment = 0.1;
  bool has_no_jams = false;
  int replay_s = 0;
  int outage_s = 0;
  bool is_control = false;
};

int64_t unix_ms_at(int second) { return kFirstUnixMs + int64_t{1000} * second; }

// One owner's weights for the whole map, and which segments it calls jammed.
struct Verdicts {
  explicit Verdicts(const map::Map& map) : weights(map.segments().size()), jammed(map.segments().size()) {}

  void note(const map::Map& map, RegionId region, const traffic::Estimate& estimate) {
    for (size_t index = 0; const SegmentId id : map.region(region).segments) {
      weights[id] = map.weight(id, estimate.speeds[index]).with(estimate.waits[index]);
      jammed[id] = estimate.evidence[index++] == traffic::kJamEvidence ? 1 : 0;
    }
  }

  IdVector<SegmentId, map::Weight> weights;
  IdVector<SegmentId, uint8_t> jammed;
};

// The old owner's verdicts and the new one's, at one time after a takeover.
using BothVerdicts = std::array<Verdicts, 2>;

// Sums over all takeovers. Each array has the old owner's figure and the new one's.
struct TakeoverMarks {
  int jammed = 0;
  int lost = 0;
  int invented = 0;
  // Of those that the old owner has found in a planted jam.
  int planted = 0;
  int planted_lost = 0;
  int faster = 0;
  int slower = 0;
  std::array<int, 2> too_fast{};
  std::array<int, 2> too_slow{};
  std::array<double, 2> trip_error{};
  int trips = 0;
};

bool is_twice(map::Weight slow, map::Weight fast) {
  const auto [slow_ms, fast_ms] = std::pair{static_cast<double>(slow.ms()), static_cast<double>(fast.ms())};
  return slow_ms - fast_ms > std::max(10'000.0, fast_ms);
}

class TakeoverTrial {
 public:
  TakeoverTrial(const sim::Places& places, const TakeoverOptions& options, uint64_t seed)
      : map_(places.map()), options_(options), world_(places, seed) {
    if (!options.has_no_jams) check::plant_sites(world_, unix_ms_at(kJamsFromS), {}, {});
    drive();
    draw_trips(places, seed);
  }

  void add_to(std::span<TakeoverMarks> marks) const {
    std::vector<BothVerdicts> all(kTakeoversS.size() * kAfterS.size(), {Verdicts{map_}, Verdicts{map_}});
    tbb::parallel_for(0U, map_.regions().size(), [&](uint32_t region) { play(RegionId{region}, all); });
    for (size_t at = 0; at < all.size(); ++at) {
      const int second = kTakeoversS[at / kAfterS.size()] + options_.outage_s + kAfterS[at % kAfterS.size()];
      mark(all[at], unix_ms_at(second), marks[at % kAfterS.size()]);
    }
  }
  // The mean for the whole map, as stored. Call it after `add_to`.
  size_t summary_bytes() const { return summary_bytes_ / kTakeoversS.size(); }

 private:
  void drive() {
    const auto drivers = options_.drivers_per_segment * static_cast<double>(map_.segments().size());
    std::vector<sim::Fleet> fleets;
    for (const auto& some : sim::split_into_fleets({.drivers = static_cast<uint64_t>(drivers), .threads = 4}))
      fleets.emplace_back(world_, some.front(), kFirstUnixMs);
    fixes_.resize(kTakeoversS.back() + options_.outage_s + kAfterS.back() + 1);
    for (int second = 1; second < std::ssize(fixes_); ++second) {
      std::vector<std::vector<sim::Upload>> uploads(fleets.size());
      tbb::parallel_for(size_t{0}, fleets.size(),
                        [&](size_t fleet) { fleets[fleet].advance(unix_ms_at(second), uploads[fleet]); });
      fixes_[second].resize(map_.regions().size());
      for (const sim::Upload& upload : uploads | std::views::join) {
        const std::optional<traffic::Fix> fix = check::stored_fix(upload, unix_ms_at(second));
        if (!fix) continue;
        for (const RegionId region : map_.region_grid().near(fix->place)) fixes_[second][region].push_back(*fix);
      }
    }
  }

  // Each is the way from one of a matching call's drivers to its pickup, at free flow.
  void draw_trips(const sim::Places& places, uint64_t seed) {
    const sim::Demand demand{places};
    check::Solver solver{map_};
    trips_.resize(kTrips);
    tbb::parallel_for(size_t{0}, kTrips, [&](size_t trip) {
      Random random{seed, trip};
      const map::Position pickup = demand.origin(random);
      trips_[trip] = solver.route(demand.candidates(pickup, random).front(), pickup, check::free_flow_weights(map_));
    });
  }

  traffic::RegionTraffic heir_of(traffic::RegionTraffic& owner, traffic::Estimate sealed, RegionId region,
                                 int second) const {
    traffic::RegionTraffic heir{map_, region, {}};
    if (options_.is_control) return copy_of(owner, region);
    owner.summarize(sealed);
    const ingest::StoredEstimate stored{region, snapshot::encode_speeds(map_, region, sealed.speeds, sealed.waits),
                                        ingest::encode_evidence(sealed).whole()};
    summary_bytes_ += ingest::pack_evidence(stored.evidence).size();
    heir.restore(owner.places().times(), unix_ms_at(second));
    value_or_fail(heir.restore(value_or_fail(ingest::decode_estimate(map_, stored)), unix_ms_at(second)));
    for (int past = second - options_.replay_s + 1; past <= second; ++past)
      heir.add(fixes_[past][region], unix_ms_at(past), traffic::Use::kTracksOnly);
    heir.advance(unix_ms_at(second));
    return heir;
  }

  traffic::RegionTraffic copy_of(traffic::RegionTraffic& owner, RegionId region) const {
    Serializer saved = Serializer::saving_unredacted();
    saved(owner);
    traffic::RegionTraffic copy{map_, region, {}};
    Serializer::loading(saved.bytes())(copy);
    return copy;
  }

  // Both owners lose the fixes of an outage. The control loses one more of each driver.
  void play_on(traffic::RegionTraffic owner, RegionId region, int from_s, bool is_heir,
               std::span<BothVerdicts> verdicts) const {
    for (int after_s = 1; after_s <= kAfterS.back(); ++after_s) {
      const int second = from_s + options_.outage_s + after_s;
      if (after_s > kFixEveryS || !is_heir || !options_.is_control)
        owner.add(fixes_[second][region], unix_ms_at(second));
      owner.advance(unix_ms_at(second));
      if (after_s % kRoundS != 0) continue;
      const traffic::Estimate estimate = owner.estimate_speeds();
      const auto* const due = std::ranges::find(kAfterS, after_s);
      if (due != kAfterS.end()) verdicts[due - kAfterS.begin()][is_heir ? 1 : 0].note(map_, region, estimate);
    }
  }

  void play(RegionId region, std::span<BothVerdicts> all) const {
    traffic::RegionTraffic owner{map_, region, {}};
    tbb::task_group tasks;
    for (int second = 1; second <= kTakeoversS.back(); ++second) {
      owner.add(fixes_[second][region], unix_ms_at(second));
      owner.advance(unix_ms_at(second));
      if (second % kRoundS != 0) continue;
      const traffic::Estimate sealed = owner.estimate_speeds();
      const auto* const due = std::ranges::find(kTakeoversS, second);
      if (due == kTakeoversS.end()) continue;
      const auto verdicts = all.subspan((due - kTakeoversS.begin()) * kAfterS.size(), kAfterS.size());
      for (const bool is_heir : {false, true}) {
        auto next = std::make_shared<traffic::RegionTraffic>(is_heir ? heir_of(owner, sealed, region, second)
                                                                     : copy_of(owner, region));
        tasks.run([=, this] { play_on(std::move(*next), region, second, is_heir, verdicts); });
      }
    }
    tasks.wait();
  }

  void mark(const BothVerdicts& both, int64_t unix_ms, TakeoverMarks& marks) const {
    const auto& [steady, heir] = both;
    IdVector<SegmentId, map::Weight> truth(map_.segments().size());
    for (const SegmentId id : map_.segments()) {
      truth[id] = world_.weight(map_.original_of(id), unix_ms);
      if (map_.original_of(id) != id) continue;
      marks.jammed += steady.jammed[id];
      marks.lost += steady.jammed[id] > heir.jammed[id] ? 1 : 0;
      marks.invented += steady.jammed[id] < heir.jammed[id] ? 1 : 0;
      if (steady.jammed[id] != 0 && is_twice(truth[id], world_.usual_weight(id, unix_ms))) {
        ++marks.planted;
        marks.planted_lost += 1 - heir.jammed[id];
      }
      marks.faster += is_twice(steady.weights[id], heir.weights[id]) ? 1 : 0;
      marks.slower += is_twice(heir.weights[id], steady.weights[id]) ? 1 : 0;
      for (const size_t owner : {0, 1}) {
        marks.too_fast[owner] += is_twice(truth[id], both[owner].weights[id]) ? 1 : 0;
        marks.too_slow[owner] += is_twice(both[owner].weights[id], truth[id]) ? 1 : 0;
      }
    }
    for (const std::optional<sim::Stretch>& trip : trips_) {
      const auto time_by = [&](const IdVector<SegmentId, map::Weight>& weights) {
        return static_cast<double>(check::time_along(map_, [&](SegmentId id) { return weights[id]; }, *trip));
      };
      if (!trip || time_by(truth) < 30'000) continue;
      ++marks.trips;
      for (const size_t owner : {0, 1})
        marks.trip_error[owner] += std::abs(std::log(time_by(both[owner].weights) / time_by(truth)));
    }
  }

  const map::Map& map_;
  const TakeoverOptions& options_;
  sim::World world_;
  // By the second of their receipt.
  std::vector<IdVector<RegionId, std::vector<traffic::Fix>>> fixes_;
  std::vector<std::optional<sim::Stretch>> trips_;
  mutable std::atomic<size_t> summary_bytes_ = 0;
};

int score_takeovers(const TakeoverOptions& options) {
  const map::Map map = map::Map::open(options.map);
  const sim::Places places{map};
  std::array<TakeoverMarks, kAfterS.size()> all{};
  for (int world = 0; world < options.worlds; ++world) {
    const TakeoverTrial trial{places, options, options.seed + world};
    trial.add_to(all);
    fmt::print("World {} has a summary of {} kB\n", options.seed + world, trial.summary_bytes() / 1000);
  }
  constexpr std::string_view kRow = "{:>7}{:>8}{:>7}{:>10}{:>9}{:>6}{:>8}{:>8}{:>16}{:>16}{:>18}\n";
  fmt::print(kRow, "After", "Jammed", "Lost", "Invented", "Planted", "Lost", "Faster", "Slower", "Too fast", "Too slow",
             "Trips' error");
  for (size_t at = 0; const TakeoverMarks& marks : all) {
    const auto percent = [](double part, int whole) { return 100 * part / std::max(whole, 1); };
    const auto share = [&](int part) { return fmt::format("{:.1f}%", percent(part, marks.jammed)); };
    const auto both = [](std::array<int, 2> counts) { return fmt::format("{}, {}", counts[0], counts[1]); };
    fmt::print(kRow, fmt::format("{} s", kAfterS[at++]), marks.jammed, share(marks.lost), share(marks.invented),
               marks.planted, marks.planted_lost, marks.faster, marks.slower, both(marks.too_fast),
               both(marks.too_slow),
               fmt::format("{:.2f}, {:.2f}%", percent(marks.trip_error[0], marks.trips),
                           percent(marks.trip_error[1], marks.trips)));
  }
  return cli::kExitOk;
}

void add_takeover_options(CLI::App& app, TakeoverOptions& options) {
  app.add_option("map", options.map, "A map file")->required();
  app.add_option("--seed", options.seed, "Of the first world")->capture_default_str();
  app.add_option("--worlds", options.worlds, "How many")->check(CLI::PositiveNumber)->capture_default_str();
  app.add_option("--density", options.drivers_per_segment, "Drivers for each segment")
      ->check(CLI::PositiveNumber)
      ->capture_default_str();
  app.add_flag("--no-jams", options.has_no_jams, "Plant none");
  app.add_option("--replay", options.replay_s,
                 "The seconds of earlier fixes that a new owner reads, as in a quiet region")
      ->check(CLI::Range(0, 30));
  app.add_option("--outage", options.outage_s, "The seconds for which no fix arrives first")->check(CLI::Range(0, 600));
  app.add_flag("--control", options.is_control, "Give the new owner the whole state, and drop one fix of each driver");
  app.footer(
      "The columns count segments. Jammed: by the old owner. Lost and invented: by the new one, as shares of those.\n"
      "Planted: the jammed ones that are truly in a jam, and how many of them the new owner has lost.\n"
      "Faster and slower: the new owner differs from the old by a factor of two and 10 s. Too fast and too slow: the\n"
      "old owner, and the new, differ so from the truth. Trips' error: |log(answer / truth)| on the ways to pickups.");
}

const cli::Command kTakeovers{"takeovers", "Compare an owner that goes on with one that starts from its summary",
                              add_takeover_options, score_takeovers};

}  // namespace
}  // namespace kestrel::bench
