#include "client/client.h"

#include <deque>
#include <future>
#include <thread>

#include "client/balancer.h"
#include "client/batch_parts.h"
#include "client/error_details.h"
#include "client/grids.h"
#include "client/holdout.h"
#include "client/methods.h"
#include "client/stale_mark.h"
#include "cluster/view_follower.h"
#include "net/json.h"
#include "net/loop_thread.h"

namespace kestrel::client {
namespace {

// Tells its caller `canceled` if it is dropped uncalled.
template <typename Out>
class Reply {
 public:
  explicit Reply(Client::Done<Out> done) : done_(std::move(done)) {}
  Reply(Reply&& other) noexcept : done_(std::exchange(other.done_, nullptr)) {}
  ~Reply() {
    if (done_) done_(error(Code::kCanceled, "the client was closed"));
  }
  void operator()(Result<Out> result) { std::exchange(done_, nullptr)(std::move(result)); }

 private:
  Client::Done<Out> done_;
};

template <typename Out>
Result<Out> wait_for(const std::function<void(Client::Done<Out>)>& start) {
  const auto promise = std::make_shared<std::promise<Result<Out>>>();
  auto future = promise->get_future();
  start([promise](Result<Out> result) { promise->set_value(std::move(result)); });
  return future.get();
}

net::Request make_request(std::string_view path, std::string_view type, std::string body) {
  net::Request request{.target = std::string{path}, .body = std::move(body)};
  request.headers.add("Content-Type", type);
  return request;
}

template <typename Out>
Result<Out> decode(const Result<net::Response>& response, bool json) {
  if (!json || !response) return net::decode_response<Out>(response);
  Out out;
  return net::from_json(response->body, out, net::UnknownFields::kSkip).map([&] { return std::move(out); });
}

Result<map::RegionGrids> grids_in(const pb::GetRegionGridResponse& reply) {
  map::RegionGrids grids;
  for (int i = 0; i <= reply.other_grids_size() && i < std::ssize(grids); ++i) {
    Result<map::RegionGrid> grid = map::RegionGrid::from_bytes(i == 0 ? reply.grid() : reply.other_grids(i - 1));
    if (!grid) return error_of(grid);
    grids.at(i) = std::move(*grid);
  }
  return grids;
}

// Callers write Duration::max() for "no limit", which would overflow.
Instant deadline_in(Duration time) { return BootClock::now() + std::min<Duration>(time, std::chrono::weeks{1}); }

// Takes a token as it is read from its file.
std::string checked_token(const std::string& given) {
  std::string token = given.substr(0, given.find_last_not_of(" \t\r\n") + 1);
  if (token.find_first_of("\r\n") != std::string::npos) fail(Code::kInvalidArgument, "the token must be one line");
  return token;
}

// One network thread, and what only it touches.
struct Worker {
  explicit Worker(const Options& options)
      : thread("client", {.token = options.token, .ca_file = options.ca_file, .needs_tls = options.needs_tls}) {
    id = thread.run([] { return std::this_thread::get_id(); });
  }

  net::LoopThread thread;
  std::thread::id id;
  std::optional<Balancer> balancer;
  Grids grids;
};

}  // namespace

struct Client::State {
  explicit State(Options from) : options(std::move(from)) {
    if (options.urls.empty()) fail(Code::kInvalidArgument, "the client needs the URL of at least one node");
    for (std::string& url : options.urls) url = value_or_fail(net::Address::parse(url)).url();
    options.token = checked_token(options.token);
    for (unsigned i = 0; i < std::max(1U, options.threads); ++i) workers.emplace_back(options);
    views.emplace(workers[0].thread.loop(), options.urls, options.zone);
    holdout.emplace(*views);
    for (Worker& worker : workers)
      worker.balancer.emplace(worker.thread.loop(), *views, Seeds{options.urls, options.urls});
    scope.emplace(workers[0].thread.loop());
    scope->every(50ms, [this] {
      in_service = views->view()->servable_snapshot();
      follow_maps();
    });
  }

