// `kestrel_bench overlay`: customization, memory and every kind of search on one map. Each line of output is a name
// and its figures. Names and options never change, so that any two versions can be compared.
#include <tbb/parallel_for.h>
#include <tbb/task_arena.h>

#include <random>

#include "base/clock.h"
#include "base/hash.h"
#include "bench/trial.h"
#include "cli/command.h"
#include "map/geometry.h"
#include "overlay/border.h"
#include "overlay/border_keeper.h"
#include "overlay/labels.h"

namespace kestrel::bench {
namespace {

struct Options {
  std::filesystem::path map;
  uint64_t seed = std::random_device{}();
  size_t calls = 20'000;
  int threads = 16;
  std::vector<std::string> only;
  uint32_t block_segments = overlay::LabelLayout::kBlockSegments;
};

using Layouts = IdVector<RegionId, std::shared_ptr<const overlay::RegionLayout>>;

class OverlayBench {
 public:
  explicit OverlayBench(const Options& options)
      : options_(options), map_(map::Map::open(options.map)), workload_(map_, options.seed) {}

  bool run() {
    fmt::print("map {} segments {} regions {} seed {}\n", map_.id(), map_.segments().size(), map_.regions().size(),
               options_.seed);
    build_layouts();
    // The first snapshot faults its memory in. Later ones reuse it, as in service.
    customize("first_customize_ns", options_.threads, 0);
    if (wanted("customize")) customize("customize_ns", 1, 1);
    customize("parallel_customize_ns", options_.threads, 2);
    customize_top();
    if (wanted("customize")) keep_borders();
    print_memory();
    if (options_.block_segments != 0) label();
    return time_searches();
  }

 private:
  bool wanted(std::string_view name) const {
    return options_.only.empty() || std::ranges::find(options_.only, name) != options_.only.end();
  }

  // Prints the wall time of work on every region, in ns a segment.
  void time_regions(std::string_view name, int threads, const std::function<void(RegionId)>& work) const {
    const Instant start = BootClock::now();
    tbb::task_arena{threads}.execute(
        [&] { tbb::parallel_for(0U, map_.regions().size(), [&](uint32_t index) { work(RegionId{index}); }); });
    fmt::print("{} {:.2f} threads {}\n", name, to_seconds(BootClock::now() - start) * 1e9 / map_.segments().size(),
               threads);
  }

  void build_layouts() {
    layouts_.resize(map_.regions().size());
    time_regions("layout_ns", options_.threads,
                 [this](RegionId region) { layouts_[region] = std::make_shared<overlay::RegionLayout>(map_, region); });
  }

  void customize(std::string_view name, int threads, int minute) {
    speeds_ = workload_.speeds(minute);
    costs_.regions.assign(map_.regions().size(), nullptr);
    time_regions(name, threads, [this](RegionId region) {
      const IdRange<SegmentId> segments = map_.region(region).segments;
      const std::span<const map::Speed> own{speeds_.data() + segments.first.value, segments.size()};
      costs_.regions[region] = overlay::customize(layouts_[region], own);
    });
  }

  void customize_top() {
    const auto layout = std::make_shared<const overlay::TopLayout>(map_);
    IdVector<RegionId, overlay::BorderMeter> meters(map_.regions().size());
    const auto time_top = [&](const std::string& prefix, overlay::Costs& costs) {
      overlay::Borders borders(map_.regions().size());
      time_regions(prefix + "border_ns", 1, [&](RegionId region) {
        borders[region] = std::make_shared<overlay::BorderCosts>(meters[region].measure(*costs.regions[region]));
      });
      const Instant start = BootClock::now();
      tbb::task_arena{1}.execute([&] { costs.top = overlay::customize(layout, borders, costs.top); });
      fmt::print("{}top_customize_ms {:.2f} threads 1\n", prefix, to_seconds(BootClock::now() - start) * 1e3);
    };
    time_top("", costs_);
    overlay::Costs next = costs_;
    for (uint32_t seal = 0; wanted("customize") && seal < 3; ++seal) {
      for (const RegionId region : map_.regions())
        next.regions[region] = overlay::customize(layouts_[region], sealed(region, seal), {}, next.regions[region]);
      time_top("next_", next);
    }
    fmt::print("top_mb {:.1f}\n", static_cast<double>(costs_.top->bytes()) / 1e6);
  }

