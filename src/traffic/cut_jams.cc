#include "traffic/cut_jams.h"

#include <algorithm>
#include <unordered_map>

#include "traffic/arithmetic.h"
#include "traffic/estimate/jams.h"

namespace kestrel::traffic {
namespace {

// A jam keeps its delay through small changes, so its cars explain this much more than they show at present.
constexpr float kExplainedRatio = 1.5F;

struct Part {
  float delay_s(map::Speed speed) const { return length_m / metres_per_second(speed) - free_s; }

  uint32_t index = 0;
  float length_m = 0;
  float free_s = 0;
  // The delay that its cars show.
  float queue_s = 0;
};

void move_delay(std::span<const Part> parts, Estimate& estimate) {
  float delay_s = 0;
  float queue_s = 0;
  float length_m = 0;
  for (const Part& part : parts) {
    delay_s += part.delay_s(estimate.speeds[part.index]);
    queue_s += part.queue_s;
    length_m += part.length_m;
  }
  if (queue_s <= 0 || delay_s <= 0) return;
  const auto moved_s = [&](const Part& part) {
    return std::min(part.queue_s * std::min(delay_s / queue_s, kExplainedRatio), part.delay_s(map::Speed::from_kmh(0)));
  };
  float spread_s = delay_s;
  for (const Part& part : parts) spread_s -= moved_s(part);
  for (const Part& part : parts) {
    const float own_s = moved_s(part) + spread_s * part.length_m / length_m;
    estimate.speeds[part.index] = map::Speed::from_kmh(3.6F * part.length_m / (part.free_s + own_s));
  }
}

}  // namespace

void move_delays_to_queues(const map::Map& map, RegionId region, std::span<const CutJam> cuts, Estimate& estimate) {
  if (cuts.empty() || estimate.spells.empty()) return;
  Jams jams{map, region};
  jams.restore(estimate);
  std::unordered_map<uint32_t, float> queues_s;
  for (const Jams::Jammed& jam : jams.restored_queues()) queues_s[jam.index] = jam.delay_s;

  const auto segment_at = [&](uint32_t index) -> auto& { return map.segment(map.region(region).segments[index]); };
  for (const CutJam& cut : cuts) {
    std::vector<Part> parts;
    for (const uint32_t index : cut) {
      if (estimate.evidence[index] != kJamEvidence) continue;
      const float length_m = std::max(static_cast<float>(segment_at(index).length_cm) / 100, 0.1F);
      parts.push_back({index, length_m, length_m / metres_per_second(segment_at(index).free_flow), queues_s[index]});
    }
    move_delay(parts, estimate);
    for (const Part& part : parts) {
      if (estimate.speeds[part.index] == segment_at(part.index).free_flow) estimate.evidence[part.index] = 0;
    }
  }
}

}  // namespace kestrel::traffic
