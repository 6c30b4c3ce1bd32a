// The key that this process seals hints with. See journal/sealed-hints.md.
#pragma once

#include <cstdint>
#include <string_view>

namespace kestrel::query {

// Makes the key from the cluster's secret, so that its nodes trust each other's hints. Call it before any thread places
// points. Until then the key is random. It takes 64 MB for about a tenth of a second.
void derive_hint_key(std::string_view secret);

// Hashes under that key, which callers lack, so that it can serve as a map::Seal.
uint64_t hash_with_hint_key(std::string_view bytes);

}  // namespace kestrel::query
