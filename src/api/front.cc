#include "api/front.h"

#include "api/floor.h"
#include "client/batches.h"
#include "client/changes.h"
#include "client/error_details.h"
#include "client/methods.h"
#include "query/limits.h"
#include "query/old_nodes.h"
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
constexpr std::array kBatchedPaths{client::kMatrix.path, client::kRoute.path};

constexpr std::string_view kUnsure = "this node cannot be sure which snapshot is in service, for lack of a lease";

tl::unexpected<Error> unsure() { return error(Code::kUnavailable, "{}", kUnsure); }
bool is_for_lack_of_lease(const Error& refusal) { return refusal.message.ends_with(kUnsure); }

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

query::Terms for_engine(const query::Terms& terms, const auto& /*request*/, const net::Exchange& /*exchange*/) {
  return terms;
}
query::BatchTerms for_engine(const query::Terms& terms, const v1::BatchRequest& /*request*/,
                             const net::Exchange& exchange) {
  return {terms, exchange.request().headers.find(client::kGatheredHeader).has_value()};
}

int status_of(Code code) { return net::error_response({code}).status; }

Instant ingest_deadline(const net::Exchange& exchange) {
  return std::min(exchange.deadline(), exchange.arrived() + kIngestPatience);
}

net::Request copy_of(const net::Request& original) {
  net::Request request{.target = std::string{original.path()}, .body = original.body};
  for (const std::string_view name : {"Content-Type", "Content-Encoding"}) {
    if (const auto value = original.headers.find(name)) request.headers.add(name, *value);
  }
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
  return own.served.emplace(Served{generation, key_of_map(id), maps_.find(id), view->servable_snapshot(),
                                   view->servable_snapshot() != 0 && view->level() < 1});
}

template <typename In, typename Out>
void Front::answer(const net::Method<In, Out>& method, net::Exchange& exchange, In& request,
                   std::type_identity_t<query::Done<Out>> done) {
  if (const Result<> checked = query::check_request(request); !checked) return done(error_of(checked));
  const bool bulk = client::is_bulk(request);
  PerLoop& own = per_loop_.at(&exchange.loop());
  const Served& served = served_now(own);
  if (served.is_upgrading) {
    if (const Result<> suits = query::check_suits_old_nodes(request); !suits) return done(error_of(suits));
  }
  request.set_min_snapshot(std::max(request.min_snapshot(), floor_of(exchange)));
  const SnapshotId floor = awaited_floor(request, served.snapshot);
  const Duration patience = bulk ? kBulkPatience : floor > served.snapshot ? kStagingPatience : kQuickPatience;
  const query::Terms terms{.floor = floor,
                           .home = served.home_of(request),
                           .deadline = std::min(exchange.deadline(), exchange.arrived() + patience)};
  queries_ != nullptr ? answer_or_wait(method, exchange, request, terms, std::move(done))
                      : pass_on(method, exchange, request, terms, std::move(done));
}

template <typename In, typename Out>
void Front::answer_or_wait(const net::Method<In, Out>& method, net::Exchange& exchange, In& request, query::Terms terms,
                           query::Done<Out> done) {
  PerLoop& own = per_loop_.at(&exchange.loop());
  const Instant now = own.scope.now();
  const snapshot::Timetable::Slot& slot = own.lease->timetable().at(now);
  const bool is_sure = slot.is_sure(now);
  Duration pause = 0ms;
  if (!is_sure && !slot.has_lapsed(now)) pause = kDoubtPause + (now - slot.lease_until) / 4;
  if (!is_sure && now < started_ + kFirstLeasePatience && !exchange.session().multiplexed) pause = kFirstLeasePause;
  if (is_sure && terms.floor > slot.snapshot && queries_->has_heard_of(terms.floor)) pause = kFloorPause;
  if (pause > 0ms && now + pause < terms.deadline) {
    own.scope.after(pause, [this, &method, &exchange, &request, terms, done = std::move(done)]() mutable {
      answer_or_wait(method, exchange, request, terms, std::move(done));
    });
    return;
  }
  terms.in_service = slot.snapshot;
  const bool may_answer = is_sure || has_floor(request) || queries_->answers_without_lease();
  terms.floor = may_answer ? std::max<SnapshotId>(terms.floor, is_sure ? slot.snapshot : 1) : 0;

  // A node or the client library does its own retrying, so its call is never passed on from one query node to another.
  const bool retries = exchange.session().multiplexed;
  if (terms.floor != 0 && (retries || queries_->is_at_home(terms))) {
    return queries_->answer(exchange, request, for_engine(terms, request, exchange),
                            is_sure ? std::move(done) : with_no_lease<Out>(std::move(done)));
  }
  if (retries) return done(unsure());
  const bool needs_lease = !is_sure && (terms.floor == 0 || terms.floor > slot.snapshot);
  const snapshot::Timetable::Slot& next = own.lease->timetable().next;
  const bool is_switch_near =
      next.snapshot != 0 && now < next.from && next.from < slot.lease_until + kLongestBridgedGap;
  needs_lease && !is_switch_near ? pass_on_briefly(method, exchange, request, terms, std::move(done))
                                 : pass_on(method, exchange, request, terms, std::move(done));
}

template <typename In, typename Out>
void Front::pass_on_briefly(const net::Method<In, Out>& method, net::Exchange& exchange, const In& request,
                            query::Terms terms, query::Done<Out> done) {
  if (client::is_bulk(request)) return done(unsure());
  terms.deadline = std::min(terms.deadline, exchange.loop().now() + kLapsedPatience);
  pass_on<In, Out>(method, exchange, request, terms, [done = std::move(done)](Result<Out> answer) mutable {
    if (answer || !is_transient(answer.error().code) || is_for_lack_of_lease(answer.error()))
      return done(std::move(answer));
    done(error(Code::kUnavailable, "{}; and {}", answer.error().message, kUnsure));
  });
}

