# `~Client` ran callbacks on the thread that destroyed it

Status: fixed. Found by a tester (a model) while testing 0.5.0.

The header promises one of the client's threads. Each thread's `Balancer` now cancels its own calls first, while the client
is still whole.

Test: `Client.CancelsCallsOnItsOwnThread`.
