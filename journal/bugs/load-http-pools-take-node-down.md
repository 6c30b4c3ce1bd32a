# Too many trips from HTTP/1.1 pools took a node down for every caller

Status: fixed.

At 1.5 times its capacity from 1,000 pools, a node served nothing, and `/live` and nearly all matching calls failed. A caller
that timed out connected again. The thread then spent its time starting and closing connections whose callers had gone, so
every call timed out.

Accepting is still quick, since slow accepting [broke the recovery from a stall](../stalls.md), and would drop health checks
with the rest. But accepted sockets now wait in a lobby (`net/asio/lobby.h`). A loop takes 128 in each round of reading, or 8
while a round takes over 25 ms, and the newest first. One whose caller has gone is closed there. Health checks, HTTP/2 and
Kestrel's own transport are known by their first bytes and pass after 20 ms, and every other after 500 ms.

In the same overload no other caller's matching call failed, `/live` never did, and 24% of the capacity was served.

Limits: the overloading pools still lose their own matching calls, which wait behind their trips in the caller or in the lobby.
Under TLS every new connection may wait 500 ms in such an overload.

Tests: `Overload.CallersThatHaveGivenUpCostTheLoopNothing` and `LobbyTest.*`.
