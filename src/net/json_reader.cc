#include <google/protobuf/wire_format_lite.h>
#include <simdjson.h>

#include <algorithm>
#include <boost/container/small_vector.hpp>
#include <cmath>
#include <limits>
#include <optional>
#include <utility>

#include "base/text.h"
#include "net/base64.h"
#include "net/item_limit.h"
#include "net/json.h"
#include "net/message_shape.h"
#include "net/plain_json.h"

namespace kestrel::net {
namespace {

using google::protobuf::FieldDescriptor;
using google::protobuf::Message;
using WireFormat = google::protobuf::internal::WireFormatLite;
using Field = MessageShape::Field;
using Json = simdjson::dom::element;

template <typename T>
std::optional<T> as(Json json) {
  T value;
  return json.get(value) == simdjson::SUCCESS ? std::optional{value} : std::nullopt;
}

// The mapping lets any number be quoted.
template <typename T>
std::optional<T> as_quoted(Json json) {
  return parse_number<T>(as<std::string_view>(json).value_or(""));
}

template <std::floating_point T>
[[gnu::always_inline]] inline std::optional<T> as_number(Json json) {
  const std::optional<double> value = json.is_string() ? as_quoted<double>(json) : as<double>(json);
  if (!value || (std::isfinite(*value) && std::abs(*value) > std::numeric_limits<T>::max())) return std::nullopt;
  return static_cast<T>(*value);
}

template <std::integral T>
std::optional<T> as_number(Json json) {
  const auto narrow = [](auto wide) {
    return std::in_range<T>(wide) ? std::optional{static_cast<T>(wide)} : std::nullopt;
  };
  if (const auto value = as<int64_t>(json)) return narrow(*value);
  if (const auto value = as<uint64_t>(json)) return narrow(*value);
  if (const auto value = as_quoted<T>(json)) return value;
  const std::optional<double> real = as_number<double>(json);  // 1e3 and 2.0 are whole numbers too.
  if (!real || *real != std::trunc(*real) || std::abs(*real) > 0x1p53) return std::nullopt;
  return narrow(static_cast<int64_t>(*real));
}

template <typename T>
constexpr std::string_view kind_of_number() {
  if (std::is_floating_point_v<T>) return "a number";
  if (std::is_signed_v<T>) return sizeof(T) == 4 ? "a whole number of 32 bits" : "a whole number of 64 bits";
  return sizeof(T) == 4 ? "a whole number from 0 to 2^32 - 1" : "a whole number from 0 to 2^64 - 1";
}

std::optional<std::string> as_text(Json json) {
  const auto text = as<std::string_view>(json);
  return text ? std::optional{std::string{*text}} : std::nullopt;
}

std::optional<std::string> as_bytes(Json json) { return json.is_string() ? from_base64(*as_text(json)) : std::nullopt; }

std::optional<int> as_enum(Json json, const FieldDescriptor& field) {
  if (!json.is_string()) return as_number<int>(json);
  const auto* value = field.enum_type()->FindValueByName(*as_text(json));
  return value != nullptr ? std::optional{value->number()} : std::nullopt;
}

// Names are short, and most differ at once.
bool is_same(std::string_view a, std::string_view b) {
  return a.size() == b.size() && std::ranges::mismatch(a, b).in1 == a.end();
}

const Field* field_named(const MessageShape& shape, std::string_view name) {
  for (const Field& field : shape.fields) {
    if (is_same(field.json_name, name)) return &field;
  }
  for (const Field& field : shape.fields) {
    if (field.descriptor->name() == name) return &field;
  }
  return nullptr;
}

std::string field_names(const MessageShape& shape) {
  std::string names;
  for (const Field& field : shape.fields) names.append(names.empty() ? "" : ", ").append(field.json_name);
  return names;
}

// Each method returns false on a problem, and the path to it is put together on the way out.
class Reader {
 public:
  Reader(UnknownFields unknown, WireEncoder& out) : unknown_(unknown), out_(out) {}

  std::string problem() const { return fmt::format("{}: {}", path_.empty() ? "the body" : path_.substr(1), problem_); }

