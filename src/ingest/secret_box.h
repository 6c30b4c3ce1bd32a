// Encrypts and signs bytes with libsodium's secret box. A key is any text, and should be hard to guess.
#pragma once

#include <optional>
#include <string>
#include <string_view>

namespace kestrel::ingest {

// Equal bytes under one key give equal boxes, so a blob that has not changed keeps its name and is not stored again.
std::string to_box(std::string_view bytes, std::string_view key);
// Empty if the box is damaged, or was made with another key.
std::optional<std::string> from_box(std::string_view box, std::string_view key);

}  // namespace kestrel::ingest
