#pragma once

#include "closures/approaches.h"
#include "query/job.h"

namespace kestrel::query {

// The Job of an Isochrone call. Each area is searched and drawn alone, region by region.
class IsochroneJob {
 public:
  using Request = v1::IsochroneRequest;
  using Response = v1::IsochroneResponse;

  IsochroneJob(const overlay::Costs& costs, const Request& request, const map::SnapRule& rule = map::kSnapRule);

  bool solve_here(const overlay::Costs& costs, overlay::Search& search);
  net::Task<Result<>> solve(AcrossRegions& regions);
  Result<Response> reply();
  std::span<const RegionId> regions_used() const { return regions_; }
  std::span<const Coordinate> places_passed() const { return passed_; }
  void append_places(std::vector<Coordinate>& places) const {
    if (snap_.placed()) places.push_back(snap_.place);
  }

 private:
  // The point, and then the gates that lead to it in time. Takes the weights of the approaches.
  std::vector<AreaEnd> ends(std::span<const map::Weight> weights);
  std::span<const SegmentId> approach_segments() const;
  AreaTask task_for(uint32_t seconds) const { return {snap_.place, direction_, 1000 * seconds, &rule_}; }
  void add_feature(uint32_t seconds, Area area);

  const map::Map& map_;
  const Request& request_;
  const map::SnapRule& rule_;
  const overlay::Direction direction_;
  map::Snap snap_;
  MovedPoints moved_;
  std::optional<closures::Approaches> approaches_;
  std::vector<std::string> features_;
  std::vector<RegionId> regions_;
  std::vector<Coordinate> passed_;
};
static_assert(Job<IsochroneJob>);

}  // namespace kestrel::query
