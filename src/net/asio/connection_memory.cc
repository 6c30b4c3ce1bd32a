#include "net/asio/connection_memory.h"

namespace kestrel::net {
namespace {

// What a call takes apart from its request's bytes.
constexpr size_t kCallBytes = 1024;

tl::unexpected<Error> no_room(std::string_view why) {
  return tl::unexpected{Error{Code::kResourceExhausted, std::string{why}, 1s}};
}

}  // namespace

tl::unexpected<Error> no_room_for_large_request() {
  return no_room("the node is receiving or working on too many large requests at once");
}

ConnectionMemory::~ConnectionMemory() {
  leave_strangers();
  if (closed_bytes_ > 0) census_.strangers.let_go(closed_bytes_);
}

void ConnectionMemory::join_strangers(Wire& wire, Instant now, bool has_place) {
  stranger_ = census_.strangers.add(wire, now, has_place);
}

void ConnectionMemory::leave_strangers() {
  if (is_stranger()) census_.strangers.remove(std::exchange(stranger_, 0));
}

void ConnectionMemory::note_closed() {
  if (is_stranger()) closed_bytes_ = census_.strangers.mark_closed(std::exchange(stranger_, 0));
}

Result<> ConnectionMemory::hold_input(size_t bytes, Access access) {
  if (bytes <= kFreeBytes || is_stranger()) {
    input_.reset();
    return {};
  }
  if (!input_) {
    input_access_ = access;
    input_.emplace(service_.allowances.for_request(access));
  }
  return input_->try_set(bytes) ? Result<>{} : no_room_for_large_request();
}

// Nodes' calls go free, or clients could use up the nodes' allowance through the work that they cause.
Result<ByteBudget::Share> ConnectionMemory::charge_call(const Request& request, const Ticket& ticket) const {
  const Access access = ticket.granted;
  const size_t bytes = kCallBytes + request.target.size() + request.headers.text().size() + request.body.capacity();
  const bool is_large = bytes > kFreeBytes;
  ByteBudget::Share share{is_large ? service_.allowances.from_clients : census_.small_calls, 0};
  if (access == Access::kNode || is_stranger() || share.try_set(bytes)) return share;
  if (ticket.caller->is_named()) {
    ByteBudget::Share own{ticket.caller->reserve(), 0};
    if (own.try_set(bytes)) return own;
  }
  if (is_large) return no_room_for_large_request();
  // Health checks, operators, and the calls with which nodes follow the view.
  const bool is_vital = access == Access::kOpen || access == Access::kAdmin ||
                        (access == Access::kView && service_.options.security.presents_secret(request));
  if (is_vital) return share;
  return no_room("too many calls are waiting on this node");
}

ByteBudget::Share ConnectionMemory::share_for_decoding(const Request& request) const {
  constexpr size_t kUsualGrowth = 8;
  const size_t bytes = kCallBytes + request.target.size() + request.body.size();
  return ByteBudget::Share{service_.allowances.from_clients, bytes > kFreeBytes ? 0 : kUsualGrowth * bytes};
}

bool ConnectionMemory::make_room_for_response(size_t bytes, size_t held_bytes, Instant now) {
  if (!is_stranger()) return output_.try_set(held_bytes + bytes);
  return bytes <= Strangers::kFreeBytes || census_.strangers.make_room(bytes, now);
}

}  // namespace kestrel::net
