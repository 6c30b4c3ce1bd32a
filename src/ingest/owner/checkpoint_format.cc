#include "ingest/owner/checkpoint_format.h"

#include "snapshot/packed_bytes.h"
#include "snapshot/spreading/private_blobs.h"

namespace kestrel::ingest {
namespace {

using snapshot::kPrivateEvidenceMagic;
using snapshot::kStateMagic;
using snapshot::kStepsMagic;

constexpr std::string_view kEvidenceMagic = "KEZ1";
constexpr size_t kStateBytesPerBlob = size_t{16} << 20;

std::string pack(std::string_view magic, std::string_view bytes) {
  return snapshot::pack_bytes(magic, {reinterpret_cast<const uint8_t*>(bytes.data()), bytes.size()});
}

Result<std::string> unpack(std::string_view magic, std::string_view blob) {
  return snapshot::unpack_bytes(magic, blob).map([](const auto& all) { return std::string(all.begin(), all.end()); });
}

}  // namespace

std::string pack_evidence(std::string_view evidence) { return pack(kEvidenceMagic, evidence); }

Result<std::string> unpack_evidence(std::string_view blob) {
  return blob.starts_with(kEvidenceMagic) ? unpack(kEvidenceMagic, blob) : std::string{blob};
}

std::string pack_private_evidence(std::string_view part) { return pack(kPrivateEvidenceMagic, part); }

Result<std::string> unpack_private_evidence(std::string_view blob) { return unpack(kPrivateEvidenceMagic, blob); }

std::vector<std::string> encode_state(const Keeper& saved) {
  const std::vector<uint8_t> bytes = saved.bytes();
  std::vector<std::string> blobs;
  for (size_t first = 0; first < bytes.size(); first += kStateBytesPerBlob) {
    const size_t size = std::min(kStateBytesPerBlob, bytes.size() - first);
    blobs.push_back(snapshot::pack_bytes(kStateMagic, std::span{bytes}.subspan(first, size)));
  }
  return blobs;
}

Result<Keeper> decode_state(std::span<const std::string_view> blobs) {
  std::vector<uint8_t> bytes;
  for (const std::string_view blob : blobs) {
    const Result<std::vector<uint8_t>> part = snapshot::unpack_bytes(kStateMagic, blob);
    if (!part) return error_of(part);
    bytes.insert(bytes.end(), part->begin(), part->end());
  }
  return Keeper::loading(bytes);
}

std::string encode_steps(const pb::Steps& steps) { return pack(kStepsMagic, steps.SerializeAsString()); }

Result<pb::Steps> decode_steps(std::string_view blob) {
  const Result<std::string> bytes = unpack(kStepsMagic, blob);
  pb::Steps steps;
  if (bytes && steps.ParseFromString(*bytes)) return steps;
  return error(Code::kDataLoss, "a {} blob is damaged", kStepsMagic);
}

}  // namespace kestrel::ingest
