// Senders and servers both hold batches back while earlier ones are late, to keep the links free. Time spent waiting
// for a slow disk fills no link, so replies tell of it, and both allow for it.
#pragma once

#include <algorithm>

#include "net/http.h"

namespace kestrel::net {

// How long a majority's disks have lately taken over a sync, if that is long.
constexpr std::string_view kSyncWaitHeader = "Kestrel-Sync-Wait-Ms";
constexpr Duration kMostTimeAtDisks = 3s;

// A batch may wait for the sync that is under way, and then for its own.
inline Duration time_at_disks(const Response& reply) {
  const uint64_t wait_ms = parse_unsigned(reply.headers.find(kSyncWaitHeader).value_or("")).value_or(0);
  return 2 * std::chrono::milliseconds{std::min<uint64_t>(wait_ms, to_ms(kMostTimeAtDisks) / 2)};
}

}  // namespace kestrel::net
