#include "ingest/owner/barrier_keeper.h"

#include "map/barrier_planner.h"
#include "snapshot/barrier_format.h"

namespace kestrel::ingest {
namespace {

// With those beyond the region, as the way out of a closure may cross its border.
std::vector<SegmentId> closed_by(const std::vector<OverrideSpeeds>& overrides, const map::InForce& in_force) {
  std::vector<SegmentId> closed = in_force.closed;
  for (const OverrideSpeeds& speeds : overrides) {
    for (const auto& [segment, speed] : *speeds) {
      if (speed.is_closed()) closed.push_back(segment);
    }
  }
  std::ranges::sort(closed);
  closed.erase(std::ranges::unique(closed).begin(), closed.end());
  return closed;
}

std::vector<map::TurnKey> keys_of(const map::Map& map, const std::vector<uint32_t>& turns) {
  const std::span<const uint32_t> first_turn = map.arrays().first_turn;
  std::vector<map::TurnKey> keys;
  keys.reserve(turns.size());
  for (const uint32_t turn : turns) {
    const SegmentId from(std::ranges::upper_bound(first_turn, turn) - first_turn.begin() - 1);
    keys.push_back({map.arrays().turns[turn].to, from});
  }
  std::ranges::sort(keys);
  return keys;
}

}  // namespace

void BarrierKeeper::update(const std::vector<OverrideSpeeds>& overrides, int64_t unix_ms) {
  map::InForce in_force = map::rules_in_force(map_, near_, unix_ms);
  if (in_force == in_force_ && overrides == overrides_) return;
  overrides_ = overrides;
  std::vector<SegmentId> closed = closed_by(overrides, in_force);
  if (in_force == in_force_ && closed == closed_) return;
  in_force_ = std::move(in_force);
  closed_ = std::move(closed);

  map::Barriers planned;
  if (!closed_.empty() || !in_force_.banned_turns.empty()) {
    planned = map::plan_barriers(map_, region_, closed_, keys_of(map_, in_force_.banned_turns));
  }
  barriers_ = planned == map::Barriers{} ? nullptr : std::make_shared<const map::Barriers>(std::move(planned));
  blob_ = barriers_ ? snapshot::encode_barriers(*barriers_) : "";
}

}  // namespace kestrel::ingest
