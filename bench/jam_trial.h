// Plays one random world through the matcher and an estimator, and judges the answers for a trip along its road.
#pragma once

#include <functional>
#include <vector>

#include "bench/jam_world.h"
#include "tools/check/score/local_engine.h"

namespace kestrel::bench {

// The truth for one watched road at one time, in seconds.
struct JamLabel {
  float free_s = 0;
  float true_s = 0;
  // A longer answer is a false jam, or an overstated one.
  float most_s = 0;
  // In a jam, a shorter answer misses it. Else 0.
  float least_s = 0;
  // The time since the jam's third probe was held up. It is negative before then, and outside a jam.
  float due_s = -1;
};

// Each is a count, and then how many it is out of.
struct JamMarks {
  static constexpr int kAskEveryS = 5;
  static constexpr int kWarmUpS = 240;
  static constexpr float kShowWithinS = 120;

  // Jams that showed within two minutes of their third probe, of those that lasted so long.
  std::pair<double, double> shown;
  // Answers that miss a jam after those two minutes.
  std::pair<double, double> missed;
  // Answers whose delay is 30 s more than twice the worst true one, from 300 s before to 30 s after.
  std::pair<double, double> overstated;
  // The errors of the answers, each as |log(answer / true time)|.
  std::pair<double, double> error;
};

// One for each time at which the road is asked about, from the end of the warm-up on.
std::vector<JamLabel> label_world(const JamWorld& world);

// Returns the answers, in seconds, for those same times. `after_ask` hears of each.
std::vector<float> play_world(
    const JamWorld& world, check::LocalEngine& engine,
    const std::function<void(size_t moment)>& after_ask = [](size_t) {});

JamMarks mark_answers(std::span<const JamLabel> labels, std::span<const float> answers_s);

}  // namespace kestrel::bench
