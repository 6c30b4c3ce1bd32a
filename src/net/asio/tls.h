#pragma once

#include <memory>

#include "net/asio/asio.h"
#include "net/security.h"

namespace kestrel::net {

// Both allow TLS 1.2 and later, and throw a Failure that names a file they cannot use.
std::unique_ptr<asio::ssl::context> make_server_tls(const Security& security);
std::unique_ptr<asio::ssl::context> make_client_tls(const Credentials& credentials);

}  // namespace kestrel::net
