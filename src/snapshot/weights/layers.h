// The ranking of overrides over measured traffic. It is the same for every profile, live and in slots.
// docs/overrides.md has it as a table.
#pragma once

#include "snapshot/conditions.h"
#include "snapshot/overrides/overrides.h"

namespace kestrel::snapshot {

// One region's traffic before any override. Each list has one entry for each segment.
struct Measured {
  bool operator==(const Measured&) const = default;

  // Closed, with no evidence, where it is not known.
  std::vector<map::Speed> speeds;
  std::vector<map::Wait> waits;
  // traffic::Estimate explains these bytes.
  std::vector<uint8_t> evidence;
};

// Applies an override to what the earlier ones, if any, have made of `measured`. What is closed stays closed. A speed
// that yields to jams keeps the evidence, and any other clears it.
void apply_override(std::span<const SetSpeed> speeds, IdRange<SegmentId> region, const Measured& measured,
                    Measured& ranked);

// What a seal's speeds tell of the traffic beneath its overrides. They are taken to rest on two cars.
Measured infer_measured(const RegionSpeeds& sealed, IdRange<SegmentId> region,
                        std::span<const std::span<const SetSpeed>> overrides);

// The blob that tells it exactly. Of the evidence it keeps only whether that is of two cars, or of a jam.
std::string encode_measured(const Measured& measured, const RegionSpeeds& sealed);
Result<Measured> decode_measured(std::string_view blob, const RegionSpeeds& sealed);

// The blob from which slots tell where a jam prevails over any of these speed files, whether or not it has started.
// It is empty if none does.
std::string encode_jams(const Measured& measured, IdRange<SegmentId> region,
                        std::span<const std::span<const SetSpeed>> files);
// The evidence of those jams, and none for the other segments.
Result<std::vector<uint8_t>> decode_jams(std::string_view blob, size_t segments);

// Returns those of an override's speeds that replace any in a region.
std::span<const SetSpeed> speeds_within(std::span<const SetSpeed> speeds, IdRange<SegmentId> region);

}  // namespace kestrel::snapshot
