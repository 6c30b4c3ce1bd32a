#include "tools/check/score/score.h"

#include <spdlog/spdlog.h>
#include <tbb/parallel_for.h>

#include <algorithm>
#include <cmath>

#include "tools/check/score/local_engine.h"
#include "tools/check/score/matching.h"
#include "tools/check/score/planted_sites.h"
#include "tools/check/score/recorded_sites.h"
#include "tools/check/score/site_score.h"
#include "tools/check/score/suburbs.h"
#include "tools/check/score/travel_times.h"
#include "tools/check/score/trip_score.h"
#include "tools/sim/demand.h"

namespace kestrel::check {
namespace {

constexpr int64_t kStepMs = 500;
constexpr int64_t kAskPeriodMs = 1000;
constexpr int64_t kSitePeriodMs = 5000;
constexpr int64_t kChooseSitesAtMs = 4000;
// A recording starts with empty roads.
constexpr int64_t kRecordedWarmUpMs = 240'000;
// Travel times are asked from this long after the warm-up on.
constexpr int64_t kSettleMs = 60'000;
// Fixes count from this long after the start until this long before the end.
constexpr int64_t kMatchingMarginMs = 30'000;
constexpr int kTripsPerSecond = 1;
constexpr int kMatchingCallsPerSecond = 2;

// Drivers are simulated in groups, in parallel. The first group's fixes are the sample on which matching is scored.
constexpr uint64_t kLeastGroups = 8;
constexpr uint64_t kMostDriversPerGroup = 20'000;

using Group = std::vector<sim::Fleet>;

std::vector<Group> make_groups(const sim::World& world, const sim::PopulationOptions& population) {
  const auto count = static_cast<unsigned>(std::max(kLeastGroups, population.drivers / kMostDriversPerGroup));
  std::vector<Group> groups;
  for (auto& fleets :
       sim::split_into_fleets({population.drivers, population.fix_intervals_s, 0, 1, count, population.quirks})) {
    Group& group = groups.emplace_back();
    for (sim::FleetOptions& fleet : fleets) {
      fleet.keep_trails = groups.size() == 1;
      group.emplace_back(world, fleet, 0);
    }
  }
  return groups;
}

class Trial {
 public:
  Trial(const map::Map& map, const ScoreOptions& options)
      : places_(map),
        world_(places_, options.seed),
        demand_(places_),
        random_(options.seed, hash64("calls")),
        solver_(map),
        matching_(map),
        local_(map, solver_, std::bind_front(&MatchingScore::on_match, &matching_)),
        cluster_(options.cluster ? cluster_engine(map, *options.cluster) : nullptr),
        engine_(cluster_ ? *cluster_ : local_),
        groups_(make_groups(world_, options.population)),
        queues_(sim::queue_sites(world_, options.population.drivers)),
        warm_up_ms_(to_ms(options.warm_up)),
        length_ms_(warm_up_ms_ + kJamTrialMs),
        start_ms_(engine_.start()) {
    if (options.lose_nodes) local_.keep_losing_owners();
    for (Group& group : groups_) {
      for (sim::Fleet& fleet : group) fleet.skip(start_ms_);
    }
  }

