// A whole trace, made ready for the search. Nothing here knows a road, or judges whether a fix is true.
#pragma once

#include <span>
#include <vector>

#include "match/fix.h"

namespace kestrel::match {

// A longer time with no news of a car is a silence.
constexpr int64_t kSilenceMs = 45'000;

// The time that a step is taken to last if no clock tells it.
constexpr double guessed_s(double step_m) {
  constexpr double kUsualSpeed = 9;
  return 1 + step_m / kUsualSpeed;
}

// A fix that the search has to explain.
struct Reading : Fix {
  // Among the fixes that were given.
  uint32_t index = 0;
};

// Gives the indexes of the fixes that repeat no earlier one's time and place. Where there are no times, a trace can
// come back to a place, so only a fix that repeats the one before it is left out.
std::vector<uint32_t> distinct_among(std::span<const Fix> fixes);

struct Readings {
  // The fixes' times must not fall.
  explicit Readings(std::span<const Fix> given);

  // All that were given, with times in milliseconds that rise. Fixes that shared a time are spread out up to the next.
  std::vector<Fix> fixes;
  // Their times before any were guessed. It is empty if they came with none.
  std::vector<int64_t> stated_ms;
  // Those of them that tell something new. They are some seconds apart, and of a run that repeats one place, only the
  // first is here, with the last if the run is long.
  std::vector<Reading> telling;
  // If not, the times are guessed from the distances.
  bool is_timed = false;
  // With no times, only the trace's other steps show that one is too long. This is the length of its longer ones.
  double long_step_m = 0;
  // Whether such a step is judged by its roads too, as it is from version 7 of the rule on.
  bool judges_ways_round = false;
};

}  // namespace kestrel::match
