#include "query/engine/batch_job.h"

#include "base/priority.h"
#include "client/batches.h"
#include "client/methods.h"
#include "query/engine/call_tasks.h"
#include "query/limits.h"
#include "query/matrix/fleet_job.h"
#include "query/metrics/metric_call.h"
#include "query/metrics/metric_keeper.h"
#include "query/old_nodes.h"
#include "query/regions/far_points.h"
#include "query/regions/piece_shapes.h"
#include "query/route/route_job.h"
#include "snapshot/format.h"

namespace kestrel::query {
namespace {

using client::set_result;
using client::with_request;

// Enough for misses to overlap, and so few that what they load is still near when it is used.
constexpr int kPointsTogether = 64;
// Their pieces go before other nodes' trips, so a batch must not send thousands at once.
constexpr size_t kCrossingCallsAtOnce = 16;
// Metrics that the batch itself has just used count as in steady use for 3 s.
constexpr Duration kPatienceForRoom = 5s;
// A server sends no larger answer. The limits on a request bound its matrices, but not how long its routes are.
constexpr size_t kMostRouteMiB = 192;
// A batch counts for no more, so that the largest still fits on an idle node.
constexpr size_t kMostReservedBytes = size_t{128} << 20;
// About what a result takes beside its lists, and what a matrix takes for each of its points.
constexpr size_t kBytesOfResult = 512;
constexpr size_t kBytesOfPoint = 64;
constexpr auto kRetryAfter = 1s;

// In memory, which is about as much as in JSON.
size_t bytes_of(const v1::RouteResponse& route) {
  if (route.segments().empty() && route.alternatives().empty()) return route.polyline().size();
  return route.SpaceUsedLong() + sizeof(uint32_t) * (route.segments_size() + route.segment_times_ms_size());
}

size_t bytes_of(const v1::MatrixResponse& matrix) {
  return sizeof(int32_t) * (matrix.durations_ms_size() + matrix.low_ms_size() + matrix.high_ms_size() +
                            matrix.metric_indexes_size()) +
         sizeof(double) * matrix.distances_m_size() +
         kBytesOfPoint * (matrix.unplaced_size() + matrix.source_positions_size() + matrix.target_positions_size() +
                          matrix.unreachable_size() + matrix.moved_size() + matrix.off_road_size());
}

Placer placer_of(const Staged& staged) { return {staged.costs, snapshot::snap_rule_of(staged.snapshot->manifest)}; }

FleetJob job_for(const Staged& staged, const v1::MatrixRequest& call, Snapped&& points) {
  return {staged, call, std::move(points)};
}
RouteJob job_for(const Staged& staged, const v1::RouteRequest& call, Snapped&& points) {
  return {staged, call, std::move(points)};
}

template <typename Request>
using MetricCallFor =
    MetricCall<Request,
               std::conditional_t<std::is_same_v<Request, v1::RouteRequest>, v1::RouteResponse, v1::MatrixResponse>>;

int points_in(const v1::BatchCall& call) {
  return call.has_route() ? call.route().points_size() : call.matrix().sources_size() + call.matrix().targets_size();
}

bool is_open(const v1::BatchResult& result) { return result.result_case() == v1::BatchResult::RESULT_NOT_SET; }

}  // namespace

BatchJob::BatchJob(StagedPtr staged, const v1::BatchRequest& request, const JobTools& tools, Instant deadline)
    : staged_(std::move(staged)), request_(request), tools_(tools), deadline_(deadline) {
  response_.set_snapshot_id(staged_->id());
  response_.mutable_results()->Reserve(request.calls_size());
  for (int call = 0; call < request.calls_size(); ++call) response_.add_results();
}

void BatchJob::settle(int call, auto answer) {
  set_result(std::move(answer), result(call));
  count_result(call);
}

void BatchJob::count_result(int call) {
  if (result(call).has_error()) {  // In a share from a node of 0.9.0, it may be for a lost region.
    Error failure = client::error_in(result(call).error());
    if (failure.code == Code::kResourceExhausted) {
      if (snapshot::level_of(staged_->snapshot->manifest) >= 2) return;  // Only 0.9.0 makes a result of an overload.
      failure.retry_after = kRetryAfter;
    }
    if (is_transient(failure.code) && !is_refusal_to_be_degraded(failure)) stop(std::move(failure));
    return;
  }
  bytes_of_matrices_ += bytes_of(result(call).matrix());
  bytes_of_routes_ += bytes_of(result(call).route());
  if (bytes_of_routes_ > kMostRouteMiB << 20)
    stop(error(Code::kInvalidArgument, "the routes of a batch exceed {} MiB; split it", kMostRouteMiB).value());
  if (bytes_of_routes_ > net::kFreeBytes) reserve_room();
}

void BatchJob::stop(Error failure) {
  if (!stopped_) stopped_ = std::move(failure);
}

void BatchJob::give_up(const std::exception& problem) {
  recover_from(problem, tools_.search);
  stop({Code::kUnavailable, "the node gave the batch up"});
}

bool BatchJob::goes_on() {
  if (!stopped_ && tools_.scope.now() >= deadline_) stopped_ = {Code::kDeadlineExceeded, "the batch took too long"};
  return !stopped_;
}

// Other batches start while this one waits, so the number of threads does not bound what they hold.
bool BatchJob::may_wait() {
  reserve_room();
  return !stopped_;
}

void BatchJob::reserve_room() {
  if (stopped_ || tools_.metrics == nullptr) return;
  if (!room_) room_.emplace(tools_.metrics->unfinished_answers());
  const size_t bytes = bytes_of_routes_ + bytes_of_matrices_ + kBytesOfResult * request_.calls_size();
  if (!room_->try_set(std::min(bytes, kMostReservedBytes)))
    stop({Code::kResourceExhausted, "too many large batches are waiting or under way", kRetryAfter});
}

// Returns those that stay open.
BatchJob::Indexes BatchJob::check_open_calls() {
  const auto check = [this](const auto& request) {
    Result<> checked = check_request(request);
    if (checked && snapshot::level_of(staged_->snapshot->manifest) < 1) checked = check_suits_old_nodes(request);
    if (checked && request.min_snapshot() > snapshot())
      checked = tl::unexpected{below_floor(request.min_snapshot(), snapshot())};
    return checked;
  };
  Indexes sound;
  sound.reserve(request_.calls_size());
  for (int call = 0; call < request_.calls_size(); ++call) {
    if (!is_open(result(call))) continue;
    const bool is_empty = request_.calls(call).call_case() == v1::BatchCall::CALL_NOT_SET;
    const Result<> checked = is_empty ? error(Code::kInvalidArgument, "a call must have a `matrix` or a `route`")
                                      : with_request(request_.calls(call), check);
    checked ? sound.push_back(call) : set_result(checked.error(), result(call));
  }
  return sound;
}

void BatchJob::start() { solve_here(check_open_calls()); }

void BatchJob::start_with_shares(Instant deadline) {
  const map::RegionGrids& grids = staged_->costs.map().region_grids();
  const auto home_of = [&](const auto& request) {
    return client::home_region(client::grid_for(grids, request), request);
  };
  ByRegion away;
  Indexes here = check_open_calls();
  std::erase_if(here, [&](int call) {
    const RegionId home = with_request(request_.calls(call), home_of);
    if (!home.valid() || staged_->holds(home)) return false;
    away[home].push_back(call);
    return true;
  });
  client::is_bulk(request_) ? send_shares_by_node(std::move(away), deadline) : send_shares_by_region(away, deadline);
  solve_here(here);
}

void BatchJob::send_shares_by_node(ByRegion away, Instant deadline) {
  std::map<std::string_view, ByRegion> by_node;
  while (!away.empty()) {
    const auto holders = client::Destination::holder_of(away.begin()->first).on(staged_->map_key);
    const client::Peer* const node = tools_.replicas.likely_node(holders);
    by_node[node != nullptr ? node->url : std::string_view{}].insert(away.extract(away.begin()));
  }
  // If a share fails, each of its regions is asked alone in the time that is left. So those are awaited first.
  const Instant early = deadline - (deadline - tools_.scope.now()) / 2;
  for (auto& [url, parts] : by_node) {
    const Instant until = parts.size() > 1 ? early : deadline;
    send_share(std::move(parts), until);
  }
  std::ranges::partition(shares_, [](const Share& share) { return share.parts.size() > 1; });
}

void BatchJob::send_shares_by_region(const ByRegion& away, Instant deadline) {
  for (const auto& part : away) send_share({part}, deadline);
}

void BatchJob::send_share(ByRegion parts, Instant deadline) {
  // A busy region has further replicas, which may lack the other parts.
  const RegionId quietest = std::ranges::min_element(parts, {}, [](auto& part) { return part.second.size(); })->first;
  Indexes calls;
  for (const auto& [region, own] : parts) calls.insert(calls.end(), own.begin(), own.end());
  std::ranges::sort(calls);
  pb::ShareRequest share;
  share.set_snapshot(snapshot());
  share.set_region(quietest.value);
  share.set_bulk(client::is_bulk(request_));
  for (const int call : calls) *share.mutable_batch()->add_calls() = request_.calls(call);
  shares_.push_back({std::move(parts), std::move(calls),
                     ask_holders(tools_.replicas, {staged_->map_key, quietest}, kShare, share, deadline)});
}

void BatchJob::accept(const Share& share, Result<v1::BatchResponse> reply, Instant deadline) {
  const Indexes& calls = share.calls;
  if (stopped_) return;
  if (reply && (std::cmp_not_equal(reply->results_size(), calls.size()) ||
                std::any_of(reply->results().begin(), reply->results().end(), is_open))) {
    reply = misshapen_reply();
  }
  if (reply) {
    for (int i = 0; i < reply->results_size(); ++i) {
      result(calls[i]).Swap(reply->mutable_results(i));
      count_result(calls[i]);
    }
  } else if (reply.error().code == Code::kInvalidArgument) {
    stop(reply.error());
  } else if (share.parts.size() > 1) {
    send_shares_by_region(share.parts, deadline);
  } else if (is_transient(reply.error().code)) {
    note_failure(reply.error());
  } else {  // A node of 0.8.0 takes only pieces.
    crossing_.insert(crossing_.end(), calls.begin(), calls.end());
  }
}

void BatchJob::solve_here_under_metric(int call) {
  if (!goes_on()) return;
  with_request(request_.calls(call), [&]<typename Request>(const Request& request) {
    MetricCallFor<Request> under{staged_, request, tools_};
    under.solve_here() ? settle(call, under.take_answer()) : crossing_.push_back(call);
  });
}

void BatchJob::solve_here(Indexes all) {
  const auto has_roads = [this](const auto& request) { return is_placeable(request, *staged_); };
  std::erase_if(all, [&](int call) {
    const bool can_start = with_request(request_.calls(call), has_roads);
    if (can_start && with_request(request_.calls(call), [](const auto& one) { return asks_for_live_costs(one); }))
      return false;
    can_start ? solve_here_under_metric(call) : crossing_.push_back(call);
    return true;
  });
  for (std::span<const int> calls = all; !calls.empty() && !stopped_;) {
    size_t count = 0;
    for (int points = 0; count < calls.size() && points < kPointsTogether; ++count)
      points += points_in(request_.calls(calls[count]));
    solve_together(calls.first(count));
    calls = calls.subspan(count);
  }
}

void BatchJob::solve_together(std::span<const int> calls) {
  ShortList<CallPoints, kPointsTogether / 2> points;
  for (const int call : calls)
    with_request(request_.calls(call),
                 [&](const auto& one) { points.emplace_back(client::is_mixed(one) ? one.default_instance() : one); });
  ShortList<Snapped, kPointsTogether / 2> snapped(calls.size(), boost::container::default_init);
  placer_of(*staged_).snap_all(span_of(points), {snapped.data(), snapped.size()});
  expect_trips(calls, span_of(snapped));

  for (size_t i = 0; i < calls.size() && goes_on(); ++i) {
    let_calls_in();
    const int call = calls[i];
    with_request(request_.calls(call), [&](const auto& request) {
      auto job = job_for(*staged_, request, std::move(snapped[i]));
      if (!job.solve_here(staged_->costs, tools_.search)) return crossing_.push_back(call);
      settle(call, tools_.replier.reply(job, *staged_, request, tools_.scope.now()));
    });
  }
}

void BatchJob::expect_trips(std::span<const int> calls, std::span<const Snapped> snapped) {
  ShortList<overlay::ComingTrip, kPointsTogether / 2> trips;
  for (size_t i = 0; i < calls.size(); ++i) {
    const Snaps& ends = snapped[i].snaps;
    if (ends.size() != 2 || !ends[0].placed() || !ends[1].placed()) continue;
    for (const map::Snap& end : ends) staged_->snapshot->places_for(snapped[i].profile).expect(end.place);
    const v1::BatchCall& call = request_.calls(calls[i]);
    trips.push_back({ends[0].positions().front().segment, ends[1].positions().front().segment,
                     call.has_route() || call.matrix().with_distances()});
  }
  tools_.search.expect(staged_->costs, span_of(trips));
}

net::Task<Result<>> BatchJob::finish(Instant deadline) {
  outcome_ = {};
  // Shares that were turned down add to the crossing calls.
  while (has_open_calls() && tools_.scope.now() < deadline) {
    if (pace_ == Pace::kWindingDown) pace_ = Pace::kOneByOne;
    const size_t most_lanes = pace_ == Pace::kOneByOne ? 1 : kCrossingCallsAtOnce;
    const std::vector<net::Future<std::monostate>> lanes(std::min(crossing_.size(), most_lanes));
    for (const auto& ended : lanes) tools_.scope.spawn(work_off_crossing_calls(deadline, ended));
    const std::vector<Share> sent = std::exchange(shares_, {});
    for (const Share& share : sent) {
      if (!may_wait()) break;
      Result<v1::BatchResponse> reply = co_await share.reply;
      try {
        accept(share, std::move(reply), deadline);
      } catch (const std::exception& problem) {  // The lanes still use this job.
        give_up(problem);
      }
    }
    for (const auto& ended : lanes) co_await ended;
    if (!outcome_) crossing_.clear();
  }
  if (stopped_) co_return tl::unexpected{*stopped_};
  if (has_open_calls()) co_return error(Code::kDeadlineExceeded, "the batch's calls across regions took too long");
  co_return outcome_;
}

net::Task<> BatchJob::work_off_crossing_calls(Instant deadline, net::Future<std::monostate> ended) {
  while (!crossing_.empty() && outcome_ && pace_ != Pace::kWindingDown && tools_.scope.now() < deadline && may_wait()) {
    const int call = crossing_.back();
    crossing_.pop_back();
    try {
      net::Task<> solving = with_request(request_.calls(call), [this, call, deadline](const auto& request) {
        return solve_across_regions(call, request, deadline);
      });
      co_await std::move(solving);
    } catch (const std::exception& problem) {
      give_up(problem);
    }
  }
  ended.set({});
}

template <typename Request>
net::Task<> BatchJob::solve_across_regions(int call, Request request, Instant deadline) {
  const Result<> has_roads = co_await make_placeable(request, *staged_, tools_.replicas, deadline);
  if (!has_roads) co_return stop(has_roads.error());
  if (!asks_for_live_costs(request)) co_return co_await solve_under_metric(call, request, deadline);
  auto job = job_for(*staged_, request, placer_of(*staged_).snap_all(request));
  AcrossRegions regions{*staged_, tools_.search, tools_.replicas, deadline};
  const Result<> solved = co_await job.solve(regions);
  if (!solved) co_return note_failure(solved.error());
  settle(call, tools_.replier.reply(job, *staged_, request, tools_.scope.now()));
}

template <typename Request>
net::Task<> BatchJob::solve_under_metric(int call, const Request& request, Instant deadline) {
  MetricCallFor<Request> under{staged_, request, tools_};
  Result<> solved = co_await under.solve(deadline);
  const Instant last_try = std::min(deadline, tools_.scope.now() + kPatienceForRoom);
  while (pace_ == Pace::kOneByOne && request_.calls_size() > 1 && !stopped_ && !solved) {
    const Duration pause = solved.error().retry_after;
    if (solved.error().code != Code::kResourceExhausted || pause <= 0s || tools_.scope.now() + pause >= last_try) break;
    co_await tools_.scope.sleep(pause);
    solved = co_await under.solve(deadline);
  }
  if (solved) co_return settle(call, under.take_answer());
  const bool can_never_fit = solved.error().code == Code::kResourceExhausted && solved.error().retry_after <= 0s;
  if (can_never_fit && snapshot::level_of(staged_->snapshot->manifest) >= 2)
    co_return set_result(for_lack_of_region(solved.error()), result(call));
  if (solved.error().code != Code::kResourceExhausted || pace_ == Pace::kOneByOne)
    co_return note_failure(solved.error());
  pace_ = Pace::kWindingDown;
  crossing_.push_back(call);
}

void BatchJob::note_failure(const Error& piece) {
  if (piece.code != Code::kAborted) return stop(for_lack_of_region(piece));
  outcome_ = tl::unexpected{piece};
}

Result<v1::BatchResponse> BatchJob::take_reply(const Error& failure) {
  if (stopped_) return tl::unexpected{*stopped_};
  for (const int call : crossing_) set_result(failure, result(call));
  return std::move(response_);
}

}  // namespace kestrel::query