  bool read_message(Json json, const MessageShape& shape) {
    simdjson::dom::object object;
    if (json.get(object) != simdjson::SUCCESS) return refuse("expected an object");
    Givens givens;
    for (const auto [name, value] : object) {
      const Field* field = field_named(shape, name);
      const bool fine = field != nullptr ? read_field(value, *field, givens)
                                         : unknown_ == UnknownFields::kSkip ||
                                               refuse("no such field; the fields are " + field_names(shape));
      if (!fine) return within(fmt::format(".{}", name.substr(0, 80)));
    }
    return true;
  }

 private:
  // A list, a message or a choice that an object has had, and its place in the output.
  struct Given {
    const Field* field;
    size_t start;
    size_t length;
  };
  using Givens = boost::container::small_vector<Given, 4>;

  bool read_field(Json json, const Field& field, Givens& givens) {
    if (json.is_null()) return true;
    if (!field.is_repeated && field.inner == nullptr && !field.is_in_oneof) return read_value(json, field);
    if (field.is_in_oneof && !check_only_choice(field, givens)) return false;
    drop_earlier(field, givens);
    const size_t start = out_.bytes().size();
    const bool fine = field.is_repeated ? read_list(json, field) : read_value(json, field);
    givens.push_back({&field, start, out_.bytes().size() - start});
    return fine;
  }

  bool check_only_choice(const Field& field, const Givens& givens) {
    const auto rival = std::ranges::find_if(givens, [&](const Given& given) {
      return given.field != &field &&
             given.field->descriptor->containing_oneof() == field.descriptor->containing_oneof();
    });
    return rival == givens.end() || refuse(fmt::format("cannot be given with {}", rival->field->json_name));
  }

  // If a field comes twice, the last one counts, whereas the wire format would join the two.
  void drop_earlier(const Field& field, Givens& givens) {
    const auto earlier =
        std::find_if(givens.begin(), givens.end(), [&](const Given& one) { return one.field == &field; });
    if (earlier == givens.end()) return;
    const size_t length = earlier->length;
    out_.erase(earlier->start, length);
    for (auto later = givens.erase(earlier); later != givens.end(); ++later) later->start -= length;
  }

  bool read_list(Json json, const Field& field) {
    simdjson::dom::array list;
    if (json.get(list) != simdjson::SUCCESS) return refuse("expected a list");
    size_t index = 0;
    for (const Json item : list) {
      if (!read_value(item, field)) return within(fmt::format("[{}]", index));
      ++index;
    }
    return true;
  }

  bool read_value(Json json, const Field& field) {
    switch (field.type) {
      case FieldDescriptor::TYPE_DOUBLE:
        return read_number<double, WireFormat::WriteDoubleNoTagToArray>(json, field);
      case FieldDescriptor::TYPE_FLOAT:
        return read_number<float, WireFormat::WriteFloatNoTagToArray>(json, field);
      case FieldDescriptor::TYPE_INT32:
        return read_number<int32_t, WireFormat::WriteInt32NoTagToArray>(json, field);
      case FieldDescriptor::TYPE_SINT32:
        return read_number<int32_t, WireFormat::WriteSInt32NoTagToArray>(json, field);
      case FieldDescriptor::TYPE_SFIXED32:
        return read_number<int32_t, WireFormat::WriteSFixed32NoTagToArray>(json, field);
      case FieldDescriptor::TYPE_UINT32:
        return read_number<uint32_t, WireFormat::WriteUInt32NoTagToArray>(json, field);
      case FieldDescriptor::TYPE_FIXED32:
        return read_number<uint32_t, WireFormat::WriteFixed32NoTagToArray>(json, field);
      case FieldDescriptor::TYPE_INT64:
        return read_number<int64_t, WireFormat::WriteInt64NoTagToArray>(json, field);
      case FieldDescriptor::TYPE_SINT64:
        return read_number<int64_t, WireFormat::WriteSInt64NoTagToArray>(json, field);
      case FieldDescriptor::TYPE_SFIXED64:
        return read_number<int64_t, WireFormat::WriteSFixed64NoTagToArray>(json, field);
      case FieldDescriptor::TYPE_UINT64:
        return read_number<uint64_t, WireFormat::WriteUInt64NoTagToArray>(json, field);
      case FieldDescriptor::TYPE_FIXED64:
        return read_number<uint64_t, WireFormat::WriteFixed64NoTagToArray>(json, field);
      case FieldDescriptor::TYPE_BOOL:
        return store<bool, WireFormat::WriteBoolNoTagToArray>(field, as<bool>(json), "true or false");
      case FieldDescriptor::TYPE_ENUM:
        return store<int, WireFormat::WriteEnumNoTagToArray>(field, as_enum(json, *field.descriptor),
                                                             "one of the field's named values");
      case FieldDescriptor::TYPE_STRING:
        return store_text(field, as<std::string_view>(json), "a string");
      case FieldDescriptor::TYPE_BYTES:
        return store_text(field, as_bytes(json), "a string of base64");
      case FieldDescriptor::TYPE_GROUP:
      case FieldDescriptor::TYPE_MESSAGE:
        break;
    }
    const size_t start = out_.open(field.tag);
    const bool fine = read_message(json, *field.inner);
    out_.close(start);
    return fine;
  }

