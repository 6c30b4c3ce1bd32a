#pragma once

#include "query/engine/context.h"
#include "query/engine/jobs.h"
#include "query/metrics/metric_call.h"
#include "query/place/by_region.h"
#include "query/regions/far_points.h"

namespace kestrel::query {

// One call under one snapshot, from placing its points to its answer, under whichever metric it asks for. A call that
// comes alone and one in a batch both go this way. BatchJob has the same members, so the Engine sees either through
// with one loop. Borrows the request, which has passed check_request, and the tools.
template <typename In>
class Attempt {
  using OwnJob = decltype(job_for(std::declval<const Staged&>(), std::declval<const In&>()));

 public:
  using Out = typename OwnJob::Response;

  Attempt(StagedPtr staged, const In& request, const JobTools& tools, const Context& context)
      : staged_(std::move(staged)),
        request_(&request),
        tools_(tools.for_call(context.origin())),
        deadline_(context.deadline),
        is_piece_(std::is_same_v<In, v1::PlaceRequest> && context.headers != nullptr &&
                  context.headers->find(Origin::kHeader)) {}

  SnapshotId snapshot() const { return staged_->id(); }
  Instant deadline() const { return deadline_; }

  // Gives `deliver` the answer, or returns false if that would mean waiting for roads, for costs or for another node.
  bool try_here(auto&& deliver) {
    if constexpr (std::is_same_v<In, v1::PlaceRequest>) {
      if (!RoadsNeeded::are_there(staged_->costs.map(), *request_)) return false;
      std::optional<PlaceJob> job = PlaceJob::if_movable(staged_->costs, *request_, rule_of(*staged_));
      if (job) deliver(reply_of(*job));
      return job.has_value();
    }
    if (job_ || under_metric_ || !is_placeable(*request_, *staged_)) return false;
    if constexpr (ChoosesCosts<In>) {
      if (!asks_for_live_costs(*request_)) {
        if (!metric_call().solve_here()) return false;
        deliver(under_metric_->take_answer());
        return true;
      }
    }
    OwnJob job = job_for(*staged_, *request_);
    if (!job.solve_here(staged_->costs, tools_.search)) {
      job_ = std::make_unique<OwnJob>(std::move(job));
      return false;
    }
    deliver(reply_of(job));
    return true;
  }

  // Waits for whatever it needs, and gives the answer, which may be an error. It fails if a piece of the call does,
  // with `aborted` if replicas lack the snapshot, and may then be called again.
  net::Task<Result<Result<Out>>> solve() {
    using Solved = Result<Result<Out>>;
    if (!job_ && !under_metric_ && !is_placeable(*request_, *staged_)) {
      if constexpr (std::is_same_v<In, v1::PlaceRequest>) {
        if (!is_piece_) {
          std::optional<Result<Out>> joined = co_await place_by_region(*request_, *staged_, tools_, deadline_);
          if (joined) co_return Solved{tl::in_place, std::move(*joined)};
        }
      }
      hinted_ = std::make_unique<In>(*request_);
      request_ = hinted_.get();
      const Result<> has_roads = co_await make_placeable(*hinted_, *staged_, tools_, deadline_);
      if (!has_roads) co_return Solved{tl::in_place, error_of(has_roads)};
    }
    if constexpr (ChoosesCosts<In>) {
      if (!asks_for_live_costs(*request_)) {
        const Result<> solved = co_await metric_call().solve(deadline_);
        if (!solved) co_return Solved{tl::unexpect, solved.error()};
        co_return Solved{tl::in_place, under_metric_->take_answer()};
      }
    }
    if (!job_) {
      job_ = std::make_unique<OwnJob>(job_for(*staged_, *request_));
      if (job_->solve_here(staged_->costs, tools_.search)) co_return Solved{tl::in_place, reply_of(*job_)};
    }
    AcrossRegions regions{*staged_, tools_.search, tools_.replicas, tools_.origin, deadline_};
    const Result<> solved = co_await job_->solve(regions);
    if (!solved) co_return Solved{tl::unexpect, solved.error()};
    co_return Solved{tl::in_place, reply_of(*job_)};
  }

 private:
  using OwnMetricCall = std::conditional_t<ChoosesCosts<In>, MetricCall<In, Out>, std::monostate>;

  Result<Out> reply_of(OwnJob& job) { return tools_.replier.reply(job, *staged_, *request_, tools_.scope.now()); }
  OwnMetricCall& metric_call() {
    if (!under_metric_) under_metric_ = std::make_unique<OwnMetricCall>(staged_, *request_, tools_);
    return *under_metric_;
  }

  StagedPtr staged_;
  // A copy of the request, in which hints stand for the points whose roads this node lacks.
  std::unique_ptr<In> hinted_;
  const In* request_;
  JobTools tools_;
  Instant deadline_;
  // A Place that is a piece of another node's is not divided again, so none goes round in a circle.
  bool is_piece_;
  // What has been done so far. They are on the heap, as few calls have to wait.
  std::unique_ptr<OwnJob> job_;
  std::unique_ptr<OwnMetricCall> under_metric_;
};

}  // namespace kestrel::query
