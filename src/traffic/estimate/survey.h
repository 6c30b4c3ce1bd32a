// Cuts queues into short cells, and describes each by pooling what the cars on it and around it have done.
#pragma once

#include <array>
#include <span>
#include <vector>

#include "traffic/estimate/pool.h"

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

  Survey(const map::Map& map, RegionId region, const Corridors& corridors, const Spells& spells);

  // Takes what Spells::review returned, and replaces the last survey.
  void take(std::span<const Spell> reviewed);
  size_t cell_count() const { return cells_.size(); }
  size_t queue_count() const { return runs_.size(); }
  std::span<const Trace> traces(size_t queue) const { return runs_[queue].traces; }
  float weight_beside(size_t queue) const { return runs_[queue].weight_beside; }
  // Turns to one queue, and returns its cells in driving order.
  std::span<const Cell> open(size_t queue);
  // Takes one of the open queue's cells.
  Description describe(const Cell& cell) const;

 private:
  // From a cell to one that a turn off its corridor leads to.
  struct Corner {
    uint32_t from = 0;
    uint32_t to = 0;
    // What lies beyond it, and before it.
    Pool onward;
    Pool backward;
  };
  // A queue's cells, and its places in `corners_` and in `entries_`.
  struct Run {
    uint32_t first = 0;
    uint32_t end = 0;
    float weight = 0;
    float weight_beside = 0;
    std::span<const Trace> traces;
    std::span<Corner> exits;
    std::span<Corner*> entries;
  };
  using Windows = std::array<Pool, kWindows>;

  void add_cells(const Queue& queue);
  void add_traces(const Queue& queue, const Run& run);
  void add_held_cars(std::span<const Trace*> held, const Run& run);
  uint32_t cell_at(const Run& run, float at_m) const;
  void find_corners();
  void pool(const Run& run);
  void tell_corners(const Run& run);

  const map::Map& map_;
  IdRange<SegmentId> segments_;
  const Corridors& corridors_;
  const Spells& spells_;
  Queues queues_;
  std::vector<Run> runs_;
  std::vector<Cell> cells_;
  // What is on each cell.
  std::vector<Pool> pools_;
  // In order of where they are from, and of where they lead.
  std::vector<Corner> corners_;
  std::vector<Corner*> entries_;
  // For each cell of the open queue.
  const Run* open_ = nullptr;
  std::vector<Windows> windows_;
  // The first cell on each segment, plus one, or 0.
  std::vector<uint32_t> first_cells_;
};

}  // namespace kestrel::traffic
