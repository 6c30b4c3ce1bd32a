#include "net/server.h"

#include <spdlog/spdlog.h>
#include <sys/resource.h>

#include <deque>
#include <limits>
#include <unordered_map>

#include "base/priority.h"
#include "net/asio/server_connection.h"
#include "net/asio/tcp_state.h"
#include "net/asio/tls.h"
#include "net/loop_thread.h"

namespace kestrel::net {
namespace {

struct Worker {
  Worker(const std::string& name, const ServerOptions& options) : census(options), thread(name, options.credentials) {}

  bool has_plain_call() const {
    return thread.run([this] { return std::ranges::any_of(census.started, &ServerConnection::has_plain_call); });
  }

  bool has_room() const { return census.door.has_room(BootClock::now()); }

  void send_callers_away() const {
    thread.run([this] { std::ranges::for_each(census.started, &ServerConnection::go_away); });
  }

  Census census;
  LoopThread thread;
};

// The usual soft limit of 1,024 files exists for the sake of select(), which nothing here uses.
size_t allow_many_files() {
  rlimit files{};
  getrlimit(RLIMIT_NOFILE, &files);
  files.rlim_cur = files.rlim_max;
  setrlimit(RLIMIT_NOFILE, &files);
  return files.rlim_max;
}

// Lowers the limit on connections to what the process's files allow. Returns how many sockets may be accepted in all.
// Those beyond the limit are for other nodes, for the lobby, and for connections that are being refused.
size_t share_out_files(size_t files, Service& service) {
  constexpr size_t kMostSpare = 16'384;
  constexpr size_t kMostBeyondLimit = 128;
  constexpr size_t kAmple = 1'024;
  // The rest are for the store and for calls to other nodes.
  const size_t sockets = files - std::max(std::min(files / 2, kAmple), files / 8);
  size_t& limit = service.options.max_connections;
  if (const size_t most = sockets - std::min(sockets / 4, kAmple); limit > most) {
    spdlog::warn("the limit of {} open files allows {} connections, not {}; raise it with `ulimit -n`", files, most,
                 limit);
    limit = most;
  }
  const size_t spare = std::min(sockets - limit, kMostSpare);
  service.most_beyond_limit = std::clamp<size_t>(spare / 2 / service.options.threads, 1, kMostBeyondLimit);
  return limit + spare;
}

void check_safe(const Address& address, const Security& security) {
  if (!security.secret.empty() && !security.is_secret_local) return;
  if (!address.is_loopback()) {
    fail(Code::kInvalidArgument, "listening on {}, beyond loopback, needs a secret: give --secret-file",
         address.authority());
  }
  if (!security.query_token.empty() || !security.ingest_token.empty() || !security.admin_token.empty()) {
    fail(Code::kInvalidArgument, "a cluster with tokens needs a secret of its own: give --secret-file too");
  }
}

// Runs on a loop of its own, whose pending operation owns it once it has started. A worker's loop would accept one
// connection in each of its turns. After a stall, callers would then give up and reconnect faster than that, for good.
class Listener : public std::enable_shared_from_this<Listener> {
 public:
  Listener(AsioLoop& loop, const Address& address, Service& service, std::deque<Worker>& workers)
      : loop_(loop),
        service_(service),
        workers_(workers),
        most_sockets_(share_out_files(allow_many_files(), service)),
        acceptor_(loop.io()) {
    try {
      Tcp::resolver resolver{acceptor_.get_executor()};
      const auto found = resolver.resolve(address.host, std::to_string(address.port), Tcp::resolver::numeric_service);
      acceptor_ = Tcp::acceptor{acceptor_.get_executor(), found.begin()->endpoint()};
      // The queue is as long as net.core.somaxconn allows. A caller that finds the queue full tries again only after a
      // second.
      acceptor_.listen(std::numeric_limits<int>::max());
      acceptor_.non_blocking(true);
      endpoint_ = acceptor_.local_endpoint();
    } catch (const boost::system::system_error& problem) {
      fail(Code::kFailedPrecondition, "cannot listen on {}: {}", address.authority(), problem.code().message());
    }
  }

