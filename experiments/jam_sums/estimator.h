// Jams from additive sums and one fitted model. journal/jam-sums.md has its scores, and what it still lacks.
#pragma once

#include <filesystem>
#include <functional>
#include <memory>

#include "experiments/jam_sums/questions.h"

namespace kestrel::jam_sums {

// A network of two hidden layers, as bench/jam_sums fits it. Immutable.
class Model {
 public:
  static constexpr size_t kWidth = 48;

  // Throws a Failure unless the file has exactly the weights that it needs.
  explicit Model(const std::filesystem::path& weights);

  float delay_s(const Question& question) const;

 private:
  using Layer = std::array<float, kWidth>;

  // Each has a row for every input, and then one of biases.
  std::vector<Layer> first_;
  std::vector<Layer> second_;
  Layer last_{};
  float last_bias_ = 0;
};

// Borrows the model.
traffic::MakeJamEstimator estimator_by(const Model& model);

// Gets each region's questions in place of a model, from that region's thread. `ordinary_s` gives the delay on any of
// the region's own segments.
using OnQuestions = std::function<void(const traffic::WatchedSegments& segments, std::span<const Question> questions,
                                       const std::function<float(uint32_t index)>& ordinary_s)>;
// Finds no jams, and asks only while `is_wanted` says so.
traffic::MakeJamEstimator recorder_of(std::function<bool()> is_wanted, OnQuestions on_questions);

}  // namespace kestrel::jam_sums
