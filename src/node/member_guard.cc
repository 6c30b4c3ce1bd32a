#include "node/member_guard.h"

#include <openssl/hmac.h>
#include <openssl/rand.h>
#include <openssl/sha.h>
#include <sodium.h>

#include "net/base64.h"
#include "query/stretched_key.h"
#include "store/membership.h"
#include "store/wire.h"

namespace kestrel::node {
namespace {

// The request is a nonce and the asker's share of a Handshake. The response is the answerer's, and its signature.
constexpr std::string_view kShakePath = "/kestrel.node.Members/Shake";
// Members of 0.11.0 and before send a nonce and their signature here, and the response is the answerer's.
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

// One side of CPace, which gives two sides the same key if they have the same password. Unlike a signature, what a side
// sends does not let the other test guesses of that password afterwards.
class Handshake {
 public:
  static constexpr size_t kShareBytes = crypto_core_ristretto255_BYTES;

  Handshake(std::string_view password, std::string_view nonce, std::string_view url) {
    std::string seed = sign(password, "shake", nonce, url) + sign(password, "shake on", nonce, url);
    std::string generator(kShareBytes, '\0');
    crypto_core_ristretto255_from_hash(bytes_of(generator), bytes_of(seed));
    crypto_core_ristretto255_scalar_random(scalar_.data());
    share_ = key_with(std::move(generator));
  }

  const std::string& share() const { return share_; }
  // Empty if that is no share.
  std::string key_with(std::string other) const {
    std::string key(kShareBytes, '\0');
    const bool is_share = other.size() == kShareBytes &&
                          crypto_scalarmult_ristretto255(bytes_of(key), scalar_.data(), bytes_of(other)) == 0;
    return is_share ? key : "";
  }

 private:
  std::array<unsigned char, crypto_core_ristretto255_SCALARBYTES> scalar_{};
  std::string share_;
};

class MemberGuard : public std::enable_shared_from_this<MemberGuard> {
 public:
  explicit MemberGuard(MemberGuardOptions options) : options_(std::move(options)) {
    query::stretch_secret(options_.credentials.token, "kestrel new node", {bytes_of(key_), key_.size()});
  }

  void shake(net::Exchange& exchange) const {
    const std::string& asked = exchange.request().body;
    const std::string nonce = asked.substr(0, kNonceBytes);
    const Handshake own{key_, nonce, options_.own_url};
    const std::string key = own.key_with(asked.substr(nonce.size()));
    if (key.empty()) return exchange.fail({Code::kInvalidArgument, "that is no nonce and share"});
    exchange.respond({.body = own.share() + sign(key, "answer", asked + own.share(), options_.own_url)});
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
    const Handshake own{key_, nonce, url};
    const std::string asked = nonce + own.share();
    net::Request request{.target = std::string{kShakePath}, .body = asked, .anonymous = true};
    auto judge = [=, self = shared_from_this()](const Result<net::Response>& response) {
      if (!response) return exchange->fail({Code::kUnavailable, response.error().message});
      const std::string share = response->body.substr(0, Handshake::kShareBytes);
      const std::string key = own.key_with(share);
      if (!key.empty() && net::is_token(response->body, share + sign(key, "answer", asked + share, url)))
        return self->demand_proofs(exchange, urls, usual);
      const bool is_busy = response->status == 429 || response->status == 503;
      exchange->fail(
          {is_busy ? Code::kUnavailable : Code::kInvalidArgument,
           fmt::format(
               "{} has not shown that it is an ingest node of 0.11.1 or later, with that URL and this cluster's "
               "secret",
               url)});
    };
    exchange->loop().send(url, std::move(request), kProofTimeout, net::Lane::kAlone, std::move(judge));
  }

  const MemberGuardOptions options_;
  // This is the secret as members of 0.11.0 sign with it.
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
  router.handle("POST", kShakePath, net::Access::kOpen, [guard](const auto& exchange) { guard->shake(*exchange); });
  guard_call(router, store::wire::kInit, guard, [](const auto& request) -> auto& { return request.members(); });
  guard_call(router, store::wire::kChangeMembers, guard, [](const auto& request) -> auto& { return request.urls(); });
}

}  // namespace kestrel::node
