#pragma once

#include <cmath>
#include <cstdint>
#include <limits>
#include <numbers>

#include "base/hash.h"

namespace kestrel {

// Small, fast, seeded random numbers (SplitMix64), the same with every standard library.
class Random {
 public:
  using result_type = uint64_t;

  // Generators with one seed and different streams are independent.
  explicit Random(uint64_t seed, uint64_t stream = 0) : state_(mix64(seed + kStep) ^ mix64(~stream)) {}

  static constexpr uint64_t min() { return 0; }
  static constexpr uint64_t max() { return std::numeric_limits<uint64_t>::max(); }
  uint64_t operator()() { return mix64(state_ += kStep); }

  // In [0, count).
  uint64_t below(uint64_t count) { return static_cast<uint64_t>((static_cast<__uint128_t>((*this)()) * count) >> 64); }
  // In [0, 1).
  double uniform() { return static_cast<double>((*this)() >> 11) * 0x1p-53; }
  double uniform(double low, double high) { return low + (high - low) * uniform(); }
  bool chance(double probability) { return uniform() < probability; }
  double normal() {
    const double radius = std::sqrt(-2 * std::log(1 - uniform()));
    return radius * std::cos(2 * std::numbers::pi * uniform());
  }

 private:
  static constexpr uint64_t kStep = 0x9e3779b97f4a7c15;
  uint64_t state_;
};

}  // namespace kestrel
