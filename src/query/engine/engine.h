#pragma once

#include "client/balancer.h"
#include "kestrel/v1/kestrel.pb.h"
#include "query/engine/batch_job.h"
#include "query/engine/claims.h"
#include "query/metrics/metric_call.h"
#include "query/staging/shelf.h"

namespace kestrel::query {

template <typename Response>
using Done = Callback<void(Result<Response>)>;

// A Batch's terms. With `at_once`, a call that needs another node gets `aborted`, and so holds up no other.
struct BatchTerms : Terms {
  bool at_once = false;
};

// Answers calls on one loop, each under one pinned snapshot. A call that needs only held regions is answered at once;
// any other waits for the replicas of the regions that it lacks, and starts again whole if they lack its snapshot.
class Engine {
 public:
  Engine(net::Loop& loop, const Shelf& shelf, const cluster::ViewSource& views, Duration degraded_after,
         MetricKeeper* metrics = nullptr, Claims* claims = nullptr);

  // For Matrix, Route and Navigate. The request has passed check_request, and lives as long as `done` does.
  template <typename In, typename Out>
  void answer(const In& request, const Terms& terms, Done<Out> done);
  void answer(const v1::BatchRequest& request, const BatchTerms& terms, Done<v1::BatchResponse> done);
  // For a part of another node's batch, under that node's snapshot. Fails with `aborted` as any piece does.
  void answer_share(const pb::ShareRequest& share, StagedPtr staged, Instant deadline, Done<v1::BatchResponse> done);

  net::Loop& loop() const { return scope_.loop(); }
  overlay::Search& search() { return search_; }
  client::Balancer& replicas() { return replicas_; }
  JobTools tools() { return {search_, replier_, replicas_, scope_, metrics_}; }

 private:
  template <Job J>
  struct PinnedJob {
    StagedPtr staged;
    std::optional<J> job;
  };

  // As Shelf::choose. A large call claims its snapshot too, since it may outlast it.
  StagedPtr pin(const auto& request, SnapshotId floor, const Terms& terms) const;
  template <typename In, typename Out>
  void answer_under(const StagedPtr& staged, const In& request, const Terms& terms, Done<Out> done);
  template <typename In, typename Out>
  net::Task<> answer_with_far_points(StagedPtr staged, const In& request, Terms terms, Done<Out> done);
  template <Job J>
  net::Task<Result<>> solve_under_newest(const typename J::Request& request, PinnedJob<J>& work, const Terms& terms);
  // `first` was made for the map of `pinned`.
  template <Job J>
  net::Task<> run_across_regions(const typename J::Request& request, J first, StagedPtr pinned, Terms terms,
                                 Done<typename J::Response> done);
  net::Task<> finish_batch(const v1::BatchRequest& request, BatchJob first, Terms terms, Done<v1::BatchResponse> done);
  template <typename In, typename Out>
  [[gnu::noinline]] void answer_under_metric(const In& request, StagedPtr staged, const Terms& terms, Done<Out> done);
  template <typename In, typename Out>
  net::Task<> finish_under_metric(const In& request, MetricCall<In, Out> first, Terms terms, Done<Out> done);
  // Nothing if the call should fail instead.
  std::optional<Duration> pause_before(int restart, Instant deadline) const;

  const Shelf& shelf_;
  MetricKeeper* const metrics_;
  Claims* const claims_;
  overlay::Search search_;
  Replier replier_;
  client::Balancer replicas_;
  net::Scope scope_;
};

}  // namespace kestrel::query
