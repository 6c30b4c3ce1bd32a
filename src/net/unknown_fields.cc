#include "net/unknown_fields.h"

#include <google/protobuf/unknown_field_set.h>

#include <protozero/types.hpp>
#include <protozero/varint.hpp>

#include "net/message_shape.h"

namespace kestrel::net {
namespace {

using google::protobuf::Message;

// The first message that has an unknown field, from `message` inwards.
const Message* first_with_unknown(const Message& message, const MessageShape& shape) {
  const google::protobuf::Reflection& reflection = *shape.reflection;
  if (!reflection.GetUnknownFields(message).empty()) return &message;
  for (const MessageShape::Field& field : shape.nested) {
    for (int at = 0, count = shape.count(message, field); at < count; ++at) {
      const Message& inner = field.is_repeated ? reflection.GetRepeatedMessage(message, field.descriptor, at)
                                               : reflection.GetMessage(message, field.descriptor);
      if (const Message* found = first_with_unknown(inner, *field.inner)) return found;
    }
  }
  return nullptr;
}

// Of bytes that have been parsed. False says nothing: it is also for long tags and packed lists.
bool has_only_usual_tags(std::string_view bytes, const MessageShape& shape) {
  using Type = protozero::pbf_wire_type;
  for (const char *at = bytes.data(), *const end = at + bytes.size(); at < end;) {
    const auto tag = static_cast<uint8_t>(*at++);
    const MessageShape::Tagged& field = shape.by_number[tag / 8 % shape.by_number.size()];
    if (tag != field.tag) return false;
    const Type type{tag % 8U};
    if (type == Type::fixed64 || type == Type::fixed32) {
      at += type == Type::fixed64 ? 8 : 4;
    } else if (const uint64_t size = protozero::decode_varint(&at, end); type == Type::length_delimited) {
      if (field.inner != nullptr && !has_only_usual_tags({at, size}, *field.inner)) return false;
      at += size;
    }
  }
  return true;
}

}  // namespace

Result<> check_all_fields_known(const Message& request) {
  const Message* const found = first_with_unknown(request, MessageShape::of(*request.GetDescriptor()));
  if (found == nullptr) return {};
  return unknown_field(found->GetReflection()->GetUnknownFields(*found).field(0).number(), *found);
}

Result<> check_all_fields_known(const Message& request, std::string_view bytes) {
  if (has_only_usual_tags(bytes, MessageShape::of(*request.GetDescriptor()))) return {};
  return check_all_fields_known(request);
}

tl::unexpected<Error> unknown_field(int number, const Message& holder) {
  return error(Code::kInvalidArgument, "this node knows no such field {} in a {}; is the caller of a later release?",
               number, holder.GetTypeName());
}

}  // namespace kestrel::net
