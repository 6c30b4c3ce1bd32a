// Tells a call that was given up under way from one that was refused or never sent. Both are `unavailable`.
#pragma once

#include "base/error.h"

namespace kestrel::net {

// It ends the message, and so passes through any node that relays the error.
constexpr std::string_view kBrokenOff = " (the call was under way)";

inline Error broken_off(std::string reason) { return {Code::kUnavailable, std::move(reason.append(kBrokenOff))}; }

// Whether a call that failed so may have been carried out.
inline bool leaves_outcome_open(const Error& failure) {
  return failure.code == Code::kDeadlineExceeded || failure.message.ends_with(kBrokenOff);
}

}  // namespace kestrel::net
