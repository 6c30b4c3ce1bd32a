#pragma once

#include "base/error.h"
#include "net/asio/asio.h"

namespace kestrel::net {

// Whether the other end of a connection within this machine belongs to this process's user or to root, as the kernel
// knows it. The server need not have accepted the connection yet.
Result<bool> is_served_by_own_user(const Socket& connected);

}  // namespace kestrel::net
