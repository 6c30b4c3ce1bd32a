// Which of a snapshot's sets of weights an answer is exact under.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "base/profile.h"

namespace kestrel {

// A default-made one is the live metric: a car that leaves now.
struct MetricId {
  // As in a reply's `snapshot.metric`, where the live metric's is empty.
  std::string name() const;
  friend auto operator<=>(const MetricId&, const MetricId&) = default;

  Profile profile = Profile::kCar;
};

// What a query asks for.
Result<MetricId> metric_of(const auto& request) {
  return parse_profile(request.profile()).map([](Profile profile) { return MetricId{profile}; });
}

}  // namespace kestrel
