#include <fmt/compile.h>
#include <simdjson.h>

#include <array>
#include <charconv>
#include <cmath>

#include "net/base64.h"
#include "net/json.h"
#include "net/message_shape.h"
#include "net/plain_text.h"

namespace kestrel::net {
namespace {

using google::protobuf::FieldDescriptor;
using google::protobuf::Message;
using google::protobuf::Reflection;

template <typename T>
void append_number(std::string& out, T number) {
  if constexpr (std::is_floating_point_v<T>) {
    if (!std::isfinite(number)) {
      out += std::isnan(number) ? R"("NaN")" : number > 0 ? R"("Infinity")" : R"("-Infinity")";
      return;
    }
    if (number == 0 && std::signbit(number)) {
      out += "-0.0";  // Parsers take "-0" for a whole number, and lose its sign.
      return;
    }
  }
  constexpr bool kQuoted = std::is_integral_v<T> && sizeof(T) == 8;
  std::array<char, 32> digits;
  if (kQuoted) out += '"';
  out.append(digits.data(), fmt::format_to(digits.data(), FMT_COMPILE("{}"), number) - digits.data());
  if (kQuoted) out += '"';
}

void append_message(std::string& out, const Message& message, const MessageShape& shape);

// One value of a field: its only one, or else the one at `index`.
struct Value {
  template <typename One, typename OfMany>
  decltype(auto) get(One one, OfMany of_many) const {
    return index < 0 ? (reflection.*one)(message, &field) : (reflection.*of_many)(message, &field, index);
  }

  const Message& message;
  const Reflection& reflection;
  const FieldDescriptor& field;
  const MessageShape* inner;
  int index = -1;
};

void append_value(std::string& out, const Value& value) {
  const auto& [message, reflection, field, inner, index] = value;
  switch (field.cpp_type()) {
    case FieldDescriptor::CPPTYPE_INT32:
      return append_number(out, value.get(&Reflection::GetInt32, &Reflection::GetRepeatedInt32));
    case FieldDescriptor::CPPTYPE_UINT32:
      return append_number(out, value.get(&Reflection::GetUInt32, &Reflection::GetRepeatedUInt32));
    case FieldDescriptor::CPPTYPE_INT64:
      return append_number(out, value.get(&Reflection::GetInt64, &Reflection::GetRepeatedInt64));
    case FieldDescriptor::CPPTYPE_UINT64:
      return append_number(out, value.get(&Reflection::GetUInt64, &Reflection::GetRepeatedUInt64));
    case FieldDescriptor::CPPTYPE_FLOAT:
      return append_number(out, value.get(&Reflection::GetFloat, &Reflection::GetRepeatedFloat));
    case FieldDescriptor::CPPTYPE_DOUBLE:
      return append_number(out, value.get(&Reflection::GetDouble, &Reflection::GetRepeatedDouble));
    case FieldDescriptor::CPPTYPE_BOOL:
      out += value.get(&Reflection::GetBool, &Reflection::GetRepeatedBool) ? "true" : "false";
      return;
    case FieldDescriptor::CPPTYPE_ENUM: {
      const int number = value.get(&Reflection::GetEnumValue, &Reflection::GetRepeatedEnumValue);
      const auto* known = field.enum_type()->FindValueByNumber(number);
      return known != nullptr ? append_json_string(out, known->name()) : append_number(out, number);
    }
    case FieldDescriptor::CPPTYPE_STRING: {
      std::string scratch;
      const std::string& text = index < 0 ? reflection.GetStringReference(message, &field, &scratch)
                                          : reflection.GetRepeatedStringReference(message, &field, index, &scratch);
      if (field.type() == FieldDescriptor::TYPE_BYTES) return append_json_string(out, to_base64(text));
      return append_json_string(out, text);
    }
    case FieldDescriptor::CPPTYPE_MESSAGE:
      return append_message(
          out,
          index < 0 ? reflection.GetMessage(message, &field) : reflection.GetRepeatedMessage(message, &field, index),
          *inner);
  }
}

void append_list(std::string& out, Value value, int count) {
  for (value.index = 0; value.index < count; ++value.index) {
    out += value.index == 0 ? '[' : ',';
    append_value(out, value);
  }
  out += ']';
}

// A matrix's million numbers are taken all at once. Protobuf's newer way to do so makes a virtual call for each.
template <typename T>
void append_numbers(std::string& out, const Value& value) {
#pragma GCC diagnostic push
#pragma GCC diagnostic ignored "-Wdeprecated-declarations"
  const auto& numbers = value.reflection.GetRepeatedField<T>(value.message, &value.field);
#pragma GCC diagnostic pop
  constexpr size_t kInAPiece = 256;
  constexpr size_t kLongest = sizeof "-2147483648";
  std::array<char, kInAPiece * kLongest> piece;
  out += '[';
  for (auto next = numbers.begin(); next != numbers.end();) {
    char* end = piece.data();
    for (size_t left = kInAPiece; left > 0 && next != numbers.end(); --left) {
      end = std::to_chars(end, end + kLongest, *next++).ptr;
      *end++ = ',';
    }
    out.append(piece.data(), end - piece.data());
  }
  out.back() = ']';
}

void append_field(std::string& out, const Value& value, int count) {
  if (!value.field.is_repeated()) return append_value(out, value);
  if (value.field.cpp_type() == FieldDescriptor::CPPTYPE_INT32) return append_numbers<int32_t>(out, value);
  if (value.field.cpp_type() == FieldDescriptor::CPPTYPE_UINT32) return append_numbers<uint32_t>(out, value);
  append_list(out, value, count);
}

void append_message(std::string& out, const Message& message, const MessageShape& shape) {
  out += '{';
  for (const MessageShape::Field& field : shape.fields) {
    const int count = shape.count(message, field);
    if (count == 0) continue;
    out.append(out.back() == '{' ? "\"" : ",\"").append(field.json_name).append("\":");
    append_field(out, {message, *shape.reflection, *field.descriptor, field.inner}, count);
  }
  out += '}';
}

}  // namespace

std::string to_json(const Message& message) {
  constexpr size_t kUsualBytes = 512;
  std::string out;
  out.reserve(kUsualBytes);
  append_message(out, message, MessageShape::of(*message.GetDescriptor()));
  return out;
}

void append_json_string(std::string& out, std::string_view text) {
  const size_t plain = plain_letters_in(text);
  out += '"';
  out += text.substr(0, plain);
  text.remove_prefix(plain);
  const bool is_utf8 = text.empty() || simdjson::validate_utf8(text);
  for (const char c : text) {
    const auto byte = static_cast<uint8_t>(c);
    if (c == '"' || c == '\\') out += '\\';
    // U+0080 to U+009F, which terminals obey too, are 0xC2 and their own number.
    const bool is_high_control = byte >= 0x80 && byte < 0xA0 && out.back() == '\xC2';
    if (is_high_control) out.pop_back();
    if (byte < 0x20 || byte == 0x7F || is_high_control) {
      out += fmt::format("\\u{:04x}", byte);
    } else {
      out += byte < 0x80 || is_utf8 ? c : '?';
    }
  }
  out += '"';
}

}  // namespace kestrel::net
