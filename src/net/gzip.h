// Compressed bodies, in HTTP and in gRPC.
#pragma once

#include "net/http.h"

namespace kestrel::net {

constexpr std::string_view kAcceptedEncodings = "identity,deflate,gzip";

// Whether a body with this encoding must be inflated. Fails with `unimplemented`, naming `field`, if it cannot be read.
Result<bool> is_compressed(std::string_view field, std::string_view encoding);
// Takes gzip and zlib. Fails with `invalid_argument` if `packed` is neither, or inflates beyond `max_bytes`.
Result<std::string> inflated(std::string_view packed, size_t max_bytes);

// By its Accept-Encoding.
bool accepts_gzip(const Request& request);
// Compresses a response if it is JSON of 32 KiB or more. That takes about 10 ms for a megabyte.
void gzip_if_large(Response& response);

}  // namespace kestrel::net
