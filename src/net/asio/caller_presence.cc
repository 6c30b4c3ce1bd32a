#include "net/asio/caller_presence.h"

namespace kestrel::net {
namespace {

// A caller that has been prodded is looked at after ever longer pauses, for about 5 s.
constexpr Duration kFirstLook = 500us;
constexpr Duration kLastLook = 1s;

struct Look {
  void operator()() {
    const Presence presence = wire->is_closed() ? Presence::kGone : protocol.presence(ticket);
    if (presence == Presence::kWaiting) return done(Result<>{});
    if (presence == Presence::kGone || pause > kLastLook) return done(caller_gone());
    const Duration wait = std::exchange(pause, pause * 5 / 4);
    loop.after(wait, std::move(*this));
  }

  Loop& loop;
  std::shared_ptr<Wire> wire;
  Protocol& protocol;
  Ticket ticket;
  Exchange::Confirmed done;
  Duration pause = kFirstLook;
};

}  // namespace

void confirm_caller(Loop& loop, std::shared_ptr<Wire> wire, Protocol& protocol, const Ticket& ticket,
                    Exchange::Confirmed done) {
  if (!wire->is_closed()) protocol.prod(ticket);
  Look{loop, std::move(wire), protocol, ticket, std::move(done)}();
}

tl::unexpected<Error> caller_gone() { return error(Code::kCanceled, "the caller is no longer waiting for this call"); }

}  // namespace kestrel::net
