// Most of a call's bytes are hints, which are *plain*: printable ASCII with no quote or backslash. JSON has those as
// they are. These functions look at eight letters at a time.
#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>
#include <cstring>
#include <string_view>

namespace kestrel::net {

static_assert(std::endian::native == std::endian::little);
constexpr uint64_t kEachByte = UINT64_MAX / UINT8_MAX;

// Of the eight bytes from there, this counts those before the first that is not plain.
inline int plain_letters_at(const char* at) {
  uint64_t word = 0;
  std::memcpy(&word, at, sizeof word);
  // A byte borrows from the next only if it ends the text itself.
  const uint64_t ends = word | (word + kEachByte) | (word - ' ' * kEachByte) | ((word ^ '"' * kEachByte) - kEachByte) |
                        ((word ^ '\\' * kEachByte) - kEachByte);
  return std::countr_zero(ends & 0x80 * kEachByte) / 8;
}

// Counts the letters before the first that is not plain.
inline size_t plain_letters_in(std::string_view text) {
  size_t count = 0;
  while (count + 8 <= text.size() && plain_letters_at(&text[count]) == 8) count += 8;
  if (text.size() >= 8) {
    // The last eight may overlap some that are known to be plain.
    count = std::min(count, text.size() - 8);
    return count + plain_letters_at(&text[count]);
  }
  const auto is_plain = [](char letter) { return letter >= ' ' && letter <= '~' && letter != '"' && letter != '\\'; };
  return std::ranges::find_if_not(text, is_plain) - text.begin();
}

}  // namespace kestrel::net
