#include "support/drives.h"

#include <cmath>

namespace kestrel::test {
namespace {

constexpr double kStrideM = 2;
// In m/s².
constexpr double kSpeedingUp = 1.5;
constexpr double kBraking = 2;
constexpr double kErrorMemoryS = 30;

struct Stride {
  Moment at;
  double wait_s = 0;
};

void add_strides(const map::Map& map, const map::Path& path, Random& random, std::vector<Stride>& strides) {
  const double pace = random.uniform(0.7, 1.1);
  for (size_t at = 0; at < path.segments.size(); ++at) {
    const SegmentId id = path.segments[at];
    const double start_m = strides.empty() ? 0 : strides.back().at.driven_m;
    const double length_m = path.length_cm(map, at) / 100.0;
    const double speed_m_s = map.segment(id).free_flow.kmh() / 3.6 * pace * random.uniform(0.8, 1.2);
    const int count = 1 + static_cast<int>(length_m / kStrideM);
    for (int i = 0; i <= count; ++i) {
      const auto offset = static_cast<uint16_t>(std::lerp(path.from(at), path.to(at), 1.0 * i / count));
      strides.push_back({{{id, offset}, speed_m_s, start_m + length_m * i / count}});
    }
    if (at + 1 == path.segments.size()) break;
    const double degrees = heading_difference(pose_at(map, {id, map::Position::kEnd}).heading,
                                              pose_at(map, {path.segments[at + 1], 0}).heading);
    strides.back().at.speed_m_s = std::min(speed_m_s, 400 / (degrees + 1));
    const bool has_lights = map.segment(id).has(map::Segment::kSignal);
    if (!random.chance(has_lights ? 0.45 : degrees > 45 ? 0.2 : 0)) continue;
    Stride& halt = *(strides.end() - 1 - std::min<int>(count, 1 + random.below(has_lights ? 16 : 2)));
    halt.at.speed_m_s = 0;
    halt.wait_s = random.uniform(1, has_lights ? 45 : 8);
  }
  strides.back().at.speed_m_s = 0;
  strides.back().wait_s = 4;
}

void limit_speed(Moment& one, const Moment& other, double most_m_s2) {
  const double gain = 2 * most_m_s2 * std::abs(one.driven_m - other.driven_m);
  one.speed_m_s = std::min(one.speed_m_s, std::sqrt(other.speed_m_s * other.speed_m_s + gain));
}

}  // namespace

std::vector<Moment> drive(const map::Map& map, std::span<const map::Path> paths, Random& random) {
  std::vector<Stride> strides;
  for (const map::Path& path : paths) add_strides(map, path, random, strides);
  strides.front().at.speed_m_s = 0;
  for (size_t i = 1; i < strides.size(); ++i) limit_speed(strides[i].at, strides[i - 1].at, kSpeedingUp);
  for (size_t i = strides.size() - 1; i > 0; --i) limit_speed(strides[i - 1].at, strides[i].at, kBraking);

  std::vector<Moment> moments;
  double now_s = 0;
  const Moment* last = &strides.front().at;
  for (const auto& [at, wait_s] : strides) {
    now_s += (at.driven_m - last->driven_m) / std::max(0.5, (at.speed_m_s + last->speed_m_s) / 2) + wait_s;
    while (static_cast<double>(moments.size()) <= now_s) moments.push_back(at);
    last = &at;
  }
  return moments;
}

Gps::Gps(double error_m, Gives most, Random& random) : error_m_(error_m), most_(most), random_(random()) {}

match::Fix Gps::read(const map::Pose& pose, double speed_m_s, int64_t unix_ms) {
  const double kept = std::exp(static_cast<double>(unix_ms_ - unix_ms) / 1000 / kErrorMemoryS);
  const double fresh_m = error_m_ * std::sqrt(1 - kept * kept);
  off_ = {kept * off_.east + fresh_m * random_.normal(), kept * off_.north + fresh_m * random_.normal()};
  unix_ms_ = unix_ms;
  const double accuracy_m = 1.5 * error_m_ * random_.uniform(0.5, 1.5);
  const double reported_m_s = std::max(0.0, speed_m_s + 0.5 * random_.normal());
  const bool is_wild = most_ == Gives::kWildHeading && speed_m_s < 1;
  const double heading =
      std::fmod(pose.heading + 360 + (is_wild ? random_.uniform(0, 360) : 10 * random_.normal()), 360);
  const auto given = [&](Gives field, double value) {
    return most_ >= field ? static_cast<float>(value) : match::Fix::kUnknown;
  };
  return {unix_ms, Plane{pose.place}.to_coordinate(off_), given(Gives::kHeading, heading),
          given(Gives::kSpeed, reported_m_s), given(Gives::kAccuracy, accuracy_m)};
}

}  // namespace kestrel::test
