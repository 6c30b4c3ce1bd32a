// gRPC's standard health service.
#pragma once

#include <mutex>

#include "net/router.h"

namespace kestrel::net {

constexpr std::string_view kHealthCheckPath = "/grpc.health.v1.Health/Check";
// Its handler gives the present state. A gRPC connection asks it again and again, and streams the changes.
constexpr std::string_view kHealthWatchPath = "/grpc.health.v1.Health/Watch";

// Lets thousands who ask at one instant, on any thread, share one look at the node.
class Readiness {
 public:
  explicit Readiness(std::function<bool()> look) : look_(std::move(look)) {}
  bool at(Instant now);

 private:
  const std::function<bool()> look_;
  std::mutex mutex_;
  bool is_ready_ = false;
  Instant expires_;
};

// Answers for the whole server and for the named service. `is_ready` is called on the server's threads, one at a time.
void serve_health(Router& router, std::string service, std::function<bool()> is_ready);

}  // namespace kestrel::net
