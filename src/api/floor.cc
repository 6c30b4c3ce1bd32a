#include "api/floor.h"

#include <vector>

namespace kestrel::api {
namespace {

constexpr std::string_view kHeader = "Kestrel-Snapshot";
// The id is in the cookie's name. As its value, a slow answer could overwrite a newer id that a quick one had set.
constexpr std::string_view kCookiePrefix = "kestrel_snapshot_";

std::vector<SnapshotId> cookie_ids(const net::Exchange& exchange) {
  std::vector<SnapshotId> ids;
  std::string_view rest = exchange.request().headers.find("Cookie").value_or("");
  for (size_t at = rest.find(kCookiePrefix); at != std::string_view::npos; at = rest.find(kCookiePrefix)) {
    rest.remove_prefix(at + kCookiePrefix.size());
    if (const auto id = net::parse_unsigned(rest.substr(0, rest.find('=')))) ids.push_back(*id);
  }
  return ids;
}

void replace_cookies(const std::vector<SnapshotId>& seen, SnapshotId id, net::Headers& headers) {
  constexpr size_t kMaxRemoved = 16;
  if (std::ranges::find(seen, id) != seen.end()) return;
  headers.add("Set-Cookie", fmt::format("{}{}=1; Path=/; HttpOnly; SameSite=Strict", kCookiePrefix, id));
  for (size_t i = 0; i < std::min(seen.size(), kMaxRemoved); ++i) {
    headers.add("Set-Cookie", fmt::format("{}{}=; Path=/; Max-Age=0", kCookiePrefix, seen[i]));
  }
}

}  // namespace

SnapshotId floor_of(const net::Exchange& exchange) {
  SnapshotId floor = exchange.session().snapshot_floor;
  for (const SnapshotId id : cookie_ids(exchange)) floor = std::max(floor, id);
  if (const auto header = exchange.request().headers.find(kHeader)) {
    const std::optional<uint64_t> id = net::parse_unsigned(*header);
    if (!id) fail(Code::kInvalidArgument, "the {} header must be a snapshot id", kHeader);
    floor = std::max(floor, *id);
  }
  return floor;
}

net::Headers raise_floor(net::Exchange& exchange, SnapshotId id) {
  net::Headers headers;
  headers.add(kHeader, fmt::format_int{id}.c_str());
  net::Session& session = exchange.session();
  if (session.multiplexed) return headers;  // Its calls carry their own floors.
  SnapshotId seen = session.snapshot_floor;
  while (seen < id && !session.snapshot_floor.compare_exchange_weak(seen, id)) {
  }
  replace_cookies(cookie_ids(exchange), id, headers);
  return headers;
}

}  // namespace kestrel::api
