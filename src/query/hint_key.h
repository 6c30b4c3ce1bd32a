// The keys that this process seals hints with. See journal/sealed-hints.md. Each is random until it is given.
#pragma once

#include <string_view>

#include "map/placing/hints.h"

namespace kestrel::query {

// Takes the cluster's random key from a manifest, unless that has none. Any thread may call it, and a hint that is
// sealed meanwhile may only lose its seal's gain.
void adopt_hint_key(std::string_view key);

// Makes the key of 0.11.0 from the cluster's secret, so that old and new nodes give the same hints in an upgrade. Call
// it before any thread places points. It takes 64 MB for about a tenth of a second.
void derive_hint_key(std::string_view secret);

// Hashes under the key for that rule of placing, which callers lack.
map::Seal seal_for(const map::SnapRule& rule);

}  // namespace kestrel::query
