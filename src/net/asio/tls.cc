#include "net/asio/tls.h"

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

}  // namespace

std::unique_ptr<asio::ssl::context> make_server_tls(const Security& security) {
  auto context = make_context(asio::ssl::context::tls_server);
  ErrorCode problem;
  check_loaded(context->use_certificate_chain_file(security.certificate_file, problem), "the TLS certificate",
               security.certificate_file);
  check_loaded(context->use_private_key_file(security.key_file, asio::ssl::context::pem, problem),
               "the TLS certificate's key", security.key_file);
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