  void close() {
    for (Worker& worker : workers) worker.thread.run([&] { worker.balancer->close(); });
  }

  ~State() {
    for (Worker& worker : workers) worker.thread.stop();
  }

  // Gives the workers the grid of each map that is placed, so that they have a new map's before it is served.
  void follow_maps() {
    const std::vector<std::string> map_ids = views->view()->placed_maps();
    std::vector<MapGridPtr> placed;
    for (const std::string& id : map_ids) grids.contains(id) ? placed.push_back(grids[id]) : fetch_grid(id);
    if (placed.empty() || placed == spread_grids) return;
    spread_grids = placed;
    std::erase_if(grids, [&](const auto& entry) { return std::ranges::count(map_ids, entry.first) == 0; });
    for (Worker& worker : workers) worker.thread.loop().post([&worker, placed] { worker.grids.set(placed); });
    connected = true;
  }

  void fetch_grid(const std::string& map_id) {
    if (std::exchange(fetching_grid, true)) return;
    const auto keep = [this](const Result<pb::GetRegionGridResponse>& reply) {
      fetching_grid = false;
      const auto grid = reply.and_then(grids_in);
      if (!grid) return;
      const std::string& id = reply->map();
      grids.emplace(id, std::make_shared<MapGrid>(MapGrid{id, key_of_map(id), *grid}));
    };
    pb::GetRegionGridRequest request;
    request.set_map(map_id);
    workers[0].balancer->call(Destination::near({}), kGetRegionGrid, request, Effort::bulk(BootClock::now() + 5s),
                              keep);
  }

  // Runs `work(worker)` on this thread if it is a worker's, and else on the next worker's.
  template <typename F>
  void on_worker(F work) {
    for (Worker& worker : workers) {
      if (worker.id == std::this_thread::get_id()) return work(worker);
    }
    Worker& worker = workers[turn.fetch_add(1, std::memory_order_relaxed) % workers.size()];
    worker.thread.loop().post([&worker, work = std::move(work)]() mutable { work(worker); });
  }

  net::Request encode(std::string_view path, const google::protobuf::Message& message) const {
    return options.json ? make_request(path, net::kJsonType, net::to_json(message))
                        : net::encode_request(path, message);
  }

  template <typename In, typename Out>
  void query(const net::Method<In, Out>& method, In request, Done<Out> done) {
    request.set_min_snapshot(std::max(request.min_snapshot(), floor.load()));
    const Urgency urgency = urgency_of(request);
    Effort effort = urgency == Urgency::kBulk ? Effort::large(deadline_in(options.bulk_deadline))
                                              : Effort::quick(deadline_in(options.query_deadline));
    if (may_wait_for_costs(request)) effort.deadline = std::max(effort.deadline, deadline_in(options.metric_deadline));
    effort.yields = urgency == Urgency::kOrdinary;
    effort.is_long = urgency != Urgency::kBulk && is_long(request);
    effort.floor = request.min_snapshot();
    if constexpr (std::is_same_v<In, v1::MatrixRequest> || std::is_same_v<In, v1::RouteRequest>) {
      if (urgency != Urgency::kBulk && !options.json && !has_dwells(request)) effort.work = work_of(request);
    }
    on_worker([=, this, request = std::move(request), reply = Reply<Out>{std::move(done)}](Worker& worker) mutable {
      auto accept = [this, &worker, least = request.min_snapshot(), refusals = refusals_of(request),
                     reply = std::move(reply)](const Result<net::Response>& response) mutable {
        Result<Out> answer = past_floor(decode<Out>(response, options.json), least);
        if constexpr (!std::is_same_v<Out, v1::BatchResponse>) {
          if (answer) worker.grids.note_answer(answer->snapshot());
        }
        mark_if_stale(answer, std::max(holdout->held_back(), in_service.load()), refusals);
        reply(std::move(answer));
      };
      send_query(worker, request, encode(method.path, request), effort, std::move(accept));
    });
  }

