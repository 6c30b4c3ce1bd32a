#include "ingest/owner/succession.h"

#include <spdlog/spdlog.h>

#include <future>

#include "ingest/owner/checkpoint_format.h"
#include "ingest/owner/evidence_format.h"
#include "ingest/owner/lent_format.h"
#include "snapshot/format.h"
#include "traffic/carry_over.h"

namespace kestrel::ingest {
namespace {

using Source = snapshot::pb::Inheritance::Source;

// The region's own checkpoint if it has one, and else those that it inherits from, if any.
std::vector<Source> sources_for(const snapshot::pb::SealRequest& request) {
  const auto& inherited = request.inheritance().sources();
  if (snapshot::is_blank(request.previous())) return {inherited.begin(), inherited.end()};
  return {snapshot::source_of(request.previous(), RegionId{request.region()})};
}

Result<std::vector<std::string_view>> find(const Succession& start, const auto& hashes) {
  std::vector<std::string_view> blobs;
  for (const store::BlobHash hash : hashes) {
    const auto found = start.blobs.find(hash);
    if (found == start.blobs.end()) return error(Code::kNotFound, "the blob {:016x} is lost", hash);
    blobs.emplace_back(found->second);
  }
  return blobs;
}

Result<std::string> find_private(const Succession& start, store::BlobHash hash) {
  return find(start, std::array{hash}).and_then([&](const auto& one) {
    return decrypt_blob(one[0], start.request.checkpoint_keys());
  });
}

bool lacks_key(const Succession& start, const Source& source) {
  const Result<std::string> found = find_private(start, source.private_evidence());
  return !found && found.error().code == Code::kPermissionDenied;
}

Result<snapshot::SealedSpeeds> speeds_of(const Succession& start, RegionId region, const auto& seal) {
  const auto blobs = find(start, snapshot::speed_blobs(seal));
  if (!blobs) return error_of(blobs);
  snapshot::SealedSpeeds speeds;
  for (const std::string_view blob : *blobs) {
    if (const Result<> added = speeds.add(start.from, region, blob); !added) return error_of(added);
  }
  return speeds;
}

Result<traffic::Estimate> estimate_of(const Succession& start, const Source& source) {
  const RegionId region{source.region()};
  const Result<snapshot::SealedSpeeds> speeds = speeds_of(start, region, source);
  if (!speeds) return error_of(speeds);
  Result<std::string> evidence =
      find(start, std::array{source.evidence()}).and_then([](const auto& one) { return unpack_evidence(one[0]); });
  if (!evidence) return error_of(evidence);
  if (source.private_evidence() != 0 && !lacks_key(start, source)) {
    const Result<std::string> rest = find_private(start, source.private_evidence()).and_then(unpack_private_evidence);
    if (!rest) return error_of(rest);
    *evidence += *rest;
  }
  const auto& [values, waits] = speeds->values();
  return decode_estimate(start.from,
                         {region, snapshot::encode_speeds(start.from, region, values, waits), std::move(*evidence)});
}

bool is_far_slower(map::Speed speed, map::Speed other) { return other.kmh() / speed.kmh() > 1.5; }

// A seal has no evidence of its own, so a jam is known by its speed: slower than flowing traffic is ever taken to be,
// or slow and far slower than at the checkpoint.
uint8_t evidence_for(map::Speed speed, map::Speed speed_before, uint8_t evidence_before, map::Speed free_flow) {
  constexpr uint8_t kSomePassages = 128;
  const bool was_jam = evidence_before == traffic::kJamEvidence;
  const bool has_dropped = is_far_slower(speed, speed_before);
  if (free_flow.kmh() / speed.kmh() > (was_jam || has_dropped ? 2 : 8)) return traffic::kJamEvidence;
  return was_jam ? kSomePassages : std::max(evidence_before, kSomePassages);
}

// A seal with no such record has borrowed nothing, or is from before feature level 2 and so long out of date.
std::vector<traffic::Lent> lent_to_last_seal(const Succession& start, size_t segments) {
  return find(start, std::array{start.request.previous().lent()})
      .and_then([&](const auto& one) { return decode_lent(one[0], segments); })
      .value_or(std::vector<traffic::Lent>(segments));
}

traffic::Estimate with_last_seal(const Succession& start, traffic::Estimate estimate) {
  if (!start.gap) return estimate;
  const RegionId region{start.request.region()};
  const auto checked = speeds_of(start, region, snapshot::checkpoint_of(start.request.previous()));
  const auto sealed = speeds_of(start, region, start.request.previous());
  if (!checked || !sealed) return estimate;
  const IdRange<SegmentId> segments = start.map.region(region).segments;
  std::vector<bool> is_set(segments.size());
  for (const OverrideSpeeds& speeds : start.gap->overrides) {
    for (const snapshot::SetSpeed& set : *speeds) {
      if (set.lies_beneath || !segments.contains(set.segment)) continue;
      const uint32_t index = segments.index_of(set.segment);
      if (!set.yields_to_jams || sealed->values().speeds[index] == set.speed) is_set[index] = true;
    }
  }
  const auto& [speeds, waits] = sealed->values();
  const std::vector<traffic::Lent> lent = lent_to_last_seal(start, speeds.size());
  estimate.waits.resize(waits.empty() ? estimate.waits.size() : segments.size());
  for (uint32_t index = 0; index < segments.size(); ++index) {
    if (is_set[index] || speeds[index].is_closed()) continue;
    // The cars' delay must not become the region's own evidence, which no later car could overrule.
    const bool eases_own_jam =
        estimate.evidence[index] == traffic::kJamEvidence && speeds[index].kmh() > estimate.speeds[index].kmh();
    if (lent[index] != traffic::Lent::kNone && !eases_own_jam) continue;
    if (!waits.empty()) estimate.waits[index] = waits[index];
    if (speeds[index] == checked->values().speeds[index]) continue;
    estimate.evidence[index] = evidence_for(speeds[index], estimate.speeds[index], estimate.evidence[index],
                                            start.map.segment(segments[index]).free_flow);
    estimate.speeds[index] = speeds[index];
  }
  return estimate;
}

Result<traffic::Estimate> estimate_of(const Succession& start) {
  const std::vector<Source> sources = sources_for(start.request);
  if (start.from.id() == start.map.id())
    return estimate_of(start, sources.front()).map(std::bind_front(with_last_seal, std::cref(start)));
  traffic::CarryOver carry{start.from, start.map, RegionId{start.request.region()}};
  const int64_t start_stamp_ms = snapshot::checkpoint_of(start.request.previous()).made_stamp_ms();
  for (const Source& source : sources) {
    const Result<traffic::Estimate> estimate = estimate_of(start, source);
    if (!estimate) return estimate;
    const int64_t age_ms = source.made_stamp_ms() == 0 ? 0 : start_stamp_ms - source.made_stamp_ms();
    carry.add(RegionId{source.region()}, *estimate, age_ms);
  }
  return carry.estimate(checked_at(start.request.previous()).unix_ms);
}

Result<> load_state(const Succession& start, Tracker& tracker) {
  const snapshot::pb::Checkpoint& checkpoint = start.request.previous().checkpoint();
  const Result<pb::Steps> steps = find_private(start, checkpoint.steps()).and_then(decode_steps);
  if (!steps) return error_of(steps);
  std::vector<std::string> parts;
  for (const store::BlobHash hash : checkpoint.state()) {
    Result<std::string> part = find_private(start, hash);
    if (!part) return error_of(part);
    parts.push_back(std::move(*part));
  }
  return decode_state(std::vector<std::string_view>{parts.begin(), parts.end()}).and_then([&](Serializer state) {
    return tracker.load(std::move(state), *steps);
  });
}

std::shared_ptr<Tracker> start_tracker(const Succession& start) {
  if (start.copied) return start.copied;
  const snapshot::pb::SealRequest& request = start.request;
  const RegionId region{request.region()};
  const auto make = [&] {
    auto tracker = std::make_shared<Tracker>(start.map, region, start.threads,
                                             start_at(request.previous(), snapshot::moment_of(request).stamp),
                                             start.timeline, start.usual);
    tracker->expect(start.expected);
    tracker->note_renaming(stamp_from_ms(request.renamed_stamp_ms()));
    return tracker;
  };
  if (sources_for(request).empty()) return make();
  if (!start.gap && has_own_state(request.previous().checkpoint())) {
    std::shared_ptr<Tracker> tracker = make();
    const Result<> loaded = load_state(start, *tracker);
    if (loaded) return tracker;
    spdlog::warn("region {} starts from its evidence alone: {}", region, loaded.error().message);
  }
  auto decoding = std::async(std::launch::async, [&] { return estimate_of(start); });
  std::shared_ptr<Tracker> tracker = make();
  const Result<> restored = decoding.get().and_then([&](const auto& estimate) { return tracker->restore(estimate); });
  // New probes rebuild the speeds within a minute or two, which beats never sealing again.
  if (!restored) spdlog::warn("region {} starts from free flow: {}", region, restored.error().message);
  const bool lacks_drivers = !snapshot::is_blank(request.previous()) && lacks_key(start, sources_for(request).front());
  if (lacks_drivers) spdlog::warn("region {} keeps its jams but not their cars, as its key is lost", region);
  if (start.gap || lacks_drivers) tracker->hold_jams(request.previous());
  return tracker;
}

}  // namespace

std::vector<store::BlobHash> Succession::wanted() const {
  std::vector<store::BlobHash> hashes;
  const auto add = [&](const auto& more) { hashes.insert(hashes.end(), more.begin(), more.end()); };
  if (copied) return snapshot::speed_blobs(request.previous());
  for (const Source& source : sources_for(request)) {
    add(snapshot::speed_blobs(source));
    hashes.push_back(source.evidence());
    if (source.private_evidence() != 0) hashes.push_back(source.private_evidence());
  }
  if (!snapshot::is_blank(request.previous())) add(snapshot::speed_blobs(request.previous()));
  if (request.previous().lent() != 0) hashes.push_back(request.previous().lent());
  if (const snapshot::pb::Checkpoint& checkpoint = request.previous().checkpoint(); has_own_state(checkpoint)) {
    add(checkpoint.state());
    hashes.push_back(checkpoint.steps());
  }
  return hashes;
}

std::shared_ptr<Tracker> Succession::start(Sealer& sealer) const {
  const snapshot::pb::Seal& previous = request.previous();
  if (sources_for(request).empty()) return start_tracker(*this);
  auto preparing = std::async(std::launch::async, [&] {
    sealer.prepare();
    auto speeds = speeds_of(*this, RegionId{request.region()}, previous);
    if (speeds) sealer.resume(previous, std::move(*speeds));
  });
  std::shared_ptr<Tracker> tracker = start_tracker(*this);
  preparing.get();
  return tracker;
}

}  // namespace kestrel::ingest
