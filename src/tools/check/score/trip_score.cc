#include "tools/check/score/trip_score.h"

#include <tbb/parallel_for_each.h>

#include <algorithm>
#include <cmath>

#include "tools/check/score/measure.h"
#include "tools/check/score/recorded_sites.h"

namespace kestrel::check {
namespace {

constexpr int64_t kCallEveryMs = 1000;
// A call's drivers are where cars are at that moment, at such a distance that the traffic decides between them.
constexpr size_t kDriversPerPickup = 6;
constexpr double kNearestM = 500;
constexpr double kFurthestM = 1500;
constexpr int kMostDraws = 300;

double error_s(Outcome one) { return std::abs(one.answered_s - one.real_s); }
double log_error_percent(Outcome one) { return 100 * std::abs(std::log(one.answered_s / one.real_s)); }
double percent_over_twice(Outcome one) { return one.answered_s > 2 * one.real_s ? 100 : 0; }
double percent_under_half(Outcome one) { return 2 * one.answered_s < one.real_s ? 100 : 0; }

using Loss = std::function<double(Outcome)>;

std::vector<double> losses(const std::vector<Outcome>& outcomes, const Loss& loss) {
  std::vector<double> all(outcomes.size());
  std::ranges::transform(outcomes, all.begin(), loss);
  return all;
}

// The same drives by the engine's answers, and by those that know no traffic.
struct Comparison {
  void add(Outcome by_engine, Outcome by_free_flow) {
    live.push_back(by_engine);
    plain.push_back(by_free_flow);
  }
  void add_to(pb::Score& score, const std::string& name, const std::string& unit, const Loss& loss,
              Target target = {}) const {
    pb::Measure& measure = add_mean(score, name, unit, losses(live, loss), target);
    if (!plain.empty()) measure.set_without_live_traffic(mean(losses(plain, loss)));
  }
  Target share_of_plain(double share, const Loss& loss) const {
    return {.at_most = std::round(100 * share * mean(losses(plain, loss))) / 100};
  }

