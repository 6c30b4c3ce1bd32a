#include "net/asio/server_connection.h"

#include <fmt/format.h>

#include "base/prefetch.h"
#include "net/asio/caller_presence.h"
#include "net/asio/http1_server.h"
#include "net/asio/http2_server.h"
#include "net/asio/tcp_state.h"
#include "net/cors.h"
#include "net/gzip.h"
#include "net/sync_wait.h"

namespace kestrel::net {
namespace {

// A caller that is this far behind with reading is not read from until it is less so.
constexpr size_t kMostUnsentBytes = size_t{4} << 20;

// Inflating this much takes under a millisecond. A query with more is inflated where it holds up no other call.
constexpr size_t kMostInflatedInTurn = size_t{256} << 10;

// A call of a paced method is overdue after this.
constexpr Duration kOverdue = 250ms;

// Most plain callers name no deadline, and just hang up. One that has only ended its side looks the same, so it gets as
// long as a node gives any small call.
constexpr Duration kLongestUnreadOfEnded = 3s;

// A response of this size takes no more than the refusal that would replace it.
constexpr size_t kRefusalBytes = 256;
// Closing with input unread would reset the connection, and the caller might never see the last response.
constexpr Duration kLinger = 5s;
// A caller that has just connected, or just been answered, may be about to send.
constexpr Duration kAboutToSend = 200ms;
constexpr Duration kStayOfLateCaller = 1s;
// More than the frames that send an idle caller away, which a caller that has vanished never takes.
constexpr size_t kFarewellBytes = 256;

}  // namespace

ServerConnection::ServerConnection(AsioLoop& loop, Socket socket, Service& service, Census& census, bool beyond_limit,
                                   uint64_t arrival)
    : Wire(loop, std::move(socket), service.tls.get()),
      service_(service),
      census_(census),
      beyond_limit_(beyond_limit),
      arrival_(arrival),
      last_progress_(loop.now()),
      stays_until_(service.leaving ? loop.now() + kStayOfLateCaller : Instant::min()) {}

ServerConnection::~ServerConnection() {
  if (beyond_limit_) census_.overflow.remove(*this);
  census_.started.erase(this);
  --census_.connections;
}

void ServerConnection::start() {
  census_.started.insert(this);
  memory_.join_strangers(*this, loop().now(), !beyond_limit_);
  watch_idleness();
  if (ErrorCode ignored; beyond_limit_) {
    census_.overflow.add(*this, arrival_, socket().available(ignored) > 0, service_.most_beyond_limit, loop().now());
  }
  service_.tls ? shake_hands_in_turn() : open_as_server();
}

// The work comes with the caller's first bytes. None is done for a caller that has given up meanwhile.
void ServerConnection::shake_hands_in_turn() {
  socket().async_wait(Socket::wait_read, [this, self = shared_from_this()](ErrorCode) {
    loop().wait_to_shake_hands([this, self] {
      if (is_closed()) return;
      tcp::has_ended(socket().native_handle()) ? close("it gave up before the handshake") : open_as_server();
    });
  });
}

size_t ServerConnection::undelivered_bytes() { return tcp::undelivered_bytes(socket().native_handle()); }

bool ServerConnection::has_plain_call() {
  if (is_closed() || is_own_transport()) return false;
  if (!protocol_) return was_just_active();
  if (unanswered_ > 0 || all_output_bytes() > 0 || (!closing_ && protocol_->expects_request())) return true;
  // What the caller sends after the process has ended draws a reset, which drops what it has not read.
  return (has_last_answers_ && closing_ && protocol_->acknowledges()) || undelivered_bytes() > kFarewellBytes;
}

bool ServerConnection::was_just_active() const { return loop().now() - last_progress_ < kAboutToSend; }

bool ServerConnection::should_move() const {
  return service_.leaving.load(std::memory_order_relaxed) && (service_.is_port_closed || last_read() >= stays_until_);
}

void ServerConnection::go_away() {
  if (!protocol_ || is_closed()) return;
  has_last_answers_ |= all_output_bytes() > 0 || undelivered_bytes() > 0 || was_just_active();
  if (!closing_) protocol_->go_away();
}

void ServerConnection::choose_protocol(std::string_view first_bytes) {
  constexpr std::string_view kPreface = NGHTTP2_CLIENT_MAGIC;
  if (first_bytes.starts_with(kPreface)) {
    auto http2 = std::make_unique<Http2Server>(*this);
    session_->is_http2 = true;
    // A session may outlive its connection.
    session_->restraints.shut = [&server = *http2, alive = weak_from_this()] {
      return alive.expired() ? nullptr : server.shut();
    };
    protocol_ = std::move(http2);
  } else if (!kPreface.starts_with(first_bytes)) {
    protocol_ = std::make_unique<Http1Server>(*this);
  }
  session_->look_for_caller = [this, alive = weak_from_this()](uint64_t call, bool prods) {
    return alive.expired() || is_closed() ? Presence::kGone : protocol_->look_for_caller(call, prods);
  };
}

size_t ServerConnection::on_bytes(std::string_view bytes) {
  if (bytes.empty()) return 0;
  prefetch(session_.get());
  if (!protocol_) choose_protocol(bytes);
  if (!protocol_) return 0;
  const size_t taken = closing_ || !wants_bytes() ? 0 : protocol_->on_bytes(bytes);
  if (taken > 0) obey_restraints(bytes.size());
  if (is_stranger()) {
    charge_stranger(read_buffer_bytes());
  } else if (!is_trusted_) {
    charge_output();  // HTTP/2 replies to some frames by itself.
  }
  return closing_ ? bytes.size() : taken;
}

bool ServerConnection::may_grow_read_buffer(size_t bytes, bool is_needed) {
  if (!is_stranger()) return is_trusted_ || memory_.try_hold_read_buffer(bytes);
  if (!is_needed || bytes > std::max(kFreeBytes, service_.options.max_header_bytes)) return false;
  charge_stranger(bytes);
  return true;
}

// The kernel would take megabytes that a stranger does not read, and they would count against no limit.
void ServerConnection::limit_kernel_buffer(bool is_limited) {
  if (std::exchange(is_kernel_buffer_limited_, is_limited) == is_limited) return;
  tcp::limit_unsent(socket().native_handle(), is_limited ? 2 * Strangers::kFreeBytes : 0);
}

void ServerConnection::charge_stranger(size_t read_buffer_bytes) {
  if (moved_bytes() + all_output_bytes() > Strangers::kFreeBytes) limit_kernel_buffer(true);
  memory_.hold_as_stranger(read_buffer_bytes + protocol_->receiving_bytes() + all_output_bytes());
}

void ServerConnection::charge_output() {
  memory_.hold_output(all_output_bytes());
  watch_pace();
}

bool ServerConnection::wants_bytes() const {
  if (closing_ || !protocol_) return true;
  if (gives_way_) return false;
  if (!paced_since_.empty() && !has_queries_ && last_read() - *paced_since_.begin() > kOverdue + time_at_disks_)
    return false;
  return unanswered_ < kMostUnanswered && unsent_bytes() < kMostUnsentBytes && protocol_->wants_bytes();
}

void ServerConnection::obey_restraints(size_t bytes_read) {
  Restraints& restraints = session_->restraints;
  if (const Crowding crowding = std::exchange(restraints.crowding, {}); crowding != Crowding::kNone)
    census_.door.note_full(crowding, last_read());
  const std::optional<Instant> end =
      restraints.end_of_pause(last_read(), loop().rounds().is_long(), bytes_read >= kFirstInputBytes);
  if (!end || std::exchange(gives_way_, true)) return;
  if (*end <= last_read()) return read_on_in_turn(bytes_read);
  loop().at(*end, [self = shared_as<ServerConnection>(), bytes_read] { self->read_on_in_turn(bytes_read); });
}

void ServerConnection::read_on_in_turn(size_t bytes_read) {
  loop().wait_for_turn(bytes_read, [self = shared_as<ServerConnection>()] {
    self->gives_way_ = false;
    self->resume_reading();
  });
}

void ServerConnection::fill_outbox(std::string& out) {
  if (protocol_) protocol_->fill_outbox(out);
}

std::optional<Response> ServerConnection::admit(const Request& request, Ticket& ticket, bool is_multiplexed) {
  session_->multiplexed.store(is_multiplexed, std::memory_order_relaxed);
  if (!names_own_agent_) names_own_agent_ = request.headers.find("User-Agent") == kOwnAgent;
  ticket.origin = origin_to_share_with(request, *service_.router, service_.options.security);
  ticket.caller = &service_.options.security.caller_of(request);
  ticket.tracing = Tracing::asked_by(request);
  if (ticket.origin != nullptr && is_preflight(request)) return preflight_response();
  recognize_caller(request);
  const ServerOptions& options = service_.options;
  if (beyond_limit_ && std::ranges::count(options.monitoring_paths, request.path()) == 0) {
    return error_response(
        {Code::kUnavailable, fmt::format("the node has its limit of {} connections", options.max_connections), 1s});
  }
  std::optional<Response> refusal = service_.check_header(request, ticket);
  is_trusted_ |= ticket.granted >= Access::kAdmin;
  return refusal;
}

void ServerConnection::recognize_caller(const Request& request) {
  const Security& security = service_.options.security;
  const bool has_shown_token = is_stranger() && security.knows_caller(request);
  if (has_shown_token) {
    memory_.leave_strangers();
    limit_kernel_buffer(false);
  }
  if (!beyond_limit_) return;
  // A client that holds the secret is told from a node by its plain requests.
  if ((has_shown_token && census_.strangers.give_up_a_place(loop().now())) ||
      (is_multiplexed() && security.presents_secret(request))) {
    beyond_limit_ = false;
    census_.overflow.remove(*this);
  }
}

Result<> ServerConnection::hold_input(size_t bytes, Access access) {
  Result<> held = memory_.hold_input(bytes, access);
  watch_pace();
  return held;
}

void ServerConnection::dispatch(Ticket& ticket, Request request) {
  // A call that a node passes on counts there already, and that node may have sent it twice.
  const bool may_count =
      ticket.is_query_or_push() && ticket.caller->is_named() && !service_.options.security.presents_secret(request);
  const Result<bool> is_counted = may_count ? ticket.caller->begin_call() : false;
  if (!is_counted) return answer(ticket, error_response(is_counted.error()));
  if (*is_counted) ticket.is_counted = std::make_shared<bool>(true);
  ticket.arrived = last_read() - (ticket.granted == Access::kQuery ? unread_for() : 0s);
  if (ticket.is_compressed) {
    const size_t most = ticket.max_inflated_bytes();
    const size_t most_here = ticket.granted == Access::kQuery ? std::min(most, kMostInflatedInTurn) : most;
    Result<std::string> body = inflated(request.body, most_here);
    if (!body) return most_here < most ? inflate_aside(ticket, std::move(request)) : turn_down(ticket, body.error());
    request.body = std::move(*body);
  }
  run(ticket, std::move(request));
}

void ServerConnection::inflate_aside(const Ticket& ticket, Request request) {
  Result<ByteBudget::Share> charge = memory_.charge_call(request, ticket);
  if (!charge) return turn_down(ticket, charge.error());
  ++unanswered_;
  auto go_on = [this, ticket, weak = weak_from_this()](Request whole, Result<std::string> body) {
    const auto self = weak.lock();
    if (!self || is_closed()) return ticket.end_call();
    --unanswered_;
    if (!body) return turn_down(ticket, body.error());
    whole.body = std::move(*body);
    run(ticket, std::move(whole));
  };
  service_.inflating->post([request = std::move(request), charge = std::move(*charge), go_on, weak = weak_from_this(),
                            room = ByteBudget::Share{service_.allowances.from_clients},
                            most = ticket.max_inflated_bytes(), mailbox = loop().mailbox()]() mutable {
    Result<std::string> body = weak.expired() ? caller_gone() : inflated(request.body, most);
    // A busy loop may leave many bodies waiting, so each is charged until its call is.
    if (body && !room.try_set(body->size())) body = no_room_for_large_request();
    mailbox->post([request = std::move(request), body = std::move(body), room = std::move(room), go_on]() mutable {
      room.set(0);
      go_on(std::move(request), std::move(body));
    });
  });
}

void ServerConnection::turn_down(const Ticket& ticket, const Error& why) {
  ticket.end_call();
  answer(ticket, error_response(why));
}

void ServerConnection::run(Ticket ticket, Request request) {
  Result<ByteBudget::Share> charge = memory_.charge_call(request, ticket);
  if (!charge) return turn_down(ticket, charge.error());
  if (last_read() > last_progress_) loop().napper().note_read(last_progress_, last_read());
  ++unanswered_;
  last_progress_ = last_read();
  const bool is_query = ticket.granted == Access::kQuery;
  session_->restraints.has_more_to_read = has_filled_buffer();
  ticket.is_paced = ticket.route->is_paced;
  if (ticket.is_paced) paced_since_.insert(ticket.arrived);
  has_queries_ |= is_query;
  const auto exchange = std::make_shared<Exchange>(loop(), std::move(request), session_, ticket.arrived,
                                                   way_back(ticket, std::move(*charge)), ticket.call);
  exchange->set_caller(*ticket.caller);
  if (ticket.route->access == Access::kQuery || ticket.route->access == Access::kIngest)
    exchange->charge_to(memory_.share_for_decoding(exchange->request()));
  if (ticket.granted == Access::kAdmin) {
    exchange->confirm_caller_by([this, ticket, weak = weak_from_this()](Exchange::Confirmed done) {
      const auto self = weak.lock();
      self ? confirm_caller(loop(), self, *protocol_, ticket, std::move(done)) : done(caller_gone());
    });
  }
  if (is_query && last_read() > exchange->deadline()) exchange->note_wait(last_read() - ticket.arrived);
  // A node that wakes from a pause finds thousands of these, and would pass them on for lack of a lease.
  if (is_query && last_read() > exchange->deadline() && exchange->check_timeout())
    return exchange->fail({Code::kDeadlineExceeded, "the call lay unread on this node until its deadline"});
  if (is_query && unread_for() > kLongestUnreadOfEnded && tcp::has_ended(socket().native_handle()))
    return exchange->fail({Code::kDeadlineExceeded, "the call lay unread on this node until its caller had hung up"});
  Router::run(*ticket.route, exchange);
}

// Weak, since an exchange may outlive the server. It keeps this callback, and so the charge, as long as the request.
Callback<void(Response)> ServerConnection::way_back(const Ticket& ticket, ByteBudget::Share charge) {
  // It runs only on the loop's thread, which the census outlives.
  auto deliver = [this, &calls = census_.calls, ticket, weak = weak_from_this()](Response response) {
    ticket.end_call();
    if (const auto self = weak.lock()) return respond(ticket, std::move(response));
    if (ticket.granted == Access::kQuery)
      calls.count(ticket.route->number, CallCounts::kAbandoned, BootClock::now() - ticket.arrived, ticket.caller);
  };
  return [deliver = std::move(deliver), takes_gzip = ticket.takes_gzip, mailbox = loop().mailbox(),
          charge = std::move(charge)](Response response) mutable {
    if (mailbox->is_this_thread()) return deliver(std::move(response));
    // Not on the connection's own thread, where it would hold up matching calls.
    if (takes_gzip) gzip_if_large(response);
    mailbox->post(
        [deliver = std::move(deliver), response = std::move(response)]() mutable { deliver(std::move(response)); });
  };
}

Presence ServerConnection::presence_by_tcp() {
  // In this order, as a reset leaves nothing undelivered either.
  const bool is_delivered = !is_writing() && undelivered_bytes() == 0;
  if (!tcp::is_open(socket().native_handle())) return Presence::kGone;
  return is_delivered ? Presence::kWaiting : Presence::kUnknown;
}

void ServerConnection::answer(Ticket ticket, Response response) {
  ++unanswered_;
  last_progress_ = ticket.arrived = last_read();
  respond(ticket, std::move(response));
}

void ServerConnection::respond(const Ticket& ticket, Response response) {
  const Instant now = loop().now();
  --unanswered_;
  if (ticket.is_paced) {
    paced_since_.erase(paced_since_.find(ticket.arrived));
    time_at_disks_ = time_at_disks(response);
  }
  const bool may_refuse = Allowances::may_refuse_response(ticket.granted) && response.body.size() > kRefusalBytes;
  if (may_refuse && !is_closed() && !memory_.make_room_for_response(response.body.size(), all_output_bytes(), now)) {
    response = error_response({Code::kResourceExhausted, "too many large answers are waiting to be read", 1s});
  }
  const Duration took = now - ticket.arrived;
  const size_t route = ticket.route != nullptr ? ticket.route->number : 0;
  const int status = is_abandoned(ticket, took) ? CallCounts::kAbandoned : response.status;
  census_.calls.count(route, status, took, ticket.caller);
  if (took >= service_.options.slow_call && ticket.is_query_or_push()) {
    service_.slow_calls.note(
        {service_.router->paths()[route], *ticket.caller, status, took, response.waited, ticket.tracing.get()}, now);
  }
  if (is_closed()) return;
  if (ticket.tracing) ticket.tracing->add_to(response, took);
  has_last_answers_ |= service_.is_port_closed.load(std::memory_order_relaxed);
  attempt([&] { protocol_->write(ticket, std::move(response)); });
  if (is_closed()) return;
  if (is_stranger()) {
    charge_stranger(read_buffer_bytes());
  } else if (Allowances::counts_response(ticket.granted)) {
    charge_output();
  }
}

// No caller gives up on a quick answer, which is therefore spared the system call.
bool ServerConnection::is_abandoned(const Ticket& ticket, Duration took) {
  constexpr Duration kLeastPatience = 50ms;
  return ticket.granted == Access::kQuery && took >= kLeastPatience &&
         session_->presence_of(ticket.call) != Presence::kWaiting;
}

void ServerConnection::on_sent() {
  if (!protocol_) return;
  last_progress_ = loop().now();
  if (memory_.holds_output()) memory_.hold_output(all_output_bytes());
  if (is_stranger()) charge_stranger(read_buffer_bytes());
  resume_reading();
  close_if_done();
}

bool ServerConnection::has_caller_gone() {
  if (closing_ || unanswered_ > 0 || is_writing() || (protocol_ && protocol_->may_be_half_closed())) return false;
  return undelivered_bytes() == 0;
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
  if (beyond_limit_) census_.overflow.note_answered(*this);
  ErrorCode ignored;
  ignored = socket().shutdown(Socket::shutdown_send, ignored);
  linger(undelivered_bytes());
}

// For as long as a slow link makes progress with the last response.
void ServerConnection::linger(size_t undelivered) {
  loop().cancel(idle_timer_);
  idle_timer_ = loop().after(kLinger, [self = shared_as<ServerConnection>(), undelivered] {
    const size_t left = self->undelivered_bytes();
    const bool has_moved = left < undelivered;
    has_moved&& undelivered > kFarewellBytes ? self->linger(left) : self->close("done");
  });
}

// The timer also keeps the connection alive while it neither reads nor writes.
void ServerConnection::watch_idleness() {
  const Duration timeout = beyond_limit_ ? kLinger : service_.options.idle_timeout;
  if (unanswered_ > 0 && unsent_bytes() == 0) last_progress_ = loop().now();  // The wait is ours.
  const Instant active = protocol_ ? std::max(last_progress_, protocol_->last_request_began()) : last_progress_;
  const Instant due = std::min(active, protocol_ ? protocol_->stalled_since() : Instant::max()) + timeout;
  if (loop().now() >= due) {
    if (protocol_) protocol_->say_farewell();
    write_now();
    return close("idle");
  }
  idle_timer_ = loop().at(due, [self = shared_as<ServerConnection>()] { self->watch_idleness(); });
}

// Runs for as long as the connection has a share of a budget.
void ServerConnection::watch_pace() {
  if (std::exchange(watches_pace_, memory_.has_share()) == memory_.has_share()) return;
  if (!watches_pace_) return loop().cancel(pace_timer_);
  pace_timer_ = loop().after(kPacePeriod, [this, alive = weak_from_this(), moved_before = moved_bytes()] {
    const auto self = alive.lock();
    if (!self || is_closed()) return;
    watches_pace_ = false;
    const bool is_slow = moved_bytes() - moved_before < kLeastPaceBytes;
    if (is_slow && must_read_first()) return close("too slow");
    if (is_slow && memory_.is_input_crowding()) {
      protocol_->refuse_unfinished(
          error_response({Code::kResourceExhausted, "this request is too slow for a node that is short of room", 1s}));
    }
    watch_pace();
  });
}

void ServerConnection::on_closed(std::string_view /*reason*/) {
  closing_ = true;
  memory_.note_closed();
  loop().cancel(idle_timer_);
}

}  // namespace kestrel::net