  template <typename In>
  void send_query(Worker& worker, const In& request, net::Request encoded, const Effort& effort, OnResponse done) {
    const auto send = [this, &worker](const Destination& to, net::Request one, const Effort& own, OnResponse then) {
      holdout->send(worker.thread.loop(), *worker.balancer, to, std::move(one), own.floor, own, std::move(then));
    };
    const MapGrid& by = worker.grids.current();
    if constexpr (std::is_same_v<In, v1::BatchRequest>) {
      std::vector<BatchPart> parts = parts_of(request, by, worker.balancer->nodes(), BootClock::now());
      if (parts.size() > 1 && !options.json)
        return send_in_parts(std::move(encoded), std::move(parts), effort, send, std::move(done));
    }
    const map::RegionGrid& grid = grid_for(by.grids, request);
    const auto replicas = Destination::near(home_region(grid, request), far_region(grid, request)).on(by.map);
    send(replicas, std::move(encoded), effort, std::move(done));
  }

  template <typename Out>
  Result<Out> past_floor(Result<Out> answer, SnapshotId least) {
    const std::optional<SnapshotId> id = snapshot_id_of(answer);
    if (!id) return answer;
    if (*id < least) return error(Code::kInternal, "a node answered from snapshot {}, below the floor {}", *id, least);
    raise_floor(*id);
    return answer;
  }

  template <typename Out>
  void to_ingest(net::Request request, bool json, Done<Out> done) {
    const Instant deadline = deadline_in(options.push_deadline);
    const Effort effort = request.path() == kPushProbes.path ? Effort::push(deadline) : Effort::bulk(deadline);
    on_worker([=, request = std::move(request), reply = Reply<Out>{std::move(done)}](Worker& worker) mutable {
      worker.balancer->send(Destination::ingest(), std::move(request), effort,
                            [json, reply = std::move(reply)](const Result<net::Response>& response) mutable {
                              reply(decode<Out>(response, json));
                            });
    });
  }

  void raise_floor(SnapshotId id) {
    SnapshotId seen = floor.load();
    while (seen < id && !floor.compare_exchange_weak(seen, id)) {
    }
  }

