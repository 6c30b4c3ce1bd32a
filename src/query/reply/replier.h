#pragma once

#include "client/error_details.h"
#include "client/methods.h"
#include "query/matrix/errands.h"
#include "query/matrix/mixed_matrix_job.h"
#include "query/reply/citation.h"
#include "query/reply/ranges.h"
#include "query/request_traits.h"
#include "snapshot/format.h"

namespace kestrel::query {

// Turns a solved job into its answer, which names its snapshot and its age. Holds scratch space, so it is for one
// thread.
class Replier {
 public:
  explicit Replier(Duration degraded_after) : degraded_after_(degraded_after) {}

  Result<v1::MatrixResponse> reply(MixedMatrixJob& job, const Staged& staged, const v1::MatrixRequest& /*request*/,
                                   Instant now) {
    return job.reply([&](MatrixJob& part, const v1::MatrixRequest& own) { return reply(part, staged, own, now); });
  }

  template <PlainJob J>
  Result<typename J::Response> reply(J& job, const Staged& staged, const typename J::Request& request, Instant now) {
    const bool refuse_degraded = request.refuse_degraded();
    const Profile profile = profile_in(request);
    if (!staged.costs.map().has(profile)) return tl::unexpected{lack_of_profile(staged, request.profile())};
    Result<typename J::Response> response = job.reply();
    places_.clear();
    job.append_places(places_);
    const std::span<const Coordinate> passed = places_on_the_way(job, response, staged.places_for(profile));
    constexpr bool kUsesTraffic = ChoosesCosts<typename J::Request>;
    // "No route" is an answer too, and rests on every region.
    const Grounds grounds{response ? job.regions_used() : std::span<const RegionId>{},
                          places_,
                          passed,
                          kUsesTraffic,
                          profile,
                          staged.metric.slot};
    if (!response) {
      cite_in(response.error(), staged, grounds, refuse_degraded, now);
      return response;
    }
    if (++replies_ % LabelDemand::kSampling == 0 && staged.demand && grounds.regions.size() == 1) {
      staged.demand->add_sample(grounds.regions.front(), {places_.size(), distances_in(job), stops_in(request)});
    }
    cite(*staged.snapshot, grounds, now, degraded_after_, *response->mutable_snapshot());
    response->mutable_snapshot()->set_with_trails(has_trails(request));
    if constexpr (requires { response->ignored_hints(); }) {
      if ((response->snapshot().with_trails() || has_trails_in_via(request)) && !heeds_all_hints(job))
        list_ignored_hints(staged, request, *response->mutable_ignored_hints());
    }
    if constexpr (requires { request.with_range(); }) {
      if (request.with_range()) add_range(staged, *response);
    }
    if constexpr (requires { request.sources(); }) {
      add_dwells(request, *response);
      list_old_fixes(staged.snapshot->manifest, request, *response);
      if (const ShutPlaces* shut = staged.shut_places()) job.list_by_shut_ways(*shut, *response);
    }
    if (refuse_degraded && response->snapshot().degraded())
      response = tl::unexpected{client::refusal_of_degraded(response->snapshot())};
    return response;
  }

 private:
  // Those that the job passed, and for a route those that it may have gone round. They last until the next reply.
  std::span<const Coordinate> places_on_the_way(const auto& job, const auto& response,
                                                const snapshot::PlaceIndex& index) {
    if constexpr (requires { job.append_stale_in_reach(index, *response, on_the_way_); }) {
      if (response && index.has_stale()) {
        on_the_way_.assign(job.places_passed().begin(), job.places_passed().end());
        job.append_stale_in_reach(index, *response, on_the_way_);
        return on_the_way_;
      }
    }
    return job.places_passed();
  }

  static bool heeds_all_hints(const auto& job) {
    if constexpr (requires { job.heeds_all_hints(); }) return job.heeds_all_hints();
    return false;
  }
  static void list_ignored_hints(const Staged& staged, const auto& request, auto& list) {
    const map::Map& map = staged.costs.map().of(profile_in(request));
    const map::SnapRule& rule = snapshot::snap_rule_of(staged.snapshot->manifest);
    const auto check = [&](const char* side, const v1::Point& point, int index = 0) {
      std::string reason = point.via().empty() ? "" : problems_with_via_hints(map, point, rule);
      if (const char* own = problem_with_previous_hint(map, point, rule))
        reason = reason.empty() ? own : fmt::format("{}; {}", own, reason);
      if (!reason.empty()) list_point(list, side, index, std::move(reason));
    };
    const auto check_all = [&](const char* side, const Points& points) {
      for (int i = 0; i < points.size(); ++i) check(side, points[i], i);
    };
    if constexpr (requires { request.sources(); }) check_all("source", request.sources());
    if constexpr (requires { request.targets(); }) check_all("target", request.targets());
    if constexpr (requires { request.points(); }) check_all("point", request.points());
    if constexpr (requires { request.point(); }) check("point", request.point());
    if constexpr (requires { request.position(); }) check("position", request.position());
  }

  void list_old_fixes(const snapshot::pb::Manifest& manifest, const v1::MatrixRequest& request,
                      v1::MatrixResponse& response);

  static size_t distances_in(const MatrixJob& job) { return job.pairs_measured(); }
  static size_t distances_in(const auto& /*job*/) { return 0; }
  static size_t stops_in(const v1::MatrixRequest& request) {
    size_t stops = 0;
    for (const v1::Point& source : request.sources()) stops += source.via_size();
    return stops;
  }
  static size_t stops_in(const auto& /*request*/) { return 0; }
  static Error lack_of_profile(const Staged& staged, const std::string& name);
  void cite_in(Error& answer, const Staged& staged, const Grounds& grounds, bool refuse_degraded, Instant now) const;

  const Duration degraded_after_;
  std::vector<Coordinate> places_;
  std::vector<Coordinate> on_the_way_;
  uint32_t replies_ = 0;
  // When the snapshot with this id was made, which takes a look at every seal.
  std::optional<SnapshotId> dated_;
  int64_t made_ms_ = 0;
};

// For a call whose floor is above the newest snapshot that the node may use.
Error below_floor(SnapshotId floor, SnapshotId newest);
// What a call fails with, if a piece of it has failed so for good.
Error for_lack_of_region(Error piece);

}  // namespace kestrel::query
