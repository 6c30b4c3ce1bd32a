#pragma once

#include "net/callers.h"
#include "net/router.h"
#include "net/tracing.h"

namespace kestrel::net {

// The largest body of a stranger's request, and the largest that a health check may inflate to.
constexpr size_t kLargestOpenBodyBytes = size_t{8} << 10;

// What is needed of a request to answer it.
struct Ticket {
  Result<> check_body_size(size_t size) const {
    if (size <= max_body_bytes) return {};
    return error(Code::kInvalidArgument, "a body of {} bytes is over the limit of {}; split the request", size,
                 max_body_bytes);
  }
  size_t max_inflated_bytes() const { return granted == Access::kOpen ? kLargestOpenBodyBytes : max_body_bytes; }
  bool is_query_or_push() const { return granted == Access::kQuery || granted == Access::kIngest; }
  // Frees the call's place among its caller's max_in_flight. Only the first of a call's tickets to do so counts.
  void end_call() const {
    if (is_counted && std::exchange(*is_counted, false)) caller->end_call();
  }

  // The request's kCallHeader, or its HTTP/2 stream.
  uint64_t call = 0;
  bool keep_alive = true;
  bool head_only = false;
  bool is_paced = false;
  bool is_compressed = false;
  bool takes_gzip = false;
  // All copies share this, on the connection's thread. It is null for a call that never counted against max_in_flight.
  std::shared_ptr<bool> is_counted;
  Caller* caller = &Caller::unnamed();
  std::shared_ptr<const Tracing> tracing;
  // The web site that may read the response.
  const std::string* origin = nullptr;
  const Router::Route* route = nullptr;
  // The route's class, once the caller has been found to have a right to it.
  Access granted = Access::kOpen;
  size_t max_body_bytes = 0;
  Instant arrived;
};

}  // namespace kestrel::net
