#pragma once

#include <google/protobuf/message.h>

#include "base/error.h"

namespace kestrel::net {

// Fails with `invalid_argument` if decoding has put a field aside, at any depth. Such a field is of a later release, or
// of another type than this one gives it, and the request would mean something else without it.
Result<> check_all_fields_known(const google::protobuf::Message& request);
// The same, and several times as fast, for one that has been parsed from these bytes.
Result<> check_all_fields_known(const google::protobuf::Message& request, std::string_view bytes);
// That failure, for those who decode a message themselves.
tl::unexpected<Error> unknown_field(int number, const google::protobuf::Message& holder);

}  // namespace kestrel::net
