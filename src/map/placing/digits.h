// Numbers as text, for hints: in base 64, lowest digit first.
#pragma once

#include <array>
#include <string>
#include <string_view>
#include <utility>

#include "map/map.h"

namespace kestrel::map::digits {

// The digits of a 32-bit number, and of a Position.
constexpr size_t kWord = 6;
constexpr size_t kPosition = 8;

constexpr std::string_view kDigits = "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789-_";
inline constexpr std::array<uint8_t, 256> kValues = [] {
  std::array<uint8_t, 256> values{};
  for (size_t value = 0; value < kDigits.size(); ++value) values[kDigits[value]] = value;
  return values;
}();

// What is added to a signed number.
constexpr int64_t bias(size_t digits) { return int64_t{1} << (6 * digits - 1); }

inline void append(std::string& text, size_t digits, uint64_t number) {
  for (; digits > 0; --digits, number >>= 6) text += kDigits[number & 63];
}

// Writes into a buffer that has room for all.
class Writer {
 public:
  explicit Writer(char* buffer) : end_(buffer) {}

  char* end() const { return end_; }

  template <size_t kCount>
  void number(uint64_t value) {
    char* const first = std::exchange(end_, end_ + kCount);
#pragma GCC unroll 12
    for (size_t digit = 0; digit < kCount; ++digit) first[digit] = kDigits[value >> 6 * digit & 63];
  }
  void word(uint32_t value) { number<kWord>(value); }
  void position(Position at) { number<kPosition>(uint64_t{at.segment.value} << 16 | at.offset); }

 private:
  char* end_;
};

// Gives zeros after the end of its text.
class Reader {
 public:
  explicit Reader(std::string_view text) : text_(text) {}

  bool has_more() const { return at_ < text_.size(); }
  bool is_at_end() const { return at_ == text_.size(); }

  template <size_t kCount>
  uint64_t number() {
    at_ += kCount;
    if (at_ > text_.size()) return 0;
    uint64_t sum = 0;
#pragma GCC unroll 12
    for (size_t digit = 0; digit < kCount; ++digit) {
      sum |= uint64_t{kValues[static_cast<uint8_t>(text_[at_ - kCount + digit])]} << 6 * digit;
    }
    return sum;
  }
  uint32_t word() { return number<kWord>(); }
  Position position() {
    const uint64_t both = number<kPosition>();
    return {SegmentId{both >> 16}, static_cast<uint16_t>(both)};
  }

 private:
  std::string_view text_;
  size_t at_ = 0;
};

}  // namespace kestrel::map::digits
