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
#include "tools/sim/service.h"

namespace kestrel::sim {
namespace {

constexpr Duration kConnectPatience = 5s;
constexpr Duration kRetryPause = 10ms;

// A stock retry policy names `resource_exhausted` and `unavailable`, which is also what a broken connection gives.
bool is_retried(const Result<net::Response>& response) {
  return response ? response->status == 429 || response->status == 503 : response.error().code == Code::kUnavailable;
}

// What one process of a dispatch service has.
struct Client {
  template <typename Transport, typename... Args>
  explicit Client(std::in_place_type_t<Transport> type, Args&&... args)
      : transport(type, std::forward<Args>(args)...) {}

  void send(net::Request request, Duration timeout, HttpPool::Done done) {
    std::visit([&](auto& open) { open.send(std::move(request), timeout, std::move(done)); }, transport);
  }

  void send_and_retry(net::Loop& loop, unsigned retries, net::Request request, Duration timeout, HttpPool::Done done) {
    if (retries == 0) return send(std::move(request), timeout, std::move(done));
    const Instant deadline = loop.now() + timeout;
    send(request, timeout, [=, this, &loop, done = std::move(done)](Result<net::Response> response) mutable {
      const Duration left = deadline - loop.now() - kRetryPause;
      if (!is_retried(response) || left <= 0s) return done(std::move(response));
      loop.after(kRetryPause, [=, this, &loop, request = std::move(request), done = std::move(done)]() mutable {
        send_and_retry(loop, retries - 1, std::move(request), left, std::move(done));
      });
    });
  }

  std::variant<HttpPool, net::GrpcChannel> transport;
  SnapshotId newest = 0;
};

struct Thread {
  explicit Thread(unsigned number) : random(1, number) {}

  std::deque<Client> clients;
  Random random;
  SnapshotId newest = 0;
  // Last, so that it stops before the clients go.
  net::LoopThread loop{"load"};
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
      add_client(thread, options.urls[client % options.urls.size()], clients);
    }
    for (Thread& thread : threads_) connect(thread, clients.protocol);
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
  SnapshotId snapshot(unsigned thread) const override { return threads_[thread].newest; }
  void count_in(Meter& meter) override { meter_ = &meter; }

 private:
  void add_client(Thread& thread, const std::string& url, const OrdinaryClients& clients) {
    if (clients.protocol == Protocol::kGrpc) {
      thread.clients.emplace_back(std::in_place_type<net::GrpcChannel>, thread.loop.asio(), url, credentials_);
      return;
    }
    const net::Address address = value_or_fail(net::Address::parse(url));
    if (address.tls && !tls_) tls_ = net::make_client_tls(credentials_);
    thread.clients.emplace_back(std::in_place_type<HttpPool>, thread.loop.asio(), address,
                                address.tls ? tls_.get() : nullptr, options_.token, clients.connections);
  }

  // A service's clients have been running for days, so the first handshake is not timed.
  static void connect(Thread& thread, Protocol protocol) {
    std::vector<std::future<Result<net::Response>>> replies;
    thread.loop.run([&] {
      for (Client& client : thread.clients) {
        std::promise<Result<net::Response>> reply;
        replies.push_back(reply.get_future());
        client.send(protocol == Protocol::kGrpc ? net::Request{.target = "/grpc.health.v1.Health/Check"}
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
    client.send_and_retry(
        thread.loop.loop(), retries_, encode(method.path, request),
        client::is_bulk(request) ? options_.bulk_deadline : options_.query_deadline,
        [this, &thread, &client, seen = client.newest, done = std::move(done)](const Result<net::Response>& response) {
          Result<Out> reply = decode<Out>(response);
          if (const std::optional<SnapshotId> id = client::snapshot_id_of(reply)) {
            if (*id < seen) meter_->count_went_back();
            client.newest = std::max(client.newest, *id);
            thread.newest = std::max(thread.newest, *id);
          }
          done(std::move(reply));
        });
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
  std::deque<Thread> threads_;
};

}  // namespace

std::unique_ptr<Service> connect_ordinary_clients(const client::Options& options, const OrdinaryClients& clients) {
  return std::make_unique<OrdinaryService>(options, clients);
}

}  // namespace kestrel::sim
