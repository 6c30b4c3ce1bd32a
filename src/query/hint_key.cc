#include "query/hint_key.h"

#include <sodium.h>

#include <array>

#include "base/error.h"

namespace kestrel::query {
namespace {

using HintKey = std::array<unsigned char, crypto_shorthash_KEYBYTES>;

// Any caller can test a guess of the secret against a seal, on a machine of its own, and a secret need not be random.
// So a guess must take both time and memory. The salt is fixed, as a node starts before it knows its cluster's id.
constexpr std::string_view kHintSalt = "kestrel hint key";
constexpr size_t kHintKeyPasses = 2;
constexpr size_t kHintKeyBytes = 64 << 20;
static_assert(kHintSalt.size() == crypto_pwhash_argon2id_SALTBYTES);

HintKey& hint_key() {
  static HintKey key = [] {
    KESTREL_CHECK(sodium_init() >= 0);
    HintKey random;
    crypto_shorthash_keygen(random.data());
    return random;
  }();
  return key;
}

}  // namespace

void derive_hint_key(std::string_view secret) {
  if (secret.empty()) return;
  HintKey& key = hint_key();
  KESTREL_CHECK(crypto_pwhash_argon2id(key.data(), key.size(), secret.data(), secret.size(),
                                       reinterpret_cast<const unsigned char*>(kHintSalt.data()), kHintKeyPasses,
                                       kHintKeyBytes, crypto_pwhash_argon2id_ALG_ARGON2ID13) == 0);
}

uint64_t hash_with_hint_key(std::string_view bytes) {
  uint64_t hash = 0;
  static_assert(sizeof hash == crypto_shorthash_siphash24_BYTES);
  crypto_shorthash_siphash24(reinterpret_cast<unsigned char*>(&hash),
                             reinterpret_cast<const unsigned char*>(bytes.data()), bytes.size(), hint_key().data());
  return hash;
}

}  // namespace kestrel::query
