// Keys that are made from the cluster's secret, for whatever a caller may see a signature by.
#pragma once

#include <span>
#include <string_view>

namespace kestrel::query {

// A caller can test guesses of the secret against a signature, on a machine of its own, and a secret need not be
// random. So each guess must cost what this call does: 64 MB for about a tenth of a second.
//
// The `purpose` has 16 characters. It is the only salt, as a node starts before it knows its cluster's id.
void stretch_secret(std::string_view secret, std::string_view purpose, std::span<unsigned char> key);

}  // namespace kestrel::query
