#include "ingest/owner/barrier_keeper.h"

#include "snapshot/barrier_format.h"

namespace kestrel::ingest {
namespace {

std::vector<SegmentId> closed_by(const std::vector<OverrideSpeeds>& overrides) {
  std::vector<SegmentId> closed;
  for (const OverrideSpeeds& speeds : overrides) {
    for (const snapshot::SetSpeed& set : *speeds) {
      if (set.speed.is_closed()) closed.push_back(set.segment);
    }
  }
  return closed;
}

}  // namespace

void BarrierKeeper::update(const std::vector<OverrideSpeeds>& overrides, int64_t unix_ms, FeatureLevel level) {
  map::InForce in_force = map::rules_in_force(map_, unix_ms);
  if (std::exchange(level_, level) == level && in_force == in_force_ && overrides == overrides_) return;
  overrides_ = overrides;
  in_force_ = std::move(in_force);
  if (plan_.update(closures::barred_by(map_, closed_by(overrides), in_force_, level)))
    blob_ = barriers() ? snapshot::encode_barriers(*barriers()) : "";
}

void BarrierKeeper::apply_rules(IdRange<SegmentId> range, std::span<map::Speed> speeds) const {
  map::slow_to_walking(in_force_.walked, range, speeds);
  for (const SegmentId id : in_force_.closed) {
    if (range.contains(id)) speeds[range.index_of(id)] = map::Speed::closed();
  }
}

}  // namespace kestrel::ingest
