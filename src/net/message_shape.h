#pragma once

#include <google/protobuf/message.h>

#include <array>
#include <string_view>
#include <vector>

namespace kestrel::net {

// What the codecs ask of a message type, looked up once. Asking protobuf for each value costs more than the value does.
struct MessageShape {
  struct Field {
    const google::protobuf::FieldDescriptor* descriptor;
    std::string_view json_name;
    google::protobuf::FieldDescriptor::Type type;
    bool is_repeated;
    bool is_in_oneof;
    // On the wire, before each value.
    uint32_t tag;
    // Null unless it holds messages.
    const MessageShape* inner;
  };

  // Of a Field.
  struct Tagged {
    uint32_t tag = 0;
    const MessageShape* inner = nullptr;
  };

  // For a generated type. The result lasts as long as the calling thread.
  static const MessageShape& of(const google::protobuf::Descriptor& type);

  // Of the values that the field has in this message.
  int count(const google::protobuf::Message& message, const Field& field) const {
    return field.is_repeated ? reflection->FieldSize(message, field.descriptor)
                             : static_cast<int>(reflection->HasField(message, field.descriptor));
  }

  const google::protobuf::Reflection* reflection = nullptr;
  std::vector<Field> fields;
  // Those of them that hold messages.
  std::vector<Field> nested;
  // For the numbers whose tags take one byte. The tag is 0 where there is no field.
  std::array<Tagged, 16> by_number;
};

}  // namespace kestrel::net
