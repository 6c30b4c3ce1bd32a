#pragma once

#include <list>
#include <optional>

#include "query/matrix/matrix_job.h"

namespace kestrel::query {

// The Job of a Matrix call, whose sources may have profiles of their own. No road joins two profiles, so the sources of
// each make one MatrixJob with all the targets, and all of those run under the same costs.
class MixedMatrixJob {
 public:
  using Request = v1::MatrixRequest;
  using Response = v1::MatrixResponse;

  // Some of a call's sources, and the answer for them.
  struct Rows {
    std::span<const int> sources;
    Response response;
  };

  MixedMatrixJob(const Staged& staged, const Request& request);
  // For a request whose points have been snapped under these costs. Those of a mixed fleet need not be.
  MixedMatrixJob(const Staged& staged, const Request& request, Snapped&& snapped);

  bool solve_here(const overlay::Costs& costs, overlay::Search& search);
  net::Task<Result<>> solve(AcrossRegions& regions);
  std::span<const RegionId> regions_used() const { return whole_ ? whole_->regions_used() : regions_; }

  // Joins what `answer(job, its request)` gives for each profile.
  Result<Response> reply(const auto& answer) {
    if (whole_) return answer(*whole_, request_);
    std::vector<Rows> all;
    Result<> outcome;
    for (Share& share : shares_) {
      Result<Response> response = answer(*share.job, share.request);
      std::ranges::copy(share.job->regions_used(), std::back_inserter(regions_));
      if (outcome && !response) outcome = error_of(response);
      if (response) all.push_back({share.sources, std::move(*response)});
    }
    return outcome.map([&] { return join(all); });
  }

 private:
  struct Share {
    std::vector<int> sources;
    Request request;
    std::optional<MatrixJob> job;
    bool is_solved = false;
  };

  void share_out(const Staged& staged);
  Response join(std::span<Rows> all) const;

  const Request& request_;
  // Either this, if all sources have the call's profile, or the shares.
  std::optional<MatrixJob> whole_;
  std::list<Share> shares_;
  std::vector<RegionId> regions_;
};
static_assert(Job<MixedMatrixJob>);

}  // namespace kestrel::query
