// Bounds what decoding a request will cost, before it is decoded. An empty item takes two or three bytes to send and
// about a hundred to hold, so a limit on a body's size is not enough.
#pragma once

#include <google/protobuf/descriptor.h>

#include <string_view>

#include "base/error.h"

namespace kestrel::net {

// An item is anything that takes memory of its own: a nested message, a word in a list or an unknown field.
// One public request may have this many, which is twice what the largest batch has.
constexpr size_t kMostItems = 200'000;
// JSON's parser holds every value, so those are limited too. A list of segments cannot reach this in a whole body.
constexpr size_t kMostJsonValues = 4'000'000;

// Each gives about the memory that decoding takes, or fails if the body is beyond the limits. That is 0 for a body that
// is too small to break them. They go by the encoding and the schema alone, and leave a malformed body to the decoder.
Result<size_t> weigh_proto(std::string_view body, const google::protobuf::Descriptor& type);
// This knows no schema, so from_json() also weighs the bytes that it makes of a request.
Result<size_t> weigh_json(std::string_view body);

}  // namespace kestrel::net
