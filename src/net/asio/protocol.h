#pragma once

#include "net/asio/ticket.h"

namespace kestrel::net {

// How one connection's bytes become requests, and its responses bytes.
class Protocol {
 public:
  virtual ~Protocol() = default;

  // These three are as in Wire.
  virtual size_t on_bytes(std::string_view bytes) = 0;
  virtual bool wants_bytes() const { return true; }
  virtual void fill_outbox(std::string& /*out*/) {}

  virtual void write(const Ticket& ticket, Response response) = 0;
  // The memory of responses that are not yet in the outbox.
  virtual size_t held_bytes() const { return 0; }
  // The memory of requests that are still arriving.
  virtual size_t receiving_bytes() const = 0;
  // Gives this answer to the requests that are still arriving, and frees their bodies.
  virtual void refuse_unfinished(const Response& refusal) = 0;

  // Sends something that a caller confirms only while it waits for this response, and that its program never notices.
  virtual void prod(const Ticket& ticket) = 0;
  virtual Presence presence(const Ticket& ticket) = 0;
  // Serves Session::presence_of. Unlike presence(), it takes a caller to be waiting until there is a sign that it is
  // not.
  virtual Presence look_for_caller(uint64_t call, bool prods) = 0;

  // Whether the caller is sending a request, or may be about to.
  virtual bool expects_request() const = 0;
  // Whether a caller that ends its side of the connection may still be waiting to read, as a shell script does.
  virtual bool may_be_half_closed() const { return false; }
  // Whether a caller sends as it reads, so that it may lose the end of an answer if the connection is closed first.
  virtual bool acknowledges() const { return false; }
  // When the first byte of the newest request came.
  virtual Instant last_request_began() const = 0;
  // Since when a request or a response has been stuck at the caller, although the connection is not idle.
  virtual Instant stalled_since() const { return Instant::max(); }
  // Tells the caller, if there is a way, to take further calls elsewhere.
  virtual void go_away() {}
  // Likewise, just before the connection is closed, so that the caller knows which calls were not taken.
  virtual void say_farewell() {}
};

}  // namespace kestrel::net
