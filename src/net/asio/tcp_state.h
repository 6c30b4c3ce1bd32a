// What the kernel knows of a connected socket. Nothing here waits.
#pragma once

#include <cstddef>

#include "net/overload/lobby.h"
#include "net/session.h"

namespace kestrel::net::tcp {

// Written, and not yet taken by the peer's TCP.
size_t undelivered_bytes(int socket);
// False once the peer has answered with a reset.
bool is_open(int socket);
// Whether the peer has ended its side, or reset the connection.
bool has_ended(int socket);
// Gone after a reset, and unknown once the peer has only ended its side.
Presence presence(int socket);
// For a peer that has ended its side: whether it did so right after its last bytes, and has sent nothing since.
bool has_ended_at_once(int socket);
// Since the last bytes came, whether or not they have been read.
Duration silence(int socket);
// Limits what the kernel takes beyond what it can send. 0 lifts the limit.
void limit_unsent(int socket, size_t bytes);

// The real sockets, for a Lobby.
Lobby::Sockets lobby_sockets();

}  // namespace kestrel::net::tcp
