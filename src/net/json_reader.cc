#include <simdjson.h>

#include <cmath>
#include <limits>
#include <optional>
#include <utility>

#include "base/text.h"
#include "net/base64.h"
#include "net/json.h"

namespace kestrel::net {
namespace {

using google::protobuf::Descriptor;
using google::protobuf::FieldDescriptor;
using google::protobuf::Message;
using google::protobuf::Reflection;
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
std::optional<T> as_number(Json json) {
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

const FieldDescriptor* field_named(const Descriptor& type, std::string_view name) {
  for (int i = 0; i < type.field_count(); ++i) {
    if (type.field(i)->json_name() == name || type.field(i)->name() == name) return type.field(i);
  }
  return nullptr;
}

std::string field_names(const Descriptor& type) {
  std::string names;
  for (int i = 0; i < type.field_count(); ++i) names += (i == 0 ? "" : ", ") + type.field(i)->json_name();
  return names;
}

// Each method returns false on a problem, and the path to it is put together on the way out.
class Reader {
 public:
  explicit Reader(UnknownFields unknown) : unknown_(unknown) {}

  std::string problem() const { return fmt::format("{}: {}", path_.empty() ? "the body" : path_.substr(1), problem_); }

  bool read_message(Json json, Message& message) {
    const auto object = as<simdjson::dom::object>(json);
    if (!object) return refuse("expected an object");
    const Descriptor& type = *message.GetDescriptor();
    const Reflection& reflection = *message.GetReflection();
    for (const auto [name, value] : *object) {
      const FieldDescriptor* field = field_named(type, name);
      const bool fine = field != nullptr ? read_field(value, {message, reflection, *field})
                                         : unknown_ == UnknownFields::kSkip ||
                                               refuse("no such field; the fields are " + field_names(type));
      if (!fine) return within(fmt::format(".{}", name.substr(0, 80)));
    }
    return true;
  }

 private:
  struct Slot {
    Message& message;
    const Reflection& reflection;
    const FieldDescriptor& field;
  };

  bool read_field(Json json, const Slot& slot) {
    if (json.is_null()) return true;
    const auto& [message, reflection, field] = slot;
    if (const auto* choice = field.real_containing_oneof()) {
      const FieldDescriptor* chosen = reflection.GetOneofFieldDescriptor(message, choice);
      if (chosen != nullptr && chosen != &field) return refuse("cannot be given with " + chosen->json_name());
    }
    // Of a field that comes twice the last counts, where adding to it would join the two.
    if (field.is_repeated() || field.message_type() != nullptr) reflection.ClearField(&message, &field);
    if (!field.is_repeated()) return read_value(json, slot);
    const auto list = as<simdjson::dom::array>(json);
    if (!list) return refuse("expected a list");
    size_t index = 0;
    for (const Json item : *list) {
      if (!read_value(item, slot)) return within(fmt::format("[{}]", index));
      ++index;
    }
    return true;
  }

  bool read_value(Json json, const Slot& slot) {
    const auto& [message, reflection, field] = slot;
    using R = Reflection;
    switch (field.cpp_type()) {
      case FieldDescriptor::CPPTYPE_INT32:
        return store(slot, as_number<int32_t>(json), &R::SetInt32, &R::AddInt32, "a whole number of 32 bits");
      case FieldDescriptor::CPPTYPE_UINT32:
        return store(slot, as_number<uint32_t>(json), &R::SetUInt32, &R::AddUInt32,
                     "a whole number from 0 to 2^32 - 1");
      case FieldDescriptor::CPPTYPE_INT64:
        return store(slot, as_number<int64_t>(json), &R::SetInt64, &R::AddInt64, "a whole number of 64 bits");
      case FieldDescriptor::CPPTYPE_UINT64:
        return store(slot, as_number<uint64_t>(json), &R::SetUInt64, &R::AddUInt64,
                     "a whole number from 0 to 2^64 - 1");
      case FieldDescriptor::CPPTYPE_FLOAT:
        return store(slot, as_number<float>(json), &R::SetFloat, &R::AddFloat, "a number");
      case FieldDescriptor::CPPTYPE_DOUBLE:
        return store(slot, as_number<double>(json), &R::SetDouble, &R::AddDouble, "a number");
      case FieldDescriptor::CPPTYPE_BOOL:
        return store(slot, as<bool>(json), &R::SetBool, &R::AddBool, "true or false");
      case FieldDescriptor::CPPTYPE_ENUM:
        return store(slot, as_enum(json, field), &R::SetEnumValue, &R::AddEnumValue, "one of the field's named values");
      case FieldDescriptor::CPPTYPE_STRING:
        return field.type() == FieldDescriptor::TYPE_BYTES
                   ? store(slot, as_bytes(json), &R::SetString, &R::AddString, "a string of base64")
                   : store(slot, as_text(json), &R::SetString, &R::AddString, "a string");
      case FieldDescriptor::CPPTYPE_MESSAGE:
        break;
    }
    return read_message(json, field.is_repeated() ? *reflection.AddMessage(&message, &field)
                                                  : *reflection.MutableMessage(&message, &field));
  }

  template <typename T>
  using Setter = void (Reflection::*)(Message*, const FieldDescriptor*, T) const;

  template <typename T>
  bool store(const Slot& slot, std::optional<T> value, Setter<T> set, Setter<T> add, std::string_view expected) {
    if (!value) return refuse(fmt::format("expected {}", expected));
    (slot.reflection.*(slot.field.is_repeated() ? add : set))(&slot.message, &slot.field, std::move(*value));
    return true;
  }

  bool refuse(std::string problem) {
    problem_ = std::move(problem);
    return false;
  }

  bool within(const std::string& step) {
    path_.insert(0, step);
    return false;
  }

  UnknownFields unknown_;
  std::string path_;
  std::string problem_;
};

}  // namespace

Result<> from_json(std::string_view json, Message& message, UnknownFields unknown) {
  // A parser keeps a dozen times its largest input, so only small inputs share one.
  constexpr size_t kSmallBytes = size_t{256} << 10;
  thread_local simdjson::dom::parser shared;
  simdjson::dom::parser own;
  Json root;
  if (const auto problem = (json.size() <= kSmallBytes ? shared : own).parse(json.data(), json.size()).get(root)) {
    return error(Code::kInvalidArgument, "malformed JSON: {}", simdjson::error_message(problem));
  }
  Reader reader{unknown};
  if (!reader.read_message(root, message)) return error(Code::kInvalidArgument, "{}", reader.problem());
  return {};
}

}  // namespace kestrel::net
