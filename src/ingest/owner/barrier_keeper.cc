#include "ingest/owner/barrier_keeper.h"

#include "map/shut_gates.h"
#include "snapshot/barrier_format.h"

namespace kestrel::ingest {
namespace {

// Each change of detours costs a new plan and layout, so one that is shut is not tried again at every seal.
constexpr int kSealsBetweenRetries = 6;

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
  std::vector<map::TurnKey> keys;
  keys.reserve(turns.size());
  for (const uint32_t turn : turns) keys.push_back({map.arrays().turns[turn].to, map::start_of_turn(map, turn)});
  std::ranges::sort(keys);
  return keys;
}

}  // namespace

BarrierKeeper::Barred BarrierKeeper::Barred::relevant_to(const map::BarrierPlan& plan) const {
  Barred some;
  std::ranges::copy_if(closed, std::back_inserter(some.closed), [&](SegmentId id) { return plan.depends_on(id); });
  const auto matters = [&](map::TurnKey key) { return plan.depends_on(key.to); };
  std::ranges::copy_if(turns, std::back_inserter(some.turns), matters);
  std::ranges::copy_if(liftable, std::back_inserter(some.liftable), matters);
  std::ranges::sort(some.closed);
  some.closed.erase(std::ranges::unique(some.closed).begin(), some.closed.end());
  return some;
}

void BarrierKeeper::update(const std::vector<OverrideSpeeds>& overrides, int64_t unix_ms) {
  map::InForce in_force = map::rules_in_force(map_, unix_ms);
  if (in_force == in_force_ && overrides == overrides_) return;
  overrides_ = overrides;
  in_force_ = std::move(in_force);
  std::vector<SegmentId> closed = closed_by(overrides, in_force_);
  const map::InForce bans = map::with_needless_gates_banned(map_, in_force_, closed);
  const Barred barred{std::move(closed), keys_of(map_, bans.banned_turns), keys_of(map_, bans.liftable_turns)};
  if ((plan_ ? barred.relevant_to(*plan_) : barred) == barred_) return;

  plan_ = map::plan_barriers(map_, region_, barred.closed, barred.turns, barred.liftable);
  barred_ = barred.relevant_to(*plan_);
  is_plan_new_ = true;
}

bool BarrierKeeper::settle_detours(const map::WeightOf& weight_of, bool afresh) {
  const auto choose = [&](std::span<const map::Detour> among) {
    return map::choose_detours(map_, region_, plan_->barriers, among, weight_of);
  };
  if (!afresh && --seals_until_retry_ > 0 && choose(detours_) == detours_) return false;
  // Detours share their searches, so one may lack the steps without the others. Only a choice among all shuts one.
  std::vector<map::Detour> chosen = choose(map::detours_beside(*plan_, exits_));
  seals_until_retry_ = kSealsBetweenRetries;
  if (chosen == detours_) return false;
  detours_ = std::move(chosen);
  return true;
}

void BarrierKeeper::settle(const map::WeightOf& weight_of) {
  if (!plan_) return;
  std::vector<map::ShutInTown::Exit> exits = map::choose_exits(map_, region_, *plan_, weight_of);
  const bool afresh = std::exchange(is_plan_new_, false) || exits != exits_;
  exits_ = std::move(exits);
  if (!settle_detours(weight_of, afresh) && !afresh) return;
  map::Barriers planned =
      map::with_exits(map_, region_,
                      detours_.empty() ? plan_->barriers
                                       : map::plan_with_detours(map_, region_, barred_.closed, barred_.turns, detours_),
                      exits_);
  // A new object would have the region's layout built again.
  if (barriers_ && planned == *barriers_) return;
  barriers_ = planned == map::Barriers{} ? nullptr : std::make_shared<const map::Barriers>(std::move(planned));
  blob_ = barriers_ ? snapshot::encode_barriers(*barriers_) : "";
}

}  // namespace kestrel::ingest
