// An owner keeps the cars of a jam for as long as their feed is down. A checkpoint must not. See docs/security.md.
#pragma once

#include "traffic/region_traffic.h"

namespace kestrel::traffic {

// A car that has stood for longer counts as parked anyway.
constexpr int32_t kSilentCarKeptS = 2 * 3600;

// Takes out of a summary each place of a car that has been silent for longer. Its jam stays.
// Returns whether there was any.
bool forget_long_silent(Estimate& estimate);

}  // namespace kestrel::traffic
