#include "net/message_shape.h"

#include <google/protobuf/wire_format_lite.h>

#include <map>

namespace kestrel::net {

const MessageShape& MessageShape::of(const google::protobuf::Descriptor& type) {
  using Wire = google::protobuf::internal::WireFormatLite;
  thread_local std::map<const google::protobuf::Descriptor*, MessageShape> known;
  const auto [entry, is_new] = known.try_emplace(&type);
  MessageShape& shape = entry->second;
  if (!is_new) return shape;  // Unfinished as yet, if the type holds itself.
  shape.reflection = google::protobuf::MessageFactory::generated_factory()->GetPrototype(&type)->GetReflection();
  for (int i = 0; i < type.field_count(); ++i) {
    const google::protobuf::FieldDescriptor& field = *type.field(i);
    const Wire::WireType wire_type = Wire::WireTypeForFieldType(static_cast<Wire::FieldType>(field.type()));
    shape.fields.push_back({.descriptor = &field,
                            .json_name = field.json_name(),
                            .type = field.type(),
                            .is_repeated = field.is_repeated(),
                            .is_in_oneof = field.real_containing_oneof() != nullptr,
                            .tag = Wire::MakeTag(field.number(), wire_type),
                            .inner = field.message_type() != nullptr ? &of(*field.message_type()) : nullptr});
    if (field.number() < std::ssize(shape.by_number))
      shape.by_number[field.number()] = {shape.fields.back().tag, shape.fields.back().inner};
    if (field.message_type() != nullptr) shape.nested.push_back(shape.fields.back());
  }
  return shape;
}

}  // namespace kestrel::net
