#include "node/member_guard.h"

#include <openssl/hmac.h>
#include <openssl/rand.h>
#include <openssl/sha.h>

#include "net/base64.h"
#include "query/stretched_key.h"
#include "store/membership.h"
#include "store/wire.h"

namespace kestrel::node {
namespace {

// The request is a nonce and the asker's signature, and the response is the answerer's.
constexpr std::string_view kProvePath = "/kestrel.node.Members/Prove";
constexpr size_t kNonceBytes = 16;
constexpr Duration kProofTimeout = 3s;

unsigned char* bytes_of(std::string& text) { return reinterpret_cast<unsigned char*>(text.data()); }

// It covers the URL, so that a stranger cannot pass the question on to a real node.
std::string sign(std::string_view key, std::string_view purpose, std::string_view nonce, std::string_view url) {
  std::string message = fmt::format("{} {} {}", purpose, net::to_base64(nonce), url);
  std::string signature(SHA256_DIGEST_LENGTH, '\0');
  KESTREL_CHECK(HMAC(EVP_sha256(), key.data(), static_cast<int>(key.size()), bytes_of(message), message.size(),
                     bytes_of(signature), nullptr) != nullptr);
  return signature;
}

class MemberGuard : public std::enable_shared_from_this<MemberGuard> {
 public:
  explicit MemberGuard(MemberGuardOptions options) : options_(std::move(options)) {
    query::stretch_secret(options_.credentials.token, "kestrel new node", {bytes_of(key_), key_.size()});
  }

  // A member of 0.10.0 signs with the secret itself. Answering in kind gives it no more than it has shown.
  void prove(net::Exchange& exchange) const {
    const std::string_view body = exchange.request().body;
    const std::string_view nonce = body.substr(0, kNonceBytes);
    for (const std::string_view key : {std::string_view{key_}, std::string_view{options_.credentials.token}}) {
      if (net::is_token(body.substr(nonce.size()), sign(key, "ask", nonce, options_.own_url)))
        return exchange.respond({.body = sign(key, "answer", nonce, options_.own_url)});
    }
    exchange.fail({Code::kPermissionDenied, "this node has another URL or another secret"});
  }

  void check(const net::ExchangePtr& exchange, const std::vector<std::string>& named, const net::Router::Route& usual) {
    const Result<store::Members> members = store::parse_members(named);
    if (!members) return exchange->fail(members.error());
    std::vector<std::string> urls = store::urls_of(*members);
    for (const std::string& url : urls) {
      if (Result<> safe = check_private(url); !safe) return exchange->fail(safe.error());
    }
    std::erase(urls, options_.own_url);
    for (const std::string& known : options_.members()) std::erase(urls, known);
    demand_proofs(exchange, std::move(urls), usual);
  }

 private:
  Result<> check_private(const std::string& url) const {
    const net::Address address = value_or_fail(net::Address::parse(url));
    if (!options_.credentials.needs_tls || address.tls || address.is_loopback()) return {};
    return error(Code::kInvalidArgument,
                 "calling {} would send the secret in clear: use https, or give the nodes --trusted-network", url);
  }

  void demand_proofs(const net::ExchangePtr& exchange, std::vector<std::string> urls, const net::Router::Route& usual) {
    if (urls.empty()) return net::Router::run(usual, exchange);
    const std::string url = urls.back();
    urls.pop_back();
    std::string nonce(kNonceBytes, '\0');
    KESTREL_CHECK(RAND_bytes(bytes_of(nonce), kNonceBytes) == 1);
    net::Request request{
        .target = std::string{kProvePath}, .body = nonce + sign(key_, "ask", nonce, url), .anonymous = true};
    auto judge = [self = shared_from_this(), exchange, urls, usual, url, nonce](const Result<net::Response>& response) {
      if (!response) return exchange->fail({Code::kUnavailable, response.error().message});
      if (net::is_token(response->body, sign(self->key_, "answer", nonce, url)))
        return self->demand_proofs(exchange, urls, usual);
      const bool is_busy = response->status == 429 || response->status == 503;
      exchange->fail(
          {is_busy ? Code::kUnavailable : Code::kInvalidArgument,
           fmt::format(
               "{} has not shown that it is an ingest node of 0.11.0 or later, with that URL and this cluster's "
               "secret",
               url)});
    };
    exchange->loop().send(url, std::move(request), kProofTimeout, net::Lane::kAlone, std::move(judge));
  }

  const MemberGuardOptions options_;
  // Whoever names a URL sees a signature, which must not make guesses of the secret cheap.
  std::string key_ = std::string(SHA256_DIGEST_LENGTH, '\0');
};

template <typename In, typename Out, typename Named>
void guard_call(net::Router& router, const net::Method<In, Out>& method, const std::shared_ptr<MemberGuard>& guard,
                Named urls_in) {
  const auto check = [guard, urls_in, usual = *value_or_fail(router.find("POST", method.path))](const auto& exchange) {
    In request;
    if (const Result<> decoded = exchange->decode(request); !decoded) return exchange->fail(decoded.error());
    guard->check(exchange, {urls_in(request).begin(), urls_in(request).end()}, usual);
  };
  router.divert(method.path, [](const net::Exchange&) { return true; }, check);
}

}  // namespace

void guard_members(net::Router& router, MemberGuardOptions options) {
  const auto guard = std::make_shared<MemberGuard>(std::move(options));
  router.handle("POST", kProvePath, net::Access::kOpen, [guard](const auto& exchange) { guard->prove(*exchange); });
  guard_call(router, store::wire::kInit, guard, [](const auto& request) -> auto& { return request.members(); });
  guard_call(router, store::wire::kChangeMembers, guard, [](const auto& request) -> auto& { return request.urls(); });
}

}  // namespace kestrel::node
