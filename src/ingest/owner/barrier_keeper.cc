#include "ingest/owner/barrier_keeper.h"

#include "snapshot/barrier_format.h"

namespace kestrel::ingest {
namespace {

std::vector<SegmentId> closed_by(const std::vector<OverrideSpeeds>& overrides, const map::InForce& in_force) {
  std::vector<SegmentId> closed = in_force.closed;
  for (const OverrideSpeeds& speeds : overrides) {
    for (const auto& [segment, speed] : *speeds) {
      if (speed.is_closed()) closed.push_back(segment);
    }
  }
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

BarrierKeeper::Barred BarrierKeeper::Barred::relevant_to(const map::BarrierPlan& plan) const {
  Barred some;
  std::ranges::copy_if(closed, std::back_inserter(some.closed), [&](SegmentId id) { return plan.depends_on(id); });
  std::ranges::copy_if(turns, std::back_inserter(some.turns),
                       [&](map::TurnKey key) { return plan.depends_on(key.to); });
  std::ranges::sort(some.closed);
  some.closed.erase(std::ranges::unique(some.closed).begin(), some.closed.end());
  return some;
}

void BarrierKeeper::update(const std::vector<OverrideSpeeds>& overrides, int64_t unix_ms) {
  map::InForce in_force = map::rules_in_force(map_, unix_ms);
  if (in_force == in_force_ && overrides == overrides_) return;
  overrides_ = overrides;
  in_force_ = std::move(in_force);
  const Barred barred{closed_by(overrides, in_force_), keys_of(map_, in_force_.banned_turns)};
  if ((plan_ ? barred.relevant_to(*plan_) : barred) == barred_) return;

  plan_ = map::plan_barriers(map_, region_, barred.closed, barred.turns);
  barred_ = barred.relevant_to(*plan_);
  is_plan_new_ = true;
}

void BarrierKeeper::settle(const map::WeightOf& weight_of) {
  if (!plan_) return;
  std::vector<map::ShutInTown::Exit> exits = map::choose_exits(map_, region_, *plan_, weight_of);
  if (!std::exchange(is_plan_new_, false) && exits == exits_) return;
  exits_ = std::move(exits);
  map::Barriers planned = map::with_exits(map_, region_, plan_->barriers, exits_);
  // A new object would have the region's layout built again.
  if (barriers_ && planned == *barriers_) return;
  barriers_ = planned == map::Barriers{} ? nullptr : std::make_shared<const map::Barriers>(std::move(planned));
  blob_ = barriers_ ? snapshot::encode_barriers(*barriers_) : "";
}

}  // namespace kestrel::ingest
