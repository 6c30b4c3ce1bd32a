// Which profile each probe is of, by the label in their `vehicle`, and telling senders and operators of the rest.
#pragma once

#include <map>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/clock.h"
#include "base/profile.h"

namespace kestrel::ingest {

// Senders choose the labels, so no reply or report names more, or more of each.
constexpr size_t kMaxLabelsNamed = 8;
constexpr size_t kMaxLabelBytes = 40;

// The usual names of each profile, and the operator's own. ASCII letter case, spaces and punctuation do not
// matter.
class CarLabels {
 public:
  CarLabels() = default;
  // Each is a car's label, or LABEL=PROFILE. Throws a Failure if that is no profile.
  explicit CarLabels(std::span<const std::string> own);

  std::optional<Profile> profile_of(std::string_view label) const {
    return label.empty() || label == "car" ? Profile::kCar : profile_of_other(label);
  }
  // Whether its probes count towards the cars' speeds.
  bool has(std::string_view label) const {
    const std::optional<Profile> profile = profile_of(label);
    return profile && row_of(*profile).counts_as_car;
  }
  // The operator's, as the constructor takes them.
  std::vector<std::string> own() const;

 private:
  std::optional<Profile> profile_of_other(std::string_view label) const;

  std::map<std::string, Profile> own_;
};

// Any bytes as short UTF-8 text.
std::string label_to_name(std::string_view label);

// The labels whose probes have been ignored most lately, in the last ten minutes.
class IgnoredLabels {
 public:
  void note(const std::string& label, Instant now);
  // Returns the labels in ascending order.
  std::vector<std::string> list(Instant now) const;

 private:
  std::map<std::string, Instant> last_seen_;
};

}  // namespace kestrel::ingest
