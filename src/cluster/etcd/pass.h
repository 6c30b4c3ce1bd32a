// What stands in for the cluster's secret towards etcd, which may be someone else's and must not learn it.
#pragma once

#include <array>
#include <cstdint>
#include <string>
#include <string_view>

namespace kestrel::cluster::etcd {

// `kestrel etcd` demands it, and a plain etcd ignores it.
constexpr std::string_view kPassHeader = "Kestrel-Etcd-Pass";

// Opens `kestrel etcd` and nothing else. Empty if the secret is.
std::string pass_for(const std::string& secret);

// Slow on purpose, since whoever sees the result could try guesses of the secret against it.
std::array<uint8_t, 32> derive_from(const std::string& secret, const std::string& purpose);

}  // namespace kestrel::cluster::etcd
