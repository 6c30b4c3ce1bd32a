#include <sys/resource.h>

#include <deque>
#include <future>
#include <variant>

#include "base/random.h"
#include "client/error_details.h"
#include "client/methods.h"
#include "net/asio/tls.h"
#include "net/grpc_channel.h"
#include "net/json.h"
#include "net/loop_thread.h"
#include "tools/sim/http_pool.h"
#include "tools/sim/ready_urls.h"
#include "tools/sim/service.h"
#include "tools/sim/try_budget.h"

namespace kestrel::sim {
namespace {

constexpr Duration kConnectPatience = 5s;
constexpr Duration kRetryPause = 10ms;
// As in the shipped settings of HAProxy.
constexpr Duration kBalancedTry = 80ms;

// A stock retry policy names `resource_exhausted` and `unavailable`, which is also what a broken connection gives.
bool is_retried(const Result<net::Response>& response) {
  return response ? response->status == 429 || response->status == 503 : response.error().code == Code::kUnavailable;
}

// What one process of a dispatch service has.
struct Client {
  template <typename Transport, typename... Args>
  Client(size_t its_url, std::in_place_type_t<Transport> type, Args&&... args)
      : url(its_url), transport(type, std::forward<Args>(args)...) {}

  void send(net::Request request, Duration timeout, HttpPool::Done done) {
    std::visit([&](auto& open) { open.send(std::move(request), timeout, std::move(done)); }, transport);
  }

  size_t url;
  std::variant<HttpPool, net::GrpcChannel> transport;
  SnapshotId newest = 0;
  RetryThrottle throttle;
};

struct Thread {
  explicit Thread(unsigned number) : random(1, number) {}

  std::deque<Client> clients;
  Random random;
  SnapshotId newest = 0;
  std::function<void(const Phases&)> times_next_call;
  // Last, so that it stops before the clients go.
  net::LoopThread loop{"load"};
};

// A call, over all of its tries.
struct Tries {
  Thread& thread;
  net::Request request;
  Instant deadline;
  bool is_bulk = false;
  Callback<void(const Result<net::Response>&, const Tries&)> done;
  // This client made the latest try.
  Client* client = nullptr;
  // All but the last are given up after kBalancedTry.
  bool are_short = false;
  unsigned count = 0;
  Instant sent{};
};

void allow_many_sockets() {
  rlimit files{};
  getrlimit(RLIMIT_NOFILE, &files);
  files.rlim_cur = files.rlim_max;
  setrlimit(RLIMIT_NOFILE, &files);
}

class OrdinaryService final : public Service {
 public:
  OrdinaryService(const client::Options& options, const OrdinaryClients& clients)
      : options_(options), retries_(clients.retries), credentials_{.token = options.token, .ca_file = options.ca_file} {
    allow_many_sockets();
    for (unsigned thread = 0; thread < std::min(options.threads, clients.count); ++thread)
      threads_.emplace_back(thread);
    for (unsigned client = 0; client < clients.count; ++client) {
      // In blocks, so that each thread has clients of every URL.
      Thread& thread = threads_[uint64_t{client} * threads_.size() / clients.count];
      const bool is_grpc = clients.protocol == Protocol::kMixed ? client / options.urls.size() % 2 == 1
                                                                : clients.protocol == Protocol::kGrpc;
      add_client(thread, client % options.urls.size(), is_grpc, clients.connections);
    }
    for (Thread& thread : threads_) connect(thread);
    if (clients.balanced) ready_.emplace(options.urls, credentials_);
  }

  unsigned threads() const override { return threads_.size(); }
  net::Loop& loop(unsigned thread) override { return threads_[thread].loop.loop(); }
  void call(unsigned thread, v1::MatrixRequest request, Done<v1::MatrixResponse> done) override {
    call(threads_[thread], client::kMatrix, request, std::move(done));
  }
  void call(unsigned thread, v1::RouteRequest request, Done<v1::RouteResponse> done) override {
    call(threads_[thread], client::kRoute, request, std::move(done));
  }
  void call(unsigned thread, v1::BatchRequest request, Done<v1::BatchResponse> done) override {
    call(threads_[thread], client::kBatch, request, std::move(done));
  }
  void place(unsigned thread, v1::PlaceRequest request, Done<v1::PlaceResponse> done) override {
    call(threads_[thread], client::kPlace, request, std::move(done));
  }
  void time_next_call(unsigned thread, std::function<void(const Phases&)> told) override {
    threads_[thread].times_next_call = std::move(told);
  }
  SnapshotId snapshot(unsigned thread) const override { return threads_[thread].newest; }
  void count_in(Meter& meter) override { meter_ = &meter; }

 private:
  void add_client(Thread& thread, size_t number, bool is_grpc, unsigned connections) {
    const std::string& url = options_.urls[number];
    if (is_grpc) {
      thread.clients.emplace_back(number, std::in_place_type<net::GrpcChannel>, thread.loop.asio(), url, credentials_);
      return;
    }
    const net::Address address = value_or_fail(net::Address::parse(url));
    if (address.tls && !tls_) tls_ = net::make_client_tls(credentials_);
    thread.clients.emplace_back(number, std::in_place_type<HttpPool>, thread.loop.asio(), address,
                                address.tls ? tls_.get() : nullptr, options_.token, connections);
  }

