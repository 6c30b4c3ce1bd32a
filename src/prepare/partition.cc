#include "prepare/partition.h"

#include <tbb/parallel_invoke.h>

#include <cmath>
#include <memory>
#include <mutex>

#include "prepare/bisect.h"
#include "prepare/cut_graph.h"
#include "prepare/part_metros.h"
#include "prepare/strays.h"

namespace kestrel::prepare {
namespace {

constexpr uint32_t kMinParallelNodes = 1000;

struct Tree {
  uint32_t junction_count = 0;
  bool is_region = false;
  std::array<std::unique_ptr<Tree>, 2> children;
};

// What the cells above have left to be decided.
enum class Stage { kPartingMetros, kSizingRegions, kWithinRegion };

class Partitioner {
 public:
  Partitioner(const map::RoadNetwork& network, const BuildOptions& options)
      : network_(network),
        options_(options),
        out_degree_(network.junctions.size()),
        total_work_(work_of(network.junctions.size())) {
    for (const map::Segment& segment : network.segments) ++out_degree_[segment.tail];
    partition_.order.resize(network.junctions.size());
  }

  Partition run(CutGraph graph) && {
    add_cells(*divide_from(Profile::kCar, std::move(graph)), JunctionId{0});
    return std::move(partition_);
  }

 private:
  // Takes the graph of a profile and all later ones. Each keeps its range of junction ids.
  std::unique_ptr<Tree> divide_from(Profile profile, CutGraph graph) {
    const IdRange<JunctionId> own = network_.junctions_of(profile);
    if (own.size() == graph.size()) return divide_profile(std::move(graph), own.first);
    const Profile next = kProfiles.at(static_cast<size_t>(profile) + 1);
    if (own.empty()) return divide_from(next, std::move(graph));
    std::vector<Side> sides(graph.size());
    std::ranges::transform(graph.junctions, sides.begin(),
                           [&](JunctionId id) { return own.contains(id) ? kLeft : kRight; });
    auto tree = std::make_unique<Tree>(Tree{.junction_count = graph.size()});
    std::array<CutGraph, 2> halves = std::exchange(graph, {}).split(sides);
    tree->children[kLeft] = divide_profile(std::move(halves[kLeft]), own.first);
    tree->children[kRight] = divide_from(next, std::move(halves[kRight]));
    return tree;
  }

  std::unique_ptr<Tree> divide_profile(CutGraph graph, JunctionId first) {
    metros_ = find_metros(graph);
    std::vector<MetroId> all;
    for (const MetroId id : metros_.centres.ids()) all.push_back(id);
    return divide(std::move(graph), first, Stage::kPartingMetros, all);
  }

  // Makes the cells of `graph`, whose junctions get the ids from `first` on.
  std::unique_ptr<Tree> divide(CutGraph graph, JunctionId first, Stage stage, const std::vector<MetroId>& metros) {
    auto tree = std::make_unique<Tree>(Tree{.junction_count = graph.size()});
    if (stage == Stage::kPartingMetros && metros.size() == 1) stage = Stage::kSizingRegions;
    if (stage == Stage::kSizingRegions && fits_region(graph)) {
      tree->is_region = true;
      stage = Stage::kWithinRegion;
    }
    if (stage == Stage::kWithinRegion && graph.size() <= std::max(1U, options_.leaf_junctions)) {
      std::ranges::copy(graph.junctions, &partition_.order[first]);
      return tree;
    }
    Parting parting = stage == Stage::kPartingMetros ? part_metros(graph, metros_, metros) : Parting{bisect(graph)};
    if (stage == Stage::kSizingRegions) settle_strays(graph, parting.sides);
    std::array<CutGraph, 2> halves = graph.split(parting.sides);
    graph = {};
    const std::array firsts{first, JunctionId{first.value + halves[kLeft].size()}};
    const auto descend = [&](Side side) {
      tree->children[side] = divide(std::move(halves[side]), firsts[side], stage, parting.groups[side]);
    };
    if (tree->junction_count >= kMinParallelNodes) {
      report(tree->junction_count, halves[kLeft].size(), halves[kRight].size());
      tbb::parallel_invoke([&] { descend(kLeft); }, [&] { descend(kRight); });
    } else {
      descend(kLeft);
      descend(kRight);
    }
    return tree;
  }

  bool fits_region(const CutGraph& graph) const {
    uint64_t segments = 0;
    for (const JunctionId junction : graph.junctions) segments += out_degree_[junction];
    return segments <= options_.region_segments || graph.size() == 1;
  }

  // Roughly what it costs to divide a graph down to the size where progress is no longer reported.
  static double work_of(double nodes) { return nodes < kMinParallelNodes ? 0 : nodes * std::log(nodes); }

  void report(uint32_t nodes, uint32_t left, uint32_t right) {
    const std::lock_guard lock{progress_mutex_};
    work_done_ += work_of(nodes) - work_of(left) - work_of(right);
    options_.progress("cutting cells", std::min(1.0, work_done_ / total_work_));
  }

  CellId add_cells(const Tree& tree, JunctionId first) {
    const CellId id = partition_.cells.add({.junctions = {first, JunctionId{first.value + tree.junction_count}}});
    if (tree.is_region) partition_.regions.push_back(id);
    if (!tree.children[kLeft]) return id;
    const CellId left = add_cells(*tree.children[kLeft], first);
    const CellId right = add_cells(*tree.children[kRight], partition_.cells[left].junctions.last);
    partition_.cells[id].left = left;
    partition_.cells[id].right = right;
    return id;
  }

  const map::RoadNetwork& network_;
  const BuildOptions& options_;
  IdVector<JunctionId, uint32_t> out_degree_;
  Metros metros_;
  Partition partition_;
  std::mutex progress_mutex_;
  double total_work_;
  double work_done_ = 0;
};

}  // namespace

Partition partition(const map::RoadNetwork& network, const BuildOptions& options) {
  options.progress("cutting cells", 0);
  return Partitioner{network, options}.run(CutGraph::of(network));
}

}  // namespace kestrel::prepare
