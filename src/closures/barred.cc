#include "closures/barred.h"

#include "map/hours/shut_gates.h"

namespace kestrel::closures {
namespace {

std::vector<map::TurnKey> keys_of(const map::Map& map, const std::vector<uint32_t>& turns) {
  std::vector<map::TurnKey> keys;
  keys.reserve(turns.size());
  for (const uint32_t turn : turns) keys.push_back({map.arrays().turns[turn].to, map::start_of_turn(map, turn)});
  std::ranges::sort(keys);
  return keys;
}

}  // namespace

Barred barred_by(const map::Map& map, std::vector<SegmentId> closed, const map::InForce& rules, FeatureLevel level) {
  closed.insert(closed.end(), rules.closed.begin(), rules.closed.end());
  const map::InForce bans = map::with_needless_gates_banned(map, rules, closed, level);
  return {std::move(closed),
          keys_of(map, bans.banned_turns),
          keys_of(map, bans.liftable_turns),
          keys_of(map, bans.shut_turns),
          Avoid{},
          level};
}

}  // namespace kestrel::closures
