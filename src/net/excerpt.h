#pragma once

#include <string_view>

namespace kestrel::net {

// As much of a caller's text as an error quotes, so that a refusal stays small however large the request is.
inline std::string_view excerpt(std::string_view text) {
  size_t length = 200;
  while (length > 0 && length < text.size() && (text[length] & 0xC0) == 0x80) --length;  // Within a UTF-8 character.
  return text.substr(0, length);
}

}  // namespace kestrel::net
