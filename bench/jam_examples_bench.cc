// `kestrel_bench jam-examples`: drives simulated traffic through the matcher, and saves what the survey of queues saw
// beside the true delays. bench/fit_jams fits the delay model to these.
#include <tbb/parallel_for.h>

#include <fstream>

#include "bench/jam_scenes.h"
#include "cli/command.h"
#include "tools/check/score/local_engine.h"
#include "tools/check/score/planted_sites.h"
#include "tools/check/score/recorded_sites.h"
#include "tools/check/score/site_score.h"
#include "tools/sim/simulation.h"
#include "traffic/estimate/survey.h"

namespace kestrel::bench {
namespace {

using check::Site;
using traffic::Survey;

constexpr int64_t kAskEveryMs = 5000;
constexpr int64_t kLookBackMs = 120'000;
constexpr int64_t kLookAheadMs = 30'000;
constexpr float kStepsPerUnit = 16;

struct Options {
  std::filesystem::path map;
  std::filesystem::path recording;
  std::filesystem::path out;
  uint64_t seed = 1;
  double probe_share = 0.1;
  sim::PopulationOptions population{.threads = 4};
  bool scenes = false;
  bool lose_nodes = false;
  int64_t seconds = 900;
  int64_t every_s = 15;
};

// One watched stretch at one moment. All are floats, so that the file is a plain table.
struct Example {
  float site = 0;
  float kind = 0;
  float second = 0;
  float free_s = 0;
  float true_s = 0;
  // The longest true time of the moments around, which an answer must not double.
  float worst_s = 0;
  // 0 outside a jam, 1 in one that is left out of the score, and 2 in one that counts.
  float jam = 0;
  float after_third_probe_s = 0;
  float is_moving = 0;
};

// Part of a cell lies on an example's stretch.
struct Overlap {
  uint32_t example = 0;
  uint32_t cell = 0;
  // The most that a car can lose on them.
  float most_s = 0;
};

class Examples {
 public:
  Examples(const map::Map& map, const Options& options)
      : map_(map), options_(options), solver_(map), engine_(map, solver_) {
    if (options.lose_nodes) engine_.keep_losing_owners();
    for (const RegionId region : map.regions()) corridors_.emplace_back(map, region);
  }

  int64_t start_ms() { return engine_.start(); }

  void watch(std::vector<Site> sites, int64_t from_ms) {
    sites_ = std::move(sites);
    std::erase_if(sites_, [](const Site& site) { return site.kind == Site::kBeforeLight; });
    score_.emplace(map_, sites_, start_ms());
    from_ms_ = from_ms;
    for (uint32_t site = 0; site < sites_.size(); ++site) {
      const sim::Stretch& stretch = sites_[site].stretch;
      for (const SegmentId& id : stretch.segments) {
        const auto metres = [&](uint16_t offset) {
          return static_cast<float>(map::part_cm(map_.segment(id), offset)) / 100;
        };
        parts_.emplace(map_.original_of(id),
                       Part{site, metres(&id == &stretch.segments.front() ? stretch.start_offset : 0),
                            metres(&id == &stretch.segments.back() ? stretch.end_offset : map::Position::kEnd)});
      }
    }
  }

  void push(std::span<const std::vector<sim::Upload>> uploads, int64_t now_ms) {
    engine_.push(uploads, now_ms);
    if (!score_) return;
    for (const std::vector<sim::Upload>& some : uploads) score_->observe(some);
    if (now_ms < from_ms_ || (now_ms - start_ms()) % kAskEveryMs != 0) return;
    score_->reply(std::vector<int64_t>(sites_.size()), now_ms);
    if ((now_ms - from_ms_) % (1000 * options_.every_s) != 0) return;
    for (const RegionId region : map_.regions()) survey(region);
    moments_ms_.push_back(now_ms);
  }

  void save(const check::TrueTraffic& traffic) {
    const std::vector<check::SiteVerdict> verdicts = score_->verdicts(traffic);
    std::vector<Example> examples(moments_ms_.size() * sites_.size());
    tbb::parallel_for(size_t{0}, sites_.size(), [&](size_t site) { label(site, verdicts[site], traffic, examples); });
    write(".examples", examples);
    write(".cells", cells_);
    write(".overlaps", overlaps_);
    fmt::print("{} cells at each of {} moments\n", surveyed_ / moments_ms_.size(), moments_ms_.size());
  }

 private:
  struct Part {
    uint32_t site = 0;
    float from_m = 0;
    float to_m = 0;
  };

  // As a new owner would, so that the examples rest on nothing but the seal.
  void survey(RegionId region) {
    const traffic::Estimate estimate = engine_.traffic().seal(region);
    traffic::Spells spells{map_, corridors_[region]};
    for (const traffic::SavedGate& gate : estimate.gates) spells.restore(gate);
    for (const traffic::Spell& spell : estimate.spells) spells.restore(spell);
    Survey survey{map_, corridors_[region], spells};
    survey.take(spells.reviewed().on_road);
    Survey::View view{survey};
    for (size_t queue = 0; queue < survey.queue_count(); ++queue) {
      view.open(queue);
      for (const Survey::Cell& cell : survey.cells(queue))
        add(corridors_[region].segments()[cell.index], cell, view.describe(cell));
    }
  }

