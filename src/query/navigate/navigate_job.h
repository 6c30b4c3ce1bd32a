#pragma once

#include "query/navigate/trip.h"
#include "query/route/route_job.h"

namespace kestrel::query {

// The least gain that is worth a change of route, with so much time left.
uint32_t min_saving_ms(const v1::NavigateRequest& request, uint32_t left_ms);

// What a tour needs to go on from the driver's next stop.
struct TourAhead {
  // The fastest to each way of passing that stop.
  std::vector<Way> ways;
  bool continue_straight = false;
  // The rest is of the driver's own route, if the driver is on it. This is where that arrives at the stop.
  map::Position arrival;
  // A saving is real only if a route from here has it, and if it exceeds what the driver may already have driven.
  map::Snap on_route;
  uint32_t doubtful_ms = 0;
};

// The Job of a Navigate call: a route, and the weights of what is left of the driver's own.
// Of a call with dwells it answers only the way to the next stop, and Tour does the rest. The later legs of `current`
// then have only their offsets and their counts of segments.
class NavigateJob {
 public:
  using Request = v1::NavigateRequest;
  using Response = v1::NavigateResponse;

  // A route of one of the other `maps` is carried over to that of the costs.
  NavigateJob(const overlay::Costs& costs, const Request& request, const map::SnapRule& rule = map::kSnapRule,
              const map::Library* maps = nullptr);
  // Borrows the snapshot, which must outlive the job.
  NavigateJob(const Staged& staged, const Request& request);

  bool solve_here(const overlay::Costs& costs, overlay::Search& search);
  net::Task<Result<>> solve(AcrossRegions& regions);
  Result<Response> reply();
  // For a tour that has no route from the first so many starts that lead to its next stop. Call it before solving.
  void refuse_starts(int count) { starts_refused_ = count; }
  // For a call with dwells, after a reply that is no error.
  TourAhead tour_ahead();
  std::span<const RegionId> regions_used() const { return regions_; }
  std::span<const Coordinate> places_passed() const { return places_passed_; }
  void append_stale_in_reach(const snapshot::PlaceIndex& places, const Response& reply,
                             std::vector<Coordinate>& out) const {
    best_->append_stale_in_reach(places, reply.best(), out);
  }
  void append_places(std::vector<Coordinate>& places) const { best_->append_places(places); }

 private:
  void make_best(RouteJob::EditStart edit);
  // Whether a route saves enough over the driver's own.
  bool saves_enough(const v1::RouteResponse& route) const;
  // Puts a driver back on their route, unless the road that they have snapped to fits them better.
  void keep_to_route(map::Snap& start) const;
  // Keeps a driver who is partway through a restriction via ways to it, unless barriers have shut them in there.
  void bind(map::Snap& start);
  bool stays_bound() const;
  // Takes the best route's answer. If there is none, it makes `best_` anew: unbound, then just as Route would, and at
  // last from the driver's place on their own route.
  bool needs_freer_start();
  // If there is still none, version 6 of the rule leaves a tour's next stop where the driver is shut in with it.
  bool needs_shut_in_stop();
  map::Snap place_on_route() const;
  // Makes `from_route_` if that has to confirm a saving.
  bool needs_confirming();
  // Returns the first segment that the next call may need.
  const SegmentId* measure(v1::Remainder& remainder);
  // Adds what the next call sends.
  void hand_on(const SegmentId* first_needed, v1::Remainder& remainder) const;
  // A node of 0.10.0 refuses the fields that it does not know, also in a reply that it passes on.
  bool has_level_3() const { return rule_.version >= 6; }
  bool has_level_4() const { return rule_.version >= 7; }
  const Progress& progress() const { return trip_.progress; }
  uint64_t leg_ms(const map::Path& leg) const;
  // Takes a tail of the remainder, and adds the later legs.
  uint32_t time_ms(const map::Path& tail) const;

  const map::Map& map_;
  const overlay::Costs& costs_;
  // A copy of the request with a hint for its trail, if it has one.
  std::unique_ptr<Request> hinted_;
  const Request& request_;
  const map::SnapRule& rule_;
  // This is null if the job was given only costs, with no snapshot.
  const Staged* staged_ = nullptr;
  Trip trip_;
  // A tour's legs from its next stop on, which the trip's progress then lacks.
  std::vector<map::Path> untimed_legs_;
  std::unique_ptr<v1::RouteRequest> best_request_;
  std::optional<RouteJob> best_;
  // It starts on the copy that the driver is on.
  bool is_bound_ = false;
  bool starts_as_route_ = false;
  bool starts_on_route_ = false;
  int starts_found_ = 0;
  int starts_refused_ = 0;
  Result<v1::RouteResponse> best_route_;
  // The best route from the driver's place on their own. A GPS error may put `best_` on another road, or the other way
  // round, with a saving that the driver cannot have.
  std::optional<RouteJob> from_route_;
  // This has a weight for each of Progress::segments_left().
  std::vector<map::Weight> weights_;
  // These are the regions that the driver's own route or the best route uses.
  std::vector<RegionId> regions_;
  std::vector<Coordinate> places_passed_;
};
static_assert(Job<NavigateJob>);

}  // namespace kestrel::query
