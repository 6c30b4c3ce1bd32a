#pragma once

#include <zlib.h>

#include "net/grpc.h"

namespace kestrel::net {

// The body of a gRPC call that has this message, compressed.
inline std::string deflated(const std::string& message) {
  std::string packed(compressBound(message.size()), '\0');
  uLongf size = packed.size();
  compress(reinterpret_cast<Bytef*>(packed.data()), &size, reinterpret_cast<const Bytef*>(message.data()),
           message.size());
  std::string body = grpc::with_prefix(packed.substr(0, size));
  body[0] = 1;
  return body;
}

}  // namespace kestrel::net
