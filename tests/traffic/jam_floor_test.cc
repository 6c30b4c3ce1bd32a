// The guarantee of docs/promises.md, against an oracle that sees only the fixes that were sent.
#include <gtest/gtest.h>

#include <algorithm>
#include <map>

#include "traffic/seeds.h"
#include "traffic/street.h"

namespace kestrel::traffic {
namespace {

constexpr int kWorldS = 900;
constexpr std::string_view kMainRoad = "ABCDEFGHIJK";

// Reads the promise literally. The street runs due east, so a fix's place on it needs no matching.
class Guarantee {
 public:
  Guarantee(Street& street, double block_m, double free_m_s) : block_m_(block_m), free_m_s_(free_m_s) {
    const Plane plane{street.town().place('A')};
    for (const auto& [sent_s, fix] : street.uploads()) {
      const double second = static_cast<double>(fix.unix_ms - Scene::kStartUnixMs) / 1000;
      drives_[fix.driver].push_back({second, plane.to_metres(fix.place).east});
    }
    for (auto& [driver, drive] : drives_) std::ranges::sort(drive, {}, &Point::second);
    for (const auto& [driver, drive] : drives_) passed_s_[driver] = first_passed_s(drive);
  }

  // Where each stretch of 200 m begins on which three drivers are held up at that time.
  std::vector<double> stretches_at(double second) const {
    std::map<int, int> drivers;
    for (const auto& [driver, drive] : drives_) {
      const auto end = std::ranges::upper_bound(drive, second, {}, &Point::second);
      const std::span<const Point> past{drive.begin(), end};
      if (past.empty() || past.back().second < second - 15 || passed_s_.at(driver) <= second) continue;
      if (!has_driven_up(past)) continue;
      const int last_m = static_cast<int>(past.back().at_m);
      std::vector<int> starts;
      for (int from_m = std::max(last_m - 200, 0) / 20 * 20 + 20; from_m <= last_m; from_m += 20) {
        const Point& first = *std::ranges::find_if(past, [=](const Point& one) { return one.at_m >= from_m; });
        const double lost_s = past.back().second - first.second - (past.back().at_m - first.at_m) / free_m_s_;
        if (lost_s >= 90 && lost_s <= 900) starts.push_back(from_m);
      }
      for (const int from_m : starts) ++drivers[from_m];
    }
    std::vector<double> stretches;
    for (const auto& [from_m, count] : drivers) {
      if (count >= 3 && !is_near_passed_driver(from_m, second)) stretches.push_back(from_m);
    }
    return stretches;
  }

 private:
  struct Point {
    double second = 0;
    double at_m = 0;
  };

  // Whether it was heard to drive 100 m at over half of the free-flow speed.
  bool has_driven_up(std::span<const Point> past) const {
    const auto far = std::ranges::find_if(past, [&](const Point& one) { return one.at_m > past[0].at_m + 100; });
    return far != past.end() && 2 * (far->at_m - past[0].at_m) > free_m_s_ * (far->second - past[0].second);
  }

  // Whether a driver who has been passed was slow within 100 m of that stretch in the last two minutes.
  bool is_near_passed_driver(double from_m, double second) const {
    return std::ranges::any_of(drives_, [&](const auto& entry) {
      const auto is_slow_there = [&](const Point& from, const Point& to) {
        return to.second > second - 120 && to.second <= second && to.at_m > from_m - 100 && to.at_m < from_m + 300 &&
               2 * (to.at_m - from.at_m) <= free_m_s_ * (to.second - from.second);
      };
      const auto& [driver, drive] = entry;
      return passed_s_.at(driver) <= second && std::ranges::adjacent_find(drive, is_slow_there) != drive.end();
    });
  }

  // When a drive first got to a place.
  static std::optional<double> reached_s(std::span<const Point> drive, double at_m) {
    const auto to = std::ranges::find_if(drive, [=](const Point& one) { return one.at_m >= at_m; });
    if (to == drive.begin() || to == drive.end()) return std::nullopt;
    const Point& from = *(to - 1);
    return std::lerp(from.second, to->second, (at_m - from.at_m) / (to->at_m - from.at_m));
  }

  // The first time at which another probe overtook this one at over a quarter of the free-flow speed, there or over
  // that segment. The worlds are shorter than the half hour for which that counts.
  double first_passed_s(std::span<const Point> drive) const {
    for (size_t at = 1; at < drive.size(); ++at) {
      const auto [from, to] = std::pair{drive[at - 1], drive[at]};
      if (2 * (to.at_m - from.at_m) > free_m_s_ * (to.second - from.second)) continue;
      const double junction_m = std::floor(to.at_m / block_m_) * block_m_;
      for (const auto& [driver, other] : drives_) {
        const auto is_free = [&](double from_m, double to_m) {
          const double took_s = reached_s(other, to_m).value_or(1e9) - reached_s(other, from_m).value_or(0);
          return took_s < 4 * (to_m - from_m) / free_m_s_;
        };
        const auto gets_to = [&](double beyond_m) {
          const double second = reached_s(other, to.at_m + beyond_m).value_or(1e9);
          return other.data() != drive.data() && second >= from.second - 3 && second <= to.second + 3;
        };
        if (gets_to(5) && (is_free(to.at_m - 10, to.at_m + 10) || is_free(junction_m, junction_m + block_m_)))
          return from.second;
        if (gets_to(20) && is_free(junction_m, to.at_m)) return from.second;
      }
    }
    return 1e9;
  }

