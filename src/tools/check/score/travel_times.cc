#include "tools/check/score/travel_times.h"

#include <tbb/parallel_for.h>

#include <algorithm>
#include <cmath>
#include <limits>

namespace kestrel::check {
namespace {

constexpr int64_t kNearlyBestMs = 30'000;

// The driver with the least time; those with no answer come last.
size_t first_ranked(const Answer& times) {
  return std::ranges::min_element(times, {}, [](int64_t ms) { return static_cast<uint64_t>(ms); }) - times.begin();
}

// How one source of answers did.
struct Errors {
  void add(Question::Kind kind, const Answer& truth, Answer answer) {
    answer.resize(truth.size(), kNoAnswer);
    for (size_t i = 0; i < truth.size(); ++i) {
      if (truth[i] <= 0) continue;
      const double percent =
          answer[i] == kNoAnswer ? std::numeric_limits<double>::infinity() : 100.0 * (answer[i] - truth[i]) / truth[i];
      (kind == Question::Kind::kDrive ? of_trips : of_pickups).push_back(std::abs(percent));
      if (kind == Question::Kind::kMatching) signed_of_pickups.push_back(percent);
    }
    const int64_t best_ms = truth[first_ranked(truth)];
    if (kind != Question::Kind::kMatching || best_ms == kNoAnswer) return;
    const size_t chosen = first_ranked(answer);
    nearly_best.add(answer[chosen] != kNoAnswer && truth[chosen] != kNoAnswer &&
                    truth[chosen] - best_ms <= kNearlyBestMs);
  }

  std::vector<double> of_trips;
  std::vector<double> of_pickups;
  std::vector<double> signed_of_pickups;
  Share nearly_best;
};

}  // namespace

Weights true_weights(const sim::World& world, int64_t unix_ms) {
  return [&world, unix_ms](SegmentId id) { return world.weight(id, unix_ms); };
}

void score_travel_times(const sim::World& world, Solver& solver, std::span<const Inquiry> calls, pb::Score& score) {
  std::vector<Answer> truths(calls.size());
  std::vector<Answer> without_traffic(calls.size());
  tbb::parallel_for(size_t{0}, calls.size(), [&](size_t i) {
    truths[i] = solver.exact(calls[i].question, true_weights(world, calls[i].replies.front().unix_ms));
    without_traffic[i] = solver.snapped(calls[i].question, free_flow_weights(world.map()));
  });
  Errors live;
  Errors plain;
  for (size_t i = 0; i < calls.size(); ++i) {
    live.add(calls[i].question.kind, truths[i], calls[i].replies.front().answer);
    plain.add(calls[i].question.kind, truths[i], without_traffic[i]);
  }

  const auto add_errors = [&](const std::string& name, std::vector<double> Errors::* errors, double rank,
                              Target target) {
    pb::Measure& measure = add_quantile(score, name, "%", live.*errors, rank, target);
    if (measure.has_value()) measure.set_without_live_traffic(quantile(plain.*errors, rank));
  };
  add_errors("Median error of trips of 1 to 30 km", &Errors::of_trips, 0.5, {.at_most = 8});
  add_errors("Median error of times to a pickup", &Errors::of_pickups, 0.5, {.at_most = 8});
  add_errors("  90th percentile", &Errors::of_pickups, 0.9, {});
  add_errors("  median with its sign", &Errors::signed_of_pickups, 0.5, {});
  pb::Measure& ranking =
      add_share(score, "First-ranked driver within 30 s of the best", live.nearly_best, {.at_least = 95});
  if (ranking.has_value()) ranking.set_without_live_traffic(plain.nearly_best.percent());
}

}  // namespace kestrel::check
