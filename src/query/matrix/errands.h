#pragma once

#include "query/matrix/drop_off.h"
#include "query/matrix/pair_times.h"

namespace kestrel::query {

// The `via` of a matrix's sources: the points that a driver must visit before it can go to any target.
//
// A row's time is that of a Route through them with `continueStraight`, as both use the same stops and the same choice
// among them. Each way to leave the last one is a further source of the matrix's own search, so the targets are
// searched from once. Borrows the costs and the request.
class Errands {
 public:
  // Null if no source has a `via`. It adds those further sources to `sources`, and starts each driver who is just past
  // its first stop at that stop.
  static std::unique_ptr<Errands> of(const overlay::Costs& costs, const v1::MatrixRequest& request,
                                     std::span<const map::Pin> pins, std::span<map::Snap> drivers, Side& sources);
  Errands(const map::Map& map, const v1::MatrixRequest& request, const map::SnapRule& rule)
      : map_(map), request_(request), rule_(rule) {}

  // Call it before solving.
  void plan_legs(const overlay::Costs& costs, bool measures);
  // These two work as a Job's do, and solve the matrix's own search too.
  bool solve_here(const overlay::Costs& costs, overlay::Search& search, PairTimes& own);
  net::Task<Result<>> solve(AcrossRegions& regions, PairTimes& own);
  void append_places(std::vector<Coordinate>& places) const;

  // Those that have a `via`, whose own rows are of no use.
  std::span<const uint32_t> sources() const { return span_of(sources_); }
  // The source must have a `via`.
  std::span<const Stop> stops_of(int source) const { return errand_of(source).stops; }

  // The rest is for once it is solved. This gives a matrix of all those sources the rows of the request, with no
  // dwells. Its other arguments are those of PairTimes::take.
  void fold_into(overlay::Matrix& matrix, const snapshot::PlaceIndex* places, std::vector<Coordinate>& passed);
  // Lists the points that are moved or far from their roads, on the way to any target.
  void list_points(v1::MatrixResponse& response) const;
  // Both are for a source that has a `via` and is itself on the map. The first is empty if its points are all placed.
  std::string why_unplaced(int source) const;
  std::string why_unreachable(int source) const;

 private:
  // The best way to one stop.
  struct Way {
    std::optional<Arrival> arrival;
    uint64_t length_cm = 0;
    // The index of the stop before.
    size_t from = 0;
  };
  struct Errand {
    DropOff drop_off() const { return {driver, stops}; }
    std::span<const Stop> first_stops() const { return std::ranges::equal_range(stops, 0, {}, &Stop::point); }

    int source = 0;
    map::Snap driver;
    // The stops are in the order of their points.
    std::span<Stop> stops;
    // This has the best way that has been found to each stop, at the stop's index.
    std::span<Way> ways;
    MovedPoints moved;
    // These count its points and the stops of the last one. Both are 0 if it or any point is off the map.
    size_t points = 0;
    size_t exits = 0;
    // The first of the further sources, which are those stops.
    size_t first_row = 0;
    // Whether it is a plain and held DropOff, and then what that has found.
    bool is_drop_off = false;
    std::optional<overlay::ChosenStop> best;
    // For each point, from each stop of the one before it to each of its own. A DropOff gets them only if it fails.
    std::vector<PairTimes> legs;
    // The first of those has a row for the driver. If this is set, it has one before that for each stop, as start_for()
    // gives them, and the driver's own stands for the later passes.
    bool has_row_a_stop = false;
    // The last stop of each way that a target is reached by. Before version 7 of placing it has only the first.
    ShortList<size_t, 2> chosen;
  };

  void add_rows(Errand& errand, Side& sources) const;
  // Whether some position of the driver may not go to this first stop, as it is at another way to pass that point.
  bool is_made_earlier(const Errand& errand, const Stop& stop) const;
  // Whether a DropOff, which knows nothing of that, may have found its best from such a position.
  bool may_be_later_pass(const Errand& errand) const;
  void add_legs(const overlay::Costs& costs, Errand& errand) const;
  // Takes the times of the matrix's own search. One that fails gets its legs.
  void solve_drop_offs(const overlay::Costs& costs, overlay::Search& search, std::span<const uint32_t> times_ms);
  static void take_best(Errand& errand);
  void find_places_passed(const Errand& errand, const snapshot::PlaceIndex& places,
                          std::vector<Coordinate>& passed) const;
  void find_ways(Errand& errand, overlay::Matrix& whole, const snapshot::PlaceIndex* places,
                 std::vector<Coordinate>& passed) const;
  void fold_row(Errand& errand, overlay::Matrix& matrix) const;
  const Errand& errand_of(int source) const;

  const map::Map& map_;
  const v1::MatrixRequest& request_;
  const map::SnapRule& rule_;
  // The errands are sorted by source, so that errand_of() can use a binary search.
  std::vector<Errand> errands_;
  ShortList<uint32_t, 16> sources_;
  // These two hold those of all errands.
  Stops stops_;
  std::vector<Way> ways_;
  // The drop-offs' ways rest on these.
  std::vector<RegionId> regions_;
  bool measures_ = false;
};

// The sum of the dwells at a source's `via`.
int64_t dwell_ms_of(const v1::Point& source);
// Adds that to each time of its row. The range is one of the driving alone, so it moves by as much.
void add_dwells(const v1::MatrixRequest& request, v1::MatrixResponse& response);

}  // namespace kestrel::query
