// What a node understands, as one number. Nodes report theirs, and a cluster uses a format, a protocol or a way of
// answering only once its own level has reached that feature's. See snapshot/publishing/level_keeper.h.
#pragma once

#include <cstdint>

namespace kestrel {

// 0 is release 0.8.0 and those before it. 1 is 0.9.0, 2 is 0.10.0, 3 is 0.11.0, and 4 is 0.11.1.
using FeatureLevel = uint32_t;

constexpr FeatureLevel kOwnFeatureLevel = 4;

}  // namespace kestrel
