// Exact travel times, distances and routes under one snapshot's costs.
//
// A pair's time is the least over its source's and its target's positions. Where several paths take that time, one of
// them is the pair's path, by a rule that looks only at the cells and the weights (search/crossing.h). So a pair has
// the same time and the same length in every call, whichever regions are held and whichever ends are labels.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "map/tolls.h"
#include "overlay/costs.h"

namespace kestrel::overlay {

enum class Direction : uint8_t { kFromSource, kToTarget };

// Stands in for a point on a node that does not hold the point's region: the costs from a source to its region's
// exits, or from its region's entries to a target. Good only under the snapshot that it was made under.
struct Label {
  std::string to_bytes() const;
  // Fails unless the bytes are of this version and fit the map.
  static Result<Label> from_bytes(const map::Map& map, std::string_view bytes);
  bool operator==(const Label&) const = default;

  RegionId region;
  Direction direction = Direction::kFromSource;
  std::vector<uint32_t> times_ms;
  // This is empty unless lengths were asked for.
  std::vector<uint64_t> lengths_cm;
};

// A source or a target: positions that all lie in one held region, or else a label. Borrows either.
// With neither, it is a point off the map, and has no paths.
struct End {
  std::span<const map::Position> positions;
  // Must have the end's direction, and lengths if the call gives lengths. A label knows nothing of paths that stay
  // inside its region, so a pair within one region is exact only if both its ends are positions.
  const Label* label = nullptr;
  // Roughly where the end is. It lets a search guess how far to look, which saves time and never changes an answer.
  std::optional<Coordinate> place;
};

struct Matrix {
  // A row a source and a column a target; kNoPath where there is none.
  std::vector<uint32_t> times_ms;
  // Likewise, if asked for; 0 where there is no path.
  std::vector<uint64_t> lengths_cm;
  // Ascending: the ends' regions and all that the paths pass through, maybe with others that are
  // no farther from an end than the longest time, if that is within an hour.
  std::vector<RegionId> regions;
};

// A stretch of a route inside a region that is not held, or whose end was a label.
struct Gap {
  RegionId region;
  // The segment driven just before the stretch; none if the stretch starts at the source.
  SegmentId entry;
  // The stretch's last segment; none if the stretch ends at the target.
  SegmentId exit;
  // The stretch belongs before this element of Route::segments. Gaps at one place are in driving order.
  uint32_t at = 0;
};

struct Route {
  // The time and the length are those of the whole route, including its gaps.
  uint32_t time_ms = 0;
  uint64_t length_cm = 0;
  // The positions used. For a label, the segment is none until the gap is filled.
  map::Position source;
  map::Position target;
  // The segments are in driving order, from the source's to the target's. There is only one if the trip stays on it.
  std::vector<SegmentId> segments;
  // The gaps are in driving order.
  std::vector<Gap> gaps;
  // Ascending: exactly the regions that the route touches.
  std::vector<RegionId> regions;
};

// A route without its segments.
struct RouteLine {
  uint32_t time_ms = 0;
  uint64_t length_cm = 0;
  // The polyline is encoded as in map::Line.
  std::string polyline;
  std::vector<Coordinate> passed;
  std::vector<RegionId> regions;
  std::vector<map::TollRun> tolls;
};

// A stretch is what fills a gap.
struct Stretch {
  std::vector<SegmentId> segments;
  // The position used, if the gap starts at the source or ends at the target.
  map::Position position;
};

// Puts one stretch for each of the route's gaps in its place, and leaves no gaps. The route then has its whole
// length, even if its labels had no lengths.
void splice(const map::Map& map, Route& route, std::span<const Stretch> stretches);

// A single trip that is about to be searched, by the first segment of each end.
struct ComingTrip {
  SegmentId source;
  SegmentId target;
  bool needs_path = false;
};

// Which trips are looked for beside the fastest.
struct Detours {
  static constexpr size_t kMostPlateaus = 16;

