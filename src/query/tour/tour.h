// A Route or a Navigate call with any `dwell_ms`. It is the route with no dwells, but for each leg having the metric
// of the time at which it leaves. See journal/tours.md.
#pragma once

#include "query/engine/context.h"
#include "query/job_tools.h"

namespace kestrel::query {

template <typename In>
concept MayBeTour = std::is_same_v<In, v1::RouteRequest> || std::is_same_v<In, v1::NavigateRequest>;

// It has an Attempt's members, and borrows what that does.
template <typename In>
class Tour {
 public:
  using Out = std::conditional_t<std::is_same_v<In, v1::RouteRequest>, v1::RouteResponse, v1::NavigateResponse>;

  Tour(StagedPtr staged, const In& request, const JobTools& tools, Context context)
      : staged_(std::move(staged)), request_(&request), tools_(tools), context_(std::move(context)) {}

  SnapshotId snapshot() const { return staged_->id(); }
  Instant deadline() const { return context_.deadline; }
  // Any leg may have to wait, so all is done in solve(). That ends at once if none has to.
  bool try_here(auto&& /*deliver*/) { return false; }
  net::Task<Result<Result<Out>>> solve();

 private:
  StagedPtr staged_;
  const In* request_;
  JobTools tools_;
  Context context_;
};
template <>
net::Task<Result<Result<v1::RouteResponse>>> Tour<v1::RouteRequest>::solve();
template <>
net::Task<Result<Result<v1::NavigateResponse>>> Tour<v1::NavigateRequest>::solve();

}  // namespace kestrel::query