  // A service's clients have been running for days, so the first handshake is not timed.
  static void connect(Thread& thread) {
    std::vector<std::future<Result<net::Response>>> replies;
    thread.loop.run([&] {
      for (Client& client : thread.clients) {
        std::promise<Result<net::Response>> reply;
        replies.push_back(reply.get_future());
        client.send(std::holds_alternative<net::GrpcChannel>(client.transport)
                        ? net::Request{.target = "/grpc.health.v1.Health/Check"}
                        : net::Request{.verb = "GET", .target = "/live"},
                    kConnectPatience, [reply = std::move(reply)](Result<net::Response> response) mutable {
                      reply.set_value(std::move(response));
                    });
      }
    });
    for (auto& reply : replies) value_or_fail(reply.get());
  }

  template <typename In, typename Out>
  void call(Thread& thread, const net::Method<In, Out>& method, const In& request, Done<Out> done) {
    Client& client = thread.clients[thread.random.below(thread.clients.size())];
    net::Request encoded = encode(method.path, request);
    if (thread.times_next_call) encoded.headers.add("Kestrel-Timing", "1");
    auto finish = [this, &client, seen = client.newest, told = std::exchange(thread.times_next_call, nullptr),
                   done = std::move(done)](const Result<net::Response>& response, const Tries& tries) {
      Result<Out> reply = decode<Out>(response);
      const std::optional<SnapshotId> id = client::snapshot_id_of(reply);
      if (id) {
        if (*id < seen) meter_->count_went_back();
        client.newest = std::max(client.newest, *id);
        tries.thread.newest = std::max(tries.thread.newest, *id);
      }
      if (told) told(phases_of(tries, response, id));
      done(std::move(reply));
    };
    const bool is_bulk = client::is_bulk(request);
    const Instant deadline = thread.loop.loop().now() + (is_bulk ? options_.bulk_deadline : options_.query_deadline);
    const bool are_short = ready_ && !is_bulk && budget_.begin_call(thread.loop.loop().now());
    try_once(
        std::make_unique<Tries>(thread, std::move(encoded), deadline, is_bulk, std::move(finish), &client, are_short));
  }

  // The client itself if its URL is ready. Otherwise the best of some others of the thread's.
  Client& with_ready_url(Thread& thread, Client& client) const {
    if (!ready_) return client;
    Client* best = &client;
    for (size_t draw = 0; draw < 8 * options_.urls.size() && ready_->state(best->url) != ReadyUrls::State::kReady;
         ++draw) {
      Client& other = thread.clients[thread.random.below(thread.clients.size())];
      if (ready_->state(other.url) < ready_->state(best->url)) best = &other;
    }
    return *best;
  }

  void try_once(std::unique_ptr<Tries> tries) {
    Client& client = *(tries->client = &with_ready_url(tries->thread, *tries->client));
    const bool is_last = ++tries->count > retries_;
    tries->sent = BootClock::now();
    Duration timeout = tries->deadline - tries->thread.loop.loop().now();
    if (ready_ && !tries->is_bulk) budget_.count_try(tries->sent);
    if (tries->are_short && !is_last) timeout = std::min(timeout, kBalancedTry);
    net::Request request = is_last ? std::move(tries->request) : tries->request;
    client.send(std::move(request), timeout,
                [this, tries = std::move(tries)](const Result<net::Response>& response) mutable {
                  retry_or_finish(std::move(tries), response);
                });
  }

  void retry_or_finish(std::unique_ptr<Tries> tries, const Result<net::Response>& response) {
    Thread& thread = tries->thread;
    net::Loop& loop = thread.loop.loop();
    const bool is_late = response ? response->status == 504 : response.error().code == Code::kDeadlineExceeded;
    if (ready_ && !response) ready_->suspect(tries->client->url, response.error());
    // The balancer passes a refusal on, so only the caller's own policy sends that call again.
    const bool is_refused = ready_ && response && response->status == 429;
    if (response && response->status == 200) tries->client->throttle.note_answer();
    const bool is_worth_it =
        is_refused ? tries->client->throttle.may_retry() : is_retried(response) || (ready_ && is_late);
    if (!is_worth_it || tries->count > retries_ || loop.now() + kRetryPause >= tries->deadline) {
      if (tries->are_short) budget_.end_short_call();
      return tries->done(response, *tries);
    }
    if (ready_) tries->client = &thread.clients[thread.random.below(thread.clients.size())];
    loop.after(ready_ && !is_refused ? 0ms : kRetryPause,
               [this, tries = std::move(tries)]() mutable { try_once(std::move(tries)); });
  }

  Phases phases_of(const Tries& tries, const Result<net::Response>& response, std::optional<SnapshotId> id) const {
    Phases phases{options_.urls[tries.client->url], tries.count, tries.sent, BootClock::now(), !id, id.value_or(0)};
    if (response) phases.read_server_timing(response->headers.find("Server-Timing").value_or(""));
    return phases;
  }

  net::Request encode(std::string_view path, const google::protobuf::Message& message) const {
    if (!options_.json) return net::encode_request(path, message);
    net::Request request{.target = std::string{path}, .body = net::to_json(message)};
    request.headers.add("Content-Type", net::kJsonType);
    return request;
  }

  template <typename Out>
  Result<Out> decode(const Result<net::Response>& response) const {
    if (!options_.json || !response || response->status != 200) return net::decode_response<Out>(response);
    Out out;
    return net::from_json(response->body, out, net::UnknownFields::kSkip).map([&] { return std::move(out); });
  }

  client::Options options_;
  unsigned retries_;
  net::Credentials credentials_;
  std::unique_ptr<net::asio::ssl::context> tls_;
  Meter* meter_ = nullptr;
  std::optional<ReadyUrls> ready_;
  TryBudget budget_;
  std::deque<Thread> threads_;
};

}  // namespace

std::unique_ptr<Service> connect_ordinary_clients(const client::Options& options, const OrdinaryClients& clients) {
  return std::make_unique<OrdinaryService>(options, clients);
}

}  // namespace kestrel::sim
