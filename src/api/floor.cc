#include "api/floor.h"

#include <fmt/format.h>

namespace kestrel::api {
namespace {

constexpr std::string_view kHeader = "Kestrel-Snapshot";

}  // namespace

SnapshotId floor_of(const net::Exchange& exchange) {
  const std::optional<uint64_t> id = net::parse_unsigned(exchange.request().headers.find(kHeader).value_or("0"));
  if (!id) fail(Code::kInvalidArgument, "the {} header must be a snapshot id", kHeader);
  return *id;
}

void add_snapshot_header(net::Headers& headers, SnapshotId id) { headers.add(kHeader, fmt::format_int{id}.c_str()); }

}  // namespace kestrel::api
