#pragma once

#include "query/job.h"
#include "query/matrix/errands.h"
#include "query/staging/shut_places.h"
#include "snapshot/places.h"

namespace kestrel::query {

// The Job of a matrix whose sources all have the call's profile.
class MatrixJob {
 public:
  using Request = v1::MatrixRequest;
  using Response = v1::MatrixResponse;

  // Borrows `places` too. Without them, it passes none.
  MatrixJob(const overlay::Costs& costs, const Request& request, const map::SnapRule& rule = map::kSnapRule,
            const snapshot::PlaceIndex* places = nullptr);
  // For a request whose points have been snapped under these costs.
  MatrixJob(const overlay::Costs& costs, const Request& request, Snapped&& snapped, const snapshot::PlaceIndex* places);

  bool solve_here(const overlay::Costs& costs, overlay::Search& search);
  net::Task<Result<>> solve(AcrossRegions& regions);
  Result<Response> reply();
  // Takes that reply. Of each pair whose trip makes a shut turn, this lists the source or the target.
  void list_by_shut_ways(const ShutPlaces& shut, Response& response) const;
  std::span<const RegionId> regions_used() const { return matrix_.regions; }
  // Counts the pairs whose distances were found, whether or not the call asked for them.
  size_t pairs_measured() const { return measures_ ? matrix_.times_ms.size() : 0; }
  // Its searches keep no paths, so these are the stale places that a path of that length could pass.
  std::span<const Coordinate> places_passed() const { return passed_; }
  void append_places(std::vector<Coordinate>& places) const {
    for (const Side* side : {&pairs_.sources, &pairs_.targets}) {
      for (const Part& part : side->parts()) places.push_back(part.place);
    }
    if (errands_) errands_->append_places(places);
  }

 private:
  // A pair whose driver stands just past its target, and so is there already.
  struct Reached {
    size_t pair;
    // The target's position, which the source gets too.
    map::Position position;
  };

  std::span<const map::Snap> source_snaps() const { return span_of(snaps_).first(request_.sources_size()); }
  std::span<const map::Snap> target_snaps() const { return span_of(snaps_).last(request_.targets_size()); }
  void find_targets_reached(int source, const map::Pin& driver);
  uint32_t own_lag_ms() const;
  bool should_measure() const;
  // Whether a trip of the source is long enough to lead by way of that place.
  bool may_pass(size_t source, Coordinate place) const;
  void list_points_without_answers(Response& response) const;
  void list_placements(Response& response) const;

  const overlay::Costs& costs_;
  const Request& request_;
  MovedPoints moved_;
  // The sources' and then the targets'.
  Snaps snaps_;
  std::vector<std::string> hints_;
  PairTimes pairs_;
  const snapshot::PlaceIndex* places_;
  // Null unless a source has a `via`. It has then added to `pairs_.sources`.
  std::unique_ptr<Errands> errands_;
  // Whether it finds distances.
  bool measures_;
  std::vector<Reached> reached_;
  overlay::Matrix matrix_;
  std::vector<Coordinate> passed_;
};
static_assert(Job<MatrixJob>);

}  // namespace kestrel::query
