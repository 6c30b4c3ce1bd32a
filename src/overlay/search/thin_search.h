#pragma once

#include <vector>

#include "overlay/labels/fan_lengths.h"
#include "overlay/labels/near_search.h"
#include "overlay/search/fan_search.h"
#include "overlay/search/path_tree.h"
#include "overlay/search/trip_search.h"

namespace kestrel::overlay {

// A matrix with few rows or few columns, such as a matching call's: one fan from each end on its narrow side. Lengths
// to one target come from the tree of its paths. Other pairs whose paths matter are searched again as trips. Borrows
// its arguments.
class ThinSearch {
 public:
  ThinSearch(Arena& arena, TripSearch& trips) : arena_(arena), trips_(trips) {}

  // Takes and fills in `matrix` as search_table() does.
  void run(const Costs& costs, std::span<const End> sources, std::span<const End> targets, Matrix& matrix);
  // Does the same with lengths, by one fan to each target.
  void measure_each(const Costs& costs, std::span<const End> sources, std::span<const End> targets, Matrix& matrix);
  // For one pair's time, if labels can tell it. The path then stays in its region.
  bool time_by_labels(const Costs& costs, const End& source, const End& target, uint32_t& time) {
    return by_labels_.run(costs, {&source, 1}, target, {&time, 1}) && time != kNoPath;
  }
  // Returns the times to the stops, by one fan. They are exact for those that may be Search::best_stop, and for the
  // others no less than is true.
  std::span<const uint32_t> time_stops(const Costs& costs, const End& source, std::span<const TimedEnd> stops);
  // After that, for the time of the best stop. False if it is too long for this to tell much.
  bool add_regions_within(uint32_t time, std::vector<RegionId>& regions);
  NearSearch& near() { return near_; }

 private:
  // The matrix as seen from its narrow side.
  struct Fans {
    size_t pair(size_t one, size_t other) const {
      return by == kExits ? one * many.size() + other : other * few.size() + one;
    }

    Boundary by = kExits;
    std::span<const End> few;
    std::span<const End> many;
  };

  void measure(const Costs& costs, std::span<const End> sources, const End& target, Matrix& matrix);
  // Gives the times and lengths that labels can tell.
  void measure_by_labels(const Costs& costs, std::span<const End> sources, const End& target, Matrix& matrix);
  // Those that are on the map and have no time, with the others left empty. None at all if there are no such.
  std::span<const End> without_times(std::span<const End> ends, std::span<const uint32_t> times);
  // For those of `sources` that are not left empty.
  void measure_tree(const Costs& costs, std::span<const End> sources, const End& target, Matrix& matrix);
  // Fills in the times, and returns the regions that the paths may pass through.
  std::vector<RegionId> search_fans(const Costs& costs, const Fans& fans, Matrix& matrix);
  // Fills in the times that labels can tell. Returns the many ends, with those that have their times left empty.
  std::span<const End> search_labels(const Costs& costs, const Fans& fans, size_t one, Matrix& matrix);
  // Fills times_: first as far as the horizon guesses, and again for the ends that lie beyond. Calls
  // after(limit) after each search.
  void search_fan(const Costs& costs, const End& one, Boundary by, std::span<const End> many, const auto& after);

  Arena& arena_;
  TripSearch& trips_;
  FanSearch fan_{arena_};
  PathTree tree_{fan_, arena_};
  LabelFan by_labels_{arena_};
  FanLengths lengths_by_labels_{by_labels_};
  NearSearch near_{*by_labels_.gate_room, arena_};
  Horizon horizon_;
  // Only the best stop has to be reached, and that seldom takes a detour.
  Horizon to_stops_{500};
  std::vector<uint32_t> times_;
  std::vector<End> beyond_;
  std::vector<End> untold_;
  Matrix column_;
  Matrix rest_;
};

}  // namespace kestrel::overlay
