#pragma once

#include "cli/command.h"
#include "experiments/jam_sums/estimator.h"

namespace kestrel::bench {

// Chooses between the estimator that nodes use and the one in experiments/jam_sums.
class EstimatorOption {
 public:
  void add_to(CLI::App& app) {
    app.add_option("--sums", weights_,
                   "Use the estimator of experiments/jam_sums with these weights, not the served one");
  }
  // It is null for the served one, and borrows this.
  traffic::MakeJamEstimator maker() const {
    return weights_.empty() ? nullptr : jam_sums::estimator_by(model_.emplace(weights_));
  }

 private:
  std::filesystem::path weights_;
  mutable std::optional<jam_sums::Model> model_;
};

}  // namespace kestrel::bench
