// `kestrel_bench rivals`: the overlay beside the designs in experiments/, on one thread. They take turns on the same
// weights and the same calls, and each round has new ones.
#include <tbb/parallel_for.h>
#include <tbb/task_arena.h>

#include <random>

#include "bench/trial.h"
#include "cli/command.h"
#include "experiments/cch/cch.h"
#include "experiments/crp/crp.h"

namespace kestrel::bench {
namespace {

using experiments::Rival;

struct Options {
  std::filesystem::path map;
  uint64_t seed = std::random_device{}();
  size_t calls = 3000;
  int rounds = 3;
  std::vector<std::string> engines{"overlay", "cch", "crp"};
  std::vector<uint32_t> crp_cells{16, 64, 256, 1024, 4096, 16'384, 65'536, 262'144};
};

// The product, in its rivals' clothes.
class Overlay final : public Rival {
 public:
  explicit Overlay(const map::Map& map)
      : top_(std::make_shared<overlay::TopLayout>(map)), layouts_(map.regions().size()) {
    tbb::parallel_for(0U, map.regions().size(), [&](uint32_t index) {
      layouts_[RegionId{index}] = std::make_shared<overlay::RegionLayout>(map, RegionId{index});
    });
  }

  void customize(experiments::Weights weights) override {
    costs_ = {};
    overlay::Borders borders;
    tbb::task_arena{1}.execute([&] {
      for (const auto& layout : layouts_) {
        const auto own = weights.subspan(layout->segments().first.value, layout->segments().size());
        costs_.regions.add(overlay::customize(layout, own));
        borders.add(std::make_shared<overlay::BorderCosts>(border_costs(*costs_.regions.back())));
      }
      costs_.top = overlay::customize(top_, borders);
    });
  }

  std::vector<uint32_t> times_to(std::span<const overlay::End> sources, const overlay::End& target) override {
    return search_.matrix(costs_, sources, {&target, 1}, false).times_ms;
  }

  size_t layout_bytes() const override { return top_->bytes() + total_bytes(layouts_); }
  size_t snapshot_bytes() const override { return costs_.top->bytes() + total_bytes(costs_.regions); }

 private:
  static size_t total_bytes(const auto& parts) {
    size_t total = 0;
    for (const auto& part : parts) total += part->bytes();
    return total;
  }

  std::shared_ptr<const overlay::TopLayout> top_;
  IdVector<RegionId, std::shared_ptr<const overlay::RegionLayout>> layouts_;
  overlay::Costs costs_;
  overlay::Search search_;
};

// Leaves out the time that this thread waits for a core.
double cpu_seconds_of(const std::function<void()>& work) {
  const auto now = [] {
    timespec time{};
    clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
    return time.tv_sec + time.tv_nsec / 1e9;
  };
  const double start = now();
  work();
  return now() - start;
}

class RivalsBench {
 public:
  explicit RivalsBench(const Options& options)
      : options_(options), map_(map::Map::open(options.map)), workload_(map_, options.seed) {}

  bool run() {
    fmt::print("map {} segments {} seed {}\n", map_.id(), map_.segments().size(), options_.seed);
    weights_ = workload_.weights(workload_.speeds(0));
    for (const std::string& name : options_.engines) add_engine(name);
    warm_up();
    bool is_right = true;
    for (int round = 1; round <= options_.rounds; ++round) {
      Trials trials{map_, weights_};
      time_customization(round);
      is_right &= time_calls("matching", options_.calls, trials, [this] { return workload_.matching(); });
      is_right &= time_calls("trip", options_.calls * 2, trials, [this] { return workload_.trip(); });
      is_right &= trials.check();
    }
    return is_right;
  }

 private:
  // Its first customization is not timed, since it faults the memory in.
  void add_engine(const std::string& name) {
    std::unique_ptr<Rival> engine = name == "cch"   ? experiments::make_cch(map_)
                                    : name == "crp" ? experiments::make_crp(map_, options_.crp_cells)
                                                    : std::make_unique<Overlay>(map_);
    engine->customize(std::span{std::as_const(weights_)});
    const double segments = map_.segments().size();
    fmt::print("{}_bytes_a_segment layout {:.1f} snapshot {:.1f}\n", name, engine->layout_bytes() / segments,
               engine->snapshot_bytes() / segments);
    engines_.emplace_back(name, std::move(engine));
  }

  // Some searches learn from past calls how far to look.
  void warm_up() {
    for (size_t i = 0; i < options_.calls; ++i) {
      for (const Call& call : {workload_.matching(), workload_.trip()}) {
        for (const auto& engine : engines_) engine.second->times_to(call.sources, call.targets.front());
      }
    }
  }

  void time_customization(int minute) {
    std::ranges::copy(workload_.weights(workload_.speeds(minute)), weights_.begin());
    for (const auto& engine : engines_) {
      const double seconds = cpu_seconds_of([&] { engine.second->customize(std::span{std::as_const(weights_)}); });
      fmt::print("{}_customize_cpu_ns {:.1f}\n", engine.first, seconds * 1e9 / map_.segments().size());
    }
  }

  // Returns whether all engines gave the same answer to every call.
  bool time_calls(std::string_view kind, size_t count, Trials& trials, const std::function<Call()>& draw) {
    std::vector<Call> calls(count);
    std::ranges::generate(calls, draw);
    std::vector<std::vector<uint32_t>> answers;
    for (const auto& engine : engines_) {
      std::vector<uint32_t>& all = answers.emplace_back();
      all.reserve(count * calls.front().sources.size());
      const Engine answer = [&](const Call& call) {
        std::vector<uint32_t> times = engine.second->times_to(call.sources, call.targets.front());
        all.insert(all.end(), times.begin(), times.end());
        return times;
      };
      const std::string name = fmt::format("{}_{}", engine.first, kind);
      fmt::print("{}_cpu_us {:.1f}\n", name, cpu_seconds_of([&] { trials.run(name, calls, answer); }) * 1e6 / count);
    }
    const bool agree = std::ranges::adjacent_find(answers, std::not_equal_to{}) == answers.end();
    fmt::print("{}_answers {} {}\n", kind, answers.front().size(), agree ? "agree" : "DIFFER");
    return agree;
  }

  const Options& options_;
  map::Map map_;
  Workload workload_;
  test::Weights weights_;
  std::vector<std::pair<std::string, std::unique_ptr<Rival>>> engines_;
};

int run(const Options& options) {
  Options sorted = options;
  std::ranges::sort(sorted.crp_cells);
  return RivalsBench{sorted}.run() ? cli::kExitOk : cli::kExitFailed;
}

void add_options(CLI::App& app, Options& options) {
  app.add_option("--map", options.map, "A map from `kestrel map build`")->required();
  app.add_option("--seed", options.seed, "Picks the speeds and the calls; fresh by default");
  app.add_option("--calls", options.calls, "Matching calls a round; there are twice as many trips")
      ->check(CLI::PositiveNumber)
      ->capture_default_str();
  app.add_option("--rounds", options.rounds, "How often the engines take turns")->capture_default_str();
  app.add_option("--engines", options.engines, "Which to time")
      ->delimiter(',')
      ->check(CLI::IsMember(options.engines))
      ->capture_default_str();
  app.add_option("--crp-cells", options.crp_cells, "The most junctions of a cell on each of crp's levels")
      ->delimiter(',')
      ->capture_default_str();
}

const cli::Command kRivals{"rivals", "Time the overlay beside the designs that lost to it", add_options, run};

}  // namespace
}  // namespace kestrel::bench
