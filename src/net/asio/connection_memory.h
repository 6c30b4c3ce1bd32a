#pragma once

#include "net/asio/service.h"

namespace kestrel::net {

tl::unexpected<Error> no_room_for_large_request();

// Charges what one connection holds to the budgets that bound it. A stranger draws only on its loop's Strangers.
class ConnectionMemory {
 public:
  ConnectionMemory(Service& service, Census& census) : service_(service), census_(census) {}
  ConnectionMemory(const ConnectionMemory&) = delete;
  ~ConnectionMemory();

  bool is_stranger() const { return stranger_ != 0; }
  void join_strangers(Wire& wire, Instant now, bool has_place);
  void leave_strangers();
  // This may close the connection.
  void hold_as_stranger(size_t bytes) { census_.strangers.hold(stranger_, bytes); }
  void note_closed();

  bool try_hold_read_buffer(size_t bytes) { return read_buffer_.try_set(bytes); }

  // Sets the memory that unfinished requests hold. All are charged to one allowance, until that is 0 again.
  Result<> hold_input(size_t bytes, Access access);
  // Whether a client's unfinished requests hold memory of which the node is short.
  bool is_input_crowding() const { return input_ && input_access_ != Access::kNode && input_->is_crowded(); }

  // For a whole request, for as long as its handler keeps it.
  Result<ByteBudget::Share> charge_call(const Request& request, const Ticket& ticket) const;
  // For what a query takes once it is decoded. A small call of the usual shape takes nothing from it.
  ByteBudget::Share share_for_decoding(const Request& request) const;

  void hold_output(size_t bytes) { output_.set(bytes); }
  bool make_room_for_response(size_t bytes, size_t held_bytes, Instant now);
  bool holds_output() const { return !output_.is_empty(); }
  bool is_output_crowding() const { return holds_output() && output_.is_crowded(); }

  bool has_share() const { return input_ || holds_output(); }

 private:
  Service& service_;
  Census& census_;
  // This is the connection's number among the strangers, or 0 if it is not one.
  uint64_t stranger_ = 0;
  // What it held as a stranger when it was closed.
  size_t closed_bytes_ = 0;
  ByteBudget::Share output_{service_.allowances.to_clients};
  std::optional<ByteBudget::Share> input_;
  Access input_access_ = Access::kOpen;
  ByteBudget::Share read_buffer_{service_.allowances.read_buffers};
};

}  // namespace kestrel::net
