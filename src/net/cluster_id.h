// Keeps apart clusters that share a secret, or an address that one has given up and the other has taken.
#pragma once

#include <atomic>
#include <cstdint>
#include <string_view>

namespace kestrel::net {

// The cluster that a node belongs to just now, or 0 while it knows of none. Any thread may read it.
using ClusterId = std::atomic<uint64_t>;

// Every call that a node makes names its cluster in this header, in decimal. So does a call of the C++ client,
// once that has a view. Other callers name none.
constexpr std::string_view kClusterHeader = "Kestrel-Cluster";

}  // namespace kestrel::net
