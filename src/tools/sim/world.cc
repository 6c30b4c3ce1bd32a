#include "tools/sim/world.h"

#include <algorithm>
#include <cmath>
#include <mutex>

#include "map/hours/local_time.h"

namespace kestrel::sim {
namespace {

constexpr int64_t kMinuteMs = 60'000;
constexpr double kStandstillMps = 0.5 / 3.6;

// Speeds are the free-flow speed times exp(congestion). Congestion is a mean plus layers of noise, from whole districts
// that change slowly down to single segments that change every minute. A layer lies within its amplitude.
constexpr double kMeanCongestion = -0.30;
constexpr double kDowntownCongestion = -0.25;
constexpr double kSideStreetShare = 0.6;  // Side streets feel this much of what their area does.
constexpr double kFastestShare = 1.1;

struct Field {
  int cell_bits;  // Of a coordinate: 18 is about 3 km, and 16 about 700 m.
  int64_t period_minutes;
  double amplitude;
};
constexpr Field kDistrict{18, 12, 0.50};
constexpr Field kBlock{16, 5, 0.25};
constexpr int64_t kWayPeriodMinutes = 4;
constexpr double kWayAmplitude = 0.25;
constexpr double kSegmentAmplitude = 0.12;
constexpr double kMinuteAmplitude = 0.08;

// In [-1, 1).
double noise(uint64_t key) { return static_cast<double>(static_cast<int64_t>(mix64(key))) * 0x1p-63; }

double blend(double from, double to, double share) { return from + (to - from) * share; }

// Moves in a straight line to a new random value every period.
double drifting_noise(uint64_t key, int64_t minute, int64_t period) {
  const auto step = static_cast<uint64_t>(minute / period);
  return blend(noise(key + step), noise(key + step + 1), static_cast<double>(minute % period) / period);
}

double field_at(const Field& field, uint64_t seed, Coordinate place, int64_t minute) {
  const auto corner = [&](int east, int north) {
    const auto column = static_cast<uint64_t>(place.x >> field.cell_bits) + east;
    const auto row = static_cast<uint64_t>(place.y >> field.cell_bits) + north;
    return drifting_noise(seed + field.cell_bits + (column << 44) + (row << 26), minute, field.period_minutes);
  };
  const int32_t size = 1 << field.cell_bits;
  const double east = static_cast<double>(place.x & (size - 1)) / size;
  const double north = static_cast<double>(place.y & (size - 1)) / size;
  return field.amplitude *
         blend(blend(corner(0, 0), corner(1, 0), east), blend(corner(0, 1), corner(1, 1), east), north);
}

// The same for a segment and its copies, and different for the two directions.
uint64_t key_of(uint64_t seed, uint64_t road_or_way, const map::Segment& segment) {
  return mix64(seed + road_or_way * 2 + (segment.has(map::Segment::kReversed) ? 1 : 0));
}

struct Light {
  int64_t cycle_ms;
  int64_t red_ms;
  int64_t phase_ms;
};

// A junction has one cycle, of 60 to 100 s. Each approach is red for 30 to 55% of it.
Light light_of(uint64_t seed, const map::Segment& segment) {
  const auto cycle_ms = static_cast<int64_t>(60'000 + mix64(seed + segment.head.value) % 40'000);
  const uint64_t approach = key_of(~seed, segment.road.value, segment);
  return {cycle_ms, cycle_ms * static_cast<int64_t>(30 + approach % 26) / 100, static_cast<int64_t>(approach >> 40)};
}

}  // namespace

World::World(const Places& places, uint64_t seed, std::optional<double> fixed_share)
    : places_(places), seed_(mix64(seed + 1)), fixed_share_(fixed_share) {}

double World::usual_speed_mps(SegmentId id, int64_t unix_ms) const {
  const map::Segment& segment = map().segment(id);
  const double free_flow_mps = segment.free_flow.kmh() / 3.6;
  if (segment.road_class == map::RoadClass::kFerry) return free_flow_mps;
  if (fixed_share_) return free_flow_mps * *fixed_share_;

  const int64_t minute = unix_ms / kMinuteMs;
  const Coordinate place = map().junction(segment.tail);
  const double load = follows_week_ ? load_at(segment, minute) : 1;
  const double area = load * (kMeanCongestion + (places_.is_downtown(place) ? kDowntownCongestion : 0)) +
                      field_at(kDistrict, seed_, place, minute) + field_at(kBlock, seed_, place, minute);
  const uint64_t way = key_of(seed_ << 1, map().road(segment.road).osm_way, segment);
  const uint64_t own = key_of(seed_, segment.road.value, segment);
  const double congestion = area * (segment.road_class <= map::RoadClass::kTertiary ? 1 : kSideStreetShare) +
                            kWayAmplitude * drifting_noise(way, minute, kWayPeriodMinutes) +
                            kSegmentAmplitude * noise(own) + kMinuteAmplitude * noise(own + minute);
  // Bends towards the limit, so that even the emptiest road changes every minute.
  const double share = std::exp(congestion);
  return free_flow_mps * (share <= 1 ? share : kFastestShare - (kFastestShare - 1) / (share * share));
}

double World::load_at(const map::Segment& segment, int64_t minute) const {
  const map::LocalTime time = map::local_time(map(), map().locale_of(segment.tail), 60 * minute);
  const auto around = [hour = time.minute_of_day() / 60.0](double peak, double reach) {
    return std::max(1 - std::abs(hour - peak) / reach, 0.0);
  };
  const double daytime = std::min(3 * around(14, 9), 1.0);
  if (time.kind_of_day() >= map::DayKind::kSaturday) return 0.6 * daytime;
  const Coordinate tail = map().junction(segment.tail);
  const Coordinate centre = places_.metro_at(tail).centre;
  const bool is_inbound = distance_m(map().junction(segment.head), centre) < distance_m(tail, centre);
  return daytime + (is_inbound ? 2 : 0.7) * around(8, 2) + (is_inbound ? 0.7 : 2) * around(17.5, 2.5);
}

int64_t World::red_for_ms(SegmentId id, int64_t unix_ms) const {
  const map::Segment& segment = map().segment(id);
  if (!segment.has(map::Segment::kSignal)) return 0;
  const Light light = light_of(seed_, segment);
  return std::max<int64_t>(0, light.red_ms - (unix_ms + light.phase_ms) % light.cycle_ms);
}

double World::mean_red_ms(SegmentId id) const {
  const map::Segment& segment = map().segment(id);
  if (!segment.has(map::Segment::kSignal)) return 0;
  const Light light = light_of(seed_, segment);
  return 0.5 * light.red_ms * light.red_ms / light.cycle_ms;
}

map::Weight World::weight_at(SegmentId id, double speed_mps) const {
  const double ms = map().segment(id).length_cm * 10.0 / speed_mps;
  const map::Weight driving{static_cast<uint32_t>(std::clamp<double>(ms, 1, map::Weight::kMaxMs))};
  return driving.with(map::Wait::from_seconds(mean_red_ms(id) / 1000));
}

double World::speed_mps(SegmentId id, int64_t unix_ms) const {
  const double usual_mps = usual_speed_mps(id, unix_ms);
  if (!may_be_jammed(id)) return usual_mps;
  const std::shared_lock lock{mutex_};
  const auto found = jam_on_.find(id);
  if (found == jam_on_.end() || !jams_[found->second.jam].is_on(unix_ms)) return usual_mps;
  const Jam& jam = jams_[found->second.jam];
  const double length_m = std::max(1U, map().segment(id).length_cm) / 100.0;
  const double clear_share = std::clamp((found->second.to_head_m - jam.extent_m(unix_ms)) / length_m, 0.0, 1.0);
  return 1 / (clear_share / usual_mps + (1 - clear_share) / std::max(kStandstillMps, jam.speed_share * usual_mps));
}

double World::speed_at(SegmentId id, double along_m, int64_t unix_ms) const {
  const double usual_mps = usual_speed_mps(id, unix_ms);
  if (!may_be_jammed(id)) return usual_mps;
  const std::shared_lock lock{mutex_};
  const auto found = jam_on_.find(id);
  if (found == jam_on_.end()) return usual_mps;
  return usual_mps * jams_[found->second.jam].share_at(found->second.to_head_m - along_m, unix_ms);
}

size_t World::add_jam(const Jam& jam) {
  const std::unique_lock lock{mutex_};
  double to_head_m = jam.stretch.length_m;
  for (const SegmentId driven : jam.stretch.segments) {
    for (const SegmentId id : map().leaving(map().segment(driven).tail)) {
      if (map().original_of(id) != map().original_of(driven)) continue;
      jam_on_[id] = {jams_.size(), to_head_m};
      maybe_jammed_[id.value % maybe_jammed_.size()].store(true, std::memory_order_release);
    }
    to_head_m -= map().segment(driven).length_cm / 100.0;
  }
  jams_.push_back(jam);
  return jams_.size();
}

std::map<size_t, Jam> World::running_jams(int64_t unix_ms) const {
  const std::shared_lock lock{mutex_};
  std::map<size_t, Jam> running;
  for (size_t index = 0; index < jams_.size(); ++index) {
    if (jams_[index].is_on(unix_ms)) running[index + 1] = jams_[index];
  }
  return running;
}

void World::end_jam(size_t number, int64_t unix_ms) {
  const std::unique_lock lock{mutex_};
  Jam& jam = jams_.at(number - 1);
  jam.until_ms = std::min(jam.until_ms, unix_ms);
}

}  // namespace kestrel::sim
