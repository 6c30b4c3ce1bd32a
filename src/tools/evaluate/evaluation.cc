#include "tools/evaluate/evaluation.h"

#include <algorithm>
#include <mutex>

#include "base/random.h"
#include "map/geometry.h"
#include "map/path.h"
#include "tools/check/dijkstra.h"
#include "tools/check/placing.h"
#include "traffic/map_traffic.h"

namespace kestrel::evaluate {
namespace {

using traffic::Fix;

// The replay runs at a time of its own, whenever the trips were recorded.
constexpr int64_t kReplayStartMs = 1'800'000'000'000;
constexpr int64_t kStepMs = 1000;
constexpr int64_t kSpeedsLastMs = 5000;
// The longest that the estimator goes without an estimate, which is also when its evidence fades.
constexpr int64_t kLongestGapMs = 60'000;
// A longer time with no trip is cut to this, by when no evidence is left to fade.
constexpr int64_t kLongestIdleMs = 6 * 3'600'000;
// After so long with no fix, every jam has ended, and ordinary speeds stand or have faded.
constexpr int64_t kSettlesWithinMs = 12 * 60'000;
constexpr int64_t kShortestTripMs = 60'000;
constexpr double kShortestTripM = 300;
// Near enough to pin the route, and so far apart that GPS error cannot put one behind the one before.
constexpr double kWaypointsApartM = 150;
constexpr double kMostWinding = 1.5;

double quantile(std::vector<double> values, double share) {
  if (values.empty()) return 0;
  const auto at = values.begin() + static_cast<ptrdiff_t>(share * static_cast<double>(values.size() - 1));
  std::ranges::nth_element(values, at);
  return *at;
}

// Each trip becomes a driver of its own, as folding could put one driver in two places.
void shift_in_time(std::vector<Trip>& trips, double fold_s) {
  const int64_t first_ms = trips.front().front().unix_ms;
  for (size_t index = 0; index < trips.size(); ++index) {
    const int64_t start_ms = trips[index].front().unix_ms;
    const int64_t into_replay_ms =
        fold_s > 0 ? (start_ms - first_ms) % std::llround(fold_s * 1000) : start_ms - first_ms;
    for (Fix& fix : trips[index]) {
      fix.driver = index;
      // Whole tenths of a second survive packing, so that a match names its fix.
      fix.unix_ms = (fix.unix_ms - start_ms + into_replay_ms + kReplayStartMs) / 100 * 100;
    }
  }
}

void cut_idle_times(std::vector<Trip>& trips) {
  std::vector<Fix*> fixes;
  for (Trip& trip : trips) {
    for (Fix& fix : trip) fixes.push_back(&fix);
  }
  std::ranges::sort(fixes, {}, &Fix::unix_ms);
  int64_t cut_ms = 0;
  int64_t last_ms = kReplayStartMs;
  for (Fix* fix : fixes) {
    cut_ms += std::max<int64_t>(0, fix->unix_ms - last_ms - kLongestIdleMs);
    last_ms = fix->unix_ms;
    fix->unix_ms -= cut_ms;
  }
}

struct Waypoint {
  int64_t unix_ms = 0;
  check::Positions positions;
  // From fix to fix, since the waypoint before.
  double driven_m = 0;
};

struct Question {
  Fix start;
  Fix end;
  // Where the matcher saw the car pass.
  std::vector<Waypoint> route;
};

class Comparison {
 public:
  void add(int64_t answer_ms, int64_t real_ms) {
    signed_.push_back(static_cast<double>(answer_ms - real_ms) / static_cast<double>(real_ms));
    absolute_.push_back(std::abs(signed_.back()));
    seconds_.push_back(static_cast<double>(std::abs(answer_ms - real_ms)) / 1000);
  }
  size_t count() const { return signed_.size(); }
  void write(pb::Errors& errors) const {
    errors.set_median_absolute(quantile(absolute_, 0.5));
    errors.set_p90_absolute(quantile(absolute_, 0.9));
    errors.set_median_signed(quantile(signed_, 0.5));
    errors.set_median_absolute_s(quantile(seconds_, 0.5));
  }

 private:
  std::vector<double> signed_, absolute_, seconds_;
};

class Replay {
 public:
  // It reports the share of the fixes that it has sent.
  Replay(const map::Map& map, std::vector<Fix> fixes, std::function<void(double)> report)
      : map_(map),
        report_(std::move(report)),
        fixes_(std::move(fixes)),
        matches_(fixes_.size()),
        traffic_(map, [this](RegionId, const traffic::Match& match) { note(match); }) {
    std::ranges::sort(fixes_, {}, key_of);
  }

