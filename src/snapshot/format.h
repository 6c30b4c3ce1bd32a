// The stored forms of manifests and seals. snapshot.proto gives their bytes.
#pragma once

#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/features.h"
#include "map/placing/snap_rule.h"
#include "snapshot/conditions.h"
#include "snapshot/dates.h"
#include "snapshot/snapshot.h"
#include "store/manifest.h"

namespace kestrel::snapshot {

// A manifest's version also gives the cluster's feature level. So a node below that level can neither answer from the
// snapshot nor publish the next. Each version has only added fields, so an older one is read as lacking them.
constexpr uint32_t manifest_version(FeatureLevel level) { return 4 + level; }
constexpr uint32_t kManifestVersion = manifest_version(kOwnFeatureLevel);
inline FeatureLevel level_of(const pb::Manifest& manifest) {
  return std::max(manifest.version(), manifest_version(0)) - manifest_version(0);
}

// How the answers under a snapshot place their points, whichever release gives them.
inline const map::SnapRule& snap_rule_of(const pb::Manifest& manifest) {
  const uint32_t version = manifest.version();
  return map::snap_rule_of(version < 3 ? version : version - 1);
}

// An id's low bits are its publisher's place among the ingest nodes.
constexpr int kPublisherBits = 8;
constexpr size_t publisher_of(SnapshotId id) { return id % (1U << kPublisherBits); }
// The publisher's calendar, or later if that had stepped back. Good for finding files, and never for a date.
constexpr int64_t rough_unix_ms_of(SnapshotId id) { return static_cast<int64_t>(id >> kPublisherBits); }
// Above `last`, and above the ids of an earlier cluster too if the calendar is right.
SnapshotId next_id(SnapshotId last, int64_t unix_ms, size_t publisher);

store::Manifest to_stored(const pb::Manifest& manifest);
Result<pb::Manifest> from_stored(const store::Manifest& stored);
// Fails with `failed_precondition` unless the snapshot is of that map.
Result<> check_map(const pb::Manifest& manifest, const std::string& map_id);

// The `unix_ms` of a reply with that snapshot.
int64_t calendar_for_reply(const Snapshot& snapshot, Instant request_arrived);
// They would let whoever may read snapshots test guesses of the secret.
void drop_wrapped_keys(pb::Manifest& manifest);
pb::SnapshotReply to_reply(const Snapshot& snapshot, Instant request_arrived);
Result<Snapshot> from_reply(pb::SnapshotReply reply, Instant request_sent);

// Has never been sealed, as in the request for a region's first seal.
inline bool is_blank(const pb::Seal& seal) { return seal.speeds() == 0; }
// The seal's own moment, if it names no earlier one.
pb::Checkpoint checkpoint_of(const pb::Seal& seal);
// The speeds and evidence of that moment.
pb::Inheritance::Source source_of(const pb::Seal& seal, RegionId region);
// The first lists the blobs that answers rest on, and the second those that only owners need.
std::vector<store::BlobHash> blobs_for_answers(const pb::Seal& seal);
std::vector<store::BlobHash> blobs_for_owners(const pb::Seal& seal);

// Both hold one byte for each of a region's segments. Decoding fails on a foreign version or a wrong size.
std::string encode_speeds(const map::Map& map, RegionId region, std::span<const map::Speed> speeds,
                          std::span<const map::Wait> waits = {});
Result<RegionSpeeds> decode_speeds(const map::Map& map, RegionId region, std::string_view blob);
std::string encode_evidence(std::span<const uint8_t> evidence);
Result<std::vector<uint8_t>> decode_evidence(const map::Map& map, RegionId region, std::string_view blob);

}  // namespace kestrel::snapshot
