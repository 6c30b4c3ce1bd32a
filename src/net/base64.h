#pragma once

#include <optional>
#include <string>
#include <string_view>

namespace kestrel::net {

// In the standard alphabet, padded.
std::string to_base64(std::string_view bytes);
// Takes the standard or the URL alphabet, padded or not.
std::optional<std::string> from_base64(std::string text);

}  // namespace kestrel::net
