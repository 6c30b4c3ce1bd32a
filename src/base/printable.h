#pragma once

#include <fmt/format.h>

#include <string>
#include <string_view>

namespace kestrel {

// Somebody else's UTF-8 text, for one line of a terminal. Control characters are spelt out, as in \x1b.
inline std::string printable(std::string_view text) {
  std::string shown;
  for (size_t i = 0; i < text.size(); ++i) {
    const auto byte = [&] { return static_cast<unsigned char>(text[i]); };
    const bool is_high_control = byte() == 0xC2 && i + 1 < text.size() && (text[i + 1] & 0xE0) == 0x80;
    if (is_high_control) ++i;
    shown +=
        is_high_control || byte() < ' ' || byte() == 0x7F ? fmt::format("\\x{:02x}", byte()) : std::string{text[i]};
  }
  return shown;
}

}  // namespace kestrel
