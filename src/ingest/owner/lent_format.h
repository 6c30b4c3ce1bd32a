// A seal's record of which speeds it has borrowed: "KLN1", then a zstd frame with a byte for each segment.
#pragma once

#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "traffic/borrowed_speeds.h"

namespace kestrel::ingest {

std::string encode_lent(std::span<const traffic::Lent> lent);
Result<std::vector<traffic::Lent>> decode_lent(std::string_view blob, size_t segments);

}  // namespace kestrel::ingest
