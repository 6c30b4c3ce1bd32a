#include "traffic/estimate/tunnels.h"

#include <algorithm>
#include <cmath>

#include "traffic/arithmetic.h"

namespace kestrel::traffic {
namespace {

// A car's last fix may lie this much driving before the mouth.
constexpr float kApproachS = 15;
// But one that is not heard again may have turned into a garage. It must have been this near to the mouth.
constexpr float kNextFixS = 10;
// A car is overdue at this pace, and counts until it has been silent for this long. In a long tunnel it counts for at
// least half of that after a blockage could first show. No blockage costs more.
constexpr float kOverduePace = 3;
constexpr int32_t kAwaitedS = 600;
constexpr int32_t kRoundingS = 2;
// A tunnel is blocked once so many are overdue. They must have entered over a longer time than it now takes to approach
// and cross it, by this much, as all who are in it when their feed fails fall silent together.
constexpr ptrdiff_t kOverdueCars = 3;
constexpr float kSpreadS = 20;
// That time is reckoned at this share of free flow at most.
constexpr float kLeastSpeedShare = 0.6F;
// Cars must have been getting through at this share of the rate at which they now vanish. Else their trips end there.
constexpr float kLeastPassersShare = 0.125F;
// Nor may they have been vanishing at this share of it while others still got through.
constexpr float kMostLeaversShare = 0.5F;
// And so many trips in a row must have less than this chance of ending there. Few tunnels have a garage at all.
constexpr float kMostChance = 0.015F;
constexpr float kPresumedLeavers = 0.04F;
// Rare probes take longer to make such a run than any is awaited. Those that were given up count if it is this
// unlikely, and those who got through were rare too: about one in 80 s at most.
constexpr float kMostChanceIfRare = 0.0015F;
constexpr float kMostPassersIfRare = 5.5F;
// A new owner is told of those who got through for this long, and those who did not are remembered for as long.
constexpr int32_t kUsedS = 1800;
// A car that has come out tells of the queue behind it for this long.
constexpr int32_t kJustOutS = 20;
// A shorter one hides no queue.
constexpr float kShortestM = 100;

// The chance that so many cars in a row end their trips at a tunnel, given how many did and how many got through
// before.
float chance_of_run(size_t cars, float leavers, float passers) {
  float chance = 1;
  for (size_t car = 0; car < cars; ++car) {
    const float left = kPresumedLeavers + leavers + static_cast<float>(car);
    chance *= left / (left + passers);
  }
  return chance;
}

}  // namespace

Tunnels::Tunnels(const map::Map& map, RegionId region, const Corridors& corridors, const Spells& spells)
    : map_(map), segments_(map.region(region).segments), corridors_(corridors), spells_(spells) {
  for (uint32_t index = 0; index < segments_.size(); ++index) {
    if (is_tunnel(index) && !is_tunnel(corridors_[index].next[Corridors::kBehind]) &&
        can_hide_queue(way_through(index)))
      mouths_.push_back(index);
  }
}

bool Tunnels::can_hide_queue(const std::vector<uint32_t>& way) const {
  return !way.empty() && corridors_[way.back()].end_m() - corridors_[way.front()].start_m >= kShortestM;
}

std::vector<SavedGate> Tunnels::used_gates() const {
  std::vector<SavedGate> gates;
  for (const uint32_t index : mouths_) {
    Gate gate = spells_.gate(index);
    if (gate.passers[0].entered < -kUsedS) continue;
    for (Gate::Passer& passer : gate.passers) passer.driver = 0;
    gates.push_back({index, gate});
  }
  return gates;
}

bool Tunnels::is_tunnel(uint32_t index) const {
  return index != Corridors::kEnd && map_.segment(segments_[index]).has(map::Segment::kTunnel);
}

float Tunnels::free_flow_s(uint32_t index) const {
  return corridors_[index].length_m / metres_per_second(map_.segment(segments_[index]).free_flow);
}

uint32_t Tunnels::tunnel_at(map::Position position, float approach_s) const {
  if (!segments_.contains(position.segment)) return Corridors::kEnd;
  uint32_t index = segments_.index_of(position.segment);
  // A ring has been cut, so both walks end.
  float ahead_s = -free_flow_s(index) * static_cast<float>(position.offset) / map::Position::kEnd;
  for (; !is_tunnel(index); index = corridors_[index].next[Corridors::kAhead]) {
    if (index == Corridors::kEnd) return index;
    ahead_s += free_flow_s(index);
    if (ahead_s > approach_s) return Corridors::kEnd;
  }
  while (is_tunnel(corridors_[index].next[Corridors::kBehind])) index = corridors_[index].next[Corridors::kBehind];
  return index;
}

map::Position Tunnels::mouth_before(map::Position position) const {
  if (!segments_.contains(position.segment)) return {};
  uint32_t index = segments_.index_of(position.segment);
  float behind_s = free_flow_s(index) * (static_cast<float>(position.offset) / map::Position::kEnd - 1);
  for (; !is_tunnel(index); index = corridors_[index].next[Corridors::kBehind]) {
    if (index == Corridors::kEnd) return {};
    behind_s += free_flow_s(index);
    if (behind_s > kApproachS) return {};
  }
  return {segments_[tunnel_at({segments_[index], 0}, 0)], 0};
}

std::vector<uint32_t> Tunnels::unheard_queues(std::span<const Spell> spells) const {
  std::map<uint32_t, int32_t> last_exits;
  for (const Spell& spell : spells) {
    if (!spell.crossed_gap) continue;
    const auto inside = std::ranges::find_if(spell.marks, [this](const auto& mark) { return is_tunnel(mark.index); });
    if (inside == spell.marks.end()) continue;
    // All parts of a gap end when it does.
    for (const Spell::Mark& mark : spell.marks) {
      if (mark.until != inside->until) continue;
      int32_t& last = last_exits.try_emplace(mark.index, INT32_MIN).first->second;
      last = std::max(last, mark.until + spell.lag_s());
    }
  }
  std::vector<uint32_t> unheard;
  for (const auto& [index, last] : last_exits) {
    if (last < -kJustOutS && spells_.gate(index).passers[0].entered < last) unheard.push_back(index);
  }
  return unheard;
}

std::vector<AwaitedCar> Tunnels::awaited() const {
  std::vector<AwaitedCar> all;
  for (const auto& [first, cars] : inside_) {
    for (const Car& car : cars) all.push_back({first, car.heard - spells_.now(), crossing_s(first)});
  }
  return all;
}

// On a new map, the tunnel may begin with another segment.
void Tunnels::restore(const AwaitedCar& car) {
  const uint32_t first = tunnel_at({segments_[car.index], 0}, 0);
  if (first == Corridors::kEnd) return;
  inside_[first].push_back({.heard = spells_.now() + car.heard});
  crossings_[first] = {spells_.now(), car.crossing_s};
}

int32_t Tunnels::crossing_s(uint32_t first) const {
  const auto last = crossings_.find(first);
  const bool is_latest =
      last != crossings_.end() && last->second.ended > spells_.now() + spells_.gate(first).passers[0].entered;
  return is_latest ? last->second.seconds : 0;
}

std::vector<uint32_t> Tunnels::way_through(uint32_t first) const {
  std::vector<uint32_t> way;
  for (uint32_t index = first; is_tunnel(index);) {
    way.push_back(index);
    const uint32_t next = corridors_[index].next[Corridors::kAhead];
    if (next == Corridors::kEnd) return {};
    index = next;
  }
  return way;
}

void Tunnels::add(const Observations& observations) {
  for (const Vanished& car : observations.vanished) {
    const uint32_t first = tunnel_at(car.position, kNextFixS);
    if (first != Corridors::kEnd)
      inside_[first].push_back({car.driver, spells_.now() - static_cast<int32_t>(car.age_s)});
  }
  for (const auto& report : observations.held) {
    const Gap* const gap = std::get_if<Gap>(&report);
    const uint32_t first = gap != nullptr ? tunnel_at(gap->from, kApproachS) : Corridors::kEnd;
    if (first == Corridors::kEnd) continue;
    if (!gap->is_blind)
      crossings_[first] = {spells_.now() - static_cast<int32_t>(gap->age_s), static_cast<int32_t>(gap->seconds)};
    const auto found = inside_.find(first);
    if (found == inside_.end()) continue;
    // One that has come out leaves nobody ahead of it.
    const int32_t heard = spells_.now() - static_cast<int32_t>(gap->age_s + gap->seconds);
    std::erase_if(found->second, [&](const Car& car) {
      return car.driver == gap->driver || (!car.is_passed && car.heard < heard + (car.driver == 0 ? kRoundingS : 0));
    });
  }
}

std::vector<Tunnels::Delay> Tunnels::review() {
  const int32_t now = spells_.now();
  std::vector<Delay> delays;
  for (auto& [first, cars] : inside_) {
    const std::vector<uint32_t> way = way_through(first);
    float free_s = 0;
    for (const uint32_t index : way) free_s += free_flow_s(index);
    const float overdue_s = kOverduePace * free_s;
    const int32_t passed = now + spells_.gate(first).passers[0].entered;
    const float spread_s =
        std::max((kNextFixS + free_s) / kLeastSpeedShare, static_cast<float>(crossing_s(first))) + kSpreadS;
    const int32_t oldest = now - std::max(kAwaitedS, static_cast<int32_t>(overdue_s + spread_s) + kAwaitedS / 2);
    for (Car& car : cars) car.is_passed = car.heard < passed;
    const int32_t forgotten = std::min(oldest, now - kUsedS);
    std::erase_if(cars, [&](const Car& car) { return car.heard < (car.is_passed ? passed - kAwaitedS : forgotten); });
    if (!can_hide_queue(way)) continue;

    std::vector<float> silent_s;
    // Both counts are as of the last passer, and fade alike.
    const float passers = spells_.last_passers_per_s(first) * Gate::kEarlierS;
    float leavers = 0;
    for (const Car& car : cars) {
      if (car.is_passed) {
        leavers += std::exp(static_cast<float>(car.heard - passed) / Gate::kEarlierS);
      } else {
        silent_s.push_back(static_cast<float>(now - car.heard));
      }
    }
    std::erase_if(silent_s, [overdue_s](float seconds) { return seconds < overdue_s; });
    const auto is_given_up = [&](float seconds) { return seconds > static_cast<float>(now - oldest); };
    if (std::ranges::all_of(silent_s, is_given_up) || passers > kMostPassersIfRare ||
        chance_of_run(silent_s.size(), leavers, passers) > kMostChanceIfRare)
      std::erase_if(silent_s, is_given_up);
    if (std::ssize(silent_s) < kOverdueCars) continue;
    const auto [least_s, most_s] = std::ranges::minmax(silent_s);
    if (most_s - least_s < spread_s) continue;
    const float vanishers = static_cast<float>(silent_s.size() - 1) / (most_s - least_s) * Gate::kEarlierS;
    if (passers < kLeastPassersShare * vanishers || leavers > kMostLeaversShare * vanishers) continue;
    if (chance_of_run(silent_s.size(), leavers, passers) > kMostChance) continue;
    const float lost_s = std::min<float>(most_s - free_s, kAwaitedS);
    for (const uint32_t index : way) delays.push_back({index, lost_s / free_s * free_flow_s(index)});
  }
  std::erase_if(inside_, [](const auto& tunnel) { return tunnel.second.empty(); });
  return delays;
}

}  // namespace kestrel::traffic
