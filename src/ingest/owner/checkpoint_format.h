// The blobs of a checkpoint. snapshot.proto gives their bytes.
#pragma once

#include <span>
#include <string>
#include <vector>

#include "base/error.h"
#include "base/serializer.h"
#include "ingest/owner/steps.pb.h"
#include "snapshot/snapshot.pb.h"
#include "traffic/usual_setting.h"

namespace kestrel::ingest {

// For Checkpoint::release: the version, "+", and a hash of the sources that lay a whole state out in memory.
std::string own_release();
inline bool has_own_state(const snapshot::pb::Checkpoint& checkpoint) { return checkpoint.release() == own_release(); }
// Nodes can repeat each other's steps only if this is the same. It names the release and the settings that steps obey.
std::string state_format_for(const traffic::UsualSettings& usual);

// Compresses a blob of evidence_format.h. Unpacking takes one that was not compressed too.
std::string pack_evidence(std::string_view evidence);
Result<std::string> unpack_evidence(std::string_view blob);
std::string pack_private_evidence(std::string_view part);
Result<std::string> unpack_private_evidence(std::string_view blob);

constexpr size_t kCheckpointKeyBytes = 32;
// These take the `checkpoint_keys` of a SealRequest. With none a blob stays in clear, and decrypting takes such a one.
std::string encrypt_blob(std::string blob, std::string_view keys);
Result<std::string> decrypt_blob(std::string_view blob, std::string_view keys);

std::string encode_part(const Serializer& saved, size_t part);
std::vector<std::string> encode_state(const Serializer& saved);
Result<Serializer> decode_state(std::span<const std::string_view> blobs);

std::string encode_steps(const pb::Steps& steps);
Result<pb::Steps> decode_steps(std::string_view blob);

}  // namespace kestrel::ingest
