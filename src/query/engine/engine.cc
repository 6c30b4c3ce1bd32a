#include "query/engine/engine.h"

#include "client/methods.h"
#include "query/engine/call_tasks.h"
#include "query/engine/jobs.h"
#include "query/regions/far_points.h"

namespace kestrel::query {
namespace {

// Between tries at finding a snapshot that every region's replicas have.
constexpr Duration kRestartPause = 15ms;
constexpr int kQuickRestarts = 8;
// After those, a caller with little time left does better on another node. Others wait for the replicas to stage.
constexpr Duration kLeastTimeToWait = 500ms;
constexpr Duration kWaitPause = 100ms;

Error no_snapshot(const Shelf& shelf, SnapshotId floor) {
  const StagedPtr newest = shelf.choose(0);
  if (!newest) return {Code::kUnavailable, "this node has no snapshot yet"};
  return below_floor(floor, newest->id());
}

// The error that tells of a silent region needs time to travel.
Instant deadline_of_pieces(Instant of_batch, Instant now) { return of_batch - (of_batch - now) / 10; }

net::Task<> finish_share(BatchJob job, Instant deadline, Done<v1::BatchResponse> done) {
  const Result<> finished = co_await job.finish(deadline);
  finished ? done(job.take_reply()) : done(error_of(finished));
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
  return restart == 0 ? 0ms : is_quick ? kRestartPause : kWaitPause;
}

StagedPtr Engine::pin(const auto& request, SnapshotId floor, const Terms& terms) const {
  StagedPtr staged = shelf_.choose(floor, terms.in_service);
  if (!staged || claims_ == nullptr || !client::is_bulk(request)) return staged;
  return claims_->claim(std::move(staged));
}

template <typename In, typename Out>
void Engine::answer(const In& request, const Terms& terms, Done<Out> done) {
  const StagedPtr staged = pin(request, terms.floor, terms);
  if (!staged) return done(tl::unexpected{no_snapshot(shelf_, terms.floor)});
  if (is_placeable(request, *staged)) return answer_under<In, Out>(staged, request, terms, std::move(done));
  spawn_for_call(tools(), answer_with_far_points<In, Out>(staged, request, terms, std::move(done)));
}

template <typename In, typename Out>
void Engine::answer_under(const StagedPtr& staged, const In& request, const Terms& terms, Done<Out> done) {
  if constexpr (ChoosesCosts<In>) {
    if (!asks_for_live_costs(request)) return answer_under_metric(request, staged, terms, std::move(done));
  }
  auto job = job_for(*staged, request);
  if (job.solve_here(staged->costs, search_)) return done(replier_.reply(job, *staged, request, scope_.now()));
  spawn_for_call(tools(), run_across_regions(request, std::move(job), staged, terms, std::move(done)));
}

template <typename In, typename Out>
net::Task<> Engine::answer_with_far_points(StagedPtr staged, const In& request, Terms terms, Done<Out> done) {
  const auto hinted = std::make_shared<In>(request);
  const Result<> has_roads = co_await make_placeable(*hinted, *staged, replicas_, terms.deadline);
  if (!has_roads) co_return done(error_of(has_roads));
  const StagedPtr newest = pin(request, staged->id(), terms);
  if (!newest || newest->map_key != staged->map_key || !can_move_points(*hinted, *newest))
    co_return answer<In, Out>(request, terms, std::move(done));
  answer_under<In, Out>(newest, *hinted, terms,
                        [hinted, done = std::move(done)](Result<Out> answer) mutable { done(std::move(answer)); });
}

template <Job J>
net::Task<> Engine::run_across_regions(const typename J::Request& request, J first, StagedPtr pinned, Terms terms,
                                       Done<typename J::Response> done) {
  PinnedJob<J> work{pinned, std::move(first)};
  Error failure = no_snapshot(shelf_, terms.floor);
  for (int restart = 0; const std::optional<Duration> pause = pause_before(restart, terms.deadline); ++restart) {
    if (restart > 0) co_await scope_.sleep(*pause);
    const Result<> solved = co_await solve_under_newest(request, work, terms);
    if (solved) co_return done(replier_.reply(*work.job, *work.staged, request, scope_.now()));
    failure = solved.error();
    if (failure.code != Code::kAborted) break;
  }
  done(tl::unexpected{for_lack_of_region(std::move(failure))});
}

// Replicas drop a snapshot soon after the switch from it, so the call may have to move to the next.
template <Job J>
net::Task<Result<>> Engine::solve_under_newest(const typename J::Request& request, PinnedJob<J>& work,
                                               const Terms& terms) {
  if (const StagedPtr staged = pin(request, work.staged->id(), terms); staged && staged != work.staged) {
    const Result<> has_roads = co_await keep_placeable(request, work.staged->map_key, *staged, scope_, terms.deadline);
    if (!has_roads) co_return has_roads;
    work.job.emplace(job_for(*staged, request));
    work.staged = staged;
    if (work.job->solve_here(staged->costs, search_)) co_return Result<>{};
  }
  AcrossRegions regions{*work.staged, search_, replicas_, terms.deadline};
  co_return co_await work.job->solve(regions);
}

template <typename In, typename Out>
void Engine::answer_under_metric(const In& request, StagedPtr staged, const Terms& terms, Done<Out> done) {
  MetricCall<In, Out> call{std::move(staged), request, tools()};
  if (call.solve_here()) return done(call.take_answer());
  spawn_for_call(tools(), finish_under_metric(request, std::move(call), terms, std::move(done)));
}

template <typename In, typename Out>
net::Task<> Engine::finish_under_metric(const In& request, MetricCall<In, Out> first, Terms terms, Done<Out> done) {
  std::optional<MetricCall<In, Out>> call{std::move(first)};
  for (int restart = 1;; ++restart) {
    const Result<> solved = co_await call->solve(terms.deadline);
    if (solved) co_return done(call->take_answer());
    const std::optional<Duration> pause = pause_before(restart, terms.deadline);
    if (!pause || solved.error().code != Code::kAborted)
      co_return done(tl::unexpected{for_lack_of_region(solved.error())});
    co_await scope_.sleep(*pause);
    StagedPtr staged = pin(request, call->snapshot() + 1, terms);
    if (!staged) continue;
    const Result<> has_roads = co_await keep_placeable(request, call->map_key(), *staged, scope_, terms.deadline);
    if (!has_roads) co_return done(error_of(has_roads));
    call.emplace(std::move(staged), request, tools());
  }
}

void Engine::answer(const v1::BatchRequest& request, const BatchTerms& terms, Done<v1::BatchResponse> done) {
  StagedPtr staged = pin(request, terms.floor, terms);
  if (!staged) return done(tl::unexpected{no_snapshot(shelf_, terms.floor)});
  BatchJob job{std::move(staged), request, tools(), terms.deadline};
  if (terms.at_once) {
    static const Error kNotAtOnce{Code::kAborted, "this call needs another node; send it alone"};
    job.start();
    return done(job.take_reply(kNotAtOnce));
  }
  const Terms of_pieces{terms.floor, terms.home, deadline_of_pieces(terms.deadline, scope_.now()), terms.in_service};
  job.start_with_shares(of_pieces.deadline);
  if (!job.has_open_calls()) return done(job.take_reply());
  spawn_for_call(tools(), finish_batch(request, std::move(job), of_pieces, std::move(done)));
}

// All results have one snapshot. So they are kept while replicas are waited for, but not if this node moves on.
net::Task<> Engine::finish_batch(const v1::BatchRequest& request, BatchJob first, Terms terms,
                                 Done<v1::BatchResponse> done) {
  std::optional<BatchJob> job{std::move(first)};
  for (int restart = 1;; ++restart) {
    const Result<> finished = co_await job->finish(terms.deadline);
    if (finished) co_return done(job->take_reply());
    if (finished.error().code != Code::kAborted) co_return done(error_of(finished));
    const std::optional<Duration> pause = pause_before(restart, terms.deadline);
    if (!pause) co_return done(tl::unexpected{for_lack_of_region(finished.error())});
    co_await scope_.sleep(*pause);
    const StagedPtr staged = pin(request, job->snapshot() + 1, terms);
    if (staged) job.emplace(staged, request, tools(), terms.deadline);
    job->start_with_shares(terms.deadline);
  }
}

void Engine::answer_share(const pb::ShareRequest& share, StagedPtr staged, Instant deadline,
                          Done<v1::BatchResponse> done) {
  if (const RegionId region{share.region()}; !staged->costs.regions.ids().contains(region) || !staged->holds(region))
    return done(error(Code::kAborted, "a replica lacks region {} under snapshot {}", region, staged->id()));
  BatchJob job{std::move(staged), share.batch(), tools(), deadline};
  job.start();
  if (!job.has_open_calls()) return done(job.take_reply());
  spawn_for_call(tools(), finish_share(std::move(job), deadline_of_pieces(deadline, scope_.now()), std::move(done)));
}

#define KESTREL_ANSWER(Name) \
  template void Engine::answer(const v1::Name##Request&, const Terms&, Done<v1::Name##Response>);
KESTREL_FOR_EACH_QUERY(KESTREL_ANSWER)

}  // namespace kestrel::query
