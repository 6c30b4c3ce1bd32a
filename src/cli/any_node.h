// Calls from a command that knows only one node. If that cannot serve them, it passes them on.
#pragma once

#include "client/methods.h"
#include "net/loop_thread.h"

namespace kestrel::cli {

inline Result<net::Response> send_to_any(const net::LoopThread& caller, std::string_view url, net::Request request,
                                         Duration timeout) {
  request.headers.add(client::kPassOnHeader, "1");
  return caller.send(url, std::move(request), timeout);
}

template <typename In, typename Out>
Result<Out> call_any(const net::LoopThread& caller, std::string_view url, const net::Method<In, Out>& method,
                     const In& request, Duration timeout) {
  return net::decode_response<Out>(send_to_any(caller, url, net::encode_request(method.path, request), timeout));
}

}  // namespace kestrel::cli
