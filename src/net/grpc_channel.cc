#include "net/grpc_channel.h"

#include "net/asio/grpc_connection.h"
#include "net/asio/tls.h"

namespace kestrel::net {

struct GrpcChannel::Parts {
  AsioLoop& loop;
  Address address;
  std::string token;
  std::unique_ptr<asio::ssl::context> tls;
  // Its pending operations own it, so it ends with the loop.
  std::weak_ptr<GrpcConnection> connection;
};

GrpcChannel::GrpcChannel(AsioLoop& loop, std::string_view url, const Credentials& credentials)
    : parts_(std::make_unique<Parts>(Parts{loop, value_or_fail(Address::parse(url))})) {
  if (!credentials.is_local) parts_->token = credentials.token;  // Queries and pushes need no local secret.
  if (parts_->address.tls) parts_->tls = make_client_tls(credentials);
}

GrpcChannel::GrpcChannel(GrpcChannel&&) noexcept = default;

GrpcChannel::~GrpcChannel() {
  if (const auto connection = parts_ ? parts_->connection.lock() : nullptr) connection->retire();
}

void GrpcChannel::send(const Request& request, Duration timeout, Callback<void(Result<Response>)> done) {
  std::shared_ptr<GrpcConnection> connection = parts_->connection.lock();
  if (!connection || !connection->takes_calls()) {
    if (connection) connection->retire();
    connection = std::make_shared<GrpcConnection>(parts_->loop, parts_->address, parts_->tls.get(), parts_->token);
    connection->connect();
    parts_->connection = connection;
  }
  connection->send(request, timeout, std::move(done));
}

}  // namespace kestrel::net