  void add(SegmentId segment, const Survey::Cell& cell, const Survey::Description& description) {
    ++surveyed_;
    const size_t before = overlaps_.size();
    for (auto [at, end] = parts_.equal_range(segment); at != end; ++at) {
      const Part& part = at->second;
      const float metres = std::min(part.to_m, cell.along_m + cell.length_m) - std::max(part.from_m, cell.along_m);
      if (metres <= 0) continue;
      overlaps_.push_back({static_cast<uint32_t>(moments_ms_.size() * sites_.size() + part.site),
                           static_cast<uint32_t>(cells_.size() / description.inputs.size()),
                           metres * description.most_s_per_m});
    }
    if (overlaps_.size() == before) return;
    for (const float value : description.inputs)
      cells_.push_back(static_cast<uint8_t>(std::lround(value * kStepsPerUnit)));
  }

  void label(size_t site, const check::SiteVerdict& verdict, const check::TrueTraffic& traffic,
             std::span<Example> out) {
    const sim::Stretch& stretch = sites_[site].stretch;
    const auto seconds = [](int64_t ms) { return static_cast<float>(ms) / 1000; };
    std::vector<float> true_s;
    for (int64_t ms = from_ms_; ms <= moments_ms_.back(); ms += kAskEveryMs)
      true_s.push_back(seconds(check::true_drive(map_, traffic, stretch, ms).ms));
    const auto at = [&](int64_t ms) {
      return true_s.begin() + std::clamp<int64_t>((ms - from_ms_) / kAskEveryMs, 0, std::ssize(true_s) - 1);
    };
    for (size_t moment = 0; moment < moments_ms_.size(); ++moment) {
      const int64_t ms = moments_ms_[moment];
      Example& example = out[moment * sites_.size() + site];
      example = {static_cast<float>(site),
                 static_cast<float>(sites_[site].kind),
                 seconds(ms - start_ms()),
                 seconds(check::time_along(map_, check::free_flow_weights(map_), stretch)),
                 *at(ms),
                 *std::max_element(at(ms - kLookBackMs), at(ms + kLookAheadMs) + 1)};
      for (const check::JamVerdict& jam : verdict.jams) {
        if (ms < jam.from_ms || ms > jam.until_ms) continue;
        const bool counts = jam.left_out == check::JamVerdict::kCounted;
        example.jam = counts ? 2 : 1;
        example.after_third_probe_s = counts ? seconds(ms - jam.third_probe_ms) : 0;
        example.is_moving = jam.moving ? 1 : 0;
      }
    }
  }

  template <typename Row>
  void write(const char* suffix, const std::vector<Row>& rows) const {
    std::ofstream file{options_.out.string() + suffix, std::ios::binary};
    file.write(reinterpret_cast<const char*>(rows.data()), std::ssize(rows) * sizeof(Row));
    if (!file.flush()) fail(Code::kInvalidArgument, "cannot write {}{}", options_.out.string(), suffix);
  }

