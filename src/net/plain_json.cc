#include "net/plain_json.h"

#include <google/protobuf/wire_format_lite.h>

#include <array>
#include <bit>
#include <charconv>
#include <utility>

#include "net/plain_text.h"

namespace kestrel::net {
namespace {

using google::protobuf::FieldDescriptor;
using WireFormat = google::protobuf::internal::WireFormatLite;
using Field = MessageShape::Field;

// Any number with so many digits fits in 64 bits.
constexpr ptrdiff_t kMostDigits = 19;
constexpr auto kPowersOfTen = [] {
  std::array<int64_t, kMostDigits> powers{1};
  for (size_t i = 1; i < powers.size(); ++i) powers[i] = 10 * powers[i - 1];
  return powers;
}();

// Each method takes where its value starts, and returns where that ends, or null. A word of zero bytes ends the text.
class PlainReader {
 public:
  explicit PlainReader(WireEncoder& out) : out_(out) {}

  static const char* skip_space(const char* at) {
    while (*at <= ' ' && (*at == ' ' || *at == '\n' || *at == '\r' || *at == '\t')) ++at;
    return at;
  }

  [[gnu::flatten]] const char* message(const char* at, const MessageShape& shape, int depth) {
    constexpr int kMostDepth = 8;
    if (depth == kMostDepth || shape.fields.size() > 64) return nullptr;
    uint64_t given = 0;
    size_t next = 0;
    bool has_choice = false;
    return items(at, '{', '}', [&](const char* name) -> const char* {
      // Most senders keep the fields' order.
      for (size_t tried = 0; tried < shape.fields.size(); ++tried) {
        const size_t index = std::exchange(next, next + 1 == shape.fields.size() ? 0 : next + 1);
        const Field& field = shape.fields[index];
        const char* const start = after_name(name, field.json_name);
        if (start == nullptr) continue;
        if ((given >> index & 1) != 0 || (field.is_in_oneof && std::exchange(has_choice, true))) return nullptr;
        given |= uint64_t{1} << index;
        const auto one = [&](const char* from) { return value(from, field, depth); };
        return field.is_repeated ? items(start, '[', ']', one) : one(start);
      }
      return nullptr;
    });
  }

 private:
  static const char* items(const char* at, char open, char close, const auto& item) {
    if (*at != open) return nullptr;
    if (at = skip_space(at + 1); *at == close) return at + 1;
    for (; (at = item(at)) != nullptr; at = skip_space(at + 1)) {
      if (at = skip_space(at); *at != ',') return *at == close ? at + 1 : nullptr;
    }
    return nullptr;
  }

  static const char* after_name(const char* at, std::string_view name) {
    if (*at++ != '"') return nullptr;
    for (const char letter : name) {
      if (*at++ != letter) return nullptr;
    }
    return at[0] == '"' && at[1] == ':' ? skip_space(at + 2) : nullptr;
  }

  const char* value(const char* at, const Field& field, int depth) {
    if (field.type == FieldDescriptor::TYPE_DOUBLE) return number(at, field.tag);
    if (field.type == FieldDescriptor::TYPE_STRING) return text(at, field.tag);
    if (field.type == FieldDescriptor::TYPE_BOOL) return truth(at, field.tag);
    if (field.type == FieldDescriptor::TYPE_UINT32) return integer(at, field.tag, UINT32_MAX);
    if (field.type == FieldDescriptor::TYPE_INT64 || field.type == FieldDescriptor::TYPE_UINT64)
      return integer(at, field.tag, INT64_MAX);
    if (field.inner == nullptr) return nullptr;
    const size_t start = out_.open(field.tag);
    at = message(at, *field.inner, depth + 1);
    out_.close(start);
    return at;
  }

  static ptrdiff_t add_digits(const char*& at, uint64_t& digits) {
    const char* const first = at;
    for (; *at >= '0' && *at <= '9'; ++at) digits = 10 * digits + (*at - '0');
    return at - first;
  }

