#include "query/hint_key.h"

#include <gtest/gtest.h>
#include <sodium.h>

#include <array>
#include <bit>

namespace kestrel::query {
namespace {

// This is what a caller must do to test one guess. Nodes of two releases trust each other's hints only if it stays.
uint64_t seal_by_guess(std::string_view secret, std::string_view text) {
  const auto bytes = [](std::string_view of) { return reinterpret_cast<const unsigned char*>(of.data()); };
  std::array<unsigned char, crypto_shorthash_KEYBYTES> key{};
  EXPECT_EQ(crypto_pwhash(key.data(), key.size(), secret.data(), secret.size(), bytes("kestrel hint key"),
                          crypto_pwhash_OPSLIMIT_INTERACTIVE, crypto_pwhash_MEMLIMIT_INTERACTIVE,
                          crypto_pwhash_ALG_ARGON2ID13),
            0);
  std::array<unsigned char, crypto_shorthash_BYTES> seal{};
  crypto_shorthash(seal.data(), bytes(text), text.size(), key.data());
  return std::bit_cast<uint64_t>(seal);
}

TEST(HintKey, FromLevelFourASealOwesNothingToTheSecret) {
  const auto seal_under = [](std::string_view key, std::string_view secret) {
    adopt_hint_key(key);
    derive_hint_key(secret);
    return seal_for(map::kSnapRule)("a hint");
  };
  const uint64_t seal = seal_under("a key of sixteen", "sixteen letters!");
  EXPECT_EQ(seal_under("a key of sixteen", "sixteen letters?"), seal);
  EXPECT_NE(seal_under("a new key, of 16", "sixteen letters!"), seal);
}

TEST(HintKey, InAnUpgradeAGuessOfTheSecretCostsAsMuchAsOneOfAPassword) {
  for (const std::string_view secret : {"sixteen letters!", "sixteen letters?"}) {
    derive_hint_key(secret);
    EXPECT_EQ(seal_for(map::kSixthSnapRule)("a hint"), seal_by_guess(secret, "a hint"));
  }
}

}  // namespace
}  // namespace kestrel::query
