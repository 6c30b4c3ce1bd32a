// The generator decides every benchmark, so its cities must be no easier than a real one.
#include <gtest/gtest.h>

#include <algorithm>
#include <numeric>
#include <queue>
#include <unordered_set>

#include "base/random.h"
#include "generate/generated.h"
#include "map/connectivity/strong_components.h"

namespace kestrel::generate {
namespace {

constexpr size_t kCalls = 400;
constexpr size_t kDrivers = 50;
constexpr double kDriversWithinM = 3000;

// Matching calls by plain Dijkstra, backwards from the pickup. Pickups and drivers are uniform over the segments of the
// largest strong component, so that no call has to search the whole map for a driver who is cut off.
class MatchingCalls {
 public:
  explicit MatchingCalls(const map::RoadNetwork& network) : network_(network), arriving_(network.segments.size()) {
    const map::StrongComponents components = map::strong_components(network, [](SegmentId) { return true; });
    const uint32_t largest = std::ranges::max_element(components.sizes) - components.sizes.begin();
    for (const SegmentId id : network.segments.ids()) {
      if (components.of[id] == largest) by_latitude_.push_back(id);
      for (const map::Turn& turn : network.turns_of(id)) arriving_[turn.to].push_back({id, turn.cost_ms});
    }
    std::ranges::sort(by_latitude_, {}, [&](SegmentId id) { return std::pair{place(id).y, id}; });
  }

  size_t settled_for_a_call(Random& random) const {
    const SegmentId pickup = by_latitude_[random.below(by_latitude_.size())];
    std::unordered_set<SegmentId> drivers = drivers_near(pickup, random);
    std::unordered_set<SegmentId> settled;
    using Entry = std::pair<uint32_t, SegmentId>;
    std::priority_queue<Entry, std::vector<Entry>, std::greater<>> queue;
    for (queue.emplace(0, pickup); !drivers.empty();) {
      const auto [ms, id] = queue.top();
      queue.pop();
      if (!settled.insert(id).second) continue;
      drivers.erase(id);
      const map::Segment& segment = network_.segments[id];
      const uint32_t at_tail = ms + map::weight_of(segment.length_cm, segment.free_flow, segment.free_flow).ms();
      for (const map::Turn& back : arriving_[id]) queue.emplace(at_tail + back.cost_ms, back.to);
    }
    return settled.size();
  }

 private:
  Coordinate place(SegmentId id) const { return network_.junctions[network_.segments[id].tail]; }

  std::unordered_set<SegmentId> drivers_near(SegmentId pickup, Random& random) const {
    const auto first_north_of = [&](double metres) {
      const double y = place(pickup).y + metres / kMetresPerUnit;
      return std::ranges::partition_point(by_latitude_, [&](SegmentId id) { return place(id).y < y; });
    };
    const std::span band{first_north_of(-kDriversWithinM), first_north_of(kDriversWithinM)};
    std::unordered_set<SegmentId> drivers;
    for (size_t found = 0; found < kDrivers;) {
      const SegmentId id = band[random.below(band.size())];
      if (distance_m(place(id), place(pickup)) > kDriversWithinM) continue;
      drivers.insert(id);
      ++found;
    }
    return drivers;
  }

  const map::RoadNetwork& network_;
  IdVector<SegmentId, std::vector<map::Turn>> arriving_;
  std::vector<SegmentId> by_latitude_;
};

struct Settled {
  size_t mean;
  size_t median;
};

Settled measure(std::string_view name, const map::RoadNetwork& network) {
  const MatchingCalls calls{network};
  Random random{1};
  std::vector<size_t> counts(kCalls);
  std::ranges::generate(counts, [&] { return calls.settled_for_a_call(random); });
  std::ranges::sort(counts);
  const Settled settled{std::reduce(counts.begin(), counts.end()) / kCalls, counts[kCalls / 2]};
  fmt::print("{}: {} segments; a matching call settles {} (mean), {} (median)\n", name, network.segments.size(),
             settled.mean, settled.median);
  return settled;
}

void expect_no_easier_than_porto(const Options& options) {
  const auto file = test::real_data("maps/porto.osm.pbf");
  if (!file) GTEST_SKIP() << "KESTREL_REAL_DATA is not set";
  const Settled porto = measure("Porto", import::read_osm(*file).network);
  const Settled generated = measure("Generated", generate_and_import(options).network);
  EXPECT_GE(generated.mean, porto.mean);
  EXPECT_GE(generated.median, porto.median);
}

TEST(Hardness, OneMetro) { expect_no_easier_than_porto({.segments = 500'000, .metros = 1}); }

// Takes a minute and 4 GB; run it with --gtest_also_run_disabled_tests.
TEST(Hardness, DISABLED_TheBenchmarkMap) { expect_no_easier_than_porto({.segments = 20'000'000}); }
TEST(Hardness, DISABLED_TheContinent) { expect_no_easier_than_porto({.segments = 12'000'000, .continent = true}); }

}  // namespace
}  // namespace kestrel::generate
