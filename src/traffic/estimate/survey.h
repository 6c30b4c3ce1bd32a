// Cuts queues into short cells, and describes each by pooling what the cars on it and around it have done.
#pragma once

#include <array>
#include <mutex>
#include <span>
#include <vector>

#include "traffic/estimate/pool.h"
#include "traffic/sparse_array.h"

namespace kestrel::traffic {

// Borrows its arguments.
class Survey {
 public:
  // Part of one segment, which is counted from the region's first.
  struct Cell {
    uint32_t index = 0;
    // Where it begins, along its corridor and along its segment.
    float from_m = 0;
    float along_m = 0;
    float length_m = 0;
    uint32_t queue = 0;
    // Whether a held car is on it, or got away from it.
    bool has_car = false;
  };
  // The roads that are pooled for a cell: itself, its corridor either way, the roads that leave that ahead, and those
  // that join it behind.
  enum Window : uint8_t { kHere, kJustAhead, kAhead, kJustBehind, kBehind, kExits, kEntries, kWindows };
  static constexpr size_t kRoadFacts = 16;
  struct Description {
    // Roughly the logarithm of each sum in each window, and of the facts about the road. All are from 0 to 16.
    alignas(32) std::array<float, size_t{kWindows} * Pool::kSums + kRoadFacts> inputs;
    // The time that the held cars around have spent, over the distance that they have gained.
    float measured_s_per_m = 0;
    // The bounds that this sets on what a car loses here. The lower one is 0 unless cars plainly stand in line.
    float least_s_per_m = 0;
    float most_s_per_m = 0;
  };

  class View;

  Survey(const map::Map& map, const Corridors& corridors, const Spells& spells);

  // Takes the spells that are on a road, and replaces the last survey. Nothing is pooled until a view needs it.
  void take(std::span<const Spell* const> reviewed);
  size_t queue_count() const { return runs_.size(); }
  const Queue& queue(size_t number) const { return runs_[number].queue; }
  // In driving order.
  std::span<const Cell> cells(size_t queue) const { return cells_of(runs_[queue]); }
  std::span<const Cell> all_cells() const { return cells_; }
  void load_ahead(size_t queue) const;

 private:
  // From a cell onto a segment that leaves its corridor.
  struct Turn {
    uint32_t cell = 0;
    uint32_t onto = 0;
  };
  // From a cell to one that a turn off its corridor leads to, or comes from.
  struct Corner {
    auto operator<=>(const Corner&) const = default;

    uint32_t cell = 0;
    uint32_t other = 0;
    // It has the same number from either side.
    uint32_t number = 0;
  };
  // A queue, its places in `cells_`, and by Corridors::Way its corners.
  struct Run {
    Queue queue;
    uint32_t first = 0;
    uint32_t end = 0;
    std::array<std::span<const Corner>, 2> corners;
  };
  // Each queue's are made when first needed.
  struct Pools {
    // By cell.
    HugeVector<Pool> here;
    // By Corridors::Way and corner: what the queue round that corner sees of the corner's own.
    std::array<HugeVector<Pool>, 2> own;
    // Likewise, with what lies round one more corner.
    std::array<HugeVector<Pool>, 2> all;
    // By queue. The first stands for `here` too.
    std::vector<std::once_flag> has_own;
    std::vector<std::once_flag> has_all;
  };

  std::span<const Cell> cells_of(const Run& run) const { return {cells_.data() + run.first, run.end - run.first}; }
  void add_run(const Queue& queue);
  void add_turns(const Run& run, std::vector<Turn>& turns) const;
  void find_corners(std::span<const Turn> turns);
  // Any thread may call these two.
  void need_own(size_t queue) const;
  const Pool& beyond(const Corner& corner, Corridors::Way way, bool looks_further) const;
  void make_own(const Run& run) const;
  void make_all(const Run& run) const;
  // Calls take(cell's place in the queue, sums) with what lies round the corners that way from each cell.
  void pool_corners(const Run& run, Corridors::Way way, bool looks_further, auto take) const;
  void add_traces(const Run& run, std::span<Pool> pools) const;
  void add_held_cars(std::span<const Trace*> held, const Run& run, std::span<Pool> pools) const;

  const map::Map& map_;
  const Corridors& corridors_;
  const Spells& spells_;
  Queues queues_;
  std::vector<Run> runs_;
  std::vector<Cell> cells_;
  // By Corridors::Way, in order.
  std::array<std::vector<Corner>, 2> corners_;
  mutable Pools pools_;
  // The cell at the start of each segment, plus one, or 0.
  SparseArray<uint32_t> first_cells_;
};

// Describes the cells of one queue at a time. Borrows the survey. Each thread needs its own.
class Survey::View {
 public:
  explicit View(const Survey& survey) : survey_(survey) {}

  void open(size_t queue);
  // Takes one of the open queue's cells.
  Description describe(const Cell& cell) const;

 private:
  const Survey& survey_;
  // By cell.
  std::vector<std::array<Pool, kWindows>> windows_;
};

}  // namespace kestrel::traffic
