#pragma once

#include "net/message_shape.h"
#include "net/wire_encoder.h"

namespace kestrel::net {

// Encodes the JSON that most queries consist of: objects and lists, with doubles that have no exponent, booleans, and
// strings of printable ASCII with no escapes. It takes 0.6 of the instructions of the full reader, and gives the same
// bytes (journal/served-call.md). For anything else, sound or not, it returns false and may have written some bytes.
bool encode_plain_json(std::string_view json, const MessageShape& shape, std::string& scratch, WireEncoder& out);

}  // namespace kestrel::net
