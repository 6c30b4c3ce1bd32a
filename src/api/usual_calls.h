#pragma once

#include <google/protobuf/message.h>

#include <string_view>

namespace kestrel::api {

// A net::QuickParser for a Matrix, a Place, a Route or a Batch. For the fields that dispatch sends, it
// takes half of the instructions of the generated code and the check for unknown fields (journal/served-call.md).
bool parse_usual_call(std::string_view bytes, google::protobuf::Message& request);

}  // namespace kestrel::api
