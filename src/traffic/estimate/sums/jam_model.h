#pragma once

#include <array>
#include <span>

#include "traffic/estimate/sums/jam_question.h"

namespace kestrel::traffic {

// A network of two hidden layers, as bench/jam_sums fits it. It gives the same bits on every processor.
struct alignas(32) JamModel {
  static constexpr size_t kWidth = 32;
  using Row = std::array<float, kWidth>;

  static const JamModel& served();

  // Sets the delay of each question.
  void answer(std::span<JamQuestion> questions) const;

  // Each layer has a row for every input, and then one of biases.
  std::array<Row, JamQuestion::kInputs + 1> first;
  std::array<Row, kWidth + 1> second;
  Row last;
  // Only its first number is used.
  Row last_bias;
};

}  // namespace kestrel::traffic
