// What lets a caller or an operator follow one call: its ids, where its time went, and the log of slow calls.
#pragma once

#include <memory>
#include <mutex>

#include "net/http.h"

namespace kestrel::net {

class Caller;

// What a request asks to find in its response.
struct Tracing {
  // Null for the usual request, which asks for nothing.
  static std::shared_ptr<const Tracing> asked_by(const Request& request);
  // Copies the ids of a request or a response.
  static void copy_ids(const Headers& from, Headers& to);
  // Whether add_to() writes fields of this name.
  static bool has_field(std::string_view name);

  // `took` runs from the call's arrival.
  void add_to(Response& response, Duration took) const;

  // These are the request's X-Request-Id and traceparent headers.
  Headers ids;
  bool wants_timing = false;
};

// Logs slow calls, at a bounded rate. It is given no request, since a body or a URL may hold a driver's position. Any
// thread may use it.
class SlowCallLog {
 public:
  static constexpr int kLinesInABurst = 20;
  static constexpr Duration kUsualGap = 1s;

  struct Call {
    // As the route was added, such as "/table/*".
    std::string_view route;
    const Caller& caller;
    int status;
    Duration took;
    Duration waited;
    const Tracing* tracing;
  };

  void note(const Call& call, Instant now);

 private:
  std::mutex mutex_;
  // When the lines so far would have ended, had they come kUsualGap apart.
  Instant paid_until_;
  uint64_t left_out_ = 0;
};

}  // namespace kestrel::net
