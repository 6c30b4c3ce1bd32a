#include "net/server.h"

#include <sys/resource.h>

#include <deque>

#include "net/asio/server_connection.h"
#include "net/asio/tls.h"
#include "net/loop_thread.h"

namespace kestrel::net {
namespace {

struct Worker {
  Worker(const std::string& name, const Credentials& credentials) : thread(name, credentials) {}

  bool has_plain_call() const {
    return thread.run([this] { return std::ranges::any_of(census.started, &ServerConnection::has_plain_call); });
  }

  void send_callers_away() const {
    thread.run([this] { std::ranges::for_each(census.started, &ServerConnection::go_away); });
  }

  Census census;
  LoopThread thread;
};

// Beyond the limit, for other nodes and for connections that are being refused. Further ones are closed unread.
constexpr size_t kSpareConnections = 16'384;

// The usual soft limit of 1,024 files exists for the sake of select(), which nothing here uses.
void allow_many_files() {
  rlimit files{};
  getrlimit(RLIMIT_NOFILE, &files);
  files.rlim_cur = files.rlim_max;
  setrlimit(RLIMIT_NOFILE, &files);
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

// Runs on the last worker's loop, whose pending operation owns it once it has started.
class Listener : public std::enable_shared_from_this<Listener> {
 public:
  Listener(const Address& address, Service& service, std::deque<Worker>& workers)
      : service_(service), workers_(workers), acceptor_(workers.back().thread.asio().io()) {
    try {
      Tcp::resolver resolver{acceptor_.get_executor()};
      const auto found = resolver.resolve(address.host, std::to_string(address.port), Tcp::resolver::numeric_service);
      acceptor_ = Tcp::acceptor{acceptor_.get_executor(), found.begin()->endpoint()};
      endpoint_ = acceptor_.local_endpoint();
    } catch (const boost::system::system_error& problem) {
      fail(Code::kFailedPrecondition, "cannot listen on {}: {}", address.authority(), problem.code().message());
    }
  }

  uint16_t port() const { return endpoint_.port(); }

  void accept() {
    if (!acceptor_.is_open()) return;
    acceptor_.async_accept([this, self = shared_from_this()](ErrorCode problem, Tcp::socket socket) {
      if (problem) {  // Out of files, most likely, so an immediate retry would spin.
        workers_.back().thread.loop().after(50ms, [self] { self->accept(); });
        return;
      }
      hand_over(std::move(socket));
      accept();
    });
  }

  // Connections that the kernel has taken would be reset, so they are accepted first.
  void close() {
    ErrorCode problem;
    problem = acceptor_.non_blocking(true, problem);
    while (!problem) {
      Tcp::socket socket = acceptor_.accept(problem);
      if (!problem) hand_over(std::move(socket));
    }
    problem = acceptor_.close(problem);
  }

 private:
  void hand_over(Tcp::socket accepted) {
    size_t total = 0;
    for (const Worker& worker : workers_) total += worker.census.connections;
    const size_t limit = service_.options.max_connections;
    if (total >= limit + kSpareConnections) return;
    Worker& worker =
        *std::ranges::min_element(workers_, {}, [](const Worker& one) { return one.census.connections.load(); });
    AsioLoop& loop = worker.thread.asio();
    Socket socket{loop.io()};
    ErrorCode problem;
    if (socket.assign(endpoint_.protocol(), accepted.release(), problem)) return;
    ++worker.census.connections;
    loop.post([connection = std::make_shared<ServerConnection>(loop, std::move(socket), service_, worker.census,
                                                               total >= limit)] { connection->start(); });
  }

  Service& service_;
  std::deque<Worker>& workers_;
  Tcp::acceptor acceptor_;
  Tcp::endpoint endpoint_;
};

}  // namespace

struct Server::Parts {
  explicit Parts(ServerOptions options) : service(std::move(options)) {}

  Service service;
  std::deque<Worker> workers;
  std::shared_ptr<Listener> listener;
  std::weak_ptr<Listener> started_listener;
  std::string url;
};

Server::Server(ServerOptions settings) : parts_(std::make_unique<Parts>(std::move(settings))) {
  ServerOptions& options = parts_->service.options;
  Address address = value_or_fail(Address::parse(options.listen));
  check_safe(address, options.security);
  options.security.check_host = address.is_loopback();
  address.tls = !options.security.certificate_file.empty();
  if (address.tls) parts_->service.tls = make_server_tls(options.security);
  allow_many_files();

  for (size_t i = 0; i < std::max<size_t>(1, options.threads); ++i) {
    parts_->workers.emplace_back(fmt::format("io-{}", i), options.credentials);
  }
  parts_->listener = std::make_shared<Listener>(address, parts_->service, parts_->workers);
  address.port = parts_->listener->port();
  parts_->url = address.url();
}

Server::~Server() { stop(); }

const std::string& Server::url() const { return parts_->url; }

size_t Server::loop_count() const { return parts_->workers.size(); }

Loop& Server::loop(size_t index) const { return parts_->workers.at(index).thread.loop(); }

void Server::start(const Router& router) {
  KESTREL_CHECK(parts_->listener != nullptr);
  parts_->service.router = &router;
  parts_->started_listener = parts_->listener;
  loop(loop_count() - 1).post([listener = std::move(parts_->listener)] { listener->accept(); });
}

CallCountsByRoute Server::calls() const {
  CallCountsByRoute sum;
  for (const Worker& worker : parts_->workers) {
    const std::vector<CallCounts> routes = worker.census.calls.read();
    for (size_t route = 0; route < routes.size(); ++route) {
      if (!routes[route].by_status.empty()) sum[parts_->service.router->paths()[route]].add(routes[route]);
    }
  }
  return sum;
}

void Server::begin_leaving() { parts_->service.leaving = true; }

void Server::finish_plain_calls(Duration patience) {
  parts_->workers.back().thread.run([this] {
    if (const auto listener = parts_->started_listener.lock()) listener->close();
  });
  // Only now, or a gRPC client would connect to this node again.
  parts_->service.is_port_closed = true;
  std::ranges::for_each(parts_->workers, &Worker::send_callers_away);
  const Instant deadline = BootClock::now() + patience;
  // In the order in which connections are handed on, so that none slips by.
  while (std::any_of(parts_->workers.rbegin(), parts_->workers.rend(), std::mem_fn(&Worker::has_plain_call)) &&
         BootClock::now() < deadline) {
    std::this_thread::sleep_for(10ms);
  }
}

void Server::stop() {
  parts_->listener.reset();
  // Each before those that it hands connections to.
  std::for_each(parts_->workers.rbegin(), parts_->workers.rend(), [](Worker& worker) { worker.thread.stop(); });
}

}  // namespace kestrel::net