  Options options;
  std::atomic<SnapshotId> floor{0};
  // The snapshot that the view calls in service. In a split, the nodes that answer this client may not know of it.
  std::atomic<SnapshotId> in_service{0};
  std::atomic<unsigned> turn{0};
  std::atomic<bool> connected{false};
  std::optional<Holdout> holdout;
  std::deque<Worker> workers;
  // These belong to the first worker's thread.
  std::optional<cluster::ViewFollower> views;
  std::map<std::string, MapGridPtr> grids;
  std::vector<MapGridPtr> spread_grids;
  bool fetching_grid = false;
  std::optional<net::Scope> scope;
};

Client::Client(Options options) : state_(std::make_unique<State>(std::move(options))) {}

// The callbacks of the calls that it cancels may still use the client.
Client::~Client() { state_->close(); }

void Client::matrix(v1::MatrixRequest request, Done<v1::MatrixResponse> done) {
  state_->query(kMatrix, std::move(request), std::move(done));
}

void Client::route(v1::RouteRequest request, Done<v1::RouteResponse> done) {
  state_->query(kRoute, std::move(request), std::move(done));
}

void Client::navigate(v1::NavigateRequest request, Done<v1::NavigateResponse> done) {
  state_->query(kNavigate, std::move(request), std::move(done));
}

void Client::place(v1::PlaceRequest request, Done<v1::PlaceResponse> done) {
  state_->query(kPlace, std::move(request), std::move(done));
}

void Client::isochrone(v1::IsochroneRequest request, Done<v1::IsochroneResponse> done) {
  state_->query(kIsochrone, std::move(request), std::move(done));
}

void Client::match(v1::MatchRequest request, Done<v1::MatchResponse> done) {
  state_->query(kMatch, std::move(request), std::move(done));
}

void Client::batch(v1::BatchRequest request, Done<v1::BatchResponse> done) {
  state_->query(kBatch, std::move(request), std::move(done));
}

void Client::push_probes(v1::PushProbesRequest request, Done<v1::PushProbesResponse> done) {
  state_->to_ingest(state_->encode(kPushProbes.path, request), state_->options.json, std::move(done));
}

void Client::push_serialized_probes(std::string request, Done<v1::PushProbesResponse> done) {
  state_->to_ingest(make_request(kPushProbes.path, net::kProtoType, std::move(request)), false, std::move(done));
}

void Client::check_receipt(v1::CheckReceiptRequest request, Done<v1::CheckReceiptResponse> done) {
  auto note = [state = state_.get(), done = std::move(done)](Result<v1::CheckReceiptResponse> reply) {
    if (reply && !reply->not_in_service()) state->raise_floor(reply->snapshot_id());
    done(std::move(reply));
  };
  state_->to_ingest<v1::CheckReceiptResponse>(state_->encode(kCheckReceipt.path, request), state_->options.json,
                                              std::move(note));
}

Result<v1::MatrixResponse> Client::matrix(v1::MatrixRequest request) {
  return wait_for<v1::MatrixResponse>([&](auto done) { matrix(std::move(request), std::move(done)); });
}

Result<v1::RouteResponse> Client::route(v1::RouteRequest request) {
  return wait_for<v1::RouteResponse>([&](auto done) { route(std::move(request), std::move(done)); });
}

Result<v1::NavigateResponse> Client::navigate(v1::NavigateRequest request) {
  return wait_for<v1::NavigateResponse>([&](auto done) { navigate(std::move(request), std::move(done)); });
}

Result<v1::PlaceResponse> Client::place(v1::PlaceRequest request) {
  return wait_for<v1::PlaceResponse>([&](auto done) { place(std::move(request), std::move(done)); });
}

Result<v1::IsochroneResponse> Client::isochrone(v1::IsochroneRequest request) {
  return wait_for<v1::IsochroneResponse>([&](auto done) { isochrone(std::move(request), std::move(done)); });
}

Result<v1::MatchResponse> Client::match(v1::MatchRequest request) {
  return wait_for<v1::MatchResponse>([&](auto done) { match(std::move(request), std::move(done)); });
}

Result<v1::BatchResponse> Client::batch(v1::BatchRequest request) {
  return wait_for<v1::BatchResponse>([&](auto done) { batch(std::move(request), std::move(done)); });
}

Result<v1::PushProbesResponse> Client::push_probes(v1::PushProbesRequest request) {
  return wait_for<v1::PushProbesResponse>([&](auto done) { push_probes(std::move(request), std::move(done)); });
}

Result<v1::CheckReceiptResponse> Client::check_receipt(v1::CheckReceiptRequest request) {
  return wait_for<v1::CheckReceiptResponse>([&](auto done) { check_receipt(std::move(request), std::move(done)); });
}

Result<> Client::connect(Duration patience) {
  const Instant deadline = deadline_in(patience);
  while (!state_->connected) {
    if (BootClock::now() >= deadline) {
      const std::string& url = state_->options.urls.front();
      auto view = state_->workers[0].thread.call(url, cluster::kGetView, {}, 1s);
      if (view) return error(Code::kUnavailable, "the cluster at {} names no node that can be reached from here", url);
      view.error().message.insert(0, fmt::format("no cluster answers at {}: ", url));
      return error_of(view);
    }
    std::this_thread::sleep_for(10ms);
  }
  return {};
}

bool Client::knows_nodes() const { return !state_->views->view()->empty(); }

net::Loop& Client::loop(unsigned thread) { return state_->workers.at(thread).thread.loop(); }

SnapshotId Client::floor() const { return state_->floor; }
void Client::raise_floor(SnapshotId id) { state_->raise_floor(id); }

Client::Counters Client::counters() const {
  Counters sum;
  for (const Worker& worker : state_->workers) {
    sum.hedges += worker.balancer->hedges();
    sum.retries += worker.balancer->retries();
  }
  return sum;
}

}  // namespace kestrel::client
