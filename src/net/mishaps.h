// Tells apart the ways in which a call can be `unavailable`, by the details of mishaps.proto. Those pass through any
// node that relays the error.
#pragma once

#include <algorithm>

#include "base/error.h"

namespace kestrel::net {

constexpr std::string_view kBrokenOff = "kestrel.net.pb.BrokenOff";
constexpr std::string_view kTlsMismatch = "kestrel.net.pb.TlsMismatch";
// Release 0.10.0 says and reads only these words, at the end of the message. They count while a cluster may have its
// nodes.
constexpr std::string_view kBrokenOffInWords = " (the call was under way)";

inline Error mishap(std::string_view type, std::string message) {
  return {.code = Code::kUnavailable, .message = std::move(message), .details = {{std::string{type}}}};
}
inline bool is_mishap(const Error& failure, std::string_view type) {
  return std::ranges::count(failure.details, type, &Error::Detail::type) > 0;
}

inline Error broken_off(std::string reason) { return mishap(kBrokenOff, std::move(reason.append(kBrokenOffInWords))); }

// Whether a call that failed so may have been carried out.
inline bool leaves_outcome_open(const Error& failure) {
  return failure.code == Code::kDeadlineExceeded || is_mishap(failure, kBrokenOff) ||
         failure.message.ends_with(kBrokenOffInWords);
}

}  // namespace kestrel::net
