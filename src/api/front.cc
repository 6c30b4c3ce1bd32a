#include "api/front.h"

#include "api/floor.h"
#include "client/batches.h"
#include "client/changes.h"
#include "client/error_details.h"
#include "client/methods.h"
#include "query/limits.h"
#include "query/navigate/token.h"
#include "snapshot/format.h"
#include "snapshot/methods.h"

namespace kestrel::api {
namespace {

// The longest that a call is worked on, whatever its caller allows. A small call outlasts the loss of every replica of
// a region, or of the view.
constexpr Duration kQuickPatience = 3s;
// A floor can name a snapshot that is not in service yet, and busy nodes take seconds to stage it.
constexpr Duration kStagingPatience = 10s;
constexpr Duration kBulkPatience = 30s;
constexpr Duration kIngestPatience = 10s;
// How often a waiting call looks at the timetable: in the doubt about a switch's instant, and until its floor comes.
constexpr Duration kDoubtPause = 500us;
constexpr Duration kFloorPause = 20ms;
// How long a node whose lease has lapsed looks for one that has a lease. Its caller must have time left to do the same.
constexpr Duration kLapsedPatience = 25ms;
// A longer gap between leases began before its switch was known, so calls have been refused already.
constexpr Duration kLongestBridgedGap = 2s;
// A node that has just started has its first lease within a few round trips, and as yet knows no other node to ask.
constexpr Duration kFirstLeasePatience = 1s;
constexpr Duration kFirstLeasePause = 2ms;
// By the numbers that they are counted under.
constexpr std::array kBatchedPaths{client::kMatrix.path, client::kRoute.path, client::kNavigate.path};

constexpr std::string_view kUnsure = "this node cannot be sure which snapshot is in service, for lack of a lease";

tl::unexpected<Error> unsure(std::string message = std::string{kUnsure}) {
  return tl::unexpected{client::with_reason(client::pb::Refusal::NO_LEASE, {Code::kUnavailable, std::move(message)})};
}
bool is_for_lack_of_lease(const Error& refusal) { return client::reason_of(refusal) == client::pb::Refusal::NO_LEASE; }

// Each returns whether it found room for the mark.
bool mark_no_lease(auto& answer) {
  answer.mutable_snapshot()->set_no_lease(true);
  return true;
}

bool mark_no_lease(Error& failure) {
  std::optional<v1::Snapshot> snapshot = client::detail_of<v1::Snapshot>(failure);
  if (!snapshot) return false;
  snapshot->set_no_lease(true);
  client::set_detail(failure, *snapshot);
  return true;
}

bool mark_no_lease(v1::BatchResponse& batch) {
  bool is_marked = false;
  for (v1::BatchResult& result : *batch.mutable_results()) {
    if (result.has_matrix()) is_marked |= mark_no_lease(*result.mutable_matrix());
    if (result.has_route()) is_marked |= mark_no_lease(*result.mutable_route());
    if (result.has_navigate()) is_marked |= mark_no_lease(*result.mutable_navigate());
    if (!result.has_error()) continue;
    Error failure = client::error_in(result.error());
    is_marked |= mark_no_lease(failure);
    client::set_result(failure, result);
  }
  return is_marked;
}

// A batch in which no call got an answer would name its snapshot with no mark, so it is refused.
template <typename Out>
query::Done<Out> with_no_lease(query::Done<Out> done) {
  return [done = std::move(done)](Result<Out> answer) mutable {
    if (!answer) mark_no_lease(answer.error());
    if (answer && !mark_no_lease(*answer)) answer = unsure();
    done(std::move(answer));
  };
}

SnapshotId own_floor(const v1::BatchCall& call) {
  return client::with_request(call, [](const auto& request) { return request.min_snapshot(); });
}

// Whether it can come while a batch waits. Ids follow the clock, but may be ahead of it.
bool is_in_reach(SnapshotId floor, SnapshotId served) {
  if (served == 0 || floor <= served) return true;
  return floor <= snapshot::next_id(served, unix_now_ms(), 0) + snapshot::next_id(0, to_ms(kStagingPatience), 0);
}

// The floor that a request waits for. In a batch, a call whose own is out of reach fails alone.
SnapshotId awaited_floor(const auto& request, SnapshotId /*served*/) { return request.min_snapshot(); }
SnapshotId awaited_floor(const v1::BatchRequest& batch, SnapshotId served) {
  SnapshotId floor = batch.min_snapshot();
  for (const v1::BatchCall& call : batch.calls()) {
    if (own_floor(call) > floor && is_in_reach(own_floor(call), served)) floor = own_floor(call);
  }
  return floor;
}

// One call's floor does not let another be answered without a lease.
bool has_floor(const auto& request) { return request.min_snapshot() != 0; }
bool has_floor(const v1::BatchRequest& batch) {
  return batch.min_snapshot() != 0 || std::all_of(batch.calls().begin(), batch.calls().end(), own_floor);
}

int status_of(Code code) { return net::error_response({code}).status; }

Instant ingest_deadline(const net::Exchange& exchange) {
  return std::min(exchange.deadline(), exchange.arrived() + kIngestPatience);
}

net::Request copy_of(const net::Exchange& exchange) {
  const net::Request& original = exchange.request();
  net::Request request{.target = std::string{original.path()}, .body = original.body};
  for (const std::string_view name : {"Content-Type", "Content-Encoding"}) {
    if (const auto value = original.headers.find(name)) request.headers.add(name, *value);
  }
  query::Context::of(exchange, query::Urgency::kOrdinary).pass_on_in(request.headers, false);
  return request;
}

net::Response as_own_answer(net::Response&& reply) {
  net::Response answer{.body = std::move(reply.body)};
  for (const std::string_view name : {client::kSnapshotHeader, client::kNoLeaseHeader}) {
    if (const auto value = reply.headers.find(name)) answer.headers.add(name, *value);
  }
  answer.headers.add("Content-Type", net::kProtoType);
  return answer;
}

// Another node gets the whole context with the request. Bytes in protobuf go there and back as they are, but for a
// batch's results, which are counted here.
template <typename In, typename Out>
void relay(client::Balancer& balancer, const client::Destination& to, const net::Method<In, Out>& method,
           net::Exchange& exchange, const In& request, const query::Context& context, const client::Effort& effort,
           query::Done<Out> done) {
  exchange.note_passed_on();
  const net::Request& original = exchange.request();
  const bool is_as_it_came =
      original.target == method.path && original.has_type(net::kProtoType) && floor_of(exchange) == 0;
  net::Request passed = is_as_it_came ? net::Request{.target = original.target, .body = original.body}
                                      : net::encode_request(method.path, request);
  if (is_as_it_came) passed.headers.add("Content-Type", net::kProtoType);
  context.pass_on_in(passed.headers, effort.work > 0);
  const bool returns_as_it_is = is_as_it_came && !std::is_same_v<In, v1::BatchRequest>;
  balancer.send(to, std::move(passed), effort,
                [&exchange, returns_as_it_is, done = std::move(done)](Result<net::Response> reply) mutable {
                  if (!returns_as_it_is || !reply || reply->headers.find("Content-Type") != net::kProtoType)
                    return done(net::decode_response<Out>(reply));
                  exchange.respond(as_own_answer(std::move(*reply)));
                });
}

net::Task<> tell_of_roads(const net::Scope& scope, Instant deadline, std::function<bool()> ask,
                          Callback<void(Result<>)> then) {
  const Result<> arrived = co_await query::RoadsNeeded::wait(scope, deadline, ask);
  then(arrived);
}

auto pass_back_to(const net::ExchangePtr& exchange) {
  return [exchange](Result<net::Response> response) {
    if (!response) return exchange->fail(response.error());
    const std::string_view type = response->headers.find("Content-Type").value_or(net::kProtoType);
    exchange->respond(net::make_response(200, type, std::move(response->body)));
  };
}

}  // namespace

Front::PerLoop::PerLoop(net::Loop& loop, const cluster::Directory& directory, const query::QueryRole* queries)
    : balancer(loop, directory, client::Seeds{.detours = queries != nullptr}),
      to_ingest(loop, directory, client::Seeds{.ingest = directory.ingest_urls()}),
      round_cuts(loop, directory, client::Seeds{.detours = true}),
      scope(loop) {
  if (queries != nullptr) lease.emplace(queries->lease());
}

Front::Front(const map::Library& maps, std::span<net::Loop* const> server_loops, const cluster::Directory& directory,
             query::QueryRole* queries)
    : maps_(maps), directory_(directory), queries_(queries) {
  for (net::Loop* loop : server_loops) per_loop_.try_emplace(loop, *loop, directory, queries);
}

template <typename In>
query::Home Front::Served::home_of(const In& request) const {
  return {map_key, map ? client::home_region(client::grid_for(map->region_grids(), request), request) : RegionId{}};
}

std::string Front::served_id(const cluster::ClusterView& view) const {
  return view.empty() ? maps_.initial().id() : view.layout().map();
}

const Front::Served& Front::served_now(PerLoop& own) const {
  const uint64_t generation = directory_.generation();
  if (own.served && own.served->generation == generation) return *own.served;
  const cluster::ViewPtr view = directory_.view();
  const std::string id = served_id(*view);
  return own.served.emplace(Served{generation, key_of_map(id), maps_.find(id), view->servable_snapshot()});
}

// The calls of a gathered batch have nothing to do with each other, so it goes by the first that can be answered.
query::Home Front::home_of_gathered(const v1::BatchRequest& batch, const Served& served) const {
  const cluster::ViewPtr view = directory_.view();
  std::optional<query::Home> elsewhere;
  for (const v1::BatchCall& call : batch.calls()) {
    const query::Home home = client::with_request(call, [&](const auto& one) { return served.home_of(one); });
    if (!home.region.valid()) continue;
    if (queries_ != nullptr && queries_->is_at_home({.home = home})) return home;
    if (!elsewhere && !view->replicas(home.region, home.map_key).empty()) elsewhere = home;
  }
  return elsewhere.value_or(served.home_of(batch));
}

template <typename In, typename Out>
void Front::answer(const net::Method<In, Out>& method, net::Exchange& exchange, In& request, query::Context context,
                   std::type_identity_t<query::Done<Out>> done) {
  if (const Result<> checked = query::check_request(request); !checked) return done(error_of(checked));
  query::recall_avoid(maps_, request);
  const bool is_bulk = client::is_bulk(request);
  if (is_bulk && exchange.request().headers.find(client::kOnlySmallHeader))
    return done(error(Code::kAborted, "this is a large call; send it again without {}", client::kOnlySmallHeader));
  const Served& served = served_now(per_loop_.at(&exchange.loop()));
  request.set_min_snapshot(std::max(request.min_snapshot(), floor_of(exchange)));
  context.floor = awaited_floor(request, served.snapshot);
  context.home = served.home_of(request);
  if constexpr (std::is_same_v<In, v1::BatchRequest>) {
    if (context.is_gathered && (queries_ == nullptr || !context.session->multiplexed))
      context.home = home_of_gathered(request, served);
  }
  const Duration patience = is_bulk                           ? kBulkPatience
                            : context.floor > served.snapshot ? kStagingPatience
                                                              : kQuickPatience;
  context.deadline = std::min(context.deadline, context.admitted + patience);
  queries_ != nullptr ? answer_or_wait(method, exchange, request, context, std::move(done))
                      : send_on(method, exchange, request, context, std::move(done));
}

Duration Front::pause_of(PerLoop& own, const query::Context& context, Instant now) const {
  const snapshot::Timetable::Slot& slot = own.lease->timetable().at(now);
  const bool is_sure = slot.is_sure(now);
  Duration pause = 0ms;
  if (!is_sure && !slot.has_lapsed(now)) pause = kDoubtPause + (now - slot.lease_until) / 4;
  if (!is_sure && now < started_ + kFirstLeasePatience && !context.session->multiplexed) pause = kFirstLeasePause;
  if (is_sure && context.floor > slot.snapshot && queries_->has_heard_of(context.floor)) pause = kFloorPause;
  return now + pause < context.deadline ? pause : 0ms;
}

// All the calls that have waited become ready together, so each is admitted again.
template <typename In, typename Out>
void Front::wait_for_lease(const net::Method<In, Out>& method, net::Exchange& exchange, In& request,
                           query::Context context, query::Done<Out> done, Duration pause) {
  PerLoop& own = per_loop_.at(&exchange.loop());
  own.scope.after(pause, [this, &own, &method, &exchange, &request, context, done = std::move(done)]() mutable {
    const Instant now = own.scope.now();
    if (const Duration more = pause_of(own, context, now); more > 0ms)
      return wait_for_lease(method, exchange, request, std::move(context), std::move(done), more);
    exchange.note_wait(now - context.admitted);
    context.arrived = now;
    queries_->admit(
        exchange, context,
        [this, &method, &exchange, &request, context, done = std::move(done)](const Result<Instant>& start) mutable {
          if (!start) return done(error_of(start));
          context.admitted = *start;
          answer_or_wait(method, exchange, request, context, std::move(done));
        });
  });
}

template <typename In, typename Out>
void Front::answer_or_wait(const net::Method<In, Out>& method, net::Exchange& exchange, In& request,
                           query::Context& context, query::Done<Out> done) {
  PerLoop& own = per_loop_.at(&exchange.loop());
  const Instant now = own.scope.now();
  if (const Duration pause = pause_of(own, context, now); pause > 0ms)
    return wait_for_lease(method, exchange, request, context, std::move(done), pause);
  const snapshot::Timetable::Slot& slot = own.lease->timetable().at(now);
  const bool is_sure = slot.is_sure(now);
  context.in_service = slot.snapshot;
  const bool may_answer = is_sure || has_floor(request) || queries_->answers_without_lease();
  context.floor = may_answer ? std::max<SnapshotId>(context.floor, is_sure ? slot.snapshot : 1) : 0;

  // A node or the client library does its own retrying, so its call is never passed on from one query node to another.
  const bool retries = context.session->multiplexed;
  if (context.floor != 0 && (retries || queries_->is_at_home(context)))
    return queries_->answer(exchange, request, context,
                            is_sure ? std::move(done) : with_no_lease<Out>(std::move(done)));
  if (retries) return done(unsure());
  const bool needs_lease = !is_sure && (context.floor == 0 || context.floor > slot.snapshot);
  const snapshot::Timetable::Slot& next = own.lease->timetable().next;
  const bool is_switch_near =
      next.snapshot != 0 && now < next.from && next.from < slot.lease_until + kLongestBridgedGap;
  needs_lease && !is_switch_near ? pass_on_briefly(method, exchange, request, context, std::move(done))
                                 : pass_on(method, exchange, request, context, std::move(done));
}

template <typename In, typename Out>
void Front::pass_on_briefly(const net::Method<In, Out>& method, net::Exchange& exchange, const In& request,
                            query::Context context, query::Done<Out> done) {
  if (client::is_bulk(request)) return done(unsure());
  context.deadline = std::min(context.deadline, exchange.loop().now() + kLapsedPatience);
  send_on<In, Out>(method, exchange, request, context, [done = std::move(done)](Result<Out> answer) mutable {
    if (answer || !is_transient(answer.error().code) || is_for_lack_of_lease(answer.error()))
      return done(std::move(answer));
    done(unsure(fmt::format("{}; and {}", answer.error().message, kUnsure)));
  });
}

// The request keeps the caller's own floor. A higher one would let a node with no lease answer it.
//
// Reading and writing out a million pairs takes about as long as finding them, so a large call is passed on by a thread
// for large calls. A batch of small calls will wait in the other node's line, and must not wait in this one's too.
template <typename In, typename Out>
void Front::pass_on(const net::Method<In, Out>& method, net::Exchange& exchange, const In& request,
                    const query::Context& context, query::Done<Out> done) {
  if (!client::is_bulk(request)) return send_on(method, exchange, request, context, std::move(done));
  query::Workload workload = query::workload_of(request);
  if (workload.kind == query::Workload::Kind::kSmallCalls)
    workload = query::workload_of_decoding(exchange.request().body.size(), workload.is_matching);
  queries_->run_in_bulk(exchange, context, workload,
                        [&method, &exchange, &request, done = std::move(done)](const Result<query::Engine*>& engine,
                                                                               const auto& own) mutable {
                          client::Effort effort = client::Effort::bulk(own.deadline);
                          effort.has_caller_gone = [own] { return own.has_caller_gone(); };
                          engine ? relay((*engine)->replicas(), own.home.replicas(), method, exchange, request, own,
                                         effort, std::move(done))
                                 : done(error_of(engine));
                          return query::QueryRole::Begun{};
                        });
}

// Trips and routes go as the library sends them: those of one turn in a Batch, and held back from nodes that are
// overloaded. A matching call goes alone, as it would else wait for the turn's slice of trips.
template <typename In, typename Out>
void Front::send_on(const net::Method<In, Out>& method, net::Exchange& exchange, const In& request,
                    const query::Context& context, query::Done<Out> done) {
  PerLoop& own = per_loop_.at(&exchange.loop());
  if (queries_ != nullptr) queries_->note_hop();
  const client::Urgency urgency = client::urgency_of(request);
  client::Destination replicas = context.home.replicas();
  client::Effort effort = urgency == client::Urgency::kBulk ? client::Effort::bulk(context.deadline)
                                                            : client::Effort::quick(context.deadline);
  effort.is_long = urgency != client::Urgency::kBulk && client::is_long(request);
  if (queries_ == nullptr) effort.is_lasting = is_for_lack_of_lease;
  if constexpr (std::is_same_v<In, v1::MatrixRequest> || std::is_same_v<In, v1::RouteRequest>) {
    const Served& served = served_now(own);
    if (queries_ != nullptr && urgency == client::Urgency::kOrdinary && served.map) {
      effort.yields = true;
      effort.caller = context.caller->number();
      if (!client::has_dwells(request)) effort.work = client::work_of(request);
      effort.floor = request.min_snapshot();
      replicas.also = client::far_region(client::grid_for(served.map->region_grids(), request), request);
    }
  }
  effort.has_caller_gone = [&exchange] {
    return exchange.session().presence_of(exchange.call(), true) == net::Presence::kGone;
  };
  relay(own.balancer, replicas, method, exchange, request, context, effort, std::move(done));
}

#define KESTREL_ANSWER(Name)                                                                                  \
  template void Front::answer(decltype(client::k##Name)&, net::Exchange&, v1::Name##Request&, query::Context, \
                              query::Done<v1::Name##Response>);
KESTREL_FOR_EACH_QUERY(KESTREL_ANSWER)
KESTREL_ANSWER(Batch)

void Front::wait_for_roads(const net::Exchange& exchange, std::function<bool()> ask, Callback<void(Result<>)> then) {
  net::Scope& scope = per_loop_.at(&exchange.loop()).scope;
  const Instant deadline = std::min(exchange.deadline(), BootClock::now() + kQuickPatience);
  scope.spawn(tell_of_roads(scope, deadline, std::move(ask), std::move(then)));
}

void Front::decode_in_bulk(const net::ExchangePtr& exchange, google::protobuf::Message& request,
                           const query::Context& context, Callback<void(query::Context)> then) {
  const net::Scope& scope = per_loop_.at(&exchange->loop()).scope;
  const bool is_matching =
      context.urgency >= query::Urgency::kMatching && exchange->request().target == client::kBatch.path;
  const size_t bytes = exchange->request().body.size();
  const query::Workload workload = is_matching && query::is_surely_round(exchange->request())
                                       ? query::workload_of_decoding_round(bytes)
                                       : query::workload_of_decoding(bytes, is_matching);
  queries_->run_in_bulk(*exchange, context, workload,
                        [&scope, exchange, &request, context = context, then = std::move(then)](
                            const Result<query::Engine*>& engine, const query::Context& own) mutable {
                          const Result<> decoded =
                              engine ? exchange->decode(request, parse_usual_call) : Result<>{error_of(engine)};
                          if (!decoded) {
                            exchange->fail(decoded.error());
                            return query::QueryRole::Begun{};
                          }
                          // The call may be a small one after all, so it goes back with the context that it came with.
                          context.caller_gone = own.caller_gone;
                          scope.post([exchange, context = std::move(context), then = std::move(then)]() mutable {
                            context.admitted = exchange->loop().now();
                            net::run_for(*exchange, [&] { then(std::move(context)); });
                          });
                          return query::QueryRole::Begun{};
                        });
}

void Front::count(const net::Exchange& exchange, const v1::BatchRequest& batch,
                  const Result<v1::BatchResponse>& answer) {
  if (!answer && answer.error().code == Code::kAborted) return;  // It comes again, in a balancer's long try.
  net::CallCounter& counter = per_loop_.at(&exchange.loop()).batched_calls;
  const Duration took = exchange.loop().now() - exchange.arrived();
  const int of_batch = answer ? 200 : status_of(answer.error().code);
  for (int call = 0; call < batch.calls_size(); ++call) {
    int status = of_batch;
    if (answer && answer->results(call).has_error()) {
      const Code code = code_named(answer->results(call).error().code());
      if (code == Code::kAborted) continue;  // It comes again, alone.
      status = status_of(code);
    }
    const v1::BatchCall& own = batch.calls(call);
    counter.count(own.has_navigate() ? 2 : int{own.has_route()}, status, took, &exchange.caller());
  }
}

net::CallCountsByRoute Front::with_batched_calls(net::CallCountsByRoute others) const {
  for (const auto& [loop, own] : per_loop_) {
    const std::vector<net::CallCounts> counts = own.batched_calls.read();
    for (size_t kind = 0; kind < counts.size(); ++kind) others[std::string{kBatchedPaths.at(kind)}].add(counts[kind]);
  }
  return others;
}

void Front::forward_to_ingest(const net::ExchangePtr& exchange) {
  const net::Request& original = exchange->request();
  const Instant deadline = ingest_deadline(*exchange);
  client::Effort effort =
      original.path() == client::kPushProbes.path ? client::Effort::push(deadline) : client::Effort::bulk(deadline);
  effort.persist = !original.headers.find(client::kRelayedHeader);
  // A node or the client library tries the others itself, so no call goes round in a circle.
  const bool relays =
      queries_ != nullptr && (!exchange->session().multiplexed || original.headers.find(client::kPassOnHeader));
  net::Request request = copy_of(*exchange);
  if (relays) request.headers.add(client::kRelayedHeader, "1");
  per_loop_.at(&exchange->loop())
      .to_ingest.send(relays ? client::Destination::ingest_or_relay() : client::Destination::ingest(),
                      std::move(request), effort, pass_back_to(exchange));
}

template <typename In, typename Out>
void Front::forward_change(const net::Method<In, Out>& method, const net::ExchangePtr& exchange) {
  const net::Call<In, Out> call{exchange};
  if (const Result<> decoded = exchange->decode(call.request()); !decoded) return call.reply(error_of(decoded));
  PerLoop& own = per_loop_.at(&call.loop());
  if (call.request().version() != 0) return send_change(method, call);
  const auto send = [this, &method, call](const Result<>& waits) {
    waits ? send_change(method, call) : call.reply(error_of(waits));
  };
  own.to_ingest.call(client::Destination::ingest(), client::kDrawVersion, v1::DrawVersionRequest{},
                     client::Effort::bulk(ingest_deadline(*exchange)),
                     [call, send = own.scope.guard(send)](const Result<v1::DrawVersionResponse>& drawn) {
                       if (!drawn) return call.reply(error_of(drawn));
                       call.request().set_version(drawn->version());
                       call.exchange().confirm_caller(send);
                     });
}

template <typename In, typename Out>
void Front::send_change(const net::Method<In, Out>& method, const net::Call<In, Out>& call) {
  per_loop_.at(&call.loop())
      .to_ingest.call(client::Destination::ingest(), method, call.request(),
                      client::Effort::unhedged(ingest_deadline(call.exchange())), [call](Result<Out> reply) {
                        if (!reply) client::note_open_outcome(reply.error());
                        call.reply(reply);
                      });
}

template void Front::forward_change(decltype(client::kSetOverride)&, const net::ExchangePtr&);
template void Front::forward_change(decltype(client::kRemoveOverride)&, const net::ExchangePtr&);
template void Front::forward_change(decltype(snapshot::kOrderMap)&, const net::ExchangePtr&);

void Front::forward_piece(const net::ExchangePtr& exchange) {
  const Result<client::Destination> holders = query::holders_of_piece(exchange->request());
  if (!holders) return exchange->fail(holders.error());
  const client::Effort effort{
      .deadline = exchange->deadline(), .lane = query::lane_of_piece(exchange->request()), .persist = false};
  net::Request piece = copy_of(*exchange);
  piece.target = exchange->request().target;
  piece.headers.add(client::kRelayedHeader, "1");
  PerLoop& own = per_loop_.at(&exchange->loop());
  client::Balancer& balancer = exchange->request().headers.find(client::kRelayedHeader) ? own.balancer : own.round_cuts;
  balancer.send(*holders, std::move(piece), effort, pass_back_to(exchange));
}

}  // namespace kestrel::api