  // As the regions' owners do.
  void keep_borders() const {
    IdVector<RegionId, std::optional<overlay::BorderKeeper>> keepers(map_.regions().size());
    time_regions("owner_layout_ns", 1, [&](RegionId region) { keepers[region].emplace(map_, region); });
    for (uint32_t seal = 0; seal < 4; ++seal) {
      time_regions(seal == 0 ? "owner_border_ns" : "next_owner_border_ns", 1,
                   [&](RegionId region) { keepers[region]->update(sealed(region, seal), {}, nullptr); });
    }
    double bytes = 0;
    for (const auto& keeper : keepers) bytes += keeper->bytes();
    fmt::print("owner_bytes_a_segment {:.1f}\n", bytes / map_.segments().size());
  }

  // As under live traffic, each seal refreshes another sixth of the region, and has a few jams of its own.
  std::vector<map::Speed> sealed(RegionId region, uint32_t seal) const {
    constexpr uint32_t kSegmentsAJam = 8'000;
    const IdRange<SegmentId> segments = map_.region(region).segments;
    std::vector<map::Speed> speeds{speeds_.data() + segments.first.value, speeds_.data() + segments.last.value};
    for (map::Speed& speed : std::span{speeds}.first(speeds.size() * (seal + 1) / 6)) speed.code -= speed.code / 16;
    for (const SegmentId id : segments) {
      if (mix64(mix64(seal) + id.value) % kSegmentsAJam == 0) speeds[segments.index_of(id)] = map::Speed::from_kmh(5);
    }
    return speeds;
  }

  // Only where a node would.
  void label() {
    IdVector<RegionId, std::shared_ptr<const overlay::LabelLayout>> blocks(map_.regions().size());
    double fixed = 0, snapshot = 0;
    for (const RegionId region : map_.regions()) {
      blocks[region] = std::make_shared<overlay::LabelLayout>(layouts_[region], options_.block_segments);
      if (!blocks[region]->is_worth_labelling()) continue;
      fixed += blocks[region]->bytes();
    }
    for (const auto& [name, threads] : {std::pair{"first_label_ns", options_.threads}, {"label_ns", 1}}) {
      costs_.labels.assign(map_.regions().size(), nullptr);
      time_regions(name, threads, [&](RegionId region) {
        if (blocks[region]->is_worth_labelling())
          costs_.labels[region] = make_labels(blocks[region], costs_.regions[region]);
      });
    }
    for (const auto& labels : costs_.labels) snapshot += labels ? bytes_of(*labels) : 0;
    const double segments = map_.segments().size();
    fmt::print("label_bytes_a_segment layout {:.1f} each_of_2_snapshots {:.1f}\n", fixed / segments,
               snapshot / segments);
  }

  // With its polyline, as a node makes it.
  uint32_t draw_route(const overlay::End& source, const overlay::End& target) {
    if (const auto line = search_.line(costs_, source, target)) return line->time_ms;
    const std::optional<overlay::Route> found = search_.route(costs_, source, target);
    if (!found) return overlay::kNoPath;
    std::vector<Coordinate> points;
    map::append_path_points(map_, found->segments, found->source.offset, found->target.offset, points);
    KESTREL_CHECK(!map::encode_polyline(points).empty());
    return found->time_ms;
  }

  void print_memory() const {
    double layout = costs_.top->layout().bytes(), snapshot = costs_.top->bytes();
    for (const RegionId region : map_.regions()) {
      layout += layouts_[region]->bytes();
      snapshot += costs_.regions[region]->bytes();
    }
    const double segments = map_.segments().size();
    fmt::print("bytes_a_segment {:.1f} layout {:.1f} each_of_2_snapshots {:.1f}\n", (layout + 2 * snapshot) / segments,
               layout / segments, snapshot / segments);
  }

