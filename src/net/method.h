// Typed Connect calls, from the caller's side.
#pragma once

#include <google/protobuf/message.h>

#include <string_view>

#include "net/loop.h"
#include "net/security.h"

namespace kestrel::net {

// Names a call once, for both its callers and its handler:
//
//   constexpr net::Method<pb::ReadRequest, pb::ReadResponse> kRead{"/kestrel.store.pb.Store/Read"};
template <typename In, typename Out>
struct Method {
  std::string_view path;
  Access access = Access::kNode;
  Lane lane = Lane::kQuick;
};

Request encode_request(std::string_view path, const google::protobuf::Message& message);
// Fills `message`, or gives the transport's or the server's error.
Result<> decode_response(const Result<Response>& response, google::protobuf::Message& message);

template <typename Out>
Result<Out> decode_response(const Result<Response>& response) {
  Result<Out> out;
  if (const Result<> decoded = decode_response(response, *out); !decoded) out = error_of(decoded);
  return out;
}

// Calls `done(Result<Out>)` later, on `loop`. See Loop::send for the errors.
template <typename In, typename Out, typename Done>
void call(Loop& loop, std::string_view url, const Method<In, Out>& method, const In& request, Duration timeout,
          Done done) {
  loop.send(url, encode_request(method.path, request), timeout, method.lane,
            [done = std::move(done)](Result<Response> response) mutable { done(decode_response<Out>(response)); });
}

}  // namespace kestrel::net
