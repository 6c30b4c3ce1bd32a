#pragma once

#include "client/balancer.h"
#include "kestrel/v1/kestrel.pb.h"
#include "query/engine/claims.h"
#include "query/engine/context.h"
#include "query/job_tools.h"

namespace kestrel::query {

class BatchJob;

template <typename Response>
using Done = Callback<void(Result<Response>)>;

// Answers calls on one loop, each under one pinned snapshot. A call that needs only held regions is answered at once;
// any other waits for the replicas of the regions that it lacks, and starts again whole if they lack its snapshot.
class Engine {
 public:
  Engine(net::Loop& loop, const Shelf& shelf, const cluster::ViewSource& views, Duration degraded_after,
         MetricKeeper* metrics = nullptr, Claims* claims = nullptr);

  // Answers any query or a batch. The request has passed check_request, and lives as long as `done` does. Returns
  // whether `done` has been called already.
  template <typename In, typename Out>
  bool answer(const In& request, const Context& context, Done<Out> done);
  // For a part of another node's batch, under that node's snapshot. Fails with `aborted` as any piece does.
  void answer_share(const pb::ShareRequest& share, StagedPtr staged, const Context& context,
                    Done<v1::BatchResponse> done);

  // The two above see a call through by themselves. These only begin a batch, and leave the rest to their caller, who
  // calls the step for as long as it goes on. The step is empty if the batch has failed at once.
  enum class Progress { kGoesOn, kAnswered, kAwaitsOthers };
  using Step = Callback<Progress()>;
  [[nodiscard]] Step answer_in_steps(const v1::BatchRequest& request, const Context& context,
                                     Done<v1::BatchResponse> done);
  [[nodiscard]] Step answer_share_in_steps(const pb::ShareRequest& share, StagedPtr staged, const Context& context,
                                           Done<v1::BatchResponse> done);

  net::Loop& loop() const { return scope_.loop(); }
  overlay::Search& search() { return search_; }
  client::Balancer& replicas() { return replicas_; }
  JobTools tools() { return {search_, replier_, replicas_, scope_, metrics_}; }

 private:
  // Chooses the call's snapshot as Shelf::choose does. A large call claims its snapshot too, since it may outlast it.
  StagedPtr pin(const auto& request, SnapshotId floor, const Terms& terms) const;
  // `attempt` is an Attempt or a BatchJob that could not be answered at once.
  template <typename In, typename A>
  net::Task<> see_through(const In& request, std::unique_ptr<A> attempt, Context context, Done<typename A::Out> done);
  // These take over once the job's calls of held regions are done.
  Progress end_batch(std::unique_ptr<BatchJob> job, const v1::BatchRequest& request, const Context& context,
                     Done<v1::BatchResponse> done);
  void end_share(std::unique_ptr<BatchJob> job, Done<v1::BatchResponse> done);
  Result<std::unique_ptr<BatchJob>> begin_share(const pb::ShareRequest& share, StagedPtr staged,
                                                const Context& context);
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
