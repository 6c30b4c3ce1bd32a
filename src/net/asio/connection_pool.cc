#include "net/asio/connection_pool.h"

#include "net/asio/tls.h"

namespace kestrel::net {
namespace {

struct LaneLimits {
  // Calls pile onto one connection, where they share system calls, until it has this many. Further connections reach
  // further threads of the server.
  size_t calls_before_spilling;
  size_t connections;
  // Beyond these a peer is not keeping up, and calls fail at once.
  size_t unanswered_calls;
  size_t unsent_bytes;
};
constexpr LaneLimits kQuickLimits{16, 8, 32'768, size_t{32} << 20};
constexpr LaneLimits kBulkLimits{1, 4, 4'096, size_t{256} << 20};
constexpr LaneLimits kAloneLimits{1, 512, 512, size_t{256} << 20};
constexpr std::array kLaneLimits{kQuickLimits, kBulkLimits, kAloneLimits};

// About three matching calls, or a hundred trips. More would only wait for each other, and for any stall of their
// thread.
constexpr size_t kBytesBeforeSpilling = size_t{4} << 10;
constexpr size_t kLargeRequestBytes = size_t{128} << 10;
// Well within a server's idle time-out, so that no call goes out on a connection just as the server closes it.
constexpr Duration kSweepPeriod = 20s;

// What a node takes, less room for the fields that a connection adds.
constexpr size_t kLongestHeaderBytes = size_t{63} << 10;

size_t lane_for(const Request& request, Lane asked) {
  return static_cast<size_t>(request.body.size() > kLargeRequestBytes ? Lane::kBulk : asked);
}

}  // namespace

ConnectionPool::ConnectionPool(AsioLoop& loop, Credentials credentials)
    : loop_(loop), credentials_(std::move(credentials)) {
  if (!credentials_.ca_file.empty()) tls_ = make_client_tls(credentials_);
  loop_.post([this] { sweep(); });
}

void ConnectionPool::send(std::string_view url, const Request& request, Duration timeout, Lane lane,
                          ClientConnection::Done done) {
  const auto connection = connection_for(url, request, lane);
  if (connection) return (*connection)->send(request, timeout, std::move(done));
  loop_.post([done = std::move(done), refusal = error_of(connection)] { done(refusal); });
}

Result<ClientConnection*> ConnectionPool::connection_for(std::string_view url, const Request& request, Lane asked) {
  // The server would close the connection, under the other calls that share it.
  if (asked != Lane::kAlone && request.target.size() + request.headers.text().size() > kLongestHeaderBytes) {
    return error(Code::kInvalidArgument, "the HTTP header is longer than {} bytes", kLongestHeaderBytes);
  }
  auto peer = peers_.find(url);
  if (peer == peers_.end()) {
    const Result<Address> address = Address::parse(url);
    if (!address) return error_of(address);
    peer = peers_.emplace(url, Peer{*address}).first;
  }
  const Address& address = peer->second.address;
  if (credentials_.needs_tls && !request.anonymous && !address.tls && !address.is_loopback()) {
    return error(Code::kUnavailable,
                 "{} is not called, since that would send a token in clear; use https, or give --trusted-network", url);
  }
  const size_t lane = lane_for(request, asked);
  Connections& connections = peer->second.lanes[lane];
  std::erase_if(connections, [](const auto& connection) { return connection->is_closed(); });

  const LaneLimits& limits = kLaneLimits[lane];
  const auto has_room = [&](const ClientConnection* connection) {
    return connection != nullptr && connection->unanswered() < limits.calls_before_spilling &&
           connection->unanswered_bytes() < kBytesBeforeSpilling;
  };
  ClientConnection* best = nullptr;
  size_t usable = 0;
  size_t unanswered = 0;
  size_t unsent_bytes = 0;
  for (const auto& connection : connections) {
    unanswered += connection->unanswered();
    unsent_bytes += connection->unsent_bytes();
    if (!connection->takes_calls()) continue;
    ++usable;
    if (best == nullptr || (!has_room(best) && connection->unanswered() < best->unanswered())) best = connection.get();
  }
  if (unanswered >= limits.unanswered_calls || unsent_bytes >= limits.unsent_bytes) {
    return error(Code::kUnavailable, "{} is not keeping up: {} calls and {} bytes wait for it", url, unanswered,
                 unsent_bytes);
  }
  if (has_room(best) || usable == limits.connections) return best;
  return open(address, connections);
}

ClientConnection* ConnectionPool::open(const Address& address, Connections& connections) {
  if (address.tls && !tls_) tls_ = make_client_tls(credentials_);  // Loading the system's certificates is slow.
  connections.push_back(
      std::make_shared<ClientConnection>(loop_, address, address.tls ? tls_.get() : nullptr, credentials_));
  connections.back()->connect();
  return connections.back().get();
}

void ConnectionPool::sweep() {
  for (auto& [url, peer] : peers_) {
    for (Connections& connections : peer.lanes) {
      for (const auto& connection : connections) connection->close_if_idle_since(loop_.now() - kSweepPeriod);
      std::erase_if(connections, [](const auto& connection) { return connection->is_closed(); });
    }
  }
  std::erase_if(peers_, [](const auto& peer) { return std::ranges::all_of(peer.second.lanes, &Connections::empty); });
  loop_.after(kSweepPeriod, [this] { sweep(); });
}

}  // namespace kestrel::net
