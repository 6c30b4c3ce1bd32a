#pragma once

#include <array>
#include <map>
#include <memory>
#include <vector>

#include "net/asio/client_connection.h"

namespace kestrel::net {

// One loop's connections to every peer. See Loop::send.
class ConnectionPool {
 public:
  ConnectionPool(AsioLoop& loop, Credentials credentials);

  void send(std::string_view url, const Request& request, Duration timeout, Lane lane, ClientConnection::Done done);

 private:
  using Connections = std::vector<std::shared_ptr<ClientConnection>>;
  struct Peer {
    Address address;
    std::array<Connections, 3> lanes;
  };

  Result<ClientConnection*> connection_for(std::string_view url, const Request& request, Lane asked);
  ClientConnection* open(const Address& address, Connections& connections);
  void sweep();

  AsioLoop& loop_;
  Credentials credentials_;
  std::unique_ptr<asio::ssl::context> tls_;
  std::map<std::string, Peer, std::less<>> peers_;
};

}  // namespace kestrel::net
