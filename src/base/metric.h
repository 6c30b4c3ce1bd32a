// Which of a snapshot's sets of weights an answer is exact under.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "base/error.h"
#include "base/profile.h"

namespace kestrel {

// The kinds of road that a trip keeps off.
struct Avoid {
  enum Kind : uint8_t { kToll = 1 << 0, kMotorway = 1 << 1, kFerry = 1 << 2 };

  // Takes a kind's name, as in a request's `avoid`. Fails with `invalid_argument`.
  Result<> add(std::string_view name);
  bool has(Kind kind) const { return (kinds & kind) != 0; }
  bool any() const { return kinds != 0; }
  friend auto operator<=>(const Avoid&, const Avoid&) = default;

  uint8_t kinds = 0;
};

// A half hour of UTC.
struct TimeSlot {
  static constexpr int kMinutes = 30;
  static constexpr int64_t kMs = int64_t{kMinutes} * 60'000;

  static TimeSlot at(int64_t unix_ms) { return {unix_ms / kMs * kMs}; }
  int64_t end_unix_ms() const { return start_unix_ms + kMs; }
  friend auto operator<=>(const TimeSlot&, const TimeSlot&) = default;

  int64_t start_unix_ms = 0;
};

// A default-made one is the live metric: a car that leaves now.
struct MetricId {
  // As in a reply's `snapshot.metric`, such as "taxi,no-toll,2027-01-09T08:00Z". The live metric's is empty.
  std::string name() const;
  // Fails with `invalid_argument`.
  static Result<MetricId> parse(std::string_view name);
  // The costs of a metric that an operator names for nodes to keep. It must avoid something, and have no slot.
  static Result<MetricId> parse_to_keep(std::string_view name);

  // Each profile has regions of its own, so metrics that differ only in their profiles have the same costs.
  MetricId of_costs() const { return {.avoid = avoid, .slot = slot}; }
  bool has_live_costs() const { return !avoid.any() && !slot; }
  friend auto operator<=>(const MetricId&, const MetricId&) = default;

  Profile profile = Profile::kCar;
  Avoid avoid;
  // None stands for now.
  std::optional<TimeSlot> slot;
};

// A Match follows the path that was driven, whatever its costs, and a Place finds no path.
template <typename Request>
concept ChoosesCosts =
    requires(const Request& request) { request.avoid(); } && !requires(const Request& request) { request.fixes(); };

// When a query's trips are to start or to end. 0 is now.
int64_t asked_unix_ms(const auto& request) {
  if constexpr (requires { request.arrive_unix_ms(); }) {
    if (request.arrive_unix_ms() != 0) return request.arrive_unix_ms();
  }
  return request.depart_unix_ms();
}

template <typename Request>
bool asks_for_live_costs(const Request& request) {
  if constexpr (ChoosesCosts<Request>) return request.avoid().empty() && asked_unix_ms(request) == 0;
  return true;
}

// What a query asks for. Its slot holds the asked time, and a long trip is answered under another.
template <typename Request>
Result<MetricId> metric_of(const Request& request) {
  const Result<Profile> profile = parse_profile(request.profile());
  if (!profile) return error_of(profile);
  MetricId metric{*profile};
  for (const std::string& kind : request.avoid()) {
    if (const Result<> added = metric.avoid.add(kind); !added) return error_of(added);
  }
  if (asked_unix_ms(request) != 0) metric.slot = TimeSlot::at(asked_unix_ms(request));
  return ChoosesCosts<Request> ? metric : MetricId{*profile};
}

}  // namespace kestrel
