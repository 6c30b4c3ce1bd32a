#include "api/floor.h"

#include <fmt/format.h>

#include "client/methods.h"

namespace kestrel::api {

using client::kSnapshotHeader;

SnapshotId floor_of(const net::Exchange& exchange) {
  const std::optional<uint64_t> id =
      net::parse_unsigned(exchange.request().headers.find(kSnapshotHeader).value_or("0"));
  if (!id) fail(Code::kInvalidArgument, "the {} header must be a snapshot id", kSnapshotHeader);
  return *id;
}

void add_snapshot_headers(net::Headers& headers, const v1::Snapshot& snapshot) {
  headers.add(kSnapshotHeader, fmt::format_int{snapshot.id()}.c_str());
  if (snapshot.no_lease()) headers.add(client::kNoLeaseHeader, "1");
}

}  // namespace kestrel::api
