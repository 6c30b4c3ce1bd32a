// The two commands by which bench/jam_sums fits and judges the estimator of experiments/jam_sums.
//
// `kestrel_bench sums-examples` saves the estimator's questions beside the truth, from a recording or from the families
// of random worlds. `kestrel_bench sums-score` is `kestrel score --recording` with a choice of estimator.
#include <tbb/parallel_for.h>

#include <fstream>
#include <mutex>

#include "bench/jam_estimator_option.h"
#include "bench/jam_families.h"
#include "bench/jam_trial.h"
#include "net/json.h"
#include "tools/check/score/recorded_sites.h"
#include "tools/check/score/score.h"
#include "tools/check/score/site_score.h"

namespace kestrel::bench {
namespace {

using jam_sums::Question;

// One watched road at one time. All are floats, so that the file is a plain table.
struct SumsExample {
  JamLabel label;
  // The delay of ordinary traffic on the segments that have no question.
  float rest_s = 0;
  // How many moments it stands for.
  float weight = 0;
  // How many questions it has. They lie in order in the other file.
  float questions = 0;
  float site_kind = 0;
};

// Collects examples, from any thread, and writes them to two files.
class SumsExamples {
 public:
  explicit SumsExamples(const std::string& stem)
      : examples_(stem + ".examples", std::ios::binary), questions_(stem + ".questions", std::ios::binary) {}

  void add(SumsExample example, std::span<const Question> questions) {
    example.questions = static_cast<float>(questions.size());
    const std::scoped_lock lock{mutex_};
    examples_.write(reinterpret_cast<const char*>(&example), sizeof example);
    questions_.write(reinterpret_cast<const char*>(questions.data()),
                     static_cast<std::streamsize>(questions.size_bytes()));
  }
  void finish() {
    if (!examples_.flush() || !questions_.flush()) fail(Code::kInvalidArgument, "cannot write the examples");
  }

 private:
  std::mutex mutex_;
  std::ofstream examples_;
  std::ofstream questions_;
};

// What the estimators of all regions asked at the latest time, by segment.
class AskedQuestions {
 public:
  explicit AskedQuestions(const map::Map& map) : map_(map), ordinary_s_(map.segments().size()) {}

  traffic::MakeJamEstimator recorder(std::function<bool()> is_wanted) {
    return jam_sums::recorder_of(std::move(is_wanted),
                                 [this](const traffic::WatchedSegments& segments, std::span<const Question> questions,
                                        const std::function<float(uint32_t)>& ordinary_s) {
                                   const std::scoped_lock lock{mutex_};
                                   for (const Question& question : questions)
                                     questions_[segments[question.index]] = question;
                                   for (uint32_t index = 0; segments.is_own(index); ++index)
                                     ordinary_s_[segments[index]] = ordinary_s(index);
                                 });
  }
  void clear() { questions_.clear(); }

  // Fills in the example's `rest_s`.
  std::vector<Question> on(const sim::Stretch& stretch, SumsExample& example) const {
    std::vector<Question> questions;
    for (const SegmentId id : stretch.segments) {
      const auto found = questions_.find(map_.original_of(id));
      if (found != questions_.end()) questions.push_back(found->second);
      if (found == questions_.end()) example.rest_s += ordinary_s_[map_.original_of(id)];
    }
    return questions;
  }

