#include "net/unknown_fields.h"

#include <google/protobuf/unknown_field_set.h>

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

}  // namespace

Result<> check_all_fields_known(const Message& request) {
  const Message* const found = first_with_unknown(request, MessageShape::of(*request.GetDescriptor()));
  if (found == nullptr) return {};
  return unknown_field(found->GetReflection()->GetUnknownFields(*found).field(0).number(), *found);
}

tl::unexpected<Error> unknown_field(int number, const Message& holder) {
  return error(Code::kInvalidArgument, "this node knows no such field {} in a {}; is the caller of a later release?",
               number, holder.GetTypeName());
}

}  // namespace kestrel::net
