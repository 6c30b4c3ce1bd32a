#pragma once

#include "net/asio/protocol.h"
#include "net/asio/wire.h"

namespace kestrel::net {

// Does Exchange::confirm_caller for the call with this ticket, on its loop. The wire owns the protocol.
void confirm_caller(Loop& loop, std::shared_ptr<Wire> wire, Protocol& protocol, const Ticket& ticket,
                    Exchange::Confirmed done);

tl::unexpected<Error> caller_gone();

}  // namespace kestrel::net