  template <typename T, uint8_t* (*Write)(T, uint8_t*)>
  bool read_number(Json json, const Field& field) {
    return store<T, Write>(field, as_number<T>(json), kind_of_number<T>());
  }

  template <typename T, uint8_t* (*Write)(T, uint8_t*)>
  bool store(const Field& field, std::optional<T> value, std::string_view expected) {
    if (value) out_.add<Write>(field.tag, *value);
    return value || expect(expected);
  }

  bool store_text(const Field& field, std::optional<std::string_view> text, std::string_view expected) {
    if (text) out_.add_text(field.tag, *text);
    return text || expect(expected);
  }

  [[gnu::cold]] bool expect(std::string_view expected) { return refuse(fmt::format("expected {}", expected)); }

  bool refuse(std::string problem) {
    problem_ = std::move(problem);
    return false;
  }

  bool within(const std::string& step) {
    path_.insert(0, step);
    return false;
  }

  UnknownFields unknown_;
  WireEncoder& out_;
  std::string path_;
  std::string problem_;
};

struct Scratch {
  simdjson::dom::parser parser;
  std::string text;
  std::string encoded;
};

Result<> encode(std::string_view json, const MessageShape& shape, UnknownFields unknown, simdjson::dom::parser& parser,
                WireEncoder& out) {
  Json root;
  if (const auto problem = parser.parse(json.data(), json.size()).get(root)) {
    return error(Code::kInvalidArgument, "malformed JSON: {}", simdjson::error_message(problem));
  }
  Reader reader{unknown, out};
  if (!reader.read_message(root, shape)) return error(Code::kInvalidArgument, "{}", reader.problem());
  return {};
}

}  // namespace

Result<> from_json(std::string_view json, Message& message, UnknownFields unknown, QuickParser quick, Items items) {
  // A parser keeps a dozen times its largest input, so only small inputs share one.
  constexpr size_t kSmallBytes = size_t{256} << 10;
  thread_local Scratch shared;
  Scratch own;
  Scratch& scratch = json.size() <= kSmallBytes ? shared : own;
  const MessageShape& shape = MessageShape::of(*message.GetDescriptor());
  WireEncoder encoder{scratch.encoded};
  // Only queries have a quick parser, and other messages are seldom plain.
  if (quick == nullptr || !encode_plain_json(json, shape, scratch.text, encoder)) {
    encoder.erase(0, encoder.bytes().size());
    if (Result<> encoded = encode(json, shape, unknown, scratch.parser, encoder); !encoded) return encoded;
  }
  if (items == Items::kLimited) {
    if (const Result<size_t> weight = weigh_proto(encoder.bytes(), *message.GetDescriptor()); !weight)
      return error_of(weight);
  }
  if (quick != nullptr && quick(encoder.bytes(), message)) return {};
  if (!message.ParseFromArray(encoder.bytes().data(), static_cast<int>(encoder.bytes().size()))) {
    return error(Code::kInvalidArgument, "the body is nested too deeply");
  }
  return {};
}

}  // namespace kestrel::net
