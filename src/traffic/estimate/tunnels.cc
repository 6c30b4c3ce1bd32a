#include "traffic/estimate/tunnels.h"

#include <algorithm>
#include <cmath>

#include "map/geometry.h"
#include "match/follower.h"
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
constexpr int32_t kTunnelRoundingS = 2;
// A car that has been silent for so many times as long as one that took a turn has not taken it.
constexpr int32_t kOverdueTurns = 3;
// In a tunnel so long that this is no jam, a blockage costs so many crossings.
constexpr float kLeastLostCrossings = 2.2F;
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
// A run that needs cars which have only just fallen silent must be this unlikely. It must also outlast the longest
// crossing that is too short to be measured.
constexpr float kMostChanceIfEarly = 1e-6F;
constexpr float kMissedAfterS = match::kLongestMoveMs / 1000.F;
constexpr float kLeastSpreadIfEarlyS = kMissedAfterS + kSpreadS;
// Cars that are heard to drive up to the mouth show that the feed has not failed, long before they are missed
// themselves. A run that rests on them must be this unlikely. It then costs no more than shows a jam.
constexpr float kMostChanceIfYoung = 0.003F;
constexpr float kYoungBlockageS = 90;
// Rare probes take longer to make such a run than any is awaited. Those that were given up count if it is this
// unlikely, and those who got through were rare too: about one in 80 s at most.
constexpr float kMostChanceIfRare = 0.0015F;
constexpr float kMostPassersIfRare = 5.5F;
// A new owner is told of those who got through for this long, and those who did not are remembered for as long.
constexpr int32_t kUsedS = 1800;
// A car that has come out tells of the queue behind it for this long.
constexpr int32_t kJustOutS = 20;
// A car that falls silent within so much driving of the mouth, and within so long of one that went in, was cut off
// with it.
constexpr float kOpenRoadS = 90;
constexpr int32_t kAtOnceS = 15;
// It takes so many to show a stall, as any one phone may go off.
constexpr uint8_t kCutOffCars = 2;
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

bool is_very_long(float free_s) { return (kOverduePace - 1) * free_s > kAwaitedS; }

}  // namespace

Tunnels::Tunnels(const map::Map& map, const Corridors& corridors, const Spells& spells)
    : map_(map), segments_(corridors.segments()), corridors_(corridors), spells_(spells) {
  for (uint32_t index = 0; index < segments_.size(); ++index) {
    if (!is_tunnel(index) || is_tunnel(corridors_[index].next[Corridors::kBehind])) continue;
    const std::vector<uint32_t> way = way_through(index);
    if (!can_hide_queue(way)) continue;
    for (const auto rest : rests_of(way)) mouths_.push_back(rest.front());
    has_very_long_one_ |= is_very_long(free_flow_s(way));
  }
}

std::vector<std::span<const uint32_t>> Tunnels::rests_of(std::span<const uint32_t> way) const {
  std::vector<std::span<const uint32_t>> rests;
  for (size_t at = 0; at < way.size(); ++at) {
    if (at == 0 || corridors_[way[at - 1]].has_side_roads) rests.push_back(way.subspan(at));
  }
  return rests;
}

