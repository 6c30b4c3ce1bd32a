#include "ingest/intake/driver_key.h"

#include <sodium/crypto_hash_sha256.h>
#include <sodium/crypto_secretbox.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <optional>

namespace kestrel::ingest {
namespace {

using Digest = std::array<unsigned char, crypto_hash_sha256_BYTES>;

// A wrapped key is a nonce, and then libsodium's secret box.
constexpr size_t kNonceBytes = crypto_secretbox_NONCEBYTES;
constexpr size_t kBoxBytes = crypto_secretbox_MACBYTES + sizeof(DriverKey);
static_assert(sizeof(Digest) == crypto_secretbox_KEYBYTES && sizeof(Digest) >= kNonceBytes);

Digest digest_of(std::string_view text) {
  Digest digest{};
  crypto_hash_sha256(digest.data(), reinterpret_cast<const unsigned char*>(text.data()), text.size());
  return digest;
}

Digest wrapping_key(std::string_view secret) { return digest_of(fmt::format("drivers' key under {}", secret)); }

std::optional<DriverKey> unwrap(std::string_view wrapped, std::string_view secret) {
  const auto* nonce = reinterpret_cast<const unsigned char*>(wrapped.data());
  DriverKey key{};
  if (wrapped.size() != kNonceBytes + kBoxBytes ||
      crypto_secretbox_open_easy(key.data(), nonce + kNonceBytes, kBoxBytes, nonce, wrapping_key(secret).data()) != 0)
    return std::nullopt;
  return key;
}

std::optional<DriverKey> unwrap(std::string_view wrapped, const Secrets& secrets) {
  const std::optional<DriverKey> key = unwrap(wrapped, secrets.present);
  return key ? key : unwrap(wrapped, secrets.previous);
}

}  // namespace

// The nonce follows from what is wrapped, so every leader writes the same bytes.
std::string wrap(const DriverKey& key, std::string_view secret) {
  const Digest nonce = digest_of(fmt::format("nonce for {} under {}", std::string{key.begin(), key.end()}, secret));
  std::array<unsigned char, kBoxBytes> box{};
  crypto_secretbox_easy(box.data(), key.data(), key.size(), nonce.data(), wrapping_key(secret).data());
  return std::string{nonce.begin(), nonce.begin() + kNonceBytes}.append(box.begin(), box.end());
}

DriverKey driver_key(const snapshot::pb::Manifest& manifest, const Secrets& secrets, uint64_t cluster) {
  if (const std::optional<DriverKey> kept = unwrap(manifest.driver_key(), secrets)) return *kept;
  const std::string& older = secrets.previous.empty() ? secrets.present : secrets.previous;
  const Digest digest = digest_of(fmt::format("drivers of {:016x} under {}", cluster, older));
  DriverKey key{};
  std::copy_n(digest.begin(), key.size(), key.begin());
  return key;
}

bool awaits_driver_key(const snapshot::pb::Manifest& manifest, const Secrets& secrets) {
  return !manifest.checkpoint_keys().empty() && !unwrap(manifest.driver_key(), secrets);
}

bool wrap_driver_key(snapshot::pb::Manifest& manifest, const Secrets& secrets, uint64_t cluster) {
  const bool is_new = !manifest.driver_key().empty() && !unwrap(manifest.driver_key(), secrets);
  if (is_new) {
    spdlog::warn(
        "the secret has changed, and --previous-secret-file does not name the one before: drivers get new hashes, so "
        "the jams of this moment stay until somebody drives through");
  }
  manifest.set_driver_key(wrap(driver_key(manifest, secrets, cluster), secrets.present));
  return is_new;
}

}  // namespace kestrel::ingest
