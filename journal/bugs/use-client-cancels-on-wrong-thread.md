# `~Client` ran callbacks on the thread that destroyed it

Status: fixed.

The header promises one of the client's threads. Each thread's `Balancer` now cancels its own calls first, while the client
is still whole.

Test: `Client.CancelsCallsOnItsOwnThread`.