float Tunnels::free_flow_s(std::span<const uint32_t> way) const {
  float seconds = 0;
  for (const uint32_t index : way) seconds += free_flow_s(index);
  return seconds;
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

void Tunnels::serialize(Serializer& serializer) {
  serializer.redacted(inside_, [this](Inside& inside) {
    for (auto& [first, cars] : inside) {
      for (Car& car : cars) car.driver = car.heard < spells_.now() - kLastFixKeptS ? 0 : car.driver;
    }
  });
  serializer(restored_, crossings_);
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

std::vector<uint32_t> Tunnels::unheard_queues(const Places& places, std::span<const Vanished> silent,
                                              std::span<const Spell* const> spells,
                                              const Spells::WasJammed& was_jammed) const {
  std::map<uint32_t, int32_t> last_exits;
  for (const Spell* spell : spells) {
    const auto inside = std::ranges::find_if(spell->marks, [this](const auto& mark) { return is_tunnel(mark.index); });
    if (inside == spell->marks.end()) continue;
    // All parts of a gap end when it does.
    for (const Spell::Mark& mark : spell->marks) {
      if (mark.until != inside->until) continue;
      int32_t& last = last_exits.try_emplace(mark.index, INT32_MIN).first->second;
      last = std::max(last, mark.until + spell->lag_s() - spells_.now());
    }
  }
  std::vector<uint32_t> unheard;
  for (const auto& [index, last] : last_exits) {
    if (last < -kJustOutS && spells_.gate(index).passers[0].entered < last) unheard.push_back(index);
  }
  // Drivers underground do not count among a place's usual ones, so it may not know that its feed has failed.
  Inside inside = inside_;
  add(silent, inside);
  for (const auto& [first, cars] : inside) {
    const Square mouth = Square::at(map_.junction(map_.segment(segments_[first]).tail));
    const auto is_awaited = [&](const Car& car) { return !car.is_passed && car.heard > spells_.now() - kAwaitedS; };
    if (places.is_fed(mouth) || std::ranges::none_of(cars, is_awaited)) continue;
    for (const Corridors::Way way : {Corridors::kAhead, Corridors::kBehind}) {
      for (uint32_t index = first; index != Corridors::kEnd && (is_tunnel(index) || was_jammed(index));
           index = corridors_[index].next[way])
        unheard.push_back(index);
    }
  }
  std::ranges::sort(unheard);
  return unheard;
}

std::vector<AwaitedCar> Tunnels::awaited(std::span<const Vanished> silent) const {
  Inside inside = inside_;
  add(silent, inside);
  std::vector<AwaitedCar> all;
  for (const auto& [first, cars] : inside) {
    const std::vector<uint32_t> way = way_through(first);
    const int32_t took_s = crossing_s(first, way.empty() ? first : rests_of(way).back().front());
    for (const Car& car : cars)
      all.push_back({first, car.heard - spells_.now(), took_s, car.cut_off_with == kCutOffCars});
  }
  return all;
}

// On a new map, the tunnel may begin with another segment.
void Tunnels::restore(const AwaitedCar& car) {
  const uint32_t first = tunnel_at({segments_[car.index], 0}, 0);
  if (first == Corridors::kEnd) return;
  inside_[first].push_back(
      {.heard = spells_.now() + car.heard, .cut_off_with = car.is_cut_off ? kCutOffCars : uint8_t{0}});
  crossings_[first] = {spells_.now(), car.crossing_s};
  restored_ = spells_.now();
}

int32_t Tunnels::crossing_s(uint32_t first, uint32_t index) const {
  const auto last = crossings_.find(first);
  return last != crossings_.end() && last->second.ended > passed_at(index) ? last->second.seconds : 0;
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

void Tunnels::add(std::span<const Vanished> cars, Inside& inside) const {
  for (const Vanished& car : cars) {
    const uint32_t first = tunnel_at(car.position, kNextFixS);
    if (first != Corridors::kEnd)
      inside[first].push_back({car.driver, spells_.now() - static_cast<int32_t>(car.age_s)});
  }
  if (inside.empty()) return;
  for (const Vanished& car : cars) note_cut_off(car, inside);
}

void Tunnels::note_cut_off(const Vanished& behind, Inside& inside) const {
  const auto found = inside.find(tunnel_at(behind.position, kOpenRoadS));
  if (found == inside.end() || tunnel_at(behind.position, kApproachS) != Corridors::kEnd) return;
  const int32_t heard = spells_.now() - static_cast<int32_t>(behind.age_s);
  for (Car& car : found->second) {
    if (std::abs(car.heard - heard) <= kAtOnceS && car.cut_off_with < kCutOffCars) ++car.cut_off_with;
  }
}

void Tunnels::add(const Observations& observations) {
  add(observations.vanished, inside_);
  for (const auto& report : observations.held) {
    if (const Gap* const gap = std::get_if<Gap>(&report)) add(*gap);
  }
  if (!has_very_long_one_ || inside_.empty()) return;
  for (const FirstFix& fix : observations.first_fixes) add(fix);
}

void Tunnels::add(const Gap& gap) {
  const uint32_t first = tunnel_at(gap.from, kApproachS);
  if (first == Corridors::kEnd) return;
  const bool may_have_turned = rests_of(way_through(first)).size() > 1 &&
                               (!segments_.contains(gap.to.segment) ||
                                corridors_[segments_.index_of(gap.to.segment)].corridor != corridors_[first].corridor);
  const Crossing crossing{spells_.now() - static_cast<int32_t>(gap.age_s), static_cast<int32_t>(gap.seconds)};
  if (!gap.is_blind && (!may_have_turned || crossing.seconds > crossings_[first].seconds)) crossings_[first] = crossing;
  const auto found = inside_.find(first);
  if (found == inside_.end()) return;
  // One that has come out leaves nobody ahead of it.
  const int32_t heard = spells_.now() - static_cast<int32_t>(gap.age_s + gap.seconds);
  const auto was_ahead = [&](const Car& car) {
    return !car.is_passed && car.heard < heard + (car.driver == 0 ? kTunnelRoundingS : 0);
  };
  for (Car& car : found->second) car.is_past_turn |= may_have_turned && was_ahead(car);
  // Nothing tells when a car with no name comes out by the turn. But if it was long overdue there, it did not take it.
  const auto may_be_out = [&](const Car& car) {
    return !may_have_turned || (car.driver == 0 && restored_ - car.heard < kOverdueTurns * crossing.seconds);
  };
  std::erase_if(found->second,
                [&](const Car& car) { return car.driver == gap.driver || (may_be_out(car) && was_ahead(car)); });
}

// Even slow traffic is unheard there for too long to make a gap, so its cars come out as if they were new.
void Tunnels::add(const FirstFix& fix) {
  map::Position mouth = mouth_before(fix.to);
  if (!mouth.segment.valid() && fix.to_m_s < 0) mouth = mouth_before(map::turned_round(map_, fix.to));
  const auto found = mouth.segment.valid() ? inside_.find(segments_.index_of(mouth.segment)) : inside_.end();
  if (found == inside_.end() || !is_very_long(free_flow_s(way_through(found->first)))) return;
  std::vector<Car>& cars = found->second;
  const auto named = std::ranges::find(cars, fix.driver, &Car::driver);
  int32_t heard = named != cars.end() ? named->heard : INT32_MAX;
  for (const Car& car : cars) {
    if (named == cars.end() && car.driver == 0 && !car.is_passed) heard = std::min(heard, car.heard);
  }
  if (heard != INT32_MAX) std::erase_if(cars, [=](const Car& car) { return !car.is_passed && car.heard <= heard; });
}

int32_t Tunnels::approached_at(uint32_t first) const {
  int32_t latest = Gate::kNever;
  float behind_s = 0;
  for (uint32_t index = corridors_[first].next[Corridors::kBehind];
       index != Corridors::kEnd && behind_s < 2 * kApproachS; index = corridors_[index].next[Corridors::kBehind]) {
    const Gate::Passer last = spells_.gate(index).passers[0];
    // A passer whom a new owner only presumes has taken no time.
    if (last.took_s != 0) latest = std::max(latest, last.entered + last.took_s);
    behind_s += free_flow_s(index);
  }
  return spells_.now() + latest;
}

float Tunnels::young_lost_s(std::span<const Car> cars, std::span<const uint32_t> way, uint32_t index,
                            int32_t lag_s) const {
  const float lost =
      lost_s(cars, way, index, lag_s, {kMostChanceIfYoung, kLeastSpreadIfEarlyS, approached_at(way.front())});
  return std::min(lost, std::max(kYoungBlockageS, kLeastLostCrossings * free_flow_s(way)));
}

float Tunnels::spread_s(std::span<const uint32_t> way, uint32_t index) const {
  const auto took_s = static_cast<float>(crossing_s(way.front(), index));
  return std::max((kNextFixS + free_flow_s(way)) / kLeastSpeedShare, took_s) + kSpreadS;
}

int32_t Tunnels::oldest_awaited(std::span<const uint32_t> way, uint32_t index) const {
  const auto shows_s = static_cast<int32_t>(kOverduePace * free_flow_s(way) + spread_s(way, index));
  return spells_.now() - std::max(kAwaitedS, shows_s + kAwaitedS / 2);
}

float Tunnels::lost_s(std::span<const Car> cars, std::span<const uint32_t> way, uint32_t index, int32_t lag_s,
                      Proof proof) const {
  const int32_t now = spells_.now() - lag_s;
  const int32_t passed = passed_at(index);
  const float free_s = free_flow_s(way);
  std::vector<float> silent_s;
  // Both counts are as of the last passer, and fade alike.
  const float passers = spells_.last_passers_per_s(index) * Gate::kEarlierS;
  float leavers = 0;
  for (const Car& car : cars) {
    if (car.heard < passed - kAwaitedS || (car.is_past_turn && index != rests_of(way).back().front())) continue;
    if (car.heard < passed) {
      leavers += std::exp(static_cast<float>(car.heard - passed) / Gate::kEarlierS);
    } else if (static_cast<float>(now - car.heard) >= kOverduePace * free_s) {
      silent_s.push_back(static_cast<float>(now - car.heard));
    }
  }
  const auto awaited_s = static_cast<float>(spells_.now() - oldest_awaited(way, index));
  const auto is_given_up = [=](float seconds) { return seconds > awaited_s; };
  if (std::ranges::all_of(silent_s, is_given_up) || passers > kMostPassersIfRare ||
      chance_of_run(silent_s.size(), leavers, passers) > kMostChanceIfRare)
    std::erase_if(silent_s, is_given_up);
  if (std::ssize(silent_s) < kOverdueCars) return 0;
  const auto [least_s, most_s] = std::ranges::minmax(silent_s);
  const float fed_s = std::min(least_s, static_cast<float>(now - proof.fed_at));
  if (most_s - fed_s < std::max(spread_s(way, index), proof.least_spread_s)) return 0;
  const float vanishers = static_cast<float>(silent_s.size() - 1) / (most_s - least_s) * Gate::kEarlierS;
  if (passers < kLeastPassersShare * vanishers || leavers > kMostLeaversShare * vanishers) return 0;
  if (chance_of_run(silent_s.size(), leavers, passers) > proof.most_chance) return 0;
  // Since their sender was missed, they may have come out unheard.
  const Car last = std::ranges::max(cars, {}, &Car::heard);
  const float unheard_s =
      last.cut_off_with == kCutOffCars ? std::max(static_cast<float>(now - last.heard) - kMissedAfterS, 0.F) : 0;
  return std::min(most_s - unheard_s - free_s, is_very_long(free_s) ? kLeastLostCrossings * free_s : kAwaitedS);
}

int32_t Tunnels::feed_lag_s(const Places& places, std::span<const uint32_t> way) const {
  const int64_t in_s = places.lag_s(Square::at(map_.junction(map_.segment(segments_[way.front()]).tail)));
  const int64_t out_s = places.lag_s(Square::at(map_.junction(map_.segment(segments_[way.back()]).head)));
  return static_cast<int32_t>(std::min<int64_t>(std::max(in_s, out_s), kUsedS));
}

std::vector<Tunnels::Delay> Tunnels::review(const Places& places, std::span<const Vanished> silent) {
  Inside lately;
  add(silent, lately);
  for (const auto& [first, cars] : lately) inside_.try_emplace(first);
  std::vector<Delay> delays;
  for (auto& [first, cars] : inside_) {
    const std::vector<uint32_t> way = way_through(first);
    const auto rests = rests_of(way);
    const uint32_t last = way.empty() ? first : rests.back().front();
    const int32_t passed = std::min(passed_at(first), passed_at(last));
    const int32_t forgotten = std::min(way.empty() ? INT32_MAX : oldest_awaited(way, last), spells_.now() - kUsedS);
    for (Car& car : cars) car.is_passed = car.heard < passed;
    std::erase_if(cars, [&](const Car& car) { return car.heard < (car.is_passed ? passed - kAwaitedS : forgotten); });
    if (!can_hide_queue(way)) continue;
    const int32_t lag_s = feed_lag_s(places, way);
    std::vector<Car>& all = lately[first];
    all.insert(all.end(), cars.begin(), cars.end());
    for (const auto rest : rests) {
      const float seconds = std::max({lost_s(cars, way, rest.front(), lag_s, {kMostChance}),
                                      lost_s(all, way, rest.front(), lag_s, {kMostChanceIfEarly, kLeastSpreadIfEarlyS}),
                                      young_lost_s(all, way, rest.front(), lag_s)});
      if (seconds == 0) continue;
      const int32_t heard = std::ranges::max(all, {}, &Car::heard).heard;
      for (const uint32_t index : rest)
        delays.push_back({index, seconds / free_flow_s(rest) * free_flow_s(index), heard});
      break;
    }
  }
  std::erase_if(inside_, [](const auto& tunnel) { return tunnel.second.empty(); });
  return delays;
}

}  // namespace kestrel::traffic