  const map::Map& map_;
  const Options& options_;
  check::Solver solver_;
  check::LocalEngine engine_;
  IdVector<RegionId, traffic::Corridors> corridors_;
  std::vector<Site> sites_;
  std::optional<check::SiteScore> score_;
  std::unordered_multimap<SegmentId, Part> parts_;
  int64_t from_ms_ = 0;
  std::vector<int64_t> moments_ms_;
  size_t surveyed_ = 0;
  std::vector<uint8_t> cells_;
  std::vector<Overlap> overlaps_;
};

void replay_recording(const sim::Places& places, const Options& options, Examples& examples) {
  constexpr int64_t kWarmUpMs = 240'000;
  const int64_t start_ms = examples.start_ms();
  const sim::Recording recording{places.map(), options.recording};
  sim::RecordedFleet fleet{places, recording, options.probe_share, options.seed, start_ms};
  examples.watch(check::recorded_sites(places.map(), recording, fleet), start_ms + kWarmUpMs);
  for (int64_t now_ms = start_ms + 1000; now_ms <= start_ms + recording.length_ms(); now_ms += 1000) {
    std::vector<sim::Upload> uploads;
    fleet.advance(now_ms, uploads);
    examples.push({&uploads, 1}, now_ms);
  }
  examples.save(check::true_traffic(recording, start_ms));
}

// The judge's jams all begin together and last as long, which the model must not learn. It also needs more examples of
// the roads in and around them, and of any road.
void vary_jams(sim::World& world, int64_t from_ms, int64_t length_ms, std::vector<Site>& sites) {
  constexpr double kStretchM = 250;
  constexpr double kAroundM = 250;
  constexpr int kAroundEach = 10;
  constexpr int kAnywhereEach = 20;
  Random random{world.seed(), hash64("examples")};
  const auto add = [&](Site::Kind kind, map::Position start) {
    if (auto stretch = sim::stretch_from(world.map(), start.segment, kStretchM))
      sites.push_back({std::move(*stretch), kind});
  };
  for (auto [number, jam] : world.running_jams(from_ms + check::kJamSpreadMs)) {
    jam.from_ms = from_ms + static_cast<int64_t>(random.below(length_ms / 2));
    jam.until_ms = jam.from_ms + static_cast<int64_t>(random.uniform(200'000, 900'000));
    world.add_jam(jam);
    const Coordinate middle =
        world.map().junction(world.map().segment(jam.stretch.segments[jam.stretch.segments.size() / 2]).tail);
    for (int i = 0; i < kAroundEach; ++i) {
      if (const auto start = world.places().around(middle, 0, 2 * kAroundM, random)) add(Site::kBesideJam, *start);
    }
    add(Site::kBesideJam, {jam.stretch.segments.back(), 0});
    for (int i = 0; i < kAnywhereEach; ++i) add(Site::kOther, world.places().anywhere(random));
  }
}

void drive_own_world(const sim::Places& places, const Options& options, Examples& examples) {
  constexpr int64_t kPlantAtMs = 30'000;
  constexpr int64_t kWarmUpMs = 60'000;
  const int64_t start_ms = examples.start_ms();
  sim::World world{places, options.seed};
  std::vector<sim::Fleet> fleets;
  for (const auto& of_thread : sim::split_into_fleets(options.population)) {
    for (const sim::FleetOptions& fleet : of_thread) fleets.emplace_back(world, fleet, start_ms);
  }
  std::vector<sim::Upload> first_uploads;
  for (int64_t ms = 1000; ms <= 1000 * options.seconds; ms += 1000) {
    std::vector<std::vector<sim::Upload>> uploads(fleets.size());
    tbb::parallel_for(size_t{0}, fleets.size(), [&](size_t i) { fleets[i].advance(start_ms + ms, uploads[i]); });
    examples.push(uploads, start_ms + ms);
    if (ms <= kPlantAtMs) first_uploads.insert(first_uploads.end(), uploads[0].begin(), uploads[0].end());
    if (ms != kPlantAtMs) continue;
    const int64_t from_ms = start_ms + kWarmUpMs;
    std::vector<Site> sites =
        check::plant_sites(world, from_ms, sim::queue_sites(world, options.population.drivers), first_uploads);
    vary_jams(world, from_ms, 1000 * options.seconds - kWarmUpMs, sites);
    examples.watch(std::move(sites), from_ms);
  }
  examples.save(check::true_traffic(world));
}

void play_scenes(const sim::Places& places, const Options& options, Examples& examples) {
  const int64_t start_ms = examples.start_ms();
  JamScenes scenes{places, options.seed, start_ms};
  examples.watch(scenes.sites(), start_ms + 60'000);
  for (int64_t now_ms = start_ms + 1000; now_ms <= start_ms + 1000 * options.seconds; now_ms += 1000) {
    std::vector<sim::Upload> uploads;
    scenes.advance(now_ms, uploads);
    examples.push({&uploads, 1}, now_ms);
  }
  examples.save(scenes.true_traffic());
}

int run(const Options& options) {
  const map::Map map = map::Map::open(options.map);
  const sim::Places places{map};
  Examples examples{map, options};
  (options.scenes              ? play_scenes
   : options.recording.empty() ? drive_own_world
                               : replay_recording)(places, options, examples);
  return cli::kExitOk;
}

void add_options(CLI::App& app, Options& options) {
  app.add_option("--map", options.map, "The map")->required();
  app.add_option("--out", options.out, "The stem of the three files to write")->required();
  app.add_option("--seed", options.seed, "Of the phones, and of Kestrel's own world");
  auto* world = app.add_option_group("World")->require_option(1);
  world->add_option("--recording", options.recording, "Replay this recording of SUMO");
  world->add_option("--drivers", options.population.drivers, "Drive so many in Kestrel's own world");
  // Adds examples of small scenes to what the delay model is fitted on. Off, as a run takes one kind of world. Turn it
  // on for one of the runs before a fit. The gain is not measured alone. See journal/delay-model.md.
  world->add_flag("--scenes", options.scenes, "Play small scenes on empty roads");
  app.add_option("--probe-share", options.probe_share, "The share of a recording's cars that have phones");
  app.add_option("--fix-interval", options.population.fix_intervals_s, "Seconds between fixes in Kestrel's own world");
  app.add_option("--seconds", options.seconds, "How long to drive in Kestrel's own world")
      ->check(CLI::Range(120, 7200));
  app.add_option("--every", options.every_s, "Seconds between examples, a multiple of 5")->check(CLI::PositiveNumber);
  // Adds examples of what a new owner knows. Off, as owners seldom change. Turn it on for some of the runs before a
  // fit. The gain is not measured. See journal/queues.md.
  app.add_flag("--lose-nodes", options.lose_nodes, "Give every region a new owner every 100 s");
}

const cli::Command kJamExamples{"jam-examples", "Save examples for fitting the delay model", add_options, run};

}  // namespace
}  // namespace kestrel::bench
