#include "net/security.h"

#include <openssl/crypto.h>

#include <algorithm>
#include <fstream>

namespace kestrel::net {
namespace {

constexpr size_t kShortestToken = 16;
constexpr std::string_view kLocalSecret = "the secret in ~/.local/state/kestrel/secret of the user who runs the node";

std::string_view token_in(const Request& request) {
  constexpr std::string_view kScheme = "Bearer ";
  const std::string_view value = request.headers.find("Authorization").value_or("");
  return equal_ignoring_case(value.substr(0, kScheme.size()), kScheme) ? value.substr(kScheme.size()) : "";
}

// A browser lends its place on the network to any page that it shows, but it does say which page is calling.
Result<> check_not_from_another_site(const Request& request, Access access, const Security& security) {
  const std::string_view host = request.headers.find("Host").value_or("localhost");
  if (security.check_host && host != "localhost") {
    const Result<Address> address = Address::parse(host);
    if (!address || !(address->is_numeric() || address->is_loopback())) {
      return error(Code::kPermissionDenied,
                   "this node listens on loopback; call it as localhost or by number, not as '{}'", host);
    }
  }
  if (security.allowed_origin(request, access) != nullptr) return {};
  const auto origin = request.headers.find("Origin");
  if (origin && *origin != fmt::format("http://{}", host) && *origin != fmt::format("https://{}", host)) {
    return error(Code::kPermissionDenied, "a page from {} may not make this call; --allow-origin lets it query",
                 *origin);
  }
  // Images, scripts and links carry no Origin. A link from elsewhere may lead to a static page.
  const std::string_view site = request.headers.find("Sec-Fetch-Site").value_or("none");
  if (access != Access::kOpen && site != "none" && site != "same-origin") {
    return error(Code::kPermissionDenied, "a page of another site may not make this call");
  }
  return {};
}

}  // namespace

bool is_token(std::string_view presented, const std::string& token) {
  return !token.empty() && presented.size() == token.size() &&
         CRYPTO_memcmp(presented.data(), token.data(), token.size()) == 0;
}

Result<> Security::check(const Request& request, Access access) const {
  const std::string_view token = token_in(request);
  if (is_token(token, secret) || (access != Access::kNode && is_token(token, admin_token))) return {};

  const auto demand = [&](bool demanded, const std::string& own_token, std::string_view what) -> Result<> {
    if (!demanded) return check_not_from_another_site(request, access, *this);
    if (is_token(token, own_token)) return {};
    const bool known = is_token(token, query_token) || is_token(token, ingest_token) || is_token(token, admin_token);
    return error(known ? Code::kPermissionDenied : Code::kUnauthenticated,
                 "{} needs {}, sent as 'Authorization: Bearer TOKEN'", request.path(), what);
  };
  switch (access) {
    case Access::kOpen:
      break;
    case Access::kView:
      if (is_token(token, ingest_token)) return {};
      [[fallthrough]];
    case Access::kQuery:
      return demand(!query_token.empty(), query_token, "the query token");
    case Access::kIngest:
      return demand((!secret.empty() && !is_secret_local) || !ingest_token.empty(), ingest_token,
                    "the ingest token or the cluster's secret");
    case Access::kAdmin:
      return demand(!secret.empty() || !admin_token.empty(), admin_token,
                    is_secret_local ? kLocalSecret : "the admin token or the cluster's secret");
    case Access::kNode:
      return demand(!secret.empty(), secret, is_secret_local ? kLocalSecret : "the cluster's secret");
  }
  return check_not_from_another_site(request, access, *this);
}

bool Security::presents_secret(const Request& request) const { return is_token(token_in(request), secret); }

const std::string* Security::allowed_origin(const Request& request, Access access) const {
  if (allowed_origins.empty() || access > Access::kQuery) return nullptr;
  const auto origin = request.headers.find("Origin");
  const auto found =
      std::ranges::find_if(allowed_origins, [&](const std::string& one) { return one == "*" || one == origin; });
  return origin && found != allowed_origins.end() ? &*found : nullptr;
}

std::string read_token(const std::filesystem::path& file) {
  std::ifstream stream{file};
  if (!stream) fail(Code::kInvalidArgument, "cannot read the token file {}", file.string());
  std::string token;
  std::string more;
  stream >> token >> more;
  if (token.size() < kShortestToken || !more.empty()) {
    fail(Code::kInvalidArgument,
         "{} must hold one word of at least {} characters; make one with `openssl rand -hex 32`", file.string(),
         kShortestToken);
  }
  return token;
}

}  // namespace kestrel::net
