// `kestrel_bench snap`: the spatial index on one thread. Each point is looked up once, so caches are as cold as in
// service. Each line of output is a name and CPU nanoseconds a point. With one seed, `digest` changes only if placing
// does.
#include <bit>
#include <ctime>
#include <random>

#include "base/hash.h"
#include "cli/command.h"
#include "client/points.h"
#include "map/barriers.h"
#include "map/geometry.h"
#include "map/placing/hints.h"
#include "tools/sim/demand.h"
#include "tools/sim/places.h"

namespace kestrel::bench {
namespace {

constexpr size_t kCallPins = 51;

struct Options {
  std::filesystem::path map;
  uint64_t seed = std::random_device{}();
  size_t calls = 10'000;
};

class SnapBench {
 public:
  explicit SnapBench(const Options& options)
      : options_(options), map_(map::Map::open(options.map)), places_(map_), random_(options.seed) {}

  void run() {
    fmt::print("map {} segments {} seed {}\n", map_.id(), map_.segments().size(), options_.seed);
    const std::vector<map::Pin> matching = matching_pins();
    time("matching_ns", matching, kCallPins, [this](auto pins) { return snap(pins); });
    time_hints(matching);
    time("matching_without_headings_ns", without_headings(matching_pins()), kCallPins,
         [this](auto pins) { return snap(pins); });
    time("single_ns", scattered_pins(10), 1, [this](auto pins) { return snap(pins); });
    time("pair_ns", scattered_pins(10), 2, [this](auto pins) { return snap(pins); });
    time("pair_without_headings_ns", without_headings(scattered_pins(10)), 2, [this](auto pins) { return snap(pins); });
    time("100_m_off_road_ns", scattered_pins(100), kCallPins, [this](auto pins) { return snap(pins); });
    for (const float radius_m : {25.0F, 50.0F, 100.0F}) {
      time(fmt::format("roads_within_{}_m_ns", radius_m), scattered_pins(5), 1,
           [&](auto pins) { return find_roads(pins, radius_m); });
    }
    time("regions_ns", scattered_pins(5), 1,
         [this](auto pins) { return map_.region_grid().near(pins[0].place).size(); });
    fmt::print("digest {:016x}\n", digest_);
  }

 private:
  map::Pin driver_at(map::Position position, double error_m) {
    const map::Pose pose = map::pose_at(map_, position);
    return {sim::scatter(pose.place, error_m * std::abs(random_.normal()), random_),
            pose.heading + 15 * random_.normal()};
  }

  // Those of the load tool's matching calls.
  std::vector<map::Pin> matching_pins() {
    const sim::Demand demand{places_};
    std::vector<map::Pin> pins;
    while (pins.size() < options_.calls * kCallPins) {
      const v1::MatrixRequest call = demand.matching(random_);
      for (const v1::Point& driver : call.sources())
        pins.emplace_back(client::pin_of(driver)).starts_under = &no_barriers_;
      pins.push_back(client::pin_of(call.targets(0)));
    }
    return pins;
  }

  void time_hints(const std::vector<map::Pin>& all) {
    std::vector<std::string> hints(all.size());
    std::ranges::transform(all, hints.begin(),
                           [&](const map::Pin& pin) { return map::hint_for(map_, pin, pin, map::snap(map_, pin)); });
    time("matching_with_hints_ns", all, 1, [&](std::span<const map::Pin> pins) {
      map::Pin pin = pins[0];
      map::take_hint(map_, hints[pins.data() - all.data()], pin, snaps_[0]);
      return snaps_[0].count;
    });
  }

  std::vector<map::Pin> scattered_pins(double error_m) {
    std::vector<map::Pin> pins(options_.calls * kCallPins);
    std::ranges::generate(pins, [&] { return driver_at(places_.anywhere(random_), error_m); });
    return pins;
  }

  static std::vector<map::Pin> without_headings(std::vector<map::Pin> pins) {
    for (map::Pin& pin : pins) pin.heading.reset();
    return pins;
  }

  size_t snap(std::span<const map::Pin> pins) {
    map::snap(map_, pins, snaps_);
    size_t found = 0;
    for (size_t index = 0; index < pins.size(); ++index) {
      const map::Snap& snap = snaps_[index];
      found += snap.count;
      digest_ = digest_ * 31 + std::bit_cast<uint64_t>(snap.place) + std::bit_cast<uint32_t>(snap.distance_m);
      for (const map::Position at : snap.positions()) digest_ += mix64(uint64_t{at.segment.value} << 16 | at.offset);
    }
    return found;
  }

  size_t find_roads(std::span<const map::Pin> pins, float radius_m) const {
    std::array<map::NearRoad, 6> nearest;
    size_t found = 0;
    for (const map::Pin& pin : pins) found += map::roads_near(map_, pin.place, radius_m, nearest).size();
    return found;
  }

  template <typename LookUp>
  static void time(std::string_view name, const std::vector<map::Pin>& pins, size_t batch, LookUp look_up) {
    size_t done = 0;
    size_t found = 0;
    const std::clock_t start = std::clock();
    for (; done + batch <= pins.size(); done += batch) found += look_up(std::span{pins}.subspan(done, batch));
    fmt::print("{} {:.0f} found_a_point {:.2f}\n", name, (std::clock() - start) * (1e9 / CLOCKS_PER_SEC) / done,
               static_cast<double>(found) / done);
  }

  const Options& options_;
  map::Map map_;
  sim::Places places_;
  Random random_;
  const map::MapBarriers no_barriers_;
  std::array<map::Snap, kCallPins> snaps_;
  uint64_t digest_ = 0;
};

int run(const Options& options) {
  SnapBench{options}.run();
  return cli::kExitOk;
}

void add_options(CLI::App& app, Options& options) {
  app.add_option("--map", options.map, "A map from `kestrel map build`")->required();
  app.add_option("--seed", options.seed, "Picks the points; fresh by default");
  app.add_option("--calls", options.calls, "Each line times 51 points for each of these")
      ->check(CLI::PositiveNumber)
      ->capture_default_str();
}

const cli::Command kSnap{"snap", "Time snapping and the matcher's look-ups on one map", add_options, run};

}  // namespace
}  // namespace kestrel::bench