  // The search looks inside this region, and sees only the borders of the others.
  RegionId region;
  uint32_t fastest_ms = 0;
  uint32_t limit_ms = 0;
};

// A stretch that the fastest ways from a source and those to a target both follow. A trip by a long one has no detour.
// It may be longer than is known, and two that give a trip the same time are taken for one.
struct Plateau {
  // The least is the most promising.
  std::pair<int64_t, uint32_t> rank() const;

  // This is the time of the whole trip that passes over the plateau.
  uint32_t time_ms = 0;
  // These are the times from the source to the heads of the plateau's first and last segments.
  uint32_t to_first_ms = 0;
  uint32_t to_last_ms = 0;
  SegmentId first;
  SegmentId last;
};

struct Plateaus {
  std::vector<Plateau> best;
  // All that a short enough trip could pass.
  std::vector<RegionId> regions;
};

// An end to whose times something is added.
struct TimedEnd {
  End end;
  uint32_t head_start_ms = 0;
};

// One of several ways to pass a place, and the way to it.
struct ChosenStop {
  uint32_t index = 0;
  uint32_t time_ms = 0;
  uint64_t length_cm = 0;
};

// The times between some ends and all of one region.
struct Spread {
  RegionId region;
  Direction direction = Direction::kFromSource;
  uint32_t limit_ms = 0;
  // For each of its segments: from a source onto it, or from its head to a target. Exact up to the limit.
  std::vector<uint32_t> times_ms;
  // Ascending: all that have such a time within the limit, and the ends' own.
  std::vector<RegionId> regions;
};

// Holds scratch space and nothing of a snapshot, so keep one for each thread and use it for any costs.
class Search {
 public:
  Search();
  ~Search();

  // Picks the method that suits the matrix's shape. Lengths cost several times as much as times alone.
  Matrix matrix(const Costs& costs, std::span<const End> sources, std::span<const End> targets, bool with_lengths);

  // The stop by which a source is soonest at its goal, given each one's time onwards, which may be kNoPath. In a tie it
  // is the one that is reached first, and then the first in the list. Nothing if there is none. All ends must be
  // positions. Without `with_length` its length is 0. It adds regions as a Matrix has them for that pair.
  std::optional<ChosenStop> best_stop(const Costs& costs, const End& source, std::span<const TimedEnd> stops,
                                      bool with_length, std::vector<RegionId>& regions);

  // Starts loading what these trips' searches will read, so that their cache misses overlap. It changes no answer.
  void expect(const Costs& costs, std::span<const ComingTrip> trips);

  // Nothing if there is no path. A label without lengths leaves its stretch out of the route's length.
  std::optional<Route> route(const Costs& costs, const End& source, const End& target);

  // The same route's line, if block labels give it, which is quicker than drawing its segments. Nothing says nothing.
  std::optional<RouteLine> line(const Costs& costs, const End& source, const End& target);

  // For these two the region must be held, and an end in it must be positions.
  Plateaus plateaus(const Costs& costs, const End& source, const End& target, const Detours& wanted);
  // Lowers the times to the least over these ends.
  void spread(const Costs& costs, std::span<const TimedEnd> ends, Spread& spread);

  // Takes one or more positions, all in one held region. Each length costs as much as a route, so if some places on the
  // border are named, it measures only those and gives the others 0.
  Label label(const Costs& costs, std::span<const map::Position> positions, Direction direction, bool with_lengths,
              std::span<const uint32_t> measured_places = {});

  // Fills a gap in another node's route, under the same snapshot. If the gap starts at the source or ends at the
  // target, `positions` are those that its label was made from. Fails if the region is not held or the gap is no path.
  Result<Stretch> fill(const Costs& costs, const Gap& gap, std::span<const map::Position> positions);

 private:
  struct Scratch;
  std::unique_ptr<Scratch> scratch_;
};

}  // namespace kestrel::overlay
