// An empty item takes two or three bytes to send and about a hundred to hold, so a limit on a body's size is not
// enough.
#pragma once

#include <google/protobuf/descriptor.h>

#include <string_view>

#include "base/error.h"

namespace kestrel::net {

// Nested messages and unknown fields in one public request. Twice what the largest batch has.
constexpr size_t kMostItems = 200'000;

// Each counts without decoding, and leaves it to the decoder to refuse a malformed body.
Result<> check_proto_items(std::string_view body, const google::protobuf::Descriptor& type);
Result<> check_json_items(std::string_view body);

}  // namespace kestrel::net
