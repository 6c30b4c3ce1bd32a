# An order that timed out replaced a later, acknowledged closure

Status: fixed. Found by a tester (a model) while testing 0.5.0.

**Seen.** A speed was ordered across a cut link and given up after 2 s. A closure of the same name was acknowledged
through another node. When the link healed, the speed replaced it.

**Cause.** An order got its version from a clock at the moment when it was carried out.

**Fix.** A version is drawn once, before the order is sent anywhere (`OrderBook`). A draw reads the highest version from
a majority, and stores its own on a majority. Reading alone would not do: two orders would then draw the same version,
and nothing would say which came first. The commands draw for themselves, and any program can (`DrawVersion`).

A request with no version gets one where it enters. After the draw, the node checks that the caller still waits, so
whatever the caller sends once it has given up draws a higher one. An end of input proves nothing, since scripts
half-close. So over HTTP/1.1 the node sends the response's first byte, "H", and waits for TCP to confirm it. A closed
socket answers with a reset. Over HTTP/2 it waits for the answer to a ping. `100 Continue` was not used, since some
clients reject one that they did not ask for.

A roll-back now repeats the switch that it undoes. Otherwise a late switch, though outvoted, would change which map
the roll-back leads to.

**What cannot be known.** Behind a foreign proxy that repeats a request with no version, or that stays connected after
its caller has gone, a late copy looks like a new request in every byte. A version in the request is the only cure.

**Tests.** `LateChanges.*`, `ConfirmCaller.*`, `Http2.ACallerCountsAsWaitingOnlyIfItHasNotCancelled`, and
`Chaos.TheLastAcknowledgedOrderWins`, which delivers a copy of every order up to six minutes late among random faults.

**Cost.** A change takes two appends and two or three reads from a majority, where it took one append. On a busy
machine the median rose from 4 ms to 200 ms at an ingest node and 270 ms through a query node, and 32 callers set 115 a
second in place of 760. Each read waits for the store's next heartbeat. The API has one more call and an optional field.