  bool time_searches() {
    const test::Weights weights = workload_.weights(speeds_);
    Trials trials{map_, weights};
    const auto run = [&](std::string_view name, size_t count, const Engine& engine, const std::function<Call()>& draw) {
      if (!wanted(name)) return;
      std::vector<Call> calls(std::max<size_t>(count, 3));
      std::ranges::generate(calls, draw);
      trials.run(name, calls, engine);
    };
    const Engine times = [this](const Call& call) {
      return search_.matrix(costs_, call.sources, call.targets, false).times_ms;
    };
    const Engine lengths = [this](const Call& call) {
      return search_.matrix(costs_, call.sources, call.targets, true).times_ms;
    };
    const Engine route = [this](const Call& call) {
      const std::optional<overlay::Route> found = search_.route(costs_, call.sources.front(), call.targets.front());
      return std::vector{found ? found->time_ms : overlay::kNoPath};
    };
    const size_t calls = options_.calls;
    run("matching", calls, times, [this] { return workload_.matching(); });
    run("matching_distances", calls, lengths, [this] { return workload_.matching(); });
    // The mission has 2 M drivers on 20 M segments, and a third of them are free.
    constexpr uint32_t kSegmentsAFreeDriver = 30;
    for (const auto& [name, engine] : {std::pair{"nearest", times}, {"nearest_distances", lengths}}) {
      if (wanted(name)) trials.run(name, workload_.nearest(calls, kSegmentsAFreeDriver), engine);
    }
    run("scattering", calls / 4, times, [this] { return workload_.scattering(); });
    run("trip", calls * 2, times, [this] { return workload_.trip(); });
    run("trip_distances", calls, lengths, [this] { return workload_.trip(); });
    run("route", calls, route, [this] { return workload_.trip(); });
    const Engine drawn = [this](const Call& call) { return std::vector{draw_route(call.sources[0], call.targets[0])}; };
    run("route_with_line", calls * 5, drawn, [this] { return workload_.trip(); });
    run("10x10", calls / 20, times, [this] { return workload_.dispatch(10, 10); });
    run("10x10_distances", calls / 20, lengths, [this] { return workload_.dispatch(10, 10); });
    run("50x3_distances", calls / 20, lengths, [this] { return workload_.dispatch(50, 3); });
    run("60x20_distances", calls / 100, lengths, [this] { return workload_.dispatch(60, 20); });
    run("wide_30x30_distances", calls / 100, lengths, [this] { return workload_.metro_table(30, 30); });
    run("500x200_distances", calls / 2000, lengths, [this] { return workload_.dispatch(500, 200); });
    run("500x200", calls / 500, times, [this] { return workload_.dispatch(500, 200); });
    run("1000x1000", calls / 2000, times, [this] { return workload_.metro_table(1000, 1000); });
    run("1000x1000_distances", calls / 10'000, lengths, [this] { return workload_.metro_table(1000, 1000); });
    return tbb::task_arena{options_.threads}.execute([&] { return trials.check(); });
  }

  const Options& options_;
  map::Map map_;
  Workload workload_;
  Layouts layouts_;
  IdVector<SegmentId, map::Speed> speeds_;
  overlay::Costs costs_;
  overlay::Search search_;
};

int run(const Options& options) { return OverlayBench{options}.run() ? cli::kExitOk : cli::kExitFailed; }

void add_options(CLI::App& app, Options& options) {
  app.add_option("--map", options.map, "A map from `kestrel map build`")->required();
  app.add_option("--seed", options.seed, "Picks the speeds and the calls; fresh by default");
  app.add_option("--calls", options.calls, "How many matching calls to time; other kinds scale with it")
      ->capture_default_str();
  app.add_option("--threads", options.threads, "For the parallel steps")
      ->check(CLI::PositiveNumber)
      ->capture_default_str();
  app.add_option("--block-segments", options.block_segments, "The largest block; 0 builds no labels")
      ->capture_default_str();
  app.add_option("--only", options.only, "Time only these, such as customize,matching,trip,route")->delimiter(',');
}

const cli::Command kOverlay{"overlay", "Time customization and searches on one map", add_options, run};

}  // namespace
}  // namespace kestrel::bench
