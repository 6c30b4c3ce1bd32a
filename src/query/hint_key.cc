#include "query/hint_key.h"

#include <sodium.h>

#include <array>
#include <string>

#include "base/error.h"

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
  if (secret.empty()) return;
  HintKey& key = hint_key();
  const std::string text = "kestrel hints " + std::string{secret};
  crypto_generichash(key.data(), key.size(), reinterpret_cast<const unsigned char*>(text.data()), text.size(), nullptr,
                     0);
}

uint64_t hash_with_hint_key(std::string_view bytes) {
  uint64_t hash = 0;
  static_assert(sizeof hash == crypto_shorthash_siphash24_BYTES);
  crypto_shorthash_siphash24(reinterpret_cast<unsigned char*>(&hash),
                             reinterpret_cast<const unsigned char*>(bytes.data()), bytes.size(), hint_key().data());
  return hash;
}

}  // namespace kestrel::query
