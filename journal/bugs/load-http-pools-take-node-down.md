# Too many trips from HTTP/1.1 pools took a node down for every caller

Status: fixed. Found by a tester (a model) while testing 0.5.0.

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

With either deadline, no other caller's matching call now fails. One `/live` failed in nine runs of the case, and
[a stall](load-stall-fills-accept-queue.md) can make it take over a second. The pools' own calls still fare
[badly](load-many-callers-overload-serves-little.md).

A tester (a model) then ran the case under TLS, where 535 of 998 matching calls failed, and 619 of 988 in a second run. A
connection costs little until its first bytes come, so the lobby's pace did not bound the handshakes. A loop now begins four
in each turn, and none for a caller that has gone. None of 988 then failed. The load tool had one core, and fell behind.

Cost: in such an overload a new plain connection, even a pusher's or an operator's, may wait 5 s. Under TLS any new
connection waits for the handshakes before it, a health check's too.

Tests: `Overload.*`, `LobbyTest.*` and `TlsTest.ACrowdOfHandshakesDoesNotHoldUpACall`.