  // As a snapshot of that moment would have them.
  const IdVector<SegmentId, map::Weight>& weights_at(int64_t unix_ms) {
    while (now_ms_ < unix_ms) step_towards(unix_ms);
    if (now_ms_ - estimated_ms_ >= kSpeedsLastMs) estimate();
    return weights_;
  }

  void run_to_end() {
    if (!fixes_.empty()) weights_at(fixes_.back().unix_ms + kStepMs);
  }
  std::optional<map::Position> match_of(const Fix& fix) const { return matches_[index_of(key_of(fix))]; }

  void finish(pb::Evaluation& evaluation) {
    run_to_end();
    std::vector<double> distances_m;
    for (size_t i = 0; i < fixes_.size(); ++i) {
      if (matches_[i]) distances_m.push_back(distance_m(fixes_[i].place, map::pose_at(map_, *matches_[i]).place));
    }
    evaluation.set_fixes_replayed(fixes_.size());
    evaluation.set_fixes_matched(distances_m.size());
    evaluation.set_median_match_distance_m(quantile(distances_m, 0.5));
  }

 private:
  using Key = std::pair<int64_t, traffic::DriverHash>;
  static Key key_of(const Fix& fix) { return {fix.unix_ms, fix.driver}; }
  size_t index_of(Key key) const { return std::ranges::lower_bound(fixes_, key, {}, key_of) - fixes_.begin(); }

  // Skips quickly over the nights in a record.
  void step_towards(int64_t unix_ms) {
    const int64_t next_ms = sent_ < fixes_.size() ? std::min(fixes_[sent_].unix_ms, unix_ms) : unix_ms;
    now_ms_ += std::clamp(next_ms - now_ms_, kStepMs, kLongestGapMs);
    const size_t first = sent_;
    while (sent_ < fixes_.size() && fixes_[sent_].unix_ms <= now_ms_) ++sent_;
    traffic_.advance(std::span{fixes_}.subspan(first, sent_ - first), now_ms_);
    if (sent_ != first) {
      is_settled_ = false;
      report_(static_cast<double>(sent_) / static_cast<double>(fixes_.size()));
    }
    if (now_ms_ - estimated_ms_ < kLongestGapMs) return;
    // An estimate reads the whole map. Once the speeds have settled, none is needed until just before the next event.
    if (is_settled_ && next_ms - now_ms_ > 2 * kLongestGapMs) {
      estimated_ms_ = now_ms_;
    } else {
      estimate();
    }
  }

  void estimate() {
    IdVector<SegmentId, map::Weight> weights = traffic_.weights();
    const bool is_quiet = sent_ == 0 || now_ms_ - fixes_[sent_ - 1].unix_ms >= kSettlesWithinMs;
    is_settled_ = is_quiet && std::ranges::equal(weights, weights_, {}, &map::Weight::ms, &map::Weight::ms);
    weights_ = std::move(weights);
    estimated_ms_ = now_ms_;
  }

  void note(const traffic::Match& match) {
    if (!match.position) return;
    const std::lock_guard lock{mutex_};
    matches_[index_of({match.unix_ms, match.driver})] = match.position;
  }

