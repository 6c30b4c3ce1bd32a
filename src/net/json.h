// Protobuf's JSON mapping for any proto3 message without maps or well-known types. Safe on any thread.
#pragma once

#include <google/protobuf/message.h>

#include <string>
#include <string_view>

#include "base/error.h"

namespace kestrel::net {

// Fields have their lowerCamelCase names, 64-bit integers are strings, and default values are left out.
std::string to_json(const google::protobuf::Message& message);

// Parses some common messages from protobuf's bytes into an empty one, faster than the generated code. After false the
// message may hold anything. It never takes bytes that are malformed or have an unknown field.
using QuickParser = bool (*)(std::string_view bytes, google::protobuf::Message& message);

enum class UnknownFields { kRefuse, kSkip };
// Says whether the limit on a public request's items applies.
enum class Items { kAny, kLimited };

// Replaces the contents of `message`. Fails with `invalid_argument`, naming the field, as in
// "sources[3].lon: expected a number".
Result<> from_json(std::string_view json, google::protobuf::Message& message,
                   UnknownFields unknown = UnknownFields::kRefuse, QuickParser quick = nullptr,
                   Items items = Items::kAny);

// Appends `text` as a JSON string, with its quotes and all control characters escaped. If it is not UTF-8, bytes beyond
// ASCII become '?'.
void append_json_string(std::string& out, std::string_view text);

}  // namespace kestrel::net
