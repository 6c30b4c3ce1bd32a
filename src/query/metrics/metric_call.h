#pragma once

#include "net/byte_budget.h"
#include "query/metrics/metric_view.h"
#include "query/metrics/mid_trip.h"

namespace kestrel::query {

// A call that lacks the live costs, under one snapshot. It runs the call's own Job as often as it takes: under each
// slot that it needs, and again whenever a search has come to a region that is not exact. Borrows the request, which
// has passed check_request, and the tools.
template <typename In, typename Out>
class MetricCall {
 public:
  MetricCall(StagedPtr live, const In& request, const JobTools& tools);

  MapKey map_key() const { return live_->map_key; }
  SnapshotId snapshot() const { return live_->id(); }
  // Returns false if it would have to wait, for costs or for another node.
  bool solve_here();
  // Goes on from there. Fails as a piece of a call does.
  net::Task<Result<>> solve(Instant deadline);
  // Once it is solved.
  Result<Out> take_answer();

 private:
  bool has_work();
  bool reserve_room_to_wait();
  // Unless the job must be run again.
  void accept(auto& job);
  net::Task<Result<>> run_job(Instant deadline);

  StagedPtr live_;
  const In& request_;
  JobTools tools_;
  std::optional<MetricView> view_;
  // The view moves on to this once no job borrows its costs.
  std::optional<MetricId> next_;
  MidTrip<In, Out> slots_;
  std::optional<Result<Out>> answer_;
  std::optional<net::ByteBudget::Share> room_;
};

}  // namespace kestrel::query
