#pragma once

#include <memory>

#include "net/loop.h"
#include "net/security.h"

namespace kestrel::net {

class AsioLoop;
class GrpcConnection;

// Calls one server as a stock gRPC client does: on one HTTP/2 connection, with many calls in flight. It connects at the
// first call, and again after a failure or a GOAWAY. It belongs to its loop's thread, and so does its destructor unless
// the loop has stopped. Calls that are under way outlive it.
class GrpcChannel {
 public:
  // Throws a Failure if `url` is no address, or the credentials' files cannot be read.
  GrpcChannel(AsioLoop& loop, std::string_view url, const Credentials& credentials = {});
  GrpcChannel(GrpcChannel&&) noexcept;
  ~GrpcChannel();

  // Like Loop::send, for a request that encode_request() made. The response has Connect's form.
  void send(const Request& request, Duration timeout, Callback<void(Result<Response>)> done);

 private:
  struct Parts;
  std::unique_ptr<Parts> parts_;
};

}  // namespace kestrel::net
