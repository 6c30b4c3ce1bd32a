#include "traffic/street.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace kestrel::traffic {
namespace {

constexpr std::string_view kDrawing = R"(
    L M N O P Q R S T
    | | | | | | | | |
  A-B-C-D-E-F-G-H-I-J-K)";
constexpr std::string_view kDrawingWithTunnel = R"(
    L M N O   Q R S T
    | | | |   | | | |
  A-B-C-D-E-F-G-H-I-J-K)";
constexpr std::string_view kRoute = "ABCDEFGHIJK";
constexpr double kStepS = 0.5;
constexpr double kCarM = 8;

test::TownOptions options_of(const Road& road, const Layout& layout) {
  test::TownOptions options = road.options();
  options.column_m = layout.block_m / 2;
  options.row_m = 60;
  options.edit = [road, layout](std::string_view name, map::Segment& segment) {
    const bool is_side_street = std::ranges::max(name) > kRoute.back();
    segment.road_class = is_side_street ? map::RoadClass::kResidential : road.road_class;
    if (layout.has_long_approach && name == "DE") segment.free_flow = map::Speed::from_kmh(20);
    if (layout.has_lights && name == "FG") segment.flags |= map::Segment::kSignal;
    if (layout.has_tunnel && (name == "EF" || name == "FG")) segment.flags |= map::Segment::kTunnel;
  };
  return options;
}

}  // namespace

test::TownOptions Road::options() const {
  return {.column_m = 100, .kmh = kmh, .edit = [road_class = road_class](std::string_view, map::Segment& segment) {
            segment.road_class = road_class;
          }};
}

Street::Street(const Road& road, const Layout& layout)
    : Scene(layout.has_tunnel && !layout.has_turn_in_tunnel ? kDrawingWithTunnel : kDrawing, options_of(road, layout)),
      road_(road),
      block_m_(layout.block_m) {}

Speeds Street::free_flow() const {
  return [m_s = road_.m_s()](double, double) { return m_s; };
}

Speeds Street::queue(double from_m, double length_m, Speeds inside, double since_s, double until_s) const {
  return [=, inside = std::move(inside), free_m_s = road_.m_s()](double at_m, double second) {
    if (second < since_s || second >= until_s || at_m >= from_m + length_m) return free_m_s;
    const double m_s = inside(at_m, second);
    return at_m >= from_m ? m_s : std::min(free_m_s, std::sqrt(m_s * m_s + 4 * (from_m - at_m)) + 0.5);
  };
}

Speeds Street::queue(double from_m, double length_m, double m_s, double since_s, double until_s) const {
  return queue(from_m, length_m, [m_s](double, double) { return m_s; }, since_s, until_s);
}

// Cars brake at 4 m/s² and speed up at 2.
std::vector<Car::Phase> Street::phases(const Speeds& speeds, double start_s, double until_s) const {
  std::vector<Car::Phase> all;
  double m_s = speeds(0, start_s);
  for (double second = start_s, at_m = 0; second < until_s && at_m < 10 * block_m_; second += kStepS) {
    m_s = std::clamp(speeds(at_m, second), m_s - 4 * kStepS, m_s + 2 * kStepS);
    at_m += m_s * kStepS;
    if (all.empty() || all.back().m_s != m_s) all.push_back({m_s, 0});
    all.back().seconds += kStepS;
  }
  return all;
}

void Street::drive(const Speeds& speeds, double start_s, Car car, double until_s) {
  car.route = kRoute;
  car.start_s = start_s;
  car.phases = phases(speeds, start_s, until_s);
  add(car);
}

void Street::drive_every(double gap_s, const Speeds& speeds, double from_s, double until_s, const Car& car) {
  for (double start_s = from_s; start_s < until_s; start_s += gap_s) drive(speeds, start_s, car);
}

void Street::halt(int place, double second, const Car& car) {
  const double at_m = 1100 - kCarM * place;
  drive(queue(at_m, 99, 0.0, -1e9), second - at_m / road_.m_s(), car);
}

void Street::drive_past_signal(int red_s, int green_s, int gap_s, int until_s, const Car& car) {
  std::map<int, int> queued;
  for (int start_s = 0; start_s < until_s; start_s += gap_s) {
    const auto [cycle, phase] = std::div(start_s + static_cast<int>(1190 / road_.m_s()), red_s + green_s);
    const int ahead = queued[cycle]++;
    const int leaves_s = phase < red_s ? cycle * (red_s + green_s) + red_s + ahead : 0;
    drive(queue(1190 - 7 * ahead, 99, 0.0, 0, leaves_s), start_s, car);
  }
}

double Street::true_delay_s(const Speeds& speeds, double start_s) const {
  double seconds = -10 * block_m_ / road_.m_s();
  for (const Car::Phase& phase : phases(speeds, start_s, start_s + 3600)) seconds += phase.seconds;
  return seconds;
}

double Street::delay_s(const Estimate& estimate) const {
  double seconds = -10 * block_m_ / road_.m_s();
  for (size_t block = 0; block < 10; ++block) seconds += block_m_ * 3.6 / kmh(kRoute.substr(block, 2), estimate);
  return seconds;
}

Street::Range Street::delays(int from_s, int until_s) {
  Range range;
  for (int second = from_s; second <= until_s; second += 5) {
    run_until(second);
    range = {std::min(range.least_s, delay_s()), std::max(range.most_s, delay_s())};
  }
  return range;
}

}  // namespace kestrel::traffic