// The request keeps the caller's own floor. A higher one would let a node with no lease answer it.
template <typename In, typename Out>
void Front::pass_on(const net::Method<In, Out>& method, net::Exchange& exchange, const In& request,
                    const query::Terms& terms, query::Done<Out> done) {
  if (queries_ == nullptr) return send_on(method, exchange, request, terms, std::move(done));
  const client::Urgency urgency = client::urgency_of(request);
  if (urgency == client::Urgency::kBulk) return queries_->pass_on(exchange, method, request, terms, std::move(done));
  queries_->run_in_turn(
      exchange, urgency, terms.deadline,
      [this, &method, &exchange, &request, terms, done = std::move(done)](const Result<>& turn) mutable {
        turn ? send_on(method, exchange, request, terms, std::move(done)) : done(error_of(turn));
      });
}

// Trips and routes go as the library sends them: those of one turn in a Batch, and held back from nodes that are
// overloaded. A matching call goes alone, as it would else wait for the turn's slice of trips.
template <typename In, typename Out>
void Front::send_on(const net::Method<In, Out>& method, net::Exchange& exchange, const In& request,
                    const query::Terms& terms, query::Done<Out> done) {
  PerLoop& own = per_loop_.at(&exchange.loop());
  const client::Urgency urgency = client::urgency_of(request);
  client::Destination replicas = terms.home.replicas();
  client::Effort effort =
      urgency == client::Urgency::kBulk ? client::Effort::bulk(terms.deadline) : client::Effort::quick(terms.deadline);
  if (queries_ == nullptr) effort.is_lasting = is_for_lack_of_lease;
  if constexpr (std::is_same_v<In, v1::MatrixRequest> || std::is_same_v<In, v1::RouteRequest>) {
    const Served& served = served_now(own);
    if (queries_ != nullptr && urgency == client::Urgency::kOrdinary && served.map) {
      effort.yields = true;
      effort.work = client::work_of(request);
      effort.floor = request.min_snapshot();
      replicas.also = client::far_region(client::grid_for(served.map->region_grids(), request), request);
    }
  }
  const net::Request& original = exchange.request();
  const bool passes_as_it_is = !std::is_same_v<In, v1::BatchRequest> && original.target == method.path &&
                               original.has_type(net::kProtoType) && floor_of(exchange) == 0;
  if (!passes_as_it_is) return own.balancer.call(replicas, method, request, effort, std::move(done));
  net::Request same{.target = original.target, .body = original.body};
  same.headers.add("Content-Type", net::kProtoType);
  own.balancer.send(replicas, std::move(same), effort,
                    [&exchange, done = std::move(done)](Result<net::Response> reply) mutable {
                      if (!reply || reply->headers.find("Content-Type") != net::kProtoType)
                        return done(net::decode_response<Out>(reply));
                      exchange.respond(as_own_answer(std::move(*reply)));
                    });
}

#define KESTREL_ANSWER(Name)                                                                  \
  template void Front::answer(decltype(client::k##Name)&, net::Exchange&, v1::Name##Request&, \
                              query::Done<v1::Name##Response>);
KESTREL_FOR_EACH_QUERY(KESTREL_ANSWER)
KESTREL_ANSWER(Batch)

void Front::wait_for_roads(const net::Exchange& exchange, std::function<bool()> ask, Callback<void(Result<>)> then) {
  net::Scope& scope = per_loop_.at(&exchange.loop()).scope;
  const Instant deadline = std::min(exchange.deadline(), BootClock::now() + kQuickPatience);
  scope.spawn(tell_of_roads(scope, deadline, std::move(ask), std::move(then)));
}

void Front::decode_in_turn(const net::ExchangePtr& exchange, google::protobuf::Message& request,
                           Callback<void()> then) {
  then = [exchange, rest = std::move(then)]() mutable { net::run_for(*exchange, rest); };
  const net::Scope& scope = per_loop_.at(&exchange->loop()).scope;
  queries_->run_in_turn(*exchange, client::Urgency::kBulk, exchange->deadline(),
                        [&scope, exchange, &request, then = std::move(then)](const Result<>& admitted) mutable {
                          const Result<> decoded =
                              admitted.and_then([&] { return exchange->decode(request, parse_usual_call); });
                          decoded ? scope.post(std::move(then)) : exchange->fail(decoded.error());
                        });
}

void Front::count(const net::Exchange& exchange, const v1::BatchRequest& batch,
                  const Result<v1::BatchResponse>& answer) {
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
    counter.count(batch.calls(call).has_route() ? 1 : 0, status, took);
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
  net::Request request = copy_of(original);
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
  if constexpr (std::is_same_v<In, v1::SetOverrideRequest>) {
    const Result<> suits = served_now(own).is_upgrading ? query::check_suits_old_nodes(call.request()) : Result<>{};
    if (!suits) return call.reply(error_of(suits));
  }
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
  net::Request piece = copy_of(exchange->request());
  piece.target = exchange->request().target;
  piece.headers.add(client::kRelayedHeader, "1");
  PerLoop& own = per_loop_.at(&exchange->loop());
  client::Balancer& balancer = exchange->request().headers.find(client::kRelayedHeader) ? own.balancer : own.round_cuts;
  balancer.send(*holders, std::move(piece), effort, pass_back_to(exchange));
}

}  // namespace kestrel::api
