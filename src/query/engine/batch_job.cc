#include "query/engine/batch_job.h"

#include "base/priority.h"
#include "client/batches.h"
#include "client/methods.h"
#include "query/engine/attempt.h"
#include "query/engine/call_tasks.h"
#include "query/limits.h"
#include "query/metrics/metric_keeper.h"
#include "query/regions/piece_shapes.h"
#include "query/tour/tour.h"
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

size_t bytes_of(const v1::NavigateResponse& advice) {
  return advice.has_best() ? bytes_of(advice.best()) + advice.current().SpaceUsedLong() : 0;
}

size_t bytes_of(const v1::MatrixResponse& matrix) {
  return sizeof(int32_t) * (matrix.durations_ms_size() + matrix.low_ms_size() + matrix.high_ms_size() +
                            matrix.metric_indexes_size()) +
         sizeof(double) * matrix.distances_m_size() +
         kBytesOfPoint * (matrix.unplaced_size() + matrix.source_positions_size() + matrix.target_positions_size() +
                          matrix.unreachable_size() + matrix.moved_size() + matrix.off_road_size() +
                          matrix.old_fixes_size() + matrix.by_shut_ways_size());
}

Placer placer_of(const Staged& staged) { return {staged.costs, snapshot::snap_rule_of(staged.snapshot->manifest)}; }

MixedMatrixJob job_for(const Staged& staged, const v1::MatrixRequest& call, Snapped&& points) {
  return {staged, call, std::move(points)};
}
RouteJob job_for(const Staged& staged, const v1::RouteRequest& call, Snapped&& points) {
  return {staged, call, std::move(points)};
}

// Whether an error of one call is its own answer. Any other could be mended by a retry, and so fails the batch.
bool is_own_result(const Error& failure) {
  return !is_transient(failure.code) || client::reason_of(failure) == client::pb::Refusal::WOULD_BE_DEGRADED ||
         client::reason_of(failure) == client::pb::Refusal::NEVER_FITS;
}

// For the calls whose points are placed together.
void with_plain_request(const v1::BatchCall& call, auto&& use) {
  call.has_route() ? use(call.route()) : use(call.matrix());
}

bool is_tour(const v1::BatchCall& call) {
  return with_request(call, [](const auto& one) { return client::has_dwells(one); });
}

int points_in(const v1::BatchCall& call) {
  return call.has_route() ? call.route().points_size() : call.matrix().sources_size() + call.matrix().targets_size();
}

// Places that are near each other mostly have numbers that are.
uint64_t z_order_of(const v1::Point& point) {
  if (!Coordinate::in_range(point.lon(), point.lat())) return 0;
  const Coordinate place = Coordinate::from_degrees(point.lon(), point.lat());
  const auto x = static_cast<uint32_t>(place.x), y = static_cast<uint32_t>(place.y);
  constexpr int kFinestBit = 12;
  uint64_t order = 0;
  for (int bit = 31; bit >= kFinestBit; --bit) order = order << 2 | (x >> bit & 1) << 1 | (y >> bit & 1);
  return order;
}

// Matching calls with nearby pickups read the same cells, so they cost a little less in a row.
void order_by_pickup(const v1::BatchRequest& batch, std::vector<int>& calls) {
  std::vector<std::pair<uint64_t, int>> ordered;
  for (const int call : calls) {
    const v1::MatrixRequest& matrix = batch.calls(call).matrix();
    if (matrix.sources_size() < 2 || matrix.targets_size() != 1) return;
    ordered.emplace_back(z_order_of(matrix.targets(0)), call);
  }
  std::ranges::sort(ordered);
  std::ranges::transform(ordered, calls.begin(), [](const auto& one) { return one.second; });
}

bool is_open(const v1::BatchResult& result) { return result.result_case() == v1::BatchResult::RESULT_NOT_SET; }

}  // namespace