  pb::Score run() {
    for (int64_t ms = kStepMs; ms <= length_ms_; ms += kStepMs) {
      drive_until(ms);
      if (ms >= warm_up_ms_ - kSitePeriodMs && ms % kSitePeriodMs == 0) ask_sites(ms);
      if (ms >= warm_up_ms_ + kSettleMs && ms % kAskPeriodMs == 0) ask_calls(ms);
      if (cluster_ && ms % 30'000 == 0) spdlog::info("{} of {} s", ms / 1000, length_ms_ / 1000);
    }
    matching_.add_to(score_);
    score_travel_times(world_, solver_, calls_, score_);
    sites_->add_to(score_, true_traffic(world_));
    if (!cluster_) score_suburbs(places_, world_.seed(), score_);
    score_.set_batches_failed(engine_.batches_failed());
    return score_;
  }

 private:
  void drive_until(int64_t ms) {
    const int64_t now_ms = start_ms_ + ms;
    const bool scores_matching = ms > kMatchingMarginMs && ms < length_ms_ - kMatchingMarginMs;
    std::vector<std::vector<sim::Upload>> uploads(groups_.size());
    tbb::parallel_for(size_t{0}, groups_.size(), [&](size_t group) {
      for (sim::Fleet& fleet : groups_[group]) {
        const size_t before = uploads[group].size();
        fleet.advance(now_ms, uploads[group]);
        if (group == 0 && scores_matching) matching_.expect(fleet, std::span{uploads[group]}.subspan(before), now_ms);
      }
    });
    for (const std::vector<sim::Upload>& of_group : uploads) {
      if (sites_) {
        sites_->observe(of_group);
      } else {
        first_uploads_.insert(first_uploads_.end(), of_group.begin(), of_group.end());
      }
    }
    if (ms == kChooseSitesAtMs) {
      sites_.emplace(world_.map(), plant_sites(world_, start_ms_ + warm_up_ms_, queues_, first_uploads_), start_ms_);
    }
    engine_.push(uploads, now_ms);
    // A cluster does not say where it put a fix, so the same matcher runs here on the sample.
    if (cluster_) local_.push(std::span{uploads}.first(1), now_ms);
  }

  // A cluster's answer counts from when it came.
  int64_t answered_at(int64_t ms) const { return cluster_ ? std::max(unix_now_ms(), start_ms_ + ms) : start_ms_ + ms; }

  void ask_sites(int64_t ms) {
    const std::vector<int64_t> times = engine_.times_along(sites_->stretches());
    score_.set_questions_failed(score_.questions_failed() + std::ranges::count(times, kNoAnswer));
    sites_->reply(times, answered_at(ms));
  }

  void ask_calls(int64_t ms) {
    const std::span<Inquiry> due = make_calls();
    std::vector<Question> questions(due.size());
    std::ranges::transform(due, questions.begin(), &Inquiry::question);
    std::vector<Answer> answers = engine_.answer(questions);
    score_.set_questions_failed(score_.questions_failed() + std::ranges::count_if(answers, &Answer::empty));
    for (size_t i = 0; i < due.size(); ++i) due[i].replies.push_back({answered_at(ms), std::move(answers[i])});
  }

  std::span<Inquiry> make_calls() {
    for (int i = 0; i < kTripsPerSecond; ++i) {
      const map::Position from = demand_.origin(random_);
      calls_.push_back({{Question::Kind::kDrive, {from, demand_.destination(from, random_)}}});
    }
    for (int i = 0; i < kMatchingCallsPerSecond; ++i) {
      const map::Position pickup = demand_.origin(random_);
      Positions places = demand_.candidates(pickup, random_);
      places.push_back(pickup);
      calls_.push_back({{Question::Kind::kMatching, std::move(places)}});
    }
    return std::span{calls_}.last(kTripsPerSecond + kMatchingCallsPerSecond);
  }

  sim::Places places_;
  sim::World world_;
  sim::Demand demand_;
  Random random_;
  Solver solver_;
  MatchingScore matching_;
  LocalEngine local_;
  std::unique_ptr<Engine> cluster_;
  Engine& engine_;
  std::vector<Group> groups_;
  std::vector<sim::Stretch> queues_;
  int64_t warm_up_ms_;
  int64_t length_ms_;
  int64_t start_ms_;
  std::vector<sim::Upload> first_uploads_;
  std::optional<SiteScore> sites_;
  std::vector<Inquiry> calls_;
  pb::Score score_;
};

pb::Score score_recording(const map::Map& map, const ScoreOptions& options) {
  const sim::Recording recording{map, options.recording};
  const sim::Places places{map};
  Solver solver{map};
  LocalEngine engine{map, solver, nullptr, options.jam_estimator};
  if (options.lose_nodes) engine.keep_losing_owners();
  const int64_t start_ms = engine.start();
  sim::RecordedFleet fleet{places, recording, options.probe_share, options.seed, start_ms, options.population.quirks};
  SiteScore sites{map, recorded_sites(map, recording, fleet), start_ms};
  TripScore trips{map, solver, recording, fleet, kRecordedWarmUpMs};
  for (int64_t ms = 1000; ms <= recording.length_ms(); ms += 1000) {
    std::vector<sim::Upload> uploads;
    fleet.advance(start_ms + ms, uploads);
    sites.observe(uploads);
    engine.push({&uploads, 1}, start_ms + ms);
    if (ms < kRecordedWarmUpMs || ms % kSitePeriodMs != 0) continue;
    sites.reply(engine.times_along(sites.stretches()), start_ms + ms);
    trips.ask(engine.weights(), ms, ms + kSitePeriodMs);
  }
  pb::Score score;
  trips.add_to(score);
  sites.add_to(score, true_traffic(recording, start_ms));
  const auto off = static_cast<uint32_t>(recording.samples_off_the_map());
  add_share(score, "Recorded places left out, as off the map",
            {off, off + static_cast<uint32_t>(recording.samples().size())});
  return score;
}

std::string figure(bool present, double value, const std::string& unit) {
  if (!present) return "-";
  return std::isinf(value) ? "never" : fmt::format("{:.2f} {}", value, unit);
}

}  // namespace

pb::Score score(const map::Map& map, const ScoreOptions& options) {
  return options.recording.empty() ? Trial{map, options}.run() : score_recording(map, options);
}

bool passed(const pb::Score& score) {
  return std::ranges::none_of(score.measures(), [](const pb::Measure& row) { return row.has_met() && !row.met(); });
}

std::string to_text(const pb::Score& score) {
  constexpr std::string_view kRow = "{:<52}{:>10}{:>9}{:>12}  {}\n";
  std::string text = fmt::format(kRow, "Measure", "Result", "Samples", "No traffic", "Target");
  for (const pb::Measure& row : score.measures()) {
    const std::string target =
        fmt::format("{} {} {}: {}", row.has_at_least() ? ">=" : "<=", row.at_least() + row.at_most(), row.unit(),
                    row.met() ? "met" : "MISSED");
    text += fmt::format(kRow, row.name(), figure(row.has_value(), row.value(), row.unit()), row.samples(),
                        figure(row.has_without_live_traffic(), row.without_live_traffic(), row.unit()),
                        row.has_met() ? target : "");
  }
  for (const std::string& line : score.cases()) text += line + '\n';
  if (score.questions_failed() + score.batches_failed() > 0) {
    text += fmt::format("{} calls and {} batches of probes failed\n", score.questions_failed(), score.batches_failed());
  }
  return text;
}

}  // namespace kestrel::check
