#include "bench/jam_world.h"

#include <algorithm>
#include <cmath>

#include "map/geometry.h"

namespace kestrel::bench {
namespace {

constexpr std::string_view kStreetDrawing = R"(
    L M N O P Q R S T
    | | | | | | | | |
  A-B-C-D-E-F-G-H-I-J-K)";
constexpr std::string_view kTunnelDrawing = R"(
    L M N O P   R S T
    | | | | |   | | |
  A-B-C-D-E-F-G-H-I-J-K)";
constexpr std::string_view kRampDrawing = R"(
  A>>>>>B>>>>>>C>>>>D
         \
          V>>>>W>>>>X)";

constexpr double kBrakingM_S2 = 2.5;
constexpr double kSpeedingUpM_S2 = 2;
constexpr double kErrorLastsS = 30;
// A trip that is still held up after this long is given up.
constexpr double kLongestTripS = 900;

test::Town draw_town(const RoadPlan& plan) {
  const bool has_ramp = plan.ramp_apart_m != 0;
  const auto edit = [&](std::string_view name, map::Segment& segment) {
    const bool is_aside = std::ranges::max(name) > 'K';
    segment.road_class = is_aside && !has_ramp ? map::RoadClass::kResidential : plan.road_class;
    if (is_aside) segment.free_flow = map::Speed::from_kmh(has_ramp ? 60 : 25);
    if (is_aside && has_ramp) segment.flags |= map::Segment::kLink;
    if (plan.has_lights && name == "GH") segment.flags |= map::Segment::kSignal;
    if (plan.has_tunnel && name.find('G') != std::string_view::npos) segment.flags |= map::Segment::kTunnel;
  };
  if (has_ramp)
    return test::Town{kRampDrawing, {.column_m = 100, .row_m = plan.ramp_apart_m / 2, .kmh = plan.kmh, .edit = edit}};
  return test::Town{plan.has_tunnel ? kTunnelDrawing : kStreetDrawing,
                    {.column_m = plan.block_m / 2, .row_m = 60, .kmh = plan.kmh, .edit = edit}};
}

sim::Stretch route_along(const test::Town& town, std::string_view junctions) {
  sim::Stretch route{{}, 0, 0, map::Position::kEnd};
  for (; junctions.size() >= 2; junctions.remove_prefix(1)) {
    route.segments.push_back(town.segment(junctions.substr(0, 2)));
    route.length_m += town.map().segment(route.segments.back()).length_cm / 100.0;
  }
  return route;
}

}  // namespace

JamWorld::JamWorld(const RoadPlan& plan, Random random)
    : plan_(plan), random_(random), batch_seed_(random_()), town_(draw_town(plan)) {
  if (plan.ramp_apart_m != 0) {
    routes_ = {route_along(town_, "ABCD"), {}, route_along(town_, "ABVWX")};
  } else {
    routes_ = {route_along(town_, "ABCDEFGHIJK"), route_along(town_, "KJIHGFEDCBA"), {}};
  }
}

void JamWorld::set_truth(SpeedLimit limit, double from_m) {
  truth_ = std::move(limit);
  truth_from_m_ = std::max(from_m, 0.0);
}

map::Position JamWorld::position_at(Drive::Route route, double at_m) const {
  for (const SegmentId id : routes_[route].segments) {
    const double length_m = map().segment(id).length_cm / 100.0;
    if (at_m < length_m) return {id, static_cast<uint16_t>(at_m / length_m * map::Position::kEnd)};
    at_m -= length_m;
  }
  return routes_[route].end();
}

void JamWorld::move(Car& car, const SpeedLimit& limit, double free_m_s, double second, double step_s) const {
  double m_s = std::min(free_m_s, car.m_s + kSpeedingUpM_S2 * step_s);
  for (const double ahead_m : {0, 3, 8, 16, 30, 55, 100, 160}) {
    if (2 * kBrakingM_S2 * ahead_m > m_s * m_s) break;
    m_s = std::min(m_s, std::sqrt(std::pow(limit(car.at_m + ahead_m, second), 2) + 2 * kBrakingM_S2 * ahead_m));
  }
  car = {car.at_m + m_s * step_s, m_s};
}

TrueDelay JamWorld::true_delay(double second) const {
  if (!truth_) return {};
  Car car{truth_from_m_, free_m_s()};
  double took_s = 0;
  for (; car.at_m < road().length_m && took_s < kLongestTripS; ++took_s)
    move(car, truth_, free_m_s(), second + took_s, 1);
  const double lost_s = took_s - (car.at_m - truth_from_m_) / free_m_s();
  return {lost_s, lost_s >= 60 && second >= incident_s_.first && second < incident_s_.second};
}

