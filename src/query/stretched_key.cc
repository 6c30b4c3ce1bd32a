#include "query/stretched_key.h"

#include <sodium.h>

#include "base/error.h"

namespace kestrel::query {

void stretch_secret(std::string_view secret, std::string_view purpose, std::span<unsigned char> key) {
  constexpr size_t kPasses = 2;
  constexpr size_t kBytes = 64 << 20;
  KESTREL_CHECK(sodium_init() >= 0 && purpose.size() == crypto_pwhash_argon2id_SALTBYTES);
  KESTREL_CHECK(crypto_pwhash_argon2id(key.data(), key.size(), secret.data(), secret.size(),
                                       reinterpret_cast<const unsigned char*>(purpose.data()), kPasses, kBytes,
                                       crypto_pwhash_argon2id_ALG_ARGON2ID13) == 0);
}

}  // namespace kestrel::query
