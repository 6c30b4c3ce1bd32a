// gRPC's standard health service.
#pragma once

#include "net/router.h"

namespace kestrel::net {

constexpr std::string_view kHealthCheckPath = "/grpc.health.v1.Health/Check";
// Its handler gives the present state. A gRPC connection asks it again and again, and streams the changes.
constexpr std::string_view kHealthWatchPath = "/grpc.health.v1.Health/Watch";

// Answers for the whole server and for the named service. `is_ready` is called on the server's threads, one at a time.
void serve_health(Router& router, std::string service, std::function<bool()> is_ready);

}  // namespace kestrel::net
