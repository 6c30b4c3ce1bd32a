#include "ingest/secret_box.h"

#include <sodium.h>

#include <array>

#include "base/error.h"

namespace kestrel::ingest {
namespace {

// A box is a nonce, and then what libsodium makes.
constexpr size_t kBoxNonceBytes = crypto_secretbox_NONCEBYTES;
constexpr size_t kBoxExtraBytes = kBoxNonceBytes + crypto_secretbox_MACBYTES;

const unsigned char* unsigned_bytes(std::string_view text) {
  return reinterpret_cast<const unsigned char*>(text.data());
}

struct BoxKeys {
  explicit BoxKeys(std::string_view key) {
    KESTREL_CHECK(sodium_init() >= 0);
    crypto_generichash(both.data(), both.size(), unsigned_bytes(key), key.size(), nullptr, 0);
  }
  const unsigned char* for_bytes() const { return both.data(); }
  const unsigned char* for_nonce() const { return &both[crypto_secretbox_KEYBYTES]; }

  std::array<unsigned char, crypto_secretbox_KEYBYTES + crypto_generichash_KEYBYTES> both{};
};

}  // namespace

std::string to_box(std::string_view bytes, std::string_view key) {
  const BoxKeys keys{key};
  std::string box(kBoxExtraBytes + bytes.size(), '\0');
  auto* const nonce = reinterpret_cast<unsigned char*>(box.data());
  crypto_generichash(nonce, kBoxNonceBytes, unsigned_bytes(bytes), bytes.size(), keys.for_nonce(),
                     crypto_generichash_KEYBYTES);
  crypto_secretbox_easy(nonce + kBoxNonceBytes, unsigned_bytes(bytes), bytes.size(), nonce, keys.for_bytes());
  return box;
}

std::optional<std::string> from_box(std::string_view box, std::string_view key) {
  if (box.size() < kBoxExtraBytes) return std::nullopt;
  std::string bytes(box.size() - kBoxExtraBytes, '\0');
  const unsigned char* const nonce = unsigned_bytes(box);
  if (crypto_secretbox_open_easy(reinterpret_cast<unsigned char*>(bytes.data()), nonce + kBoxNonceBytes,
                                 box.size() - kBoxNonceBytes, nonce, BoxKeys{key}.for_bytes()) != 0)
    return std::nullopt;
  return bytes;
}

}  // namespace kestrel::ingest
