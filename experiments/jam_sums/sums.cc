#include "experiments/jam_sums/sums.h"

#include <algorithm>
#include <cmath>

#include "map/geometry.h"

namespace kestrel::jam_sums {
namespace {

using traffic::faded;

// The constants in this file only scale and bin what the model reads, so none of them decides a verdict.
constexpr std::array<float, 3> kLossMemoriesM{50, 200, 600};
constexpr int32_t kForgottenS = 600;
constexpr float kLongestGapM = 5000;
constexpr float kWitnessLostS = 12;

float count_if(bool condition) { return condition ? 1 : 0; }

}  // namespace

Sums::Sums(const map::Map& map, const Corridors& corridors)
    : map_(map), corridors_(corridors), roads_(corridors.segments().size()) {}

bool Sums::is_tunnel(uint32_t index) const {
  return map_.segment(corridors_.segments()[index]).has(map::Segment::kTunnel);
}

float Sums::free_m_s(uint32_t index) const {
  return traffic::metres_per_second(map_.segment(corridors_.segments()[index]).free_flow);
}

void Sums::add(const traffic::PieceGraph& graph, const traffic::DriverLeg& driver_leg, int32_t now) {
  const traffic::Leg& leg = driver_leg.leg;
  const traffic::WatchedSegments& segments = corridors_.segments();
  const SegmentId segment = graph[leg.path.to.piece].segment;
  const int32_t heard = now - static_cast<int32_t>(std::min<float>(leg.age_s, kForgottenS));
  if (!segments.contains(segment) || heard <= now - kForgottenS) return;
  const auto [number, is_new] = car_numbers_.try_emplace(driver_leg.driver, cars_.size());
  if (is_new) cars_.push_back({.driver = driver_leg.driver, .heard = heard});
  // A leg that a later one has overtaken adds to the roads, but does not move its car back.
  Car overtaken{.driver = driver_leg.driver, .heard = heard, .has_driven = driver_leg.has_driven};
  Car& car = heard < cars_[number->second].heard ? overtaken : cars_[number->second];
  uint32_t index = segments.index_of(segment);
  float at_m = corridors_[index].end_m() - graph.to_head_m(leg.path.to);
  // One fix does not tell which way a slow car is facing, so after a gap it is taken not to have turned round.
  if (!leg.path.is_known() && car.index != Corridors::kEnd && leg.to_m_s < 1.5F) {
    const map::Position turned = map::turned_round(map_, graph.position_of(leg.path.to));
    if (segments.contains(turned.segment) &&
        corridors_[segments.index_of(turned.segment)].corridor == corridors_[car.index].corridor) {
      index = segments.index_of(turned.segment);
      at_m = corridors_.metres_at(index, turned.offset);
    }
  }

  parts_.clear();
  float seconds = leg.elapsed_s;
  float metres = leg.path.length_m;
  if (leg.path.is_known()) {
    walk(graph, leg.path, [&](const match::Piece& piece, float part_m, float turn_s) {
      if (segments.contains(piece.segment))
        parts_.push_back({segments.index_of(piece.segment), std::max(part_m, 0.F), turn_s != match::kStays});
    });
    if (leg.has_speedometer()) metres = (metres + seconds * std::max((leg.from_m_s + leg.to_m_s) / 2 - 0.15F, 0.F)) / 2;
  } else {
    list_parts_of_gap(car, index, at_m);
    seconds = static_cast<float>(heard - car.heard);
    metres = at_m - car.at_m;
  }
  car.index = index;
  car.at_m = at_m;
  car.heard = heard;
  car.error_m = leg.error_m;
  car.left_m = leg.left_m;
  car.has_speed = leg.to_m_s >= 0;
  car.m_s = car.has_speed ? leg.to_m_s : leg.lately_m_s;
  car.has_driven |= driver_leg.has_driven || (!parts_.empty() && metres > 100) || 2 * leg.to_m_s > free_m_s(index);
  car.is_off_road = leg.is_off_road;
  car.is_heard_standing |= leg.elapsed_s > 0 && leg.step.length() < 3;
  car.repeated_s = leg.is_repeat() ? car.repeated_s + leg.elapsed_s : 0;
  if (!parts_.empty()) {
    drive(car, seconds, metres, now);
  } else if (seconds > 30) {
    car.lost_s = {};
    car.stood_s = 0;
  }
}

// A car that is heard again further along the same road is taken to have kept to it.
void Sums::list_parts_of_gap(const Car& car, uint32_t index, float at_m) {
  if (car.index == Corridors::kEnd || corridors_[car.index].corridor != corridors_[index].corridor) return;
  if (at_m < car.at_m - 30 || at_m > car.at_m + kLongestGapM) return;
  float from_m = std::min(car.at_m, at_m);
  for (uint32_t on = car.index; corridors_[on].start_m < corridors_[index].start_m;
       on = corridors_[on].next[Corridors::kAhead]) {
    parts_.push_back({on, std::max(corridors_[on].end_m() - from_m, 0.F), true});
    from_m = corridors_[on].end_m();
  }
  parts_.push_back({index, std::max(at_m - from_m, 0.F), false});
}

// Nobody knows where in a move its time went, so each part gets its share.
void Sums::drive(Car& car, float seconds, float metres, int32_t now) {
  const float lost_s = seconds - metres / free_m_s(car.index);
  for (size_t memory = 0; memory < kLossMemoriesM.size(); ++memory) {
    const float way = std::max(metres, 0.F) / kLossMemoriesM[memory];
    car.lost_s[memory] = std::max(car.lost_s[memory] * faded(way) + lost_s / (1 + way / 2), 0.F);
  }
  car.interval_s = car.interval_s == 0 ? seconds : std::min(seconds, 2 * car.interval_s);
  car.stood_s += seconds;
  car.crept_m += metres;
  if (car.crept_m > 4 + car.error_m) car.stood_s = car.crept_m = 0;

  constexpr float kLeastPartM = 0.01F;
  float all_m = 0;
  for (const Part& part : parts_) all_m += part.metres + kLeastPartM;
  const bool is_witness =
      car.lost_s[1] > kWitnessLostS && 2 * lost_s > seconds && (car.has_driven || car.lost_s[2] > car.stood_s + 30);
  for (const Part& part : parts_) {
    add_past(part, car, seconds * (part.metres + kLeastPartM) / all_m, now);
    if (is_witness) add_witness(part.index, {car.driver, now, car.heard, std::max(car.lost_s[2], lost_s)});
  }
}

void Sums::add_past(const Part& part, const Car& car, float seconds, int32_t now) {
  const std::array<float, kPastSums> added{seconds / 10,
                                           part.metres / free_m_s(part.index) / 3,
                                           car.lost_s[0] < 6 ? part.metres / 30 : 0,
                                           count_if(part.leaves),
                                           part.leaves ? std::min(car.lost_s[1], 300.F) / 30 : 0,
                                           count_if(part.leaves && car.lost_s[1] > 45)};
  Road& road = roads_.edit(part.index);
  const auto unfaded_s = static_cast<float>(now - std::exchange(road.faded_at, now));
  for (size_t memory = 0; memory < kMemoriesS.size(); ++memory) {
    const float kept = std::exp(-unfaded_s / kMemoriesS[memory]);
    const float weight = faded(static_cast<float>(now - car.heard) / kMemoriesS[memory]);
    for (size_t sum = 0; sum < kPastSums; ++sum)
      road.past[memory][sum] = road.past[memory][sum] * kept + added[sum] * weight;
  }
}

void Sums::add_witness(uint32_t index, const Witness& witness) {
  std::array<Witness, 2>& witnesses = roads_.edit(index).witnesses;
  if (witnesses[0].time <= stock_time_ - kWitnessS) witnessed_.push_back(index);
  if (witnesses[0].driver != witness.driver) witnesses[1] = witnesses[0];
  witnesses[0] = witness;
}

void Sums::take_stock(int32_t now) {
  present_.clear();
  for (size_t number = 0; number < cars_.size();) {
    const Car& car = cars_[number];
    const auto silent_s = static_cast<float>(now - car.heard);
    if (silent_s < kForgottenS) {
      silent_s <= 15 + 1.3F * car.interval_s ? add_heard(car) : add_silent(car, now);
      ++number;
      continue;
    }
    car_numbers_[cars_.back().driver] = number;
    car_numbers_.erase(car.driver);
    cars_[number] = cars_.back();
    cars_.pop_back();
  }
  stock_time_ = now;
  std::erase_if(witnessed_, [&](uint32_t index) { return witnesses(index)[0].time <= now - kWitnessS; });
}

void Sums::add_heard(const Car& car) {
  auto& sums = present_[car.index];
  sums[kCars] += 1;
  const float lost_s = std::min(car.lost_s[1], 600.F);
  if (lost_s < 8) return;
  sums[car.has_driven ? kHeld : kUndriven] += 1;
  if (!car.has_driven) return;
  const Corridors::Link link = corridors_[car.index];
  const float to_head = std::clamp(link.end_m() - car.at_m, 0.F, 300.F) / 50;
  const float left = std::clamp(car.left_m / std::max(car.error_m, 1.F), -3.F, 3.F);
  sums[kLost25] += count_if(lost_s > 25);
  sums[kLost50] += count_if(lost_s > 50);
  sums[kLost90] += count_if(lost_s > 90);
  sums[kLost] += lost_s / 60;
  sums[kLostNear] += std::min(car.lost_s[0], 300.F) / 60;
  sums[kLostFar] += std::clamp(car.lost_s[2] - car.lost_s[1], 0.F, 300.F) / 30;
  sums[kStood20] += count_if(car.stood_s > 20);
  sums[kStood60] += count_if(car.stood_s > 60);
  sums[kStood] += std::min(car.stood_s, 600.F) / 60;
  sums[kLostMoving] += std::clamp(lost_s - car.stood_s, 0.F, 300.F) / 60;
  sums[kSpeed] += std::clamp(car.m_s, 0.F, 6.F);
  sums[kFast] += count_if(3 * car.m_s > free_m_s(car.index));
  sums[kNoSpeed] += count_if(!car.has_speed);
  sums[kRepeating] += count_if(car.repeated_s > 12);
  sums[kError] += car.error_m / 10;
  sums[left > 0 ? kLeft : kRight] += std::abs(left);
  sums[kOffRoad] += count_if(car.is_off_road);
  sums[kToHead] += to_head;
  sums[kFromTail] += std::clamp(car.at_m - link.start_m, 0.F, 300.F) / 50;
  sums[kLostTimesToHead] += lost_s / 60 * to_head;
  sums[kInterval] += std::min(car.interval_s, 120.F) / 15;
}

void Sums::add_silent(const Car& car, int32_t now) {
  if (!car.has_driven) return;
  const auto silent_s = static_cast<float>(now - car.heard);
  if (const uint32_t tunnel = tunnel_ahead(car); tunnel != Corridors::kEnd) {
    float crossing_s = 0;
    for (uint32_t on = tunnel; on != Corridors::kEnd && is_tunnel(on); on = corridors_[on].next[Corridors::kAhead])
      crossing_s += corridors_[on].length_m / free_m_s(on);
    const float overdue_s = std::max(silent_s - crossing_s - 15, 0.F);
    auto& sums = present_[tunnel];
    sums[kSilentAtTunnel] += 1;
    sums[kTunnelSilence] += std::min(overdue_s, 300.F) / 100;
    sums[kOverdue] += count_if(overdue_s > crossing_s + 20);
    if (overdue_s > kWitnessLostS) add_witness(tunnel, {car.driver, now, car.heard, overdue_s});
    return;
  }
  if (silent_s > 300) return;
  auto& sums = present_[car.index];
  if (car.lost_s[1] > 20 && 3 * car.m_s < free_m_s(car.index)) {
    sums[kSilentHeld] += 1;
    sums[kSilentHeldLost] += std::min(car.lost_s[1], 600.F) / 60;
    sums[kSilentHeldAge] += silent_s / 100;
    if (silent_s < 300 - kWitnessS) add_witness(car.index, {car.driver, now, car.heard, car.lost_s[2]});
  } else if (!car.is_heard_standing && car.m_s < 0.7F * free_m_s(car.index)) {
    sums[kSilentSlowing] += 1;
    sums[kSilentSlowingAge] += silent_s / 100;
    add_witness(car.index, {car.driver, now, car.heard, silent_s});
  } else if (silent_s < 150) {
    sums[kSilentAtSpeed] += 1;
  }
}

uint32_t Sums::tunnel_ahead(const Car& car) const {
  const float reach_m = car.at_m + 30 + std::min(car.interval_s + 4, 15.F) * free_m_s(car.index);
  for (uint32_t on = car.index; on != Corridors::kEnd && corridors_[on].start_m < reach_m;
       on = corridors_[on].next[Corridors::kAhead]) {
    if (is_tunnel(on)) return on;
  }
  return Corridors::kEnd;
}

SumVector Sums::of(uint32_t index) const {
  SumVector sums{};
  if (const auto present = present_.find(index); present != present_.end())
    std::ranges::copy(present->second, sums.begin());
  const Road& road = roads_[index];
  for (size_t memory = 0; roads_.has(index) && memory < kMemoriesS.size(); ++memory) {
    const float kept = std::exp(static_cast<float>(road.faded_at - stock_time_) / kMemoriesS[memory]);
    for (size_t sum = 0; sum < kPastSums; ++sum)
      sums[kPresentSums + memory * kPastSums + sum] = road.past[memory][sum] * kept;
  }
  return sums;
}

}  // namespace kestrel::jam_sums
