// `kestrel_bench staging`: what a node spends on a region before it can use it, and then on each snapshot. It runs on
// one thread, and each line is a name and the CPU's ns a segment.
#include <tbb/global_control.h>

#include <ctime>

#include "base/hash.h"
#include "bench/workload.h"
#include "cli/command.h"
#include "map/connectivity/main_network.h"
#include "overlay/border.h"
#include "overlay/border_keeper.h"
#include "overlay/labels.h"
#include "traffic/estimate/corridors.h"
#include "traffic/estimate/zones.h"
#include "traffic/region_traffic.h"

namespace kestrel::bench::staging {
namespace {

struct Options {
  std::filesystem::path map;
  uint64_t seed = 1;
  uint32_t snapshots = 8;
  // Of the region, in each snapshot. It is a sixth at a period of 5 s, and half at 15 s.
  double refreshed = 1.0 / 6;
  bool has_lengths = false;
  bool skips_set_up = false;
};

class StagingBench {
 public:
  explicit StagingBench(const Options& options) : options_(options), map_(map::Map::open(options.map)) {
    for (const RegionId id : map_.regions()) {
      if (map_.region(id).segments.size() > segments().size()) region_ = id;
    }
    fmt::print("map {} region {} segments {}\n", map_.id(), region_, segments().size());
  }

  void set_up() const {
    timed("cells", [&] { return overlay::RegionLayout{map_, region_}; });
    timed("predecessors", [&] { return map::Predecessors{map_}.of(segments().first).size(); });
    timed("pieces", [&] { return match::PieceGraph{map_, region_}; });
    timed("corridors", [&] { return traffic::Corridors{map_, region_}; });
    timed("zones", [&] { return traffic::Zones{map_, region_}; });
    timed("owner_traffic", [&] {
      traffic::RegionTraffic traffic{map_, region_, {.threads = 1}};
      traffic.restore(traffic::Places::Times{.newest = stamp_from_ms(1)}, {});
      return traffic;
    });
    const auto keeper = timed("owner_cells", [&] { return std::make_unique<overlay::BorderKeeper>(map_, region_); });
    for (uint32_t snapshot = 0; snapshot < 3; ++snapshot) {
      const std::vector<map::Speed> speeds = sealed(snapshot);
      timed(snapshot == 0 ? "first_owner_border" : "owner_border", [&] { return keeper->update(speeds, {}, nullptr); });
    }
  }

  // The last snapshot stays while the next is made, as in service.
  void stage() const {
    const auto layout = std::make_shared<const overlay::RegionLayout>(map_, region_);
    const auto blocks = timed("label_layout", [&] {
      return std::make_shared<const overlay::LabelLayout>(layout, overlay::LabelLayout::kBlockSegments,
                                                          options_.has_lengths);
    });
    std::shared_ptr<const overlay::RegionCosts> costs;
    std::shared_ptr<const overlay::RegionLabels> labels;
    for (uint32_t snapshot = 0; snapshot < options_.snapshots; ++snapshot) {
      const std::vector<map::Speed> speeds = sealed(snapshot);
      const std::string first = snapshot == 0 ? "first_" : "";
      timed(first + "customize", [&] { return costs = overlay::customize(layout, speeds, {}, costs); });
      timed(first + "labels", [&] { return labels = make_labels(blocks, costs, labels.get()); });
    }
    const double count = segments().size();
    fmt::print("bytes_a_segment layout {:.1f} costs {:.1f} labels {:.1f}\n", layout->bytes() / count,
               costs->bytes() / count, bytes_of(*labels) / count);
  }

 private:
  IdRange<SegmentId> segments() const { return map_.region(region_).segments; }

  template <typename Work>
  std::invoke_result_t<Work> timed(std::string_view name, const Work& work) const {
    const std::clock_t start = std::clock();
    auto made = work();
    fmt::print("{} {:.1f}\n", name,
               static_cast<double>(std::clock() - start) / CLOCKS_PER_SEC * 1e9 / segments().size());
    return made;
  }

  // Each seal refreshes the next part of the region, and has a few jams of its own.
  std::vector<map::Speed> sealed(uint32_t snapshot) const {
    constexpr uint32_t kSegmentsAJam = 8'000;
    std::vector<map::Speed> speeds;
    for (const SegmentId id : segments()) {
      const double turn = static_cast<double>(speeds.size()) / segments().size();
      const auto refreshes = static_cast<uint32_t>(snapshot * options_.refreshed + 1 - turn);
      map::Speed& speed = speeds.emplace_back(speeds_[id]);
      speed.code -= speed.code / 16 * (mix64(mix64(refreshes) + id.value) % 2);
      if (mix64(mix64(snapshot) - id.value) % kSegmentsAJam == 0) speed = map::Speed::from_kmh(5);
    }
    return speeds;
  }

  const Options& options_;
  map::Map map_;
  RegionId region_{0};
  IdVector<SegmentId, map::Speed> speeds_ = Workload{map_, options_.seed}.speeds(0);
};

int run(const Options& options) {
  const StagingBench bench{options};
  const tbb::global_control one{tbb::global_control::max_allowed_parallelism, 1};
  if (!options.skips_set_up) bench.set_up();
  bench.stage();
  return cli::kExitOk;
}

void add_options(CLI::App& app, Options& options) {
  app.add_option("--map", options.map, "Its largest region is timed")->required();
  app.add_option("--seed", options.seed, "Picks the speeds")->capture_default_str();
  app.add_option("--snapshots", options.snapshots)->check(CLI::PositiveNumber)->capture_default_str();
  app.add_option("--refreshed", options.refreshed, "The share of the region that each snapshot refreshes")
      ->capture_default_str();
  app.add_flag("--lengths", options.has_lengths, "Make the labels that distances need, too");
  app.add_flag("--no-set-up", options.skips_set_up, "Time only the snapshots");
}

const cli::Command kStaging{"staging", "Time a region's layouts and snapshots", add_options, run};

}  // namespace
}  // namespace kestrel::bench::staging