  // The same, eight at a time.
  static ptrdiff_t add_many_digits(const char*& at, uint64_t& digits) {
    const char* const first = at;
    for (int count = 8; count == 8; at += count) {
      uint64_t word = 0;
      std::memcpy(&word, at, sizeof word);
      word ^= '0' * kEachByte;
      count = std::countr_zero((word | (word + (0x80 - 10) * kEachByte)) & 0x80 * kEachByte) / 8;
      if (count == 0) break;
      word <<= 64 - 8 * count;
      word = (10 * word + (word >> 8)) & 0x00ff00ff00ff00ff;
      word = (100 * word + (word >> 16)) & 0x0000ffff0000ffff;
      digits = digits * kPowersOfTen[count] + static_cast<uint32_t>(10'000 * word + (word >> 32));
    }
    return at - first;
  }

  const char* number(const char* const first, uint32_t tag) {
    const bool is_negative = *first == '-';
    const char* at = first + int{is_negative};
    const bool starts_with_zero = *at == '0';
    uint64_t digits = 0;
    const ptrdiff_t whole = add_digits(at, digits);
    if (whole == 0 || whole >= kMostDigits || (starts_with_zero && whole > 1)) return nullptr;
    const bool has_point = *at == '.';
    const ptrdiff_t decimals = has_point ? add_many_digits(++at, digits) : 0;
    // "-0" is a whole number, and so has no sign.
    if (has_point ? decimals == 0 : is_negative && digits == 0) return nullptr;
    double number = 0;
    if (whole + decimals <= kMostDigits && digits <= uint64_t{1} << 53) {
      // Both are exact, so this rounds only once.
      number = static_cast<double>(static_cast<int64_t>(digits)) / static_cast<double>(kPowersOfTen[decimals]) *
               (is_negative ? -1 : 1);
    } else if (std::from_chars(first, at, number).ec != std::errc{}) {
      return nullptr;
    }
    add<double, WireFormat::WriteDoubleNoTagToArray>(tag, number);
    return at;
  }

  // One that is not negative, with quotes or without.
  const char* integer(const char* at, uint32_t tag, uint64_t most) {
    const bool is_quoted = *at == '"';
    at += int{is_quoted};
    const bool starts_with_zero = *at == '0';
    uint64_t digits = 0;
    const ptrdiff_t count = add_many_digits(at, digits);
    if (count == 0 || count > kMostDigits || (starts_with_zero && count > 1) || digits > most) return nullptr;
    add<uint64_t, WireFormat::WriteUInt64NoTagToArray>(tag, digits);
    return !is_quoted ? at : *at == '"' ? at + 1 : nullptr;
  }

  const char* text(const char* at, uint32_t tag) {
    if (*at++ != '"') return nullptr;
    const char* const first = at;
    for (int count = 8; count == 8; at += count) count = plain_letters_at(at);
    out_.add_text(tag, {first, at});
    return *at == '"' ? at + 1 : nullptr;
  }

  const char* truth(const char* at, uint32_t tag) {
    const std::string_view word = *at == 't' ? "true" : "false";
    add<bool, WireFormat::WriteBoolNoTagToArray>(tag, *at == 't');
    const auto [in_word, end] = std::mismatch(word.begin(), word.end(), at);
    return in_word == word.end() ? end : nullptr;
  }

  template <typename T, uint8_t* (*Write)(T, uint8_t*)>
  void add(uint32_t tag, T value) {
    out_.add<Write>(tag, value);
  }

  WireEncoder& out_;
};

}  // namespace

bool encode_plain_json(std::string_view json, const MessageShape& shape, std::string& scratch, WireEncoder& out) {
  scratch.reserve(json.size() + sizeof(uint64_t));
  const char* const text = scratch.assign(json).append(sizeof(uint64_t), '\0').data();
  const char* const end = PlainReader{out}.message(PlainReader::skip_space(text), shape, 0);
  return end != nullptr && PlainReader::skip_space(end) == text + json.size();
}

}  // namespace kestrel::net
