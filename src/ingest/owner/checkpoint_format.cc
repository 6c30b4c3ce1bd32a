#include "ingest/owner/checkpoint_format.h"

#include "base/hash.h"
#include "ingest/secret_box.h"
#include "snapshot/packed_bytes.h"
#include "snapshot/spreading/private_blobs.h"

namespace kestrel::ingest {
namespace {

using snapshot::kEncryptedMagic;
using snapshot::kPrivateEvidenceMagic;
using snapshot::kStateMagic;
using snapshot::kStepsMagic;

constexpr std::string_view kEvidenceMagic = "KEZ1";

std::string pack(std::string_view magic, std::string_view bytes) {
  return snapshot::pack_bytes(magic, {reinterpret_cast<const uint8_t*>(bytes.data()), bytes.size()});
}

Result<std::string> unpack(std::string_view magic, std::string_view blob) {
  return snapshot::unpack_bytes(magic, blob).map([](const auto& all) { return std::string(all.begin(), all.end()); });
}

}  // namespace

std::string state_format_for(const traffic::UsualSettings& usual) {
  uint64_t hash = 0;
  for (const auto& [drivers, centre, within_m] : usual)
    hash = hash64(fmt::format("{} {} {} {}", drivers, centre.x, centre.y, within_m), hash);
  return fmt::format("{}/{:x}", own_release(), hash);
}

std::string pack_evidence(std::string_view evidence) { return pack(kEvidenceMagic, evidence); }

Result<std::string> unpack_evidence(std::string_view blob) {
  return blob.starts_with(kEvidenceMagic) ? unpack(kEvidenceMagic, blob) : std::string{blob};
}

std::string pack_private_evidence(std::string_view part) { return pack(kPrivateEvidenceMagic, part); }

Result<std::string> unpack_private_evidence(std::string_view blob) { return unpack(kPrivateEvidenceMagic, blob); }

std::string encrypt_blob(std::string blob, std::string_view keys) {
  if (keys.empty()) return blob;
  return to_box(blob, keys.substr(0, kCheckpointKeyBytes)).insert(0, kEncryptedMagic);
}

Result<std::string> decrypt_blob(std::string_view blob, std::string_view keys) {
  if (!blob.starts_with(kEncryptedMagic)) return std::string{blob};
  for (size_t at = 0; at < keys.size(); at += kCheckpointKeyBytes) {
    if (auto bytes = from_box(blob.substr(kEncryptedMagic.size()), keys.substr(at, kCheckpointKeyBytes)))
      return *std::move(bytes);
  }
  return error(Code::kPermissionDenied, "the checkpoint's key was lost with the secret");
}

std::string encode_part(const Serializer& saved, size_t part) {
  return snapshot::pack_bytes(kStateMagic, saved.part(part));
}

std::vector<std::string> encode_state(const Serializer& saved) {
  std::vector<std::string> blobs(saved.parts());
  for (size_t part = 0; part < blobs.size(); ++part) blobs[part] = encode_part(saved, part);
  return blobs;
}

Result<Serializer> decode_state(std::span<const std::string_view> blobs) {
  Serializer loading = Serializer::loading();
  for (const std::string_view blob : blobs) {
    const Result<std::vector<uint8_t>> part = snapshot::unpack_bytes(kStateMagic, blob);
    if (!part) return error_of(part);
    loading.add_part(*part);
  }
  return loading;
}

std::string encode_steps(const pb::Steps& steps) { return pack(kStepsMagic, steps.SerializeAsString()); }

Result<pb::Steps> decode_steps(std::string_view blob) {
  const Result<std::string> bytes = unpack(kStepsMagic, blob);
  pb::Steps steps;
  if (bytes && steps.ParseFromString(*bytes)) return steps;
  return error(Code::kDataLoss, "a {} blob is damaged", kStepsMagic);
}

}  // namespace kestrel::ingest