 private:
  const map::Map& map_;
  std::mutex mutex_;
  std::unordered_map<SegmentId, Question> questions_;
  IdVector<SegmentId, float> ordinary_s_;
};

struct SumsOptions {
  std::filesystem::path map;
  std::string out;
  check::ScoreOptions score;
  EstimatorOption estimator;
  size_t worlds = 0;
};

// Neighbouring moments are much alike, so few are kept. Most are those in which a jam is due to show.
float chance_of_keeping(const JamLabel& label) {
  return label.due_s >= 0 && label.due_s <= JamMarks::kShowWithinS ? 0.25F : 0.05F;
}

void save_world(const JamFamily& family, uint64_t seed, SumsExamples& out) {
  const JamWorld world = family.world(seed);
  const std::vector<JamLabel> labels = label_world(world);
  AskedQuestions asked{world.map()};
  check::Solver solver{world.map()};
  check::LocalEngine engine{world.map(), solver, nullptr, asked.recorder([] { return true; })};
  Random random{seed, hash64("examples")};
  play_world(world, engine, [&](size_t moment) {
    SumsExample example{.label = labels[moment], .weight = 1 / chance_of_keeping(labels[moment])};
    const std::vector<Question> questions = asked.on(world.road(), example);
    if (moment != 0 && !questions.empty() && random.chance(1 / example.weight)) out.add(example, questions);
    asked.clear();
  });
}

// The judge's own definitions, from src/tools/check/score/measures.md.
std::vector<JamLabel> label_site(const map::Map& map, const check::TrueTraffic& traffic, const sim::Stretch& stretch,
                                 const check::SiteVerdict& verdict, std::span<const int64_t> times_ms) {
  constexpr ptrdiff_t kBefore = 120 / JamMarks::kAskEveryS;
  constexpr ptrdiff_t kAfter = 30 / JamMarks::kAskEveryS;
  const auto seconds = [](int64_t ms) { return static_cast<float>(ms) / 1000; };
  const float free_s = seconds(check::time_along(map, check::free_flow_weights(map), stretch));
  std::vector<check::TrueDrive> drives;
  for (const int64_t ms : times_ms) drives.push_back(check::true_drive(map, traffic, stretch, ms));
  std::vector<JamLabel> labels;
  for (ptrdiff_t at = 0; at < std::ssize(drives); ++at) {
    const auto near = std::ranges::subrange(drives.begin() + std::max<ptrdiff_t>(at - kBefore, 0),
                                            drives.begin() + std::min(at + kAfter + 1, std::ssize(drives)));
    const float worst_s = seconds(std::ranges::max(near, {}, &check::TrueDrive::ms).ms);
    JamLabel& label = labels.emplace_back(free_s, seconds(drives[at].ms), std::max(2 * worst_s, worst_s + 30));
    for (const check::JamVerdict& jam : verdict.jams) {
      if (!drives[at].jammed || times_ms[at] < jam.from_ms || times_ms[at] > jam.until_ms) continue;
      label.least_s = free_s + std::min((label.true_s - free_s) / 2, 60.F);
      if (jam.left_out == check::JamVerdict::kCounted) label.due_s = seconds(times_ms[at] - jam.third_probe_ms);
    }
  }
  return labels;
}

// The labels need the whole run, so it is played twice: first for its probes, and then for its questions.
void save_recording(const SumsOptions& options, SumsExamples& out) {
  constexpr int64_t kAskEveryMs = int64_t{1000} * JamMarks::kAskEveryS;
  constexpr int64_t kWarmUpMs = int64_t{1000} * JamMarks::kWarmUpS;
  const map::Map map = map::Map::open(options.map);
  const sim::Places places{map};
  const sim::Recording recording{map, options.score.recording};
  AskedQuestions asked{map};
  check::Solver solver{map};
  int64_t ms = 0;
  check::LocalEngine engine{map, solver, nullptr,
                            asked.recorder([&] { return ms >= kWarmUpMs && ms % (2 * kAskEveryMs) == 0; })};
  const int64_t start_ms = engine.start();
  sim::RecordedFleet fleet{
      places, recording, options.score.probe_share, options.score.seed, start_ms, options.score.population.quirks};
  std::vector<check::Site> sites = check::recorded_sites(map, recording, fleet);
  std::erase_if(sites, [](const check::Site& site) { return site.kind == check::Site::kBeforeLight; });
  check::SiteScore score{map, sites, start_ms};
  std::vector<std::vector<sim::Upload>> uploads;
  std::vector<int64_t> times_ms;
  for (ms = 1000; ms <= recording.length_ms(); ms += 1000) {
    fleet.advance(start_ms + ms, uploads.emplace_back());
    score.observe(uploads.back());
    if (ms < kWarmUpMs || ms % kAskEveryMs != 0) continue;
    score.reply(std::vector<int64_t>(sites.size()), times_ms.emplace_back(start_ms + ms));
  }
  const check::TrueTraffic traffic = check::true_traffic(recording, start_ms);
  const std::vector<check::SiteVerdict> verdicts = score.verdicts(traffic);
  std::vector<std::vector<JamLabel>> labels(sites.size());
  tbb::parallel_for(size_t{0}, sites.size(), [&](size_t site) {
    labels[site] = label_site(map, traffic, sites[site].stretch, verdicts[site], times_ms);
  });

  Random random{options.score.seed, hash64("examples")};
  for (ms = 1000; ms <= recording.length_ms(); ms += 1000) {
    asked.clear();
    engine.push({&uploads[ms / 1000 - 1], 1}, start_ms + ms);
    if (ms < kWarmUpMs || ms % (2 * kAskEveryMs) != 0) continue;
    for (size_t site = 0; site < sites.size(); ++site) {
      const JamLabel& label = labels[site][(ms - kWarmUpMs) / kAskEveryMs];
      const bool is_lookalike = sites[site].kind < check::Site::kLights;
      const float chance = chance_of_keeping(label) * (is_lookalike || label.least_s > 0 ? 4 : 2);
      if (!random.chance(chance)) continue;
      SumsExample example{.label = label, .weight = 2 / chance, .site_kind = static_cast<float>(sites[site].kind)};
      const std::vector<Question> questions = asked.on(sites[site].stretch, example);
      if (!questions.empty()) out.add(example, questions);
    }
  }
}

int save_examples(const SumsOptions& options) {
  SumsExamples out{options.out};
  if (!options.score.recording.empty()) save_recording(options, out);
  for (const JamFamily& family : jam_families()) {
    if (family.loses_owners) continue;
    tbb::parallel_for(size_t{0}, options.worlds, [&](size_t at) { save_world(family, options.score.seed + at, out); });
  }
  out.finish();
  return cli::kExitOk;
}

int score_recording(const SumsOptions& options) {
  check::ScoreOptions settings = options.score;
  settings.jam_estimator = options.estimator.maker();
  fmt::print("{}\n", net::to_json(check::score(map::Map::open(options.map), settings)));
  return cli::kExitOk;
}

CLI::Option* add_replay_options(CLI::App& app, SumsOptions& options) {
  CLI::Option* const map = app.add_option("--map", options.map, "The recording's map");
  app.add_option("--probe-share", options.score.probe_share, "The share of its cars that have phones");
  app.add_option("--seed", options.score.seed, "Of the phones, or of each family's first world");
  return app.add_option("--recording", options.score.recording, "Replay this recording of SUMO")->needs(map);
}

void add_example_options(CLI::App& app, SumsOptions& options) {
  add_replay_options(app, options);
  app.add_option("--worlds", options.worlds, "Play so many random worlds of each family");
  app.add_option("--out", options.out, "The stem of the two files to write")->required();
}

void add_score_options(CLI::App& app, SumsOptions& options) {
  add_replay_options(app, options)->required();
  options.estimator.add_to(app);
}

const cli::Command kSumsExamples{"sums-examples", "Save examples for fitting the estimator of experiments/jam_sums",
                                 add_example_options, save_examples};
const cli::Command kSumsScore{"sums-score", "Score either estimator of jams on a recording, as JSON", add_score_options,
                              score_recording};

}  // namespace
}  // namespace kestrel::bench