BatchJob::BatchJob(StagedPtr staged, const v1::BatchRequest& request, const JobTools& tools, const Context& context)
    : staged_(std::move(staged)), request_(request), tools_(tools), deadline_(context.deadline), for_pieces_(context) {
  for_pieces_.deadline -= (deadline_ - tools.scope.now()) / 10;
  response_.set_snapshot_id(staged_->id());
  response_.mutable_results()->Reserve(request.calls_size());
  for (int call = 0; call < request.calls_size(); ++call) response_.add_results();
}

void BatchJob::settle(int call, auto answer) {
  if (!answer && !is_own_result(answer.error())) return stop(answer.error());
  set_result(std::move(answer), result(call));
  count_bytes(call);
}

void BatchJob::count_bytes(int call) {
  bytes_of_matrices_ += bytes_of(result(call).matrix());
  bytes_of_routes_ += bytes_of(result(call).route()) + bytes_of(result(call).navigate());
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
  if (for_pieces_.has_caller_gone()) stop(abandoned().value());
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
    if (checked && request.min_snapshot() > snapshot())
      checked = tl::unexpected{below_floor(request.min_snapshot(), snapshot())};
    return checked;
  };
  Indexes sound;
  sound.reserve(request_.calls_size());
  for (int call = 0; call < request_.calls_size(); ++call) {
    if (!is_open(result(call))) continue;
    const bool is_empty = request_.calls(call).call_case() == v1::BatchCall::CALL_NOT_SET;
    const Result<> checked =
        is_empty ? error(Code::kInvalidArgument, "a call must have a `matrix`, a `route` or a `navigate`")
                 : with_request(request_.calls(call), check);
    checked ? sound.push_back(call) : set_result(checked.error(), result(call));
  }
  return sound;
}

bool BatchJob::try_here(const Callback<void(Result<Out>)>& deliver) {
  begin();
  work_until(Instant::max());
  return deliver_if_done(deliver);
}

void BatchJob::begin() { for_pieces_.is_gathered ? begin_as_share() : begin_with_shares(); }

bool BatchJob::deliver_if_done(const Callback<void(Result<Out>)>& deliver) {
  static const Error kNotAtOnce{Code::kAborted, "this call needs another node; send it alone"};
  if (has_open_calls() && !for_pieces_.is_gathered) return false;
  deliver(take_reply(kNotAtOnce));
  return true;
}

void BatchJob::begin_with_shares() {
  const Instant deadline = for_pieces_.deadline;
  const map::RegionGrids& grids = staged_->costs.map().region_grids();
  const auto home_of = [&](const auto& request) {
    return client::home_region(client::grid_for(grids, request), request);
  };
  const bool is_upgrading = snapshot::level_of(staged_->snapshot->manifest) < 3;
  ByRegion away;
  Indexes here = check_open_calls();
  std::erase_if(here, [&](int call) {
    const RegionId home = with_request(request_.calls(call), home_of);
    if (!home.valid() || staged_->holds(home)) return false;
    // The replica may be of 0.10.0, which knows neither.
    if (is_upgrading && (request_.calls(call).has_navigate() || is_tour(request_.calls(call)))) return false;
    away[home].push_back(call);
    return true;
  });
  client::is_bulk(request_) ? send_shares_by_node(std::move(away), deadline) : send_shares_by_region(away, deadline);
  line_up(here);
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
  // A message on an arena deletes none of its parts, so it can borrow the calls, which are only read.
  google::protobuf::Arena arena;
  pb::ShareRequest& share = *google::protobuf::Arena::CreateMessage<pb::ShareRequest>(&arena);
  share.set_snapshot(snapshot());
  share.set_region(quietest.value);
  share.set_bulk(client::is_bulk(request_));
  for (const int call : calls)
    share.mutable_batch()->mutable_calls()->UnsafeArenaAddAllocated(const_cast<v1::BatchCall*>(&request_.calls(call)));
  shares_.push_back({std::move(parts), std::move(calls),
                     ask_holders(tools_.replicas, {staged_->map_key, quietest}, kShare, share, for_pieces_.origin(),
                                 deadline, [context = for_pieces_] { return context.has_caller_gone(); })});
}