  uint16_t port() const { return endpoint_.port(); }

  void accept() {
    if (!acceptor_.is_open()) return;
    // If not, it is out of files, most likely, so an immediate retry would spin.
    const bool has_taken_all = take_waiting();
    lobby_.review(loop_.now());
    if (!has_taken_all || lobby_.size() > 0) {
      std::this_thread::sleep_for(Lobby::kReviewPeriod);  // With a timer, each new connection would still wake it.
      loop_.post([self = shared_from_this()] { self->accept(); });
      return;
    }
    acceptor_.async_wait(Tcp::acceptor::wait_read, [self = shared_from_this()](ErrorCode) { self->accept(); });
  }

  // Connections that the kernel has taken would be reset, so they are accepted first.
  void close() {
    take_waiting();
    lobby_.let_all_in();
    ErrorCode ignored;
    ignored = acceptor_.close(ignored);
  }

 private:
  // Returns whether it took them all. Asio's own accept would add each to this loop, only for it to be taken off again.
  bool take_waiting() {
    for (int accepted = 0; (accepted = accept4(acceptor_.native_handle(), nullptr, nullptr, SOCK_CLOEXEC)) >= 0;) {
      arrivals_[accepted] = ++accepted_count_;
      lobby_.add(accepted, loop_.now());
      if (connections() + lobby_.size() > most_sockets_) lobby_.close_oldest();
      lobby_.review(loop_.now());
    }
    return errno == EAGAIN;
  }

  size_t connections() const {
    size_t total = 0;
    for (const Worker& worker : workers_) total += worker.census.connections;
    return total;
  }

  Worker& freest_worker() const {
    return *std::ranges::min_element(
        workers_, {}, [](const Worker& one) { return std::pair{!one.has_room(), one.census.connections.load()}; });
  }

  bool is_exempt(std::string_view verb, std::string_view path) const {
    return service_.router->access_of(verb, path).value_or(Access::kQuery) != Access::kQuery;
  }

  Lobby::Standing standing_of(const Request& request) const {
    const Caller& caller = service_.options.security.caller_of(request);
    const Instant now = loop_.now();
    if (caller.is_greedy(now)) return Lobby::Standing::kGreedy;
    // The holders of the token files have a share too, wherever there are named callers to share with.
    const Security& security = service_.options.security;
    const bool has_share = caller.is_named() || (security.callers && security.knows_caller(request));
    return has_share && !caller.is_pressing(now) ? Lobby::Standing::kModest : Lobby::Standing::kUsual;
  }

  bool has_room(Lobby::Rank rank) const {
    if (rank != Lobby::Rank::kMatching) return freest_worker().has_room();
    return std::ranges::any_of(
        workers_, [now = loop_.now()](const Worker& one) { return one.census.door.has_room_for_matching(now); });
  }

  void hand_over(int accepted) {
    const bool is_beyond_limit = connections() >= service_.options.max_connections;
    Worker& worker = freest_worker();
    AsioLoop& loop = worker.thread.asio();
    Socket socket{loop.io()};
    if (ErrorCode problem; socket.assign(endpoint_.protocol(), accepted, problem)) {
      ::close(accepted);
      return;
    }
    ++worker.census.connections;
    worker.census.door.expect();
    auto connection = std::make_shared<ServerConnection>(loop, std::move(socket), service_, worker.census,
                                                         is_beyond_limit, arrivals_.at(accepted));
    loop.post([&worker, &loop, connection = std::move(connection)] {
      worker.census.door.pass(loop, loop.rounds());
      connection->start();
    });
  }

