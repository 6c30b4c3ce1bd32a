// Makes a region's usual speeds from its table. The model is
//
//   a road's mean  x  the hour of its kind of road in the region  x  its flow's hour  x  its own hour
//
// The first three are fitted together, so a road that is driven only in the rush does not pass for a slow one, and an
// hour in which only slow roads are driven does not pass for a rush. Each leans on the one before where it has little
// to go by. journal/week-table.md gives the reasons for the weights.
#pragma once

#include "history/table.h"
#include "history/usual.h"

namespace kestrel::history {

// `weeks` says how many of each weekday the table rests on. Works in the caller's TBB arena.
UsualWeek fit_week(const map::Map& map, RegionId region, const Table& table, float weeks);

// A stored table has at most so many sums with a road and an hour. Each takes 20 bytes in memory.
constexpr size_t most_timed_sums(size_t segments) { return (size_t{1} << 20) + segments / 2; }

// Notices the roads that have changed, as with road works, from lone passages that come in the order of their times.
// Such a road would otherwise pass its change on to its flow's hours. An owner that starts anew needs a few passages.
class ChangeWatch {
 public:
  // Takes a passage's time as a multiple of the usual one. Returns what it counts for in its flow's hours.
  float weigh(uint32_t road, float multiple);

 private:
  // For each road, how many passages in a row were much slower than usual, or if negative much quicker.
  std::vector<int8_t> runs_;
};

// Takes the hours off the passages that a driver made alone, so that no stored sum says when a lone car drove on a
// road. Then, while over `most` sums have an hour, does the same for the roads that keep best to their flows' rhythms.
//
// Each such passage is added once to its road, as if driven at the mean, and once to its flow's hour. `usual` must have
// been fitted with the table, so that a fit of the result gives nearly the same speeds. Returns whether
// it has folded any.
bool fold(const map::Map& map, RegionId region, const UsualWeek& usual, size_t most, Table& table,
          ChangeWatch* watch = nullptr);

}  // namespace kestrel::history
