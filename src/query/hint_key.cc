#include "query/hint_key.h"

#include <sodium.h>

#include <array>
#include <atomic>
#include <bit>
#include <cstring>

#include "base/error.h"
#include "query/stretched_key.h"

namespace kestrel::query {
namespace {

// It came with feature level 4, as the random key did.
constexpr uint32_t kFirstRuleWithRandomKey = 7;

class HintKey {
 public:
  using Bytes = std::array<unsigned char, crypto_shorthash_KEYBYTES>;

  HintKey() {
    KESTREL_CHECK(sodium_init() >= 0);
    Bytes random;
    crypto_shorthash_keygen(random.data());
    set(random);
  }

  void set(const Bytes& bytes) {
    const auto words = std::bit_cast<std::array<uint64_t, 2>>(bytes);
    low_ = words[0];
    high_ = words[1];
  }

  uint64_t hash(std::string_view bytes) const {
    const auto key = std::bit_cast<Bytes>(std::array{low_.load(), high_.load()});
    uint64_t hash = 0;
    static_assert(sizeof hash == crypto_shorthash_siphash24_BYTES);
    crypto_shorthash_siphash24(reinterpret_cast<unsigned char*>(&hash),
                               reinterpret_cast<const unsigned char*>(bytes.data()), bytes.size(), key.data());
    return hash;
  }

 private:
  std::atomic<uint64_t> low_;
  std::atomic<uint64_t> high_;
};

HintKey& random_hint_key() {
  static HintKey key;
  return key;
}

HintKey& derived_hint_key() {
  static HintKey key;
  return key;
}

template <HintKey& (*Key)()>
uint64_t hash_under(std::string_view bytes) {
  return Key().hash(bytes);
}

}  // namespace

void adopt_hint_key(std::string_view key) {
  HintKey::Bytes bytes;
  if (key.size() != bytes.size()) return;
  std::memcpy(bytes.data(), key.data(), bytes.size());
  random_hint_key().set(bytes);
}

void derive_hint_key(std::string_view secret) {
  if (secret.empty()) return;
  HintKey::Bytes bytes;
  stretch_secret(secret, "kestrel hint key", bytes);
  derived_hint_key().set(bytes);
}

map::Seal seal_for(const map::SnapRule& rule) {
  return rule.version < kFirstRuleWithRandomKey ? hash_under<derived_hint_key> : hash_under<random_hint_key>;
}

}  // namespace kestrel::query
