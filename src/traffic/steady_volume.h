#pragma once

#include <algorithm>
#include <vector>

namespace kestrel::traffic {

// The greatest volume that a place has had twice, with more time between than a short burst takes. A sender that
// uploads only now and then has one from its second upload on.
class SteadyVolume {
 public:
  SteadyVolume() = default;
  SteadyVolume(float twice_per_minute, float once_per_minute) : twice_(twice_per_minute), once_(once_per_minute) {}

  void add(float fixes, float elapsed_s) {
    float latest = fixes;
    for (Round& round : rounds_) {
      round.ago_s += elapsed_s;
      if (round.ago_s < kStepS) latest += round.fixes;
    }
    const float per_minute = latest * 60 / std::max(elapsed_s, kStepS);
    std::erase_if(rounds_, [this](const Round& round) {
      const bool is_apart = round.ago_s >= kStepS + kApartS;
      if (is_apart) once_ = std::max(once_, round.per_minute);
      return is_apart;
    });
    twice_ = std::max(twice_, std::min(per_minute, once_));
    if (fixes > 0) rounds_.push_back({fixes, per_minute});
  }

  float per_minute() const { return twice_; }

 private:
  static constexpr float kStepS = 14;
  static constexpr float kApartS = 14;

  struct Round {
    float fixes = 0;
    // In the step that ended with it.
    float per_minute = 0;
    float ago_s = 0;
  };

  float twice_ = 0;
  float once_ = 0;
  std::vector<Round> rounds_;
};

}  // namespace kestrel::traffic
