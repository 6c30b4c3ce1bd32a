#pragma once

#include <vector>

#include "map/map.h"
#include "tools/evaluate/evaluation.pb.h"
#include "tools/evaluate/progress.h"
#include "tools/evaluate/trips.h"

namespace kestrel::evaluate {

struct EvaluationOptions {
  double held_out_share = 0.2;
  // If not 0, each trip's start is shifted by whole multiples of this into one window, so that a thin record makes
  // dense traffic. 86,400 lays days on top of each other.
  double fold_s = 0;
  uint64_t seed = 1;
  Progress progress = [](std::string_view, double) {};
};

// Replays most of the trips through the product's matcher and estimator, faster than real time. As each of the others
// starts, it asks for the time from its start to its end, and compares that with how long it really took.
pb::Evaluation evaluate(const map::Map& map, std::vector<Trip> trips, const EvaluationOptions& options);

}  // namespace kestrel::evaluate