std::optional<double> JamWorld::third_probe_s() const {
  if (held_since_s_.size() < 3) return std::nullopt;
  std::vector<double> seconds = held_since_s_;
  std::ranges::nth_element(seconds, seconds.begin() + 2);
  return seconds[2];
}

sim::Reading JamWorld::read(const PhonePlan& phone, const map::Pose& pose, Metres error, double m_s) {
  sim::Reading reading{0, Plane{pose.place}.to_coordinate(error)};
  if (phone.rounding_degrees != 0) {
    const auto rounded = [&](double degrees) {
      return std::round(degrees / phone.rounding_degrees) * phone.rounding_degrees;
    };
    reading.place = Coordinate::from_degrees(rounded(reading.place.lon()), rounded(reading.place.lat()));
  }
  if (phone.claimed_accuracy_m) {
    reading.speed_mps = 0;
    reading.accuracy_m = phone.claimed_accuracy_m;
  } else if (phone.has_sensors) {
    const double heading = m_s < 1 ? random_.uniform(0, 360) : pose.heading + 5 * random_.normal();
    reading.heading = static_cast<float>(std::fmod(heading + 360, 360));
    reading.speed_mps = static_cast<float>(std::max(m_s + (0.2 + phone.error_m / 40) * random_.normal(), 0.0));
    reading.accuracy_m = static_cast<float>(phone.error_m * random_.uniform(0.8, 2));
  }
  return reading;
}

int JamWorld::sent_second(const PhonePlan& phone, double second) const {
  if (phone.batch_s == 0) return static_cast<int>(second) + 1;
  const double batch = std::floor(second / phone.batch_s);
  Random of_batch{batch_seed_, static_cast<uint64_t>(batch)};
  return static_cast<int>((batch + of_batch.uniform(1, 3)) * phone.batch_s) + 1;
}

void JamWorld::add(const Drive& drive) {
  constexpr double kStepS = 0.5;
  const PhonePlan& phone = drive.phone;
  const uint64_t driver = mix64(++drivers_);
  const double kept = std::exp(-phone.every_s / kErrorLastsS);
  const double lane_m = random_.uniform(-2, 3);
  const double haste = random_.uniform(0.85, 1.1);
  Metres error{phone.error_m * random_.normal(), phone.error_m * random_.normal()};
  std::optional<sim::Reading> last;
  bool was_held = false;
  Car car{drive.from_m, free_m_s()};
  double next_fix_s = drive.start_s + random_.uniform(0, phone.every_s);
  for (double second = drive.start_s; second < kSeconds; second += kStepS) {
    const bool is_frozen = last && second >= phone.frozen_from_s && second < phone.frozen_until_s;
    const bool has_ended = car.at_m >= std::min(drive.until_m, routes_[drive.route].length_m);
    if (has_ended && !is_frozen) return;
    const map::Position position = position_at(drive.route, car.at_m);
    const map::Segment& segment = map().segment(position.segment);
    if (!has_ended) move(car, drive.limit, haste * segment.free_flow.kmh() / 3.6, second, kStepS);
    const bool is_slow = 4 * car.m_s < free_m_s();
    const bool is_in_incident =
        drive.route == Drive::kRoad && drive.kerb_m == 0 && second >= incident_s_.first && second < incident_s_.second;
    if (is_slow && is_in_incident && !std::exchange(was_held, true)) held_since_s_.push_back(second);
    if (second < next_fix_s) continue;

    next_fix_s += phone.every_s;
    const double fresh_m = phone.error_m * std::sqrt(1 - kept * kept);
    error = {kept * error.east + fresh_m * random_.normal(), kept * error.north + fresh_m * random_.normal()};
    // Every route runs east, but for the opposite one, which has no kerb stops.
    const Metres off{error.east, error.north - lane_m - (is_slow ? drive.kerb_m : 0)};
    sim::Reading reading = read(phone, map::pose_at(map(), position), off, car.m_s);
    if (is_frozen) {
      reading = {0, last->place, {}, phone.freezes_speed_at_zero ? std::optional{0.F} : std::nullopt, last->accuracy_m};
    } else if (second < 0 || segment.has(map::Segment::kTunnel) ||
               (!last && second >= phone.frozen_from_s && second < phone.frozen_until_s) ||
               (last && distance_m(last->place, reading.place) < phone.filter_m)) {
      continue;
    }
    reading.unix_ms = std::llround(second * 1000);
    last = reading;
    uploads_.emplace(sent_second(phone, second), sim::Upload{driver, reading, {reading.unix_ms, position}});
  }
}

}  // namespace kestrel::bench
