// The stored form of a region's barriers. snapshot.proto gives its bytes.
#pragma once

#include <memory>
#include <string>
#include <string_view>

#include "map/barriers.h"

namespace kestrel::snapshot {

std::string encode_barriers(const map::Barriers& barriers);
// Fails on a foreign version, or on segments that the map lacks.
Result<std::shared_ptr<const map::Barriers>> decode_barriers(const map::Map& map, std::string_view blob);

}  // namespace kestrel::snapshot