void BatchJob::accept(const Share& share, Result<v1::BatchResponse> reply, Instant deadline) {
  const Indexes& calls = share.calls;
  if (for_pieces_.has_caller_gone()) stop(abandoned().value());
  if (stopped_) return;
  if (reply && (std::cmp_not_equal(reply->results_size(), calls.size()) ||
                std::any_of(reply->results().begin(), reply->results().end(), is_open))) {
    reply = misshapen_reply();
  }
  if (reply) {
    for (int i = 0; i < reply->results_size(); ++i) {
      result(calls[i]).Swap(reply->mutable_results(i));
      count_bytes(calls[i]);
    }
  } else if (reply.error().code == Code::kInvalidArgument) {
    stop(reply.error());
  } else if (share.parts.size() > 1) {
    send_shares_by_region(share.parts, deadline);
  } else {
    note_failure(reply.error());
  }
}

void BatchJob::solve_here_alone(int call) {
  if (!goes_on()) return;
  let_calls_in();
  with_request(request_.calls(call), [&]<typename Request>(const Request& request) {
    Attempt<Request> attempt{staged_, request, tools_, for_pieces_};
    if (!attempt.try_here([&](auto answer) { settle(call, std::move(answer)); })) crossing_.push_back(call);
  });
}

// It looks at a matrix's outermost sources. A wrong guess only changes when the call is answered.
bool BatchJob::seems_to_cross(const v1::BatchCall& call) const {
  const Points& sources = call.matrix().sources();
  if (sources.size() < 2) return false;
  const map::RegionGrid& grid = client::grid_for(staged_->costs.map().region_grids(), call.matrix());
  const auto is_away = [&](const v1::Point& point) {
    if (!Coordinate::in_range(point.lon(), point.lat())) return false;
    const RegionId region = grid.at(Coordinate::from_degrees(point.lon(), point.lat()));
    return region.valid() && !staged_->holds(region);
  };
  const auto [west, east] = std::ranges::minmax_element(sources, {}, &v1::Point::lon);
  const auto [south, north] = std::ranges::minmax_element(sources, {}, &v1::Point::lat);
  return is_away(*west) || is_away(*east) || is_away(*south) || is_away(*north);
}

void BatchJob::line_up(const Indexes& calls) {
  outcome_ = {};
  alone_.clear();
  plain_.clear();
  plain_.reserve(calls.size());
  alone_done_ = plain_done_ = 0;
  const auto has_roads = [this](const auto& request) { return is_placeable(request, *staged_); };
  const auto is_live = [](const auto& request) { return asks_for_live_costs(request); };
  const bool guesses =
      for_pieces_.is_large && !for_pieces_.is_gathered && std::ranges::count(staged_->costs.regions, nullptr) > 0;
  for (const int call : calls) {
    const v1::BatchCall& own = request_.calls(call);
    if (is_tour(own) || (guesses && seems_to_cross(own)) || !with_request(own, has_roads)) {
      crossing_.push_back(call);
    } else {
      (!own.has_navigate() && with_request(own, is_live) ? plain_ : alone_).push_back(call);
    }
  }
  if (for_pieces_.is_large) order_by_pickup(request_, plain_);
}

void BatchJob::solve_next() {
  if (alone_done_ < alone_.size()) return solve_here_alone(alone_[alone_done_++]);
  const std::span<const int> calls = std::span{plain_}.subspan(plain_done_);
  size_t count = 0;
  for (int points = 0; count < calls.size() && points < kPointsTogether; ++count)
    points += points_in(request_.calls(calls[count]));
  solve_together(calls.first(count));
  plain_done_ += count;
}

bool BatchJob::work_until(Instant end) {
  const auto is_done = [this] { return stopped_ || (alone_done_ == alone_.size() && plain_done_ == plain_.size()); };
  try {
    for (bool has_time = true; has_time && !is_done(); has_time = tools_.scope.now() < end) solve_next();
    // Calls under other metrics go first, as they need only costs that are there and which a lane's might push out.
    const bool may_cross = !for_pieces_.is_gathered && alone_done_ == alone_.size() && outcome_;
    if (!is_done() && may_cross && lanes_ == 0) add_lanes();
  } catch (const std::exception& problem) {  // The lanes still use this job.
    give_up(problem);
  }
  return is_done();
}

