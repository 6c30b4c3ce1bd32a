#pragma once

#include <string>
#include <string_view>

#include "net/call_counts.h"
#include "node/vitals.h"

namespace kestrel::node {

constexpr std::string_view kMetricsType = "text/plain; version=0.0.4; charset=utf-8";

// A node's metrics in Prometheus's text format, as docs/monitoring.md lists them.
std::string metrics_text(const Vitals& vitals, const net::CallCountsByRoute& calls, Instant now);

}  // namespace kestrel::node