  AsioLoop& loop_;
  Service& service_;
  std::deque<Worker>& workers_;
  size_t most_sockets_;
  uint64_t accepted_count_ = 0;
  // By socket number: that count when it was last accepted.
  std::unordered_map<int, uint64_t> arrivals_;
  Tcp::acceptor acceptor_;
  Tcp::endpoint endpoint_;
  Lobby lobby_{tcp::lobby_sockets(),
               {.is_exempt = std::bind_front(&Listener::is_exempt, this),
                .has_room = std::bind_front(&Listener::has_room, this),
                .let_in = std::bind_front(&Listener::hand_over, this),
                .standing_of = std::bind_front(&Listener::standing_of, this)}};
};

}  // namespace

struct Server::Parts {
  explicit Parts(ServerOptions options) : service(std::move(options)) {
    service.inflating = &inflating.loop();
    inflating.loop().post(yield_to_calls);
  }

  Service service;
  std::deque<Worker> workers;
  LoopThread inflating{"inflate"};
  LoopThread accepting{"accept"};
  std::shared_ptr<Listener> listener;
  std::weak_ptr<Listener> started_listener;
  std::string url;
};

Server::Server(ServerOptions settings) : parts_(std::make_unique<Parts>(std::move(settings))) {
  ServerOptions& options = parts_->service.options;
  Address address = value_or_fail(Address::parse(options.listen));
  check_safe(address, options.security);
  options.threads = std::max<size_t>(1, options.threads);
  options.security.is_on_loopback = address.is_loopback();
  options.security.allowed_hosts.push_back(address.host);
  address.tls = !options.security.certificate_file.empty();
  if (address.tls) parts_->service.tls = make_server_tls(options.security);
  allow_many_files();

  for (size_t i = 0; i < options.threads; ++i) {
    parts_->workers.emplace_back(fmt::format("io-{}", i), options);
  }
  parts_->listener = std::make_shared<Listener>(parts_->accepting.asio(), address, parts_->service, parts_->workers);
  address.port = parts_->listener->port();
  parts_->url = address.url();
}

Server::~Server() { stop(); }

const std::string& Server::url() const { return parts_->url; }

size_t Server::loop_count() const { return parts_->workers.size(); }

Loop& Server::loop(size_t index) const { return parts_->workers.at(index).thread.loop(); }

void Server::start(const Router& router) {
  KESTREL_CHECK(parts_->listener != nullptr);
  Service& service = parts_->service;
  service.router = &router;
  service.allowances = {service.options.max_receiving_bytes, service.options.max_unsent_bytes, router.memory()};
  parts_->started_listener = parts_->listener;
  parts_->accepting.loop().post([listener = std::move(parts_->listener)] { listener->accept(); });
}

CallCountsByRoute Server::calls() const {
  CallCountsByRoute sum;
  for (const Worker& worker : parts_->workers) {
    const std::vector<CallCounts> routes = worker.census.calls.read();
    for (size_t route = 0; route < routes.size(); ++route) {
      if (!routes[route].by_status.empty() || !routes[route].by_caller_and_status.empty())
        sum[parts_->service.router->paths()[route]].add(routes[route]);
    }
  }
  return sum;
}

void Server::begin_leaving() { parts_->service.leaving = true; }

void Server::finish_plain_calls(Duration patience) {
  parts_->accepting.run([this] {
    if (const auto listener = parts_->started_listener.lock()) listener->close();
  });
  // Only now, or a gRPC client would connect to this node again.
  parts_->service.is_port_closed = true;
  std::ranges::for_each(parts_->workers, &Worker::send_callers_away);
  const Instant deadline = BootClock::now() + patience;
  while (std::ranges::any_of(parts_->workers, &Worker::has_plain_call) && BootClock::now() < deadline) {
    std::this_thread::sleep_for(10ms);
  }
}

void Server::stop() {
  parts_->listener.reset();
  parts_->accepting.stop();
  for (Worker& worker : parts_->workers) worker.thread.stop();
  parts_->inflating.stop();
}

}  // namespace kestrel::net