  const map::Map& map_;
  std::function<void(double)> report_;
  std::vector<Fix> fixes_;
  std::mutex mutex_;
  // Beside the fixes.
  std::vector<std::optional<map::Position>> matches_;
  traffic::MapTraffic traffic_;
  IdVector<SegmentId, map::Weight> weights_;
  size_t sent_ = 0;
  int64_t now_ms_ = kReplayStartMs - kStepMs;
  int64_t estimated_ms_ = 0;
  bool is_settled_ = false;
};

v1::Point point_at(const Fix& fix) {
  v1::Point point;
  point.set_lon(fix.place.lon());
  point.set_lat(fix.place.lat());
  if (fix.heading >= 0) point.set_heading(fix.heading);
  return point;
}

// A leg that is much longer than the car's track comes of a wrong match or of a change to the roads, and is left out.
void compare_route(const map::Map& map, std::span<const Waypoint> route, const check::Weights& weights,
                   check::Dijkstra& dijkstra, Comparison& comparison) {
  int64_t answer_ms = 0;
  int64_t real_ms = 0;
  for (size_t leg = 1; leg < route.size(); ++leg) {
    const Waypoint& from = route[leg - 1];
    const Waypoint& to = route[leg];
    const std::optional<check::Path> path = dijkstra.path(weights, from.positions, to.positions);
    if (!path) continue;
    const uint64_t length_cm = map::Path{path->segments, path->start.offset, path->end.offset}.length_cm(map);
    if (static_cast<double>(length_cm) / 100 > kMostWinding * to.driven_m) continue;
    answer_ms += dijkstra.time_ms(weights, from.positions, to.positions);
    real_ms += to.unix_ms - from.unix_ms;
  }
  if (real_ms >= kShortestTripMs) comparison.add(answer_ms, real_ms);
}

// The held-out trips are matched in a replay of their own, whose speeds are not used.
void trace_routes(const map::Map& map, const std::vector<Trip>& trips, std::vector<Question>& questions,
                  const Progress& progress) {
  std::vector<Fix> fixes;
  for (const Question& question : questions) std::ranges::copy(trips[question.start.driver], std::back_inserter(fixes));
  Replay replay{map, std::move(fixes), std::bind_front(progress, "tracing")};
  replay.run_to_end();
  for (Question& question : questions) {
    Coordinate last_waypoint;
    Coordinate last_fix = question.start.place;
    double driven_m = 0;
    for (const Fix& fix : driving_part(trips[question.start.driver])) {
      driven_m += distance_m(std::exchange(last_fix, fix.place), fix.place);
      const std::optional<map::Position> position = replay.match_of(fix);
      if (!position || distance_m(last_waypoint, fix.place) < kWaypointsApartM) continue;
      question.route.push_back({fix.unix_ms, check::with_copies(map, *position), std::exchange(driven_m, 0)});
      last_waypoint = fix.place;
    }
  }
}

void ask(const map::Map& map, std::span<const Question> questions, Replay& replay, pb::Evaluation& evaluation) {
  const check::Arrivals arrivals{map};
  check::Dijkstra dijkstra{arrivals};
  Comparison live;
  Comparison same_route;
  Comparison free_flow;
  for (const Question& question : questions) {
    const check::Positions from = check::departures_at(map, point_at(question.start));
    const check::Positions to = check::arrivals_at(map, point_at(question.end));
    const int64_t free_ms =
        dijkstra.time_ms([&](SegmentId id) { return map.weight(id, map.segment(id).free_flow); }, from, to);
    if (free_ms == check::kNoAnswer) continue;
    const check::Weights weights = [&now = replay.weights_at(question.start.unix_ms)](SegmentId id) { return now[id]; };
    const int64_t real_ms = question.end.unix_ms - question.start.unix_ms;
    live.add(dijkstra.time_ms(weights, from, to), real_ms);
    compare_route(map, question.route, weights, dijkstra, same_route);
    free_flow.add(free_ms, real_ms);
  }
  evaluation.set_trips_compared(live.count());
  live.write(*evaluation.mutable_live());
  same_route.write(*evaluation.mutable_same_route());
  free_flow.write(*evaluation.mutable_free_flow());
}

std::optional<Question> question_of(const Trip& trip) {
  const std::span<const Fix> drive = driving_part(trip);
  if (drive.empty() || drive.back().unix_ms - drive.front().unix_ms < kShortestTripMs ||
      distance_m(drive.front().place, drive.back().place) < kShortestTripM) {
    return std::nullopt;
  }
  return Question{drive.front(), drive.back()};
}

}  // namespace

pb::Evaluation evaluate(const map::Map& map, std::vector<Trip> trips, const EvaluationOptions& options) {
  pb::Evaluation evaluation;
  if (trips.empty()) return evaluation;
  shift_in_time(trips, options.fold_s);
  cut_idle_times(trips);

  Random random{options.seed};
  std::vector<Fix> fixes;
  std::vector<Question> questions;
  for (const Trip& trip : trips) {
    if (random.chance(options.held_out_share)) {
      evaluation.set_trips_held_out(evaluation.trips_held_out() + 1);
      if (const std::optional<Question> question = question_of(trip)) questions.push_back(*question);
    } else {
      evaluation.set_trips_replayed(evaluation.trips_replayed() + 1);
      fixes.insert(fixes.end(), trip.begin(), trip.end());
    }
  }
  std::ranges::sort(questions, {}, [](const Question& question) { return question.start.unix_ms; });

  trace_routes(map, trips, questions, options.progress);
  Replay replay{map, std::move(fixes), std::bind_front(options.progress, "replaying")};
  ask(map, questions, replay, evaluation);
  replay.finish(evaluation);
  return evaluation;
}

}  // namespace kestrel::evaluate
