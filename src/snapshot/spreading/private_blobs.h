// The blobs that have drivers' fixes or hashes. Owners get them straight from the store, which takes the secret.
#pragma once

#include <string_view>

namespace kestrel::snapshot {

constexpr std::string_view kStateMagic = "KWS1";
constexpr std::string_view kStepsMagic = "KST1";
constexpr std::string_view kPrivateEvidenceMagic = "KEP1";
// Any of those three, encrypted.
constexpr std::string_view kEncryptedMagic = "KEN1";

inline bool is_private(std::string_view blob) {
  return blob.starts_with(kStateMagic) || blob.starts_with(kStepsMagic) || blob.starts_with(kPrivateEvidenceMagic) ||
         blob.starts_with(kEncryptedMagic);
}

}  // namespace kestrel::snapshot
