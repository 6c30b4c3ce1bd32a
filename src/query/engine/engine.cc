#include "query/engine/engine.h"

#include "client/methods.h"
#include "query/engine/attempt.h"
#include "query/engine/batch_job.h"
#include "query/engine/call_tasks.h"
#include "query/tour/tour.h"

namespace kestrel::query {
namespace {

// Between tries at finding a snapshot that every region's replicas have.
constexpr Duration kRestartPause = 15ms;
constexpr int kQuickRestarts = 8;
// After those, a caller with little time left does better on another node. Others wait for the replicas to stage.
constexpr Duration kLeastTimeToWait = 500ms;
constexpr Duration kWaitPause = 100ms;
// A call across regions waits out about two steps in each of its round trips, and a step costs a few microseconds.
constexpr Duration kStep = 400us;

Error no_snapshot(const Shelf& shelf, SnapshotId floor) {
  const StagedPtr newest = shelf.choose(0);
  if (!newest) return {Code::kUnavailable, "this node has no snapshot yet"};
  return below_floor(floor, newest->id());
}

net::Task<> finish_share(std::unique_ptr<BatchJob> job, Done<v1::BatchResponse> done) {
  Result<Result<v1::BatchResponse>> solved = co_await job->solve();
  solved ? done(std::move(*solved)) : done(error_of(solved));
}

}  // namespace

Engine::Engine(net::Loop& loop, const Shelf& shelf, const cluster::ViewSource& views, Duration degraded_after,
               MetricKeeper* metrics, Claims* claims)
    : shelf_(shelf),
      metrics_(metrics),
      claims_(claims),
      replier_(degraded_after),
      replicas_(loop, views, {.detours = true}),
      scope_(loop) {}

std::optional<Duration> Engine::pause_before(int restart, Instant deadline) const {
  const bool is_quick = restart <= kQuickRestarts;
  if (scope_.now() + (is_quick ? 0ms : kLeastTimeToWait) >= deadline) return std::nullopt;
  return is_quick ? kRestartPause : kWaitPause;
}

StagedPtr Engine::pin(const auto& request, SnapshotId floor, const Terms& terms) const {
  StagedPtr staged = shelf_.choose(floor, terms.in_service);
  if (!staged || claims_ == nullptr || !client::is_bulk(request)) return staged;
  return claims_->claim(std::move(staged));
}

template <typename In, typename Out>
bool Engine::answer(const In& request, const Context& context, Done<Out> done) {
  StagedPtr staged = pin(request, context.floor, context);
  if (!staged) {
    done(tl::unexpected{no_snapshot(shelf_, context.floor)});
    return true;
  }
  if constexpr (MayBeTour<In>) {
    if (client::has_dwells(request)) {
      auto tour = std::make_unique<Tour<In>>(std::move(staged), request, tools(), context);
      spawn_for_call(tools(), see_through(request, std::move(tour), context, std::move(done)));
      return false;
    }
  }
  if constexpr (std::is_same_v<In, v1::BatchRequest>) {
    auto job = std::make_unique<BatchJob>(std::move(staged), request, tools(), context);
    job->begin();
    job->work_until(Instant::max());
    return end_batch(std::move(job), request, context, std::move(done)) == Progress::kAnswered;
  } else {
    Attempt<In> attempt{std::move(staged), request, tools(), context};
    if (attempt.try_here(done)) return true;
    spawn_for_call(tools(),
                   see_through(request, std::make_unique<Attempt<In>>(std::move(attempt)), context, std::move(done)));
    return false;
  }
}

Engine::Step Engine::answer_in_steps(const v1::BatchRequest& request, const Context& context,
                                     Done<v1::BatchResponse> done) {
  StagedPtr staged = pin(request, context.floor, context);
  if (!staged) {
    done(tl::unexpected{no_snapshot(shelf_, context.floor)});
    return nullptr;
  }
  auto job = std::make_unique<BatchJob>(std::move(staged), request, tools(), context);
  job->begin();
  return [this, job = std::move(job), &request, context, done = std::move(done)]() mutable {
    if (!job->work_until(scope_.now() + kStep)) return Progress::kGoesOn;
    return end_batch(std::move(job), request, context, std::move(done));
  };
}

Engine::Progress Engine::end_batch(std::unique_ptr<BatchJob> job, const v1::BatchRequest& request,
                                   const Context& context, Done<v1::BatchResponse> done) {
  if (job->deliver_if_done(done)) return Progress::kAnswered;
  spawn_for_call(tools(), see_through(request, std::move(job), context, std::move(done)));
  return Progress::kAwaitsOthers;
}

// Replicas drop a snapshot soon after the switch from it, so the call may have to move to the next. All of an answer
// has one snapshot, so what has been done is kept while replicas are waited for, but not once this node moves on.
template <typename In, typename A>
net::Task<> Engine::see_through(const In& request, std::unique_ptr<A> attempt, Context context,
                                Done<typename A::Out> done) {
  for (int restart = 1;; ++restart) {
    Result<Result<typename A::Out>> solved = co_await attempt->solve();
    if (solved) co_return done(std::move(*solved));
    const std::optional<Duration> pause = pause_before(restart, attempt->deadline());
    if (!pause || solved.error().code != Code::kAborted)
      co_return done(tl::unexpected{for_lack_of_region(solved.error())});
    co_await scope_.sleep(*pause);
    if (context.has_caller_gone()) co_return done(abandoned());
    if (StagedPtr newer = pin(request, attempt->snapshot() + 1, context))
      attempt = std::make_unique<A>(std::move(newer), request, tools(), context);
    if (attempt->try_here(done)) co_return;
  }
}

Result<std::unique_ptr<BatchJob>> Engine::begin_share(const pb::ShareRequest& share, StagedPtr staged,
                                                      const Context& context) {
  if (const RegionId region{share.region()}; !staged->costs.regions.ids().contains(region) || !staged->holds(region))
    return error(Code::kAborted, "a replica lacks region {} under snapshot {}", region, staged->id());
  auto job = std::make_unique<BatchJob>(std::move(staged), share.batch(), tools(), context);
  job->begin_as_share();
  return job;
}

void Engine::end_share(std::unique_ptr<BatchJob> job, Done<v1::BatchResponse> done) {
  if (!job->has_open_calls()) return done(job->take_reply());
  spawn_for_call(tools(), finish_share(std::move(job), std::move(done)));
}

void Engine::answer_share(const pb::ShareRequest& share, StagedPtr staged, const Context& context,
                          Done<v1::BatchResponse> done) {
  Result<std::unique_ptr<BatchJob>> job = begin_share(share, std::move(staged), context);
  if (!job) return done(error_of(job));
  (*job)->work_until(Instant::max());
  end_share(std::move(*job), std::move(done));
}

Engine::Step Engine::answer_share_in_steps(const pb::ShareRequest& share, StagedPtr staged, const Context& context,
                                           Done<v1::BatchResponse> done) {
  Result<std::unique_ptr<BatchJob>> begun = begin_share(share, std::move(staged), context);
  if (!begun) {
    done(error_of(begun));
    return nullptr;
  }
  return [this, job = std::move(*begun), done = std::move(done)]() mutable {
    if (!job->work_until(scope_.now() + kStep)) return Progress::kGoesOn;
    end_share(std::move(job), std::move(done));
    return Progress::kAwaitsOthers;
  };
}

#define KESTREL_ANSWER(Name) \
  template bool Engine::answer(const v1::Name##Request&, const Context&, Done<v1::Name##Response>);
KESTREL_FOR_EACH_QUERY(KESTREL_ANSWER)
KESTREL_ANSWER(Batch)

}  // namespace kestrel::query
