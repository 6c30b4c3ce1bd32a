#pragma once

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

  static bool is_urgent_in(const net::Headers& headers) { return headers.find(kHeader) == kUrgent; }
  static bool yields_in(const net::Headers& headers) { return headers.find(kHeader) == kYielding; }

  void name_in(net::Headers& headers) const {
    if (caller != nullptr && caller->is_named()) headers.add(net::kCallerHeader, caller->name());
    headers.add(kHeader, is_urgent ? kUrgent : kYielding);
  }

  const net::Caller* caller = nullptr;
  bool is_urgent = false;
};

}  // namespace kestrel::query
