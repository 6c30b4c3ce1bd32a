#include "net/security.h"

#include <openssl/crypto.h>

#include <algorithm>
#include <fstream>

#include "base/line_reader.h"
#include "net/callers.h"
#include "net/excerpt.h"

namespace kestrel::net {
namespace {

constexpr std::string_view kLocalSecret = "the secret in ~/.local/state/kestrel/secret of the user who runs the node";

std::string_view token_in(const Request& request) {
  constexpr std::string_view kScheme = "Bearer ";
  const std::string_view value = request.headers.find("Authorization").value_or("");
  return equal_ignoring_case(value.substr(0, kScheme.size()), kScheme) ? value.substr(kScheme.size()) : "";
}

std::string_view without_mark(std::string_view token) {
  return token.substr(token.starts_with(kByteOrderMark) ? kByteOrderMark.size() : 0);
}

// Some callers keep the byte order mark of a token's file, and some send the visible text. The secret must match
// exactly instead, since nodes also use it as a key.
bool is_class_token(std::string_view presented, std::string_view token) {
  return is_token(without_mark(presented), without_mark(token));
}

std::optional<Callers::Grant> grant_for(std::string_view token, const Security& security) {
  return security.callers ? security.callers->find_by_token(without_mark(token)) : std::nullopt;
}

bool has_any_token(const Request& request, const Security& security) {
  const std::string_view token = token_in(request);
  return is_class_token(token, security.query_token) || is_class_token(token, security.ingest_token) ||
         is_class_token(token, security.admin_token) || is_token(token, security.secret) || grant_for(token, security);
}

// Nobody can register such a name on the internet.
bool is_private_name(std::string_view name) {
  return name.find('.') == std::string_view::npos || name.ends_with(".local") || name.ends_with(".internal");
}

// A site can point a name of its own at the node, which is then that site's origin.
Result<> check_host(std::string_view host, const Request& request, Access access, const Security& security) {
  // A page's POST has an Origin, and under TLS the certificate would not fit the site's name.
  const bool may_be_page =
      security.certificate_file.empty() && (request.verb != "POST" || request.headers.find("Origin"));
  if (host == "localhost" || (!security.is_on_loopback && (access == Access::kOpen || !may_be_page))) return {};
  if (const Result<Address> address = Address::parse(host)) {
    const auto allows = [&](const std::string& one) { return one == "*" || equal_ignoring_case(one, address->host); };
    if (address->is_numeric() || address->is_loopback() || std::ranges::any_of(security.allowed_hosts, allows))
      return {};
    if (!security.is_on_loopback && is_private_name(address->host)) return {};
  }
  return error(Code::kPermissionDenied,
               "this node {}; call it by number or with a token, or give it --allow-host for '{}'",
               security.is_on_loopback ? "listens on loopback" : "has another name", excerpt(host));
}

// A browser lends its place on the network to any page that it shows, but it does say which page is calling.
Result<> check_not_from_another_site(const Request& request, Access access, const Security& security) {
  const std::string_view host = request.headers.find("Host").value_or("localhost");
  if (Result<> named = check_host(host, request, access, security); !named) return named;
  if (security.allowed_origin(request, access) != nullptr) return {};
  const auto origin = request.headers.find("Origin");
  if (origin && *origin != fmt::format("http://{}", host) && *origin != fmt::format("https://{}", host)) {
    return error(Code::kPermissionDenied, "a page from {} may not make this call; --allow-origin lets it query",
                 excerpt(*origin));
  }
  // Images, scripts and links carry no Origin. A link from elsewhere may lead to a static page.
  const std::string_view site = request.headers.find("Sec-Fetch-Site").value_or("none");
  if (access != Access::kOpen && site != "none" && site != "same-origin") {
    return error(Code::kPermissionDenied, "a page of another site may not make this call");
  }
  return {};
}

}  // namespace

bool is_token(std::string_view presented, std::string_view token) {
  return !token.empty() && presented.size() == token.size() &&
         CRYPTO_memcmp(presented.data(), token.data(), token.size()) == 0;
}

Result<> Security::check(const Request& request, Access access) const {
  const std::string_view token = token_in(request);
  if (is_token(token, secret) || (access != Access::kNode && is_class_token(token, admin_token))) return {};
  const std::optional<Callers::Grant> grant = grant_for(token, *this);
  if (grant && grant->allows(access)) return {};

  const auto demand = [&](bool demanded, const std::string& own_token, std::string_view what) -> Result<> {
    if (is_class_token(token, own_token)) return {};
    if (grant) {
      return error(Code::kPermissionDenied, "the callers file does not let '{}' call {}", grant->caller->name(),
                   excerpt(request.path()));
    }
    const bool known = has_any_token(request, *this);
    if (!demanded) return known ? Result<>{} : check_not_from_another_site(request, access, *this);
    return error(known ? Code::kPermissionDenied : Code::kUnauthenticated,
                 "{} needs {}, sent as 'Authorization: Bearer TOKEN'", excerpt(request.path()), what);
  };
  switch (access) {
    case Access::kOpen:
      break;
    case Access::kView:
      if (is_class_token(token, ingest_token)) return {};
      [[fallthrough]];
    case Access::kQuery:
      return demand(callers || !query_token.empty(), query_token,
                    callers ? "a token that may query" : "the query token");
    case Access::kIngest:
      return demand(callers || (!secret.empty() && !is_secret_local) || !ingest_token.empty(), ingest_token,
                    callers ? "a token that may push" : "the ingest token or the cluster's secret");
    case Access::kAdmin:
      return demand(!secret.empty() || !admin_token.empty(), admin_token,
                    is_secret_local ? kLocalSecret : "the admin token or the cluster's secret");
    case Access::kNode:
      return demand(!secret.empty(), "", is_secret_local ? kLocalSecret : "the cluster's secret");
  }
  return demand(false, query_token, "");
}

bool Security::knows_caller(const Request& request) const {
  return (query_token.empty() && !callers) || has_any_token(request, *this);
}

Caller& Security::caller_of(const Request& request) const {
  if (!callers) return Caller::unnamed();
  const std::string_view token = token_in(request);
  if (is_token(token, secret)) return callers->find_by_name(request.headers.find(kCallerHeader).value_or(""));
  const std::optional<Callers::Grant> grant = grant_for(token, *this);
  return grant ? *grant->caller : Caller::unnamed();
}

bool Security::presents_secret(const Request& request) const { return is_token(token_in(request), secret); }

const std::string* Security::allowed_origin(const Request& request, Access access) const {
  if (allowed_origins.empty() || access != Access::kQuery) return nullptr;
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
