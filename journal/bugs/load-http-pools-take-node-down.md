# Too many trips from HTTP/1.1 pools took a node down for every caller

Status: fixed.

At 1.5 times its capacity from 1,000 pools, a node served nothing, and `/live` and nearly all matching calls failed. A caller
that timed out connected again. The thread then spent its time starting and closing connections whose callers had gone, so
every call timed out.

Accepting is still quick, since slow accepting [broke the recovery from a stall](../stalls.md), and would drop health checks
with the rest. But accepted sockets now wait in a lobby (`net/asio/lobby.h`). A loop takes 128 in each round of reading, or 8
while a round takes over 25 ms, and the newest first. One whose caller has gone is closed there. Health checks, HTTP/2 and
Kestrel's own transport are known by their first bytes and pass after 20 ms. Other plain calls wait up to 5 s, and those under
TLS 500 ms.

That was not enough for pools with a deadline of 2 s. They stayed, 16,000 sockets were ready at once, and 85% of another caller's
matching calls still failed. So once a round takes 100 ms, plain connections queue before they read on, 64 in each turn.

With either deadline, no other caller's matching call and no `/live` now fails. The pools' own calls still fare
[badly](load-many-callers-overload-serves-little.md).

Cost: in such an overload a new plain connection, even a pusher's or an operator's, may wait 5 s. TLS was not tried under it.

Tests: `Overload.*` and `LobbyTest.*`.