  double block_m_;
  double free_m_s_;
  std::map<DriverHash, std::vector<Point>> drives_;
  std::map<DriverHash, double> passed_s_;
};

// Anything that makes cars lose time: a crawl, waves, or cars that each stop for reasons of their own.
void add_random_traffic(Street& street, const Road& road, double block_m, Random& random) {
  const double from_m = random.uniform(3, 6) * block_m;
  const double since_s = random.uniform(0, 200);
  const double crawl_m_s = random.uniform(0, 1.6);
  const double period_s = random.uniform(30, 300);
  const double rolls = random.chance(0.4) ? 1 : random.uniform(0.05, 0.6);
  const Speeds waves = [=](double, double second) {
    return std::fmod(second, period_s) < rolls * period_s ? std::min(crawl_m_s / rolls, road.m_s()) : 0;
  };
  const Speeds queue =
      street.queue(from_m, random.uniform(60, 400), waves, since_s, since_s + random.uniform(300, 900));
  const bool has_own_stops = random.chance(0.5);
  const double passers = random.chance(0.3) ? random.uniform(0, 0.3) : 0;
  const double gap_s = random.uniform(10, 90);
  // Cars that stop in line, but far apart, are what the estimator most often leaves to the floor.
  const bool stop_in_line = random.chance(0.7);
  double stop_m = from_m + 180;
  for (double start_s = 0; start_s < kWorldS; start_s += gap_s * random.uniform(0.2, 1.8)) {
    stop_m = stop_in_line ? stop_m - random.uniform(20, 100) : from_m + random.uniform(0, 180);
    if (has_own_stops && stop_m < 450) break;
    const Speeds stop = street.queue(stop_m, 50, 0.0, 0, start_s + random.uniform(200, 900));
    const Car phone{.every_s = random.uniform(1, 15),
                    .error_m = random.uniform(1, 6),
                    .has_sensors = random.chance(0.7),
                    .upload_delay_s = random.chance(0.2) ? random.uniform(0, 45) : 0};
    street.drive(random.chance(passers) ? street.free_flow() : has_own_stops ? stop : queue, start_s, phone, kWorldS);
  }
}

// On the segments within 200 m of a stretch.
double delay_near_s(const Street& street, const Road& road, double block_m, double from_m) {
  double delay_s = 0;
  for (size_t block = 0; block + 1 < kMainRoad.size(); ++block) {
    const double start_m = static_cast<double>(block) * block_m;
    if (start_m + block_m > from_m - 200 && start_m < from_m + 400)
      delay_s += block_m * 3.6 / street.kmh(kMainRoad.substr(block, 2)) - block_m / road.m_s();
  }
  return delay_s;
}

TEST(JamFloor, ThreeDriversWhoHaveEachLostNinetySecondsMakeSixtyOfDelay) {
  int judged = 0;
  for (uint64_t seed = 0; seed < seed_count(150); ++seed) {
    Random random{seed};
    const Road& road = kRoads[random.below(kRoads.size())];
    const double block_m = random.uniform(80, 300);
    Street street{road, {.block_m = block_m, .has_lights = random.chance(0.3)}};
    add_random_traffic(street, road, block_m, random);
    const Guarantee guarantee{street, block_m, road.m_s()};
    const int changes_owner_s = 5 * static_cast<int>(random.below(kWorldS / 5));
    std::map<double, int> held_since_s;
    for (int second = 5; second <= kWorldS; second += 5) {
      street.run_until(second);
      if (second == changes_owner_s) seed % 2 == 0 ? street.take_over_by(Serializer::saving()) : street.take_over();
      std::map<double, int> held;
      for (const double from_m : guarantee.stretches_at(second))
        held[from_m] = held_since_s.contains(from_m) ? held_since_s[from_m] : second;
      held_since_s = held;
      // Fixes come up to 45 s late here, and the rest of the two minutes is for publishing the estimate.
      const auto is_due = [&](const auto& stretch) { return stretch.second <= second - 70; };
      const auto lacks_delay = [&](const auto& stretch) {
        return is_due(stretch) && delay_near_s(street, road, block_m, stretch.first) < 60;
      };
      judged += std::ranges::any_of(held, is_due) ? 1 : 0;
      const auto broken = std::ranges::find_if(held, lacks_delay);
      if (broken == held.end()) continue;
      ADD_FAILURE() << "seed " << seed << " has " << delay_near_s(street, road, block_m, broken->first) << " s at "
                    << broken->first << " m in second " << second << ", and a new owner in second " << changes_owner_s;
      break;
    }
  }
  EXPECT_GT(judged, 3 * seed_count(150));
}

}  // namespace
}  // namespace kestrel::traffic
