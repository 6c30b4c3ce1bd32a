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

  // Takes what Spells::review returned, and replaces the last survey. Nothing is pooled until a view needs it.
  void take(std::span<const Spell> reviewed);
  size_t queue_count() const { return runs_.size(); }
  const Queue& queue(size_t number) const { return runs_[number].queue; }
  // In driving order.
  std::span<const Cell> cells(size_t queue) const { return cells_of(runs_[queue]); }
  std::span<const Cell> all_cells() const { return cells_; }

 private:
  // From a cell to one that a turn off its corridor leads to, or comes from.
  struct Corner {
    auto operator<=>(const Corner&) const = default;

    uint32_t cell = 0;
    uint32_t other = 0;
  };
  // A queue, its places in `cells_`, and by Corridors::Way its corners.
  struct Run {
    Queue queue;
    uint32_t first = 0;
    uint32_t end = 0;
    std::array<std::span<const Corner>, 2> corners;
  };
  // What is on a cell, and by Corridors::Way what lies beyond it in its queue.
  struct Pooled {
    Pool here;
    std::array<Pool, 2> far;
  };
  struct PooledRun {
    std::once_flag is_made;
    std::vector<Pooled> cells;
  };

  std::span<const Cell> cells_of(const Run& run) const { return {cells_.data() + run.first, run.end - run.first}; }
  void add_run(const Queue& queue);
  void find_corners();
  // Any thread may call these two.
  std::span<const Pooled> pooled(size_t queue) const;
  // What a car that turns into a cell finds on it and ahead, or what one that turns out of it has left behind.
  Pool seen_from(uint32_t cell, Corridors::Way way) const;
  std::vector<Pooled> pool(const Run& run) const;
  void add_traces(const Run& run, std::span<Pooled> pools) const;
  void add_held_cars(std::span<const Trace*> held, const Run& run, std::span<Pooled> pools) const;

  const map::Map& map_;
  const Corridors& corridors_;
  const Spells& spells_;
  Queues queues_;
  std::vector<Run> runs_;
  std::vector<Cell> cells_;
  // By Corridors::Way, in order.
  std::array<std::vector<Corner>, 2> corners_;
  // By queue.
  mutable std::vector<PooledRun> pooled_;
  // The first cell on each segment, plus one, or 0.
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
