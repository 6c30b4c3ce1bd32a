#pragma once

#include <string_view>

#include "base/hash.h"
#include "base/ids.h"

namespace kestrel {

// A map's id in 32 bits, for where it stands beside every region or batch.
using MapKey = Id<struct MapTag>;

// Never 0.
inline MapKey key_of_map(std::string_view map_id) { return MapKey{1 + hash64(map_id) % (MapKey::kNone - 1)}; }

}  // namespace kestrel
