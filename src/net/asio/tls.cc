#include "net/asio/tls.h"

#include <nghttp2/nghttp2.h>

namespace kestrel::net {
namespace {

std::unique_ptr<asio::ssl::context> make_context(asio::ssl::context::method side) {
  auto context = std::make_unique<asio::ssl::context>(side);
  SSL_CTX_set_min_proto_version(context->native_handle(), TLS1_2_VERSION);
  return context;
}

void check_loaded(const ErrorCode& problem, std::string_view what, const std::filesystem::path& file) {
  if (!problem) return;
  fail(Code::kInvalidArgument, "cannot use '{}' as {}: {}", file.string(), what,
       std::filesystem::exists(file) ? problem.message() : "no such file");
}

int choose_protocol(SSL*, const unsigned char** chosen, unsigned char* size, const unsigned char* offered,
                    unsigned offered_size, void*) {
  // It prefers HTTP/2 to HTTP/1.1. The first bytes then tell which the caller speaks.
  const bool found =
      nghttp2_select_next_protocol(const_cast<unsigned char**>(chosen), size, offered, offered_size) >= 0;
  return found ? SSL_TLSEXT_ERR_OK : SSL_TLSEXT_ERR_NOACK;
}

}  // namespace

std::unique_ptr<asio::ssl::context> make_server_tls(const Security& security) {
  auto context = make_context(asio::ssl::context::tls_server);
  SSL_CTX_set_alpn_select_cb(context->native_handle(), choose_protocol, nullptr);
  ErrorCode problem;
  check_loaded(context->use_certificate_chain_file(security.certificate_file, problem), "the TLS certificate",
               security.certificate_file);
  check_loaded(context->use_private_key_file(security.key_file, asio::ssl::context::pem, problem),
               "the TLS certificate's key", security.key_file);
  // Loading compares only a key of the certificate's own kind.
  if (SSL_CTX_check_private_key(context->native_handle()) != 1) {
    fail(Code::kInvalidArgument, "'{}' is not the key of '{}'", security.key_file.string(),
         security.certificate_file.string());
  }
  return context;
}

std::unique_ptr<asio::ssl::context> make_client_tls(const Credentials& credentials) {
  auto context = make_context(asio::ssl::context::tls_client);
  context->set_verify_mode(asio::ssl::verify_peer);
  ErrorCode problem;
  if (credentials.ca_file.empty()) {
    context->set_default_verify_paths();
  } else {
    check_loaded(context->load_verify_file(credentials.ca_file, problem), "trusted certificates", credentials.ca_file);
  }
  return context;
}

}  // namespace kestrel::net
