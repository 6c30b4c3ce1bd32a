#include "cluster/etcd/pass.h"

#include <fmt/ranges.h>
#include <openssl/evp.h>

#include "base/error.h"

namespace kestrel::cluster::etcd {

std::string pass_for(const std::string& secret) {
  return secret.empty() ? "" : fmt::format("{:02x}", fmt::join(derive_from(secret, "kestrel etcd pass 1"), ""));
}

std::array<uint8_t, 32> derive_from(const std::string& secret, const std::string& purpose) {
  constexpr int kRounds = 100'000;
  std::array<uint8_t, 32> bytes{};
  KESTREL_CHECK(PKCS5_PBKDF2_HMAC(secret.data(), std::ssize(secret), reinterpret_cast<const uint8_t*>(purpose.data()),
                                  std::ssize(purpose), kRounds, EVP_sha256(), bytes.size(), bytes.data()) == 1);
  return bytes;
}

}  // namespace kestrel::cluster::etcd
