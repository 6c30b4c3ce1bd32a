#include "snapshot/weights/layers.h"

#include <algorithm>

#include "snapshot/packed_bytes.h"
#include "traffic/borrowed_speeds.h"

namespace kestrel::snapshot {
namespace {

using traffic::kEvidenceOfTwo;
using traffic::kJamEvidence;

constexpr std::string_view kMagic = "KME1";
constexpr std::string_view kJamsMagic = "KJA1";

// Where cars are so slow that their mean speed says it all, the evidence is not marked as a jam's.
bool hides_jam(map::Speed set, map::Speed live, uint8_t evidence) {
  if (evidence == kJamEvidence) return live.half_kmh() < set.half_kmh();
  return evidence >= kEvidenceOfTwo && 2 * live.half_kmh() < set.half_kmh();
}

uint8_t grade_of(uint8_t evidence) {
  if (evidence == kJamEvidence) return evidence;
  return evidence >= kEvidenceOfTwo ? kEvidenceOfTwo : 0;
}

Measured without_evidence(const RegionSpeeds& sealed) {
  Measured measured{sealed.speeds, sealed.waits, std::vector<uint8_t>(sealed.speeds.size())};
  measured.waits.resize(sealed.speeds.size());
  return measured;
}

}  // namespace

std::span<const SetSpeed> speeds_within(std::span<const SetSpeed> speeds, IdRange<SegmentId> region) {
  if (speeds.empty() || speeds.front().lies_beneath) return {};
  return {std::ranges::lower_bound(speeds, region.first, {}, &SetSpeed::segment),
          std::ranges::lower_bound(speeds, region.last, {}, &SetSpeed::segment)};
}

void apply_override(std::span<const SetSpeed> speeds, IdRange<SegmentId> region, const Measured& measured,
                    Measured& ranked) {
  for (const SetSpeed& set : speeds_within(speeds, region)) {
    const uint32_t index = region.index_of(set.segment);
    if (!set.yields_to_jams) ranked.evidence[index] = 0;
    if (ranked.speeds[index].is_closed()) continue;
    const bool yields = hides_jam(set.speed, measured.speeds[index], ranked.evidence[index]);
    ranked.speeds[index] = yields ? measured.speeds[index] : set.speed;
    ranked.waits[index] = yields ? measured.waits[index] : map::Wait{};
  }
}

Measured infer_measured(const RegionSpeeds& sealed, IdRange<SegmentId> region,
                        std::span<const std::span<const SetSpeed>> overrides) {
  Measured measured = without_evidence(sealed);
  std::ranges::transform(sealed.speeds, measured.evidence.begin(),
                         [](map::Speed speed) { return speed.is_closed() ? 0 : kEvidenceOfTwo; });
  for (const std::span<const SetSpeed> speeds : overrides) {
    for (const SetSpeed& set : speeds_within(speeds, region)) {
      const uint32_t index = region.index_of(set.segment);
      const map::Speed shown = sealed.speeds[index];
      const bool is_jam = set.yields_to_jams && !shown.is_closed() && shown.half_kmh() < set.speed.half_kmh();
      measured.speeds[index] = is_jam ? shown : map::Speed::closed();
      measured.evidence[index] = is_jam ? kJamEvidence : 0;
    }
  }
  return measured;
}

std::string encode_measured(const Measured& measured, const RegionSpeeds& sealed) {
  const size_t size = measured.speeds.size();
  std::vector<uint8_t> bytes(3 * size);
  for (size_t index = 0; index < size; ++index) {
    bytes[index] = measured.speeds[index].code ^ sealed.speeds[index].code;
    bytes[size + index] = measured.waits[index].seconds ^ sealed.waits[index].seconds;
    bytes[2 * size + index] = grade_of(measured.evidence[index]);
  }
  return pack_bytes(kMagic, bytes);
}

Result<Measured> decode_measured(std::string_view blob, const RegionSpeeds& sealed) {
  const size_t size = sealed.speeds.size();
  return unpack_bytes(kMagic, blob, 3 * size).map([&](const std::vector<uint8_t>& bytes) {
    Measured measured = without_evidence(sealed);
    for (size_t index = 0; index < size; ++index) {
      measured.speeds[index].code ^= bytes[index];
      measured.waits[index].seconds ^= bytes[size + index];
      measured.evidence[index] = bytes[2 * size + index];
    }
    return measured;
  });
}

std::string encode_jams(const Measured& measured, IdRange<SegmentId> region,
                        std::span<const std::span<const SetSpeed>> files) {
  std::vector<uint8_t> grades;
  for (const std::span<const SetSpeed> file : files) {
    for (const SetSpeed& set : speeds_within(file, region)) {
      const uint32_t index = region.index_of(set.segment);
      if (!hides_jam(set.speed, measured.speeds[index], measured.evidence[index])) continue;
      grades.resize(region.size());
      grades[index] = grade_of(measured.evidence[index]);
    }
  }
  return grades.empty() ? "" : pack_bytes(kJamsMagic, grades);
}

Result<std::vector<uint8_t>> decode_jams(std::string_view blob, size_t segments) {
  return unpack_bytes(kJamsMagic, blob, segments);
}

}  // namespace kestrel::snapshot
