#include "snapshot/format.h"

#include <algorithm>
#include <unordered_set>

#include "base/features.h"
#include "snapshot/map_history.h"
#include "snapshot/packed_bytes.h"
#include "snapshot/sealed_speeds.h"
#include "snapshot/weights/forecast.h"
#include "snapshot/weights/forecast_seals.h"

namespace kestrel::snapshot {
namespace {

constexpr FeatureLevel kFleetingStateLevel = 2;

constexpr std::string_view kSpeedsMagic = "KSP1";
constexpr std::string_view kSpeedsAndWaitsMagic = "KSP2";
constexpr std::string_view kEvidenceMagic = "KEV1";

bool is_legible(const pb::Manifest& manifest) {
  return manifest.version() >= 1 && manifest.version() <= kManifestVersion;
}

}  // namespace

SnapshotId next_id(SnapshotId last, int64_t unix_ms, size_t publisher) {
  // The year 2527. Half of the ids below 2^53 are then left, whatever a clock has said.
  constexpr int64_t kLatestMs = int64_t{1} << (52 - kPublisherBits);
  const uint64_t tick = std::max<uint64_t>((last >> kPublisherBits) + 1, std::clamp<int64_t>(unix_ms, 0, kLatestMs));
  return (tick << kPublisherBits) | publisher_of(publisher);
}

pb::Checkpoint checkpoint_of(const pb::Seal& seal) {
  if (seal.has_checkpoint()) return seal.checkpoint();
  pb::Checkpoint own;
  own.set_speeds(seal.speeds());
  *own.mutable_speed_changes() = seal.speed_changes();
  *own.mutable_coverage() = seal.coverage();
  own.set_made_stamp_ms(to_ms(made_at(seal)));
  return own;
}

pb::Inheritance::Source source_of(const pb::Seal& seal, RegionId region) {
  const pb::Checkpoint checkpoint = checkpoint_of(seal);
  pb::Inheritance::Source source;
  source.set_region(region.value);
  source.set_speeds(checkpoint.speeds());
  *source.mutable_speed_changes() = checkpoint.speed_changes();
  source.set_evidence(seal.evidence());
  source.set_private_evidence(checkpoint.private_evidence());
  source.set_made_stamp_ms(checkpoint.made_stamp_ms());
  if (seal.has_week()) *source.mutable_week() = seal.week();
  return source;
}

std::vector<store::BlobHash> blobs_for_answers(const pb::Seal& seal) {
  std::vector<store::BlobHash> blobs = speed_blobs(seal);
  blobs.push_back(seal.border());
  if (seal.barriers() != 0) blobs.push_back(seal.barriers());
  if (seal.jams() != 0) blobs.push_back(seal.jams());
  return blobs;
}

std::vector<store::BlobHash> blobs_for_owners(const pb::Seal& seal) {
  const pb::Checkpoint& checkpoint = seal.checkpoint();
  std::vector<store::BlobHash> blobs = speed_blobs(checkpoint);
  blobs.insert(blobs.end(), checkpoint.state().begin(), checkpoint.state().end());
  blobs.push_back(checkpoint.steps());
  blobs.push_back(checkpoint.private_evidence());
  blobs.push_back(seal.measured());
  blobs.push_back(seal.lent());
  std::erase_if(blobs, [named = speed_blobs(seal)](store::BlobHash blob) {
    return blob == 0 || std::ranges::count(named, blob) != 0;
  });
  blobs.push_back(seal.evidence());
  return blobs;
}

store::Manifest to_stored(const pb::Manifest& manifest) {
  KESTREL_CHECK(!manifest.has_round_keys());
  store::Manifest stored{.id = manifest.id(), .payload = manifest.SerializeAsString(), .map = stored_key(manifest)};
  stored.term = manifest.term();
  for (const pb::Seal& seal : manifest.seals()) {
    stored.coverage.emplace_back(seal.coverage());
    std::ranges::copy(blobs_for_answers(seal), std::back_inserter(stored.blobs));
    std::ranges::copy(blobs_of(seal.week()), std::back_inserter(stored.blobs));
    std::ranges::copy(blobs_for_owners(seal), std::back_inserter(stored.recent_blobs));
    if (!seal.has_checkpoint()) continue;
    const store::Coverage start{seal.checkpoint().coverage()};
    if (!stored.replayed_from) stored.replayed_from = start;
    stored.replayed_from->intersect(start);
    if (level_of(manifest) < kFleetingStateLevel) continue;
    std::ranges::copy(seal.checkpoint().state(), std::back_inserter(stored.fleeting_blobs));
    if (seal.checkpoint().steps() != 0) stored.fleeting_blobs.push_back(seal.checkpoint().steps());
  }
  std::ranges::sort(stored.fleeting_blobs);
  for (const pb::Week& week : manifest.maps().previous_weeks())
    std::ranges::copy(blobs_of(week), std::back_inserter(stored.recent_blobs));
  stored.coverage.emplace_back(manifest.overrides().coverage());
  std::ranges::copy(manifest.overrides().void_names().blobs(), std::back_inserter(stored.recent_blobs));
  for (const auto* entries : {&manifest.overrides().overrides(), &manifest.overrides().lapsed()}) {
    for (const pb::Override& entry : *entries) {
      if (entry.blob() != 0) stored.blobs.push_back(entry.blob());
      stored.recent_blobs.insert(stored.recent_blobs.end(), entry.roads().begin(), entry.roads().end());
      for (const pb::OverrideFit& fit : entry.fits()) {
        if (fit.blob() != entry.blob()) stored.recent_blobs.push_back(fit.blob());
      }
    }
  }
  for (const auto* ended : {&manifest.overrides().lingering(), &manifest.overrides().looming()}) {
    for (const pb::Override& entry : *ended) {
      if (!entry.regions().empty()) stored.blobs.push_back(entry.blob());
    }
  }
  // Forecasts share most of their blobs with the seals.
  std::unordered_set<store::BlobHash> named{stored.blobs.begin(), stored.blobs.end()};
  for (const store::BlobHash blob : blobs_of_forecasts(manifest)) {
    if (named.insert(blob).second) stored.blobs.push_back(blob);
  }
  return stored;
}

Result<pb::Manifest> from_stored(const store::Manifest& stored) {
  pb::Manifest manifest;
  if (!manifest.ParseFromString(stored.payload) || !is_legible(manifest)) {
    return error(Code::kFailedPrecondition, "snapshot {} is not of format 1 to {}", stored.id, kManifestVersion);
  }
  return manifest;
}

Result<> check_map(const pb::Manifest& manifest, const std::string& map_id) {
  if (manifest.map() == map_id) return {};
  return error(Code::kFailedPrecondition, "snapshot {} is of map {}, but the map given is {}", manifest.id(),
               manifest.map(), map_id);
}

int64_t calendar_for_reply(const Snapshot& snapshot, Instant request_arrived) {
  return snapshot.calendar_offset_ms ? to_ms(request_arrived.time_since_epoch()) + *snapshot.calendar_offset_ms : 0;
}

void drop_wrapped_keys(pb::Manifest& manifest) {
  manifest.clear_driver_key();
  manifest.clear_checkpoint_keys();
  manifest.clear_round_keys();
}

pb::SnapshotReply to_reply(const Snapshot& snapshot, Instant request_arrived) {
  pb::SnapshotReply reply;
  *reply.mutable_manifest() = snapshot.manifest;
  drop_wrapped_keys(*reply.mutable_manifest());
  for (const Freshness& region : snapshot.freshness) *reply.add_ages() = to_ages(region, request_arrived);
  reply.set_unix_ms(calendar_for_reply(snapshot, request_arrived));
  return reply;
}

Result<Snapshot> from_reply(pb::SnapshotReply reply, Instant request_sent) {
  Snapshot snapshot{.manifest = std::move(*reply.mutable_manifest())};
  if (!is_legible(snapshot.manifest) || reply.ages_size() != snapshot.manifest.seals_size()) {
    return error(Code::kFailedPrecondition, "snapshot {} is not of format 1 to {}", snapshot.id(), kManifestVersion);
  }
  for (const pb::Ages& ages : reply.ages()) snapshot.freshness.push_back(from_ages(ages, request_sent));
  if (reply.unix_ms() != 0) snapshot.calendar_offset_ms = reply.unix_ms() - to_ms(request_sent.time_since_epoch());
  return snapshot;
}

std::string encode_speeds(const map::Map& map, RegionId region, std::span<const map::Speed> speeds,
                          std::span<const map::Wait> waits) {
  const IdRange<SegmentId> segments = map.region(region).segments;
  KESTREL_CHECK(speeds.size() == segments.size() && (waits.empty() || waits.size() == speeds.size()));
  std::vector<uint8_t> bytes(speeds.size() + waits.size());
  for (size_t i = 0; i < speeds.size(); ++i) bytes[i] = map.segment(segments[i]).free_flow.code - speeds[i].code;
  std::ranges::transform(waits, bytes.data() + speeds.size(), &map::Wait::seconds);
  return pack_bytes(waits.empty() ? kSpeedsMagic : kSpeedsAndWaitsMagic, bytes);
}

Result<RegionSpeeds> decode_speeds(const map::Map& map, RegionId region, std::string_view blob) {
  const IdRange<SegmentId> segments = map.region(region).segments;
  const size_t waits = blob.starts_with(kSpeedsAndWaitsMagic) ? segments.size() : 0;
  const auto bytes = unpack_bytes(waits == 0 ? kSpeedsMagic : kSpeedsAndWaitsMagic, blob, segments.size() + waits);
  if (!bytes) return error_of(bytes);
  RegionSpeeds decoded{std::vector<map::Speed>(segments.size()), std::vector<map::Wait>(waits)};
  for (size_t i = 0; i < segments.size(); ++i) {
    decoded.speeds[i].code = map.segment(segments[i]).free_flow.code - (*bytes)[i];
  }
  for (size_t i = 0; i < waits; ++i) decoded.waits[i].seconds = (*bytes)[segments.size() + i];
  return decoded;
}

std::string encode_evidence(std::span<const uint8_t> evidence) { return pack_bytes(kEvidenceMagic, evidence); }

Result<std::vector<uint8_t>> decode_evidence(const map::Map& map, RegionId region, std::string_view blob) {
  return unpack_bytes(kEvidenceMagic, blob, map.region(region).segments.size());
}

}  // namespace kestrel::snapshot
