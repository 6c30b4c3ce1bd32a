#include "bench/jam_trial.h"

#include <algorithm>
#include <cmath>

#include "tools/check/score/true_drive.h"

namespace kestrel::bench {

std::vector<JamLabel> label_world(const JamWorld& world) {
  constexpr int kStep = JamMarks::kAskEveryS;
  std::vector<TrueDelay> delays;
  for (int second = 0; second <= JamWorld::kSeconds + 30; second += kStep) delays.push_back(world.true_delay(second));
  const double free_s =
      static_cast<double>(check::time_along(world.map(), check::free_flow_weights(world.map()), world.road())) / 1000;
  const double third_s = world.third_probe_s().value_or(1e9);
  std::vector<JamLabel> labels;
  for (int second = JamMarks::kWarmUpS; second <= JamWorld::kSeconds; second += kStep) {
    const auto now = delays.begin() + second / kStep;
    const double worst_s =
        std::ranges::max_element(now - std::min(second, 300) / kStep, now + 30 / kStep + 1, {}, &TrueDelay::seconds)
            ->seconds;
    labels.push_back({static_cast<float>(free_s), static_cast<float>(free_s + now->seconds),
                      static_cast<float>(free_s + 2 * worst_s + 30),
                      static_cast<float>(now->is_jam ? free_s + std::min(now->seconds / 2, 60.0) : 0),
                      static_cast<float>(now->is_jam ? second - third_s : -1)});
  }
  return labels;
}

std::vector<float> play_world(const JamWorld& world, check::LocalEngine& engine,
                              const std::function<void(size_t moment)>& after_ask) {
  const int64_t start_ms = engine.start();
  std::vector<float> answers_s;
  auto next = world.uploads().begin();
  for (int second = 1; second <= JamWorld::kSeconds; ++second) {
    std::vector<sim::Upload> uploads;
    for (; next != world.uploads().end() && next->first <= second; ++next)
      uploads.emplace_back(next->second).reading.unix_ms += start_ms;
    engine.push({&uploads, 1}, start_ms + int64_t{1000} * second);
    if (second < JamMarks::kWarmUpS || second % JamMarks::kAskEveryS != 0) continue;
    answers_s.push_back(static_cast<float>(engine.times_along({&world.road(), 1}).front()) / 1000);
    after_ask(answers_s.size() - 1);
  }
  return answers_s;
}

JamMarks mark_answers(std::span<const JamLabel> labels, std::span<const float> answers_s) {
  JamMarks marks;
  const auto count = [](std::pair<double, double>& sum, double value) { sum = {sum.first + value, sum.second + 1}; };
  bool has_shown = false;
  for (size_t at = 0; at < labels.size(); ++at) {
    const JamLabel& label = labels[at];
    const bool shows = answers_s[at] >= label.least_s;
    if (label.due_s >= 0 && label.due_s <= JamMarks::kShowWithinS) has_shown |= shows;
    if (label.due_s > JamMarks::kShowWithinS) count(marks.missed, shows ? 0 : 1);
    count(marks.overstated, answers_s[at] > label.most_s ? 1 : 0);
    count(marks.error, std::abs(std::log(answers_s[at] / label.true_s)));
  }
  if (marks.missed.second > 0) count(marks.shown, has_shown ? 1 : 0);
  return marks;
}

}  // namespace kestrel::bench