  std::vector<Outcome> live;
  std::vector<Outcome> plain;
};

double seconds(int64_t ms) { return static_cast<double>(ms) / 1000; }

}  // namespace

TripScore::TripScore(const map::Map& map, Solver& solver, const sim::Recording& recording,
                     const sim::RecordedFleet& fleet, int64_t from_ms)
    : map_(map),
      solver_(solver),
      recording_(recording),
      truth_(true_traffic(recording, 0)),
      until_ms_(recording.length_ms() * 3 / 4),
      trips_(real_trips(map, solver, recording, fleet, from_ms, until_ms_)) {
  for (const SegmentId id : map.segments()) free_flow_.push_back(free_flow_weights(map)(id));
  for (const auto& [row, position] : recording.samples()) {
    if (row.habit == sim::Habit::kQueueing && row.speed_cm_s == 0) ranks_.insert(position.segment);
  }
}

void TripScore::ask(const Weights& weights, int64_t from_ms, int64_t until_ms) {
  while (outcomes_.size() < trips_.size() && trips_[outcomes_.size()].start_ms < until_ms) {
    const RealTrip& trip = trips_[outcomes_.size()];
    outcomes_.push_back({seconds(time_along(map_, weights, trip.way)), seconds(trip.took_ms)});
  }
  if (trips_.empty()) return;
  const auto made = std::ssize(calls_);
  for (int64_t ms = from_ms; ms < std::min(until_ms, until_ms_); ms += kCallEveryMs) calls_.push_back(draw_call(ms));
  tbb::parallel_for_each(calls_.begin() + made, calls_.end(), [&](Call& call) { dispatch(weights, call); });
}

TripScore::Call TripScore::draw_call(int64_t ms) const {
  Random random{static_cast<uint64_t>(ms), hash64("calls")};
  Call call{.pickup = trips_[random.below(trips_.size())].way.end(), .ms = ms};
  const auto tick_of = [](const auto& sample) { return sample.row.second * int64_t{1000} / sim::Recording::kSampleMs; };
  const auto cars = std::ranges::equal_range(recording_.samples(), ms / sim::Recording::kSampleMs, {}, tick_of);
  const Coordinate pickup = map::pose_at(map_, call.pickup).place;
  for (int draw = 0; draw < kMostDraws && call.drivers.size() < kDriversPerPickup && !cars.empty(); ++draw) {
    const auto& [row, position] = cars[static_cast<ptrdiff_t>(random.below(cars.size()))];
    const double away_m = distance_m(row.place, pickup);
    if (row.habit == sim::Habit::kDriving && away_m > kNearestM && away_m < kFurthestM)
      call.drivers.push_back(position);
  }
  return call;
}

void TripScore::dispatch(const Weights& weights, Call& call) const {
  const Weights free_flow = [this](SegmentId id) { return free_flow_[id]; };
  for (const map::Position driver : call.drivers) {
    const std::optional<sim::Stretch> live = solver_.route(driver, call.pickup, weights);
    const std::optional<sim::Stretch> plain = live ? solver_.route(driver, call.pickup, free_flow) : std::nullopt;
    if (!live || !plain) continue;
    call.live.push_back({seconds(time_along(map_, weights, *live)), follow_s(*live, call.ms)});
    call.plain.push_back({seconds(time_along(map_, free_flow, *plain)), follow_s(*plain, call.ms)});
  }
}

double TripScore::follow_s(const sim::Stretch& way, int64_t start_ms) const {
  return seconds(true_drive(map_, truth_, way, start_ms, recording_.length_ms() - start_ms).ms);
}

void TripScore::add_to(pb::Score& score) const {
  add_trips_to(score);
  add_calls_to(score);
}

void TripScore::add_trips_to(pb::Score& score) const {
  const auto trips_on = [&](const std::function<bool(SegmentId)>& is_scene) {
    Comparison some;
    for (size_t i = 0; i < outcomes_.size(); ++i) {
      if (std::ranges::none_of(trips_[i].way.segments, is_scene)) continue;
      some.add(outcomes_[i], {seconds(time_along(map_, free_flow_weights(map_), trips_[i].way)), outcomes_[i].real_s});
    }
    return some;
  };
  const auto is_tunnel = [&](SegmentId id) { return map_.segment(id).has(map::Segment::kTunnel); };
  const auto leads_to_ramp = [&](SegmentId id) {
    const auto is_ramp = [&](const map::Turn& turn) { return map_.segment(turn.to).has(map::Segment::kLink); };
    return map_.segment(id).road_class <= map::RoadClass::kTrunk && std::ranges::any_of(map_.turns(id), is_ramp);
  };
  const auto has_rank = [&](SegmentId id) { return ranks_.contains(map_.original_of(id)); };
  const Comparison all = trips_on([](SegmentId) { return true; });
  all.add_to(score, "Mean error of real trips", "s", error_s, all.share_of_plain(0.85, error_s));
  trips_on(is_tunnel).add_to(score, "  through a tunnel", "s", error_s);
  trips_on(leads_to_ramp).add_to(score, "  on or past a ramp", "s", error_s);
  trips_on(has_rank).add_to(score, "  past a rank at the kerb", "s", error_s);
  all.add_to(score, "  as |log(answer / real)|", "%", log_error_percent);
  all.add_to(score, "Answers over twice the real time", "%", percent_over_twice, {.at_most = 8});
  all.add_to(score, "Answers under half the real time", "%", percent_under_half);
}

void TripScore::add_calls_to(pb::Score& score) const {
  Comparison routes;
  Comparison choices;
  for (const Call& call : calls_) {
    if (call.live.empty()) continue;
    double best_s = call.live[0].real_s;
    for (size_t i = 0; i < call.live.size(); ++i) {
      routes.add(call.live[i], call.plain[i]);
      best_s = std::min({best_s, call.live[i].real_s, call.plain[i].real_s});
    }
    const auto beyond_best = [=](const std::vector<Outcome>& drivers) {
      return Outcome{.real_s = std::ranges::min(drivers, {}, &Outcome::answered_s).real_s - best_s};
    };
    choices.add(beyond_best(call.live), beyond_best(call.plain));
  }
  choices.add_to(score, "Time lost by the choice of driver", "s", &Outcome::real_s,
                 choices.share_of_plain(1, &Outcome::real_s));
  routes.add_to(score, "Real time of cars that follow the routes", "s", &Outcome::real_s);
  routes.add_to(score, "  mean error of their answers", "s", error_s);

  std::vector<Outcome> stand_ins;
  stand_ins.reserve(trips_.size());
  for (const RealTrip& trip : trips_) stand_ins.push_back({follow_s(trip.way, trip.start_ms), seconds(trip.took_ms)});
  add_mean(score, "  how far such cars are off on real trips", "s", losses(stand_ins, error_s));
}

}  // namespace kestrel::check