void BatchJob::solve_together(std::span<const int> calls) {
  ShortList<CallPoints, kPointsTogether / 2> points;
  for (const int call : calls)
    with_plain_request(request_.calls(call),
                       [&](const auto& one) { points.emplace_back(is_mixed(one) ? one.default_instance() : one); });
  ShortList<Snapped, kPointsTogether / 2> snapped(calls.size(), boost::container::default_init);
  placer_of(*staged_).snap_all(span_of(points), {snapped.data(), snapped.size()});
  expect_trips(calls, span_of(snapped));

  for (size_t i = 0; i < calls.size() && goes_on(); ++i) {
    let_calls_in();
    const int call = calls[i];
    with_plain_request(request_.calls(call), [&](const auto& request) {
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

net::Task<Result<Result<v1::BatchResponse>>> BatchJob::solve() {
  using Solved = Result<Result<Out>>;
  const Instant deadline = for_pieces_.deadline;
  // Shares that were turned down add to the crossing calls.
  while (has_open_calls() && (tools_.scope.now() < deadline || !lanes_ended_.empty())) {
    add_lanes();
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
    for (const auto& ended : lanes_ended_) co_await ended;
    lanes_ended_.clear();
    if (!outcome_) crossing_.clear();
  }
  if (has_open_calls()) stop({Code::kDeadlineExceeded, "the batch's calls across regions took too long"});
  if (!stopped_ && !outcome_) co_return Solved{tl::unexpect, outcome_.error()};
  co_return Solved{tl::in_place, take_reply()};
}

void BatchJob::add_lanes() {
  for (size_t more = std::min(crossing_.size(), kCrossingCallsAtOnce - lanes_); more > 0; --more) {
    const net::Future<std::monostate> ended;
    tools_.scope.spawn(work_off_crossing_calls(for_pieces_.deadline, ended));
    lanes_ended_.push_back(ended);
    ++lanes_;
  }
}

net::Task<> BatchJob::work_off_crossing_calls(Instant deadline, net::Future<std::monostate> ended) {
  while (!crossing_.empty() && outcome_ && tools_.scope.now() < deadline && goes_on() && may_wait()) {
    const int call = crossing_.back();
    crossing_.pop_back();
    try {
      net::Task<bool> solving = with_request(request_.calls(call), [this, call]<typename Request>(const Request& one) {
        if constexpr (MayBeTour<Request>) {
          if (client::has_dwells(one)) return solve_crossing_call<Tour>(call, one);
        }
        return solve_crossing_call<Attempt>(call, one);
      });
      const bool is_over = co_await std::move(solving);
      if (!is_over && lanes_ > 1) break;
    } catch (const std::exception& problem) {
      give_up(problem);
    }
  }
  --lanes_;
  ended.set({});
}

template <template <typename> class Way, typename Request>
net::Task<bool> BatchJob::solve_crossing_call(int call, const Request& request) {
  using Answer = Result<typename Way<Request>::Out>;
  const bool is_alone = lanes_ == 1;
  Way<Request> attempt{staged_, request, tools_, for_pieces_};
  Result<Answer> solved = co_await attempt.solve();
  const auto lacks_room = [&] {
    return !solved && solved.error().code == Code::kResourceExhausted && client::may_wait_for_costs(request);
  };
  const Instant last_try = std::min(deadline(), tools_.scope.now() + kPatienceForRoom);
  while (is_alone && request_.calls_size() > 1 && !stopped_ && lacks_room()) {
    const Duration pause = solved.error().retry_after;
    if (pause <= 0s || tools_.scope.now() + pause >= last_try) break;
    co_await tools_.scope.sleep(pause);
    solved = co_await attempt.solve();
  }
  if (solved) {
    settle(call, std::move(*solved));
  } else if (client::reason_of(solved.error()) == client::pb::Refusal::NEVER_FITS) {
    set_result(for_lack_of_region(solved.error()), result(call));
  } else if (is_alone || !lacks_room()) {
    note_failure(solved.error());
  } else {
    crossing_.push_back(call);
    co_return false;
  }
  co_return true;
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
