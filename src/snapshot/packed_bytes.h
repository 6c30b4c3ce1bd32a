// Arrays with a byte for each segment, compressed.
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/error.h"

namespace kestrel::snapshot {

// `magic`, which names the format and its version, and then one zstd frame.
std::string pack_bytes(std::string_view magic, std::span<const uint8_t> bytes);
// For a blob that no hash names. The checksum is zstd's own, so every release checks it.
std::string pack_bytes_with_checksum(std::string_view magic, std::span<const uint8_t> bytes);
// Fails with `data_loss` unless the blob has that magic and holds `size` bytes.
Result<std::vector<uint8_t>> unpack_bytes(std::string_view magic, std::string_view blob, size_t size);
// The same for any size up to 256 MiB.
Result<std::vector<uint8_t>> unpack_bytes(std::string_view magic, std::string_view blob);

}  // namespace kestrel::snapshot
