#pragma once

#include <optional>

#include "net/asio/connection_memory.h"
#include "net/asio/protocol.h"
#include "net/asio/service.h"
#include "net/asio/wire.h"

namespace kestrel::net {

// One caller's connection, and the limits on it, which are the same for each protocol. Its first bytes choose that.
class ServerConnection final : public Wire {
 public:
  // `census` counts the loop's connections, this one included, and is lowered when it ends. One that is
  // `beyond_limit` gets a single response, which is a refusal except for monitoring, unless it turns out a node's
  // or takes a stranger's place.
  ServerConnection(AsioLoop& loop, Socket socket, Service& service, Census& census, bool beyond_limit,
                   uint64_t arrival);
  ~ServerConnection() override;

  void start();
  // Whether closing it now might fail a call of an ordinary client, which cannot be counted on to retry.
  bool has_plain_call();
  void go_away();

  // The rest is for its Protocol.
  using Wire::finish_message;
  using Wire::last_read;
  using Wire::loop;
  using Wire::outbox;
  using Wire::write_soon;

  const Service& service() const { return service_; }
  size_t unanswered() const { return unanswered_; }
  bool is_beyond_limit() const { return beyond_limit_; }
  bool is_stranger() const { return memory_.is_stranger(); }
  bool is_multiplexed() const { return session_->multiplexed; }
  // Its caller follows the cluster's view and keeps calls open, so a node that stops neither warns nor awaits it.
  bool is_own_transport() const { return is_multiplexed() && names_own_agent_.value_or(false); }
  const Restraints& restraints() const { return session_->restraints; }
  bool is_closing() const { return closing_; }
  bool wants_bytes() const override;
  // Whether the caller leaves answers unread while the node is short of room for them.
  bool must_read_first() const { return memory_.is_output_crowding(); }
  bool was_just_active() const;
  // Whether the node is leaving, and the caller should connect anew, in the hope of reaching another.
  bool should_move() const;

  // Whether the caller's TCP has taken all that was written. A socket that was closed answers with a reset instead.
  Presence presence_by_tcp();
  int descriptor() { return socket().native_handle(); }
  bool has_input_ended() const { return input_ended_; }

  // Checks a request's header and fills in its ticket. Returns the response if the body cannot change it.
  std::optional<Response> admit(const Request& request, Ticket& ticket, bool is_multiplexed);
  // Charges the connection for input that it holds, under the rules of ConnectionMemory.
  Result<> hold_input(size_t bytes, Access access);

  // Each request ends in one of these. A dispatched one is charged anew, so hold_input() must no longer count it.
  void dispatch(Ticket& ticket, Request request);
  void answer(Ticket ticket, Response response);
  // No more requests are taken, and it closes after the last response.
  void wind_down() { closing_ = true; }

 private:
  void shake_hands_in_turn();
  void choose_protocol(std::string_view first_bytes);
  void obey_restraints(size_t bytes_read);
  void read_on_in_turn(size_t bytes_read);
  void recognize_caller(const Request& request);
  void inflate_aside(const Ticket& ticket, Request request);
  // These two take a call that has been counted. The second gives it, inflated, to its handler.
  void turn_down(const Ticket& ticket, const Error& why);
  void run(Ticket ticket, Request request);
  Callback<void(Response)> way_back(const Ticket& ticket, ByteBudget::Share charge);
  void respond(const Ticket& ticket, Response response);
  bool is_abandoned(const Ticket& ticket, Duration took);
  void charge_output();
  void charge_stranger(size_t read_buffer_bytes);
  void limit_kernel_buffer(bool is_limited);
  size_t undelivered_bytes();
  void linger(size_t undelivered);
  size_t all_output_bytes() const { return output_bytes() + protocol_->held_bytes(); }
  void close_if_done();
  bool has_caller_gone();
  void watch_idleness();
  void watch_pace();

  size_t on_bytes(std::string_view bytes) override;
  bool may_grow_read_buffer(size_t bytes, bool is_needed) override;
  void fill_outbox(std::string& out) override;
  void on_end_of_input() override;
  void on_sent() override;
  bool can_fail_alone() const override { return true; }
  void on_closed(std::string_view reason) override;

  Service& service_;
  Census& census_;
  bool beyond_limit_;
  // This is the connection's place in the order in which connections were accepted.
  uint64_t arrival_;
  std::shared_ptr<Session> session_ = std::make_shared<Session>();
  // Null until the first bytes have come.
  std::unique_ptr<Protocol> protocol_;

  ConnectionMemory memory_{service_, census_};
  bool is_kernel_buffer_limited_ = false;
  // An operator or a node has called.
  bool is_trusted_ = false;
  // This is empty until the first request.
  std::optional<bool> names_own_agent_;
  bool watches_pace_ = false;
  size_t unanswered_ = 0;
  // When each unanswered call of a paced method came. A connection that carries queries is never held up for them.
  std::multiset<Instant> paced_since_;
  Duration time_at_disks_{0};
  bool has_queries_ = false;
  bool gives_way_ = false;
  bool closing_ = false;
  bool input_ended_ = false;
  // It has had answers under way while the node was stopping.
  bool has_last_answers_ = false;
  Instant last_progress_;
  // A caller that has come back to a leaving node would do so again, for each call.
  Instant stays_until_;
  TimerId idle_timer_;
  TimerId pace_timer_;
};

}  // namespace kestrel::net
