#include "ingest/intake/driver_hasher.h"

#include <fmt/format.h>
#include <openssl/evp.h>
#include <openssl/sha.h>

#include <algorithm>
#include <memory>

#include "base/error.h"

namespace kestrel::ingest {
namespace {

const unsigned char* bytes_of(std::string_view text) { return reinterpret_cast<const unsigned char*>(text.data()); }

}  // namespace

DriverHasher::DriverHasher(std::string_view secret, uint64_t cluster) {
  const std::string source = fmt::format("drivers of {:016x} under {}", cluster, secret);
  std::array<unsigned char, SHA256_DIGEST_LENGTH> digest{};
  SHA256(bytes_of(source), source.size(), digest.data());
  std::copy_n(digest.begin(), key_.size(), key_.begin());
}

traffic::DriverHash DriverHasher::operator()(std::string_view id) const {
  static EVP_MAC* const siphash = EVP_MAC_fetch(nullptr, "SIPHASH", nullptr);
  thread_local const std::unique_ptr<EVP_MAC_CTX, decltype(&EVP_MAC_CTX_free)> context{EVP_MAC_CTX_new(siphash),
                                                                                       EVP_MAC_CTX_free};
  std::array<uint64_t, 2> hash{};
  KESTREL_CHECK(EVP_MAC_init(context.get(), key_.data(), key_.size(), nullptr) == 1 &&
                EVP_MAC_update(context.get(), bytes_of(id), id.size()) == 1 &&
                EVP_MAC_final(context.get(), reinterpret_cast<unsigned char*>(hash.data()), nullptr, sizeof hash) == 1);
  return hash[0] >> (64 - traffic::kDriverBits);
}

}  // namespace kestrel::ingest
