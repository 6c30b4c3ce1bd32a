#include "net/asio/server_connection.h"

#include <fmt/format.h>
#include <netinet/tcp.h>
#include <sys/ioctl.h>

#include "base/prefetch.h"
#include "net/asio/http1_server.h"
#include "net/asio/http2_server.h"
#include "net/cors.h"

namespace kestrel::net {
namespace {

// A caller that is this far behind with reading is not read from until it is less so.
constexpr size_t kMostUnsentBytes = size_t{4} << 20;

// A call of a paced method is overdue after this.
constexpr Duration kOverdue = 250ms;

// A response of this size takes no more than the refusal that would replace it.
constexpr size_t kRefusalBytes = 256;
// Closing with input unread would reset the connection, and the caller might never see the last response.
constexpr Duration kLinger = 5s;
// A caller that has just connected, or just been answered, may be about to send.
constexpr Duration kAboutToSend = 200ms;
constexpr Duration kStayOfLateCaller = 1s;
// A caller that has been prodded is looked at after ever longer pauses, for about 5 s.
constexpr Duration kFirstLook = 500us;
constexpr Duration kLastLook = 1s;

tl::unexpected<Error> caller_gone() { return error(Code::kCanceled, "the caller is no longer waiting for this call"); }

}  // namespace

ServerConnection::ServerConnection(AsioLoop& loop, Socket socket, Service& service, Census& census, bool beyond_limit)
    : Wire(loop, std::move(socket), service.tls.get()),
      service_(service),
      census_(census),
      beyond_limit_(beyond_limit),
      last_progress_(loop.now()),
      stays_until_(service.leaving ? loop.now() + kStayOfLateCaller : Instant::min()) {}

ServerConnection::~ServerConnection() {
  census_.started.erase(this);
  --census_.connections;
}

void ServerConnection::start() {
  census_.started.insert(this);
  watch_idleness();
  if (beyond_limit_) {
    auto& waiting = census_.beyond_limit;
    std::erase_if(waiting, [](const auto& one) { return one.expired() || !one.lock()->beyond_limit_; });
    waiting.push_back(shared_as<ServerConnection>());
    if (waiting.size() > kMostBeyondLimit) {
      waiting.front().lock()->close("beyond the limit");
      waiting.pop_front();
    }
  }
  open_as_server();
}

bool ServerConnection::has_plain_call() const {
  if (is_closed() || session_->multiplexed) return false;
  if (!protocol_) return was_just_active();
  return unanswered_ > 0 || all_output_bytes() > 0 || (!closing_ && protocol_->expects_request());
}

bool ServerConnection::was_just_active() const { return loop().now() - last_progress_ < kAboutToSend; }

bool ServerConnection::should_move() const {
  return service_.leaving.load(std::memory_order_relaxed) && (service_.is_port_closed || last_read() >= stays_until_);
}

void ServerConnection::go_away() {
  if (protocol_ && !closing_) protocol_->go_away();
}

size_t ServerConnection::on_bytes(std::string_view bytes) {
  if (bytes.empty()) return 0;
  prefetch(session_.get());
  if (!protocol_) {
    constexpr std::string_view kPreface = NGHTTP2_CLIENT_MAGIC;
    if (bytes.starts_with(kPreface)) {
      protocol_ = std::make_unique<Http2Server>(*this);
    } else if (kPreface.starts_with(bytes)) {
      return 0;
    } else {
      protocol_ = std::make_unique<Http1Server>(*this);
    }
  }
  const size_t taken = closing_ || !wants_bytes() ? 0 : protocol_->on_bytes(bytes);
  return closing_ ? bytes.size() : taken;
}

bool ServerConnection::wants_bytes() const {
  if (closing_ || !protocol_) return true;
  if (!paced_since_.empty() && !has_queries_ && last_read() - *paced_since_.begin() > kOverdue) return false;
  return unanswered_ < kMostUnanswered && unsent_bytes() < kMostUnsentBytes && protocol_->wants_bytes();
}

void ServerConnection::fill_outbox(std::string& out) {
  if (protocol_) protocol_->fill_outbox(out);
}

std::optional<Response> ServerConnection::admit(const Request& request, Ticket& ticket, bool is_multiplexed) {
  session_->multiplexed.store(is_multiplexed, std::memory_order_relaxed);
  ticket.origin = origin_to_share_with(request, *service_.router, service_.options.security);
  if (ticket.origin != nullptr && is_preflight(request)) return preflight_response();
  const Result<> checked = check_header(request, ticket, is_multiplexed);
  return checked ? std::nullopt : std::optional{error_response(checked.error())};
}

Result<> ServerConnection::check_header(const Request& request, Ticket& ticket, bool is_multiplexed) {
  const ServerOptions& options = service_.options;
  // A client that holds the secret is told from a node by its plain requests.
  if (beyond_limit_ && is_multiplexed && options.security.presents_secret(request)) beyond_limit_ = false;
  if (beyond_limit_ && std::ranges::count(options.monitoring_paths, request.path()) == 0) {
    return tl::unexpected{Error{Code::kUnavailable,
                                fmt::format("the node has its limit of {} connections", options.max_connections), 1s}};
  }
  const Result<const Router::Route*> route = service_.router->find(request.verb, request.path());
  if (!route) return error_of(route);
  ticket.route = *route;
  return options.security.check(request, ticket.access());
}

size_t ServerConnection::max_body_bytes(Access access) const {
  return access == Access::kNode ? service_.options.max_node_body_bytes : service_.options.max_body_bytes;
}

Result<> ServerConnection::check_body_size(size_t size, Access access) const {
  const size_t limit = max_body_bytes(access);
  if (size <= limit) return {};
  return error(Code::kInvalidArgument, "a body of {} bytes is over the limit of {}; split the request", size, limit);
}

Result<> ServerConnection::hold_input(size_t bytes, Access access) {
  if (bytes <= kFreeBytes) {
    input_share_.reset();
    return {};
  }
  if (!input_share_) {
    input_access_ = access;
    input_share_.emplace(service_.allowances.for_request(access));
  }
  if (!input_share_->try_set(bytes)) {
    return tl::unexpected{Error{Code::kResourceExhausted, "the node is receiving too many large requests at once", 1s}};
  }
  watch_pace();
  return {};
}

void ServerConnection::dispatch(Ticket ticket, Request request) {
  if (last_read() > last_progress_) loop().napper().note_read(last_progress_, last_read());
  ++unanswered_;
  last_progress_ = ticket.arrived = last_read();
  ticket.is_paced = ticket.route->is_paced;
  if (ticket.is_paced) paced_since_.insert(ticket.arrived);
  has_queries_ |= ticket.access() == Access::kQuery;
  // Weak, since an exchange may outlive the server.
  auto deliver = [ticket, weak = weak_from_this(), mailbox = loop().mailbox()](Response response) mutable {
    auto send = [ticket, weak = std::move(weak), response = std::move(response)]() mutable {
      if (const auto self = weak.lock()) static_cast<ServerConnection&>(*self).respond(ticket, std::move(response));
    };
    mailbox->is_this_thread() ? send() : mailbox->post(std::move(send));
  };
  const auto exchange =
      std::make_shared<Exchange>(loop(), std::move(request), session_, last_read(), std::move(deliver));
  if (ticket.access() == Access::kAdmin) {
    exchange->confirm_caller_by([ticket, weak = weak_from_this()](Exchange::Confirmed done) {
      const auto self = weak.lock();
      self ? static_cast<ServerConnection&>(*self).confirm_caller(ticket, std::move(done)) : done(caller_gone());
    });
  }
  Router::run(*ticket.route, exchange);
}

void ServerConnection::confirm_caller(const Ticket& ticket, Exchange::Confirmed done) {
  if (!is_closed()) protocol_->prod(ticket);
  await_presence(ticket, kFirstLook, std::move(done));
}

void ServerConnection::await_presence(const Ticket& ticket, Duration pause, Exchange::Confirmed done) {
  const Presence presence = is_closed() ? Presence::kGone : protocol_->presence(ticket);
  if (presence == Presence::kWaiting) return done(Result<>{});
  if (presence == Presence::kGone || pause > kLastLook) return done(caller_gone());
  loop().after(pause, [self = shared_as<ServerConnection>(), ticket, pause, done = std::move(done)]() mutable {
    self->await_presence(ticket, pause * 5 / 4, std::move(done));
  });
}

Presence ServerConnection::presence_by_tcp() {
  tcp_info info{};
  socklen_t size = sizeof info;
  int undelivered = 0;
  const bool is_open = ioctl(socket().native_handle(), TIOCOUTQ, &undelivered) == 0 &&
                       getsockopt(socket().native_handle(), IPPROTO_TCP, TCP_INFO, &info, &size) == 0 &&
                       info.tcpi_state != TCP_CLOSE;
  if (!is_open) return Presence::kGone;
  return is_writing() || undelivered > 0 ? Presence::kUnknown : Presence::kWaiting;
}

void ServerConnection::answer(Ticket ticket, Response response) {
  ++unanswered_;
  last_progress_ = ticket.arrived = last_read();
  respond(ticket, std::move(response));
}

void ServerConnection::respond(const Ticket& ticket, Response response) {
  --unanswered_;
  if (ticket.is_paced) paced_since_.erase(paced_since_.find(ticket.arrived));
  const bool may_refuse = Allowances::may_refuse_response(ticket.access()) && response.body.size() > kRefusalBytes;
  if (may_refuse && !output_share_.try_set(all_output_bytes() + response.body.size())) {
    response = error_response({Code::kResourceExhausted, "too many large answers are waiting to be read", 1s});
  }
  census_.calls.count(ticket.route != nullptr ? ticket.route->number : 0, response.status,
                      loop().now() - ticket.arrived);
  if (!is_closed()) protocol_->write(ticket, std::move(response));
  if (Allowances::counts_response(ticket.access())) output_share_.set(all_output_bytes());
  if (!output_share_.is_empty()) watch_pace();
}

void ServerConnection::on_sent() {
  if (!protocol_) return;
  last_progress_ = loop().now();
  if (!output_share_.is_empty()) output_share_.set(all_output_bytes());
  resume_reading();
  close_if_done();
}

bool ServerConnection::has_caller_gone() {
  if (closing_ || unanswered_ > 0 || is_writing() || (protocol_ && protocol_->may_be_half_closed())) return false;
  int undelivered = 0;
  return ioctl(socket().native_handle(), TIOCOUTQ, &undelivered) == 0 && undelivered == 0;
}

void ServerConnection::on_end_of_input() {
  // A reset frees the caller's port at once, and not after a minute. A balancer that is busy would run out of them.
  if (has_caller_gone()) reset_when_closed();
  closing_ = input_ended_ = true;
  close_if_done();
}

void ServerConnection::close_if_done() {
  if (!closing_ || is_closed() || unanswered_ > 0 || is_writing()) return;
  if (input_ended_) return close("done");
  ErrorCode ignored;
  ignored = socket().shutdown(Socket::shutdown_send, ignored);
  loop().cancel(idle_timer_);
  idle_timer_ = loop().after(kLinger, [self = shared_from_this()] { self->close("done"); });
}

// The timer also keeps the connection alive while it neither reads nor writes.
void ServerConnection::watch_idleness() {
  const Duration timeout = beyond_limit_ ? kLinger : service_.options.idle_timeout;
  if (unanswered_ > 0 && unsent_bytes() == 0) last_progress_ = loop().now();  // The wait is ours.
  const Instant due = std::min(last_progress_, protocol_ ? protocol_->stalled_since() : Instant::max()) + timeout;
  if (loop().now() >= due) {
    if (protocol_) protocol_->say_farewell();
    write_now();
    return close("idle");
  }
  idle_timer_ = loop().at(due, [self = shared_as<ServerConnection>()] { self->watch_idleness(); });
}

// Runs for as long as the connection has a share of a budget.
void ServerConnection::watch_pace() {
  if (std::exchange(watches_pace_, true)) return;
  loop().after(kPacePeriod, [this, alive = weak_from_this(), moved_before = moved_bytes()] {
    const auto self = alive.lock();
    if (!self || is_closed()) return;
    watches_pace_ = false;
    const bool is_slow = moved_bytes() - moved_before < kLeastPaceBytes;
    if (is_slow && must_read_first()) return close("too slow");
    if (is_slow && input_share_ && input_access_ != Access::kNode && input_share_->is_crowded()) {
      protocol_->refuse_unfinished(
          error_response({Code::kResourceExhausted, "this request is too slow for a node that is short of room", 1s}));
    }
    if (input_share_ || !output_share_.is_empty()) watch_pace();
  });
}

void ServerConnection::on_closed(std::string_view /*reason*/) {
  closing_ = true;
  loop().cancel(idle_timer_);
}

}  // namespace kestrel::net
