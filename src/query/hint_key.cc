#include "query/hint_key.h"

#include <sodium.h>

#include <array>

#include "base/error.h"
#include "query/stretched_key.h"

namespace kestrel::query {
namespace {

using HintKey = std::array<unsigned char, crypto_shorthash_KEYBYTES>;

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
  if (!secret.empty()) stretch_secret(secret, "kestrel hint key", hint_key());
}

uint64_t hash_with_hint_key(std::string_view bytes) {
  uint64_t hash = 0;
  static_assert(sizeof hash == crypto_shorthash_siphash24_BYTES);
  crypto_shorthash_siphash24(reinterpret_cast<unsigned char*>(&hash),
                             reinterpret_cast<const unsigned char*>(bytes.data()), bytes.size(), hint_key().data());
  return hash;
}

}  // namespace kestrel::query
