#pragma once

#include <fmt/format.h>

#include "net/callers.h"

namespace kestrel::query {

// On whose behalf, and how urgently, one node asks another for a piece of a call. A piece must wait where its call
// would: ranked higher, a flood of trips would pass matching calls on every other node, and ranked lower, a matching
// call would be refused there with the trips. See journal/ranks-across-nodes.md.
struct Origin {
  // A request with no such field, as from 0.10.0, has the rank of its own shape.
  static constexpr std::string_view kHeader = "Kestrel-Piece-Of";
  static constexpr std::string_view kUrgent = "matching";
  static constexpr std::string_view kYielding = "other";
  // This header gives the microseconds for which a large call has been under way, so no two clocks need agree.
  static constexpr std::string_view kAgeHeader = "Kestrel-Age-Us";
  // An age lacks the time on the way. A piece counts as this much older, so that it passes calls that came with its own
  // and have not been begun.
  static constexpr Duration kHeadStart = 25ms;

  static void tell_age(Instant came, net::Headers& headers) {
    headers.add(kAgeHeader, fmt::format_int{(BootClock::now() - came) / 1us}.c_str());
  }
  // When the call came to its first node, by this node's clock.
  static Instant came_by(const net::Headers& headers, Instant arrived) {
    constexpr uint64_t kMostUs = 30'000'000;
    const uint64_t age_us = net::parse_unsigned(headers.find(kAgeHeader).value_or("")).value_or(0);
    return arrived - std::chrono::microseconds{std::min(age_us, kMostUs)};
  }

  static bool is_urgent_in(const net::Headers& headers) { return headers.find(kHeader) == kUrgent; }
  static bool yields_in(const net::Headers& headers) { return headers.find(kHeader) == kYielding; }

  void name_in(net::Headers& headers) const {
    if (caller != nullptr && caller->is_named()) headers.add(net::kCallerHeader, caller->name());
    headers.add(kHeader, is_urgent ? kUrgent : kYielding);
    if (came) tell_age(*came - kHeadStart, headers);
  }

  const net::Caller* caller = nullptr;
  bool is_urgent = false;
  // Only a large call has this.
  std::optional<Instant> came;
};

}  // namespace kestrel::query
