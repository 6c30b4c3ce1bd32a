#pragma once

#include "query/gated_trips.h"
#include "snapshot/places.h"

namespace kestrel::query {

// The most that a path can be long, if it takes that time. Negative for kNoPath.
double longest_m_in(uint32_t time_ms);

// The time, and perhaps the length, from each point of one side to each of another. Borrows the costs.
class PairTimes {
 public:
  PairTimes() = default;
  PairTimes(const map::Map& map, std::span<const map::Snap> from, std::span<const map::Snap> to)
      : sources(map, from, overlay::Direction::kFromSource), targets(map, to, overlay::Direction::kToTarget) {}

  bool has_pairs() const { return !sources.parts().empty() && !targets.parts().empty(); }
  bool is_held(const overlay::Costs& costs) const { return sources.is_held(costs) && targets.is_held(costs); }
  // Call it once both sides have all their points.
  void start(const overlay::Costs& costs, bool measures) {
    measures_ = measures;
    if (has_pairs()) gated_ = GatedTrips::to(costs, targets, measures);
  }

  // These two work as a Job's do. They may leave out the `needless` sources, which must ascend.
  bool solve_here(const overlay::Costs& costs, overlay::Search& search, std::span<const uint32_t> needless = {});
  net::Task<Result<>> solve(AcrossRegions& regions, std::span<const uint32_t> needless = {});
  // These are the two steps of solve(), as in AcrossRegions. It must have pairs.
  net::Task<Result<AcrossRegions::SentMatrix>> send(AcrossRegions& regions, std::span<const uint32_t> needless = {});
  net::Task<Result<>> finish(AcrossRegions& regions, AcrossRegions::SentMatrix sent);
  // Once it is solved, with a row or a column for each point.
  const std::vector<uint32_t>& times_ms();
  // Call it once, when it is solved. The matrix has a row or a column for each point. Its searches keep no paths, so
  // `passed` gains the stale places that a path of that length could pass. Without `places` it gains none. The rows of
  // the `needless` sources are blank, whether or not they were searched.
  overlay::Matrix take(const snapshot::PlaceIndex* places, std::vector<Coordinate>& passed,
                       std::span<const uint32_t> needless = {});

  Side sources{overlay::Direction::kFromSource};
  Side targets{overlay::Direction::kToTarget};

 private:
  void fold_parts();
  void find_places_passed(const snapshot::PlaceIndex& places, std::vector<Coordinate>& passed) const;

  bool measures_ = false;
  // Whether `matrix_` is one of points, with the gated trips in it.
  bool is_whole_ = false;
  std::unique_ptr<GatedTrips> gated_;
  overlay::Matrix matrix_;
};

}  // namespace kestrel::query
