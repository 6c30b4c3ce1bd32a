#include "tools/check/score/suburbs.h"

#include "tools/check/score/local_engine.h"
#include "tools/check/score/true_drive.h"

namespace kestrel::check {
namespace {

constexpr uint64_t kDrivers = 2000;
constexpr int64_t kLengthMs = 900'000;
constexpr double kProbesWithinM = 3500;

// How much longer than at free flow each segment in a ring takes.
std::vector<double> excess_percents(const map::Map& map, const Weights& weights, const sim::Ring& ring) {
  std::vector<double> percents;
  for (const SegmentId id : map.segments()) {
    const double away_m = distance_m(ring.centre, map.junction(map.segment(id).tail));
    if (away_m < ring.least_m || away_m > ring.most_m || !sim::is_ordinary(map.segment(id))) continue;
    percents.push_back(100.0 * weights(id).ms() / free_flow_weights(map)(id).ms() - 100);
  }
  return percents;
}

}  // namespace

void score_suburbs(const sim::Places& places, uint64_t seed, pb::Score& score) {
  const map::Map& map = places.map();
  const Coordinate centre = places.metros().front().centre;
  const sim::Ring suburbs{centre, 5000, 9000};
  if (excess_percents(map, free_flow_weights(map), suburbs).empty()) return;

  const sim::World world{places, seed, 0.5};
  Solver solver{map};
  LocalEngine engine{map, solver};
  const int64_t start_ms = engine.start();
  sim::Fleet fleet{world, {.drivers = kDrivers, .crowd_at = centre}, start_ms};
  for (int64_t now_ms = start_ms + 1000; now_ms <= start_ms + kLengthMs; now_ms += 1000) {
    std::vector<sim::Upload> uploads;
    fleet.advance(now_ms, uploads);
    std::erase_if(uploads,
                  [&](const sim::Upload& one) { return distance_m(centre, one.reading.place) > kProbesWithinM; });
    engine.push({&uploads, 1}, now_ms);
  }
  add_quantile(score, "Median excess in suburbs with no probes", "%", excess_percents(map, engine.weights(), suburbs),
               0.5, {.at_most = 25});
  add_quantile(score, "  in their centre, at half speed", "%",
               excess_percents(map, engine.weights(), {centre, 0, sim::kCrowdRadiusM}), 0.5);
}

}  // namespace kestrel::check
